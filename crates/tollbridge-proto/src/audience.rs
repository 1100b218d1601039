//! A fixed-size summary of the audience, summed up the base tree.

use serde::{Deserialize, Serialize};

use crate::LAYER_COUNT;

/// Number of buckets in [`AudienceSummary::downlink_counts`].
pub const RATE_BUCKET_COUNT: usize = 24;

/// The sum over a set of viewers. Its size does not depend on the number of viewers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AudienceSummary {
    /// Viewers by the number of layers that they play; index 0 counts those that skip.
    pub layer_counts: [u32; LAYER_COUNT + 1],
    /// Viewers by the payload rate that their downlink and their own limit allow.
    pub downlink_counts: [u32; RATE_BUCKET_COUNT],
    /// Chunks skipped in the last 10 s.
    pub recent_skip_count: u32,
    /// Uplink that viewers may grant.
    pub viewer_budget_kbps: u64,
    /// Uplink that viewers have granted.
    pub viewer_granted_kbps: u64,
    /// Uplink that origins may grant.
    pub origin_budget_kbps: u64,
    /// Uplink that origins have granted.
    pub origin_granted_kbps: u64,
}
