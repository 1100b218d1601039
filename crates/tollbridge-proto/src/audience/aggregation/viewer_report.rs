//! The summary of exactly one viewer, in the 16 bytes that its origin keeps.

use crate::audience::AudienceSummary;

/// Highest uplink rate that a viewer's report counts for.
pub(super) const MAX_UPLINK_KBPS: u64 = 100_000;
/// Number of chunks in the 10 s of [`AudienceSummary::recent_skip_count`].
pub(super) const MAX_SKIP_COUNT: u32 = 50;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ViewerReport {
    layer_count: u8,
    downlink_bucket: u8,
    skip_count: u8,
    budget_kbps: u32,
    granted_kbps: u32,
    media_kbps: u32,
}

impl ViewerReport {
    /// Limits the unverifiable `summary` to what one viewer can report. Returns `None` if it has no
    /// viewer.
    pub fn from_summary(summary: &AudienceSummary) -> Option<Self> {
        let find_index = |counts: &[u32]| counts.iter().position(|&count| count > 0);
        let limit_rate = |kbps: u64| kbps.min(MAX_UPLINK_KBPS) as u32;
        Some(Self {
            layer_count: find_index(&summary.layer_counts)? as u8,
            downlink_bucket: find_index(&summary.downlink_counts)? as u8,
            skip_count: summary.recent_skip_count.min(MAX_SKIP_COUNT) as u8,
            budget_kbps: limit_rate(summary.viewer_budget_kbps),
            granted_kbps: limit_rate(summary.viewer_granted_kbps),
            media_kbps: limit_rate(summary.viewer_media_kbps),
        })
    }

    /// Adds the report `weight` times. The counts wrap, so that [`Self::subtract_from`] reverts it.
    pub fn add_to(&self, sum: &mut AudienceSummary, weight: u32) {
        self.apply_to(sum, weight.into());
    }

    /// Reverts [`add_to`](Self::add_to).
    pub fn subtract_from(&self, sum: &mut AudienceSummary, weight: u32) {
        self.apply_to(sum, -i64::from(weight));
    }

    fn apply_to(&self, sum: &mut AudienceSummary, weight: i64) {
        for (count, value) in [
            (&mut sum.layer_counts[usize::from(self.layer_count)], 1),
            (&mut sum.downlink_counts[usize::from(self.downlink_bucket)], 1),
            (&mut sum.recent_skip_count, self.skip_count),
        ] {
            *count = count.wrapping_add_signed((weight * i64::from(value)) as i32);
        }
        for (total_kbps, kbps) in [
            (&mut sum.viewer_budget_kbps, self.budget_kbps),
            (&mut sum.viewer_granted_kbps, self.granted_kbps),
            (&mut sum.viewer_media_kbps, self.media_kbps),
        ] {
            *total_kbps = total_kbps.wrapping_add_signed(weight * i64::from(kbps));
        }
    }
}
