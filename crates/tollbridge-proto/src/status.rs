//! A snapshot of a peer, for status pages, metrics and run records.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::LAYER_COUNT;
use crate::audience::AudienceSummary;
use crate::http::HttpCounters;
use crate::session::HandshakeCounters;
use crate::tokens::TokenStatus;
use crate::wire::RelayLoad;

/// The state of one peer. Rates count whole IP packets unless they are named as payload.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Status {
    /// Where the peer is in its life cycle.
    pub phase: Phase,
    /// The stream clock, once it is known.
    pub stream_time_ms: Option<u64>,
    /// Time since the last base segment was verified or published.
    pub base_age_ms: Option<u64>,
    /// Cumulative payload rates of the newest layout, or zeros before the first chunk.
    pub layer_kbps: [u32; LAYER_COUNT],
    /// Number of layers in the last reported chunk.
    pub played_layer_count: usize,
    /// Number of layers that the viewer receives.
    pub target_layer_count: usize,
    /// The measured uplink capacity.
    pub uplink_estimate_kbps: u64,
    /// The measured downlink capacity.
    pub downlink_estimate_kbps: u64,
    /// The measured queueing delay on the uplink.
    pub uplink_queue_ms: u64,
    /// The uplink that admission control may grant.
    pub budget_kbps: u64,
    /// The uplink that children hold.
    pub granted_kbps: u64,
    /// Media that waits in the pacer.
    pub backlog_bytes: u64,
    /// Whether a neighbour has unmet demand that does not fit the spare uplink.
    pub is_in_demand: bool,
    /// The uplink price.
    pub price: u16,
    /// Number of established sessions.
    pub neighbour_count: usize,
    /// Number of stripe subscriptions that this peer serves.
    pub child_count: usize,
    /// The stripes that have a parent, in stripe order. Stripe 0 belongs to the base layer.
    pub stripes: Vec<StripeStatus>,
    /// At a viewer, that viewer. At the publisher and origins, the viewers of `origin_count` origins.
    pub audience: AudienceSummary,
    /// At an origin, the number of publishers that send it their audience total.
    pub publisher_count: usize,
    /// At an origin, the factor by which its load lengthens its viewers' intervals between queries.
    pub throttle_factor: Option<f32>,
    /// Whether a viewer of a large audience does without an origin, because it needs none.
    #[serde(default)]
    pub is_detached: bool,
    /// The bytes that count against [`upload_quota_bytes`](crate::ViewerLimits::upload_quota_bytes).
    pub quota_used_bytes: u64,
    /// At a publisher, its own feed. At an origin, that of the publisher which it followed last.
    pub feed: Option<FeedSummary>,
    /// At an origin or a publisher of a stream with tokens, the tokens that it knows.
    pub tokens: Option<TokenStatus>,
    /// The number of the newest signed update that the peer holds, or 0.
    #[serde(default)]
    pub update_number: u64,
    /// At an origin, the relay servers that report to it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<RelayStatus>,
    /// Totals since the start.
    pub counters: Counters,
    /// The processor's load. The driver fills it in, because the peer reads no clock.
    #[serde(default)]
    pub load: Load,
}

/// Totals since the start of a node, whose rates show how near it is to its processor's limit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Microseconds in which the event loop was not waiting for work.
    pub loop_busy_us: u64,
    /// Threads that run key exchanges. Only an origin has any.
    pub worker_count: u32,
    /// The sum of their busy microseconds.
    pub worker_busy_us: u64,
    /// Threads that serve an origin's WebRTC connections.
    #[serde(default)]
    pub shard_count: u32,
    /// The sum of their busy microseconds.
    #[serde(default)]
    pub shard_busy_us: u64,
    /// Datagrams that were dropped because the event loop or a shard was behind.
    pub shed_datagram_count: u64,
    /// The handshakes that others have initiated.
    pub handshakes: HandshakeCounters,
}

/// Where a peer is in its life cycle.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// No chunk has been played, received or published yet.
    #[default]
    Joining,
    /// No origin answers this viewer or publisher.
    Unreachable,
    /// An origin answers, and the broadcast has not started.
    Waiting,
    /// The origins follow another publisher. This one takes over if that one fails.
    Standby,
    /// An origin refused the viewer's token.
    Unauthorized,
    /// Another device has taken the viewer's token over. This is final.
    Displaced,
    /// The operator has revoked the viewer's token. This is final.
    Revoked,
    /// The origins and relays have no uplink left for this viewer's base layer, or the origins are too
    /// busy to admit it.
    NoCapacity,
    /// The viewer's path delivers small packets, and drops those with a full block.
    MtuTooSmall,
    /// Media flows.
    Live,
    /// Media has stopped arriving.
    Stalled,
    /// The peer is handing its children over before it exits.
    Draining,
    /// The broadcast has ended.
    Ended,
}

/// The state of one publisher's feed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedSummary {
    /// The number of its epoch, while that is live.
    pub epoch: Option<u64>,
    /// Times that this publisher has replaced another, or that this origin has changed epochs
    /// within a broadcast.
    pub takeover_count: u64,
    /// Whether the feed continues without new pictures.
    pub is_picture_frozen: bool,
    /// Whether the feed has lost its sound or is damaged.
    pub is_input_faulty: bool,
    /// The layers that the publisher's uplink delivers. A standby shows its last shortage for a time.
    pub delivered_layer_count: usize,
    /// The publisher's configured priority.
    pub priority: u8,
}

/// One stripe that a peer receives.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StripeStatus {
    /// The stripe index.
    pub stripe: usize,
    /// The layer that the stripe belongs to.
    pub layer: usize,
    /// The parent's address.
    pub parent: SocketAddr,
    /// Hops from an origin; a child of an origin has depth 1.
    pub depth: usize,
    /// Number of peers that receive the stripe through this one, itself included.
    pub subtree_size: u32,
    /// Smoothed time from publication to arrival.
    pub lag_ms: u64,
}

/// Bytes of whole IP packets, by kind.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficBytes {
    /// Blocks pushed to children.
    pub media: u64,
    /// Blocks sent on request.
    pub repair: u64,
    /// Handshakes, bids, advertisements, feedback and heartbeats.
    pub control: u64,
    /// Padding that measures the uplink.
    pub probe: u64,
}

impl TrafficBytes {
    /// Returns the bytes of all kinds.
    pub fn get_total(&self) -> u64 {
        self.media + self.repair + self.control + self.probe
    }
}

/// Totals since the start of a peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Bytes sent.
    pub sent: TrafficBytes,
    /// Bytes of the IP packets received in valid sessions.
    pub received_bytes: u64,
    /// Datagrams dropped as malformed, unauthenticated or replayed.
    pub dropped_datagram_count: u64,
    /// Segments that failed verification.
    pub corrupt_segment_count: u64,
    /// Blocks that the peer already held, or that came too late to use.
    pub unused_block_count: u64,
    /// Times that a stripe moved from one parent to another.
    pub parent_change_count: u64,
    /// Of those, the moves on the base layer.
    pub base_parent_change_count: u64,
    /// Bids sent.
    pub bid_count: u64,
    /// Bids of this peer that were refused.
    pub refused_bid_count: u64,
    /// Subscriptions that this peer preempted or shed.
    pub revoked_child_count: u64,
    /// Chunks played.
    pub played_chunk_count: u64,
    /// Chunks skipped.
    pub skipped_chunk_count: u64,
    /// At a viewer, its requests and bytes over HTTP.
    #[serde(default)]
    pub http: HttpCounters,
}

/// A relay server, as an origin knows it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// Where the origin sees it.
    pub address: SocketAddr,
    /// The identifier of its credential, in 16 hexadecimal digits.
    pub credential_id: String,
    /// The Unix time at which that credential expires, in seconds.
    pub expiry_s: u64,
    /// Whether this origin adds it to the audience's totals.
    pub is_primary: bool,
    /// Whether viewers are offered it, and none has reached it.
    pub is_unreachable: bool,
    /// Its last report.
    pub load: RelayLoad,
}
