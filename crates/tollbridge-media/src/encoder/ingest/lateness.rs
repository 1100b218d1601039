//! Measures how long after its time on the feed's clock media becomes readable.
//!
//! That is the sum of network jitter, the sender's batching, the reordering of pictures and decoding,
//! and it sets the level of the jitter buffer.

use std::collections::VecDeque;

use crate::ingest_protocol::TrackKind;

/// A peak counts for this long, so that jitter that recurs disturbs the picture only once.
const WINDOW_MS: i64 = 60_000;
/// The largest peak.
pub(super) const MAX_LATENESS_MS: i64 = 600;
/// Samples above [`MAX_LATENESS_MS`] count only after this long. The pictures that a decoder has held
/// through a pause are that late, and a larger buffer would not have helped them.
const MIN_EXCESS_DURATION_MS: i64 = 500;
/// The longest time between two samples of one batch.
const MAX_BATCH_GAP_MS: i64 = 10;

#[derive(Debug, Clone, Copy)]
struct Peak {
    time_ms: i64,
    lateness_ms: i64,
}

#[derive(Default)]
pub(super) struct LatenessWindow {
    /// For each track, the samples in the window that no later one reaches.
    peaks: [VecDeque<Peak>; 2],
    /// For each track, since when every sample has been above [`MAX_LATENESS_MS`].
    excess_start_times_ms: [Option<i64>; 2],
}

impl LatenessWindow {
    pub(super) fn record_sample(&mut self, kind: TrackKind, lateness_ms: i64, now_ms: i64) {
        let excess_start_ms = &mut self.excess_start_times_ms[kind as usize];
        *excess_start_ms =
            (lateness_ms > MAX_LATENESS_MS).then(|| excess_start_ms.unwrap_or(now_ms));
        if excess_start_ms.is_some_and(|start_ms| now_ms - start_ms < MIN_EXCESS_DURATION_MS) {
            return;
        }
        let lateness_ms = lateness_ms.clamp(0, MAX_LATENESS_MS);
        let peaks = &mut self.peaks[kind as usize];
        peaks.truncate(peaks.partition_point(|peak| peak.lateness_ms > lateness_ms));
        peaks.push_back(Peak { time_ms: now_ms, lateness_ms });
        for peaks in &mut self.peaks {
            peaks.drain(..peaks.partition_point(|peak| peak.time_ms < now_ms - WINDOW_MS));
        }
    }

    /// Forgets the samples of `kind`, unless one at `now_ms` would continue their batch.
    pub(super) fn clear_earlier_batches(&mut self, kind: TrackKind, now_ms: i64) {
        let peaks = &mut self.peaks[kind as usize];
        if peaks.back().is_some_and(|last| now_ms - last.time_ms > MAX_BATCH_GAP_MS) {
            peaks.clear();
        }
    }

    pub(super) fn has_track(&self, kind: TrackKind) -> bool {
        !self.peaks[kind as usize].is_empty()
    }

    pub(super) fn get_peak_ms(&self) -> i64 {
        self.peaks.iter().filter_map(|peaks| Some(peaks.front()?.lateness_ms)).fold(0, i64::max)
    }
}
