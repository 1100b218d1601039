//! Sends the segments that no subscription's rate covers: answers to requests, and backfill.

use super::{Relay, get_address};
use crate::allocation::value;
use crate::connection::Endpoint;
use crate::delivery::{Requester, StreamState, Transfer, UplinkState};
use crate::parameters::{BASE_SILENCE_TIMEOUT, get_stripe_wire_rate};
use crate::session::SessionId;
use crate::wire::{Demand, Message};
use crate::{Duration, Instant, Suite};

/// The held chunks before the newest that a new credit is sent at most.
const BACKFILL_CHUNK_COUNT: u32 = 5;

impl Relay {
    pub(super) fn handle_request<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        (demand, chunk, blocks): (Demand, u32, u64),
    ) {
        let (stripe, connection) = (demand.stripe, &endpoint.get_connections()[id]);
        if self.feedback.get_silent_stripes(now, connection).contains(stripe.into()) {
            return;
        }
        let segment = stream.get_store().get_segment(chunk, stripe.into());
        let is_held = segment.is_some();
        // A viewer whose own base layer has stopped keeps its uplink for its recovery. It still
        // repairs segments, since all viewers are in that state after the feed's last chunk.
        let is_base_recent = stream.get_base_age(now) < BASE_SILENCE_TIMEOUT || self.is_origin;
        if let Some(segment) = segment.filter(|_| is_base_recent || blocks != 0) {
            let transfer = Transfer::for_request(id, segment, blocks);
            let value = self.allocator.limit_value(id, demand, &stream.get_layout());
            let (uplink, requester) =
                (self.describe_uplink(stream), self.describe_requester(endpoint, id, stripe));
            let is_join = stripe == 0 && demand.value == value::JOIN_VALUE;
            if (!is_join || self.admit_join_request(stream, now, &uplink, &transfer))
                && self.admission.admit_request(now, &uplink, &requester, &transfer, value)
            {
                self.uploads.push_extra_transfer(transfer, self.get_answer_value(id, value));
                return self.feedback.watch_receiver(now, connection);
            }
        }
        let capacity = self.uploads.get_capacity();
        let Some(packet) = self.declines.schedule_decline(now, id, capacity) else { return };
        let decline = Message::Decline { stripe, chunk, is_held };
        endpoint.send_message(packet.deadline, id, &decline);
        if packet.is_new {
            self.send_advertisement(endpoint, stream, packet.deadline, id);
        }
    }

    /// Returns whether a joining viewer may have `transfer`. An origin leaves a rush to the relays,
    /// once those have more uplink to yield than it has itself.
    fn admit_join_request<S: Suite>(
        &mut self,
        stream: &StreamState<S>,
        now: Instant,
        uplink: &UplinkState,
        transfer: &Transfer,
    ) -> bool {
        let slack = (stream.get_deadlines(now))
            .map_or(Duration::MAX, |deadlines| deadlines.get_slack(transfer.segment.get_chunk()));
        !self.is_origin
            || transfer.is_partial()
            || self.allocator.get_relayed_enhancement_rate() <= uplink.budget
            || self.rush.admit_request(now, uplink, transfer, slack)
    }

    /// Pushes the held segments that a new credit covers.
    pub(super) fn backfill_credit<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        demand: Demand,
        first_chunk: u32,
    ) {
        let newest_chunk = stream.get_store().get_newest_header().map_or(0, |header| header.chunk);
        let value = self.allocator.limit_value(id, demand, &stream.get_layout());
        for chunk in
            first_chunk.max(newest_chunk.saturating_sub(BACKFILL_CHUNK_COUNT))..=newest_chunk
        {
            self.backfill_segment(endpoint, stream, now, id, (chunk, demand.stripe), value);
        }
    }

    /// Pushes the `withheld` segments that the credit of `id` still covers. The child cannot tell
    /// them from late ones, and would request them only once they are overdue.
    pub(super) fn backfill_withheld_pushes<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        withheld: &[(u32, u8)],
    ) {
        for &(chunk, stripe) in withheld {
            let child = self.allocator.iter_children(stripe.into()).find(|child| child.id == id);
            if let Some(child) = child.filter(|child| child.has_credit(chunk)) {
                self.backfill_segment(endpoint, stream, now, id, (chunk, stripe), child.value);
            }
        }
    }

    fn backfill_segment<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        (chunk, stripe): (u32, u8),
        value: u16,
    ) {
        let child = self.allocator.get_child(id, stripe.into());
        let segment = stream.get_store().get_segment(chunk, stripe.into());
        let Some(segment) = segment.filter(|_| child.is_none_or(|own| own.chunks.contains(chunk)))
        else {
            return;
        };
        let (transfer, uplink) = (Transfer::for_push(id, segment), self.describe_uplink(stream));
        let requester = self.describe_requester(endpoint, id, stripe);
        if self.admission.admit_backfill(now, &uplink, &requester, &transfer) {
            self.uploads.push_extra_transfer(transfer, self.get_answer_value(id, value));
        }
    }

    fn get_answer_value(&self, id: SessionId, value: u16) -> u16 {
        value::compute_answer_value(value, self.neighbours.is_behind_symmetric_nat(id))
    }

    fn describe_uplink<S: Suite>(&self, stream: &StreamState<S>) -> UplinkState {
        UplinkState {
            budget: self.budget.get_budget(),
            debt: self.uploads.get_debt(),
            lowest_value: self.allocator.get_lowest_value(),
            base_rate: get_stripe_wire_rate(&stream.get_layout(), 0),
            horizon: stream.get_horizon(),
        }
    }

    fn describe_requester<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        id: SessionId,
        stripe: u8,
    ) -> Requester {
        let (pushed_rate, paused_rate) = self.allocator.get_held_rates(id);
        let is_child = self.allocator.get_stripes(id).contains(stripe.into());
        Requester { is_child, pushed_rate, paused_rate, address: get_address(endpoint, id) }
    }
}
