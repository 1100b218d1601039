//! Voluntary moves: replacing a working parent with a cheaper one, with damping.

use super::Peer;
use super::search::get_supplier;
use crate::membership::NeighbourKind;
use crate::{Duration, Instant, Suite};

/// A voluntary move must gain this much, per root of the subtree size, and [`MOVE_MARGIN`] more.
const MOVE_MARGIN_PER_WEIGHT: f32 = 150.0;
const MOVE_MARGIN: f32 = 350.0;
/// The margin is this many times larger if the move neither lifts a base subtree nor frees an origin.
const MINOR_MOVE_MARGIN_FACTOR: f32 = 1.25;
/// Chance per tick that a leaf considers a move. It grows with the logarithm of the subtree.
const MOVE_PROBABILITY: f32 = 0.02;
/// The same when the stripe arrives late.
const LATE_MOVE_PROBABILITY: f32 = 0.08;
/// A subscription is not moved voluntarily before it is this old.
const MOVE_HOLD: Duration = Duration::from_secs(2);
/// Nor this soon after a stall, when every descendant of a lost relay sees a high lag.
const RESUME_HOLD: Duration = Duration::from_secs(3);
/// A stripe that arrives late moves only to a supplier that is this much nearer to the origins.
const LATE_MOVE_MIN_GAIN: Duration = Duration::from_millis(500);
/// Spare slots that a move may claim. More slots that are still empty do not justify a move.
const MAX_MOVE_SPARE_SLOT_COUNT: u8 = 2;

impl<S: Suite> Peer<S> {
    /// At random ticks, bids for a cheaper parent while the present one keeps sending.
    pub(super) fn consider_move(&mut self, now: Instant, stripe: usize) {
        let subscription = &self.subscriptions[stripe];
        let Some(parent) = subscription.get_working_parent() else { return };
        let has_damping = self.config.mechanisms.damping;
        let is_late = self.is_lag_excessive(stripe);
        let hold = if is_late { MOVE_HOLD / 2 } else { MOVE_HOLD };
        let is_held =
            now - parent.attached_at < hold || (!is_late && now - parent.resumed_at < RESUME_HOLD);
        if !subscription.bids.is_empty() || self.is_downlink_busy(now) || (has_damping && is_held) {
            return;
        }
        let parent_id = parent.id;
        let Some(distance) = subscription.get_distance() else { return };
        let level =
            1 + self.supply.auction.get_children(stripe).len().checked_ilog2().map_or(0, |l| l + 1);
        let probability =
            if is_late { LATE_MOVE_PROBABILITY } else { MOVE_PROBABILITY } * level as f32;
        if (has_damping && self.random.f32() >= probability)
            || !self.get_playing_stripes().contains(stripe)
        {
            return;
        }
        let mut demand = self.get_demand(now, stripe, !is_late);
        demand.bid.spare_slot_count = demand.bid.spare_slot_count.min(MAX_MOVE_SPARE_SLOT_COUNT);
        let current_cost = get_supplier(&self.neighbours[parent_id]).get_holding_cost(
            &demand,
            distance,
            &self.config.mechanisms,
        );
        let weight = (demand.get_expected_subtree_size() as f32).sqrt();
        let margin = if has_damping { MOVE_MARGIN + MOVE_MARGIN_PER_WEIGHT * weight } else { 0.0 };
        let is_origin_child = self.neighbours[parent_id].kind == NeighbourKind::Origin;
        let is_minor = demand.layer > 0 && !is_origin_child;
        let margin = if is_minor { margin * MINOR_MOVE_MARGIN_FACTOR } else { margin };
        // A supplier that is nearer to the origins cannot be a descendant.
        let max_distance = if is_late { distance - LATE_MOVE_MIN_GAIN } else { distance };
        let max_distance = (!is_origin_child).then_some(max_distance);
        match self.select_supplier(now, &demand, false, max_distance) {
            Some(choice) if is_late || choice.cost + margin < current_cost => {
                self.send_bid(now, choice.supplier_id, &demand);
            }
            _ if is_late => self.query_neighbour(now, stripe),
            _ => {}
        }
    }
}
