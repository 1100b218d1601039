//! A publisher's decision to sign or to stand by.

use super::candidacy::{Candidacy, Preemption};
use super::end::LatestEnd;
use super::origin_table::OriginTable;
use super::status::{MAX_ROUND_TRIP, get_earliest_send_time};
use super::{
    EPOCH_TIMEOUT, EndReport, EpochState, FeedAnswer, FeedStatus, Participation, Rank,
    RequestError, SourceState,
};
use crate::session::{Contact, SessionId};
use crate::stream::{ChunkHeader, Epoch, Timeline};
use crate::{Duration, FeedSummary, Instant, Phase, StreamClock};

/// After the first answer, the time for the other origins to answer, and for a running publisher
/// to reconnect to origins that have restarted. It exceeds the longest gap between handshakes.
const DISCOVERY_DURATION: Duration = Duration::from_secs(1);

/// Whether a publisher may sign its next chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SigningPermission {
    /// The origins' answers are not all in yet. The permission follows within a second or two.
    Pending,
    /// Another publisher is live, or no origin answers.
    Denied,
    /// It may start this epoch, with a keyframe chunk or a last chunk.
    Start(Epoch),
    /// It may continue this epoch.
    Continue(Epoch),
    /// The broadcast in which it took part has ended.
    Ended,
}

/// What a publisher needs to number and sign its next chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SigningState {
    /// Whether it may sign, and in which epoch.
    pub permission: SigningPermission,
    /// The stream clock. It is constant in rate and offset while an epoch continues.
    pub stream_time: Duration,
    /// Whether another publisher is live. Its chunk may then reach the origins before the first of
    /// a new epoch, so the second should be a keyframe chunk too.
    pub is_rival_live: bool,
    /// Whether the broadcast ends.
    pub end: EndState,
}

/// How far the end of a publisher's broadcast has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EndState {
    /// The broadcast continues.
    None,
    /// This publisher has ended it, and no origin has confirmed that yet.
    Pending,
    /// An origin has the end. No takeover undoes it.
    Confirmed,
}

/// Decides from the origins' answers whether this publisher signs.
///
/// An epoch lapses after [`EPOCH_TIMEOUT`] without a chunk, so a publisher that was paused or lost
/// its feed competes again like any other.
#[derive(Debug)]
pub struct SigningElection {
    origins: OriginTable,
    origin_count: usize,
    candidacy: Candidacy,
    signed: Option<SignedEpoch>,
    /// The last epoch of another publisher that an origin reported as live.
    rival: Option<Epoch>,
    takeover_count: u64,
    end: LatestEnd,
    participation: Participation,
    is_end_confirmed: bool,
    /// The greatest epoch number that this publisher has seen.
    max_number: u64,
    /// The step from `max_number` to this publisher's next epoch.
    number_step: u64,
    /// Since when at least one origin has answered without interruption.
    answered_since: Instant,
    started_at: Instant,
    random: fastrand::Rng,
}

/// The last epoch that this publisher signed.
#[derive(Debug, Clone, Copy)]
struct SignedEpoch {
    newest_header: ChunkHeader,
    started_at: Instant,
    signed_at: Instant,
    /// Whether another epoch has followed or displaced it.
    is_lost: bool,
}

impl SigningElection {
    /// Creates the state of a publisher that starts at `now`. `seed` must differ between processes.
    pub fn new(now: Instant, origins: &[Contact], seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        Self {
            origins: OriginTable::default(),
            origin_count: count_origins(origins),
            candidacy: Candidacy::new(now),
            signed: None,
            rival: None,
            takeover_count: 0,
            end: LatestEnd::default(),
            participation: Participation::Active,
            is_end_confirmed: false,
            max_number: 0,
            number_step: random.u32(1..).into(),
            answered_since: now,
            started_at: now,
            random,
        }
    }

    /// Replaces the origins of the descriptor.
    pub fn set_origins(&mut self, origins: &[Contact]) {
        self.origin_count = count_origins(origins);
    }

    /// Records the source's output for one chunk interval.
    pub fn record_source(&mut self, now: Instant, source: SourceState) {
        self.candidacy.record_source(now, source);
    }

    /// Records that the uplink delivers `layer_count` layers.
    pub fn record_delivery(&mut self, now: Instant, layer_count: u8) {
        self.candidacy.record_delivery(now, layer_count);
    }

    /// Returns the status to send to the connected origin `id`, if one is due.
    pub fn poll_status(
        &mut self,
        now: Instant,
        id: SessionId,
        clock: &StreamClock,
    ) -> Option<FeedStatus> {
        let echo = self.origins.take_status_turn(now, id)?;
        Some(FeedStatus {
            sent_at: now - Instant::ZERO,
            echo,
            uptime: now - self.started_at,
            clock: clock.get_report(now),
            epoch: self.get_own_epoch(now),
            rank: self.get_rank(now),
            end: self.end.get_report(now),
            participation: self.participation,
            checked_chunk: None,
        })
    }

    /// Handles the `answer` of the origin `id`, which may set `clock`.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        id: SessionId,
        answer: &FeedAnswer,
        clock: &mut StreamClock,
    ) {
        if self.origins.iter_answers(now).next().is_none() {
            self.answered_since = now;
        }
        if !self.origins.record_answer(now, id, answer) {
            return;
        }
        let asked_at = get_earliest_send_time(now, answer.echo);
        self.record_end(now, asked_at, answer);
        // The origin has compared the same two readings.
        let is_senior = (clock.get_report(asked_at).zip(answer.clock))
            .is_some_and(|(own, other)| own.is_senior_to(&other));
        if let Some((epoch, state)) = answer.epoch {
            self.max_number = self.max_number.max(epoch.number);
            if state == EpochState::Live && self.get_signed_epoch() != Some(epoch) && !is_senior {
                self.record_rival(now, epoch);
            }
        }
        self.update_clock(now, asked_at, answer, clock);
        let rivals = self.list_rivals(now);
        self.candidacy.compare_rivals(
            now,
            self.origins.count_answering(now, Instant::ZERO),
            &rivals,
        );
    }

    /// Forgets the session `id`, which has ended.
    pub fn remove_session(&mut self, id: SessionId) {
        self.origins.remove_session(id);
    }

    /// Returns whether this publisher may sign at `now`, and the stream time.
    pub fn get_signing_state(&self, now: Instant, clock: &StreamClock) -> SigningState {
        let is_rival_live = !self.list_rivals(now).is_empty();
        let permission = match (self.get_live_epoch(now), clock.get_timeline()) {
            _ if self.has_ended() => SigningPermission::Ended,
            (Some(epoch), _) => SigningPermission::Continue(epoch),
            _ if is_rival_live && self.get_preemption(now).is_none() => SigningPermission::Denied,
            (None, Some(timeline)) if self.is_discovery_complete(now) => {
                let number = self.max_number.saturating_add(self.number_step);
                SigningPermission::Start(Epoch { number, timeline })
            }
            _ if self.get_phase(now) != Phase::Unreachable => SigningPermission::Pending,
            _ => SigningPermission::Denied,
        };
        let end = match self.participation {
            Participation::Active => EndState::None,
            _ if self.is_end_confirmed => EndState::Confirmed,
            _ => EndState::Pending,
        };
        let stream_time = clock.get_time(now).unwrap_or_default();
        SigningState { permission, stream_time, is_rival_live, end }
    }

    /// Returns whether the chunk with `header` may be sent to the origins, and records it if so.
    /// Within a timeline, it admits each chunk number at most once.
    pub fn admit_chunk(&mut self, now: Instant, header: &ChunkHeader, clock: &StreamClock) -> bool {
        let is_repeated =
            self.signed.is_some_and(|SignedEpoch { newest_header: newest, .. }| {
                newest.epoch.timeline == header.epoch.timeline && newest.chunk >= header.chunk
            });
        let state = self.get_signing_state(now, clock);
        let started_at = match (state.permission, self.signed) {
            _ if is_repeated => return false,
            (SigningPermission::Continue(epoch), Some(signed)) if epoch == header.epoch => {
                signed.started_at
            }
            // A standby whose source has ended only stops.
            (SigningPermission::Start(_), _) if header.is_last && state.is_rival_live => {
                return false;
            }
            (SigningPermission::Start(epoch), _)
                if epoch == header.epoch && (header.is_keyframe() || header.is_last) =>
            {
                self.start_epoch(now, header);
                now
            }
            _ => return false,
        };
        self.signed = Some(SignedEpoch {
            newest_header: *header,
            started_at,
            signed_at: now,
            is_lost: false,
        });
        if header.is_last {
            self.start_end(now);
        }
        true
    }

    /// Ends the broadcast for every publisher that runs now. This one may sign its buffered input.
    pub fn request_end(&mut self, now: Instant) -> Result<(), RequestError> {
        if self.participation == Participation::Active {
            self.check_origins(now)?;
            if !self.list_rivals(now).is_empty() {
                return Err(RequestError::Standby);
            }
            self.start_end(now);
        }
        Ok(())
    }

    /// Makes this publisher take over, and keep the stream while no other is healthier.
    pub fn request_takeover(&mut self, now: Instant) -> Result<(), RequestError> {
        if self.participation != Participation::Active {
            return Err(RequestError::Ended);
        }
        self.check_origins(now)?;
        self.candidacy.select(now, &self.list_rivals(now))?;
        self.origins.request_statuses(now);
        Ok(())
    }

    /// Returns the publisher's phase. It is live only if an origin confirms that chunks arrive.
    pub fn get_phase(&self, now: Instant) -> Phase {
        let own = self.get_live_epoch(now);
        let states = || self.origins.iter_answers(now).filter_map(|answer| answer.epoch);
        let is_reported =
            |state| states().any(|(epoch, other)| (Some(epoch), other) == (own, state));
        let has_begun = self.signed.is_some()
            || self.rival.is_some()
            || states().any(|(_, state)| state == EpochState::Silent);
        match self.check_origins(now) {
            _ if self.has_ended() => Phase::Ended,
            Err(RequestError::Joining) => Phase::Joining,
            Err(_) => Phase::Unreachable,
            Ok(()) if is_reported(EpochState::Live) => Phase::Live,
            Ok(()) if !self.list_rivals(now).is_empty() => match self.candidacy.has_feed(now) {
                true => Phase::Standby,
                false => Phase::Stalled,
            },
            Ok(()) if is_reported(EpochState::Silent) || (own.is_none() && has_begun) => {
                Phase::Stalled
            }
            Ok(()) if own.is_some() && self.rival.is_some() => Phase::Standby,
            Ok(()) => Phase::Waiting,
        }
    }

    /// Returns this publisher's epoch, rank and takeovers.
    pub fn get_summary(&self, now: Instant) -> FeedSummary {
        self.get_rank(now).summarize(self.get_live_epoch(now), self.takeover_count)
    }

    fn check_origins(&self, now: Instant) -> Result<(), RequestError> {
        match self.origins.iter_answers(now).next() {
            Some(_) => Ok(()),
            None if now < self.started_at + MAX_ROUND_TRIP => Err(RequestError::Joining),
            None => Err(RequestError::Unreachable),
        }
    }

    fn start_epoch(&mut self, now: Instant, header: &ChunkHeader) {
        let own = self.get_signed_epoch();
        let mut states = self.origins.iter_answers(now).filter_map(|answer| answer.epoch);
        let (epoch, first_chunk) = (header.epoch.number, header.chunk);
        if states.any(|(other, state)| Some(other) != own && state != EpochState::Ended) {
            let reason = match self.get_preemption(now) {
                None => "the live publisher has stopped",
                Some(Preemption::Health) => "the live publisher is less healthy",
                Some(Preemption::Request) => "the operator has requested it",
                Some(Preemption::Failback) => "this publisher is preferred",
            };
            tracing::warn!(epoch, first_chunk, reason, "taking over");
            self.takeover_count += 1;
        }
        drop(states);
        (self.max_number, self.number_step) = (epoch, self.random.u32(1..).into());
        self.origins.request_statuses(now);
    }

    fn start_end(&mut self, now: Instant) {
        if self.participation == Participation::Active {
            let id = self.random.u32(..);
            self.end = LatestEnd::default();
            self.end.record_report(now, now, EndReport { id, age: Duration::ZERO });
            self.participation = Participation::Ending(id);
            self.origins.request_statuses(now);
        }
    }

    fn record_end(&mut self, now: Instant, asked_at: Instant, answer: &FeedAnswer) {
        if answer.end.is_some_and(|end| self.end.record_report(now, asked_at, end)) {
            self.origins.request_statuses(now);
        }
        self.is_end_confirmed |= answer.has_ended;
        if answer.has_ended && self.participation == Participation::Active {
            self.participation = Participation::Ended;
        }
    }

    /// Records that an origin follows the live `epoch` of another publisher.
    fn record_rival(&mut self, now: Instant, epoch: Epoch) {
        self.rival = Some(epoch);
        let is_displaced = self.get_live_epoch(now) < Some(epoch);
        if let Some(signed) = self.signed.as_mut().filter(|signed| is_displaced && !signed.is_lost)
        {
            tracing::warn!(epoch = epoch.number, "another publisher has taken over");
            signed.is_lost = true;
            self.candidacy.record_loss(signed.signed_at - signed.started_at);
        }
    }

    /// While this publisher signs, its clock changes only to another timeline, which ends the epoch.
    fn update_clock(
        &mut self,
        now: Instant,
        asked_at: Instant,
        answer: &FeedAnswer,
        clock: &mut StreamClock,
    ) {
        let own = clock.get_report(now);
        match answer.clock {
            Some(report) if Some(report.timeline) != clock.get_timeline() => {
                clock.adopt_preferred_timeline(now, asked_at, asked_at, &report);
            }
            Some(report) if self.get_live_epoch(now).is_none() => {
                clock.record_report(now, asked_at, &report);
            }
            Some(report) if report.is_settled => clock.settle_timeline(),
            _ => {}
        }
        if let Some(stream_time) = answer.audience_time
            && own.is_some_and(|own| !own.is_settled && Some(own.timeline) == clock.get_timeline())
            && self.list_rivals(now).is_empty()
            && self.is_discovery_complete(now)
        {
            tracing::warn!(
                "no origin had a stream clock, so it continues from that of the viewers"
            );
            clock.restore_timeline(now, asked_at, Timeline(self.random.u32(..)), stream_time);
        }
        if let Some(signed) = &mut self.signed {
            signed.is_lost |= Some(signed.newest_header.epoch.timeline) != clock.get_timeline();
        }
    }

    fn has_ended(&self) -> bool {
        self.participation == Participation::Ended
            || self.signed.is_some_and(|signed| signed.newest_header.is_last)
    }

    fn get_rank(&self, now: Instant) -> Rank {
        self.candidacy.get_rank(now, self.origins.count_answering(now, Instant::ZERO))
    }

    fn get_preemption(&self, now: Instant) -> Option<Preemption> {
        self.candidacy.get_preemption(now).filter(|_| self.participation == Participation::Active)
    }

    fn get_signed_epoch(&self) -> Option<Epoch> {
        self.signed.map(|signed| signed.newest_header.epoch)
    }

    fn get_own_epoch(&self, now: Instant) -> Option<(Epoch, EpochState)> {
        let signed = self.signed?;
        let state = match self.has_ended() {
            true => EpochState::Ended,
            false if !signed.is_lost && now - signed.signed_at < EPOCH_TIMEOUT => EpochState::Live,
            false => EpochState::Silent,
        };
        Some((signed.newest_header.epoch, state))
    }

    fn get_live_epoch(&self, now: Instant) -> Option<Epoch> {
        let (epoch, state) = self.get_own_epoch(now)?;
        (state == EpochState::Live).then_some(epoch)
    }

    /// Returns the ranks of the live publishers that keep this one from signing.
    fn list_rivals(&self, now: Instant) -> Vec<Rank> {
        let (own, is_signing) = (self.get_signed_epoch(), self.get_live_epoch(now).is_some());
        let is_rival =
            |(epoch, state)| !is_signing && state == EpochState::Live && Some(epoch) != own;
        let answers = self.origins.iter_answers(now);
        answers
            .filter(|answer| answer.epoch.is_some_and(is_rival))
            .map(|answer| answer.rank)
            .collect()
    }

    /// A publisher that has never seen a rival need not wait once every origin has answered.
    fn is_discovery_complete(&self, now: Instant) -> bool {
        // An answer from before a pause cannot show a rival that took over during the pause.
        let lapsed_at = self.signed.map(|signed| signed.signed_at + EPOCH_TIMEOUT);
        let min_asked_at = lapsed_at.filter(|&lapsed_at| lapsed_at <= now).unwrap_or(Instant::ZERO);
        match self.origins.count_answering(now, min_asked_at) {
            0 => false,
            count if count >= self.origin_count && self.rival.is_none() => true,
            _ => now - self.answered_since >= DISCOVERY_DURATION,
        }
    }
}

/// Returns the number of distinct keys: an origin has one entry for each of its addresses.
fn count_origins(origins: &[Contact]) -> usize {
    origins.iter().map(|origin| origin.key).collect::<std::collections::BTreeSet<_>>().len()
}
