//! A fixed-size summary of the audience, summed up the base tree, and the layer rates that fit it.

mod encoding;
mod layer_rates;
#[cfg(test)]
mod tests;

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

pub use layer_rates::LayerRateController;

use crate::{Bitrate, LAYER_COUNT};

/// Number of buckets in [`AudienceSummary::downlink_counts`].
pub const RATE_BUCKET_COUNT: usize = 32;
/// The lowest payload rate of each bucket: zero, then the R20 preferred numbers, 12 % apart.
pub const RATE_BUCKET_KBPS: [u32; RATE_BUCKET_COUNT] = [
    0, 315, 355, 400, 450, 500, 560, 630, 710, 800, 900, 1_000, 1_120, 1_250, 1_400, 1_600, 1_800,
    2_000, 2_240, 2_500, 2_800, 3_150, 3_550, 4_000, 4_500, 5_000, 5_600, 6_300, 7_100, 8_000,
    9_000, 10_000,
];

/// Highest mean uplink per viewer that a received summary is believed to have.
const MAX_VIEWER_UPLINK_KBPS: u64 = 100_000;
/// Number of chunks in the 10 s of [`AudienceSummary::recent_skip_count`].
const MAX_VIEWER_SKIP_COUNT: u32 = 50;

/// The sum over a set of viewers. Its size does not depend on the number of viewers.
///
/// A binary format holds only the non-zero fields, which takes 8 to 13 bytes for one viewer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct AudienceSummary {
    /// Viewers by the number of layers that they play; index 0 counts those that skip.
    pub layer_counts: [u32; LAYER_COUNT + 1],
    /// Viewers by the payload rate that their downlink and their own limit allow, in the buckets
    /// of [`RATE_BUCKET_KBPS`].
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

impl AudienceSummary {
    /// Returns the summary of one viewer. `payload_downlink` is the payload rate that its downlink
    /// and its own limit allow; `budget` and `granted` count whole IP packets.
    pub fn for_viewer(
        played_layer_count: usize,
        payload_downlink: Bitrate,
        recent_skip_count: u32,
        budget: Bitrate,
        granted: Bitrate,
    ) -> Self {
        let mut summary = Self {
            recent_skip_count,
            viewer_budget_kbps: budget.as_kbps(),
            viewer_granted_kbps: granted.as_kbps(),
            ..Self::default()
        };
        summary.layer_counts[played_layer_count.min(LAYER_COUNT)] = 1;
        summary.downlink_counts[get_bucket(payload_downlink.as_kbps())] = 1;
        summary
    }

    /// Returns the summary of one origin, without its viewers.
    pub fn for_origin(budget: Bitrate, granted: Bitrate) -> Self {
        Self {
            origin_budget_kbps: budget.as_kbps(),
            origin_granted_kbps: granted.as_kbps(),
            ..Self::default()
        }
    }

    /// Returns the number of viewers.
    pub fn get_viewer_count(&self) -> u64 {
        sum_counts(&self.layer_counts)
    }

    /// Limits a viewer's unverifiable summary to what `max_viewer_count` viewers could report.
    ///
    /// A larger summary is scaled down and keeps its proportions. A false one therefore weighs no
    /// more than the subtree size that the caller credits to its sender.
    #[must_use]
    pub fn clamp_to(mut self, max_viewer_count: u32) -> Self {
        let claimed_count = self.get_viewer_count();
        let viewer_count = claimed_count.min(max_viewer_count.into());
        let clamp_total = |total: u64, max_per_viewer: u64| {
            scale_value(total, viewer_count, claimed_count).min(viewer_count * max_per_viewer)
        };
        clamp_counts(&mut self.layer_counts, viewer_count);
        clamp_counts(&mut self.downlink_counts, viewer_count);
        Self {
            recent_skip_count: clamp_total(
                self.recent_skip_count.into(),
                MAX_VIEWER_SKIP_COUNT.into(),
            ) as u32,
            viewer_budget_kbps: clamp_total(self.viewer_budget_kbps, MAX_VIEWER_UPLINK_KBPS),
            viewer_granted_kbps: clamp_total(self.viewer_granted_kbps, MAX_VIEWER_UPLINK_KBPS),
            origin_budget_kbps: 0,
            origin_granted_kbps: 0,
            ..self
        }
    }
}

/// Saturates in every field.
impl AddAssign<&Self> for AudienceSummary {
    fn add_assign(&mut self, other: &Self) {
        let mut fields = self.to_fields();
        for (field, other_field) in fields.iter_mut().zip(other.to_fields()) {
            *field = field.saturating_add(other_field);
        }
        *self = Self::from_fields(fields);
    }
}

/// Saturates in every field.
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

/// Returns `value * numerator / denominator`, for a fraction of at most 1.
fn scale_value(value: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(value) * u128::from(numerator) / u128::from(denominator.max(1))) as u64
}

/// Scales `counts` down to a sum of `max_total`. Rounding the running sum keeps that sum exact.
fn clamp_counts(counts: &mut [u32], max_total: u64) {
    let total = sum_counts(counts);
    if total <= max_total {
        return;
    }
    let (mut sum, mut scaled_sum) = (0, 0);
    for count in counts {
        sum += u64::from(*count);
        *count = (scale_value(sum, max_total, total) - scaled_sum) as u32;
        scaled_sum += u64::from(*count);
    }
}
