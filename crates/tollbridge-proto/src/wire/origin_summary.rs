//! What a viewer tells its neighbours about the origins.

use serde::{Deserialize, Serialize};

use crate::audience::SamplingInterval;

/// A hint, which at most makes the receiver visit an origin or postpone that.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginSummary {
    /// The hops to a viewer whose origin answers: 0 if the sender is one.
    pub distance: u8,
    /// The sender's newest signed chunk.
    pub newest_chunk: u32,
    /// The time since an origin last reported a stall of the feed, while the sender is in that stall.
    pub stall_age_ms: Option<u16>,
    /// From the last answer of an origin to the sender.
    pub sampling_interval: SamplingInterval,
    /// Whether an origin has told the sender that its broadcast has ended.
    pub has_ended: bool,
}
