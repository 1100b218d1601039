//! Divides each stripe between its parent and its secondary parents.

use super::Subscriptions;
use crate::allocation::secondary_selector::Secondary;
use crate::allocation::{Need, SchedulingContext};
use crate::parameters::get_stripe_wire_rate;
use crate::session::SessionId;
use crate::wire::ChunkMask;
use crate::{Duration, Instant};

/// A downlink below this multiple of the base rate has no room for further parents' control traffic.
const MIN_DOWNLINK_FACTOR: u64 = 2;

impl Subscriptions {
    /// Returns the secondary parent that owes `chunk` of `stripe`.
    pub fn find_secondary_parent(&self, stripe: usize, chunk: u32) -> Option<SessionId> {
        self.secondaries.find_sender(stripe, chunk)
    }

    /// Returns the chunks of `stripe` that no secondary parent pushes.
    pub fn get_parent_chunks(&self, stripe: usize) -> ChunkMask {
        self.secondaries.get_parent_chunks(stripe)
    }

    /// Returns the highest lag that the advertisements of the secondary parents of `need` predict.
    pub fn predict_secondary_lag(
        &self,
        context: &SchedulingContext<'_>,
        need: &Need,
    ) -> Option<Duration> {
        (self.secondaries.iter_granted().filter(|secondary| secondary.stripe == need.stripe))
            .filter_map(|secondary| context.find_supplier(secondary.id)?.predict_lag(need))
            .max()
    }

    /// Records whether the neighbour that owes `chunk` of `stripe` delivered it before any other.
    pub fn record_delivery(&mut self, stripe: usize, chunk: u32, is_on_time: bool) {
        match self.secondaries.find_sender(stripe, chunk) {
            Some(id) => self.secondaries.record_delivery(stripe, id, is_on_time),
            None => self.parents.record_delivery(stripe, is_on_time),
        }
    }

    /// Tells the neighbour that owes `chunk` of `stripe` to push nothing before `first_chunk`.
    pub fn advance_credit(&mut self, stripe: usize, chunk: u32, first_chunk: u32) {
        match self.secondaries.find_sender(stripe, chunk) {
            Some(id) => {
                self.secondaries.advance_credit(stripe, id, first_chunk);
                self.parents.mark_changed(id);
            }
            None => self.parents.advance_credit(stripe, first_chunk),
        }
    }

    /// Bids for some chunks of `need` at a secondary parent, if its parent is worth leaving for
    /// one, and returns the receiver of the bid. Segments up to `requested_chunk` are on their way.
    pub fn place_secondary_bid(
        &mut self,
        context: &SchedulingContext<'_>,
        need: &Need,
        requested_chunk: Option<u32>,
    ) -> Option<SessionId> {
        let (now, stripe) = (context.now, need.stripe);
        if !context.mechanisms.masks
            || need.is_relay()
            || !self.is_pushed(stripe)
            || is_downlink_slow(context)
        {
            return None;
        }
        let parent = context.find_supplier(self.parents.get_parent(stripe)?.id)?;
        let horizon = context.deadlines.get_horizon();
        let max_cost = self.parents.get_max_cost(now, need, horizon, &context.suppliers)?;
        let first_chunk = self.get_first_missing_chunk(context, stripe, requested_chunk);
        let is_allowed = |id| {
            let is_backup = stripe == 0 && self.backup.is_some_and(|backup| backup.id == id);
            !is_backup
                && !self.parents.is_supplier(stripe, id)
                && !self.parents.is_backed_off(now, id, stripe)
        };
        let id = self.secondaries.place_bid(
            context,
            (need, first_chunk),
            (parent, max_cost),
            is_allowed,
        )?;
        self.parents.mark_changed(id);
        Some(id)
    }

    /// Releases at the parent of `stripe` the `chunks` that `id` grants, if it had a secondary bid.
    pub fn handle_secondary_grant(&mut self, stripe: usize, id: SessionId, chunks: ChunkMask) {
        if self.secondaries.handle_grant(stripe, id, chunks) {
            self.parents.mark_suppliers_changed(stripe);
        }
    }

    /// Ends the secondary subscription at `id` to `stripe`, or without one, to every stripe.
    pub fn remove_secondary_parent(&mut self, now: Instant, id: SessionId, stripe: Option<usize>) {
        let has_ended = |other: &Secondary| {
            other.id == id && stripe.is_none_or(|stripe| stripe == other.stripe)
        };
        for secondary in self.secondaries.remove_ended(now, has_ended) {
            self.return_chunks(now, &secondary);
        }
    }

    /// Releases the secondary parents that have failed, and those of the stripes that the viewer
    /// has dropped or has a subtree in. Relays thus form one tree per stripe, which has no loop.
    pub fn update_secondary_parents(&mut self, context: &SchedulingContext<'_>) {
        let get_epoch = |id| Some(context.find_supplier(id)?.advertisement.epoch);
        let has_ended = |&Secondary { id, stripe, .. }: &Secondary| {
            // Chunks that alternate between two epochs cannot be played.
            let parent_epoch =
                self.parents.get_parent(stripe).and_then(|parent| get_epoch(parent.id));
            !self.stripes.get_received().contains(stripe)
                || context.relay.get_subtree_size(stripe) > 1
                || self.parents.is_supplier(stripe, id)
                || context.find_supplier(id).is_none()
                || parent_epoch.is_some_and(|epoch| get_epoch(id) != Some(epoch))
                || is_downlink_slow(context)
        };
        for secondary in self.secondaries.remove_ended(context.now, has_ended) {
            self.return_chunks(context.now, &secondary);
            self.parents.mark_changed(secondary.id);
        }
    }

    /// Returns the chunks of an ended `secondary` subscription to the stripe's parent.
    fn return_chunks(&mut self, now: Instant, secondary: &Secondary) {
        self.parents.start_backoff(now, secondary.id, secondary.stripe, secondary.has_failed());
        if secondary.is_granted() {
            self.parents.mark_changed(secondary.id);
            self.parents.mark_suppliers_changed(secondary.stripe);
        }
    }
}

fn is_downlink_slow(context: &SchedulingContext<'_>) -> bool {
    context.downlink_capacity < get_stripe_wire_rate(&context.layout, 0) * MIN_DOWNLINK_FACTOR
        || context.uplink_delay > Duration::ZERO
}
