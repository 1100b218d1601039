//! The value and the cost of one subscription.

use crate::stream::Layout;
use crate::wire::{Bid, Reachability};
use crate::{Bitrate, LAYER_COUNT};

/// Value between one layer and the next.
pub const LAYER_VALUE: u16 = 100;
/// Value of playing a layer over upgrading to it.
pub const PLAYING_VALUE: u16 = 50;
/// Rank per factor of 1.41 in weight: a subtree of 8 about equals a leaf one layer lower.
const HALF_DOUBLING_RANK: u16 = 18;
/// Keeps every base subscription above every enhancement subscription.
const BASE_RANK: u16 = 1_000;
/// A bid must exceed a child's rank by more than this, so that two cannot displace each other.
const PREEMPTION_MARGIN: u16 = 40;
/// A bidder that reaches only open peers counts as this many peers.
const RESTRICTED_WEIGHT_FACTOR: u32 = 3;

/// Block headers and repairs, per payload byte.
const WIRE_FACTOR: f64 = 1.055;
/// The manifest and the partly filled last block of each segment.
const SEGMENT_OVERHEAD: Bitrate = Bitrate::from_kbps(8);
/// The wire rate that a viewer assumes for the base layer until it has seen a layout.
const ASSUMED_BASE_RATE: Bitrate = Bitrate::from_kbps(330);

/// Returns the rate that one subscription to `stripe` takes on a link.
pub fn get_stripe_wire_rate(layout: &Layout, stripe: usize) -> Bitrate {
    layout.get_stripe_rate(stripe).scale_by(WIRE_FACTOR) + SEGMENT_OVERHEAD
}

/// Returns the rate that the lowest `layer_count` layers take on a link.
pub fn get_layers_wire_rate(layout: &Layout, layer_count: usize) -> Bitrate {
    let stripe_count = layout.get_cumulative_stripe_count(layer_count);
    layout.get_cumulative_rate(layer_count).scale_by(WIRE_FACTOR)
        + SEGMENT_OVERHEAD * stripe_count as u64
}

/// A bid, with the facts that the layout adds.
#[derive(Debug, Clone, Copy)]
pub struct Demand {
    pub bid: Bid,
    pub layer: usize,
    pub rate: Bitrate,
}

impl Demand {
    /// Returns `None` if `layout` lacks the stripe of `bid`.
    pub fn new(bid: Bid, layout: &Layout) -> Option<Self> {
        let stripe = usize::from(bid.claim.stripe);
        (stripe < layout.get_stripe_count()).then(|| Self {
            bid,
            layer: layout.get_layer(stripe),
            rate: get_stripe_wire_rate(layout, stripe),
        })
    }

    /// Returns the demand of a joining viewer, which has seen no layout yet.
    pub fn for_unknown_base(bid: Bid) -> Self {
        Self { bid, layer: 0, rate: ASSUMED_BASE_RATE }
    }

    pub fn get_stripe(&self) -> usize {
        self.bid.claim.stripe.into()
    }

    /// Returns the value in the units of a price. A lower layer is always worth more.
    pub fn get_value(&self) -> u16 {
        Self::get_layer_value(self.layer, self.bid.claim.is_playing)
    }

    /// Returns the value of a subscription to `layer`. Every base subscription counts as playing.
    pub fn get_layer_value(layer: usize, is_playing: bool) -> u16 {
        LAYER_VALUE * (LAYER_COUNT - layer) as u16
            + PLAYING_VALUE * u16::from(is_playing || layer == 0)
    }

    /// Returns the number of peers that depend on the subscription, which ranks equal values.
    pub fn get_weight(&self) -> u32 {
        let is_restricted = self.bid.reachability == Reachability::Symmetric;
        u32::from(self.bid.claim.subtree_size.max(1))
            * if is_restricted { RESTRICTED_WEIGHT_FACTOR } else { 1 }
    }

    /// Returns whether the child relays the base layer, so that its segments leave before a leaf's.
    pub fn is_base_relay(&self) -> bool {
        self.layer == 0 && self.bid.claim.subtree_size > 1
    }

    /// Returns the number of peers that may soon depend on the subscription.
    pub fn get_expected_subtree_size(&self) -> u32 {
        u32::from(self.bid.claim.subtree_size.max(1)) + u32::from(self.bid.spare_slot_count)
    }

    /// Returns the value of the subscription with its subtree, by which a relay orders its
    /// children. A leaf finds another parent unnoticed, whereas a relay that loses one delays many
    /// peers.
    pub fn get_rank(&self) -> u16 {
        let base_rank = if self.layer == 0 { BASE_RANK } else { 0 };
        // Squaring the weight resolves half doublings.
        let half_doublings = u64::from(self.get_weight()).pow(2).ilog2() as u16;
        base_rank + self.get_value() + half_doublings * HALF_DOUBLING_RANK
    }

    /// Returns whether this demand outbids a child of `rank`.
    pub fn can_outbid(&self, rank: u16) -> bool {
        // An upgrade bids without its subtree, so it takes uplink only from a higher layer.
        let own_rank = if self.bid.claim.is_playing || self.layer == 0 {
            self.get_rank()
        } else {
            self.get_value()
        };
        own_rank > rank.saturating_add(PREEMPTION_MARGIN)
    }

    /// Returns whether this demand gains enough to make a child of `weight` look for a parent. Of
    /// the voluntary moves, only one that lifts a much larger base subtree does.
    pub fn justifies_preemption(&self, weight: u32) -> bool {
        !self.bid.is_voluntary || (self.layer == 0 && self.get_weight() > 2 * weight)
    }

    /// Returns whether this demand may take the uplink of `other`, which then looks elsewhere.
    pub fn can_preempt(&self, other: &Self) -> bool {
        let is_base_exchange = self.layer == 0 && other.layer == 0;
        self.can_outbid(other.get_rank())
            && self.justifies_preemption(other.get_weight())
            && (self.bid.claim.is_playing || !is_base_exchange)
    }

    /// Returns whether this bidder may take the slot of the leaf `other` and become its parent.
    pub fn can_adopt(&self, other: &Self) -> bool {
        self.bid.claim.stripe == other.bid.claim.stripe
            && other.bid.claim.subtree_size <= 1
            && self.bid.spare_slot_count > u8::from(self.bid.is_voluntary)
            && self.bid.reachability.can_reach(other.bid.reachability)
    }
}
