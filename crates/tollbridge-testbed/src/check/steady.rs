//! Periods without any change in the timeline, in which promise 4 applies.

use std::ops::Range;

use super::QualitySums;

/// Shorter intervals between two changes are not examined.
const MIN_STEADY_S: f64 = 1.0;
const STEADY_AFTER_S: f64 = 30.0;
const MIN_SAMPLE_S: f64 = 5.0;
const NEAR_CHUNK_SHARE: f64 = 0.95;
const CONVERGED_SHARE: f64 = 0.995;

/// The chunks for which one viewer was more than one layer below its fair layer.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Misses {
    pub count: u32,
    pub first: Miss,
}

/// One such chunk.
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
    misses: Vec<Misses>,
}

impl SteadyWindow {
    /// Returns whether the window is long enough to be scored.
    pub fn is_scored(&self, chunk_s: f64) -> bool {
        f64::from(self.chunk_count) * chunk_s >= MIN_SAMPLE_S
    }

    pub fn get_scored_seconds(&self) -> Range<usize> {
        (self.start_s + STEADY_AFTER_S).ceil() as usize..self.end_s as usize + 1
    }

    pub fn iter_violators(&self) -> impl Iterator<Item = &Misses> {
        let limit = (1.0 - NEAR_CHUNK_SHARE) * f64::from(self.chunk_count);
        self.misses.iter().filter(move |misses| f64::from(misses.count) > limit)
    }
}

/// Adds the chunk that is due at `now_s` to the window that began at `last_change_s`.
pub(super) fn add_chunk(
    windows: &mut Vec<SteadyWindow>,
    last_change_s: f64,
    now_s: f64,
    sums: &QualitySums,
    misses: &[Miss],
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
        for &miss in misses {
            let length = window.misses.len().max(miss.peer_index + 1);
            window.misses.resize(length, Misses::default());
            let entry = &mut window.misses[miss.peer_index];
            if entry.count == 0 {
                entry.first = miss;
            }
            entry.count += 1;
        }
    }
    windows.push(window);
}
