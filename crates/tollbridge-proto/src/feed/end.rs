//! The ends of broadcasts, as publishers, origins and viewers pass them on.
//!
//! A broadcast is an interval of one timeline, and an end names the timeline and the stream time at
//! which that interval closes. No pause, reboot or step of a wall clock changes either value.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::clock::{ClockReport, DRIFT_BOUND, MAX_AGREEING_STEP};
use crate::stream::Timeline;
use crate::{Duration, Instant};

/// The tolerated difference between two servers' estimates of one stream clock.
pub(super) const CLOCK_TOLERANCE: Duration = Duration::from_millis(100);
/// The same for their wall clocks.
const WALL_CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
/// The number of timelines for which a node keeps the latest end, and its own start.
pub(super) const MAX_TIMELINE_COUNT: usize = 4;

/// An end in a message or in a file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndReport {
    /// Identifies the end. It exceeds `previous_number`, and its publisher's Unix time in µs.
    pub number: u64,
    /// The greatest number of an end that its publisher knew.
    pub previous_number: u64,
    /// The timeline of the broadcast. `None` for an end from a file of the first format.
    pub timeline: Option<Timeline>,
    /// The time of the end on that timeline.
    pub stream_time: Duration,
    /// The last chunk of the broadcast. It rises while the publisher signs its buffered input.
    pub last_chunk: u32,
    /// The time from its publisher's start to the end.
    pub uptime: Duration,
    /// The time from the end until the first origin received it.
    pub delivery_delay: Duration,
    /// The time since the end, for processes on other timelines. It is never too low, and `None`
    /// after a reboot.
    pub age: Option<Duration>,
}

impl EndReport {
    /// Returns the report after `elapsed` has passed on a clock that may drift.
    #[must_use]
    pub fn add_elapsed_time(self, elapsed: Duration) -> Self {
        Self { age: self.age.map(|age| age + elapsed.scale_by(1.0 + DRIFT_BOUND)), ..self }
    }

    /// Returns the report with at least the age that the wall clock reading `unix_time` gives. A
    /// monotonic clock omits the pauses of a virtual machine, and too low an age ends a later broadcast.
    pub(super) fn raise_age(self, unix_time: Duration) -> Self {
        let min_age = unix_time - Duration::from_micros(self.number) - WALL_CLOCK_TOLERANCE;
        Self { age: self.age.map(|age| age.max(min_age)), ..self }
    }

    /// Returns whether the end is in the future of `clock`, which must then be wrong.
    pub(super) fn is_ahead_of(&self, clock: &ClockReport) -> bool {
        self.timeline == Some(clock.timeline)
            && self.stream_time > clock.stream_time + MAX_AGREEING_STEP
    }

    /// Returns whether `other` had already ended this end's broadcast when this one reached an
    /// origin. Its publisher was cut off, and must not end a broadcast that has started since.
    fn is_duplicate_of(&self, other: &Self) -> bool {
        let interval = match self.timeline == other.timeline {
            true => Some(self.stream_time - other.stream_time),
            false => other.age.zip(self.age).map(|(other_age, age)| other_age - age),
        };
        interval.is_some_and(|interval| {
            other.number > self.previous_number
                && interval > Duration::ZERO
                && self.uptime > interval + CLOCK_TOLERANCE
                && interval + self.delivery_delay > other.delivery_delay
        })
    }

    /// Returns whether a node that holds this end discards `other`.
    fn is_replacement_for(&self, other: &Self) -> bool {
        let is_later = match other.timeline {
            None => self.timeline.is_some() || self.number > other.number,
            timeline => {
                self.timeline == timeline
                    && (self.stream_time, self.number) > (other.stream_time, other.number)
            }
        };
        other.is_duplicate_of(self) || (is_later && !self.is_duplicate_of(other))
    }
}

/// The latest end of each recent timeline.
#[derive(Debug, Clone, Default)]
pub struct EndTable {
    /// By descending number, each with the instant at which it had its `age`.
    entries: Vec<(Instant, EndReport)>,
}

impl EndTable {
    /// Creates a copy of another node's table from its `reports`, made no earlier than `made_at`.
    pub fn from_reports(made_at: Instant, reports: &[EndReport]) -> Self {
        Self { entries: reports.iter().map(|&report| (made_at, report)).collect() }
    }

    /// Returns the ends by descending number, with their ages at `now`.
    pub fn list_reports(&self, now: Instant) -> Vec<EndReport> {
        self.entries.iter().map(|(made_at, end)| end.add_elapsed_time(now - *made_at)).collect()
    }

    /// Returns the greatest number of an end, or 0.
    pub fn get_max_number(&self) -> u64 {
        self.entries.first().map_or(0, |(_, end)| end.number)
    }

    /// Merges `reports` that were made no earlier than `made_at`. Returns those that a process has
    /// yet to be compared with: new ends, and known ones whose age was missing.
    pub fn merge_reports(
        &mut self,
        now: Instant,
        made_at: Instant,
        reports: &[EndReport],
    ) -> Vec<EndReport> {
        let mut new_reports = reports.to_vec();
        new_reports.retain(|&report| self.merge_report(now, made_at, report));
        new_reports
            .retain(|report| self.entries.iter().any(|(_, end)| end.number == report.number));
        new_reports
    }

    fn merge_report(&mut self, now: Instant, made_at: Instant, report: EndReport) -> bool {
        let get_current = |(at, end): &(Instant, EndReport)| end.add_elapsed_time(now - *at);
        let current = get_current(&(made_at, report));
        if let Some(entry) = self.entries.iter_mut().find(|(_, end)| end.number == report.number) {
            let known_age = get_current(entry).age;
            if current.age.is_some_and(|age| known_age.is_none_or(|known_age| age < known_age)) {
                (entry.0, entry.1.age) = (made_at, report.age);
            }
            entry.1.last_chunk = entry.1.last_chunk.max(report.last_chunk);
            entry.1.delivery_delay = entry.1.delivery_delay.min(report.delivery_delay);
            return known_age.is_none() && report.age.is_some();
        }
        if self.entries.iter().any(|entry| get_current(entry).is_replacement_for(&current)) {
            return false;
        }
        self.entries.retain(|entry| !current.is_replacement_for(&get_current(entry)));
        self.entries.push((made_at, report));
        self.entries.sort_by_key(|(_, end)| Reverse(end.number));
        self.entries.truncate(MAX_TIMELINE_COUNT);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns an end at `time_s` on `timeline`, whose publisher started at `start_s`, as of 1,000 s.
    fn create_end(number: u64, timeline: u32, start_s: u64, time_s: u64) -> EndReport {
        EndReport {
            number,
            timeline: Some(Timeline(timeline)),
            stream_time: Duration::from_secs(time_s),
            uptime: Duration::from_secs(time_s - start_s),
            age: Some(Duration::from_secs(1_000 - time_s)),
            ..EndReport::default()
        }
    }

    #[track_caller]
    fn assert_merged_numbers(mut ends: Vec<EndReport>, expected: &[u64]) {
        for _ in 0..2 {
            let mut table = EndTable::default();
            table.merge_reports(Instant::ZERO, Instant::ZERO, &ends);
            let reports = table.list_reports(Instant::ZERO);
            assert_eq!(reports.iter().map(|end| end.number).collect::<Vec<_>>(), expected);
            assert_eq!(table.merge_reports(Instant::ZERO, Instant::ZERO, &ends), []);
            ends.reverse();
        }
    }

    #[test]
    fn table_keeps_the_latest_end_of_each_recent_timeline() {
        assert_merged_numbers(vec![create_end(9, 1, 0, 10), create_end(2, 1, 11, 20)], &[2]);
        let ends = (1..=6).map(|index| create_end(index, index as u32, 10 * index, 10 * index + 5));
        assert_merged_numbers(ends.collect(), &[6, 5, 4, 3]);
    }

    #[test]
    fn of_two_ends_of_one_broadcast_the_first_to_reach_an_origin_counts() {
        let first = create_end(1, 1, 0, 10);
        for timeline in [1, 2] {
            assert_merged_numbers(vec![first, create_end(2, timeline, 5, 20)], &[1]);
        }
        let delayed = EndReport { delivery_delay: Duration::from_secs(15), ..first };
        assert_merged_numbers(vec![delayed, create_end(2, 1, 5, 20)], &[2]);
    }

    /// Known issue: once the next end has replaced a broadcast's first end, a second end of that
    /// broadcast from a returning origin counts as the earlier of two ends of the next one.
    #[test]
    #[should_panic(expected = "left: [2]")]
    fn second_end_of_an_earlier_broadcast_does_not_replace_the_next_end() {
        let next = EndReport { previous_number: 1, ..create_end(3, 1, 11, 30) };
        assert_merged_numbers(vec![create_end(1, 1, 0, 10), next, create_end(2, 1, 5, 20)], &[3]);
    }

    #[test]
    fn age_includes_the_transit_time_and_keeps_its_least_bound() {
        let (mut table, now) = (EndTable::default(), Instant::ZERO + Duration::from_secs(10));
        for (age_s, transit_s, expected) in [(5, 2, (1, 7)), (5, 4, (0, 7)), (5, 1, (0, 6))] {
            let end = EndReport { age: Some(Duration::from_secs(age_s)), ..create_end(1, 1, 0, 1) };
            let new_ends = table.merge_reports(now, now - Duration::from_secs(transit_s), &[end]);
            let age_s = table.list_reports(now)[0].age.unwrap().as_millis() / 1_000;
            assert_eq!((new_ends.len(), age_s), expected);
        }
    }

    #[test]
    fn understated_age_of_a_known_end_does_not_discard_the_next_one() {
        let paused = EndReport { age: Some(Duration::from_secs(985)), ..create_end(1, 1, 0, 10) };
        let next = EndReport { previous_number: 1, ..create_end(2, 2, 11, 20) };
        assert_merged_numbers(vec![paused, next], &[2, 1]);
    }
}
