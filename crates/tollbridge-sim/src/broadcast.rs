//! The simulated broadcast: its keys, the configuration of its peers, and its chunks.

use std::sync::Arc;

use fastrand::Rng;
use tollbridge_netem::chunk_sizes::ChunkSizes;
use tollbridge_netem::records::{LayerDigest, LayoutRow, PeerRole, PublishedRow, RunRecords};
use tollbridge_netem::{Action, LinkId, LinkProfile, Scenario, SeedPurpose, derive_seed};
use tollbridge_proto::audience::{AudienceSummary, LayerRateController};
use tollbridge_proto::session::{Contact, RelayCredential, SecretKey, SessionCrypto};
use tollbridge_proto::stream::{
    ALL_SWITCH_POINTS, Epoch, Layout, Segment, SigningKey, StreamCrypto, SyntheticSource,
    get_chunk_time, sign_chunk,
};
use tollbridge_proto::transport::TransportId;
use tollbridge_proto::{
    Duration, Instant, Locator, Mechanisms, PeerConfig, Role, StreamDescriptor, ViewerLimits,
};

use crate::cpu::OriginCpu;
use crate::engine::RuntimeSetup;
use crate::webrtc::{EndpointKind, TIMESTAMP_NOISE, WORKER_TICK};
use crate::{Options, ReadTiming, SimulatedSuite, SimulationError};

/// What a process gets at its start.
pub struct PeerSetup {
    pub config: PeerConfig,
    pub seed: [u8; 32],
    pub clock_seed: u64,
    pub runtime: RuntimeSetup,
    /// The kind and the seed of the WebRTC transport, which only a run with browsers needs.
    pub webrtc: Option<(EndpointKind, u64)>,
}

pub struct Broadcast {
    seed: u64,
    replicate: u16,
    mechanisms: Mechanisms,
    origin_cpu: Option<OriginCpu>,
    read_timing: ReadTiming,
    /// `None` in a run without browsers.
    origin_endpoint: Option<EndpointKind>,
    descriptor: StreamDescriptor,
    signing_key: SigningKey,
    source: SyntheticSource<SimulatedSuite>,
    layout: Layout,
    /// The epoch of the last signed chunk.
    epoch: Option<Epoch>,
    /// `None` pins the layer rates.
    rate_controller: Option<LayerRateController>,
}

/// Separates the secrets that derive from one number.
#[derive(Clone, Copy)]
enum Secret {
    SessionKey,
    RandomSeed { replicate: u16 },
    SigningKey,
    RelayCredential,
}

impl Broadcast {
    pub fn new(scenario: &Scenario, options: &Options) -> Result<Self, SimulationError> {
        let seed = scenario.seed;
        let derive_public_key = |link: LinkId| {
            let secret_key = SecretKey(derive_secret(seed, Secret::SessionKey, link.0));
            SimulatedSuite::derive_public_key(&secret_key)
        };
        let signing_key = SigningKey(derive_secret(seed, Secret::SigningKey, 0));
        let descriptor = StreamDescriptor {
            verifying_key: SimulatedSuite::derive_verifying_key(&signing_key),
            feed_key: derive_public_key(LinkId::PUBLISHER),
            origins: (0..scenario.origins.count)
                .map(LinkId)
                .map(|link| Contact {
                    key: derive_public_key(link),
                    locator: link.get_address(0).into(),
                })
                .collect(),
            playout_delay: Duration::from_millis(scenario.playout_delay_ms),
            token_key: None,
        };
        let keyframe_interval = Duration::from_secs_f64(scenario.keyframe_interval_s);
        let layout = Layout::new(scenario.layer_kbps)?;
        let size_factors = scenario.chunk_sizes.as_ref().map(ChunkSizes::get_factors);
        Ok(Self {
            seed,
            replicate: options.replicate,
            mechanisms: options.mechanisms,
            origin_cpu: (options.origin_costs).map(|costs| OriginCpu {
                costs,
                factor: scenario.origins.cpu_factor,
                worker_count: scenario.origins.handshake_workers,
            }),
            read_timing: options.read_timing,
            origin_endpoint: (scenario.find_browser_class())
                .map(|_| EndpointKind::Origin { cpu_factor: scenario.origins.cpu_factor }),
            descriptor,
            signing_key,
            source: SyntheticSource::new(seed, keyframe_interval, scenario.keyframe_factor)
                .with_size_factors(size_factors.unwrap_or_default()),
            layout,
            epoch: None,
            rate_controller: options
                .adapt_layer_rates
                .then(|| LayerRateController::new(layout, Instant::ZERO)),
        })
    }

    /// Returns the setup of the peer that `action` starts. An origin keeps its key across restarts.
    pub fn build_peer_setup(&self, action: &Action, profile: &LinkProfile) -> PeerSetup {
        let (role, key_number) = match action.state.role {
            PeerRole::Origin if profile.is_relay_server => (Role::Relay, action.state.peer),
            PeerRole::Origin => (Role::Origin, action.state.link.0),
            PeerRole::Viewer => (Role::Viewer, action.state.peer),
        };
        let mut setup = self.build_setup(role, key_number, action.state.peer);
        setup.config.limits.relay = profile.relay;
        setup.config.limits.is_servers_only = profile.is_declining;
        let derive_peer_seed = |purpose| derive_seed(self.seed, purpose, action.state.peer.into());
        setup.webrtc = self.origin_endpoint.map(|origin_kind| {
            let kind = match role {
                Role::Viewer => EndpointKind::Viewer(profile.client),
                _ => origin_kind,
            };
            (kind, derive_peer_seed(SeedPurpose::Connections))
        });
        if profile.client.is_browser() {
            for Contact { locator, .. } in &mut setup.config.descriptor.origins {
                *locator = Locator::new(TransportId::WEBRTC, locator.get_address());
            }
            let timestamp_noise = self.read_timing.timestamp_noise.max(TIMESTAMP_NOISE);
            setup.runtime = RuntimeSetup::LateReader {
                timing: ReadTiming {
                    interval: WORKER_TICK,
                    timestamp_noise,
                    lacks_timestamps: false,
                },
                seed: derive_peer_seed(SeedPurpose::Timestamps),
            };
        }
        setup
    }

    /// Returns the setup of a publisher that proposes `stream_time`, after `start_count` earlier
    /// starts.
    pub fn build_publisher_setup(&self, stream_time: Duration, start_count: u32) -> PeerSetup {
        let role = Role::Publisher { stream_time };
        self.build_setup(role, LinkId::PUBLISHER.0, LinkId::PUBLISHER.0 + start_count)
    }

    /// Lets the controller change the layer rates from `chunk` on, if it is a keyframe chunk.
    pub fn adapt_layer_rates(
        &mut self,
        chunk: u32,
        audience: &AudienceSummary,
        scenario: &Scenario,
        records: &mut RunRecords,
    ) {
        let now = Instant::ZERO + get_chunk_time(chunk);
        if self.source.is_keyframe(chunk)
            && let Some(controller) = &mut self.rate_controller
            && let Some(layout) = controller.propose_layout(now, audience)
        {
            self.set_layout(chunk, layout, scenario, records);
        }
    }

    /// Returns to the scenario's rates from `chunk` on, as a standby does.
    pub fn reset_layer_rates(
        &mut self,
        chunk: u32,
        scenario: &Scenario,
        records: &mut RunRecords,
    ) -> Result<(), SimulationError> {
        if let Some(controller) = &mut self.rate_controller {
            let layout = Layout::new(scenario.layer_kbps)?;
            *controller = LayerRateController::new(layout, Instant::ZERO + get_chunk_time(chunk));
            self.set_layout(chunk, layout, scenario, records);
        }
        Ok(())
    }

    /// Generates and signs `chunk`, and records what was published. The first chunk of an epoch is
    /// a keyframe chunk.
    pub fn publish_chunk(
        &mut self,
        chunk: u32,
        epoch: Epoch,
        is_last: bool,
        records: &mut RunRecords,
    ) -> Result<Vec<Arc<Segment>>, SimulationError> {
        let mut header = self.source.build_header(chunk, self.layout);
        (header.epoch, header.is_last) = (epoch, is_last);
        if self.epoch.replace(epoch) != Some(epoch) {
            header.switch_mask = ALL_SWITCH_POINTS;
        }
        let payloads = self.source.generate_payloads(chunk, &self.layout);
        let digests = payloads.iter().map(|payload| compute_digest(payload)).collect();
        records.published.push(PublishedRow { chunk, digests });
        Ok(sign_chunk::<SimulatedSuite>(&self.signing_key, &header, &payloads)?)
    }

    fn set_layout(
        &mut self,
        chunk: u32,
        layout: Layout,
        scenario: &Scenario,
        records: &mut RunRecords,
    ) {
        self.layout = layout;
        let layer_kbps = scenario.compute_published_kbps(layout.get_cumulative_kbps());
        records.layouts.push(LayoutRow::new(chunk, layer_kbps));
    }

    fn build_setup(&self, role: Role, key_number: u32, peer_number: u32) -> PeerSetup {
        let config = PeerConfig {
            role,
            descriptor: self.descriptor.clone(),
            secret_key: SecretKey(derive_secret(self.seed, Secret::SessionKey, key_number)),
            token: (role == Role::Relay).then(|| {
                let seed = derive_secret(self.seed, Secret::RelayCredential, 0);
                RelayCredential::issue::<SimulatedSuite>(&self.signing_key, Duration::MAX, seed)
                    .into_token()
            }),
            limits: ViewerLimits::default(),
            mechanisms: self.mechanisms,
        };
        PeerSetup {
            config,
            seed: derive_secret(
                self.seed,
                Secret::RandomSeed { replicate: self.replicate },
                peer_number,
            ),
            clock_seed: derive_seed(self.seed, SeedPurpose::Clock, peer_number.into()),
            runtime: match (role, self.origin_cpu) {
                (Role::Origin | Role::Relay, Some(cpu)) => RuntimeSetup::EventLoop(cpu),
                (Role::Viewer, _) if self.read_timing != ReadTiming::default() => {
                    let seed = derive_seed(self.seed, SeedPurpose::Timestamps, peer_number.into());
                    RuntimeSetup::LateReader { timing: self.read_timing, seed }
                }
                _ => RuntimeSetup::Immediate,
            },
            webrtc: None,
        }
    }
}

/// Returns the digest of one layer's payload, as it is published and as it is played.
pub fn compute_digest(payload: &[u8]) -> LayerDigest {
    LayerDigest(xxhash_rust::xxh3::xxh3_64(payload))
}

fn derive_secret(seed: u64, secret: Secret, number: u32) -> [u8; 32] {
    let domain = match secret {
        Secret::SessionKey => 0,
        Secret::RandomSeed { replicate } => 1 | u64::from(replicate) << 8,
        Secret::SigningKey => 2,
        Secret::RelayCredential => 3,
    };
    let index = domain << 32 | u64::from(number);
    let mut bytes = [0; 32];
    Rng::with_seed(derive_seed(seed, SeedPurpose::Peer, index)).fill(&mut bytes);
    bytes
}
