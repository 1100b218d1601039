//! The rows of the plain tables.

use serde::{Deserialize, Serialize, Serializer};
use smol_str::SmolStr;
use tollbridge_proto::LAYER_COUNT;

use super::Table;

/// The role column of the timeline. The publisher is in no record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerRole {
    /// An origin.
    Origin,
    /// A viewer.
    #[default]
    Viewer,
}

/// The NAT column of the timeline. Two peers can exchange packets if their values sum to 2 or more.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NatKind {
    /// Address-and-port-dependent mapping and filtering.
    Symmetric = 0,
    /// Endpoint-independent mapping with address-and-port-dependent filtering.
    Cone = 1,
    /// No NAT.
    #[default]
    Open = 2,
}

/// The state column of the timeline.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    /// The process runs and follows the protocol.
    Running,
    /// The process is suspended.
    Paused,
    /// The process runs and misbehaves.
    Corrupt,
    /// The process has exited, or has not started.
    #[default]
    Stopped,
}

/// A peer's full state after a change.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TimelineRow {
    /// The time of the change.
    #[serde(serialize_with = "serialize_seconds")]
    pub time_s: f64,
    /// The peer's number, unique across hosts. A restarted peer gets a new one.
    pub peer: u32,
    /// Its role.
    pub role: PeerRole,
    /// The name of its link class; `origin` for an origin.
    pub class: SmolStr,
    /// Its NAT.
    pub nat: NatKind,
    /// Whether it relays; true for an origin.
    pub relay: bool,
    /// The state of its process.
    pub state: PeerState,
    /// Its side of a partition; 0 outside one.
    pub side: u32,
    /// The true uplink capacity.
    #[serde(serialize_with = "serialize_kbps")]
    pub uplink_kbps: f64,
    /// The true downlink capacity, which may be infinite.
    #[serde(serialize_with = "serialize_kbps")]
    pub downlink_kbps: f64,
}

impl TimelineRow {
    /// Returns whether the process runs, well-behaved or not.
    pub fn is_running(&self) -> bool {
        matches!(self.state, PeerState::Running | PeerState::Corrupt)
    }

    /// Returns whether the peer's uplink counts toward the supply.
    pub fn is_relaying(&self) -> bool {
        self.relay && self.state == PeerState::Running
    }
}

/// The layers that a viewer played on time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaybackRow {
    /// The viewer.
    pub peer: u32,
    /// The chunk that the first digit describes.
    pub first_chunk: u32,
    /// One digit per consecutive chunk: the number of layers, or 0 for a skip.
    pub layers: String,
}

/// An interval over 0.5 s in which a viewer completed no base-layer chunk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct BaseGapRow {
    /// The viewer.
    pub peer: u32,
    /// The completion before the gap.
    #[serde(serialize_with = "serialize_seconds")]
    pub start_s: f64,
    /// The completion after the gap, the viewer's exit, or the end of the run.
    #[serde(serialize_with = "serialize_seconds")]
    pub end_s: f64,
}

/// An interval in which a viewer's host was frozen, as a watchdog on that host measured it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct HostStallRow {
    /// The viewer.
    pub peer: u32,
    /// The start of the freeze.
    #[serde(serialize_with = "serialize_seconds")]
    pub start_s: f64,
    /// The end of the freeze.
    #[serde(serialize_with = "serialize_seconds")]
    pub end_s: f64,
}

impl HostStallRow {
    /// A shorter freeze does not count.
    pub const MIN_DURATION_S: f64 = 0.25;
}

/// The bytes that the link emulator counted for one peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficRow {
    /// The peer.
    pub peer: u32,
    /// Bytes of whole IP packets.
    pub sent_bytes: u64,
}

/// What one viewer has taken from the CDN.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CdnTrafficRow {
    /// The viewer.
    pub peer: u32,
    /// Bytes of the responses that reached it, with their headers.
    pub received_bytes: u64,
    /// Its requests.
    pub request_count: u64,
}

/// A peer's own totals, at its last status sample.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct CountersRow {
    /// The peer.
    pub peer: u32,
    /// Time from its start to the sample.
    #[serde(serialize_with = "serialize_seconds")]
    pub uptime_s: f64,
    /// Bytes of pushed blocks.
    pub media_bytes: u64,
    /// Bytes of requested blocks.
    pub repair_bytes: u64,
    /// Bytes of control messages.
    pub control_bytes: u64,
    /// Bytes of padding.
    pub probe_bytes: u64,
    /// Bytes received in valid sessions.
    pub received_bytes: u64,
    /// Times that a stripe moved to another parent.
    pub parent_change_count: u64,
    /// Of those, the moves on the base layer.
    pub base_parent_change_count: u64,
    /// Bids sent.
    pub bid_count: u64,
    /// Bids that were refused.
    pub refused_bid_count: u64,
    /// Subscriptions preempted or shed.
    pub revoked_child_count: u64,
    /// Blocks that were duplicates or came too late.
    pub unused_block_count: u64,
    /// Segments that failed verification.
    pub corrupt_segment_count: u64,
    /// Datagrams dropped as malformed, unauthenticated or replayed.
    pub dropped_datagram_count: u64,
    /// User and system CPU time, in a swarm.
    pub cpu_s: Option<f64>,
    /// The largest sampled resident memory, in a swarm.
    pub peak_memory_kib: Option<u64>,
}

/// One status sample of a traced peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct TraceRow {
    /// The time of the sample.
    #[serde(serialize_with = "serialize_seconds")]
    pub time_s: f64,
    /// The peer.
    pub peer: u32,
    /// The true uplink capacity.
    pub uplink_kbps: u64,
    /// The peer's estimate of it.
    pub uplink_estimate_kbps: u64,
    /// The uplink that the peer may grant.
    pub budget_kbps: u64,
    /// The uplink that it has granted.
    pub granted_kbps: u64,
    /// The rate that it sent at since the previous sample.
    pub sent_kbps: u64,
    /// Whether the uplink is the limit.
    pub is_in_demand: bool,
    /// The uplink price.
    pub price: u16,
    /// The measured queueing delay on the uplink.
    pub uplink_queue_ms: u64,
    /// The true downlink capacity.
    pub downlink_kbps: u64,
    /// The peer's estimate of it.
    pub downlink_estimate_kbps: u64,
    /// Layers in the last reported chunk.
    pub played_layer_count: usize,
    /// Layers that the peer receives.
    pub target_layer_count: usize,
    /// Subscriptions that it serves.
    pub child_count: usize,
    /// Hops from an origin in the base tree.
    pub base_depth: Option<usize>,
}

/// The health of one swarm host during one sampling interval.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct HostRow {
    /// The end of the interval.
    #[serde(serialize_with = "serialize_seconds")]
    pub time_s: f64,
    /// The host's index.
    pub host: u32,
    /// Busy CPU time over the time of all cores, from 0 to 1.
    pub cpu_share: f32,
    /// The 99th percentile of the time by which the emulator released packets after their deadline.
    pub lateness_p99_ms: f32,
    /// The maximum of that time.
    pub lateness_max_ms: f32,
    /// Packets that the emulator released.
    pub packet_count: u64,
    /// Packets that the kernel dropped at full socket buffers.
    pub socket_drop_count: u64,
}

/// The load of one origin during one sampling interval.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct OriginLoadRow {
    /// The end of the interval.
    #[serde(serialize_with = "serialize_seconds")]
    pub time_s: f64,
    /// The origin.
    pub peer: u32,
    /// Busy time of the event loop's thread over the interval, from 0 to 1.
    pub loop_cpu_share: f32,
    /// The same for the mean send thread, the mean shard or the receive thread, whichever is
    /// busiest. A swarm measures only the shards.
    pub sender_cpu_share: f32,
    /// The same for the mean of the handshake workers.
    pub worker_cpu_share: f32,
    /// Datagrams that reached the socket.
    pub datagram_count: u64,
    /// Of those, the ones that were dropped at its full buffer.
    pub socket_drop_count: u64,
    /// The ones that the origin read, and dropped for their age or for lack of room.
    pub inbox_drop_count: u64,
    /// The longest time that a datagram waited before it was handled.
    pub max_wait_ms: u64,
    /// Key exchanges.
    pub handshake_count: u64,
}

/// The cumulative payload rates from one chunk on, in a run that adapts them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct LayoutRow {
    /// The first chunk with these rates.
    pub first_chunk: u32,
    layer0_kbps: f64,
    layer1_kbps: f64,
    layer2_kbps: f64,
    layer3_kbps: f64,
    layer4_kbps: f64,
}

impl LayoutRow {
    /// Returns the row for `layer_kbps`, which apply from `first_chunk` on.
    pub fn new(first_chunk: u32, layer_kbps: [f64; LAYER_COUNT]) -> Self {
        let [layer0_kbps, layer1_kbps, layer2_kbps, layer3_kbps, layer4_kbps] = layer_kbps;
        Self { first_chunk, layer0_kbps, layer1_kbps, layer2_kbps, layer3_kbps, layer4_kbps }
    }

    /// Returns the cumulative payload rates.
    pub fn get_layer_kbps(&self) -> [f64; LAYER_COUNT] {
        [self.layer0_kbps, self.layer1_kbps, self.layer2_kbps, self.layer3_kbps, self.layer4_kbps]
    }
}

macro_rules! implement_tables {
    ($($row:ty => $file_name:literal),* $(,)?) => {
        $(impl Table for $row {
            const FILE_NAME: &str = $file_name;
        })*
    };
}

implement_tables! {
    TimelineRow => "timeline.csv",
    PlaybackRow => "playback.csv",
    BaseGapRow => "base_gaps.csv",
    CdnTrafficRow => "cdn_traffic.csv",
    HostStallRow => "host_stalls.csv",
    TrafficRow => "traffic.csv",
    super::PublishedRow => "published.csv",
    super::DeliveryRow => "deliveries.csv",
    CountersRow => "counters.csv",
    TraceRow => "traces.csv",
    HostRow => "hosts.csv",
    OriginLoadRow => "origin_load.csv",
    LayoutRow => "layouts.csv",
}

/// Rounds to a microsecond: further digits are noise that does not compress.
fn serialize_seconds<S: Serializer>(seconds: &f64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64((seconds * 1e6).round() / 1e6)
}

/// Rounds to a whole kbit/s, and writes an unlimited rate as the largest `u32`.
fn serialize_kbps<S: Serializer>(kbps: &f64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u32(kbps.round() as u32)
}
