//! Corrects the drift of a viewer's clock by the readings of other viewers.
//!
//! A reading is an interval, which each hop widens by its round trip, so no chain or loop of viewers
//! adds an error that the interval omits. It only selects a part of the interval that the viewer's
//! own readings of an origin and the drift since allow.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{OffsetBounds, StreamClock};
use crate::stream::Timeline;
use crate::{Duration, Instant};

/// A viewer's bounds on the stream time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedReading {
    /// Identifies the clock.
    pub timeline: Timeline,
    /// The lower bound.
    pub min_time: Duration,
    /// The upper bound less the lower one.
    pub uncertainty: Duration,
}

impl StreamClock {
    /// Returns the reading to send to another viewer.
    pub(crate) fn get_relayed_reading(&self, now: Instant) -> Option<RelayedReading> {
        let bounds = self.relayed_bounds.or(self.bounds)?.widen_until(now);
        Some(RelayedReading {
            timeline: self.timeline?,
            min_time: Duration::from_micros(
                now.as_micros().saturating_add_signed(bounds.min_micros),
            ),
            uncertainty: Duration::from_micros(bounds.max_micros.abs_diff(bounds.min_micros)),
        })
    }

    /// Handles a `reading` that a viewer made between `sent_at` and `now`. The clock moves only
    /// within or toward `signed_times`, the times that fit the newest signed chunk. Returns false
    /// if the reading contradicts those of the origins.
    pub(crate) fn record_relayed_reading(
        &mut self,
        now: Instant,
        sent_at: Instant,
        reading: &RelayedReading,
        signed_times: RangeInclusive<Duration>,
    ) -> bool {
        let times = [reading.min_time, reading.min_time + reading.uncertainty];
        let sample = OffsetBounds::from_sample(now, sent_at, times);
        let allowed = self.bounds.filter(|_| self.timeline == Some(reading.timeline));
        let Some((sample, time)) =
            allowed.and_then(|own| sample.intersect_with(own)).zip(self.get_time(now))
        else {
            return false;
        };
        // Of two viewers that disagree, the later counts, so a false reading does not last.
        let bounds = self.relayed_bounds.and_then(|own| sample.intersect_with(own));
        let bounds = bounds.unwrap_or(sample);
        let allowed_times = time.min(*signed_times.start())..=time.max(*signed_times.end());
        if allowed_times.contains(&bounds.estimate_time(now)) {
            self.relayed_bounds = Some(bounds);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::{DRIFT_BOUND, get_step};

    const TIMELINE: Timeline = Timeline(1);
    const ALL_TIMES: RangeInclusive<Duration> = Duration::ZERO..=Duration::MAX;

    /// Returns the local time at the true `time_ms` of a clock that runs fast by `drift`.
    fn get_local_time(time_ms: u64, drift: f64) -> Instant {
        Instant::ZERO + Duration::from_millis(time_ms).scale_by(1.0 + drift)
    }

    /// Returns a clock whose origin has answered in 40 ms, at the true time 1 s.
    fn create_clock(drift: f64) -> StreamClock {
        let mut clock = StreamClock { timeline: Some(TIMELINE), ..StreamClock::default() };
        let [sent_at, now] = [980, 1_020].map(|time_ms| get_local_time(time_ms, drift));
        clock.record_sample(now, sent_at, Duration::from_secs(1));
        clock
    }

    #[test]
    fn chain_of_four_viewers_accumulates_no_drift_in_two_hours() {
        let mut random = fastrand::Rng::with_seed(1);
        let drifts = [0.0, 1e-4, -1e-4, 1e-4, 1e-4];
        let mut clocks = drifts.map(create_clock);
        for time_ms in (10_000..7_200_000).step_by(10_000) {
            let time = Duration::from_millis(time_ms);
            let [sent_at, now] = [time_ms - 20, time_ms + 20].map(|ms| get_local_time(ms, 0.0));
            clocks[0].record_sample(now, sent_at, time);
            // Neighbours also ask those that are further from the origin, which forms loops.
            for (asker, other) in [(1, 0), (2, 1), (3, 2), (4, 3), (2, 4), (1, 3)] {
                let reading =
                    clocks[other].get_relayed_reading(get_local_time(time_ms, drifts[other]));
                let [sent_at, now] = [time_ms - random.u64(15..40), time_ms + random.u64(15..40)]
                    .map(|ms| get_local_time(ms, drifts[asker]));
                let clock = &mut clocks[asker];
                assert!(clock.record_relayed_reading(now, sent_at, &reading.unwrap(), ALL_TIMES));
                let estimate = clock.get_time(get_local_time(time_ms, drifts[asker])).unwrap();
                let error_ms = get_step(estimate, time).as_millis();
                assert!(
                    error_ms <= 20 + 10 * asker as u64,
                    "viewer {asker} at {time:?}: {error_ms}"
                );
            }
        }
    }

    #[test]
    fn false_reading_moves_the_clock_only_within_the_drift_and_the_signed_times() {
        let (now, time) = (get_local_time(1_001_000, 0.0), Duration::from_secs(1_001));
        let max_error_ms = 20 + Duration::from_secs(1_000).scale_by(DRIFT_BOUND).as_millis() as i64;
        let shift = |ms: i64| Duration::from_millis(time.as_millis().saturating_add_signed(ms));
        for (error_ms, signed_times, is_consistent, expected_ms) in [
            (max_error_ms - 1, ALL_TIMES, true, max_error_ms - 1),
            (max_error_ms + 1, ALL_TIMES, false, 0),
            (-max_error_ms - 1, ALL_TIMES, false, 0),
            (-150, shift(-100)..=shift(100), true, 0),
            (150, shift(-100)..=shift(100), true, 0),
            (150, shift(200)..=shift(300), true, 150),
        ] {
            let mut clock = create_clock(0.0);
            let (min_time, uncertainty) = (shift(error_ms), Duration::ZERO);
            let reading = RelayedReading { timeline: TIMELINE, min_time, uncertainty };
            // Repetition adds nothing.
            for _ in 0..3 {
                let result = clock.record_relayed_reading(now, now, &reading, signed_times.clone());
                assert_eq!(result, is_consistent, "{error_ms} ms");
            }
            assert_eq!(clock.get_time(now), Some(shift(expected_ms)), "{error_ms} ms");
            clock.record_sample(now, now, time);
            assert_eq!(clock.get_time(now), Some(time));
        }
    }
}
