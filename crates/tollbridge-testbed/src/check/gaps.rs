//! Gaps in base-layer arrivals, and promise 3.

use tollbridge_netem::records::{BaseGapRow, RunInfo, RunRecords};

use super::metrics::round_to;
use super::replay::{ELIGIBLE, RUNNING, Replay};
use super::roster::Roster;
use super::verdict::Finding;
use super::{CheckError, Violation};

const RECOVERY_LIMIT_S: f64 = 3.0;
/// The lower bounds of the buckets of `QualitySums::gap_counts`.
const GAP_BUCKETS_S: [f64; 3] = [0.5, 1.0, RECOVERY_LIMIT_S];

/// A gap, measured over the time in which its viewer was eligible and observed.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Gap {
    pub start_s: f64,
    pub length_s: f64,
}

/// Returns each peer's longest gap, and counts all gaps in the series of `replay`.
pub(super) fn find_longest_gaps(
    records: &RunRecords,
    roster: &Roster,
    replay: &mut Replay,
) -> Result<Vec<Gap>, CheckError> {
    let chunk_s = records.run.get_chunk_s();
    let mut gaps = vec![Gap::default(); roster.peers.len()];
    for row in &records.base_gaps {
        let index = roster.get_index::<BaseGapRow>(row.peer)?;
        let (first_step, last_step) =
            ((row.start_s / chunk_s) as usize, (row.end_s / chunk_s) as usize);
        let observed_steps = count_observed_steps(replay, index, first_step, last_step);
        let length_s = (observed_steps as f64 * chunk_s).min(row.end_s - row.start_s);
        let bucket = GAP_BUCKETS_S.iter().rposition(|&limit_s| length_s > limit_s);
        if let Some((bucket, sums)) =
            bucket.zip(replay.series.seconds.get_mut(row.start_s as usize))
        {
            sums[roster.peers[index].class_index].gap_counts[bucket] += 1;
        }
        if length_s > gaps[index].length_s {
            gaps[index] = Gap { start_s: row.start_s, length_s };
        }
    }
    Ok(gaps)
}

/// Returns the longest run of steps, from `first_step` to `last_step`, in which a peer was
/// eligible and then ran for one more playout delay. Later arrivals go unreported.
fn count_observed_steps(
    replay: &Replay,
    index: usize,
    first_step: usize,
    last_step: usize,
) -> usize {
    let end_step = last_step.saturating_add(replay.delay_steps + 1).min(replay.flags.len());
    let (mut remaining_steps, mut run_length, mut longest) = (0, 0, 0);
    for step in (first_step..end_step).rev() {
        let flags = replay.flags[step][index];
        remaining_steps = if flags & RUNNING != 0 { remaining_steps + 1 } else { 0 };
        let is_observed = flags & ELIGIBLE != 0 && remaining_steps > replay.delay_steps;
        run_length = if is_observed { run_length + 1 } else { 0 };
        longest = longest.max(run_length);
    }
    longest
}

/// Returns one finding for each viewer that breaks promise 3.
pub(super) fn find_violations(
    run: &RunInfo,
    roster: &Roster,
    replay: &Replay,
    gaps: &[Gap],
) -> Vec<Finding> {
    let is_over_limit =
        |length_s: f64| length_s > RECOVERY_LIMIT_S && round_to(length_s, 6) > RECOVERY_LIMIT_S;
    let peers = roster.peers.iter().zip(&replay.viewers).zip(gaps);
    let findings = peers.filter_map(|((peer, viewer), gap)| {
        let skipped_s = f64::from(viewer.peak_skip_count) * run.get_chunk_s();
        let (time_s, violation) = if is_over_limit(gap.length_s) {
            (gap.start_s, Violation::BaseGap { length_s: round_to(gap.length_s, 3) })
        } else if is_over_limit(skipped_s) {
            (viewer.peak_skip_s, Violation::Skips { skipped_s: round_to(skipped_s, 3) })
        } else {
            return None;
        };
        Some(Finding { peer: peer.number, time_s, violation })
    });
    findings.collect()
}
