//! The fractional part of the allocation: a leaf moves some chunks of a stripe from its parent to
//! secondary parents, whose spare uplink may be less than one stripe.
//!
//! The parent owes every chunk that no secondary parent has granted.

use smallvec::SmallVec;

use super::parent_selector::{DELIVERY_GAIN, MIN_DELIVERY_RATIO};
use super::{Need, SchedulingContext, Supplier, value};
use crate::session::SessionId;
use crate::wire::{Bid, ChunkMask, Demand};
use crate::{Duration, Instant};

/// The least price of a parent for which a small uplink's higher lag is accepted. It exceeds the
/// origins' floor, so it shows a shortage.
pub const MIN_PARENT_PRICE: u16 = value::LAYER_VALUE;
/// A parent's budget exceeds that of its secondary parents by this factor. Spare uplink thus moves
/// only toward large relays, where it adds up to whole stripes.
const MIN_BUDGET_RATIO: u32 = 2;
/// The share of the horizon that a secondary parent's predicted lag may take. A higher lag leaves
/// no time to request a late segment from the parent.
const MAX_SECONDARY_LAG_SHARE: f64 = 0.45;
/// A higher debt shows that requests use a supplier's spare uplink.
const MAX_SECONDARY_DEBT: Duration = Duration::from_millis(100);

/// A subscription at a secondary parent, or a bid for one.
#[derive(Debug, Clone, Copy)]
pub struct Secondary {
    pub id: SessionId,
    pub stripe: usize,
    /// The granted chunks, or before the grant, those that the relay may choose from.
    chunks: ChunkMask,
    first_chunk: u32,
    /// The parent's price at the time of the bid, which is what the subscription saves. The base
    /// layer keeps its own value, so that no enhancement displaces it.
    value: u16,
    /// When the bid times out, until it is granted.
    bid_expires_at: Option<Instant>,
    delivery_ratio: f32,
}

impl Secondary {
    pub fn is_granted(&self) -> bool {
        self.bid_expires_at.is_none()
    }

    /// Returns whether its delivery ratio is too low to keep it.
    pub fn has_failed(&self) -> bool {
        self.delivery_ratio < MIN_DELIVERY_RATIO
    }
}

/// The secondary parents of all stripes.
#[derive(Debug, Default)]
pub struct SecondarySelector {
    secondaries: Vec<Secondary>,
}

impl SecondarySelector {
    pub fn iter_granted(&self) -> impl Iterator<Item = &Secondary> {
        self.secondaries.iter().filter(|secondary| secondary.is_granted())
    }

    /// Returns whether `id` is a secondary parent of `stripe`, or has such a bid to answer.
    pub fn is_supplier(&self, stripe: usize, id: SessionId) -> bool {
        self.find_index(stripe, id).is_some()
    }

    /// Returns the secondary parent that owes `chunk` of `stripe`.
    pub fn find_sender(&self, stripe: usize, chunk: u32) -> Option<SessionId> {
        let is_sender = |other: &&Secondary| other.stripe == stripe && other.chunks.contains(chunk);
        self.iter_granted().find(is_sender).map(|secondary| secondary.id)
    }

    /// Returns the chunks of `stripe` that the parent owes. They are never empty.
    pub fn get_parent_chunks(&self, stripe: usize) -> ChunkMask {
        let granted = self.iter_granted().filter(|secondary| secondary.stripe == stripe);
        ChunkMask::ALL - granted.map(|secondary| secondary.chunks).collect()
    }

    /// Returns the bid for `stripe` that `id` must get. `credit` is that of the stripe's parent.
    pub fn build_bid(&self, id: SessionId, stripe: usize, credit: Option<u32>) -> Option<Bid> {
        let secondary = self.secondaries[self.find_index(stripe, id)?];
        Some(Bid {
            demand: Demand { stripe: stripe as u8, value: secondary.value },
            subtree_size: 0,
            is_relay: false,
            max_price: secondary.bid_expires_at.map(|_| secondary.value),
            first_chunk: credit.map(|first_chunk| first_chunk.max(secondary.first_chunk)),
            chunks: secondary.chunks,
        })
    }

    /// Bids for chunks of `need` at the cheapest supplier with spare uplink for which `is_allowed`
    /// holds, and returns it. Only its delay must cost less than `max_cost`: the subscription pays
    /// no price, because it displaces no child.
    pub fn place_bid(
        &mut self,
        context: &SchedulingContext<'_>,
        (need, first_chunk): (&Need, u32),
        (parent, max_cost): (&Supplier<'_>, f32),
        is_allowed: impl Fn(SessionId) -> bool,
    ) -> Option<SessionId> {
        // While viewers lack the base layer, chunks that return to the parent would displace one.
        let is_base_shortage = (context.suppliers.iter())
            .any(|other| value::exceeds_enhancements(other.advertisement.price));
        let price = parent.advertisement.price;
        if price < MIN_PARENT_PRICE || is_base_shortage {
            return None;
        }
        let (stripe, horizon) = (need.stripe, context.deadlines.get_horizon());
        let relayed = context.relay.get_relayed_chunks(stripe);
        let chunks = self.select_movable_chunks(stripe, relayed, first_chunk)?;
        let max_lag = horizon.scale_by(MAX_SECONDARY_LAG_SHARE);
        let is_eligible = |supplier: &&Supplier<'_>| {
            let advertisement = supplier.advertisement;
            advertisement.subscribable.contains(stripe)
                && advertisement.budget_kbps.saturating_mul(MIN_BUDGET_RATIO)
                    < parent.advertisement.budget_kbps
                && supplier.spare >= ChunkMask::compute_rate(need.rate, 1)
                && advertisement.epoch == parent.advertisement.epoch
                && supplier.debt <= MAX_SECONDARY_DEBT
                && supplier.predict_lag(need).is_some_and(|lag| lag <= max_lag)
                && supplier.get_delay_cost(need, horizon) < max_cost
                && !self.is_supplier(stripe, supplier.id)
                && is_allowed(supplier.id)
        };
        let get_cost = |supplier: &Supplier<'_>| {
            f32::from(supplier.advertisement.price) + supplier.get_delay_cost(need, horizon)
        };
        let supplier = (context.suppliers.iter().filter(is_eligible))
            .min_by(|left, right| get_cost(left).total_cmp(&get_cost(right)))?;
        self.secondaries.push(Secondary {
            id: supplier.id,
            stripe,
            chunks,
            first_chunk,
            value: if stripe == 0 { need.value } else { price.min(need.value) },
            bid_expires_at: Some(context.now + supplier.timeout),
            delivery_ratio: 1.0,
        });
        Some(supplier.id)
    }

    /// Records that `id` grants `chunks` of `stripe`, and returns whether a pending bid offered them.
    pub fn handle_grant(&mut self, stripe: usize, id: SessionId, chunks: ChunkMask) -> bool {
        let Some(index) = self.find_index(stripe, id) else { return false };
        let secondary = &mut self.secondaries[index];
        let is_answer = !secondary.is_granted() && chunks.is_subset_of(secondary.chunks);
        if is_answer {
            (secondary.bid_expires_at, secondary.chunks) = (None, chunks);
        }
        is_answer
    }

    /// Moves the credit of `id` for `stripe` to `first_chunk`, unless it is later already.
    pub fn advance_credit(&mut self, stripe: usize, id: SessionId, first_chunk: u32) {
        if let Some(index) = self.find_index(stripe, id) {
            let secondary = &mut self.secondaries[index];
            secondary.first_chunk = secondary.first_chunk.max(first_chunk);
        }
    }

    /// Records whether `id` delivered a segment of `stripe` before another holder had to.
    pub fn record_delivery(&mut self, stripe: usize, id: SessionId, is_on_time: bool) {
        if let Some(index) = self.find_index(stripe, id) {
            let ratio = &mut self.secondaries[index].delivery_ratio;
            *ratio += DELIVERY_GAIN * (f32::from(is_on_time) - *ratio);
        }
    }

    /// Removes and returns the bids that have timed out, the subscriptions that have failed, and
    /// those for which `has_ended` holds.
    pub fn remove_ended(
        &mut self,
        now: Instant,
        has_ended: impl Fn(&Secondary) -> bool,
    ) -> SmallVec<[Secondary; 2]> {
        let is_removed = |secondary: &mut Secondary| {
            secondary.bid_expires_at.is_some_and(|expires_at| now >= expires_at)
                || secondary.has_failed()
                || has_ended(secondary)
        };
        self.secondaries.extract_if(.., is_removed).collect()
    }

    /// Returns the chunks of `stripe` that a new bid may offer, unless a bid is pending. They exclude
    /// the `relayed` ones, which could return to the viewer in a loop. The parent keeps at least one
    /// phase, which varies with `first_chunk`.
    fn select_movable_chunks(
        &self,
        stripe: usize,
        relayed: ChunkMask,
        first_chunk: u32,
    ) -> Option<ChunkMask> {
        if self.secondaries.iter().any(|other| other.stripe == stripe && !other.is_granted()) {
            return None;
        }
        let parent_chunks = self.get_parent_chunks(stripe);
        let mut movable = parent_chunks - relayed;
        if movable == parent_chunks {
            let index = first_chunk % movable.count_phases();
            movable = movable - ChunkMask::from_chunk(movable.iter_phases().nth(index as usize)?);
        }
        (movable != ChunkMask::EMPTY).then_some(movable)
    }

    fn find_index(&self, stripe: usize, id: SessionId) -> Option<usize> {
        self.secondaries.iter().position(|other| other.stripe == stripe && other.id == id)
    }
}
