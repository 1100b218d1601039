//! The parent's side: the uplink budget, admission, shedding, the price and advertisements.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::Peer;
use super::dispatch::IDLE_TIMEOUT;
use crate::allocation::{Auction, Child, Decision, Demand, Price, get_layers_wire_rate};
use crate::link::{LinkLoad, UplinkBudget};
use crate::session::SessionId;
use crate::wire::{Advertisement, Bid, Claim, Message, PeerTag, StripeSet, TreePath};
use crate::{Bitrate, Duration, Fault, Instant, Suite};

/// A child that is handed over keeps its stream this long.
pub(super) const HANDOVER_DURATION: Duration = Duration::from_secs(2);
/// The share of a relay's budget that upgrades leave for viewers that have lost a parent.
const RELAY_RESERVE: f64 = 0.03;
/// The share of an origin's budget that only the base layer and relays may take.
const ORIGIN_RESERVE: f64 = 0.05;
/// A relay with no enhancement to shed keeps this share free, so that it sheds no base child.
const BASE_ONLY_RESERVE: f64 = 0.05;
/// A standing backlog reduces the budget by the rate that would drain it in this time.
const BACKLOG_DRAIN_DURATION: Duration = Duration::from_secs(3);
/// A standing backlog up to this long stops admissions, but sheds nobody.
const TOLERATED_BACKLOG: Duration = Duration::from_millis(350);
/// By this time without the base layer, a viewer with a working uplink has reached an origin.
const MUTE_DELAY: Duration = Duration::from_millis(900);
/// An uplink with a longer queue is blocked.
const BLOCKED_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// Grants may exceed a fallen estimate for this long, in case the fall is noise.
const OVERCOMMIT_DURATION: Duration = Duration::from_millis(1_500);
/// The standing backlog is the minimum over this many ticks, which outlasts a keyframe's burst.
const BACKLOG_TICK_COUNT: usize = 10;
/// A stripe without a new segment for this long is not offered, and its children are told.
const STALL_LIMIT: Duration = Duration::from_millis(500);
/// Children that a viewer keeps when its downlink barely holds the base layer.
const THIN_DOWNLINK_CHILD_COUNT: u64 = 5;
/// A relay concentrates on one more stripe for each time that its budget holds this rate.
const RATE_PER_PREFERRED_STRIPE: Bitrate = Bitrate::from_kbps(10_000);

#[derive(Debug)]
pub(super) struct Supply {
    pub auction: Auction,
    pub price: Price,
    pub budget: UplinkBudget,
    /// Revoked children that keep their stream until `handover_deadline`.
    leaving: Vec<Child>,
    handover_deadline: Instant,
    /// Whether the uplink is kept for this viewer's own rescue, so that it answers nobody.
    pub is_muted: bool,
    /// When the grants last fitted the estimated capacity.
    within_capacity_at: Instant,
    backlog_history: [u64; BACKLOG_TICK_COUNT],
    /// Orders the stripes differently at each peer, which spreads the relays over the trees.
    preference_seed: u64,
    /// The advertisement, as of the last tick.
    advertisement: Advertisement,
    /// The virtual times of the rate limits on segments for neighbours that are not children:
    /// of the base layer, and of higher layers.
    pub foreign_repair_times: [Instant; 2],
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
            is_muted: false,
            within_capacity_at: Instant::ZERO,
            backlog_history: [0; BACKLOG_TICK_COUNT],
            preference_seed: random.u64(..),
            advertisement: Advertisement::default(),
            foreign_repair_times: [Instant::ZERO; 2],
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

    pub fn get_base_root(&self) -> PeerTag {
        self.advertisement.base_root
    }

    pub fn get_preferred_stripes(&self) -> StripeSet {
        self.advertisement.preferred
    }
}

impl<S: Suite> Peer<S> {
    pub(super) fn may_relay(&self) -> bool {
        let (limits, sent) = (&self.config.limits, &self.counters.sent);
        let sent_bytes = sent.media + sent.repair + sent.control + sent.probe;
        limits.relay
            && self.drain_deadline.is_none()
            && limits.upload_quota_bytes.is_none_or(|quota| sent_bytes < quota)
    }

    pub(super) fn get_backlog_duration(&self) -> Duration {
        self.link.get_uplink_capacity().get_transfer_time(self.send_queue.get_backlog_bytes())
    }

    /// Updates the estimates, the budget, the price and the advertisement, and sheds any excess.
    pub(super) fn update_supply(&mut self, now: Instant, elapsed: Duration) {
        self.update_link(now);
        if self.is_publisher() {
            return;
        }
        self.update_budget(now);
        self.supply.is_muted = self.is_uplink_blocked(now);
        if self.supply.is_muted {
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

    /// Returns whether this viewer has lost the base layer while its uplink is so full that its own
    /// requests do not get through.
    fn is_uplink_blocked(&self, now: Instant) -> bool {
        let capacity = self.link.get_uplink_capacity();
        let has_collapsed = self.link.get_uplink_budget().shedding_limit < capacity / 4
            || self.link.get_uplink_queue_delay() > BLOCKED_QUEUE_DELAY;
        self.is_viewer()
            && self.subscriptions[0].had_parent
            && now - self.subscriptions[0].verified_at > MUTE_DELAY
            && !self.origins.is_feed_stalled
            && (has_collapsed && self.origins.home.is_none() || self.supply.is_muted)
    }

    /// Stops all sending to children without telling them, which would take uplink too.
    fn drop_all_children(&mut self) {
        self.supply.budget = UplinkBudget::default();
        self.supply.padding.clear();
        self.send_queue.cancel_transfers(|_| true);
        while let Some(child) = self.supply.auction.shed_child(Bitrate::ZERO) {
            self.release_child(child.id, child.demand.get_stripe());
        }
    }

    fn update_link(&mut self, now: Instant) {
        let mut receivers: SmallVec<[_; 16]> = (self.target.stripes.iter())
            .filter_map(|stripe| Some(self.subscriptions[stripe].get_working_parent()?.id))
            .collect();
        // A viewer that finds no parent measures its uplink too: it may win a slot by insertion.
        receivers
            .extend(self.origins.home.filter(|_| self.is_origin() || self.target.is_base_refused));
        let (subscribed, next_layer) = self.get_downlink_load();
        let load = LinkLoad {
            granted: self.supply.auction.get_granted(),
            backlog_bytes: self.send_queue.get_backlog_bytes(),
            is_in_demand: self.supply.price.has_unmet_demand(),
            may_relay: self.may_relay() && !receivers.is_empty(),
            max_upload: self.config.limits.max_upload.filter(|_| self.supply.leaving.is_empty()),
            subscribed,
            next_layer,
        };
        self.link.update(now, &load);
        for &id in receivers.iter().cycle() {
            let Some(wire_bytes) = self.link.poll_padding(now) else { break };
            self.supply.padding.push_back((id, wire_bytes));
        }
    }

    fn update_budget(&mut self, now: Instant) {
        let history = &mut self.supply.backlog_history;
        history.rotate_left(1);
        history[BACKLOG_TICK_COUNT - 1] = self.send_queue.get_backlog_bytes();
        let standing_bytes = history.iter().copied().min().unwrap_or(0);
        let tolerated_bytes = self.link.get_uplink_capacity().get_transfer_bytes(TOLERATED_BACKLOG);
        let get_drain_rate = |bytes| Bitrate::from_transfer(bytes, BACKLOG_DRAIN_DURATION);
        let mut measured = self.link.get_uplink_budget();
        let capacity = self.link.get_uplink_capacity();
        if self.supply.auction.get_granted() <= capacity {
            self.supply.within_capacity_at = now;
        } else if now - self.supply.within_capacity_at > OVERCOMMIT_DURATION {
            measured.shedding_limit = measured.shedding_limit.min(capacity);
        }
        let feedback_limit = self.get_feedback_limit();
        measured.admission_limit = measured.admission_limit.min(feedback_limit / 2);
        measured.shedding_limit = measured.shedding_limit.min(feedback_limit);
        self.supply.budget = if self.has_fault(Fault::FalseCapacity) {
            let claimed = Bitrate::from_kbps(100_000);
            UplinkBudget { admission_limit: claimed, shedding_limit: claimed }
        } else if self.may_relay() {
            UplinkBudget {
                admission_limit: (measured.admission_limit - get_drain_rate(standing_bytes))
                    .min(self.get_user_budget()),
                shedding_limit: measured.shedding_limit
                    - get_drain_rate(standing_bytes.saturating_sub(tolerated_bytes)),
            }
        } else {
            UplinkBudget::default()
        };
    }

    /// Returns the rate of children whose feedback fits a downlink that barely holds the base layer.
    fn get_feedback_limit(&self) -> Bitrate {
        let base_rate = self.layout.map_or(Bitrate::ZERO, |l| get_layers_wire_rate(&l, 1));
        let is_thin = self.is_viewer() && self.link.get_downlink_capacity() < base_rate * 3 / 2;
        if is_thin { base_rate * THIN_DOWNLINK_CHILD_COUNT } else { Bitrate::MAX }
    }

    /// Returns the rate that the user's limits leave for children, beside control traffic.
    fn get_user_budget(&self) -> Bitrate {
        match self.config.limits.max_upload {
            _ if !self.may_relay() => Bitrate::ZERO,
            Some(rate) => rate.scale_by(0.95) - Bitrate::from_kbps(30),
            None => Bitrate::MAX,
        }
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
        self.send_offers(now, child.id, &child.demand, 2);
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
        self.neighbours[child.id].keep_until(now + IDLE_TIMEOUT);
        match successor.filter(|successor| successor.demand.can_adopt(&child.demand)) {
            Some(successor) => self.send_successor_offer(now, child.id, successor),
            None => {
                self.supply.price.add_unmet_demand(child.demand.get_value(), child.demand.rate);
                // When the uplink has collapsed, offers to every child would delay the revocations.
                if self.get_backlog_duration() < Duration::from_millis(600) {
                    self.send_offers(now, child.id, &child.demand, 2);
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
        self.supply.leaving.retain(|c| (c.id, c.demand.get_stripe()) != (id, stripe));
        self.neighbours[id].granted.remove(stripe);
        self.send_queue.cancel_transfers(|t| t.id == id && usize::from(t.stripe) == stripe);
    }

    pub(super) fn handle_bid(&mut self, now: Instant, id: SessionId, mut bid: Bid) {
        let stripe = usize::from(bid.claim.stripe);
        self.neighbours[id].keep_until(now + IDLE_TIMEOUT);
        if self.neighbours[id].granted.contains(stripe) {
            self.release_child(id, stripe);
        }
        if !self.config.mechanisms.insertion {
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

    /// Returns the total that may be granted with `demand` included.
    fn get_budget_for(&self, demand: &Demand) -> Bitrate {
        let (mechanisms, limit) = (&self.config.mechanisms, self.supply.budget.admission_limit);
        let is_recovery = demand.bid.claim.is_playing && !demand.bid.is_voluntary;
        let backlog_bytes = self.send_queue.get_backlog_bytes_through(demand.layer as u8);
        if !mechanisms.admission && self.may_relay() {
            Bitrate::MAX
        } else if backlog_bytes
            > self.link.get_uplink_capacity().get_transfer_bytes(TOLERATED_BACKLOG)
        {
            // The children that were admitted last are still catching up.
            Bitrate::ZERO
        } else if mechanisms.prices && !demand.is_affordable_at(self.supply.price.get_value()) {
            // Idle uplink is kept for bids of higher value, but an exchange may still succeed.
            Bitrate::ZERO
        } else if demand.layer == 0 && self.supply.auction.get_enhancement_rate() == Bitrate::ZERO {
            limit.scale_by(1.0 - BASE_ONLY_RESERVE)
        } else if demand.layer == 0 && !demand.bid.is_voluntary {
            limit
        } else if self.is_origin() && demand.get_weight() <= 2 {
            limit.scale_by(1.0 - ORIGIN_RESERVE)
        } else if is_recovery {
            limit
        } else {
            limit.scale_by(1.0 - RELAY_RESERVE)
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
            self.send_offers(now, id, &demand, 2);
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
        // An empty renewal without subscriptions keeps a standby session warm.
        if claims.is_empty() && granted.is_empty() {
            self.neighbours[id].keep_until(now + IDLE_TIMEOUT * 2);
            self.send_advertisement(now, id);
        }
    }

    /// Returns the stripes on which this peer receives nothing.
    pub(super) fn find_stalled_stripes(&self, now: Instant) -> StripeSet {
        let is_stalled = |&stripe: &usize| {
            now - self.subscriptions[stripe].verified_at > STALL_LIMIT / 2
                && !self.has_fault(Fault::Withhold)
        };
        self.supply.auction.get_relayed_stripes().iter().filter(is_stalled).collect()
    }

    /// Returns this peer's distance from the origins on `stripe`, if it can take a child there.
    pub(super) fn get_offered_distance(&self, now: Instant, stripe: usize) -> Option<Duration> {
        let subscription = &self.subscriptions[stripe];
        let parent = subscription.get_working_parent().filter(|_| self.may_relay())?;
        if self.is_origin() {
            return (now - subscription.verified_at < STALL_LIMIT * 2).then_some(subscription.lag);
        }
        let is_flowing = subscription.is_flowing(now, STALL_LIMIT);
        let is_usable = is_flowing && !parent.path.is_full() && !self.is_lag_excessive(stripe);
        subscription.get_distance().filter(|_| is_usable)
    }

    fn update_advertisement(&mut self, now: Instant) {
        let mut advertisement = Advertisement::default();
        let offered = match self.layout {
            Some(layout) if self.is_origin() => StripeSet::from_count(layout.get_stripe_count()),
            _ => self.get_playing_stripes() | self.supply.auction.get_relayed_stripes(),
        };
        for stripe in offered.iter() {
            if let Some(distance) = self.get_offered_distance(now, stripe) {
                advertisement.set_distance(stripe, distance);
            }
        }
        advertisement.preferred =
            if self.is_origin() { offered } else { self.select_preferred_stripes(now) };
        let base_parent = self.subscriptions[0].parent.as_ref();
        advertisement.base_root = base_parent.and_then(|p| p.path.get_root()).unwrap_or(self.tag);
        advertisement.reachability = self.get_reachability();
        advertisement.unmet_layer = self.target.unmet_layer.map(|layer| layer as u8);
        self.supply.advertisement = advertisement;
    }

    /// Returns the stripes that this peer relays already, and its few first choices.
    fn select_preferred_stripes(&self, now: Instant) -> StripeSet {
        let mut preferred = self.supply.auction.get_relayed_stripes();
        let count =
            1 + self.supply.budget.admission_limit.as_bps() / RATE_PER_PREFERRED_STRIPE.as_bps();
        let mut eligible = self.get_dependable_stripes(now);
        let get_rank = |&stripe: &usize| {
            fastrand::Rng::with_seed(self.supply.preference_seed ^ stripe as u64).u64(..)
        };
        for _ in 0..count {
            let Some(stripe) = eligible.iter().max_by_key(get_rank) else { break };
            eligible.remove(stripe);
            preferred.insert(stripe);
        }
        preferred
    }

    /// Returns the advertisement with the spare uplink and the price of this moment.
    pub(super) fn get_advertisement(&self) -> Advertisement {
        let supply = &self.supply;
        let mut advertisement = supply.advertisement.clone();
        let reserve = if self.is_origin() { ORIGIN_RESERVE } else { 0.0 };
        let budget = supply.budget.admission_limit.scale_by(1.0 - reserve);
        advertisement.budget_kbps = budget.as_kbps() as u32;
        advertisement.spare_kbps = (budget - supply.auction.get_granted()).as_kbps() as u32;
        advertisement.price = supply.price.get_value();
        advertisement.lowest_rank = supply.auction.get_lowest_rank();
        advertisement
    }

    pub(super) fn send_advertisement(&mut self, deadline: Instant, id: SessionId) {
        let message = Message::Advertisement(self.get_advertisement());
        self.neighbours.send_message(deadline, id, &message);
    }
}
