//! A publisher's decision to sign or to stand by.

use super::{EPOCH_TIMEOUT, EpochState, FeedStatus};
use crate::session::{Contact, SessionId};
use crate::stream::{ChunkHeader, Epoch};
use crate::{CHUNK_DURATION, Duration, Instant, Phase, StreamClock};

/// An origin's answer counts for this long after the status that caused it was sent.
const ANSWER_LIFETIME: Duration = Duration::from_millis(1_500);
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
}

/// Decides from the origins' answers whether this publisher signs.
///
/// An epoch lapses after [`EPOCH_TIMEOUT`] without a chunk, so a publisher that was paused or lost
/// its feed competes again like any other, and cannot take the stream back.
#[derive(Debug)]
pub struct SigningElection {
    origins: Vec<OriginState>,
    origin_count: usize,
    /// The last chunk that this publisher signed, and when.
    signed: Option<(ChunkHeader, Instant)>,
    /// Whether a greater live epoch has displaced that of `signed`.
    is_displaced: bool,
    /// The last epoch of another publisher that an origin reported as live.
    rival: Option<Epoch>,
    has_ended: bool,
    /// The greatest epoch number that this publisher has seen.
    max_number: u64,
    /// The step from `max_number` to this publisher's next epoch.
    number_step: u64,
    /// Since when at least one origin has answered without interruption.
    answered_since: Instant,
    started_at: Instant,
    random: fastrand::Rng,
}

#[derive(Debug)]
struct OriginState {
    /// `None` once the session has ended. The answer still counts until it expires.
    id: Option<SessionId>,
    send_at: Instant,
    answer: Option<Answer>,
}

#[derive(Debug)]
struct Answer {
    status: FeedStatus,
    received_at: Instant,
    /// When the status that it answers was sent.
    asked_at: Instant,
}

impl OriginState {
    fn get_answer(&self, now: Instant) -> Option<&Answer> {
        self.answer.as_ref().filter(|answer| now < answer.asked_at + ANSWER_LIFETIME)
    }
}

impl SigningElection {
    /// Creates the state of a publisher that starts at `now`. `seed` must differ between processes.
    pub fn new(now: Instant, origins: &[Contact], seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        Self {
            origins: Vec::new(),
            origin_count: count_origins(origins),
            signed: None,
            is_displaced: false,
            rival: None,
            has_ended: false,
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

    /// Returns the status to send to the connected origin `id`, if one is due.
    pub fn poll_status(
        &mut self,
        now: Instant,
        id: SessionId,
        clock: &StreamClock,
    ) -> Option<FeedStatus> {
        let epoch = self.get_own_epoch(now);
        let origin = self.find_or_insert_origin(now, id);
        if now < origin.send_at {
            return None;
        }
        origin.send_at = now + CHUNK_DURATION;
        Some(FeedStatus {
            sent_at: now - Instant::ZERO,
            echo: (origin.answer.as_ref()).map(|a| a.status.sent_at + (now - a.received_at)),
            clock: clock.get_report(now),
            epoch,
        })
    }

    /// Handles the answer of the origin `id`. Unless this publisher signs, origins set `clock`.
    pub fn handle_status(
        &mut self,
        now: Instant,
        id: SessionId,
        status: &FeedStatus,
        clock: &mut StreamClock,
    ) {
        let Some(asked_at) = status.get_earliest_send_time(now) else { return };
        if self.iter_answers(now).next().is_none() {
            self.answered_since = now;
        }
        let origin = self.find_or_insert_origin(now, id);
        match &origin.answer {
            Some(newer) if newer.asked_at > asked_at => return,
            Some(_) => {}
            // The origin needs an echo before it can follow this publisher.
            None => origin.send_at = now,
        }
        origin.answer = Some(Answer { status: *status, received_at: now, asked_at });
        if let Some((epoch, state)) = status.epoch {
            self.record_epoch(epoch, state);
        }
        if let Some(report) = status.clock.filter(|_| self.get_live_epoch(now).is_none()) {
            clock.record_report(now, asked_at, &report);
        }
    }

    /// Forgets the session `id`, which has ended.
    pub fn remove_session(&mut self, id: SessionId) {
        for origin in &mut self.origins {
            origin.id.take_if(|own| *own == id);
        }
    }

    /// Returns whether this publisher may sign at `now`, and the stream time.
    pub fn get_signing_state(&self, now: Instant, clock: &StreamClock) -> SigningState {
        let permission = match (self.get_live_epoch(now), clock.get_timeline()) {
            _ if self.has_ended => SigningPermission::Ended,
            (Some(epoch), _) => SigningPermission::Continue(epoch),
            _ if self.is_rival_live(now) => SigningPermission::Denied,
            (None, Some(timeline)) if self.is_discovery_complete(now) => {
                let number = self.max_number.saturating_add(self.number_step);
                SigningPermission::Start(Epoch { number, timeline })
            }
            _ if self.get_phase(now) != Phase::Unreachable => SigningPermission::Pending,
            _ => SigningPermission::Denied,
        };
        SigningState { permission, stream_time: clock.get_time(now).unwrap_or_default() }
    }

    /// Returns whether the chunk with `header` may be sent to the origins, and records it if so.
    /// Within a timeline, it admits each chunk number at most once.
    pub fn admit_chunk(&mut self, now: Instant, header: &ChunkHeader, clock: &StreamClock) -> bool {
        let is_repeated = self.signed.is_some_and(|(signed, _)| {
            signed.epoch.timeline == header.epoch.timeline && signed.chunk >= header.chunk
        });
        let is_start = match self.get_signing_state(now, clock).permission {
            _ if is_repeated => return false,
            SigningPermission::Continue(epoch) if epoch == header.epoch => false,
            SigningPermission::Start(epoch)
                if epoch == header.epoch && (header.is_keyframe() || header.is_last) =>
            {
                true
            }
            _ => return false,
        };
        if is_start {
            self.max_number = header.epoch.number;
            self.number_step = self.random.u32(1..).into();
            self.is_displaced = false;
            self.origins.iter_mut().for_each(|origin| origin.send_at = now);
        }
        self.signed = Some((*header, now));
        self.has_ended = header.is_last;
        true
    }

    /// Returns the publisher's phase. It is live only if an origin confirms that chunks arrive.
    pub fn get_phase(&self, now: Instant) -> Phase {
        let own = self.get_live_epoch(now);
        let is_reported = |epoch, state| {
            self.iter_answers(now).any(|answer| answer.epoch == Some((epoch, state)))
        };
        match self.iter_answers(now).next() {
            _ if self.has_ended => Phase::Ended,
            None if now < self.started_at + ANSWER_LIFETIME => Phase::Joining,
            None => Phase::Unreachable,
            _ if own.is_some_and(|own| is_reported(own, EpochState::Live)) => Phase::Live,
            _ if own.is_none() && self.is_rival_live(now) => Phase::Standby,
            _ if own.map_or(self.signed.is_some(), |own| is_reported(own, EpochState::Silent)) => {
                Phase::Stalled
            }
            _ => Phase::Waiting,
        }
    }

    fn record_epoch(&mut self, epoch: Epoch, state: EpochState) {
        self.max_number = self.max_number.max(epoch.number);
        let own = self.signed.map(|(header, _)| header.epoch);
        // An end that predates this publisher belongs to an earlier broadcast.
        let is_witnessed = |known: Epoch| known.timeline == epoch.timeline && known <= epoch;
        match state {
            _ if own == Some(epoch) => {}
            EpochState::Live => {
                self.rival = Some(epoch);
                self.is_displaced |= own < Some(epoch);
            }
            EpochState::Ended => self.has_ended |= own.max(self.rival).is_some_and(is_witnessed),
            EpochState::Silent => {}
        }
    }

    fn get_own_epoch(&self, now: Instant) -> Option<(Epoch, EpochState)> {
        let (header, signed_at) = self.signed?;
        let state = match header.is_last {
            true => EpochState::Ended,
            false if !self.is_displaced && now - signed_at < EPOCH_TIMEOUT => EpochState::Live,
            false => EpochState::Silent,
        };
        Some((header.epoch, state))
    }

    fn get_live_epoch(&self, now: Instant) -> Option<Epoch> {
        let (epoch, state) = self.get_own_epoch(now)?;
        (state == EpochState::Live).then_some(epoch)
    }

    fn is_rival_live(&self, now: Instant) -> bool {
        let own = self.signed.map(|(header, _)| header.epoch);
        (self.iter_answers(now).filter_map(|answer| answer.epoch))
            .any(|(epoch, state)| state == EpochState::Live && Some(epoch) != own)
    }

    /// A publisher that has never seen a rival need not wait once every origin has answered.
    fn is_discovery_complete(&self, now: Instant) -> bool {
        // An answer from before a pause cannot show a rival that took over during the pause.
        let lapsed_at =
            self.signed.map_or(Instant::ZERO, |(_, signed_at)| signed_at + EPOCH_TIMEOUT);
        let is_answering = |origin: &&OriginState| {
            origin.id.is_some() && origin.get_answer(now).is_some_and(|a| a.asked_at >= lapsed_at)
        };
        match self.origins.iter().filter(is_answering).count() {
            0 => false,
            count if count >= self.origin_count && self.rival.is_none() => true,
            _ => now - self.answered_since >= DISCOVERY_DURATION,
        }
    }

    fn iter_answers(&self, now: Instant) -> impl Iterator<Item = &FeedStatus> {
        self.origins.iter().filter_map(move |origin| Some(&origin.get_answer(now)?.status))
    }

    fn find_or_insert_origin(&mut self, now: Instant, id: SessionId) -> &mut OriginState {
        self.origins.retain(|origin| origin.id.is_some() || origin.get_answer(now).is_some());
        let index = self.origins.iter().position(|origin| origin.id == Some(id));
        let index = index.unwrap_or_else(|| {
            self.origins.push(OriginState { id: Some(id), send_at: now, answer: None });
            self.origins.len() - 1
        });
        &mut self.origins[index]
    }
}

/// Returns the number of distinct keys: an origin has one entry for each of its addresses.
fn count_origins(origins: &[Contact]) -> usize {
    origins.iter().map(|origin| origin.key).collect::<std::collections::BTreeSet<_>>().len()
}
