//! The sample of a large audience that keeps its sessions with the origins, and that they count.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::AudienceSummary;
use super::sample_size::SampleSize;
use crate::session::PublicKey;
use crate::{Duration, Instant};

/// The sampling interval falls only as far as the sample then fills this share of its size.
const HYSTERESIS_SHARE: f64 = 0.7;
/// The time in which the viewers that a lower interval adds to the sample return to an origin.
const RETURN_DURATION: Duration = Duration::from_secs(15);

/// One viewer in this many belongs to the sample. A sample contains those of all greater intervals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u16")]
pub struct SamplingInterval(u16);

/// A viewer's position in the order in which viewers leave the sample, from the last to the first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SamplingRank(u16);

impl From<&PublicKey> for SamplingRank {
    /// A viewer's key is random, and new at each start.
    fn from(key: &PublicKey) -> Self {
        Self(u16::from_le_bytes([key.0[8], key.0[9]]))
    }
}

impl SamplingInterval {
    /// Every viewer belongs to the sample.
    pub const ALL: Self = Self(1);
    /// Keeps the rounding of the sample's share of the ranks below 2 %.
    const MAX: u16 = 1_024;

    /// Returns the number of viewers that one sampled viewer stands for.
    pub fn get_factor(self) -> u32 {
        self.0.into()
    }

    /// Returns whether the viewer with `rank` belongs to the sample.
    pub fn contains(self, rank: SamplingRank) -> bool {
        u32::from(rank.0) * self.get_factor() <= u16::MAX.into()
    }

    /// Returns the number of viewers for which the one with `rank` counts.
    pub fn get_weight(self, rank: SamplingRank) -> u32 {
        if self.contains(rank) { self.get_factor() } else { 0 }
    }

    fn from_summary(summary: &AudienceSummary) -> Self {
        u16::try_from(summary.sampling_interval).unwrap_or(u16::MAX).into()
    }
}

impl From<u16> for SamplingInterval {
    fn from(factor: u16) -> Self {
        Self(factor.clamp(1, Self::MAX))
    }
}

impl Default for SamplingInterval {
    fn default() -> Self {
        Self::ALL
    }
}

/// Chooses an origin's sampling interval.
///
/// Viewers move between origins, so all must use the same one. Each proposes one in its share, and
/// applies the greatest proposal, which the publisher's total carries.
#[derive(Debug, Default)]
pub struct SamplingController {
    sample_size: SampleSize,
    proposed: SamplingInterval,
    /// The announced intervals that exceed all later ones, each with the time of its last use.
    recent: VecDeque<(Instant, SamplingInterval)>,
}

impl SamplingController {
    /// Sets the number of sampled viewers that one origin has at most.
    pub fn set_sample_size(&mut self, sample_size: u32) {
        self.sample_size = SampleSize::new(sample_size);
    }

    /// Follows `summary`, which covers all origins that a publisher reaches, and the event loop's `load`.
    pub fn update_intervals(&mut self, now: Instant, summary: &AudienceSummary, load: f64) {
        let announced = SamplingInterval::from_summary(summary);
        let viewer_count = summary.get_viewer_count() as f64 / summary.origin_count.max(1) as f64;
        let sample_size = self.sample_size.update_size(now, load, viewer_count);
        let [min, max] = [1.0, HYSTERESIS_SHARE].map(|share| {
            SamplingInterval::from((viewer_count / (sample_size * share)).ceil() as u16)
        });
        self.proposed = announced.clamp(min, max);
        self.recent.retain(|&(time, other)| other > announced && now - time < RETURN_DURATION);
        self.recent.push_back((now, announced));
    }

    /// Returns the interval for the origin's share.
    pub fn get_proposed_interval(&self) -> SamplingInterval {
        self.proposed
    }

    /// Returns the interval that tells viewers whether to stay, after the first update.
    pub fn get_announced_interval(&self) -> Option<SamplingInterval> {
        self.recent.back().map(|&(_, interval)| interval)
    }

    /// Returns the interval by which the origin counts. It follows a fall of the announced one only
    /// after the added viewers have returned.
    pub fn get_counted_interval(&self) -> SamplingInterval {
        self.recent.front().map_or(SamplingInterval::ALL, |&(_, interval)| interval)
    }
}
