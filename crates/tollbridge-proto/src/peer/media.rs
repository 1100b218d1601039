//! The path of a segment: publication, reception, verification, forwarding and playout.

use std::sync::Arc;

use super::Peer;
use crate::membership::NeighbourKind;
use crate::relay::Transfer;
use crate::session::SessionId;
use crate::stream::{self, InsertOutcome, Segment, get_chunk_at, get_chunk_time};
use crate::wire::{Block, Message};
use crate::{CHUNK_DURATION, Duration, Event, Fault, Instant, SkipReason, Suite};

/// A neighbour that sent a wrong byte is never a parent again, as far as memory allows.
const CORRUPTION_EXCLUSION: Duration = Duration::from_secs(24 * 3_600);
/// Events that may wait for the caller: the skips of a long pause are produced in batches.
const EVENT_CAPACITY: usize = 4_096;
/// A neighbour that still pushes a released stripe is told again after this much silence toward it.
const RELEASE_REPEAT_INTERVAL: Duration = Duration::from_millis(150);
/// The age of the segments that a peer with [`Fault::Replay`] sends.
const REPLAY_AGE_CHUNK_COUNT: u32 = 10;

/// After this long without a base segment, the chunks published meanwhile count as a backlog.
const BACKLOG_OUTAGE: Duration = Duration::from_millis(1_500);

impl<S: Suite> Peer<S> {
    /// At the publisher, sends the signed segments of one chunk to the origins.
    ///
    /// The stripes leave evenly spread over one chunk period, so that they do not reach a
    /// viewer's downlink as one burst. Returns false, and sends nothing, unless the
    /// [signing state](Self::get_signing_state) permits the chunk.
    pub fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>) -> bool {
        let Some((election, base)) = self.election.as_mut().zip(segments.first()) else {
            return false;
        };
        if !election.admit_chunk(now, base.get_header(), &self.clock) {
            return false;
        }
        self.clock.record_chunk(now);
        self.send_feed_statuses(now);
        self.advance_window(now);
        let spacing = CHUNK_DURATION / segments.len().max(1) as u64;
        for (index, segment) in segments.into_iter().enumerate() {
            let release_at = now + spacing * index as u64;
            let position = self.staggered.partition_point(|(other, _)| *other <= release_at);
            self.staggered.insert(position, (release_at, segment));
        }
        self.release_staggered_segments(now);
        true
    }

    pub(super) fn release_staggered_segments(&mut self, now: Instant) {
        while let Some((_, segment)) = self.staggered.pop_front_if(|(at, _)| *at <= now) {
            self.store.insert_segment(now, Arc::clone(&segment));
            self.layout = self.store.get_newest_layout();
            self.subscriptions[segment.get_stripe()].verified_at = now;
            for origin in self.neighbours.iter().filter(|neighbour| neighbour.is_connected) {
                self.send_queue.push_transfer(Transfer::new(origin.id, &segment, u64::MAX, false));
            }
        }
    }

    pub(super) fn handle_block(&mut self, now: Instant, id: SessionId, block: &Block<'_>) {
        let stripe = usize::from(block.stripe);
        if self.get_layer(stripe) == 0 {
            self.collapse.base_block_at = now;
        }
        let neighbour = &self.neighbours[id];
        let is_parent = neighbour.subscribed.contains(stripe);
        if !is_parent && !self.is_block_expected(now, id, stripe, block.chunk) {
            self.counters.unused_block_count += 1;
            return;
        }
        if !is_parent && self.is_requested(id, stripe, block.chunk) {
            self.collapse.answered_at = now;
        }
        if is_parent && block.index == 0 && self.is_viewer() {
            self.update_path(now, stripe, &block.path);
        }
        self.loss_meter.record_received_block(self.get_layer(stripe) == 0);
        let stored = stream::Block {
            chunk: block.chunk,
            stripe,
            index: block.index.into(),
            block_count: block.block_count.into(),
            bytes: block.body,
        };
        let is_last = stored.index + 1 == stored.block_count;
        match self.store.insert_block(now, id.get_index() as u32, stored) {
            InsertOutcome::Pending => {
                // Unrequested blocks must not postpone a repair or become its source.
                if is_parent || self.is_requested(id, stripe, block.chunk) {
                    self.track_partial_segment(now, id, stripe, block.chunk, is_last);
                }
            }
            InsertOutcome::Complete(segment) => self.handle_segment(now, id, &segment),
            InsertOutcome::Duplicate => {
                self.counters.unused_block_count += 1;
                if is_parent && is_last {
                    self.record_delivery(now, stripe, block.chunk);
                }
            }
            InsertOutcome::OutOfWindow => self.counters.unused_block_count += 1,
            InsertOutcome::Corrupt { sole_source: None } => {
                self.counters.corrupt_segment_count += 1;
                self.track_partial_segment(now, id, stripe, block.chunk, true);
            }
            InsertOutcome::Corrupt { sole_source: Some(_) } | InsertOutcome::Malformed => {
                self.counters.corrupt_segment_count += 1;
                self.exclude_neighbour(now, id, CORRUPTION_EXCLUSION);
                self.close_neighbour(now, id);
                for stripe in self.neighbours[id].subscribed.iter() {
                    self.detach_parent(stripe);
                    self.search_parent(now, stripe);
                }
            }
        }
    }

    /// Returns whether a block from a neighbour that is not the parent is of use. If the neighbour
    /// is pushing a stripe that this peer has released, tells it so again.
    fn is_block_expected(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        chunk: u32,
    ) -> bool {
        if self.neighbours[id].is_closing || !self.is_viewer() {
            return false;
        }
        let is_requested = self.is_requested(id, stripe, chunk);
        if !is_requested && now - self.neighbours[id].sent_at > RELEASE_REPEAT_INTERVAL {
            self.send_renewal(now, id);
        }
        is_requested
            || (self.target.stripes.contains(stripe) && now >= self.neighbours[id].excluded_until)
    }

    /// Returns whether this peer waits for `id` to answer a bid for `stripe`, or a request for
    /// `chunk`.
    fn is_requested(&mut self, id: SessionId, stripe: usize, chunk: u32) -> bool {
        self.neighbours[id].bidding.contains(stripe)
            || self.repairs.get_repair(stripe, chunk).is_some_and(|r| r.source == Some(id))
    }

    /// Handles a segment that has just passed verification.
    fn handle_segment(&mut self, now: Instant, id: SessionId, segment: &Arc<Segment>) {
        let (stripe, chunk) = (segment.get_stripe(), segment.get_chunk());
        let is_newest = chunk > self.subscriptions[stripe].newest_chunk;
        if is_newest && stripe == 0 {
            self.clock.record_chunk(now);
            self.set_feed_stalled(now, segment.get_header().is_last);
        }
        if stripe == 0 && now - self.subscriptions[0].verified_at > BACKLOG_OUTAGE {
            let stream_time = self.clock.get_time(now).unwrap_or_default();
            self.first_live_chunk = get_chunk_at(stream_time - CHUNK_DURATION);
        }
        let subscription = &mut self.subscriptions[stripe];
        subscription.verified_at = now;
        subscription.newest_chunk = subscription.newest_chunk.max(chunk);
        let parent = subscription.get_parent_id();
        if parent == Some(id) {
            self.record_delivery(now, stripe, chunk);
        } else if let Some(parent) = parent.filter(|_| is_newest) {
            let advance = Message::Advance { stripe: stripe as u8, first_chunk: chunk + 1 };
            self.neighbours.send_message(now, parent, &advance);
        }
        if self.layout != self.store.get_newest_layout() {
            self.apply_layout(now);
        }
        self.forward_segment(segment);
        if self.repairs.remove_repair(stripe, chunk).is_some_and(|repair| repair.was_fetched) {
            self.find_missing_segments(now);
        }
        if self.playout.get_next_chunk().is_none() {
            self.play_due_chunks(now);
        }
    }

    fn record_delivery(&mut self, now: Instant, stripe: usize, chunk: u32) {
        let lag = self.clock.get_time(now).unwrap_or_default() - get_chunk_time(chunk);
        self.downlink_queue.record_segment(now, lag);
        self.subscriptions[stripe].record_delivery(now, chunk, lag);
    }

    fn forward_segment(&mut self, segment: &Arc<Segment>) {
        let (stripe, chunk) = (segment.get_stripe(), segment.get_chunk());
        let replayed = self.store.get_segment(chunk.saturating_sub(REPLAY_AGE_CHUNK_COUNT), stripe);
        let sent = if self.has_fault(Fault::Replay) { replayed } else { Some(segment) };
        let Some(sent) = sent.filter(|_| !self.has_fault(Fault::Withhold)) else { return };
        for child in self.supply.iter_receivers(stripe) {
            // A pushed backlog would overflow a thin downlink, so a leaf requests it at its own rate.
            let is_base_leaf = child.demand.layer == 0 && !child.demand.is_base_relay();
            if is_base_leaf && chunk < self.first_live_chunk {
                continue;
            }
            if chunk >= child.demand.bid.first_chunk.max(self.first_useful_chunk) {
                let transfer = Transfer::new(child.id, sent, u64::MAX, false);
                let is_expedited = child.demand.is_base_relay();
                self.send_queue.push_transfer(Transfer { is_expedited, ..transfer });
            }
        }
    }

    fn apply_layout(&mut self, now: Instant) {
        self.layout = self.store.get_newest_layout();
        let Some(layout) = self.layout else { return };
        for child in self.supply.auction.apply_layout(&layout) {
            self.revoke_child(now, &child, None);
        }
        if self.is_viewer() {
            self.adapt_layer_target(now);
        }
    }

    /// Reports the chunks that are due to the player, and arms the timer for the next one.
    pub(super) fn play_due_chunks(&mut self, now: Instant) {
        let Some(stream_time) = self.clock.get_time(now).filter(|_| self.is_viewer()) else {
            return;
        };
        let skip_reason = self.get_skip_reason(now);
        self.playout.set_sustained_layer_count(self.count_sustained_layers(stream_time));
        while self.events.len() < EVENT_CAPACITY
            && let Some(event) = self.playout.poll_event(&self.store, now, stream_time, skip_reason)
        {
            match &event {
                Event::Played(played) => {
                    self.feed_monitor.record_playback(now);
                    self.counters.played_chunk_count += 1;
                    self.aggregation.played_layer_count = played.layer_count;
                }
                Event::Skipped { .. } => {
                    self.counters.skipped_chunk_count += 1;
                    self.aggregation.played_layer_count = 0;
                }
                Event::Ended => self.reset_layer_target(now),
            }
            self.events.push_back(event);
        }
        let due_time = self.playout.poll_timeout(&self.store);
        self.playout_at = due_time.map_or(Instant::NEVER, |due| now + (due - stream_time));
    }

    fn get_skip_reason(&self, now: Instant) -> SkipReason {
        let has_parent = self.subscriptions[0].get_working_parent().is_some();
        let has_origin = self
            .origins
            .primary
            .is_some_and(|primary| self.neighbours[primary].kind == NeighbourKind::Origin);
        if self.origins.is_in_outage(now) {
            SkipReason::NoFeed
        } else if has_parent {
            SkipReason::Late
        } else if !has_origin {
            SkipReason::Disconnected
        } else if self.target.is_base_refused {
            SkipReason::NoCapacity
        } else {
            SkipReason::Late
        }
    }
}
