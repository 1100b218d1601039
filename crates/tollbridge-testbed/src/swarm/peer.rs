//! The child process: an ordinary node on an emulated socket.
//!
//! Its argument is a [`PeerSpecification`], its standard input is the shared memory, and its
//! standard output carries one [`PeerMessage`] per line.

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};

use rustix::time::ClockId;
use serde::{Deserialize, Serialize};
use tollbridge_netem::LinkId;
use tollbridge_netem::records::OriginLoadRow;
use tollbridge_netem::scenario::Client;
use tollbridge_node::publisher::{
    ChunkSource, PacedSyntheticSource, Publisher, Schedule, SourceError, SourceOutput,
};
use tollbridge_node::{
    Node, Service, ServiceConfig, generate_random_bytes, read_clock, sleep_until,
};
use tollbridge_proto::session::SecretKey;
use tollbridge_proto::stream::{Layout, get_chunk_at, get_chunk_time};
use tollbridge_proto::{
    Duration, Instant, LAYER_COUNT, Mechanisms, PeerConfig, Role, Status, ViewerLimits,
};

use super::config::StreamSettings;
use super::origin_load::{LoadSample, read_cpu_seconds};
use super::process::bind_to_runner;
use super::{Feed, SwarmError, keys};
use crate::emulator::{EmulatedSocket, EmulatorConfig, EmulatorHealth, SharedMemory};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// On a busy host, viewers yield to the runner, which timestamps their output, and to the origins
/// and the publisher, which stand for machines of their own.
const VIEWER_NICE_INCREMENT: i32 = 5;

/// What the runner tells a peer process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerSpecification {
    pub runner_pid: u32,
    /// The process's slot in the shared memory.
    pub slot_index: usize,
    /// The publication of chunk 0, in microseconds of the host's clock.
    pub start_micros: u64,
    pub stream: StreamSettings,
    pub feed: Feed,
    pub adapts_layer_rates: bool,
    pub emulator: EmulatorConfig,
}

/// What a peer process tells the runner.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// The socket is bound, and HTTP is served at this address.
    Ready(SocketAddr),
    /// The demo's first origin serves `/watch` at this address.
    PublicListener(SocketAddr),
    /// Sent once a second, and before a graceful exit.
    Sample(Box<PeerSample>),
    /// Sent by the publisher, before it signs the first chunk with other layer rates.
    LayoutChange(LayoutChange),
}

/// The cumulative payload rates from `first_chunk` on.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LayoutChange {
    pub first_chunk: u32,
    pub layer_kbps: [u32; LAYER_COUNT],
}

/// The state of a peer and of its process.
#[derive(Debug, Serialize, Deserialize)]
pub struct PeerSample {
    pub status: Status,
    /// Since the previous sample. An origin's is in `origin_load` instead, because its own thread
    /// can be the limit on an idle host.
    pub health: EmulatorHealth,
    /// Since the previous sample, without the time and the peer.
    pub origin_load: Option<OriginLoadRow>,
    /// User and system time since the start.
    pub cpu_s: f64,
    /// Resident memory.
    pub memory_kib: u64,
}

/// Runs the peer that a runner described in `specification`, until it is told to leave.
pub fn run_peer(specification: &str) -> Result<(), SwarmError> {
    let specification: PeerSpecification = serde_json::from_str(specification)?;
    bind_to_runner(specification.runner_pid)?;
    let _span = tracing::error_span!("peer", link = specification.emulator.link.0).entered();
    let shared = SharedMemory::map_file(&io::stdin())?;
    let socket =
        EmulatedSocket::bind(specification.emulator.clone(), shared, specification.slot_index)?;
    if specification.emulator.link.is_publisher() {
        run_publisher(&specification, socket)
    } else {
        run_relay(&specification, socket)
    }
}

/// Runs an origin or a viewer.
fn run_relay(specification: &PeerSpecification, socket: EmulatedSocket) -> Result<(), SwarmError> {
    let is_origin = specification.emulator.link.0 < specification.stream.origin_count;
    let role = match specification.emulator.profile.is_relay_server {
        true => Role::Relay,
        false if is_origin => Role::Origin,
        false => Role::Viewer,
    };
    let config = build_peer_config(specification, role)?;
    let mut node = match (&specification.feed, specification.emulator.link) {
        #[cfg(feature = "encoder")]
        (Feed::Video(..), LinkId(0)) => {
            let (node, address) = crate::demo::create_public_origin(config, socket)?;
            send_message(&PeerMessage::PublicListener(address))?;
            node
        }
        _ => create_node(config, socket, specification.emulator.profile.client)?,
    };
    let service = start_service(&node)?;
    if role == Role::Viewer {
        // On Linux this applies to the calling thread, and not to the one that serves the player.
        rustix::process::nice(VIEWER_NICE_INCREMENT)?;
    }
    let mut next_sample = read_clock() + SAMPLE_INTERVAL;
    let mut load_sample = role.is_open_server().then(|| LoadSample::take(node.get_status().load));
    let mut fault = None;
    while node.run_once()? {
        if fault != node.get_socket_mut().get_state().fault {
            fault = node.get_socket_mut().get_state().fault;
            let seed = specification.emulator.link.0.into();
            node.get_socket_mut().set_hook(fault.map(|fault| fault.create_hook(seed)));
            node.set_fixed_budget(fault.and_then(|fault| fault.get_false_budget()));
        }
        let now = read_clock();
        while next_sample <= now {
            next_sample += SAMPLE_INTERVAL;
            if next_sample > now {
                send_sample(&mut node, load_sample.as_mut())?;
            }
        }
    }
    send_sample(&mut node, load_sample.as_mut())?;
    node.get_socket_mut().drain_uplink();
    drop(node);
    service.wait_until_finished();
    Ok(())
}

fn create_node(
    config: PeerConfig,
    socket: EmulatedSocket,
    client: Client,
) -> io::Result<Node<EmulatedSocket>> {
    match client {
        #[cfg(feature = "webrtc")]
        Client::Browser => Node::new_browser(config, socket, tollbridge_node::RtpSupport::BOTH),
        #[cfg(feature = "webrtc")]
        Client::BrowserSctp => Node::new_browser(config, socket, tollbridge_node::RtpSupport::NONE),
        _ => Node::new(config, socket),
    }
}

fn run_publisher(
    specification: &PeerSpecification,
    socket: EmulatedSocket,
) -> Result<(), SwarmError> {
    let stream = &mut specification.stream.clone();
    stream.load_chunk_sizes()?;
    let first_chunk_at = Instant::from_micros(specification.start_micros);
    // A standby starts during the broadcast.
    let first_chunk = match specification.emulator.link {
        LinkId::STANDBY => get_chunk_at(read_clock() - first_chunk_at) + 1,
        _ => 0,
    };
    let schedule =
        Schedule { first_chunk, first_chunk_at: first_chunk_at + get_chunk_time(first_chunk) };
    let layout = stream.build_layout()?;
    let source: Box<dyn ChunkSource> = match &specification.feed {
        Feed::Synthetic => {
            Box::new(PacedSyntheticSource::new(stream.build_source(), layout, schedule))
        }
        #[cfg(feature = "encoder")]
        Feed::Video(path, codec) => {
            Box::new(crate::demo::start_video(path.clone(), *codec, stream, schedule)?)
        }
    };
    sleep_until(first_chunk_at);
    let role = Role::Publisher { stream_time: read_clock() - first_chunk_at };
    let node = Node::new(build_peer_config(specification, role)?, socket)?;
    let _service = start_service(&node)?;
    let publisher = Publisher {
        signing_key: keys::derive_signing_key(stream),
        schedule,
        layout,
        adapts_layer_rates: specification.adapts_layer_rates,
        duration: None,
    };
    Ok(publisher.run(node, &mut LayoutReporter { source, layout })?)
}

/// Passes on the chunks of `source`, and reports each change of their layout to the runner.
struct LayoutReporter {
    source: Box<dyn ChunkSource>,
    /// The layout of the previous chunk.
    layout: Layout,
}

impl ChunkSource for LayoutReporter {
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError> {
        let output = self.source.wait_for_output()?;
        if let SourceOutput::Chunk(header, _) = &output
            && header.layout != self.layout
        {
            self.layout = header.layout;
            send_message(&PeerMessage::LayoutChange(LayoutChange {
                first_chunk: header.chunk,
                layer_kbps: header.layout.get_cumulative_kbps(),
            }))?;
        }
        Ok(output)
    }

    fn set_layout(&mut self, layout: Layout) -> Result<(), SourceError> {
        self.source.set_layout(layout)
    }

    fn set_schedule(&mut self, schedule: Schedule) {
        self.source.set_schedule(schedule);
    }

    fn request_keyframe(&mut self) {
        self.source.request_keyframe();
    }

    fn request_end(&mut self) {
        self.source.request_end();
    }
}

fn build_peer_config(specification: &PeerSpecification, role: Role) -> io::Result<PeerConfig> {
    let PeerSpecification { stream, emulator, .. } = specification;
    Ok(PeerConfig {
        role,
        descriptor: keys::build_descriptor(stream),
        secret_key: match role {
            Role::Viewer | Role::Relay => SecretKey(generate_random_bytes()?),
            Role::Origin | Role::Publisher { .. } => keys::derive_secret_key(stream, emulator.link),
        },
        token: (role == Role::Relay).then(|| keys::derive_relay_credential(stream).into_token()),
        limits: ViewerLimits {
            relay: emulator.profile.relay,
            is_servers_only: emulator.profile.is_declining,
            ..ViewerLimits::default()
        },
        mechanisms: Mechanisms::default(),
    })
}

fn start_service(node: &Node<EmulatedSocket>) -> Result<Service, SwarmError> {
    let config = ServiceConfig {
        http_address: Some((Ipv4Addr::LOCALHOST, 0).into()),
        drain_on_signal: true,
        ..ServiceConfig::default()
    };
    let service = Service::start(node.get_handle(), config)?;
    if let Some(address) = service.get_http_address() {
        send_message(&PeerMessage::Ready(address))?;
    }
    Ok(service)
}

/// `load_sample` is an origin's previous one, which this call replaces.
fn send_sample(
    node: &mut Node<EmulatedSocket>,
    load_sample: Option<&mut LoadSample>,
) -> Result<(), SwarmError> {
    let (status, mut health) = (node.get_status(), node.get_socket_mut().take_health());
    let origin_load = load_sample.map(|sample| {
        let previous = std::mem::replace(sample, LoadSample::take(status.load));
        sample.build_row(&previous, &std::mem::take(&mut health))
    });
    let resident_pages = procfs::process::Process::myself()?.statm()?.resident;
    send_message(&PeerMessage::Sample(Box::new(PeerSample {
        status,
        health,
        origin_load,
        cpu_s: read_cpu_seconds(ClockId::ProcessCPUTime),
        memory_kib: resident_pages * procfs::page_size() / 1024,
    })))
}

fn send_message(message: &PeerMessage) -> Result<(), SwarmError> {
    let line = serde_json::to_string(message)? + "\n";
    Ok(io::stdout().write_all(line.as_bytes())?)
}
