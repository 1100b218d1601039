//! The shortest-path step: what it costs a viewer to take one stripe from one neighbour.
//!
//! Costs are in milliseconds of delay for a single viewer.

use super::{Demand, Price};
use crate::wire::{Advertisement, Reachability};
use crate::{Duration, Mechanisms};

/// The distance that one more hop adds.
pub const HOP_DISTANCE: Duration = Duration::from_millis(200);
/// Cost per unit of price.
const PRICE_COST: f32 = 1.0;
/// Cost of a relay whose spare uplink the next drop in capacity would exceed.
const UTILIZATION_COST: f32 = 400.0;
/// Cost of making a leaf of this stripe a relay. Few relays with many children give flat trees.
const UNPREFERRED_COST: f32 = 400.0;
/// Cost of an idle origin, and the further cost of a full one.
const ORIGIN_COST: f32 = 500.0;
const ORIGIN_UTILIZATION_COST: f32 = 1600.0;
/// Cost of making another viewer look for a parent. It exceeds that of any idle uplink nearby.
const PREEMPTION_COST: f32 = 1500.0;
/// Cost of the open uplink that symmetric NATs need, to a viewer that reaches other relays too.
const OPEN_RELAY_COST: f32 = 200.0;
/// Cost of a base parent whose uplink has little room for catching up.
const WEAK_BASE_COST: f32 = 400.0;
/// A relay is weak below this many times the rate of the stripe.
const WEAK_SLOT_COUNT: u64 = 6;

/// A possible parent, as the bidder sees it.
#[derive(Debug, Clone, Copy)]
pub struct Supplier<'a> {
    pub advertisement: &'a Advertisement,
    pub is_origin: bool,
}

impl Supplier<'_> {
    /// Returns whether the supplier has idle uplink that `demand` can pay for.
    pub fn has_slot_for(&self, demand: &Demand, mechanisms: &Mechanisms) -> bool {
        u64::from(self.advertisement.spare_kbps) >= demand.rate.as_kbps()
            && self.is_affordable(demand, mechanisms)
    }

    /// Returns the cost of a bid, or `None` if the supplier would refuse it.
    pub fn get_bid_cost(&self, demand: &Demand, mechanisms: &Mechanisms) -> Option<f32> {
        let distance = self.advertisement.get_distance(demand.get_stripe())?;
        let admission_cost = if !mechanisms.admission || self.has_slot_for(demand, mechanisms) {
            0.0
        } else {
            self.get_preemption_cost(demand, mechanisms)?
        };
        let is_preferred = self.advertisement.preferred.contains(demand.get_stripe());
        Some(
            self.get_holding_cost(demand, distance + HOP_DISTANCE, mechanisms)
                + admission_cost
                + if is_preferred { 0.0 } else { UNPREFERRED_COST },
        )
    }

    /// Returns the cost of being a child of the supplier, at `distance` from the origins.
    pub fn get_holding_cost(
        &self,
        demand: &Demand,
        distance: Duration,
        mechanisms: &Mechanisms,
    ) -> f32 {
        let advertisement = self.advertisement;
        // The delay affects the whole subtree. The square root keeps it comparable with the price.
        let delay_cost =
            (demand.get_expected_subtree_size() as f32).sqrt() * distance.as_millis() as f32;
        let utilization = 1.0
            - (advertisement.spare_kbps as f32 / advertisement.budget_kbps.max(1) as f32).min(1.0);
        if self.is_origin {
            return delay_cost + ORIGIN_COST + ORIGIN_UTILIZATION_COST * utilization;
        }
        let price = if mechanisms.prices { advertisement.price } else { 0 };
        let is_weak =
            u64::from(advertisement.budget_kbps) < demand.rate.as_kbps() * WEAK_SLOT_COUNT;
        let is_open = advertisement.reachability == Reachability::Open;
        delay_cost
            + PRICE_COST * f32::from(price)
            + UTILIZATION_COST * utilization * utilization
            + if demand.layer == 0 && is_weak { WEAK_BASE_COST } else { 0.0 }
            + if is_open && demand.bid.reachability != Reachability::Symmetric {
                OPEN_RELAY_COST
            } else {
                0.0
            }
    }

    fn is_affordable(&self, demand: &Demand, mechanisms: &Mechanisms) -> bool {
        !mechanisms.prices || demand.is_affordable_at(self.advertisement.price)
    }

    /// Estimates from the advertisement whether the supplier would revoke a child for `demand`.
    fn get_preemption_cost(&self, demand: &Demand, mechanisms: &Mechanisms) -> Option<f32> {
        let advertisement = self.advertisement;
        let outbids =
            demand.can_outbid(advertisement.lowest_rank?) && demand.justifies_preemption(1);
        let adopts_leaf = demand.bid.spare_slot_count > u8::from(demand.bid.is_voluntary)
            && advertisement.preferred.contains(demand.get_stripe())
            && mechanisms.insertion;
        if adopts_leaf { Some(PREEMPTION_COST / 2.0) } else { outbids.then_some(PREEMPTION_COST) }
    }
}

impl Demand {
    /// Returns whether idle uplink at `price` may go to this demand. A viewer that plays the layer
    /// may always take it: the price holds back only upgrades and voluntary moves.
    pub fn is_affordable_at(&self, price: u16) -> bool {
        let is_recovery = self.bid.claim.is_playing && !self.bid.is_voluntary;
        is_recovery || Price::is_affordable(price, self.get_value())
    }
}
