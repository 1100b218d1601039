//! Measures how long after its time on the feed's clock media becomes readable.
//!
//! That is the sum of network jitter, the sender's batching, the reordering of pictures and decoding,
//! and it sets the level of the jitter buffer. A single stall that the reader has waited for does not.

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
/// The backlog of one stall arrives within one period of this length, or two adjacent ones.
const PERIOD_MS: i64 = 500;
/// Lateness recurs if it also occurred within this time.
const RECURRENCE_MS: i64 = 3000;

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
    /// For each track, the largest sample of each period within [`RECURRENCE_MS`].
    period_peaks: [VecDeque<Peak>; 2],
}

impl LatenessWindow {
    /// A sample that `is_hidden` has not missed its chunk, and raises the peak only as far as it recurs.
    pub(super) fn record_sample(
        &mut self,
        kind: TrackKind,
        lateness_ms: i64,
        is_hidden: bool,
        now_ms: i64,
    ) {
        let excess_start_ms = &mut self.excess_start_times_ms[kind as usize];
        *excess_start_ms =
            (lateness_ms > MAX_LATENESS_MS).then(|| excess_start_ms.unwrap_or(now_ms));
        if excess_start_ms.is_some_and(|start_ms| now_ms - start_ms < MIN_EXCESS_DURATION_MS) {
            return;
        }
        let lateness_ms = lateness_ms.clamp(0, MAX_LATENESS_MS);
        let recurring_ms = self.measure_recurrence(kind, lateness_ms, now_ms);
        let lateness_ms = if is_hidden {
            lateness_ms.min(recurring_ms.max(self.get_peak_ms()))
        } else {
            lateness_ms
        };
        let peaks = &mut self.peaks[kind as usize];
        peaks.truncate(peaks.partition_point(|peak| peak.lateness_ms > lateness_ms));
        peaks.push_back(Peak { time_ms: now_ms, lateness_ms });
        for peaks in &mut self.peaks {
            peaks.drain(..peaks.partition_point(|peak| peak.time_ms < now_ms - WINDOW_MS));
        }
    }

    /// Returns the part of `lateness_ms` that an earlier period, other than the last, has reached too.
    fn measure_recurrence(&mut self, kind: TrackKind, lateness_ms: i64, now_ms: i64) -> i64 {
        let (peaks, time_ms) = (&mut self.period_peaks[kind as usize], now_ms - now_ms % PERIOD_MS);
        peaks.retain(|peak| time_ms - peak.time_ms <= RECURRENCE_MS);
        match peaks.back_mut().filter(|peak| peak.time_ms == time_ms) {
            Some(peak) => peak.lateness_ms = peak.lateness_ms.max(lateness_ms),
            None => peaks.push_back(Peak { time_ms, lateness_ms }),
        }
        let earlier = peaks.iter().filter(|peak| time_ms - peak.time_ms > PERIOD_MS);
        earlier.map(|peak| peak.lateness_ms).fold(0, i64::max).min(lateness_ms)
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
