//! The metrics of the reference scorer.

use serde::{Deserialize, Serialize};
use tollbridge_netem::records::{RunInfo, RunRecords, TrafficRow};

use super::CheckError;
use super::gaps::Gap;
use super::replay::Replay;
use super::roster::Roster;

/// The metrics of a run. A metric is `None` if no viewer or period qualifies for it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    /// Viewer processes, replacements included.
    pub viewer_count: usize,
    /// The share of the viewers' running time in which they had a live path.
    pub eligible_share: Option<f64>,
    /// The lower of: played over unrounded fair rate, and capped played over fair-layer rate.
    pub quality_efficiency: Option<f64>,
    /// The share of chunks played within one layer of the fair layer.
    pub within_one_layer_share: Option<f64>,
    /// Changes of the decodable layer, per viewer and minute.
    pub layer_switches_per_minute: Option<f64>,
    /// The share of chunks for which an eligible viewer had no picture.
    pub base_skip_ratio: Option<f64>,
    /// The 99th percentile of that share over viewers.
    pub base_skip_ratio_p99: Option<f64>,
    /// The median time from process start to the first played keyframe.
    pub first_picture_p50_s: Option<f64>,
    /// The 95th percentile of that time.
    pub first_picture_p95_s: Option<f64>,
    /// `quality_efficiency` from 30 s into a steady period, in the worst period.
    pub steady_efficiency: Option<f64>,
    /// Time into a steady period until 99.5 % of viewers stay within one layer.
    pub steady_convergence_s: Option<f64>,
    /// Viewers more than one layer below their fair layer in over 5 % of the steady chunks.
    pub steady_violator_count: Option<usize>,
    /// The share of the steady chunks that `steady_violator_count` leaves out for frozen hosts.
    pub steady_stalled_share: Option<f64>,
    /// Whether that share is at most 0.005, and every viewer has 5 s left.
    pub is_steady_valid: bool,
    /// The 99th percentile over viewers of the longest gap in base-layer arrivals.
    pub base_gap_p99_s: Option<f64>,
    /// The longest such gap.
    pub base_gap_max_s: Option<f64>,
    /// Viewers with a gap over 3 s, or with over 3 s of skips in any 10 s.
    pub base_gap_violation_count: usize,
    /// Bytes sent by origins over all bytes sent.
    pub origin_share: Option<f64>,
    /// All bytes sent over payload bytes played, minus 1.
    pub wire_overhead: Option<f64>,
}

impl Metrics {
    pub(super) fn compute(
        records: &RunRecords,
        roster: &Roster,
        replay: &Replay,
        gaps: &[Gap],
        base_gap_violation_count: usize,
    ) -> Result<Self, CheckError> {
        let total = replay.series.sum_seconds(0..usize::MAX);
        let quality_count = total.get_chunk_count() as f64;
        let counted =
            || replay.viewers.iter().zip(gaps).filter(|(viewer, _)| viewer.counted_count > 0);
        let counted_count: f64 = counted().map(|(viewer, _)| f64::from(viewer.counted_count)).sum();
        let skip_ratios = counted().map(|(viewer, _)| {
            f64::from(viewer.no_picture_count) / f64::from(viewer.counted_count)
        });
        let waits_s = get_first_picture_waits(&records.run, roster, replay);
        let windows = || replay.steady_windows.iter();
        let steady_efficiencies = windows().filter_map(|window| window.sums.get_efficiency());
        let (origin_bytes, sent_bytes) = sum_traffic(records, roster)?;
        let played_bytes = (total.payload_kbit + replay.payload_after_end_kbit) * 125.0;
        Ok(Self {
            viewer_count: roster.peers.iter().filter(|peer| peer.is_viewer).count(),
            eligible_share: divide(
                replay.eligible_count as f64,
                replay.running_viewer_count as f64,
            ),
            quality_efficiency: total.get_efficiency().map(|value| round_to(value, 6)),
            within_one_layer_share: divide(quality_count - replay.miss_count as f64, quality_count),
            layer_switches_per_minute: divide(
                replay.switch_count as f64 * 60.0,
                quality_count * records.run.get_chunk_s(),
            ),
            base_skip_ratio: divide(total.skip_count as f64, counted_count),
            base_skip_ratio_p99: get_percentile(skip_ratios, 99.0),
            first_picture_p50_s: get_percentile(waits_s.iter().copied(), 50.0),
            first_picture_p95_s: get_percentile(waits_s, 95.0),
            steady_efficiency: steady_efficiencies.reduce(f64::min).map(|value| round_to(value, 6)),
            steady_convergence_s: windows()
                .map(|window| round_to(window.convergence_s, 2))
                .reduce(f64::max),
            steady_violator_count: windows()
                .map(|window| window.iter_violators().count())
                .reduce(|a, b| a + b),
            steady_stalled_share: replay.stall_summary.stalled_share,
            is_steady_valid: replay.stall_summary.is_valid,
            base_gap_p99_s: get_percentile(counted().map(|(_, gap)| gap.length_s), 99.0),
            base_gap_max_s: get_percentile(gaps.iter().map(|gap| gap.length_s), 100.0),
            base_gap_violation_count,
            origin_share: divide(origin_bytes, sent_bytes),
            wire_overhead: divide(sent_bytes - played_bytes, played_bytes),
        })
    }
}

/// Covers the viewers that started once a chunk was due. One that was counted and never played
/// waits for the rest of the run.
fn get_first_picture_waits(run: &RunInfo, roster: &Roster, replay: &Replay) -> Vec<f64> {
    let first_due_s = replay.delay_steps as f64 * run.get_chunk_s();
    let peers = roster.peers.iter().zip(&replay.viewers);
    let waits =
        peers.filter(|(peer, _)| peer.start_s >= first_due_s).filter_map(|(peer, viewer)| {
            let end_s = (viewer.counted_count > 0).then_some(run.duration_s);
            Some(viewer.first_picture_at_s.or(end_s)? - peer.start_s)
        });
    waits.collect()
}

/// Returns the bytes that origins sent, and those that all peers sent.
fn sum_traffic(records: &RunRecords, roster: &Roster) -> Result<(f64, f64), CheckError> {
    let (mut origin_bytes, mut sent_bytes) = (0.0, 0.0);
    for row in &records.traffic {
        if !roster.peers[roster.get_index::<TrafficRow>(row.peer)?].is_viewer {
            origin_bytes += row.sent_bytes as f64;
        }
        sent_bytes += row.sent_bytes as f64;
    }
    Ok((origin_bytes, sent_bytes))
}

/// Rounds the exact binary value to `digit_count` decimals, as Python's `round` does.
pub(super) fn round_to(value: f64, digit_count: usize) -> f64 {
    format!("{value:.digit_count$}").parse().unwrap_or(value)
}

/// Returns the quotient to six decimals, unless `denominator` is 0.
pub(super) fn divide(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator != 0.0).then(|| round_to(numerator / denominator, 6))
}

/// Returns the percentile to four decimals; between two samples, it is the higher one.
pub(super) fn get_percentile(values: impl IntoIterator<Item = f64>, percent: f64) -> Option<f64> {
    let mut values: Vec<_> = values.into_iter().collect();
    let index = (values.len().checked_sub(1)? as f64 * (percent / 100.0)).ceil() as usize;
    Some(round_to(*values.select_nth_unstable_by(index, f64::total_cmp).1, 4))
}
