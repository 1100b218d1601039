//! What an origin tells a viewer about the feed.

use serde::{Deserialize, Serialize};

use super::{EndReport, PlaylistReport, SignerRank};
use crate::Duration;
use crate::audience::SamplingInterval;
use crate::clock::ClockReport;
use crate::session::PublicKey;
use crate::throttle::Throttle;

/// The answer of an origin to a ping.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    /// The `sent_at` of the ping.
    pub ping_sent_at: Duration,
    /// Absent until the origin has heard from the publisher.
    pub clock: Option<ClockReport>,
    /// For the expiry of tokens, and for another origin.
    pub unix_time: Option<Duration>,
    /// Whether the sender has stopped receiving chunks from the publisher.
    pub is_feed_stalled: bool,
    /// Whether a broadcast has ended, and no other has started.
    pub has_ended: bool,
    /// The ends that the sender knows, each with whether its chunks have stopped arriving.
    pub ends: Vec<(EndReport, bool)>,
    /// For another origin, the publisher that is live at the sender.
    pub signer: Option<SignerRank>,
    /// For another origin, the HLS playlist that the sender has.
    pub playlist: Option<PlaylistReport>,
    /// For a viewer while `is_feed_stalled`, the other origins whose feed state the sender knows.
    pub other_feeds: Vec<OriginFeedState>,
    /// The newest chunk that the sender holds.
    pub newest_chunk: u32,
    /// Bit `i` is set if chunk `newest_chunk - i` starts with a keyframe.
    pub keyframe_mask: u32,
    /// For a viewer, how much less often it is to address origins.
    pub throttle: Throttle,
    /// For a viewer, which viewers keep a session with an origin without needing one. Absent
    /// until the origin has had a count of the audience.
    pub sampling_interval: Option<SamplingInterval>,
}

/// Whether one origin has the feed. It only orders a viewer's probes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginFeedState {
    key_prefix: [u8; 4],
    /// Whether that origin receives chunks from a publisher.
    pub has_feed: bool,
}

impl OriginFeedState {
    /// Creates the state of the origin with `key`.
    pub fn new(key: &PublicKey, has_feed: bool) -> Self {
        Self { key_prefix: std::array::from_fn(|index| key.0[index]), has_feed }
    }

    /// Returns whether this is the state of the origin with `key`.
    pub fn matches_key(&self, key: &PublicKey) -> bool {
        key.0.starts_with(&self.key_prefix)
    }
}
