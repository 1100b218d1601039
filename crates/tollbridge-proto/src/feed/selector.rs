//! An origin's choice of publisher, and its part in the end of a broadcast.

use super::end::LatestEnd;
use super::status::{MAX_ROUND_TRIP, get_earliest_send_time};
use super::{EPOCH_TIMEOUT, EndReport, EpochState, FeedAnswer, FeedStatus, Participation, Rank};
use crate::session::SessionId;
use crate::stream::{ChunkHeader, Epoch, get_chunk_at, get_chunk_time};
use crate::{Duration, FeedSummary, Instant, StreamClock};

/// Blocks that complete no base layer keep an epoch live for this long. A publisher whose uplink has
/// slowed down needs most of it to notice, and a standby may share that uplink.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A new timeline is settled once an origin has carried this many of its chunks. Viewers ping an
/// origin more often, and with the default playout delay none has played a chunk before.
const SETTLING_CHUNK_COUNT: u32 = 14;

/// Follows one publisher until its epoch falls silent, a greater live epoch or a senior timeline
/// appears, or its broadcast ends.
#[derive(Debug, Default)]
pub struct PublisherSelector {
    followed: Option<FollowedEpoch>,
    takeover_count: u64,
    end: LatestEnd,
    closing: Closing,
}

/// The epoch that was followed last. It outlives the session of its publisher.
#[derive(Debug)]
struct FollowedEpoch {
    epoch: Epoch,
    id: Option<SessionId>,
    /// The publisher's latest status, and when it arrived.
    status: FeedStatus,
    status_at: Instant,
    /// The chunk that was being published when the session was first followed.
    first_chunk: u32,
    newest_chunk: u32,
    /// When `newest_chunk` arrived, or the epoch was first followed.
    fed_at: Instant,
    /// The same for any block of a later chunk.
    block_at: Instant,
}

/// The last chunk of the broadcast that the latest end applies to.
#[derive(Debug, Default)]
struct Closing {
    /// When the origin learned of the end, or last received a chunk of that broadcast.
    active_at: Instant,
    /// `None` until the origin has a clock.
    last_chunk: Option<u32>,
    /// Whether `last_chunk` is final.
    is_closed: bool,
    /// Whether the end predates a restart, and no publisher of its broadcast has reported since.
    /// Another broadcast may then be running.
    is_restored: bool,
}

impl PublisherSelector {
    /// Returns the only session from which the origin accepts chunks.
    pub fn get_publisher(&self) -> Option<SessionId> {
        self.followed.as_ref()?.id
    }

    /// Returns the changes of epoch within a broadcast.
    pub fn get_takeover_count(&self) -> u64 {
        self.takeover_count
    }

    /// Returns whether the origin accepts blocks of `chunk` from the session `id`.
    pub fn is_accepted(&self, now: Instant, id: SessionId, chunk: u32) -> bool {
        self.get_publisher() == Some(id)
            && (!self.has_ended(now) || Some(chunk) <= self.closing.last_chunk)
    }

    /// Returns whether the origin has followed the session `id` since before `chunk`.
    pub fn is_expected(&self, id: SessionId, chunk: u32) -> bool {
        self.followed.as_ref().is_some_and(|own| own.id == Some(id) && chunk > own.first_chunk)
    }

    /// Returns whether the followed publisher signs, by its own word, whether or not chunks arrive.
    pub fn is_signing(&self, now: Instant) -> bool {
        self.followed.as_ref().is_some_and(|own| {
            own.status.epoch == Some((own.epoch, EpochState::Live))
                && now - own.status_at < MAX_ROUND_TRIP
        })
    }

    /// Handles the `status` of the publisher `id`, which may set `clock`, and returns the answer.
    pub fn handle_status(
        &mut self,
        now: Instant,
        id: SessionId,
        status: &FeedStatus,
        clock: &mut StreamClock,
    ) -> FeedAnswer {
        let sent_at = status.echo.map(|echo| get_earliest_send_time(now, echo));
        let sent_at = sent_at.filter(|&sent_at| now - sent_at < MAX_ROUND_TRIP);
        if let Some(sent_at) = sent_at {
            if let Some(end) = status.end {
                self.record_end(now, sent_at, end);
            }
            self.closing.is_restored &= status.participation == Participation::Active;
            self.update_closing(now, clock);
            self.select_epoch(now, sent_at, id, status, clock);
        }
        FeedAnswer {
            sent_at: now - Instant::ZERO,
            echo: status.sent_at,
            clock: clock.get_report(now),
            audience_time: None,
            epoch: self.get_epoch_state(now, clock),
            rank: self.followed.as_ref().map_or_else(Rank::default, |own| own.status.rank),
            // A status that has waited understates the uptime, and may hold an end that is not taken.
            end: sent_at.and(self.end.get_report(now)),
            has_ended: sent_at.is_some() && self.is_end_applicable(now, status, Duration::ZERO),
            complete_layer_count: None,
        }
    }

    /// Records that the followed publisher has delivered a block of `chunk` in time.
    pub fn record_block(&mut self, now: Instant, chunk: u32) {
        if let Some(followed) = self.followed.as_mut().filter(|own| own.newest_chunk < chunk) {
            followed.block_at = now;
        }
    }

    /// Records that the followed publisher has delivered the base layer of `chunk` in time.
    pub fn record_chunk(&mut self, now: Instant, chunk: u32, clock: &mut StreamClock) {
        if let Some(followed) = self.followed.as_mut().filter(|own| own.newest_chunk < chunk) {
            (followed.newest_chunk, followed.fed_at, followed.block_at) = (chunk, now, now);
            clock.record_chunk(now);
            if followed.is_on(clock)
                && chunk.saturating_sub(followed.first_chunk) >= SETTLING_CHUNK_COUNT
            {
                clock.settle_timeline();
            }
            if self.is_followed_ending(now) && !self.closing.is_closed {
                self.closing.active_at = now;
                self.closing.last_chunk = self.closing.last_chunk.max(Some(chunk));
            }
        }
    }

    /// Records the signed last chunk of the followed publisher. It is an end even if no status
    /// announces it.
    pub fn record_last_chunk(&mut self, now: Instant, header: &ChunkHeader, clock: &StreamClock) {
        if !self.is_followed_ending(now) {
            let age = clock.get_time(now).unwrap_or_default() - get_chunk_time(header.chunk);
            self.record_end(now, now, EndReport { id: header.epoch.number as u32, age });
        }
        if !self.closing.is_closed {
            (self.closing.last_chunk, self.closing.is_closed) = (Some(header.chunk), true);
        }
    }

    /// Fixes the last chunk of a broadcast whose publisher has not signed one. Call it periodically.
    pub fn update_closing(&mut self, now: Instant, clock: &StreamClock) {
        let Some(end) = self.end.get_report(now) else { return };
        let is_ending = self.is_followed_ending(now);
        if let (None, Some(stream_time)) = (self.closing.last_chunk, clock.get_time(now)) {
            let followed = self.followed.as_ref().filter(|own| is_ending && own.is_on(clock));
            let newest_chunk = followed.map_or(0, |own| own.newest_chunk);
            self.closing.last_chunk = Some(newest_chunk.max(get_chunk_at(stream_time - end.age)));
        }
        self.closing.is_closed |= now - self.closing.active_at >= EPOCH_TIMEOUT
            || (self.followed.is_some() && !is_ending);
    }

    /// Drops the chunk numbers, because the clock has jumped to another timeline.
    pub fn forget_chunks(&mut self) {
        self.closing.last_chunk = None;
    }

    /// Returns the latest end and the last chunk of its broadcast, once that is final.
    pub fn get_end(&self, now: Instant) -> Option<(EndReport, u32)> {
        self.end.get_report(now).zip(self.closing.last_chunk).filter(|_| self.closing.is_closed)
    }

    /// Returns the latest end, whether or not its last chunk is final.
    pub fn get_latest_end(&self, now: Instant) -> Option<EndReport> {
        self.end.get_report(now)
    }

    /// Records an `end` from before the origin's restart, with its age at `now`.
    pub fn restore_end(&mut self, now: Instant, end: EndReport) {
        self.record_end(now, now, end);
        self.closing.is_restored = true;
    }

    /// Returns whether a broadcast has ended, and no other has started.
    pub fn has_ended(&self, now: Instant) -> bool {
        match &self.followed {
            None => self.closing.is_closed && !self.closing.is_restored,
            Some(own) => self.is_excluded(now, &own.status, now - own.status_at),
        }
    }

    /// Returns the followed publisher's epoch and rank, and the takeovers that the origin has seen.
    pub fn get_summary(&self, now: Instant, clock: &StreamClock) -> Option<FeedSummary> {
        let (epoch, state) = self.get_epoch_state(now, clock)?;
        let live_epoch = (state == EpochState::Live).then_some(epoch);
        Some(self.followed.as_ref()?.status.rank.summarize(live_epoch, self.takeover_count))
    }

    /// Forgets the session `id`, which has ended.
    pub fn remove_session(&mut self, id: SessionId) {
        if let Some(followed) = &mut self.followed {
            followed.id.take_if(|publisher| *publisher == id);
        }
    }

    fn record_end(&mut self, now: Instant, sent_at: Instant, end: EndReport) {
        if self.end.record_report(now, sent_at, end) {
            self.closing = Closing { active_at: now, ..Closing::default() };
        }
    }

    fn select_epoch(
        &mut self,
        now: Instant,
        sent_at: Instant,
        id: SessionId,
        status: &FeedStatus,
        clock: &mut StreamClock,
    ) {
        let Some(report) = status.clock else { return };
        let is_excluded = self.is_excluded(now, status, Duration::ZERO);
        // The timeline of an ended broadcast only tells a restarted origin its last chunk.
        if !is_excluded || clock.get_timeline().is_none() {
            clock.adopt_preferred_timeline(now, sent_at, now, &report);
        }
        let Some((epoch, state)) = status.epoch else { return };
        let is_eligible = state != EpochState::Silent
            && !is_excluded
            && !clock.get_report(now).is_some_and(|own| own.is_senior_to(&report));
        let first_chunk = get_chunk_at(report.stream_time);
        let previous = self.get_epoch_state(now, clock);
        if let Some(followed) = self.followed.as_mut().filter(|own| own.epoch == epoch) {
            (followed.status, followed.status_at) = (*status, now);
            if followed.id.replace(id) != Some(id) {
                followed.first_chunk = first_chunk;
            }
        } else if is_eligible
            && previous.is_none_or(|(own, own_state)| own_state != EpochState::Live || own < epoch)
        {
            let is_takeover = previous.is_some_and(|(_, own_state)| own_state != EpochState::Ended);
            self.takeover_count += u64::from(is_takeover);
            self.followed = Some(FollowedEpoch {
                epoch,
                id: Some(id),
                status: *status,
                status_at: now,
                first_chunk,
                newest_chunk: 0,
                // From here on, only chunks that arrive keep the epoch live.
                fed_at: now,
                block_at: now,
            });
        } else {
            return;
        }
        if is_eligible {
            clock.follow_report(now, sent_at, &report);
        }
    }

    /// Returns whether the latest end applies to the publisher that sent `status`, `elapsed` ago. A
    /// publisher that knows the end has had its verdict.
    fn is_end_applicable(&self, now: Instant, status: &FeedStatus, elapsed: Duration) -> bool {
        self.end.get_report(now).is_some_and(|end| {
            let is_known = status.end.is_some_and(|known| known.id == end.id);
            status.participation != Participation::Active
                || (!is_known && status.uptime + elapsed > end.age)
        })
    }

    /// Returns whether that publisher may deliver no further chunk. Only the one that made the end
    /// may, until the broadcast is closed.
    fn is_excluded(&self, now: Instant, status: &FeedStatus, elapsed: Duration) -> bool {
        let own_end = self.end.get_report(now).map(|end| Participation::Ending(end.id));
        self.is_end_applicable(now, status, elapsed)
            && (self.closing.is_closed || own_end != Some(status.participation))
    }

    fn is_followed_ending(&self, now: Instant) -> bool {
        let followed = self.followed.as_ref();
        followed.is_some_and(|own| self.is_end_applicable(now, &own.status, now - own.status_at))
    }

    fn get_epoch_state(&self, now: Instant, clock: &StreamClock) -> Option<(Epoch, EpochState)> {
        let followed = self.followed.as_ref()?;
        let state = match self.has_ended(now) {
            true => EpochState::Ended,
            false if followed.is_on(clock) && followed.is_fed(now) => EpochState::Live,
            false => EpochState::Silent,
        };
        Some((followed.epoch, state))
    }
}

impl FollowedEpoch {
    fn is_fed(&self, now: Instant) -> bool {
        now - self.block_at < EPOCH_TIMEOUT && now - self.fed_at < CONGESTION_TIMEOUT
    }

    fn is_on(&self, clock: &StreamClock) -> bool {
        clock.get_timeline() == Some(self.epoch.timeline)
    }
}
