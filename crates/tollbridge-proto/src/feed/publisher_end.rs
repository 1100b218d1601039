//! A publisher's part in the end of its broadcast.

use super::end::{CLOCK_TOLERANCE, EndTable};
use super::selection::HybridClock;
use super::status::MAX_ROUND_TRIP;
use super::{EndNumbers, EndReport, EndState, FeedAnswer, Participation, ProcessStart};
use crate::clock::ClockReport;
use crate::stream::{ChunkHeader, Timeline, get_chunk_at};
use crate::{Duration, Instant};

/// An end is confirmed once this many origins have stored it, so that it outlasts one disk.
const REPLICA_COUNT: usize = 2;
/// After this long, one origin's disk suffices although others answer.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The time for which a source may yield chunks beyond the buffered input that it has reported. It
/// covers the 1.4 s by which a file is read ahead, and the encoder's queue.
const DRAIN_MARGIN: Duration = Duration::from_millis(2_400);

/// The ends that a publisher knows, whether one applies to it, and whether that is confirmed.
#[derive(Debug)]
pub(super) struct PublisherEnd {
    started_at: Instant,
    start: ProcessStart,
    /// The ends that origins have reported. An origin may discard this publisher's own.
    table: EndTable,
    /// The greatest number in `table` while `participation` was active.
    previous_number: u64,
    participation: Participation,
    /// When `participation` ceased to be active.
    ended_at: Instant,
    state: EndState,
    /// When the first answer showed that an origin has the end.
    received_at: Instant,
    /// When the end was last postponed. An answer to an earlier status does not confirm it.
    postponed_at: Option<Instant>,
    /// When the first answer arrived.
    connected_at: Instant,
    /// The source's buffered input. `None` while it yields no chunk.
    buffered_duration: Option<Duration>,
}

impl PublisherEnd {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            start: ProcessStart::default(),
            table: EndTable::default(),
            previous_number: 0,
            participation: Participation::Active,
            ended_at: now,
            connected_at: Instant::NEVER,
            state: EndState::None,
            received_at: Instant::NEVER,
            postponed_at: None,
            buffered_duration: None,
        }
    }

    pub fn set_buffered_duration(&mut self, buffered_duration: Option<Duration>) {
        self.buffered_duration = buffered_duration;
    }

    pub fn get_start(&self) -> &ProcessStart {
        &self.start
    }

    pub fn get_state(&self) -> EndState {
        self.state
    }

    pub fn is_active(&self) -> bool {
        self.participation == Participation::Active
    }

    pub fn is_ended_by_other(&self) -> bool {
        self.participation == Participation::Ended
    }

    pub fn list_reports(&self, now: Instant) -> Vec<EndReport> {
        self.table.list_reports(now)
    }

    pub fn get_numbers(&self) -> EndNumbers {
        EndNumbers { latest: self.table.get_max_number(), previous: self.previous_number }
    }

    /// Returns `answer` without what the known ends disprove. An origin whose host was paused still
    /// takes an ended broadcast for running. `timeline` is this publisher's.
    pub fn correct_answer(&self, answer: &FeedAnswer, timeline: Option<Timeline>) -> FeedAnswer {
        let (clock, epoch) = match answer.clock {
            Some(clock) if self.table.is_ahead_of(&clock) => (None, None),
            Some(clock)
                if Some(clock.timeline) != timeline && self.table.has_ended_feed(&clock) =>
            {
                (Some(clock.mark_stopped()), answer.epoch)
            }
            clock => (clock, answer.epoch),
        };
        FeedAnswer { clock, epoch, ..answer.clone() }
    }

    pub fn get_participation(&self, now: Instant) -> Participation {
        match self.participation {
            Participation::Ending(end) => {
                Participation::Ending(end.add_elapsed_time(now - self.ended_at))
            }
            other => other,
        }
    }

    /// Returns whether the origin that sent `answer` has the newest end that this publisher knows.
    pub fn is_known_to(&self, answer: &FeedAnswer) -> bool {
        answer.ends.first().map_or(0, |end| end.number) == self.table.get_max_number()
    }

    /// Ends the broadcast at `now`, when the stream clock reads `clock`.
    pub fn start_end(&mut self, now: Instant, clock: &ClockReport, hybrid_clock: &mut HybridClock) {
        let previous_number = self.table.get_max_number();
        let end = EndReport {
            number: hybrid_clock.generate_number(previous_number),
            previous_number,
            timeline: Some(clock.timeline),
            stream_time: clock.stream_time,
            unix_time: hybrid_clock.get_unix_time(),
            last_chunk: get_chunk_at(clock.stream_time),
            max_last_chunk: (self.buffered_duration)
                .map(|duration| get_chunk_at(clock.stream_time + duration + DRAIN_MARGIN)),
            uptime: self.start.get_uptime(clock).unwrap_or(now - self.started_at),
            delivery_delay: Duration::ZERO,
            age: Some(Duration::ZERO),
            estimated_age: None,
        };
        self.set_participation(now, Participation::Ending(end), EndState::Pending);
    }

    /// For a repeated request, moves this publisher's end to `now`, or to its arrival at an origin if
    /// that was earlier. Processes that started after the first request then stop too.
    pub fn postpone_end(&mut self, now: Instant) {
        let delay = now.min(self.received_at) - self.ended_at;
        if let Participation::Ending(end) = &mut self.participation
            && delay > CLOCK_TOLERANCE
        {
            end.stream_time += delay;
            end.unix_time += delay;
            end.uptime += delay;
            self.ended_at += delay;
            (self.state, self.postponed_at) = (EndState::Pending, Some(now));
        }
    }

    /// Records that this publisher has signed the chunk with `header`.
    pub fn record_chunk(&mut self, header: &ChunkHeader) {
        if let Participation::Ending(end) = &mut self.participation
            && end.timeline == Some(header.epoch.timeline)
        {
            end.last_chunk = end.last_chunk.max(header.chunk);
            let min_bound = end.last_chunk.saturating_add(get_chunk_at(DRAIN_MARGIN));
            end.max_last_chunk =
                end.max_last_chunk.max(Some(min_bound)).filter(|_| !header.is_last);
        }
    }

    /// Handles an origin's `answer` to a status sent at `asked_at`. Returns whether it has a new end.
    /// `has_begun` tells whether this publisher has signed or seen a chunk of its broadcast.
    pub fn record_answer(
        &mut self,
        now: Instant,
        asked_at: Instant,
        answer: &FeedAnswer,
        unix_time: Duration,
        has_begun: bool,
    ) -> bool {
        let uptime = asked_at - self.started_at;
        let (earlier_start, earlier_table) = (self.start.clone(), self.table.clone());
        if let Some(report) = &answer.clock {
            self.start.record_clock(uptime, report);
        }
        self.connected_at = self.connected_at.min(now);
        let unix_time = unix_time - (now - asked_at);
        let is_applicable = |end: &EndReport| {
            if end.is_before_new_process(now - self.started_at) {
                return false;
            }
            // This publisher cannot have heard of an end from before its first answers. If it has
            // missed a later one, that may be older than a paused origin believes.
            let is_in_first_outage =
                !has_begun && end.age > Some(asked_at - self.connected_at - MAX_ROUND_TRIP);
            let end = if is_in_first_outage { *end } else { end.raise_age(unix_time) };
            let earlier = (!earlier_table.has_end(&end)).then_some(&earlier_start);
            self.start.is_confirmed_before(earlier, uptime, &end.complete_age(unix_time))
        };
        let new_ends = self.table.merge_reports(now, asked_at, &answer.ends);
        if self.is_active() && new_ends.iter().any(is_applicable) {
            self.set_participation(now, Participation::Ended, EndState::Received);
        }
        if self.is_active() {
            self.previous_number = self.table.get_max_number();
        }
        !new_ends.is_empty()
    }

    /// Advances the state by the origins' latest `answers`.
    pub fn update_state<'a>(
        &mut self,
        now: Instant,
        answers: impl Iterator<Item = &'a FeedAnswer>,
    ) {
        if self.is_active() {
            return;
        }
        let answers =
            answers.filter(|answer| Some(Instant::ZERO + answer.echo) > self.postponed_at);
        let states: Vec<_> = answers.map(|answer| answer.end_state).collect();
        let required_count = match now - self.ended_at < REPLICATION_TIMEOUT {
            true => states.len().clamp(1, REPLICA_COUNT),
            false => 1,
        };
        if states.iter().filter(|&&state| state == EndState::Confirmed).count() >= required_count {
            self.state = EndState::Confirmed;
        } else if states.iter().any(|&state| state >= EndState::Received) {
            self.state = self.state.max(EndState::Received);
        }
        if self.state >= EndState::Received {
            self.received_at = self.received_at.min(now);
        }
    }

    fn set_participation(&mut self, now: Instant, participation: Participation, state: EndState) {
        (self.participation, self.ended_at, self.state) = (participation, now, state);
    }
}
