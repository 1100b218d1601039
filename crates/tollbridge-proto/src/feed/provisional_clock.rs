//! The stream time of a viewer that no origin has admitted yet, by which it numbers its skips.

use crate::clock::ClockReport;
use crate::session::{FeedTime, OriginRefusal};
use crate::stream::get_chunk_at;
use crate::{Duration, Instant};

/// Two clocks that differ by at most this number the chunks alike.
const MAX_DIFFERENCE: Duration = Duration::from_secs(2);
/// A later chunk is ignored, since the playout would end once its numbers are used up.
const MAX_CHUNK: u32 = u32::MAX / 2;

/// The clock in a refusal by an origin with a live feed. It lags by that refusal's transit time, so no chunk
/// is reported before it is due, and the numbers continue on the stream clock.
#[derive(Debug, Default)]
pub struct ProvisionalClock {
    /// When the reading arrived, and its value.
    reading: Option<(Instant, FeedTime)>,
}

impl ProvisionalClock {
    /// Sets the clock by `refusal`, or discards it if that shows no live feed.
    pub fn record_refusal(&mut self, refusal: &OriginRefusal) {
        let time = refusal.feed_time.filter(|time| get_chunk_at(time.stream_time) < MAX_CHUNK);
        self.reading = time.map(|time| (refusal.received_at, time));
    }

    /// Returns the stream time.
    pub fn get_time(&self, now: Instant) -> Option<Duration> {
        self.reading.map(|(received_at, time)| time.stream_time + (now - received_at))
    }

    /// Discards this clock for the authentic `clock`. Returns whether that has other chunk numbers.
    pub fn replace_clock(&mut self, now: Instant, clock: &ClockReport) -> bool {
        self.reading.take().is_some_and(|(received_at, time)| {
            let own = time.add_elapsed_time(now - received_at);
            own.stream_time > clock.stream_time + MAX_DIFFERENCE
                || (own.timeline != clock.timeline
                    && clock.stream_time > own.stream_time + MAX_DIFFERENCE)
        })
    }
}
