//! Passes arriving blocks and answers to the components that wait for them.

use super::Reception;
use crate::connection::{Endpoint, PeerKind};
use crate::delivery::StreamState;
use crate::role::relay::Relay;
use crate::session::SessionId;
use crate::stream::{InsertOutcome, MAX_BLOCK_BYTES};
use crate::wire::{Block, Message};
use crate::{CHUNK_DURATION, Duration, Instant, Suite};

impl Reception {
    /// Stores a block, and returns whether it has completed a segment.
    pub fn handle_block<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        relay: &mut Relay,
        now: Instant,
        id: SessionId,
        block: &Block<'_>,
    ) -> bool {
        let (chunk, stripe) = (block.chunk, usize::from(block.stripe));
        let is_parent = self.subscriptions.parents.is_parent(stripe, id);
        self.subscriptions.record_block(now, stripe, id);
        if let Some(deadlines) = stream.get_deadlines(now) {
            let queue_delay = endpoint.get_connections()[id].get_feedback_age(now);
            self.stale_blocks.record_block(deadlines.get_age(chunk), queue_delay);
        }
        let is_expected = self.subscriptions.is_stripe_supplier(stripe, id)
            || self.downloads.is_source(id, chunk, stripe);
        if !is_expected && endpoint.get_connections()[id].get_idle_time(now) > CHUNK_DURATION {
            // The message that released the stripe may have been lost.
            self.send_bids(endpoint, now, id);
        }
        let received = self.subscriptions.get_received_stripes();
        if !is_expected && !received.contains(stripe) {
            endpoint.get_counters_mut().unused_block_count += 1;
            return false;
        }
        if is_parent && block.index == 0 {
            self.subscriptions.set_path(now, stripe, &block.path);
        }
        if (self.count_deliverable_layers(endpoint, stream, now))
            .is_some_and(|count| count < self.subscriptions.count_pushed_layers())
        {
            self.request_schedule(now);
        }
        let outcome = stream.insert_block(now, id, block, endpoint.get_counters_mut());
        if is_expected && matches!(outcome, InsertOutcome::Pending | InsertOutcome::Complete(_)) {
            self.overflow.record_block();
            let remaining_bytes =
                u64::from(block.block_count - block.index - 1) * MAX_BLOCK_BYTES as u64;
            let answer =
                self.downloads.record_block(now, id, (chunk, stripe), (is_parent, remaining_bytes));
            if let Some(round_trip) = answer.round_trip {
                // A block that was already on its way resembles an answer within any short time.
                let minimum = endpoint.get_connections()[id].get_round_trip().get_minimum();
                endpoint.record_answer(now, id, round_trip.max(minimum));
            }
            if answer.is_parent_late {
                self.subscriptions.parents.record_delivery(stripe, false);
                let first_chunk = self.downloads.get_first_owed_chunk(chunk, stripe);
                self.subscriptions.parents.advance_credit(stripe, first_chunk);
                self.request_schedule(now);
            }
        }
        match outcome {
            InsertOutcome::Complete(segment) => {
                let window_bytes = self.downloads.record_segment(now, chunk, stripe);
                self.window.record_completion(window_bytes);
                let is_pushed = is_parent && window_bytes == 0;
                if is_pushed {
                    self.subscriptions.record_push(stripe, chunk);
                }
                let age = stream.get_deadlines(now).map(|deadlines| deadlines.get_age(chunk));
                self.record_availability(relay, now, (chunk, stripe), age, is_pushed);
                relay.forward_segment(&segment);
                if segment.get_header().is_keyframe() {
                    self.subscriptions.layers.record_keyframe(chunk);
                }
                return true;
            }
            InsertOutcome::Corrupt { sole_source: Some(_) } | InsertOutcome::Malformed => {
                if endpoint.get_connections()[id].get_kind() == PeerKind::Viewer {
                    relay.neighbours.ban_key(*endpoint.get_connections()[id].get_key());
                }
                endpoint.close_connection(now, id);
            }
            _ => {}
        }
        false
    }

    /// Tells `relay` of a segment that has completed at `age`.
    fn record_availability(
        &self,
        relay: &mut Relay,
        now: Instant,
        (chunk, stripe): (u32, usize),
        age: Option<Duration>,
        is_pushed: bool,
    ) {
        let has_parent = self.subscriptions.parents.get_parent(stripe).is_some();
        let is_pulled_base = stripe == 0 && !has_parent && self.recovery.lacks_base_parent(now);
        let is_typical = is_pushed || !(has_parent || is_pulled_base);
        relay.availability.record_segment(stripe, chunk, age.filter(|_| is_typical));
        if let Some(age) = age.filter(|_| is_pulled_base) {
            relay.availability.record_pulled_base_age(age);
        }
    }

    /// Handles the answer to a bid or a request, or the end of a subscription.
    pub fn handle_answer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        relay: &mut Relay,
        now: Instant,
        id: SessionId,
        message: Message<'_>,
    ) {
        let round_trip = match message {
            Message::Grant { stripe, path } => {
                let stripe = usize::from(stripe);
                let attachment = self.subscriptions.parents.handle_grant(now, id, stripe, &path);
                if self.subscriptions.parents.is_parent(stripe, id) {
                    let is_new = *self.subscriptions.parents.get_path(stripe) != path;
                    self.subscriptions.set_path(now, stripe, &path);
                    if is_new {
                        let path = self.subscriptions.get_child_path(stripe);
                        relay.forward_path(endpoint, now, stripe, &path);
                    }
                }
                if let Some(attachment) = attachment {
                    let is_change = attachment.is_parent_change
                        && self.subscriptions.get_received_stripes().contains(stripe);
                    let counters = endpoint.get_counters_mut();
                    counters.parent_change_count += u64::from(is_change);
                    counters.base_parent_change_count += u64::from(is_change && stripe == 0);
                    let lag = relay
                        .neighbours
                        .get_advertisement(id)
                        .and_then(|parent| parent.get_lag(stripe));
                    let hop =
                        attachment.round_trip - endpoint.get_uplink_delay() + CHUNK_DURATION / 2;
                    relay.availability.reset_lag(stripe, lag.unwrap_or_default() + hop);
                }
                attachment.map(|attachment| attachment.round_trip)
            }
            Message::Revoke { stripe, is_draining } => {
                if stripe == 0 {
                    self.subscriptions.remove_backup(id);
                }
                let round_trip = self.subscriptions.parents.handle_revocation(
                    now,
                    id,
                    stripe.into(),
                    is_draining,
                );
                endpoint.get_counters_mut().refused_bid_count += u64::from(round_trip.is_some());
                round_trip
            }
            Message::Decline { stripe, chunk, is_held } => {
                let answer =
                    self.downloads.record_decline(now, id, (chunk, stripe.into()), is_held);
                if answer.is_parent_late && !self.subscriptions.parents.is_parent(stripe.into(), id)
                {
                    self.subscriptions.parents.record_delivery(stripe.into(), false);
                }
                answer.round_trip
            }
            _ => None,
        };
        if let Some(round_trip) = round_trip {
            endpoint.record_answer(now, id, round_trip);
        }
        self.request_schedule(now);
    }
}
