//! The settings of one host's runner.

use std::ffi::OsString;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollbridge_netem::chunk_sizes::ChunkSizes;
use tollbridge_netem::scenario::LinkClass;
use tollbridge_netem::{Host, LinkId, Placement, Scenario};
use tollbridge_node::{read_clock, read_unix_time};
use tollbridge_proto::stream::{Layout, SyntheticSource, get_chunk_at};
use tollbridge_proto::{CHUNK_DURATION, Duration, Instant, LAYER_COUNT, StandardSuite};

use super::SwarmError;
use crate::emulator::{HostDirectory, SharedMemory};

/// The first UDP port on each host, below the range of ephemeral ports.
pub const DEFAULT_BASE_PORT: u16 = 10_000;
/// A real node's read interval.
pub const DEFAULT_TICK: Duration = tollbridge_node::READ_INTERVAL;
/// Time from the start of a single host's runner to the start of the run.
const START_DELAY: Duration = Duration::from_secs(1);
/// A later start time is taken for a mistake, such as milliseconds in place of seconds.
const MAX_START_DELAY: Duration = Duration::from_secs(86_400);

/// Everything that one host's runner needs.
#[derive(Debug, Clone)]
pub struct SwarmConfig {
    /// The scenario of the whole run, the same on every host.
    pub scenario: Scenario,
    /// What the publisher broadcasts.
    pub feed: Feed,
    /// Whether the three middle layer rates follow the audience.
    pub adapts_layer_rates: bool,
    /// The hosts of the run.
    pub hosts: HostSet,
    /// The first UDP port on each host.
    pub base_port: u16,
    /// The interval at which a peer reads its socket.
    pub tick: Duration,
    /// A program that passes its last argument to [`run_peer`](super::run_peer).
    pub peer_program: PathBuf,
    /// The arguments before that one.
    pub peer_arguments: Vec<OsString>,
    /// The arguments with which it passes the last to [`run_watchdog`](super::run_watchdog) instead.
    pub watchdog_arguments: Vec<OsString>,
}

/// What the publisher broadcasts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Feed {
    /// Pseudo-random bytes at the scenario's rates.
    Synthetic,
    /// Encoded video from a file, in a loop, or else from the generated test picture.
    #[cfg(feature = "encoder")]
    Video(Option<PathBuf>, tollbridge_media::VideoCodec),
}

/// The hosts of a run. All but `own_index` must be the same on each of them.
#[derive(Debug, Clone)]
pub struct HostSet {
    /// The address of each host.
    pub addresses: Vec<IpAddr>,
    /// This host's index in `addresses`.
    pub own_index: u32,
    /// The last hosts, this many, run all origins and no viewer.
    pub origin_host_count: u32,
    /// The start of the run, as the time since 1970.
    pub start_time: Duration,
}

impl HostSet {
    /// Returns this machine alone, starting shortly. Its loopback address derives from the process
    /// ID, so that several swarms can run on one machine without sharing a port.
    pub fn create_single() -> Self {
        let address = Ipv4Addr::from_bits(127 << 24 | 1 << 23 | std::process::id());
        Self {
            addresses: vec![address.into()],
            own_index: 0,
            origin_host_count: 0,
            start_time: read_unix_time() + START_DELAY,
        }
    }

    pub(super) fn get_host(&self) -> Host {
        Host { index: self.own_index, count: self.addresses.len() as u32 }
    }

    /// Returns the start time on the monotonic clock.
    pub(super) fn get_start_instant(&self) -> Result<Instant, SwarmError> {
        let now = read_unix_time();
        let cause = match self.start_time - now {
            Duration::ZERO => "has passed",
            delay if delay > MAX_START_DELAY => "is more than a day ahead",
            delay => return Ok(read_clock() + delay),
        };
        let [start_s, now_s] = [self.start_time, now].map(Duration::as_secs_f64);
        Err(SwarmError::InvalidSettings(format!(
            "the start time {start_s} {cause}: this host's clock shows {now_s:.0}"
        )))
    }
}

impl SwarmConfig {
    /// Checks the clients, hosts and ports, and returns the real address of every link.
    pub(super) fn build_directory(&self) -> Result<HostDirectory, SwarmError> {
        let HostSet { addresses, own_index, origin_host_count, .. } = &self.hosts;
        let host_count = addresses.len();
        let reject = |cause| Err(SwarmError::InvalidSettings(cause));
        if self.scenario.cdn.is_some() {
            return reject("the scenario has a CDN, which only the simulator models".into());
        }
        if let Some(LinkClass { name, .. }) = self.scenario.find_browser_class() {
            if !cfg!(feature = "webrtc") {
                return reject(format!(
                    "the browsers of the class `{name}` need the feature `webrtc`"
                ));
            }
            // A real browser would be offered their virtual addresses, and send packets to them.
            if !matches!(self.feed, Feed::Synthetic) {
                return reject(format!(
                    "the class `{name}` has browsers, which the demo cannot run"
                ));
            }
        }
        if host_count > SharedMemory::MAX_HOST_COUNT {
            return reject(format!("{host_count} hosts exceed {}", SharedMemory::MAX_HOST_COUNT));
        }
        if *own_index as usize >= host_count {
            return reject(format!("host index {own_index} is not below {host_count} hosts"));
        }
        if *origin_host_count as usize >= host_count {
            return reject(format!("{origin_host_count} origin hosts leave none for viewers"));
        }
        if let Some(index) = (1..host_count).find(|&end| addresses[..end].contains(&addresses[end]))
        {
            return reject(format!("the host list has the address {} twice", addresses[index]));
        }
        let directory = HostDirectory {
            addresses: addresses.clone(),
            placement: Placement::new(&self.scenario, host_count as u32, *origin_host_count),
            base_port: self.base_port,
        };
        let last_link = LinkId(self.scenario.get_relay_links().end - 1);
        if directory.get_real_address(last_link).is_none() {
            let (viewer_count, base_port) = (self.scenario.viewers, self.base_port);
            return reject(format!(
                "{viewer_count} viewers need more ports than follow {base_port}"
            ));
        }
        Ok(directory)
    }
}

/// The part of a scenario that describes the stream, which is all that a peer is told.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StreamSettings {
    /// Determines the keys and the synthetic payloads.
    pub seed: u64,
    pub origin_count: u32,
    pub playout_delay: Duration,
    pub layer_kbps: [u32; LAYER_COUNT],
    pub keyframe_interval: Duration,
    pub keyframe_factor: f64,
    /// A peer process receives only the source, and must load the recording.
    pub chunk_sizes: Option<ChunkSizes>,
}

impl StreamSettings {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            seed: scenario.seed,
            origin_count: scenario.origins.count,
            playout_delay: Duration::from_millis(scenario.playout_delay_ms),
            layer_kbps: scenario.layer_kbps,
            keyframe_interval: Duration::from_secs_f64(scenario.keyframe_interval_s),
            keyframe_factor: scenario.keyframe_factor,
            chunk_sizes: scenario.chunk_sizes.clone(),
        }
    }

    pub fn build_layout(&self) -> Result<Layout, SwarmError> {
        Ok(Layout::new(self.layer_kbps)?)
    }

    pub fn load_chunk_sizes(&mut self) -> Result<(), SwarmError> {
        let Some(sizes) = &mut self.chunk_sizes else { return Ok(()) };
        let chunk_count = get_chunk_at(self.keyframe_interval + CHUNK_DURATION / 2);
        sizes.load_recording(Path::new(""), chunk_count).map_err(SwarmError::InvalidSettings)
    }

    pub fn build_source(&self) -> SyntheticSource<StandardSuite> {
        let size_factors = self.chunk_sizes.as_ref().map(ChunkSizes::get_factors);
        SyntheticSource::new(self.seed, self.keyframe_interval, self.keyframe_factor)
            .with_size_factors(size_factors.unwrap_or_default())
    }
}
