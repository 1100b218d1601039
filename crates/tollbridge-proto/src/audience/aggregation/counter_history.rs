//! The recent increase of a peer's counters.

use std::collections::VecDeque;

use crate::{Bitrate, Counters, Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The longest window that a history covers.
pub(super) const MAX_WINDOW: Duration = Duration::from_secs(10);
/// The window over which send rates are averaged: two keyframe intervals.
pub(super) const RATE_WINDOW: Duration = Duration::from_secs(4);

/// The values of the counters at `time`, or their increase during `time`.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct CounterSample<Time> {
    pub time: Time,
    pub played_chunk_count: u64,
    pub skipped_chunk_count: u64,
    media_bytes: u64,
    sent_bytes: u64,
}

impl CounterSample<Duration> {
    /// Returns the mean rate of media and repair packets.
    pub fn get_media_rate(&self) -> Bitrate {
        Bitrate::from_transfer(self.media_bytes, self.time)
    }

    /// Returns the mean rate of all packets.
    pub fn get_send_rate(&self) -> Bitrate {
        Bitrate::from_transfer(self.sent_bytes, self.time)
    }
}

/// One sample a second, oldest first.
#[derive(Debug, Default)]
pub(super) struct CounterHistory(VecDeque<CounterSample<Instant>>);

impl CounterHistory {
    /// Records `counters` if a sample is due, and returns whether it was.
    pub fn record_if_due(&mut self, now: Instant, counters: &Counters) -> bool {
        if self.0.back().is_some_and(|newest| now - newest.time < SAMPLE_INTERVAL) {
            return false;
        }
        while self.0.get(1).is_some_and(|second| now - second.time >= MAX_WINDOW) {
            self.0.pop_front();
        }
        let sent = counters.sent;
        self.0.push_back(CounterSample {
            time: now,
            played_chunk_count: counters.played_chunk_count,
            skipped_chunk_count: counters.skipped_chunk_count,
            media_bytes: sent.media + sent.repair,
            sent_bytes: sent.get_total(),
        });
        true
    }

    /// Returns the increase up to the newest sample, over the shortest span of at least `window`,
    /// or over the whole history if that is shorter.
    pub fn get_increase(&self, window: Duration) -> CounterSample<Duration> {
        let Some(end) = self.0.back() else { return CounterSample::default() };
        let start = self.0.iter().rfind(|sample| end.time - sample.time >= window);
        let start = start.unwrap_or(&self.0[0]);
        CounterSample {
            time: end.time - start.time,
            played_chunk_count: end.played_chunk_count - start.played_chunk_count,
            skipped_chunk_count: end.skipped_chunk_count - start.skipped_chunk_count,
            media_bytes: end.media_bytes - start.media_bytes,
            sent_bytes: end.sent_bytes - start.sent_bytes,
        }
    }
}
