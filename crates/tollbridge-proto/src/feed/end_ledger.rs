//! An origin's ends: which of them are on its disk, and which may still get further chunks.

use super::end::EndTable;
use super::status::MAX_ROUND_TRIP;
use super::{EPOCH_TIMEOUT, EndReport};
use crate::clock::ClockReport;
use crate::stream::get_chunk_time;
use crate::{Duration, Instant};

/// Every viewer pings an origin within this time.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(3);

/// The ends that an origin must write to its disk.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct EndSnapshot {
    /// Rises with each change.
    pub revision: u64,
    /// The ends, with their ages at the time of the snapshot.
    pub ends: Vec<EndReport>,
}

/// An origin's table of ends. Without a store, an end counts as stored once it is in memory.
#[derive(Debug, Default)]
pub struct EndLedger {
    table: EndTable,
    /// The number of the end whose publisher still signs, and when that lapses without a chunk.
    open_end: Option<(u64, Instant)>,
    revision: u64,
    /// The revision that added the newest end.
    insertion_revision: u64,
    polled_revision: u64,
    /// `None` without a store.
    stored_revision: Option<u64>,
    /// The latest reading of this origin's wall clock.
    pub(crate) own_unix_time: Duration,
}

impl EndLedger {
    /// Restores the stored `ends`, whose ages at `now` must not be too low. From here on, the origin
    /// confirms an end only after [`record_stored`](Self::record_stored).
    pub fn restore_ends(&mut self, now: Instant, ends: &[EndReport]) {
        self.merge_reports(now, now, ends);
        (self.polled_revision, self.stored_revision) = (self.revision, Some(self.revision));
    }

    /// Returns the ends to store, if they have changed since the last call.
    pub fn poll_snapshot(&mut self, now: Instant) -> Option<EndSnapshot> {
        (std::mem::replace(&mut self.polled_revision, self.revision) != self.revision)
            .then(|| EndSnapshot { revision: self.revision, ends: self.list_reports(now) })
    }

    /// Records that the snapshot with `revision` is synced to the disk.
    pub fn record_stored(&mut self, revision: u64) {
        self.stored_revision = self.stored_revision.max(Some(revision));
    }

    /// Returns the ends with their ages at `now`.
    pub fn list_reports(&self, now: Instant) -> Vec<EndReport> {
        let ends = self.table.list_reports(now).into_iter();
        ends.map(|end| end.raise_age(self.own_unix_time)).collect()
    }

    /// Returns whether the end `number` counts at this origin.
    pub(super) fn has_end(&self, now: Instant, number: u64) -> bool {
        self.list_reports(now).iter().any(|end| end.number == number)
    }

    /// Returns whether an end is in the future of `clock`, which must then be wrong.
    pub(super) fn is_ahead_of(&self, clock: &ClockReport) -> bool {
        self.table.is_ahead_of(clock)
    }

    /// Returns whether the newest chunk of `clock` belongs to a broadcast that has ended.
    pub(super) fn has_ended_feed(&self, clock: &ClockReport) -> bool {
        self.table.has_ended_feed(clock)
    }

    /// Returns the greatest number of an end, or 0.
    pub(crate) fn get_max_number(&self) -> u64 {
        self.table.get_max_number()
    }

    /// Returns whether a restart would restore every end.
    pub(super) fn is_stored(&self) -> bool {
        self.stored_revision.is_none_or(|revision| revision >= self.insertion_revision)
    }

    /// Merges `reports` that were made no earlier than `made_at`. Returns whether one is new.
    pub(super) fn merge_reports(
        &mut self,
        now: Instant,
        made_at: Instant,
        reports: &[EndReport],
    ) -> bool {
        let (previous_ends, previous_revision) = (self.list_reports(now), self.insertion_revision);
        self.table.merge_reports(now, made_at, reports);
        for end in self.table.list_reports(now).into_iter().rev() {
            let is_same = |known: &&EndReport| {
                (known.number, known.stream_time) == (end.number, end.stream_time)
            };
            let get_extent = |end: &EndReport| (end.last_chunk, end.max_last_chunk);
            let is_open = match previous_ends.iter().find(is_same) {
                Some(known) if get_extent(known) == get_extent(&end) => continue,
                Some(_) => self.is_open(now, end.number),
                None => {
                    self.insertion_revision = self.revision + 1;
                    let closing_time =
                        get_chunk_time(end.last_chunk) + MAX_ROUND_TRIP + EPOCH_TIMEOUT;
                    end.age.is_some_and(|age| end.stream_time + age < closing_time)
                }
            };
            self.revision += 1;
            if is_open {
                self.open_end = Some((end.number, now + EPOCH_TIMEOUT));
            }
        }
        self.insertion_revision != previous_revision
    }

    /// Returns whether the publisher of the end `number` may still deliver its buffered input.
    pub(super) fn is_open(&self, now: Instant, number: u64) -> bool {
        self.get_open_number(now) == Some(number)
    }

    /// Returns the number of the end for which [`is_open`](Self::is_open) holds.
    pub(crate) fn get_open_number(&self, now: Instant) -> Option<u64> {
        self.open_end.filter(|(_, closes_at)| now < *closes_at).map(|(number, _)| number)
    }

    /// Returns whether an end is open, or has closed so recently that viewers may not know of it.
    pub(crate) fn has_recent_end(&self, now: Instant) -> bool {
        self.open_end.is_some_and(|(_, closes_at)| now < closes_at + ANNOUNCEMENT_DURATION)
    }

    /// Records that a chunk of the buffered input has arrived.
    pub(super) fn record_chunk(&mut self, now: Instant, is_last: bool) {
        if let Some(number) = self.get_open_number(now) {
            self.open_end = Some((number, if is_last { now } else { now + EPOCH_TIMEOUT }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_end_is_written_once() {
        let (mut ledger, now) = (EndLedger::default(), Instant::ZERO);
        let create_end = |number, age_s| EndReport {
            number,
            age: Some(Duration::from_secs(age_s)),
            ..EndReport::default()
        };
        ledger.restore_ends(now, &[create_end(1, 9)]);
        // A repeated report of an end can have another age.
        for (number, age_s, expected) in [(1, 9, false), (2, 1, true), (2, 1, false), (2, 2, false)]
        {
            ledger.merge_reports(now, now, &[create_end(number, age_s)]);
            assert_eq!(ledger.poll_snapshot(now).is_some(), expected, "end {number}");
        }
    }
}
