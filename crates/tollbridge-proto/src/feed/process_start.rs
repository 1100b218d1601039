//! Which broadcast a publisher or a viewer belongs to: the first that ends after its start.

use serde::{Deserialize, Serialize};

use super::EndReport;
use super::end::{CLOCK_TOLERANCE, MAX_TIMELINE_COUNT};
use crate::Duration;
use crate::clock::ClockReport;
use crate::stream::Timeline;

/// The stream time at which a process started, on each timeline that it has met.
///
/// A time never rises, so it stays correct when the process's clock stops during a system sleep.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStart {
    /// Upper bounds in µs, in the order of discovery. A start before chunk 0 is negative.
    times_us: Vec<(Timeline, i64)>,
}

impl ProcessStart {
    /// Records a clock `report` that was made when the process had run for at least `uptime`.
    pub fn record_clock(&mut self, uptime: Duration, report: &ClockReport) {
        let time_us = subtract_signed(report.stream_time, uptime);
        match self.times_us.iter_mut().find(|(timeline, _)| *timeline == report.timeline) {
            Some((_, known_us)) => *known_us = time_us.min(*known_us),
            None => self.times_us.push((report.timeline, time_us)),
        }
        if self.times_us.len() > MAX_TIMELINE_COUNT {
            self.times_us.remove(0);
        }
    }

    /// Returns the time from the start to the clock `report`, system sleep included.
    pub fn get_uptime(&self, report: &ClockReport) -> Option<Duration> {
        let start_us = self.find_time_us(report.timeline)?;
        Some(Duration::from_micros(report.stream_time.as_micros().saturating_sub_signed(start_us)))
    }

    /// Returns whether the process started before `end`. Only if it has never met that timeline does
    /// the end's age decide, against the `uptime` that the process had when the report was made.
    pub fn is_before(&self, uptime: Duration, end: &EndReport) -> bool {
        match end.timeline.and_then(|timeline| self.find_time_us(timeline)) {
            Some(start_us) => start_us < subtract_signed(end.stream_time, CLOCK_TOLERANCE),
            None => end.age.is_some_and(|age| uptime > age),
        }
    }

    /// Returns whether the process started before `end`, which it has just been told again or for the
    /// first time. `earlier` is this value from before the process knew of `end`, if it is still known.
    ///
    /// A later reading may come from a clock that has missed a pause, so the age must confirm it.
    pub fn is_confirmed_before(
        &self,
        earlier: Option<&Self>,
        uptime: Duration,
        end: &EndReport,
    ) -> bool {
        self.is_before(uptime, end) && earlier.unwrap_or(&Self::default()).is_before(uptime, end)
    }

    fn find_time_us(&self, timeline: Timeline) -> Option<i64> {
        self.times_us.iter().find(|(other, _)| *other == timeline).map(|(_, time_us)| *time_us)
    }
}

fn subtract_signed(minuend: Duration, subtrahend: Duration) -> i64 {
    0_i64
        .saturating_add_unsigned(minuend.as_micros())
        .saturating_sub_unsigned(subtrahend.as_micros())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Instant, StreamClock};

    #[test]
    fn stream_time_decides_on_a_known_timeline_and_the_age_on_another() {
        let mut start = ProcessStart::default();
        // The process started at 90 s, and slept for 400 s between the readings.
        for (uptime_s, time_s) in [(10, 100), (11, 501)] {
            let time = Duration::from_secs(time_s);
            let clock = StreamClock::start_timeline(Instant::ZERO, Timeline(1), time);
            let report = clock.get_report(Instant::ZERO).unwrap();
            start.record_clock(Duration::from_secs(uptime_s), &report);
        }
        for (timeline, time_s, age_s, expected) in [
            (1, 91, Some(410), true),
            (1, 91, None, true),
            (1, 90, Some(0), false),
            (2, 91, Some(10), true),
            (2, 91, Some(11), false),
            (2, 91, None, false),
        ] {
            let end = EndReport {
                timeline: Some(Timeline(timeline)),
                stream_time: Duration::from_secs(time_s),
                age: age_s.map(Duration::from_secs),
                ..EndReport::default()
            };
            assert_eq!(start.is_before(Duration::from_secs(11), &end), expected, "{end:?}");
        }
    }
}
