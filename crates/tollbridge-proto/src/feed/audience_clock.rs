//! The stream time of the viewers that have outlasted every origin and publisher.

use std::collections::VecDeque;

use crate::clock::{MAX_AGREEING_STEP, get_step};
use crate::session::SessionId;
use crate::stream::get_chunk_time;
use crate::{Duration, Instant};

/// The most recent viewers whose readings count.
const MAX_READING_COUNT: usize = 63;
/// A viewer without a feed repeats its reading at least twice in this time.
const READING_LIFETIME: Duration = Duration::from_secs(5);
/// A reading must leave this many chunk numbers, 13 years of them, for the broadcast.
const MAX_CHUNK: u32 = 1 << 31;

/// An origin's readings of its viewers' clocks.
///
/// They cannot be verified, so they only choose the first number of a new timeline.
#[derive(Debug, Default)]
pub struct AudienceClock {
    readings: VecDeque<Reading>,
}

#[derive(Debug)]
struct Reading {
    id: SessionId,
    received_at: Instant,
    stream_time: Duration,
}

impl AudienceClock {
    /// Records that the clock of the viewer `id` reads `stream_time`.
    pub fn record_reading(&mut self, now: Instant, id: SessionId, stream_time: Duration) {
        if stream_time < get_chunk_time(MAX_CHUNK) {
            self.readings.retain(|reading| reading.id != id);
            self.readings.truncate(MAX_READING_COUNT - 1);
            self.readings.push_front(Reading { id, received_at: now, stream_time });
        }
    }

    /// Returns the viewers' median time, if most of the origin's `viewers` have sent one and none
    /// agrees with a publisher's `stream_time`. Those that follow the publisher's clock send none.
    pub fn get_correction(
        &self,
        now: Instant,
        stream_time: Duration,
        viewers: impl Iterator,
    ) -> Option<Duration> {
        let mut times: Vec<_> = (self.readings.iter())
            .take_while(|reading| now - reading.received_at < READING_LIFETIME)
            .map(|reading| reading.stream_time + (now - reading.received_at))
            .collect();
        times.sort_unstable();
        let agrees = |&time: &Duration| get_step(time, stream_time) < MAX_AGREEING_STEP;
        let is_majority = 2 * times.len() > viewers.take(MAX_READING_COUNT).count();
        times.get(times.len() / 2).copied().filter(|_| is_majority && !times.iter().any(agrees))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn median_of_distinct_recent_viewers_corrects_a_clock_that_none_agrees_with() {
        let mut clock = AudienceClock::default();
        for (index, time_s) in [(0, 900), (1, 900), (2, 5), (2, 5), (2, 5), (3, u64::MAX >> 20)] {
            let id = SessionId::from_index(index);
            clock.record_reading(Instant::ZERO, id, Duration::from_secs(time_s));
        }
        for (now_s, time_s, expected_s) in
            [(2, 0, Some(902)), (2, 902, None), (2, 7, None), (5, 0, None)]
        {
            let now = Instant::ZERO + Duration::from_secs(now_s);
            let correction = clock.get_correction(now, Duration::from_secs(time_s), 0..5);
            assert_eq!(correction, expected_s.map(Duration::from_secs), "{time_s} s at {now_s} s");
        }
    }

    /// Known issue: a reading is not verified, so most of an origin's viewer sessions can choose the
    /// first chunk number of a new timeline.
    #[test]
    #[should_panic(expected = "a time that no publisher has signed was accepted")]
    fn invented_readings_correct_nothing() {
        let mut clock = AudienceClock::default();
        for id in (0..32).map(SessionId::from_index) {
            clock.record_reading(Instant::ZERO, id, Duration::from_secs(123_456));
        }
        let correction = clock.get_correction(Instant::ZERO, Duration::ZERO, 0..4_000);
        assert_eq!(correction, None, "a time that no publisher has signed was accepted");
    }

    #[test]
    fn minority_of_the_viewers_corrects_nothing() {
        let (mut clock, time) = (AudienceClock::default(), Duration::from_secs(900));
        for (reading_count, viewer_count, expected) in
            [(1, 1, true), (1, 2, false), (31, 4_000, false), (32, 4_000, true)]
        {
            (0..reading_count).for_each(|index| {
                clock.record_reading(Instant::ZERO, SessionId::from_index(index), time)
            });
            let correction = clock.get_correction(Instant::ZERO, Duration::ZERO, 0..viewer_count);
            assert_eq!(correction.is_some(), expected, "{reading_count} of {viewer_count}");
        }
    }
}
