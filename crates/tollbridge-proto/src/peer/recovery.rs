//! Gets missing blocks and segments: from the parent, then from any neighbour that holds them.
//!
//! The receiver drives all catching up, a few segments at a time, so that a join or a parent
//! change cannot flood its downlink.

use super::Peer;
use super::discovery::MIN_SUPPLIER_SPARE_KBPS;
use super::dispatch::IDLE_TIMEOUT;
use crate::membership::{Neighbour, NeighbourKind};
use crate::relay::Repair;
use crate::session::SessionId;
use crate::stream::{get_chunk_at, get_chunk_time};
use crate::wire::{Message, StripeSet};
use crate::{CHUNK_DURATION, Duration, Instant, Suite};

/// Silence inside a segment after which its tail counts as lost.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(160);
/// Time that one source gets to complete a segment, its repairs included.
const SEGMENT_TIMEOUT: Duration = Duration::from_millis(1_000);
/// Time for the answer to a request, beyond the queueing delay of this peer's own link.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
/// Interval between the checks whether a late answer can still be waiting on a thin downlink.
const QUEUED_ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(60);
/// Without a base segment for this long, a viewer turns to its other neighbours.
const BASE_STALL_LIMIT: Duration = Duration::from_millis(500);
/// A base segment counts as omitted once the parent has delivered one this many chunks newer.
const OMISSION_CHUNK_COUNT: u32 = 3;
/// A neighbour that has sent nothing for this long is unlikely to answer.
const LIVENESS_LIMIT: Duration = Duration::from_millis(400);
/// Whole segments of one stripe that may be requested at once.
const STRIPE_FETCH_LIMIT: usize = 2;
/// Whole segments of all stripes that may be requested at once, on a downlink with room.
const FETCH_LIMIT: usize = 6;
/// Without a working parent, a segment is expected after the stripe's lag, but at most this long.
const MAX_EXPECTED_LAG: Duration = Duration::from_millis(600);
/// Neighbours replace a parent for this long at most. Then the viewer has to be admitted.
const NEIGHBOUR_REPAIR_DURATION: Duration = Duration::from_secs(4);
/// Requests for one enhancement segment to neighbours other than the parent.
const NEIGHBOUR_ATTEMPT_COUNT: u8 = 8;
/// A neighbour with a greater budget is a preferred source of base segments, even when it is full.
const LARGE_BUDGET_KBPS: u32 = 2_000;
/// An origin that declines a request gets no other for this long. When a large subtree stalls, the
/// answers to immediate retries would take the uplink that its relays need.
const ORIGIN_DECLINE_BACKOFF: Duration = Duration::from_millis(600);

impl<S: Suite> Peer<S> {
    /// Arms the timer that requests the rest of a segment of which `id` has just sent a block.
    pub(super) fn track_partial_segment(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        chunk: u32,
        is_last_block: bool,
    ) {
        if self.subscriptions[stripe].get_parent_id() == Some(id)
            && self.is_segment_omitted(now, stripe, chunk)
        {
            return;
        }
        let max_duration = SEGMENT_TIMEOUT + self.get_own_queue_delay() * 2;
        if let Some(repair) = self.repairs.track_segment(now, stripe, chunk) {
            // A source that sends one block now and then must not postpone the repair for ever.
            if repair.record_block(now, id) > max_duration {
                return;
            }
            repair.set_source(now, Some(id));
            repair.has_progress = true;
            repair.deadline = if is_last_block { now } else { now + BLOCK_TIMEOUT };
        }
    }

    /// Returns the stripes whose every segment this peer needs.
    pub(super) fn get_needed_stripes(&self) -> StripeSet {
        match self.layout {
            Some(layout) if self.is_origin() => StripeSet::from_count(layout.get_stripe_count()),
            _ => self.get_playing_stripes() | self.supply.auction.get_relayed_stripes(),
        }
    }

    /// Returns the newest chunk whose playout is so close that any source will do.
    pub(super) fn get_last_urgent_chunk(&self, stream_time: Duration) -> u32 {
        get_chunk_at(stream_time - self.config.descriptor.playout_delay * 2 / 3)
    }

    /// Returns the oldest chunk for which an answer can pass this peer's own queues before playout.
    /// Asking for an older one would only keep those queues full.
    fn get_first_repairable_chunk(&self) -> u32 {
        let delay = self.get_own_queue_delay().as_micros() / CHUNK_DURATION.as_micros();
        self.first_useful_chunk + delay as u32 + u32::from(delay > 0)
    }

    /// Sends the waiting requests for the base layer again, because an origin has just answered.
    pub(super) fn retry_base_requests(&mut self, now: Instant) {
        if self.is_base_stalled(now, 0) {
            let is_origin = |id: SessionId| self.neighbours[id].kind == NeighbourKind::Origin;
            self.repairs.expire_requests(now, |repair| {
                repair.stripe == 0 && !repair.source.is_some_and(is_origin)
            });
        }
    }

    fn is_base_stalled(&self, now: Instant, stripe: usize) -> bool {
        self.get_layer(stripe) == 0
            && now - self.subscriptions[stripe].verified_at > BASE_STALL_LIMIT
            && !self.is_downlink_busy(now)
    }

    /// Returns whether the parent should have pushed this base segment, and has completed newer
    /// ones in its place although this viewer's downlink has room.
    fn is_segment_omitted(&self, now: Instant, stripe: usize, chunk: u32) -> bool {
        self.subscriptions[stripe].parent.as_ref().is_some_and(|parent| {
            parent.delivered_chunk.saturating_sub(chunk) >= OMISSION_CHUNK_COUNT
                && self.is_viewer()
                && self.get_layer(stripe) == 0
                && chunk >= self.get_live_chunk(parent.attached_at)
                && !self.is_downlink_busy(now)
                && !self.are_answers_queued(now)
        })
    }

    /// Starts requests for segments that should have arrived.
    pub(super) fn find_missing_segments(&mut self, now: Instant) {
        let Some(stream_time) = self.clock.get_time(now).filter(|_| !self.is_publisher()) else {
            return;
        };
        let is_congested = self.is_downlink_busy(now);
        let first_repairable_chunk = self.get_first_repairable_chunk();
        let last_urgent_chunk = self.get_last_urgent_chunk(stream_time);
        let mut fetch_count = self.repairs.iter_repairs().filter(|r| r.is_fetching).count();
        // The fewer layers a congested downlink carries, the less room a release has made in it.
        let fetch_limit = if is_congested { self.target.playing_count.max(1) } else { FETCH_LIMIT };
        let expects_chunks = !self.origins.is_feed_stalled && self.is_viewer();
        for stripe in self.get_needed_stripes().iter() {
            let is_stalled = expects_chunks && self.is_base_stalled(now, stripe);
            let subscription = &mut self.subscriptions[stripe];
            let first = &mut subscription.first_missing_chunk;
            *first = (*first).max(first_repairable_chunk);
            while self.store.has_segment(*first, stripe) {
                *first += 1;
            }
            let mut last = subscription.available_chunk.min(get_chunk_at(stream_time));
            // Behind a full downlink queue, a segment that is late is not yet lost.
            if expects_chunks && !is_congested {
                last = last.max(last_urgent_chunk);
            }
            // Until it has a new parent, a viewer pulls the stripe from any neighbour that holds it.
            let has_lost_parent =
                subscription.had_parent && subscription.get_working_parent().is_none();
            if is_stalled || (has_lost_parent && expects_chunks && !is_congested) {
                let expected_lag = subscription.lag.min(MAX_EXPECTED_LAG);
                last = last.max(get_chunk_at(stream_time - expected_lag - BASE_STALL_LIMIT / 2));
            }
            let mut stripe_fetch_count = 0;
            for chunk in subscription.first_missing_chunk..=last {
                if let Some(repair) = self.repairs.get_repair(stripe, chunk) {
                    stripe_fetch_count += usize::from(repair.is_fetching);
                } else if !self.store.has_segment(chunk, stripe) {
                    let has_room =
                        fetch_count < fetch_limit || (stripe == 0 && stripe_fetch_count == 0);
                    if !has_room || stripe_fetch_count >= STRIPE_FETCH_LIMIT {
                        break;
                    }
                    if let Some(repair) = self.repairs.track_segment(now, stripe, chunk) {
                        repair.is_fetching = true;
                    }
                    stripe_fetch_count += 1;
                    fetch_count += 1;
                }
            }
        }
    }

    pub(super) fn send_due_requests(&mut self, now: Instant) {
        while let Some(mut repair) = self.repairs.pop_due_repair(now) {
            if repair.chunk < self.get_first_repairable_chunk()
                || !self.get_needed_stripes().contains(repair.stripe)
            {
                continue;
            }
            if let Some(delay) = self.get_request_delay(now, &repair) {
                repair.deadline = now + delay;
                self.repairs.restore_repair(repair);
                continue;
            }
            if let Some(source) = repair.source.filter(|_| !repair.has_progress) {
                repair.record_failure(source);
            }
            let source = self.select_source(now, &repair);
            repair.set_source(now, source);
            let has_progress = std::mem::take(&mut repair.has_progress);
            repair.is_fetching = false;
            repair.deadline = now + REQUEST_TIMEOUT / 2;
            match repair.source {
                Some(id) => self.send_request(now, id, &mut repair, has_progress),
                None => repair.failed_sources.clear(),
            }
            self.repairs.restore_repair(repair);
        }
    }

    /// Returns the time until `repair` is considered again, if no request is to leave now.
    fn get_request_delay(&self, now: Instant, repair: &Repair) -> Option<Duration> {
        if self.is_repair_deferred(now, repair.stripe) {
            return Some(REQUEST_TIMEOUT / 2);
        }
        let is_unanswered = repair.source.is_some()
            && !repair.has_progress
            && now - repair.source_changed_at < SEGMENT_TIMEOUT;
        (is_unanswered && self.are_answers_queued(now)).then_some(QUEUED_ANSWER_POLL_INTERVAL)
    }

    /// On a congested downlink, the top layer's repairs wait for those of the layers below it.
    fn is_repair_deferred(&self, now: Instant, stripe: usize) -> bool {
        let layer = self.get_layer(stripe);
        let is_lower =
            |repair: &Repair| !repair.has_progress && self.get_layer(repair.stripe) < layer;
        layer + 1 >= self.target.playing_count
            && self.is_downlink_busy(now)
            && self.repairs.iter_repairs().any(is_lower)
    }

    fn send_request(
        &mut self,
        now: Instant,
        id: SessionId,
        repair: &mut Repair,
        has_progress: bool,
    ) {
        let Repair { stripe, chunk, .. } = *repair;
        let missing = self.store.get_missing_blocks(chunk, stripe, id.get_index() as u32);
        let blocks = missing.map_or(0, |missing| missing.mask);
        repair.is_fetching = blocks == 0;
        if has_progress || self.is_downlink_busy(now) {
            let (is_base, is_congested) = (self.get_layer(stripe) == 0, self.is_downlink_busy(now));
            self.loss_meter.record_lost_blocks(is_base, blocks.count_ones(), is_congested);
        }
        let is_parent = self.neighbours[id].subscribed.contains(stripe);
        tracing::debug!(stripe, chunk, blocks, source = ?self.get_address(id), is_parent, "request");
        repair.was_fetched |= repair.is_fetching;
        repair.non_parent_request_count =
            repair.non_parent_request_count.saturating_add(u8::from(!is_parent));
        repair.deadline = now + REQUEST_TIMEOUT + self.get_own_queue_delay();
        self.neighbours[id].keep_session_until(now + IDLE_TIMEOUT);
        self.neighbours.send_message(
            now,
            id,
            &Message::Request { stripe: stripe as u8, chunk, blocks },
        );
    }

    /// Returns whom to ask next for a segment.
    fn select_source(&mut self, now: Instant, repair: &Repair) -> Option<SessionId> {
        let stripe = repair.stripe;
        let is_untried = |id: &SessionId| !repair.failed_sources.contains(id);
        let subscription = &self.subscriptions[stripe];
        let parent = subscription.get_working_parent().map(|parent| parent.id);
        let holder = parent.filter(|_| repair.chunk <= subscription.available_chunk);
        let sender = repair.source.filter(|_| repair.has_progress);
        if let Some(id) = sender.or(holder.filter(is_untried)) {
            return Some(id);
        }
        let stream_time = self.clock.get_time(now)?;
        let is_urgent = parent.is_none()
            || repair.chunk <= self.get_last_urgent_chunk(stream_time)
            || self.is_base_stalled(now, stripe)
            || self.is_segment_omitted(now, stripe, repair.chunk);
        let is_base = self.get_layer(stripe) == 0;
        let is_eligible = subscription.had_parent
            && !self.target.is_base_refused
            && subscription
                .searching_since
                .is_none_or(|since| now - since < NEIGHBOUR_REPAIR_DURATION)
            && (is_base || repair.non_parent_request_count < NEIGHBOUR_ATTEMPT_COUNT);
        if !is_urgent || !is_eligible || !self.config.mechanisms.neighbour_repair {
            return None;
        }
        let age = stream_time - get_chunk_time(repair.chunk);
        let mut random = self.random.clone();
        let candidates = self.neighbours.iter().filter(|neighbour| {
            neighbour.is_connected
                && is_untried(&neighbour.id)
                && now
                    >= neighbour.excluded_until.max(neighbour.declined_until[usize::from(!is_base)])
                && !(neighbour.granted | neighbour.subscribed).contains(stripe)
        });
        let ranked = candidates.filter_map(|neighbour| {
            let rank = self.rank_source(now, neighbour, repair, age)?;
            Some((rank, random.u16(..), neighbour.id.get_index()))
        });
        let best = ranked.max();
        self.random = random;
        let (_, _, index) = best?;
        self.neighbours.get_slot(index).map(|neighbour| neighbour.id)
    }

    /// Returns the preference for `neighbour` as the source of a segment that was published `age`
    /// ago, from 0 to 8, or `None` if it is not to be asked.
    fn rank_source(
        &self,
        now: Instant,
        neighbour: &Neighbour,
        repair: &Repair,
        age: Duration,
    ) -> Option<u32> {
        let is_base = self.get_layer(repair.stripe) == 0;
        // A parent that is behind on its own stripes would be as slow with this request.
        let is_behind = |stripe: usize| !self.subscriptions[stripe].is_flowing(now, LIVENESS_LIMIT);
        let is_live = now - neighbour.received_at < LIVENESS_LIMIT
            && !neighbour.subscribed.iter().any(is_behind);
        let advertisement = &neighbour.advertisement;
        let distance = advertisement.get_distance(repair.stripe);
        // An origin ranks above every viewer only for the base layer, after another source has
        // failed or if this peer's uplink may pass only one request.
        let prefers_origin =
            (is_live && !repair.failed_sources.is_empty()) || self.link.was_uplink_silent(now);
        match neighbour.kind {
            NeighbourKind::Origin if is_base && prefers_origin => Some(8),
            NeighbourKind::Origin if is_base => Some(2 + u32::from(is_live)),
            NeighbourKind::Origin if advertisement.spare_kbps > MIN_SUPPLIER_SPARE_KBPS => Some(5),
            NeighbourKind::Origin | NeighbourKind::Publisher => None,
            NeighbourKind::Viewer if !is_base && distance.is_none_or(|d| d > age) => None,
            NeighbourKind::Viewer => {
                let is_independent = !is_base || self.is_base_independent(neighbour);
                let has_segment = distance.is_some_and(|distance| distance < age);
                let has_uplink = advertisement.spare_kbps > MIN_SUPPLIER_SPARE_KBPS
                    || (is_base && advertisement.budget_kbps > LARGE_BUDGET_KBPS);
                Some(
                    3 * u32::from(is_live)
                        + 2 * u32::from(is_independent)
                        + u32::from(has_segment)
                        + u32::from(has_uplink),
                )
            }
        }
    }

    pub(super) fn handle_unavailable(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        chunk: u32,
    ) {
        if let Some(repair) =
            self.repairs.get_repair(stripe, chunk).filter(|r| r.source == Some(id))
        {
            repair.record_failure(id);
            repair.set_source(now, None);
            repair.has_progress = false;
            repair.deadline = now;
            self.collapse.answered_at = now;
            if self.neighbours[id].kind == NeighbourKind::Origin {
                let index = usize::from(self.get_layer(stripe) > 0);
                self.neighbours[id].declined_until[index] = now + ORIGIN_DECLINE_BACKOFF;
            }
        }
    }
}
