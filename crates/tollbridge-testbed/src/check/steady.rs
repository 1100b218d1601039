//! Periods without any change in the timeline, in which promise 4 applies.

use std::ops::Range;

use super::QualitySums;
use super::metrics::divide;

/// Shorter intervals between two changes are not examined.
const MIN_STEADY_S: f64 = 1.0;
const STEADY_AFTER_S: f64 = 30.0;
const MIN_SAMPLE_S: f64 = 5.0;
const NEAR_CHUNK_SHARE: f64 = 0.95;
const CONVERGED_SHARE: f64 = 0.995;
/// A larger share of chunks on frozen hosts leaves too little evidence for promise 4.
const MAX_STALLED_SHARE: f64 = 0.005;

/// One viewer's chunks in the scored part of a window.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ViewerCounts {
    /// The chunks that are left out, because the viewer's host froze.
    pub stalled_count: u32,
    /// Of the others, those more than one layer below the fair layer, and the first of these.
    pub miss_count: u32,
    pub first_miss: Miss,
    stalled_miss_count: u32,
}

/// The viewers that stand out in one chunk, among those whose quality counts.
#[derive(Debug, Default)]
pub(super) struct Exceptions {
    pub misses: Vec<Miss>,
    /// The peer indices of the viewers whose host froze, in increasing order.
    pub stalled_peers: Vec<usize>,
}

/// A chunk for which a viewer was more than one layer below its fair layer.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Miss {
    pub peer_index: usize,
    pub time_s: f64,
    pub layer_count: usize,
    pub fair_layer_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct SteadyWindow {
    pub start_s: f64,
    pub convergence_s: f64,
    /// The remaining fields cover the time from `STEADY_AFTER_S` into the window.
    pub chunk_count: u32,
    pub sums: QualitySums,
    end_s: f64,
    viewers: Vec<ViewerCounts>,
}

impl SteadyWindow {
    /// Returns whether the window is long enough to be scored.
    pub fn is_scored(&self, chunk_s: f64) -> bool {
        f64::from(self.chunk_count) * chunk_s >= MIN_SAMPLE_S
    }

    pub fn get_scored_seconds(&self) -> Range<usize> {
        (self.start_s + STEADY_AFTER_S).ceil() as usize..self.end_s as usize + 1
    }

    pub fn iter_violators(&self) -> impl Iterator<Item = &ViewerCounts> {
        self.viewers.iter().filter(|viewer| {
            has_too_many_misses(viewer.miss_count, self.chunk_count - viewer.stalled_count)
        })
    }

    /// Returns the number of violators if no chunk is left out.
    pub fn count_violators_without_allowance(&self) -> usize {
        let miss_counts = self.viewers.iter().map(|v| v.miss_count + v.stalled_miss_count);
        miss_counts.filter(|&count| has_too_many_misses(count, self.chunk_count)).count()
    }

    fn get_viewer(&mut self, peer_index: usize) -> &mut ViewerCounts {
        self.viewers.resize(self.viewers.len().max(peer_index + 1), ViewerCounts::default());
        &mut self.viewers[peer_index]
    }
}

fn has_too_many_misses(miss_count: u32, chunk_count: u32) -> bool {
    f64::from(miss_count) > (1.0 - NEAR_CHUNK_SHARE) * f64::from(chunk_count)
}

/// How much of the steady periods frozen hosts took.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct StallSummary {
    pub stalled_share: Option<f64>,
    pub is_valid: bool,
}

/// `windows` includes those that are too short to be scored.
pub(super) fn summarize_stalls(windows: &[SteadyWindow], chunk_s: f64) -> StallSummary {
    let viewers = windows.iter().flat_map(|window| &window.viewers);
    let stalled_count: u64 = viewers.map(|viewer| u64::from(viewer.stalled_count)).sum();
    let chunk_count: u64 = windows.iter().map(|window| window.sums.get_chunk_count()).sum();
    let stalled_share = divide(stalled_count as f64, chunk_count as f64);
    let has_samples = windows.iter().filter(|window| window.is_scored(chunk_s)).all(|window| {
        let counts = window.viewers.iter().map(|viewer| window.chunk_count - viewer.stalled_count);
        counts.map(f64::from).all(|count| count * chunk_s >= MIN_SAMPLE_S)
    });
    let is_valid = has_samples && stalled_share.unwrap_or(0.0) <= MAX_STALLED_SHARE;
    StallSummary { stalled_share, is_valid }
}

/// Adds the chunk that is due at `now_s` to the window that began at `last_change_s`.
pub(super) fn add_chunk(
    windows: &mut Vec<SteadyWindow>,
    last_change_s: f64,
    now_s: f64,
    sums: &QualitySums,
    Exceptions { misses, stalled_peers }: &Exceptions,
) {
    let (steady_s, viewer_count) = (now_s - last_change_s, sums.get_chunk_count());
    if steady_s < MIN_STEADY_S || viewer_count == 0 {
        return;
    }
    let mut window = windows
        .pop_if(|window| window.start_s == last_change_s)
        .unwrap_or_else(|| SteadyWindow { start_s: last_change_s, ..SteadyWindow::default() });
    let near_count = viewer_count - misses.len() as u64;
    if (near_count as f64 / viewer_count as f64) < CONVERGED_SHARE {
        window.convergence_s = steady_s;
    }
    if steady_s >= STEADY_AFTER_S {
        window.chunk_count += 1;
        window.end_s = now_s;
        window.sums += sums;
        for &peer_index in stalled_peers {
            window.get_viewer(peer_index).stalled_count += 1;
        }
        for &miss in misses {
            let viewer = window.get_viewer(miss.peer_index);
            if stalled_peers.binary_search(&miss.peer_index).is_ok() {
                viewer.stalled_miss_count += 1;
                continue;
            }
            if viewer.miss_count == 0 {
                viewer.first_miss = miss;
            }
            viewer.miss_count += 1;
        }
    }
    windows.push(window);
}
