//! An origin's choice of publisher, and its part in the end of a broadcast.

use std::collections::BTreeSet;

use super::candidate_table::CandidateTable;
use super::end::EndTable;
use super::mesh_table::MeshTable;
use super::ownership::OwnerRecord;
use super::status::{MAX_ROUND_TRIP, get_earliest_send_time};
use super::{
    EPOCH_TIMEOUT, EndLedger, EndReport, EndState, EpochState, FeedAnswer, FeedStatus, MeshReport,
    OriginFeedState, OriginFlags, OriginId, OtherPublishers, OwnerReport, Participation, Pong,
    Rank, SignerRank, SplitReport,
};
use crate::clock::{ClockReport, MAX_AGREEING_STEP};
use crate::session::{PublicKey, SessionId};
use crate::stream::{Epoch, get_chunk_at};
use crate::{Duration, FeedSummary, Instant, StreamClock};

/// Blocks that complete no base layer keep an epoch live for this long. A publisher whose uplink has
/// slowed down needs most of it to notice, and a standby may share that uplink.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A new timeline is settled once an origin has carried this many of its chunks. Viewers ping an
/// origin more often, and with the default playout delay none has played a chunk before.
const SETTLING_CHUNK_COUNT: u32 = 14;

/// Follows one publisher until its epoch falls silent, a better live epoch or a senior timeline
/// appears, or its broadcast ends.
#[derive(Debug, Default)]
pub struct PublisherSelector {
    followed: Option<FollowedEpoch>,
    takeover_count: u64,
    candidates: CandidateTable,
    owner: OwnerRecord,
    /// The origins of the descriptor.
    pub(crate) origin_ids: BTreeSet<OriginId>,
    mesh: MeshTable,
    /// The wall clock in the latest status.
    publisher_unix_time: Duration,
    ends: EndLedger,
    reported_broadcast: ReportedBroadcast,
}

/// The epoch that was followed last. It outlives the session of its publisher.
#[derive(Debug)]
struct FollowedEpoch {
    epoch: Epoch,
    id: Option<SessionId>,
    /// The publisher's latest status, and when it arrived.
    status: FeedStatus,
    status_at: Instant,
    /// Whether an end applies to the publisher.
    is_ending: bool,
    /// The chunk that was being published when the session was first followed.
    first_chunk: u32,
    newest_chunk: u32,
    /// The chunks of the same timeline that the origin has carried in the preceding epochs.
    earlier_chunk_count: u32,
    /// When `newest_chunk` arrived, or the epoch was first followed.
    fed_at: Instant,
    /// The same for any block of a later chunk.
    block_at: Instant,
}

/// What the statuses since the latest end say about a broadcast that the origin does not follow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum ReportedBroadcast {
    #[default]
    Unknown,
    /// A publisher of an ended broadcast has reported.
    Ended,
    /// A later broadcast has begun.
    Running,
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
        self.followed.as_ref().is_some_and(|own| {
            // The buffered input may arrive after an outage that has closed the broadcast.
            let signed_chunk = match own.status.participation {
                Participation::Ending(end) if self.ends.has_end(now, end.number) => end.last_chunk,
                _ => 0,
            };
            own.id == Some(id)
                && (!self.is_excluded(now, &own.status, own.is_ending)
                    || chunk <= own.newest_chunk.max(signed_chunk))
        })
    }

    /// Returns whether the origin has followed the session `id` since before `chunk`.
    pub fn is_expected(&self, id: SessionId, chunk: u32) -> bool {
        self.followed.as_ref().is_some_and(|own| own.id == Some(id) && chunk > own.first_chunk)
    }

    /// Returns whether the followed publisher signs or has signed its buffered input, by its own
    /// word, whether or not chunks arrive.
    pub fn is_signing(&self, now: Instant) -> bool {
        self.followed.as_ref().is_some_and(|own| {
            (own.status.epoch == Some((own.epoch, EpochState::Live))
                || matches!(own.status.participation, Participation::Ending(_)))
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
        self.publisher_unix_time = status.unix_time;
        self.candidates.record_selection(status.max_selection);
        let sent_at = status.echo.map(|echo| get_earliest_send_time(now, echo));
        if let Some(sent_at) = sent_at {
            self.merge_ends(now, sent_at, &status.ends, clock);
            if let Participation::Ending(end) = status.participation {
                let delivery_delay = end.age.unwrap_or_default() + (now - sent_at);
                let unix_time = end.unix_time.max(self.ends.own_unix_time - delivery_delay);
                let end = EndReport { delivery_delay, unix_time, ..end };
                self.merge_ends(now, sent_at, &[end], clock);
                if let Some(followed) = self.followed.as_mut().filter(|own| own.id == Some(id)) {
                    followed.status.participation = status.participation;
                }
            }
            if now - sent_at < MAX_ROUND_TRIP {
                let is_ending = self.is_end_applicable(now, status, now);
                self.select_epoch(now, sent_at, id, (status, is_ending), clock);
                self.record_publisher(now, id, status, is_ending);
            }
        }
        let mesh_evidence = self.mesh.list_evidence(now, status.get_epoch());
        let mut origins = self.owner.complete_evidence(now, &self.origin_ids, mesh_evidence);
        origins.retain(|evidence| !status.origins.contains(&evidence.id));
        let followed = self.followed.as_ref();
        let signer = followed.filter(|own| !own.is_ending);
        let is_any_running = self.candidates.iter_others(now, id).next().is_some();
        let other_publishers = match self.owner.get_other_feed_age(now, status) {
            Some(age) => OtherPublishers::Signed { age, is_any_running },
            None if is_any_running => OtherPublishers::Running,
            None => OtherPublishers::None,
        };
        FeedAnswer {
            sent_at: now - Instant::ZERO,
            echo: status.sent_at,
            clock: clock.get_report(now),
            audience_time: None,
            epoch: self.get_epoch_state(now, clock),
            rank: followed.map_or_else(Rank::default, |own| own.status.rank),
            is_epoch_ending: followed.is_some_and(|own| own.is_ending),
            layer_kbps: None,
            standby_rank: self.candidates.find_best_rank(now, id),
            has_other_signer: (self.candidates.iter_others(now, id))
                .any(|other| signer.is_some_and(|own| own.id == Some(other))),
            is_restarted_signer: signer
                .is_some_and(|own| status.is_restart_of(&own.status, now - own.status_at)),
            other_publishers,
            split: SplitReport {
                origin_id: OriginId::default(),
                origins,
                remote_signer: self.mesh.find_signer(now, status.get_epoch()),
            },
            max_selection: self.candidates.get_max_selection(),
            ends: self.ends.list_reports(now),
            end_state: match status.participation {
                Participation::Active => EndState::None,
                _ if sent_at.is_none() => EndState::Pending,
                _ if self.ends.is_stored() => EndState::Confirmed,
                _ => EndState::Received,
            },
            complete_layer_count: None,
            received_block_bytes: 0,
            flags: OriginFlags::default(),
        }
    }

    /// Handles the `pong` of the origin with `key`.
    pub fn handle_pong(
        &mut self,
        now: Instant,
        key: PublicKey,
        pong: Pong,
        clock: &mut StreamClock,
    ) {
        let ends: Vec<_> = pong.ends.iter().map(|(end, _)| *end).collect();
        self.merge_ends(now, get_earliest_send_time(now, pong.ping_sent_at), &ends, clock);
        // An origin that lacks an end may still follow a publisher of the previous broadcast.
        if let Some(signer) = pong.signer
            && self.list_unknown_ends(now, &ends, now).is_empty()
        {
            self.owner.record_remote_signer(signer);
            self.reported_broadcast = ReportedBroadcast::Running;
        }
        self.mesh.record_pong(key, pong);
    }

    /// Returns what the other origins and the followed publisher have last reported.
    pub fn build_mesh_report(&self, now: Instant, udp_silence: Duration) -> MeshReport {
        let rank = self.followed.as_ref().map(|own| own.status.rank);
        MeshReport {
            fed_origin_count: rank.map_or(0, |rank| rank.origin_count.into()),
            origins: self.mesh.list_origin_reports(now),
            udp_silence,
        }
    }

    /// Returns the other origins' feed states, for an origin that has stalled at `newest_chunk`.
    pub fn list_other_feeds(&self, now: Instant, newest_chunk: u32) -> Vec<OriginFeedState> {
        self.mesh.list_feed_states(now, newest_chunk)
    }

    /// Records that the session with the origin `key` has ended.
    pub fn remove_origin(&mut self, now: Instant, key: PublicKey) {
        self.mesh.remove_session(now, key);
    }

    /// Returns the followed publisher, if it is live and its broadcast continues.
    pub fn get_live_signer(&self, now: Instant, clock: &StreamClock) -> Option<SignerRank> {
        let (epoch, state) = self.get_epoch_state(now, clock)?;
        let own =
            self.followed.as_ref().filter(|own| state == EpochState::Live && !own.is_ending)?;
        Some(SignerRank {
            is_owner: own.status.owner == OwnerReport::Owner,
            priority: own.status.rank.priority,
            epoch,
        })
    }

    /// Merges the `ends` that a publisher or another origin reported no earlier than `sent_at`.
    fn merge_ends(
        &mut self,
        now: Instant,
        sent_at: Instant,
        ends: &[EndReport],
        clock: &mut StreamClock,
    ) {
        if self.ends.merge_reports(now, sent_at, ends) {
            // A clock that is before an end has missed a pause. It would date the processes of the
            // next broadcast before that end.
            if clock.get_report(now).is_some_and(|own| self.ends.is_ahead_of(&own)) {
                clock.discard_timeline();
            }
            self.reported_broadcast = ReportedBroadcast::Unknown;
            self.owner = OwnerRecord::default();
            self.mesh.clear_signers();
            self.followed = self.followed.take().map(|own| FollowedEpoch {
                is_ending: self.is_end_applicable(now, &own.status, own.status_at),
                ..own
            });
        }
    }

    /// Returns the origin's ends.
    pub fn get_end_ledger_mut(&mut self) -> &mut EndLedger {
        &mut self.ends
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
            if followed.is_on(clock) && followed.count_timeline_chunks() >= SETTLING_CHUNK_COUNT {
                clock.settle_timeline();
            }
            self.record_buffered_chunk(now, false);
        }
    }

    /// Records that the followed publisher has delivered a segment of its signed last `chunk`.
    pub fn record_last_chunk(&mut self, now: Instant, chunk: u32) {
        if let Some(followed) = &mut self.followed {
            followed.newest_chunk = followed.newest_chunk.max(chunk);
        }
        self.record_buffered_chunk(now, true);
    }

    /// Returns the ends for a viewer, each with whether its chunks have stopped arriving.
    pub fn list_ends(&self, now: Instant) -> Vec<(EndReport, bool)> {
        let ends = self.ends.list_reports(now);
        let complete_end = |end: EndReport| {
            let followed = self.followed.as_ref();
            let followed = followed.filter(|own| Some(own.epoch.timeline) == end.timeline);
            let (last_chunk, max_last_chunk) = match followed {
                // A standby may have continued the broadcast until the end arrived.
                Some(own) if own.is_ending && !own.is_later_broadcast(&end, &ends) => {
                    (end.last_chunk.max(own.newest_chunk), end.max_last_chunk)
                }
                // The next broadcast may have replaced buffered input that never arrived.
                Some(own) => (end.last_chunk.min(own.first_chunk.saturating_sub(1)), None),
                None => (end.last_chunk, end.max_last_chunk),
            };
            // The other servers' wall clocks show a pause of this origin's host.
            let own_times = [self.ends.own_unix_time, self.publisher_unix_time];
            let unix_time = self.mesh.get_median_unix_time(now, own_times);
            let end =
                EndReport { last_chunk, max_last_chunk, ..end }.discard_disputed_age(unix_time);
            (end, !self.ends.is_open(now, end.number))
        };
        ends.iter().copied().map(complete_end).collect()
    }

    /// Returns whether a broadcast has ended, and no other has started.
    pub fn has_ended(&self, now: Instant) -> bool {
        match (&self.followed, self.reported_broadcast) {
            (_, ReportedBroadcast::Running) | (None, ReportedBroadcast::Unknown) => false,
            (None, ReportedBroadcast::Ended) => self.ends.get_open_number(now).is_none(),
            (Some(own), _) => self.is_excluded(now, &own.status, own.is_ending),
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
        self.candidates.remove_session(id);
        self.owner.remove_session(id);
        if let Some(followed) = &mut self.followed {
            followed.id.take_if(|publisher| *publisher == id);
        }
    }

    fn record_buffered_chunk(&mut self, now: Instant, is_last: bool) {
        let followed = self.followed.as_ref().filter(|own| own.is_ending);
        if followed.is_some_and(|own| !self.is_excluded(now, &own.status, true)) {
            self.ends.record_chunk(now, is_last);
        }
    }

    fn record_publisher(
        &mut self,
        now: Instant,
        id: SessionId,
        status: &FeedStatus,
        is_ending: bool,
    ) {
        if is_ending {
            self.reported_broadcast = self.reported_broadcast.max(ReportedBroadcast::Ended);
            return self.candidates.remove_session(id);
        }
        // A standby that lacks an end may have seen an epoch of the previous broadcast.
        if status.has_begun
            && (status.epoch.is_some() || self.list_unknown_ends(now, &status.ends, now).is_empty())
        {
            self.reported_broadcast = ReportedBroadcast::Running;
        }
        let is_followed = self.get_publisher() == Some(id);
        self.owner.record_status(now, id, status, is_followed, &self.origin_ids);
        // Nobody waits for a publisher that signs, and whose chunks do not arrive.
        let is_signing = is_followed && self.is_signing(now);
        self.candidates.record_status(now, id, status, status.is_ready && !is_signing);
    }

    fn select_epoch(
        &mut self,
        now: Instant,
        sent_at: Instant,
        id: SessionId,
        (status, is_ending): (&FeedStatus, bool),
        clock: &mut StreamClock,
    ) {
        let Some(report) = status.clock.filter(|own| !self.ends.is_ahead_of(own)) else { return };
        let is_excluded = self.is_excluded(now, status, is_ending);
        // The timeline of an ended broadcast replaces no other.
        let has_ended_feed =
            |own: ClockReport| own.timeline != report.timeline && self.ends.has_ended_feed(&own);
        if !is_excluded
            && report.feed_age < EPOCH_TIMEOUT
            && clock.get_report(now).is_some_and(has_ended_feed)
        {
            clock.mark_stopped(now);
        }
        if !is_excluded || clock.get_timeline().is_none() {
            clock.adopt_preferred_timeline(now, sent_at, now, &report);
        }
        let Some((epoch, state)) = status.epoch else { return };
        let is_eligible = state != EpochState::Silent
            && !is_excluded
            && !clock.get_report(now).is_some_and(|own| own.is_senior_to(&report))
            && !clock
                .get_report(sent_at)
                .is_some_and(|own| own.is_ahead_of(&report, MAX_AGREEING_STEP));
        let first_chunk = get_chunk_at(report.stream_time);
        let previous = self.get_epoch_state(now, clock);
        let is_preferred = previous.is_none_or(|(_, own_state)| own_state != EpochState::Live)
            || self.is_preferred_to_followed(epoch, status);
        if let Some(followed) = self.followed.as_mut().filter(|own| own.epoch == epoch) {
            if is_ending && !followed.is_ending {
                self.reported_broadcast = ReportedBroadcast::Unknown;
            }
            (followed.status, followed.status_at, followed.is_ending) =
                (status.clone(), now, is_ending);
            if followed.id.replace(id) != Some(id) {
                followed.first_chunk = first_chunk;
            }
        } else if is_eligible && is_preferred {
            let is_takeover = previous.is_some_and(|(_, own_state)| own_state != EpochState::Ended);
            self.takeover_count += u64::from(is_takeover);
            let earlier = self.followed.as_ref().filter(|own| own.epoch.timeline == epoch.timeline);
            self.followed = Some(FollowedEpoch {
                earlier_chunk_count: earlier.map_or(0, FollowedEpoch::count_timeline_chunks),
                epoch,
                id: Some(id),
                status: status.clone(),
                status_at: now,
                is_ending,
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

    /// Returns whether the live `epoch` of the publisher with `status` replaces the followed, live one.
    /// A publisher that returns from an outage is followed nowhere, and waits for its failback.
    fn is_preferred_to_followed(&self, epoch: Epoch, status: &FeedStatus) -> bool {
        let Some(own) = &self.followed else { return true };
        let max_selection = self.candidates.get_max_selection();
        let [own_rank, rank] =
            [own.status.rank, status.rank].map(|rank| rank.expire_selection(max_selection));
        let is_own_signing = own.status.epoch == Some((own.epoch, EpochState::Live));
        match epoch > own.epoch {
            true => !(is_own_signing && own_rank.is_above(&rank)),
            false => {
                status.is_followed
                    && (rank.is_above(&own_rank) || !(is_own_signing || own.is_ending))
            }
        }
    }

    /// Returns the ends that will be new to the node whose `ends` arrived at `received_at`.
    fn list_unknown_ends(
        &self,
        now: Instant,
        ends: &[EndReport],
        received_at: Instant,
    ) -> Vec<EndReport> {
        EndTable::from_reports(received_at, ends).merge_reports(
            now,
            now,
            &self.ends.list_reports(now),
        )
    }

    /// Returns whether an end applies to that publisher, as it will find itself from an answer.
    fn is_end_applicable(&self, now: Instant, status: &FeedStatus, status_at: Instant) -> bool {
        let uptime = status.uptime + (now - status_at);
        status.participation != Participation::Active
            || (self.list_unknown_ends(now, &status.ends, status_at).iter())
                .any(|end| status.start.is_before(uptime, &end.raise_age(status.unix_time)))
    }

    /// Returns whether the publisher with `status` may deliver no further chunk. If an end applies
    /// to it, only the one that made the end may, until the broadcast is closed.
    fn is_excluded(&self, now: Instant, status: &FeedStatus, is_ending: bool) -> bool {
        match status.participation {
            Participation::Ending(end) => !self.ends.is_open(now, end.number),
            Participation::Active | Participation::Ended => is_ending,
        }
    }

    fn get_epoch_state(&self, now: Instant, clock: &StreamClock) -> Option<(Epoch, EpochState)> {
        let followed = self.followed.as_ref()?;
        let state = match self.is_excluded(now, &followed.status, followed.is_ending) {
            true => EpochState::Ended,
            false if followed.is_on(clock) && followed.is_fed(now) => EpochState::Live,
            false => EpochState::Silent,
        };
        Some((followed.epoch, state))
    }
}

impl FollowedEpoch {
    fn count_timeline_chunks(&self) -> u32 {
        self.earlier_chunk_count.saturating_add(self.newest_chunk.saturating_sub(self.first_chunk))
    }

    fn is_fed(&self, now: Instant) -> bool {
        now - self.block_at < EPOCH_TIMEOUT && now - self.fed_at < CONGESTION_TIMEOUT
    }

    /// Returns whether the publisher started after `end`, and before another of `ends`.
    fn is_later_broadcast(&self, end: &EndReport, ends: &[EndReport]) -> bool {
        let is_before = |end| self.status.start.is_before(self.status.uptime, end);
        !is_before(end) && ends.iter().any(is_before)
    }

    fn is_on(&self, clock: &StreamClock) -> bool {
        clock.get_timeline() == Some(self.epoch.timeline)
    }
}
