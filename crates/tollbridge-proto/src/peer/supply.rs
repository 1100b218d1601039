//! The parent's side of a subscription: granting, renewing, shedding and handing over.

use std::collections::VecDeque;

use super::Peer;
use super::budget::LoadHistory;
use super::dispatch::IDLE_TIMEOUT;
use super::search::MIN_ADOPTER_SLOT_COUNT;
use crate::allocation::{Auction, Child, Decision, Demand, Price, get_layers_wire_rate};
use crate::link::UplinkBudget;
use crate::session::SessionId;
use crate::wire::{Advertisement, Bid, Claim, Message, StripeSet, TreePath};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, Suite};

/// A child that is handed over keeps its stream this long.
pub(super) const HANDOVER_DURATION: Duration = Duration::from_secs(2);
/// Offers that precede a refusal or a revocation.
const REFERRAL_COUNT: usize = 2;
/// With this much backlog, a revocation has no offers: offers to every child would delay it.
const REFERRAL_BACKLOG_LIMIT: Duration = Duration::from_millis(600);
/// A standby's renewal is answered only after this much silence toward it.
const STANDBY_ANSWER_INTERVAL: Duration = Duration::from_secs(1);

/// An origin keeps at least its even share, divided by this, for each stripe.
const SEED_DIVISOR: u64 = 4;

#[derive(Debug)]
pub(super) struct Supply {
    pub auction: Auction,
    pub price: Price,
    pub budget: UplinkBudget,
    /// Revoked children that keep their stream until `handover_deadline`.
    pub leaving: Vec<Child>,
    handover_deadline: Instant,
    pub history: LoadHistory,
    /// Orders the stripes differently at each peer, which spreads the relays over the trees.
    pub preference_seed: u64,
    /// The advertisement, as of the last tick.
    pub advertisement: Advertisement,
    /// The virtual times of the rate limits on segments for neighbours that are not children:
    /// of the base layer, and of higher layers.
    pub non_child_repair_times: [Instant; 2],
    /// Padding packets to send: the receiver and the size.
    pub padding: VecDeque<(SessionId, usize)>,
}

impl Supply {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            auction: Auction::default(),
            price: Price::default(),
            budget: UplinkBudget::default(),
            leaving: Vec::new(),
            handover_deadline: Instant::ZERO,
            history: LoadHistory::default(),
            preference_seed: random.u64(..),
            advertisement: Advertisement::default(),
            non_child_repair_times: [Instant::ZERO; 2],
            padding: VecDeque::new(),
        }
    }

    pub fn has_children(&self) -> bool {
        self.auction.get_granted() > Bitrate::ZERO || !self.leaving.is_empty()
    }

    /// Returns everyone to whom `stripe` is pushed, large subtrees first.
    pub fn iter_receivers(&self, stripe: usize) -> impl Iterator<Item = &Child> {
        let leaving = self.leaving.iter().filter(move |child| child.demand.get_stripe() == stripe);
        self.auction.get_children(stripe).iter().chain(leaving)
    }

    pub fn get_spare(&self) -> Bitrate {
        self.budget.admission_limit - self.auction.get_granted()
    }
}

impl<S: Suite> Peer<S> {
    /// Updates the estimates, the budget, the price and the advertisement, and sheds any excess.
    pub(super) fn update_supply(&mut self, now: Instant, elapsed: Duration) {
        self.update_link(now);
        if self.is_publisher() {
            return;
        }
        self.update_budget(now);
        if let Some(layout) = self.layout.filter(|_| self.is_origin()) {
            let stream_rate = get_layers_wire_rate(&layout, LAYER_COUNT);
            let copy_count = self.supply.budget.admission_limit.as_bps() / stream_rate.as_bps();
            self.supply.auction.seed_count = (copy_count / SEED_DIVISOR) as usize;
        }
        self.update_collapse_state(now);
        if self.is_uplink_blocked(now) {
            return self.drop_all_children();
        }
        if !self.may_relay() {
            self.hand_over_excess_children(now);
        }
        if self.config.mechanisms.admission {
            while let Some(child) =
                self.supply.auction.shed_child(self.supply.budget.shedding_limit)
            {
                self.revoke_child(now, &child, None);
            }
        } else if let Some(child) = self.supply.auction.iter_children().last() {
            let excess = self.supply.auction.get_granted() - self.supply.budget.admission_limit;
            self.supply.price.add_unmet_demand(child.demand.get_value(), excess / 10);
        }
        if now >= self.supply.handover_deadline {
            while let Some(&child) = self.supply.leaving.last() {
                self.release_child(child.id, child.demand.get_stripe());
            }
        }
        self.supply.price.update(elapsed, self.supply.get_spare());
        self.update_advertisement(now);
    }

    /// Asks the children beyond the user's limits to move, and serves them until they have.
    pub(super) fn hand_over_excess_children(&mut self, now: Instant) {
        let limit = self.get_user_budget();
        self.supply.budget.admission_limit = self.supply.budget.admission_limit.min(limit);
        while let Some(child) = self.supply.auction.shed_child(limit) {
            self.hand_over_child(now, child);
        }
    }

    /// Asks the children of `stripe` to move, because this peer is about to release it.
    pub(super) fn revoke_stripe(&mut self, now: Instant, stripe: usize) {
        while let Some(&child) = self.supply.auction.get_children(stripe).first() {
            self.supply.auction.remove_child(child.id, stripe);
            self.revoke_child(now, &child, None);
        }
    }

    fn hand_over_child(&mut self, now: Instant, child: Child) {
        let stripe = child.demand.bid.claim.stripe;
        self.supply.leaving.push(child);
        self.supply.handover_deadline = now + HANDOVER_DURATION;
        self.send_offers(now, child.id, &child.demand, REFERRAL_COUNT);
        self.neighbours.send_message(now, child.id, &Message::Revoke { stripe, is_draining: true });
    }

    /// Tells a child that the auction has removed, and refers it to `successor` or to others.
    pub(super) fn revoke_child(&mut self, now: Instant, child: &Child, successor: Option<&Child>) {
        let stripe = child.demand.bid.claim.stripe;
        tracing::debug!(
            stripe,
            child = ?self.get_address(child.id),
            is_preempted = successor.is_some(),
            budget_kbps = self.supply.budget.shedding_limit.as_kbps(),
            backlog_ms = self.get_backlog_duration().as_millis(),
            "revoking"
        );
        self.counters.revoked_child_count += 1;
        self.release_child(child.id, stripe.into());
        self.neighbours[child.id].keep_session_until(now + IDLE_TIMEOUT);
        match successor.filter(|successor| successor.demand.can_adopt(&child.demand)) {
            Some(successor) => self.send_successor_offer(now, child.id, successor),
            None => {
                self.supply.price.add_unmet_demand(child.demand.get_value(), child.demand.rate);
                if self.get_backlog_duration() < REFERRAL_BACKLOG_LIMIT {
                    self.send_offers(now, child.id, &child.demand, REFERRAL_COUNT);
                }
            }
        }
        self.neighbours.send_message(
            now,
            child.id,
            &Message::Revoke { stripe, is_draining: false },
        );
    }

    /// Stops sending `stripe` to `id`.
    pub(super) fn release_child(&mut self, id: SessionId, stripe: usize) {
        self.supply.auction.remove_child(id, stripe);
        let is_released = |c: &mut Child| (c.id, c.demand.get_stripe()) == (id, stripe);
        let is_handed_over = self.supply.leaving.extract_if(.., is_released).count() > 0;
        self.neighbours[id].granted.remove(stripe);
        // The segments that wait for a child that is handed over bridge the time to its new parent.
        if !is_handed_over {
            self.send_queue.cancel_transfers(|t| t.id == id && usize::from(t.stripe) == stripe);
        }
    }

    pub(super) fn handle_bid(&mut self, now: Instant, id: SessionId, mut bid: Bid) {
        let stripe = usize::from(bid.claim.stripe);
        self.neighbours[id].keep_session_until(now + IDLE_TIMEOUT);
        if self.neighbours[id].granted.contains(stripe) {
            self.release_child(id, stripe);
        }
        let is_base_only = self.supply.auction.get_enhancement_rate() == Bitrate::ZERO;
        let is_slot_count_unreliable =
            is_base_only && u64::from(bid.spare_slot_count) < MIN_ADOPTER_SLOT_COUNT;
        if !self.config.mechanisms.insertion || is_slot_count_unreliable {
            bid.spare_slot_count = 0;
        }
        let demand = self.layout.and_then(|layout| Demand::new(bid, &layout));
        let Some((demand, path)) = demand.zip(self.get_path_for(now, id, stripe)) else {
            return self.refuse_bid(now, id, bid, demand, false);
        };
        let bidder = Child { id, demand };
        let budget = self.get_budget_for(&demand);
        let Decision::Granted { preempted } = self.supply.auction.handle_bid(bidder, budget) else {
            if !bid.is_voluntary {
                self.supply.price.add_unmet_demand(demand.get_value(), demand.rate);
            }
            return self.refuse_bid(now, id, bid, Some(demand), true);
        };
        self.neighbours[id].granted.insert(stripe);
        self.send_advertisement(now, id);
        let newest_chunk = self.subscriptions[stripe].newest_chunk;
        let grant = Message::Grant { stripe: bid.claim.stripe, path, newest_chunk };
        self.neighbours.send_message(now, id, &grant);
        for child in preempted {
            self.revoke_child(now, &child, Some(&bidder));
        }
        // A parent that takes this peer for a leaf would be too quick to revoke it.
        if self.supply.auction.get_children(stripe).len() == 1
            && self.is_viewer()
            && let Some(parent) = self.subscriptions[stripe].get_parent_id()
        {
            self.neighbours[parent].renew_at = now;
        }
    }

    /// Returns the path that `id` would get on `stripe`, or `None` if this peer cannot supply it.
    fn get_path_for(&self, now: Instant, id: SessionId, stripe: usize) -> Option<TreePath> {
        self.get_offered_distance(now, stripe)?;
        if self.is_origin() {
            return Some(TreePath::default());
        }
        let path = self.subscriptions[stripe].get_child_path(self.tag);
        (!path.contains((&self.neighbours[id].key).into())).then_some(path)
    }

    fn refuse_bid(
        &mut self,
        now: Instant,
        id: SessionId,
        bid: Bid,
        demand: Option<Demand>,
        is_full: bool,
    ) {
        self.send_advertisement(now, id);
        if let Some(demand) = demand {
            self.send_offers(now, id, &demand, REFERRAL_COUNT);
        }
        self.neighbours.send_message(
            now,
            id,
            &Message::Refuse { stripe: bid.claim.stripe, is_full },
        );
    }

    pub(super) fn handle_renewal(&mut self, now: Instant, id: SessionId, claims: &[Claim]) {
        let granted = self.neighbours[id].granted;
        let claimed: StripeSet = claims.iter().map(|claim| usize::from(claim.stripe)).collect();
        for stripe in (granted - claimed).iter() {
            self.release_child(id, stripe);
        }
        for &claim in claims {
            if granted.contains(claim.stripe.into()) {
                self.supply.auction.update_claim(id, claim);
            } else {
                let revoke = Message::Revoke { stripe: claim.stripe, is_draining: false };
                self.neighbours.send_message(now, id, &revoke);
            }
        }
        // An empty renewal without subscriptions keeps a standby session open.
        if claims.is_empty() && granted.is_empty() {
            self.neighbours[id].keep_session_until(now + IDLE_TIMEOUT * 2);
            // A repeated release looks the same, and its sender has no room for answers.
            if now - self.neighbours[id].sent_at > STANDBY_ANSWER_INTERVAL {
                self.send_advertisement(now, id);
            }
        }
    }
}
