//! When a standby takes over from a publisher that is still live.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::EPOCH_TIMEOUT;
use super::candidate_table::READINESS_TIMEOUT;
use super::selection::{HybridClock, Selection};
use crate::stream::Epoch;
use crate::{Duration, FeedSummary, Instant, LAYER_COUNT};

/// The priority of a publisher that is given none.
pub const DEFAULT_PRIORITY: u8 = 100;
/// A publisher whose source yields no chunk for this long has no feed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A standby must be the healthier for this long. Two feeds of one camera freeze within this time.
const HEALTH_DELAY: Duration = Duration::from_secs(1);
/// A standby must be healthy and preferred for this long. Each epoch that it loses doubles the time.
const MIN_FAILBACK_DELAY: Duration = Duration::from_secs(10);
const MAX_LOSS_COUNT: u32 = 5;
/// An epoch that has lasted this long resets the doubling.
const STABLE_DURATION: Duration = Duration::from_secs(600);
/// An epoch that is lost within this time may never have reached an origin.
const FAILED_START_DURATION: Duration = Duration::from_secs(4);
/// A standby cannot measure its uplink, so it assumes its last shortage for this many failback
/// delays.
const SHORTAGE_DELAY_COUNT: u64 = 6;
/// The time for which the operator's request skips the failback delay.
const REQUEST_LIFETIME: Duration = Duration::from_secs(4);

/// What a publisher's source has yielded for one chunk interval.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SourceState {
    /// Whether it has yielded a chunk.
    pub has_chunk: bool,
    /// Whether the chunks repeat one picture because the feed has no new one.
    pub is_picture_frozen: bool,
    /// Whether the feed has lost its sound or is damaged.
    pub is_input_faulty: bool,
    /// Of equally healthy publishers, the one with the highest priority signs. Priority 0 marks a
    /// slate, which replaces no moving picture.
    pub priority: u8,
    /// The input that it has received and not yet yielded, which an end still publishes.
    pub buffered_duration: Duration,
}

impl Default for SourceState {
    fn default() -> Self {
        Self {
            buffered_duration: Duration::ZERO,
            has_chunk: false,
            is_picture_frozen: false,
            is_input_faulty: false,
            priority: DEFAULT_PRIORITY,
        }
    }
}

/// A publisher's claim to sign. Health counts first, then the operator's choice, then priority.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rank {
    /// Whether its feed has no new pictures.
    pub is_picture_frozen: bool,
    /// Whether its feed has lost its sound or is damaged.
    pub is_input_faulty: bool,
    /// The layers that its uplink delivers.
    pub layer_count: u8,
    /// The number of the operator's latest selection if that chose this publisher, and otherwise 0.
    pub selection: u64,
    /// The configured priority.
    pub priority: u8,
    /// The origins that answer it.
    pub origin_count: u8,
    /// Whether those are fewer than half of the descriptor's, which may not carry the audience.
    pub lacks_origins: bool,
}

impl Rank {
    /// Returns what a status page shows of the publisher with this rank.
    pub(super) fn summarize(&self, live_epoch: Option<Epoch>, takeover_count: u64) -> FeedSummary {
        FeedSummary {
            epoch: live_epoch.map(|epoch| epoch.number),
            takeover_count,
            is_picture_frozen: self.is_picture_frozen,
            is_input_faulty: self.is_input_faulty,
            delivered_layer_count: self.layer_count.into(),
            priority: self.priority,
        }
    }

    /// Returns the rank without a selection that the one numbered `max_selection` has superseded.
    pub(super) fn expire_selection(self, max_selection: u64) -> Self {
        Self { selection: if self.selection < max_selection { 0 } else { self.selection }, ..self }
    }

    /// Returns whether the publisher is a feed, or a slate that the operator has selected.
    pub(super) fn is_content(&self) -> bool {
        self.priority > 0 || self.selection > 0
    }

    /// Returns whether this publisher is the better one to start an epoch while neither signs.
    pub(super) fn is_above(&self, other: &Self) -> bool {
        self.find_superiority(other).is_some()
    }

    /// Returns why this publisher should sign in place of `rival`, if it should. No two ranks have
    /// an advantage over each other.
    fn get_advantage(&self, rival: &Self) -> Option<Preemption> {
        // A failback is not worth the loss of an origin.
        self.find_superiority(rival).filter(|&reason| {
            reason != Preemption::Failback || self.origin_count >= rival.origin_count
        })
    }

    /// Returns the first criterion in which the ranks differ, if this one is the better in it.
    fn find_superiority(&self, rival: &Self) -> Option<Preemption> {
        let get_picture = |rank: &Self| (rank.layer_count > 0, !rank.is_picture_frozen);
        let get_quality =
            |rank: &Self| (!rank.is_input_faulty, !rank.lacks_origins, rank.layer_count);
        let is_content =
            |rank: &Self, other: &Self| rank.priority > 0 || rank.selection > other.selection;
        let get_preference = |rank: &Self| (rank.selection, rank.priority);
        // The rival may share this publisher's slow uplink, and still be adapting to it.
        let is_short = usize::from(self.layer_count) < LAYER_COUNT;
        let quality_reason = if is_short { Preemption::Failback } else { Preemption::Health };
        let criteria = [
            (get_picture(self).cmp(&get_picture(rival)), Preemption::Health),
            (is_content(self, rival).cmp(&is_content(rival, self)), Preemption::Slate),
            (get_quality(self).cmp(&get_quality(rival)), quality_reason),
            (get_preference(self).cmp(&get_preference(rival)), Preemption::Failback),
        ];
        let (order, reason) = criteria.into_iter().find(|(order, _)| order.is_ne())?;
        (order == Ordering::Greater).then_some(reason)
    }
}

/// Why a standby takes over from a live publisher, by increasing urgency.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Preemption {
    /// It is as healthy, and was selected or has a higher priority.
    Failback,
    /// The live publisher is a slate that the operator has not selected.
    Slate,
    /// It is healthier.
    Health,
    /// The operator has asked for it.
    Request,
}

/// Why a publisher refuses a request of the operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RequestError {
    /// The publisher has only just started.
    #[error("this publisher is still starting")]
    Joining,
    /// It reaches no origin.
    #[error("no origin answers this publisher")]
    Unreachable,
    /// Another publisher is live.
    #[error("this publisher stands by: send the request to the one that is live")]
    Standby,
    /// Its source yields no chunks.
    #[error("this publisher has no feed")]
    NoFeed,
    /// The live publisher would take the stream back.
    #[error("this publisher is less healthy than the live one: /health has the cause")]
    Unhealthy,
    /// The operator has selected another publisher since.
    #[error("a later request has selected another publisher")]
    Superseded,
    /// The broadcast is over.
    #[error("the broadcast has ended")]
    Ended,
    /// The peer is an origin or a viewer.
    #[error("this node is not a publisher")]
    NotPublisher,
}

/// One publisher's rank, and for how long it has exceeded that of the live publisher.
#[derive(Debug)]
pub struct Candidacy {
    source: SourceState,
    /// The origins in the descriptor.
    pub total_origin_count: usize,
    started_at: Instant,
    chunk_at: Option<Instant>,
    /// The layers that the uplink last delivered, and when that was measured.
    delivery: Option<(u8, Instant)>,
    pub selection: Selection,
    requested_at: Option<Instant>,
    /// The epochs that it has lost since its last stable one.
    loss_count: u32,
    /// The consecutive epochs that it has lost within [`FAILED_START_DURATION`].
    failed_start_count: u32,
    /// Since when it has outranked the live publisher without interruption, and why it does now.
    lead: Option<(Instant, Preemption)>,
}

impl Candidacy {
    /// Creates the state of a publisher that starts at `now`.
    pub fn new(now: Instant) -> Self {
        Self {
            source: SourceState::default(),
            total_origin_count: 0,
            started_at: now,
            chunk_at: None,
            delivery: None,
            selection: Selection::default(),
            requested_at: None,
            loss_count: 0,
            failed_start_count: 0,
            lead: None,
        }
    }

    /// Records the source's output for one chunk interval.
    pub fn record_source(&mut self, now: Instant, source: SourceState) {
        self.source = source;
        self.chunk_at = source.has_chunk.then_some(now).or(self.chunk_at);
    }

    /// Records that the uplink delivers `layer_count` layers.
    pub fn record_delivery(&mut self, now: Instant, layer_count: u8) {
        let previous = self.delivery.replace((layer_count, now));
        if previous.map_or(LAYER_COUNT as u8, |(count, _)| count) != layer_count {
            tracing::warn!(layer_count, "the number of layers that the uplink carries has changed");
        }
    }

    /// Records that another publisher has followed an epoch of this one that lasted for `duration`.
    pub fn record_loss(&mut self, duration: Duration) {
        let loss_count = if duration < STABLE_DURATION { self.loss_count + 1 } else { 1 };
        self.loss_count = loss_count.min(MAX_LOSS_COUNT + 1);
        self.failed_start_count = match duration < FAILED_START_DURATION {
            true => (self.failed_start_count + 1).min(MAX_LOSS_COUNT),
            false => 0,
        };
    }

    /// Returns whether the source delivers.
    pub fn has_feed(&self, now: Instant) -> bool {
        self.has_chunk_within(now, SOURCE_TIMEOUT)
    }

    /// Returns whether the source has yielded no chunk, and has had no time to.
    pub fn is_starting(&self, now: Instant) -> bool {
        self.chunk_at.is_none() && now - self.started_at < SOURCE_TIMEOUT
    }

    /// Returns whether publishers of a lower rank should wait for this one to start an epoch.
    pub fn is_ready(&self, now: Instant) -> bool {
        self.has_chunk_within(now, READINESS_TIMEOUT)
    }

    /// Returns the rank of this publisher, which `origin_count` origins answer.
    pub fn get_rank(&self, now: Instant, origin_count: usize) -> Rank {
        let lifetime = self.get_failback_delay() * SHORTAGE_DELAY_COUNT;
        let delivery = self.delivery.filter(|(_, measured_at)| now - *measured_at < lifetime);
        Rank {
            is_picture_frozen: self.source.is_picture_frozen,
            is_input_faulty: self.source.is_input_faulty,
            layer_count: delivery.map_or(LAYER_COUNT as u8, |(layer_count, _)| layer_count),
            selection: self.selection.get_own_number(),
            priority: self.source.priority,
            origin_count: origin_count.try_into().unwrap_or(u8::MAX),
            lacks_origins: origin_count < self.total_origin_count.div_ceil(2),
        }
    }

    /// Compares this publisher with the live `rivals`. Call it for each answer of an origin.
    pub fn compare_rivals(&mut self, now: Instant, origin_count: usize, rivals: &[Rank]) {
        let is_requested = self.selection.get_own_number() > 0
            && self.requested_at.is_some_and(|at| now - at < REQUEST_LIFETIME);
        let own = self.get_rank(now, origin_count);
        let own = if is_requested { Rank { origin_count: u8::MAX, ..own } } else { own };
        let is_steady = self.has_chunk_within(now, EPOCH_TIMEOUT);
        let advantages = rivals.iter().map(|rival| own.get_advantage(rival));
        let preemption = (advantages.min().flatten().filter(|_| is_steady))
            .map(|reason| if is_requested { Preemption::Request } else { reason });
        // A rival's brief fault must not cut the failback delay short.
        let since = self.lead.filter(|(_, reason)| Some(*reason) == preemption);
        self.lead = preemption.map(|reason| since.unwrap_or((now, reason)));
    }

    /// Returns why this publisher may take over from the live one, if it may.
    pub fn get_preemption(&self, now: Instant) -> Option<Preemption> {
        let (since, reason) = self.lead?;
        let delay = match reason {
            Preemption::Request => Duration::ZERO,
            Preemption::Health => HEALTH_DELAY,
            // A publisher whose chunks do not arrive must not interrupt the slate every second.
            Preemption::Slate => {
                (HEALTH_DELAY * (1 << self.failed_start_count)).min(MIN_FAILBACK_DELAY)
            }
            Preemption::Failback => self.get_failback_delay(),
        };
        (now - since >= delay).then_some(reason)
    }

    /// Makes this publisher the operator's choice, unless one of the live `rivals` would take the
    /// stream back. The operator may have repaired the uplink, so its last shortage is forgotten.
    pub fn select(
        &mut self,
        now: Instant,
        origin_count: usize,
        rivals: &[Rank],
        clock: &mut HybridClock,
    ) -> Result<(), RequestError> {
        if self.is_starting(now) {
            return Err(RequestError::Joining);
        }
        if !self.has_feed(now) {
            return Err(RequestError::NoFeed);
        }
        let own = Rank {
            layer_count: LAYER_COUNT as u8,
            selection: u64::MAX,
            origin_count: u8::MAX,
            ..self.get_rank(now, origin_count)
        };
        if rivals.iter().any(|rival| own.get_advantage(rival).is_none()) {
            return Err(RequestError::Unhealthy);
        }
        self.delivery.take_if(|_| !rivals.is_empty());
        self.selection.record_request(now, clock);
        self.requested_at = Some(now);
        Ok(())
    }

    fn has_chunk_within(&self, now: Instant, max_age: Duration) -> bool {
        self.chunk_at.is_some_and(|chunk_at| now - chunk_at < max_age)
    }

    fn get_failback_delay(&self) -> Duration {
        MIN_FAILBACK_DELAY * (1 << self.loss_count.saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CHUNK_DURATION;

    const SOURCE: SourceState = SourceState {
        buffered_duration: Duration::ZERO,
        has_chunk: true,
        is_picture_frozen: false,
        is_input_faulty: false,
        priority: 2,
    };
    const EQUAL: Rank = Rank {
        is_picture_frozen: false,
        is_input_faulty: false,
        layer_count: 5,
        selection: 0,
        priority: 2,
        origin_count: 2,
        lacks_origins: false,
    };
    const BACKUP: Rank = Rank { priority: 1, ..EQUAL };

    /// Returns after how many seconds, of at most 1,000, `candidacy` takes over from `rival`.
    fn measure_delay_s(candidacy: &mut Candidacy, source: SourceState, rival: Rank) -> Option<u64> {
        candidacy.compare_rivals(Instant::ZERO, 2, &[]);
        let mut times = (0..5_000).map(|index| Instant::ZERO + CHUNK_DURATION * index);
        let preempted_at = times.find(|&now| {
            candidacy.record_source(now, source);
            candidacy.compare_rivals(now, 2, &[rival]);
            candidacy.get_preemption(now).is_some()
        });
        preempted_at.map(|at| at.as_micros() / 1_000_000)
    }

    #[test]
    fn health_counts_before_selection_and_selection_before_priority() {
        let frozen = SourceState { is_picture_frozen: true, ..SOURCE };
        let slate = SourceState { priority: 0, ..SOURCE };
        for (source, rival, expected_s) in [
            (slate, Rank { layer_count: 1, is_input_faulty: true, ..EQUAL }, None),
            (slate, Rank { is_picture_frozen: true, ..EQUAL }, Some(1)),
            (
                SourceState { is_input_faulty: true, ..SOURCE },
                Rank { priority: 0, ..EQUAL },
                Some(1),
            ),
            (SOURCE, Rank { priority: 0, origin_count: 3, ..EQUAL }, Some(1)),
            (SOURCE, Rank { priority: 0, selection: 1, ..EQUAL }, None),
            (SOURCE, Rank { is_input_faulty: true, ..EQUAL }, Some(1)),
            (SOURCE, EQUAL, None),
            (SOURCE, BACKUP, Some(10)),
            (SOURCE, Rank { origin_count: 3, ..BACKUP }, None),
            (SOURCE, Rank { selection: 1, ..BACKUP }, None),
            (SOURCE, Rank { is_picture_frozen: true, selection: 1, priority: 9, ..EQUAL }, Some(1)),
            (SOURCE, Rank { layer_count: 4, ..EQUAL }, Some(1)),
            (frozen, Rank { layer_count: 1, ..BACKUP }, None),
            (frozen, Rank { layer_count: 0, ..EQUAL }, Some(1)),
            (frozen, Rank { is_picture_frozen: true, ..EQUAL }, None),
            (SourceState { has_chunk: false, ..SOURCE }, Rank { layer_count: 0, ..BACKUP }, None),
        ] {
            let delay_s = measure_delay_s(&mut Candidacy::new(Instant::ZERO), source, rival);
            assert_eq!(delay_s, expected_s, "{source:?} against {rival:?}");
        }
    }

    #[test]
    fn failback_delay_doubles_with_each_loss_until_an_epoch_is_stable() {
        let mut candidacy = Candidacy::new(Instant::ZERO);
        let delays_s = [5, 5, 5, 5, 5, 5, 5, 600].map(|duration_s| {
            candidacy.record_loss(Duration::from_secs(duration_s));
            measure_delay_s(&mut candidacy, SOURCE, BACKUP).unwrap()
        });
        assert_eq!(delays_s, [10, 20, 40, 80, 160, 320, 320, 10]);
    }

    #[test]
    fn standby_assumes_its_last_shortage_for_a_minute() {
        let mut candidacy = Candidacy::new(Instant::ZERO);
        candidacy.record_delivery(Instant::ZERO, 2);
        let rival = Rank { layer_count: 2, ..EQUAL };
        assert_eq!(measure_delay_s(&mut candidacy, SOURCE, rival), Some(61));
    }

    #[test]
    fn selection_applies_at_once_unless_the_rival_is_healthier() {
        let (mut candidacy, rival) =
            (Candidacy::new(Instant::ZERO), Rank { selection: 7, ..EQUAL });
        let clock = &mut HybridClock::new(0);
        candidacy.selection.record_answer(Instant::ZERO, rival.selection, clock);
        assert_eq!(candidacy.select(Instant::ZERO, 2, &[], clock), Err(RequestError::Joining));
        assert_eq!(
            candidacy.select(Instant::ZERO + SOURCE_TIMEOUT, 2, &[], clock),
            Err(RequestError::NoFeed)
        );
        candidacy.record_source(Instant::ZERO, SourceState { is_picture_frozen: true, ..SOURCE });
        assert_eq!(
            candidacy.select(Instant::ZERO, 2, &[rival], clock),
            Err(RequestError::Unhealthy)
        );
        candidacy.record_source(Instant::ZERO, SOURCE);
        candidacy.compare_rivals(Instant::ZERO, 2, &[rival]);
        assert_eq!(candidacy.select(Instant::ZERO, 2, &[rival], clock), Ok(()));
        assert_eq!(measure_delay_s(&mut candidacy, SOURCE, rival), Some(0));
    }
}
