//! A publisher's decision to sign or to stand by.

use sha2::{Digest, Sha256};

use super::candidacy::{Candidacy, Preemption};
use super::origin_table::OriginTable;
use super::ownership::Ownership;
use super::publisher_end::PublisherEnd;
use super::selection::HybridClock;
use super::status::{MAX_ROUND_TRIP, get_earliest_send_time};
use super::{
    EPOCH_TIMEOUT, EndNumbers, EndState, EpochState, FeedAnswer, FeedStatus, OtherPublishers, Rank,
    RequestError, SignerRank, SourceState,
};
use crate::clock::MAX_AGREEING_STEP;
use crate::session::{Contact, SessionId};
use crate::stream::{ChunkHeader, Epoch, Layout, Timeline};
use crate::{Duration, FeedSummary, Instant, Phase, StreamClock};

/// After the first answer, the time for the other origins to answer, and for a running publisher
/// to reconnect to origins that have restarted. It exceeds the longest gap between handshakes.
const DISCOVERY_DURATION: Duration = Duration::from_secs(1);
/// After this long without any answer, the live publisher may have been cut off too, and discovery
/// starts again.
const MAX_ANSWER_GAP: Duration = Duration::from_millis(700);
/// The longest wait for a standby of a higher rank to start. It covers that standby's discovery and
/// its encoder's keyframe.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether a publisher may sign its next chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SigningPermission {
    /// The origins' answers are not all in yet. The permission follows within a second or two.
    Pending,
    /// Another publisher is live or about to be, or no origin answers.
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
    /// Whether the broadcast is another publisher's, so that the end of this one's source does not
    /// end it.
    pub is_standby: bool,
    /// Whether a publisher above this one may feed an origin that does not answer. The end of this
    /// one's source must then wait, since a split cannot be told from a crash.
    pub is_owner_hidden: bool,
    /// The layout of the newest epoch of the broadcast, at the origins.
    pub live_layout: Option<Layout>,
    /// Whether the broadcast ends.
    pub end: EndState,
}

/// Decides from the origins' answers whether this publisher signs.
///
/// An epoch lapses after [`EPOCH_TIMEOUT`] without a chunk, so a publisher that was paused or lost
/// its feed competes again like any other.
#[derive(Debug)]
pub struct SigningElection {
    origins: OriginTable,
    candidacy: Candidacy,
    signed: Option<SignedEpoch>,
    /// The last epoch of another publisher that an origin reported as live.
    rival: Option<Epoch>,
    takeover_count: u64,
    end: PublisherEnd,
    /// Whether an origin has reported an epoch of this publisher's broadcast.
    has_seen_epoch: bool,
    /// Whether another publisher that signed this broadcast has run beside this one.
    has_stood_by: bool,
    ownership: Ownership,
    deferred_end: Option<DeferredEnd>,
    name_hash: u32,
    /// Since when only a standby of a higher rank has kept this publisher from starting.
    deferred_since: Option<Instant>,
    hybrid_clock: HybridClock,
    /// The greatest epoch number that this publisher has seen.
    max_number: u64,
    /// The step from `max_number` to this publisher's next epoch.
    number_step: u64,
    /// Since when at least one origin has answered without interruption.
    answered_since: Instant,
    answered_at: Instant,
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

/// The end of this publisher's source, which a hidden origin has kept from ending the broadcast.
#[derive(Debug, Clone, Copy)]
struct DeferredEnd {
    /// The greatest epoch number at that time.
    max_number: u64,
    /// Whether the broadcast has turned out to be another publisher's.
    is_cancelled: bool,
}

impl SigningElection {
    /// Creates the state of a publisher that starts at `now`. `seed` must differ between processes.
    pub fn new(now: Instant, origins: &[Contact], seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut candidacy = Candidacy::new(now);
        candidacy.total_origin_count = count_origins(origins);
        Self {
            origins: OriginTable::default(),
            candidacy,
            signed: None,
            rival: None,
            takeover_count: 0,
            end: PublisherEnd::new(now),
            has_seen_epoch: false,
            has_stood_by: false,
            ownership: Ownership::default(),
            deferred_end: None,
            name_hash: seed as u32,
            deferred_since: None,
            hybrid_clock: HybridClock::new(!seed),
            max_number: 0,
            number_step: random.u32(1..).into(),
            answered_since: now,
            answered_at: now,
            started_at: now,
            random,
        }
    }

    /// Replaces the origins of the descriptor.
    pub fn set_origins(&mut self, origins: &[Contact]) {
        self.candidacy.total_origin_count = count_origins(origins);
    }

    /// Sets the wall clock, which orders selections and ends that no origin has seen together.
    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.hybrid_clock.set_unix_time(unix_time);
    }

    /// Sets the `name` by which origins recognize this publisher after a restart.
    pub fn set_name(&mut self, name: &str) {
        let digest = Sha256::digest(name);
        self.name_hash = u32::from_le_bytes(std::array::from_fn(|index| digest[index]));
    }

    /// Records the source's output for one chunk interval.
    pub fn record_source(&mut self, now: Instant, source: SourceState) {
        self.candidacy.record_source(now, source);
        self.end.set_buffered_duration(source.has_chunk.then_some(source.buffered_duration));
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
            origins: self.origins.iter_connected_answers(now).map(|a| a.split.origin_id).collect(),
            name_hash: self.name_hash,
            unix_time: self.hybrid_clock.get_unix_time(),
            uptime: now - self.started_at,
            start: self.end.get_start().clone(),
            clock: clock.get_report(now),
            epoch: self.get_own_epoch(now),
            is_followed: self.is_followed(self.origins.iter_answers(now), now),
            owner: self.ownership.build_report(),
            rank: self.get_rank(now),
            max_selection: self.candidacy.selection.get_max_number(),
            is_ready: self.candidacy.is_ready(now) && now - self.answered_at < MAX_ANSWER_GAP,
            has_begun: self.has_begun(),
            ends: self.end.list_reports(now),
            participation: self.end.get_participation(now),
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
        let answer = &self.end.correct_answer(answer, clock.get_timeline());
        if self.origins.iter_answers(now).next().is_none()
            || now - self.answered_at >= MAX_ANSWER_GAP
        {
            self.answered_since = now;
        }
        let is_current = self.origins.record_answer(now, id, answer);
        // A stored end stays stored, so its confirmation does not expire.
        self.end.update_state(now, self.origins.iter_received_answers(now));
        if !is_current {
            return;
        }
        let asked_at = get_earliest_send_time(now, answer.echo);
        self.answered_at = now;
        self.record_ends(now, asked_at, answer);
        let selection = self.candidacy.selection.get_own_number();
        self.candidacy.selection.record_answer(
            asked_at,
            answer.max_selection,
            &mut self.hybrid_clock,
        );
        if selection != self.candidacy.selection.get_own_number() {
            self.origins.request_statuses(now);
        }
        // The origin has compared the same two readings.
        let is_senior =
            (clock.get_report(asked_at).zip(answer.clock)).is_some_and(|(own, other)| {
                own.is_senior_to(&other) || own.is_ahead_of(&other, MAX_AGREEING_STEP)
            });
        if let Some((epoch, state)) = answer.epoch {
            self.max_number = self.max_number.max(epoch.number);
            if state == EpochState::Live && self.get_signed_epoch() != Some(epoch) && !is_senior {
                self.record_rival(now, epoch, answer.rank);
            }
        }
        self.update_clock(now, asked_at, answer, clock);
        if self.has_lost_epoch(now) {
            self.ownership.record_loss();
        }
        self.ownership.record_evidence(now, answer, self.get_signed_epoch());
        let answers: Vec<_> = self.origins.iter_connected_answers(now).collect();
        let (rank, own) = (self.get_rank(now), self.get_live_epoch(now));
        self.ownership.record_answers(now, &answers, self.candidacy.total_origin_count, rank, own);
        self.update_deferred_end(asked_at, answer);
        let rivals = self.list_rivals(now);
        self.candidacy.compare_rivals(
            now,
            self.origins.count_answering(now, Instant::ZERO),
            &rivals,
        );
        let is_deferred = self.get_live_epoch(now).is_none()
            && (rivals.is_empty() || self.get_preemption(now).is_some())
            && self.has_better_standby(now);
        self.deferred_since =
            is_deferred.then(|| self.deferred_since.unwrap_or(now).max(self.answered_since));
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
            _ if self.is_deferring(now) => SigningPermission::Denied,
            (None, Some(timeline)) if self.is_discovery_complete(now) => {
                let number = self.max_number.saturating_add(self.number_step);
                SigningPermission::Start(Epoch { number, timeline })
            }
            _ if self.get_phase(now) != Phase::Unreachable => SigningPermission::Pending,
            _ => SigningPermission::Denied,
        };
        let (is_standby, end) = (self.is_standby(now), self.end.get_state());
        let stream_time = clock.get_time(now).unwrap_or_default();
        let answers = self.origins.iter_answers(now).filter(|answer| !answer.is_epoch_ending);
        let newest_answer = answers.max_by_key(|answer| answer.epoch.map(|(epoch, _)| epoch));
        let live_layout = newest_answer.and_then(|answer| Layout::new(answer.layer_kbps?).ok());
        let is_owner_hidden = self.end.is_active() && self.ownership.is_owner_hidden(now);
        SigningState {
            permission,
            stream_time,
            is_rival_live,
            is_standby,
            is_owner_hidden,
            live_layout,
            end,
        }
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
            // A standby whose source has ended only stops.
            _ if header.is_last && (state.is_rival_live || state.is_standby) => return false,
            _ if header.is_last && state.is_owner_hidden => {
                let max_number = self.max_number;
                self.deferred_end.get_or_insert(DeferredEnd { max_number, is_cancelled: false });
                return false;
            }
            (SigningPermission::Continue(epoch), Some(signed)) if epoch == header.epoch => {
                signed.started_at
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
            self.start_end(now, clock);
        }
        self.end.record_chunk(header);
        true
    }

    /// Ends the broadcast for every publisher that runs now. This one may sign its buffered input.
    pub fn request_end(&mut self, now: Instant, clock: &StreamClock) -> Result<(), RequestError> {
        if self.end.is_active() {
            if !self.is_followed(self.origins.iter_received_answers(now), now) {
                self.check_origins(now)?;
            }
            if !self.list_rivals(now).is_empty() {
                return Err(RequestError::Standby);
            }
            self.start_end(now, clock);
        } else {
            self.end.postpone_end(now);
        }
        Ok(())
    }

    /// Makes this publisher take over, and keep the stream while no other is healthier. Send the
    /// statuses at `now`, since their arrival orders the selections of different publishers.
    pub fn request_takeover(&mut self, now: Instant) -> Result<(), RequestError> {
        if !self.end.is_active() {
            return Err(RequestError::Ended);
        }
        self.check_origins(now)?;
        let origin_count = self.origins.count_answering(now, Instant::ZERO);
        self.candidacy.select(now, origin_count, &self.list_rivals(now), &mut self.hybrid_clock)?;
        self.ownership.record_takeover_request();
        self.origins.request_statuses(now);
        Ok(())
    }

    /// Returns whether an origin has the requested selection and follows this publisher, or why
    /// that will not happen.
    pub fn check_takeover(&self, now: Instant) -> Result<bool, RequestError> {
        match self.candidacy.selection.get_own_number() {
            _ if !self.end.is_active() => Err(RequestError::Ended),
            0 => Err(RequestError::Superseded),
            _ => Ok(self.candidacy.selection.is_confirmed() && self.get_phase(now) == Phase::Live),
        }
    }

    /// Returns the publisher's phase. It is live only if an origin confirms that chunks arrive.
    pub fn get_phase(&self, now: Instant) -> Phase {
        let own = self.get_live_epoch(now);
        let states = || self.origins.iter_answers(now).filter_map(|answer| answer.epoch);
        let is_reported =
            |state| states().any(|(epoch, other)| (Some(epoch), other) == (own, state));
        match self.check_origins(now) {
            _ if self.has_ended() => Phase::Ended,
            Err(RequestError::Joining) => Phase::Joining,
            // An answer that is too late for a decision still shows that chunks arrive.
            Err(_) if self.is_followed(self.origins.iter_received_answers(now), now) => Phase::Live,
            Err(_) => Phase::Unreachable,
            Ok(()) if is_reported(EpochState::Live) => Phase::Live,
            Ok(()) if !self.list_rivals(now).is_empty() => match self.candidacy.has_feed(now) {
                true => Phase::Standby,
                false if self.candidacy.is_starting(now) => Phase::Joining,
                false => Phase::Stalled,
            },
            Ok(()) if self.is_deferring(now) && self.candidacy.has_feed(now) => Phase::Standby,
            Ok(()) if is_reported(EpochState::Silent) || (own.is_none() && self.has_begun()) => {
                Phase::Stalled
            }
            Ok(()) if own.is_some() && self.rival.is_some() => Phase::Standby,
            Ok(()) => Phase::Waiting,
        }
    }

    /// Returns the numbers of the ends that this publisher knows.
    pub fn get_end_numbers(&self) -> EndNumbers {
        self.end.get_numbers()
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
                Some(Preemption::Slate) => "the live publisher is a slate",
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

    fn start_end(&mut self, now: Instant, clock: &StreamClock) {
        if let Some(report) = clock.get_report(now).filter(|_| self.end.is_active()) {
            self.end.start_end(now, &report, &mut self.hybrid_clock);
            self.origins.request_statuses(now);
        }
    }

    fn record_ends(&mut self, now: Instant, asked_at: Instant, answer: &FeedAnswer) {
        let (unix_time, has_begun) = (self.hybrid_clock.get_unix_time(), self.has_begun());
        if self.end.record_answer(now, asked_at, answer, unix_time, has_begun) {
            self.has_seen_epoch = false;
            self.ownership.clear_evidence();
            self.origins.request_statuses(now);
        }
        // Just after a restart, the other publisher may be this one's previous process.
        self.has_stood_by |=
            answer.has_other_signer && asked_at - self.started_at >= MAX_ROUND_TRIP;
        // An origin that lacks an end may report an epoch of the previous broadcast.
        self.has_seen_epoch |=
            answer.epoch.is_some() && !answer.is_epoch_ending && self.end.is_known_to(answer);
    }

    /// Cancels a deferred end if `answer` to a status sent at `asked_at` shows that a feed has signed
    /// during this publisher's last epoch or since, or that a selected slate has followed it.
    fn update_deferred_end(&mut self, asked_at: Instant, answer: &FeedAnswer) {
        // The previous publisher may sign until it hears of a takeover.
        let since = self.signed.map_or(self.started_at, |own| own.started_at) + MAX_ROUND_TRIP;
        let has_feed_signed = matches!(answer.other_publishers,
            OtherPublishers::Signed { age, .. } if since + age < asked_at);
        let other = answer.epoch.filter(|(epoch, _)| Some(*epoch) != self.get_signed_epoch());
        let is_content = self.expire_selection(answer.rank).is_content();
        if let Some(end) = &mut self.deferred_end {
            let has_continued = other.is_some_and(|(epoch, state)| {
                state == EpochState::Live || epoch.number > end.max_number
            });
            end.is_cancelled |= (has_continued && is_content) || has_feed_signed;
        }
    }

    /// Records that an origin follows the live `epoch` of another publisher, which has `rank`.
    fn record_rival(&mut self, now: Instant, epoch: Epoch, rank: Rank) {
        let (own, rank) = (self.get_rank(now), self.expire_selection(rank));
        // The operator's switch is no failure of this publisher.
        let is_failure = rank.selection == 0
            || self.get_live_epoch(now).is_none()
            || Rank { selection: 0, priority: own.priority, ..rank }.is_above(&own);
        self.rival = Some(epoch);
        let is_displaced = match self.get_live_epoch(now) < Some(epoch) {
            true => !(own.is_above(&rank) && self.is_followed(self.origins.iter_answers(now), now)),
            false => rank.is_above(&own),
        };
        if let Some(signed) = self.signed.as_mut().filter(|signed| is_displaced && !signed.is_lost)
        {
            tracing::warn!(epoch = epoch.number, "another publisher has taken over");
            signed.is_lost = true;
            if is_failure {
                self.candidacy.record_loss(signed.signed_at - signed.started_at);
            }
        }
    }

    /// While this publisher signs, its clock changes only to another timeline or after a pause. Both
    /// end the epoch.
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
            Some(report)
                if own.is_some_and(|own| report.is_ahead_of(&own, MAX_AGREEING_STEP))
                    && self.list_rivals(now).is_empty() =>
            {
                tracing::warn!(
                    "the monotonic clock has missed a pause, so the stream clock advances"
                );
                clock.follow_report(now, asked_at, &report);
                self.signed = self.signed.map(|signed| SignedEpoch {
                    signed_at: signed.signed_at.min(now - EPOCH_TIMEOUT),
                    ..signed
                });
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
        self.end.is_ended_by_other()
            || self.signed.is_some_and(|signed| signed.newest_header.is_last)
    }

    /// Returns whether one of `answers` reports the epoch that this publisher signs as live.
    fn is_followed<'a>(
        &self,
        mut answers: impl Iterator<Item = &'a FeedAnswer>,
        now: Instant,
    ) -> bool {
        let own = self.get_live_epoch(now).map(|epoch| (epoch, EpochState::Live));
        own.is_some() && answers.any(|answer| answer.epoch == own)
    }

    fn has_begun(&self) -> bool {
        self.signed.is_some() || self.has_seen_epoch
    }

    /// Returns whether the broadcast is another publisher's, or may be. Before this one's first chunk,
    /// that holds if another could sign it.
    fn is_standby(&self, now: Instant) -> bool {
        let has_answer =
            |predicate: fn(&FeedAnswer) -> bool| self.origins.iter_answers(now).any(predicate);
        match self.signed {
            _ if !self.end.is_active() => self.end.is_ended_by_other(),
            _ if let Some(end) = self.deferred_end => {
                end.is_cancelled || self.ownership.has_remote_feed()
            }
            _ if self.ownership.has_greater_signer(self.get_signer_rank(now)) => true,
            Some(_) => self.has_lost_epoch(now),
            None if self.has_stood_by => true,
            None if has_answer(|answer| answer.is_restarted_signer) => {
                has_answer(|answer| answer.standby_rank.is_some())
            }
            None => has_answer(|answer| answer.other_publishers.is_any_running()),
        }
    }

    /// Returns whether another publisher has signed after this one's last chunk.
    fn has_lost_epoch(&self, now: Instant) -> bool {
        let epochs = || self.origins.iter_answers(now).filter_map(|answer| answer.epoch);
        self.signed.filter(|_| self.get_live_epoch(now).is_none()).is_some_and(|signed| {
            let own = signed.newest_header.epoch;
            signed.is_lost
                || (epochs().any(|(epoch, _)| epoch > own)
                    && epochs().all(|(epoch, _)| epoch != own))
        })
    }

    fn get_signer_rank(&self, now: Instant) -> Option<SignerRank> {
        let (is_owner, priority) = (self.ownership.is_owner(), self.get_rank(now).priority);
        self.get_live_epoch(now).map(|epoch| SignerRank { is_owner, priority, epoch })
    }

    fn has_better_standby(&self, now: Instant) -> bool {
        let own = self.get_rank(now);
        let mut ranks = self.origins.iter_answers(now).filter_map(|answer| answer.standby_rank);
        ranks.any(|rank| self.expire_selection(rank).is_above(&own))
    }

    fn is_deferring(&self, now: Instant) -> bool {
        self.end.is_active()
            && self.deferred_since.is_some_and(|since| now - since < DEFERRAL_TIMEOUT)
    }

    fn expire_selection(&self, rank: Rank) -> Rank {
        rank.expire_selection(self.candidacy.selection.get_max_number())
    }

    fn get_rank(&self, now: Instant) -> Rank {
        self.candidacy.get_rank(now, self.origins.count_answering(now, Instant::ZERO))
    }

    fn get_preemption(&self, now: Instant) -> Option<Preemption> {
        self.candidacy.get_preemption(now).filter(|_| self.end.is_active())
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
            .map(|answer| self.expire_selection(answer.rank))
            // A slate only fills the time until a deferred end.
            .filter(|rank| self.deferred_end.is_none() || rank.is_content())
            .collect()
    }

    /// A publisher that has never seen a rival need not wait once every origin has answered.
    fn is_discovery_complete(&self, now: Instant) -> bool {
        // An answer from before a pause cannot show a rival that took over during the pause.
        let lapsed_at = self.signed.map(|signed| signed.signed_at + EPOCH_TIMEOUT);
        let min_asked_at = lapsed_at.filter(|&lapsed_at| lapsed_at <= now).unwrap_or(Instant::ZERO);
        match self.origins.count_answering(now, min_asked_at) {
            0 => false,
            count if count >= self.candidacy.total_origin_count && self.rival.is_none() => true,
            _ => now - self.answered_since >= DISCOVERY_DURATION,
        }
    }
}

/// Returns the number of distinct keys: an origin has one entry for each of its addresses.
fn count_origins(origins: &[Contact]) -> usize {
    origins.iter().map(|origin| origin.key).collect::<std::collections::BTreeSet<_>>().len()
}
