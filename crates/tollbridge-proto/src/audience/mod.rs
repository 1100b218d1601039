//! A fixed-size summary of the audience, its aggregation, and the layer rates that fit it.

pub mod aggregation;
mod encoding;
mod layer_rates;
mod sample_size;
mod sampling;
#[cfg(test)]
mod tests;

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

pub use layer_rates::LayerRateController;
pub use sample_size::MAX_SAMPLE_SIZE;
pub use sampling::{SamplingInterval, SamplingRank};

use crate::LAYER_COUNT;

/// Number of buckets in [`AudienceSummary::downlink_counts`].
pub const RATE_BUCKET_COUNT: usize = 32;
/// The lowest payload rate of each bucket: zero, then the R20 preferred numbers, 12 % apart.
pub const RATE_BUCKET_KBPS: [u32; RATE_BUCKET_COUNT] = [
    0, 315, 355, 400, 450, 500, 560, 630, 710, 800, 900, 1_000, 1_120, 1_250, 1_400, 1_600, 1_800,
    2_000, 2_240, 2_500, 2_800, 3_150, 3_550, 4_000, 4_500, 5_000, 5_600, 6_300, 7_100, 8_000,
    9_000, 10_000,
];

/// The sum over a set of viewers. Its size does not depend on the number of viewers.
///
/// A binary format holds only the non-zero fields, which takes 8 to 17 bytes for one viewer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct AudienceSummary {
    /// Viewers by the number of layers that they play; index 0 counts those without a picture.
    pub layer_counts: [u32; LAYER_COUNT + 1],
    /// Viewers by the payload rate that their downlink and their own limit allow, in the buckets
    /// of [`RATE_BUCKET_KBPS`].
    pub downlink_counts: [u32; RATE_BUCKET_COUNT],
    /// Chunks skipped in the last 10 s. A viewer that has played none in its first 10 s or more
    /// counts all 50.
    pub recent_skip_count: u32,
    /// Uplink that viewers may grant.
    pub viewer_budget_kbps: u64,
    /// Uplink that viewers have granted.
    pub viewer_granted_kbps: u64,
    /// Uplink that origins may grant.
    pub origin_budget_kbps: u64,
    /// Uplink that origins have granted.
    pub origin_granted_kbps: u64,
    /// Measured rate of the media and repair packets that viewers send.
    pub viewer_media_kbps: u64,
    /// Measured rate of the media and repair packets that origins send.
    pub origin_media_kbps: u64,
    /// Measured rate of all packets that origins send.
    pub origin_sent_kbps: u64,
    /// Origins that the sum covers, each with the viewers whose primary origin it is.
    pub origin_count: u32,
    /// Origins of the stream that the sum does not cover. Unless it is 0, the sum is partial.
    pub missing_origin_count: u32,
    /// If it exceeds 1, the viewers' figures are estimates from one viewer in this many.
    #[serde(default)]
    pub sampling_interval: u32,
}

/// The viewers whose primary origin is one origin.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewerCounts {
    /// Those on UDP.
    pub native: u32,
    /// Those on WebRTC.
    pub webrtc: u32,
    /// Of both, those that find no parent for the base layer.
    pub unserved: u32,
}

impl AudienceSummary {
    /// Returns the number of viewers.
    pub fn get_viewer_count(&self) -> u64 {
        sum_counts(&self.layer_counts)
    }
}

/// Saturates in every field, and keeps the greater `sampling_interval`.
impl AddAssign<&Self> for AudienceSummary {
    fn add_assign(&mut self, other: &Self) {
        let mut fields = self.to_fields();
        for (field, other_field) in fields.iter_mut().zip(other.to_fields()) {
            *field = field.saturating_add(other_field);
        }
        let sampling_interval = self.sampling_interval.max(other.sampling_interval);
        *self = Self { sampling_interval, ..Self::from_fields(fields) };
    }
}

impl AddAssign for AudienceSummary {
    fn add_assign(&mut self, other: Self) {
        *self += &other;
    }
}

fn get_bucket(kbps: u64) -> usize {
    RATE_BUCKET_KBPS.partition_point(|&lowest_kbps| u64::from(lowest_kbps) <= kbps) - 1
}

fn sum_counts(counts: &[u32]) -> u64 {
    counts.iter().copied().map(u64::from).sum()
}
