//! The ends of broadcasts, as publishers, origins and viewers pass them on.
//!
//! A broadcast is an interval of one timeline, and an end names the timeline and the stream time at
//! which that interval closes. No pause, reboot or step of a wall clock changes either value.

use std::cmp::{Ordering, Reverse};

use serde::{Deserialize, Serialize};

use super::status::MAX_ROUND_TRIP;
use crate::clock::{ClockReport, DRIFT_BOUND, MAX_AGREEING_STEP};
use crate::stream::{Timeline, get_chunk_time};
use crate::{Duration, Instant};

/// The tolerated difference between two servers' estimates of one stream clock.
pub(super) const CLOCK_TOLERANCE: Duration = Duration::from_millis(100);
/// The same for their wall clocks.
const WALL_CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
/// The tolerated error of an age that a wall clock gives after a reboot.
const ESTIMATE_TOLERANCE: Duration = Duration::from_secs(10);
/// A process that has run for less than this is taken not to have slept.
const NEW_PROCESS_UPTIME: Duration = Duration::from_secs(5);
/// The number of timelines for which a node keeps the latest end, and its own start.
pub(super) const MAX_TIMELINE_COUNT: usize = 4;
/// The number of ends that a node keeps although their timeline has a later one.
const MAX_HISTORY_COUNT: usize = 2;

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
    /// The Unix time of the end, by the fastest wall clock of its publisher and that one's origins.
    pub unix_time: Duration,
    /// The last chunk of the broadcast. It rises while the publisher signs its buffered input.
    pub last_chunk: u32,
    /// The chunk up to which that input may reach. `None` if the publisher signs no further chunk.
    pub max_last_chunk: Option<u32>,
    /// The time from its publisher's start to the end.
    pub uptime: Duration,
    /// The time from the end until the first origin received it.
    pub delivery_delay: Duration,
    /// The time since the end, for processes on other timelines. It is never too low, and `None`
    /// after a reboot.
    pub age: Option<Duration>,
    /// After a reboot, the age by the wall clock of the origin that stored the end.
    pub estimated_age: Option<Duration>,
}

impl EndReport {
    /// Returns the report after `elapsed` has passed on a clock that may drift.
    #[must_use]
    pub fn add_elapsed_time(self, elapsed: Duration) -> Self {
        let [age, estimated_age] = [self.age, self.estimated_age]
            .map(|age| Some(age? + elapsed.scale_by(1.0 + DRIFT_BOUND)));
        Self { age, estimated_age, ..self }
    }

    /// Returns the report after a reboot, across which the host's wall clock has advanced by
    /// `wall_time`. That is `None` if the wall clock has been set back.
    #[must_use]
    pub fn add_reboot_time(self, wall_time: Option<Duration>) -> Self {
        let estimate = (self.age.map(|age| age + ESTIMATE_TOLERANCE).or(self.estimated_age))
            .zip(wall_time)
            .map(|(age, wall_time)| age + wall_time);
        Self { age: None, estimated_age: estimate, ..self }
    }

    /// Returns the report with an age that a reboot has lost. The wall clock reading `unix_time` gives
    /// a second estimate, and the greater one counts, so no single clock ends a later broadcast.
    pub(super) fn complete_age(self, unix_time: Duration) -> Self {
        let own_estimate = unix_time - Duration::from_micros(self.number) + ESTIMATE_TOLERANCE;
        let estimate = self.estimated_age.map(|age| age.max(own_estimate));
        Self { age: self.age.or(estimate), ..self }
    }

    /// Returns the report with at least the age that the wall clock reading `unix_time` gives. A
    /// monotonic clock omits the pauses of a virtual machine, and too low an age ends a later broadcast.
    pub(super) fn raise_age(self, unix_time: Duration) -> Self {
        let min_age = unix_time - self.unix_time - WALL_CLOCK_TOLERANCE;
        Self { age: self.age.map(|age| age.max(min_age)), ..self }
    }

    /// Returns the report without its age if the wall clock reading `unix_time` gives a greater one.
    /// Unlike a raised age, a missing one is evaluated again once the wall clocks agree with it.
    pub(super) fn discard_disputed_age(self, unix_time: Duration) -> Self {
        let min_age = self.raise_age(unix_time - WALL_CLOCK_TOLERANCE).age;
        Self { age: self.age.filter(|_| self.age == min_age), ..self }
    }

    /// Returns whether the age puts the end before the start of a new process with `uptime`. A stream
    /// time that disagrees has then come from an origin whose clock has missed a pause.
    pub(super) fn is_before_new_process(&self, uptime: Duration) -> bool {
        uptime < NEW_PROCESS_UPTIME && self.age > Some(uptime + MAX_ROUND_TRIP)
    }

    /// Returns whether the end is in the future of `clock`, which must then be wrong.
    fn is_ahead_of(&self, clock: &ClockReport) -> bool {
        self.timeline == Some(clock.timeline)
            && self.stream_time > clock.stream_time + MAX_AGREEING_STEP
    }

    /// Returns whether `other` had already ended this end's broadcast when this one reached an
    /// origin. Its publisher was cut off, and must not end a broadcast that has started since.
    fn is_duplicate_of(&self, other: &Self) -> bool {
        let interval = match self.timeline == other.timeline {
            true => Some(self.stream_time - other.stream_time),
            // Either age can be too high by a round trip, and each end would then replace the other.
            false => (other.age.zip(self.age).map(|(other_age, age)| other_age - age))
                .filter(|&interval| interval > MAX_ROUND_TRIP),
        };
        interval.is_some_and(|interval| {
            other.number > self.previous_number
                && interval > Duration::ZERO
                && self.uptime > interval + CLOCK_TOLERANCE
                && interval + self.delivery_delay > other.delivery_delay
        })
    }

    fn is_after(&self, other: &Self) -> bool {
        self.timeline == other.timeline
            && (self.stream_time, self.number) > (other.stream_time, other.number)
    }

    /// Returns whether a node that holds this end discards `other`.
    fn is_replacement_for(&self, other: &Self) -> bool {
        let is_later = match other.timeline {
            None => self.timeline.is_some() || self.number > other.number,
            Some(_) => {
                // The end of an earlier broadcast was known to this end's publisher.
                self.is_after(other) && other.number > self.previous_number
            }
        };
        other.is_duplicate_of(self) || (is_later && !self.is_duplicate_of(other))
    }
}

/// Relates a server to the ends of broadcasts. A number is 0 if there is no such end.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct EndNumbers {
    /// The greatest number of an end that it knows.
    pub latest: u64,
    /// At a publisher, the same of an end that precedes its own broadcast.
    pub previous: u64,
}

/// The latest end of each recent timeline, and the most recent earlier ends.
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

    /// Returns whether the table has `end`, with the same stream time.
    pub fn has_end(&self, end: &EndReport) -> bool {
        let get_identity = |end: &EndReport| (end.number, end.stream_time);
        self.entries.iter().any(|(_, known)| get_identity(known) == get_identity(end))
    }

    /// Returns whether an end is in the future of `clock`, whose host has thus missed a pause.
    pub fn is_ahead_of(&self, clock: &ClockReport) -> bool {
        self.entries.iter().any(|(_, end)| end.is_ahead_of(clock))
    }

    /// Returns whether the newest chunk of `clock` belongs to a broadcast that has ended.
    pub fn has_ended_feed(&self, clock: &ClockReport) -> bool {
        self.entries.iter().any(|(_, end)| {
            end.timeline == Some(clock.timeline)
                && clock.stream_time - clock.feed_age
                    <= get_chunk_time(end.last_chunk) + MAX_ROUND_TRIP
        })
    }

    /// Merges `reports` that were made no earlier than `made_at`. Returns those that a process has
    /// yet to be compared with: new or postponed ends, and known ones whose age was missing.
    pub fn merge_reports(
        &mut self,
        now: Instant,
        made_at: Instant,
        reports: &[EndReport],
    ) -> Vec<EndReport> {
        let mut new_reports = reports.to_vec();
        new_reports.retain(|&report| self.merge_report(now, made_at, report));
        if !new_reports.is_empty() {
            self.remove_obsolete_ends(now);
        }
        new_reports
            .retain(|report| self.entries.iter().any(|(_, end)| end.number == report.number));
        new_reports
    }

    fn merge_report(&mut self, now: Instant, made_at: Instant, report: EndReport) -> bool {
        let Some((known_at, known)) =
            self.entries.iter_mut().find(|(_, end)| end.number == report.number)
        else {
            self.entries.push((made_at, report));
            self.entries.sort_by_key(|(_, end)| Reverse(end.number));
            return true;
        };
        let (last_chunk, Reverse(max_last_chunk)) =
            (known.last_chunk, Reverse(known.max_last_chunk))
                .max((report.last_chunk, Reverse(report.max_last_chunk)));
        let is_new = match report.stream_time.cmp(&known.stream_time) {
            Ordering::Less => false,
            Ordering::Greater => {
                (*known_at, *known) = (made_at, report);
                true
            }
            Ordering::Equal => {
                let known_age = known.add_elapsed_time(now - *known_at).age;
                let age = report.add_elapsed_time(now - made_at).age;
                if age.is_some_and(|age| known_age.is_none_or(|known_age| age < known_age)) {
                    (*known_at, known.age, known.estimated_age) = (made_at, report.age, None);
                }
                known.unix_time = known.unix_time.max(report.unix_time);
                known.delivery_delay = known.delivery_delay.min(report.delivery_delay);
                known_age.is_none() && age.is_some()
            }
        };
        (known.last_chunk, known.max_last_chunk) = (last_chunk, max_last_chunk);
        is_new
    }

    /// An end that is itself replaced replaces no other, so the order of arrival does not matter.
    fn remove_obsolete_ends(&mut self, now: Instant) {
        let (mut pending, mut valid) = (self.list_reports(now), Vec::new());
        while !pending.is_empty() {
            let is_valid =
                |end: &EndReport| !pending.iter().any(|other| other.is_replacement_for(end));
            let end = pending.remove(pending.iter().position(is_valid).unwrap_or(0));
            pending.retain(|other| !end.is_replacement_for(other));
            valid.push(end);
        }
        valid.sort_by_key(|end| Reverse(end.number));
        let (mut earlier, mut latest): (Vec<&EndReport>, Vec<_>) =
            valid.iter().partition(|end| valid.iter().any(|other| other.is_after(end)));
        latest.truncate(MAX_TIMELINE_COUNT);
        earlier.retain(|end| latest.iter().any(|other| other.is_after(end)));
        earlier.truncate(MAX_HISTORY_COUNT);
        self.entries
            .retain(|(_, end)| latest.iter().chain(&earlier).any(|kept| kept.number == end.number));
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

    #[test]
    fn simultaneous_ends_of_two_timelines_both_count() {
        let first = create_end(1, 1, 0, 10);
        let delayed = create_end(2, 2, 5, 10).add_elapsed_time(Duration::from_millis(40));
        assert_merged_numbers(vec![first, delayed], &[2, 1]);
    }

    #[test]
    fn table_keeps_the_ends_of_two_earlier_broadcasts() {
        let create_next = |index| EndReport {
            previous_number: index - 1,
            ..create_end(index, 1, 10 * index, 10 * index + 5)
        };
        assert_merged_numbers((1..=6).map(create_next).collect(), &[6, 5, 4]);
    }

    #[test]
    fn second_end_of_an_earlier_broadcast_does_not_replace_the_next_end() {
        let next = EndReport { previous_number: 1, ..create_end(3, 1, 11, 30) };
        assert_merged_numbers(
            vec![create_end(1, 1, 0, 10), next, create_end(2, 1, 5, 20)],
            &[3, 1],
        );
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
