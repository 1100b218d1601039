//! The transportation step: one relay grants its uplink to the highest-valued bids.

use smallvec::SmallVec;

use super::Demand;
use crate::Bitrate;
use crate::session::SessionId;
use crate::stream::Layout;
use crate::wire::{Claim, StripeSet};

/// Stripes differ in rate, so one bid may need the uplink of several children.
const MAX_PREEMPTED_COUNT: usize = 3;

/// One granted subscription.
#[derive(Debug, Clone, Copy)]
pub struct Child {
    pub id: SessionId,
    pub demand: Demand,
}

/// The outcome of a bid.
#[derive(Debug)]
pub enum Decision {
    /// The bidder is now a child, in place of the `preempted` ones.
    Granted {
        preempted: SmallVec<[Child; MAX_PREEMPTED_COUNT]>,
    },
    Refused,
}

/// The subscriptions that a relay has granted.
#[derive(Debug, Default)]
pub struct Auction {
    /// By stripe, in decreasing rank. Among equals the newest is last.
    children: Vec<Vec<Child>>,
    granted: Bitrate,
    /// Children that each stripe may have whatever their rank. Only an origin sets it.
    pub seed_count: usize,
}

impl Auction {
    pub fn get_granted(&self) -> Bitrate {
        self.granted
    }

    /// Returns the granted rate of the layers above the base.
    pub fn get_enhancement_rate(&self) -> Bitrate {
        self.get_rate_above(0)
    }

    /// Returns the granted rate of the layers above `layer`.
    pub fn get_rate_above(&self, layer: usize) -> Bitrate {
        let get_rate = |list: &Vec<Child>| {
            list.first()
                .filter(|c| c.demand.layer > layer)
                .map(|c| c.demand.rate * list.len() as u64)
        };
        self.children.iter().filter_map(get_rate).sum()
    }

    /// Returns the children of `stripe`, large subtrees first.
    pub fn get_children(&self, stripe: usize) -> &[Child] {
        self.children.get(stripe).map_or(&[], Vec::as_slice)
    }

    pub fn iter_children(&self) -> impl Iterator<Item = &Child> {
        self.children.iter().flatten()
    }

    /// Returns the stripes that have children.
    pub fn get_relayed_stripes(&self) -> StripeSet {
        (0..self.children.len()).filter(|&stripe| !self.children[stripe].is_empty()).collect()
    }

    /// Returns the rank of the child that a bid would have to outbid.
    pub fn get_lowest_rank(&self) -> Option<u16> {
        self.children.iter().filter_map(|list| list.last()).map(|c| c.demand.get_rank()).min()
    }

    /// Returns the number of peers that receive `stripe` through this one, itself included.
    pub fn get_subtree_size(&self, stripe: usize) -> u16 {
        let sizes = self.get_children(stripe).iter().map(|c| c.demand.bid.claim.subtree_size);
        sizes.fold(1, u16::saturating_add)
    }

    /// Grants `bidder` its demand if that keeps the total within `budget`, after any preemption.
    pub fn handle_bid(&mut self, bidder: Child, budget: Bitrate) -> Decision {
        // An exchange that does not raise the total is acceptable even above the budget.
        let limit = budget.max(self.granted);
        let mut preempted = SmallVec::new();
        while self.granted + bidder.demand.rate > limit {
            let lowest = self.find_lowest(|child| self.can_displace(&bidder.demand, &child.demand));
            let next = lowest.filter(|_| preempted.len() < MAX_PREEMPTED_COUNT);
            let Some(child) = next else {
                preempted.into_iter().rev().for_each(|child| self.insert_child(child));
                return Decision::Refused;
            };
            self.remove_child(child.id, child.demand.get_stripe());
            preempted.push(child);
        }
        self.insert_child(bidder);
        Decision::Granted { preempted }
    }

    /// Removes the child that is cheapest to revoke, if the total exceeds `limit`.
    pub fn shed_child(&mut self, limit: Bitrate) -> Option<Child> {
        let child = (self.granted > limit).then(|| self.find_lowest(|_| true))??;
        self.remove_child(child.id, child.demand.get_stripe())
    }

    pub fn remove_child(&mut self, id: SessionId, stripe: usize) -> Option<Child> {
        let list = self.children.get_mut(stripe)?;
        let child = list.remove(list.iter().rposition(|child| child.id == id)?);
        self.granted -= child.demand.rate;
        Some(child)
    }

    /// Applies the renewed `claim` of a child.
    pub fn update_claim(&mut self, id: SessionId, claim: Claim) {
        let stripe = usize::from(claim.stripe);
        let current = self.get_children(stripe).iter().find(|child| child.id == id);
        if current.is_some_and(|child| child.demand.bid.claim != claim)
            && let Some(mut child) = self.remove_child(id, stripe)
        {
            child.demand.bid.claim = claim;
            self.insert_child(child);
        }
    }

    /// Stops pushing the chunks before `first_chunk` to a child.
    pub fn advance_child(&mut self, id: SessionId, stripe: usize, first_chunk: u32) {
        let mut children = self.children.get_mut(stripe).into_iter().flatten();
        if let Some(child) = children.find(|child| child.id == id) {
            child.demand.bid.first_chunk = first_chunk;
        }
    }

    /// Recomputes layers and rates. Returns the children whose stripe `layout` lacks.
    pub fn apply_layout(&mut self, layout: &Layout) -> Vec<Child> {
        let mut removed = Vec::new();
        self.granted = Bitrate::ZERO;
        for child in std::mem::take(&mut self.children).into_iter().flatten() {
            match Demand::new(child.demand.bid, layout) {
                Some(demand) => self.insert_child(Child { id: child.id, demand }),
                None => removed.push(child),
            }
        }
        removed
    }

    fn insert_child(&mut self, child: Child) {
        let stripe = child.demand.get_stripe();
        if self.children.len() <= stripe {
            self.children.resize_with(stripe + 1, Vec::new);
        }
        let list = &mut self.children[stripe];
        let rank = child.demand.get_rank();
        list.insert(list.partition_point(|other| other.demand.get_rank() >= rank), child);
        self.granted += child.demand.rate;
    }

    /// A stripe without a child at any origin is lost to all viewers, and no upgrade outranks the
    /// large subtrees of lower layers. So each stripe has a few seeds that rank does not decide.
    fn can_displace(&self, bidder: &Demand, child: &Demand) -> bool {
        let count_children = |demand: &Demand| self.get_children(demand.get_stripe()).len();
        let is_other_stripe = bidder.get_stripe() != child.get_stripe();
        if is_other_stripe && bidder.layer > 0 && count_children(child) <= self.seed_count {
            return false;
        }
        let is_relay = bidder.get_expected_subtree_size() > 1;
        let is_seed = is_other_stripe && is_relay && count_children(bidder) < self.seed_count;
        (is_seed && child.layer > 0) || bidder.can_preempt(child) || bidder.can_adopt(child)
    }

    fn find_lowest(&self, is_eligible: impl Fn(&Child) -> bool) -> Option<Child> {
        let lowest = self.children.iter().rev().filter_map(|list| list.last());
        lowest.filter(|c| is_eligible(c)).min_by_key(|c| c.demand.get_rank()).copied()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::{Bid, Reachability};

    const TOP_STRIPE: u8 = 15;
    const ONE_SLOT: Bitrate = Bitrate::from_kbps(350);

    fn build_child(index: u16, stripe: u8, is_playing: bool, subtree_size: u16) -> Child {
        let bid = Bid {
            claim: Claim { stripe, is_playing, subtree_size },
            is_voluntary: false,
            spare_slot_count: 0,
            reachability: Reachability::Cone,
            first_chunk: 0,
        };
        let layout = Layout::new([300, 700, 1400, 2600, 4500]).unwrap();
        Child { id: SessionId::from_index(index), demand: Demand::new(bid, &layout).unwrap() }
    }

    /// Returns whether `bidder` wins the only slot of a relay from `holder`.
    fn is_preempted(holder: Child, bidder: Child) -> bool {
        let mut auction = Auction::default();
        auction.handle_bid(holder, ONE_SLOT);
        let is_granted = matches!(auction.handle_bid(bidder, ONE_SLOT), Decision::Granted { .. });
        let ids: Vec<_> = auction.iter_children().map(|child| child.id).collect();
        assert_eq!(ids, [if is_granted { bidder.id } else { holder.id }]);
        is_granted
    }

    #[test]
    fn base_layer_outbids_any_subtree_of_a_higher_layer() {
        assert!(is_preempted(build_child(0, TOP_STRIPE, true, 5_000), build_child(1, 0, false, 1)));
        assert!(!is_preempted(
            build_child(0, 0, false, 1),
            build_child(1, TOP_STRIPE, true, 5_000)
        ));
    }

    #[test]
    fn upgrade_does_not_steal_within_its_layer() {
        let playing = build_child(0, TOP_STRIPE, true, 1);
        let upgrading = build_child(1, TOP_STRIPE - 1, false, 100);
        assert!(!is_preempted(playing, upgrading));
    }

    #[test]
    fn playing_leaf_preempts_an_upgrade_of_its_layer_only_if_that_is_a_leaf() {
        let playing = build_child(0, TOP_STRIPE, true, 1);
        assert!(is_preempted(build_child(1, TOP_STRIPE - 1, false, 1), playing));
        assert!(!is_preempted(build_child(1, TOP_STRIPE - 1, false, 2), playing));
    }

    #[test]
    fn larger_subtree_wins_only_by_a_margin() {
        let holder = build_child(0, TOP_STRIPE, true, 4);
        assert!(!is_preempted(holder, build_child(1, TOP_STRIPE, true, 8)));
        assert!(is_preempted(holder, build_child(1, TOP_STRIPE, true, 12)));
    }

    #[test]
    fn bidder_with_spare_uplink_adopts_a_leaf_of_its_stripe() {
        let mut bidder = build_child(1, TOP_STRIPE, false, 1);
        bidder.demand.bid.spare_slot_count = 1;
        assert!(is_preempted(build_child(0, TOP_STRIPE, true, 1), bidder));
        assert!(!is_preempted(build_child(0, TOP_STRIPE, true, 2), bidder));
        assert!(!is_preempted(build_child(0, TOP_STRIPE - 1, true, 1), bidder));
    }

    #[test]
    fn unseeded_stripe_takes_a_slot_from_a_lower_layer_and_keeps_it() {
        let mut auction = Auction { seed_count: 1, ..Auction::default() };
        let budget = ONE_SLOT * 2;
        for index in 0..2 {
            auction.handle_bid(build_child(index, 9, true, 500), budget);
        }
        let mut seed = build_child(2, TOP_STRIPE, false, 1);
        assert!(matches!(auction.handle_bid(seed, budget), Decision::Refused));
        seed.demand.bid.spare_slot_count = 1;
        assert!(matches!(auction.handle_bid(seed, budget), Decision::Granted { .. }));
        let rival = build_child(3, 9, true, 500);
        assert!(matches!(auction.handle_bid(rival, budget), Decision::Refused));
    }

    proptest! {
        #[test]
        fn grants_stay_within_the_budget_and_base_is_shed_last(
            bids in prop::collection::vec((0..16u8, any::<bool>(), 1..200u16), 1..80),
            budget_kbps in 0..8_000u64,
        ) {
            let budget = Bitrate::from_kbps(budget_kbps);
            let mut auction = Auction::default();
            for (index, (stripe, is_playing, subtree_size)) in (0..).zip(bids) {
                auction.handle_bid(build_child(index, stripe, is_playing, subtree_size), budget);
                let total: Bitrate = auction.iter_children().map(|child| child.demand.rate).sum();
                prop_assert_eq!(total, auction.get_granted());
                prop_assert!(total <= budget);
            }
            let is_base: Vec<_> = std::iter::from_fn(|| auction.shed_child(Bitrate::ZERO))
                .map(|child| child.demand.layer == 0)
                .collect();
            prop_assert!(is_base.is_sorted());
        }
    }
}
