//! Chooses where to bid: for a stripe that needs a parent, and for a voluntary move.

use super::Peer;
use super::dispatch::IDLE_TIMEOUT;
use super::parents::REFUSAL_BACKOFF;
use crate::allocation::path_cost::Supplier;
use crate::allocation::{Demand, PendingBid};
use crate::membership::{Neighbour, NeighbourKind};
use crate::session::{PublicKey, SessionId};
use crate::stream::{Layout, get_chunk_at};
use crate::wire::{Bid, Message};
use crate::{Duration, Instant, Suite};

/// Time for the answer to a bid, beyond the queueing delay of this peer's own link.
const BID_TIMEOUT: Duration = Duration::from_millis(300);
/// Further time if the session is still to be opened, through a NAT.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(350);
/// A search waits this long for an offer of idle uplink before it preempts or uses an origin.
const OFFER_WAIT: Duration = Duration::from_millis(180);
/// A viewer that has lacked the base layer for this long bids in parallel and dials every origin.
const RESCUE_DELAY: Duration = Duration::from_millis(250);
const RESCUE_BID_COUNT: usize = 3;
/// Behind a longer downlink queue, a viewer makes one bid at a time and no query.
const CONSTRAINED_QUEUE_DELAY: Duration = Duration::from_millis(600);
/// After this long, a rescue slows down: the viewer is cut off, or there is no uplink for it.
const RESCUE_DURATION: Duration = Duration::from_secs(3);
/// Cost of a rescue bid at a neighbour whose advertisement is missing or promises nothing.
const BLIND_BID_COST: f32 = 20_000.0;
/// Cost of a base parent that shared the failed path.
const SHARED_PATH_COST: f32 = 3_000.0;
/// Cost of opening a session; much higher when the base layer is waiting.
const SESSION_COST: f32 = 60.0;
const BASE_SESSION_COST: f32 = 1_500.0;
/// Cost per stripe that a parent supplies already: one failure should take few stripes.
const SHARED_PARENT_COST: f32 = 60.0;
/// Random cost that keeps viewers with the same offers from choosing the same relay.
const COST_NOISE: f32 = 150.0;
/// A voluntary move must gain this much, per root of the subtree size, and [`MOVE_MARGIN`] more.
const MOVE_MARGIN_PER_WEIGHT: f32 = 150.0;
const MOVE_MARGIN: f32 = 350.0;
/// Chance per tick that a leaf considers a move. It grows with the logarithm of the subtree.
const MOVE_PROBABILITY: f32 = 0.02;
/// The same when the stripe arrives late.
const LATE_MOVE_PROBABILITY: f32 = 0.08;
/// A subscription is not moved voluntarily before it is this old.
const MOVE_HOLD: Duration = Duration::from_secs(2);
/// Nor this soon after a stall, when every descendant of a lost relay sees a high lag.
const RESUME_HOLD: Duration = Duration::from_secs(3);
/// Where base uplink is short, adopting a leaf takes this many slots. The first estimates of a thin
/// uplink can be three slots too high, and such viewers would keep displacing each other.
pub(super) const MIN_ADOPTER_SLOT_COUNT: u64 = 4;

/// Where a bid can go.
#[derive(Debug, Clone, Copy)]
pub(super) enum Seller {
    Neighbour(SessionId),
    Candidate(PublicKey),
}

#[derive(Debug, Clone, Copy)]
struct Choice {
    seller: Seller,
    cost: f32,
    /// Whether the seller is a viewer with idle uplink.
    is_idle_relay: bool,
}

impl<S: Suite> Peer<S> {
    pub(super) fn search_parents(&mut self, now: Instant) {
        for stripe in self.target.stripes.iter() {
            self.expire_bids(now, stripe);
            self.search_parent(now, stripe);
            self.consider_move(now, stripe);
        }
    }

    fn expire_bids(&mut self, now: Instant, stripe: usize) {
        while let Some(&PendingBid { id, .. }) =
            self.subscriptions[stripe].bids.iter().find(|bid| bid.expires_at <= now)
        {
            tracing::debug!(stripe, seller = ?self.get_address(id), "bid timed out");
            self.remove_bid(id, stripe);
            // A late grant of the base layer is still welcome, so that bid is not withdrawn.
            if self.get_layer(stripe) > 0 {
                self.send_renewal(now, id);
            }
            let neighbour = &mut self.neighbours[id];
            neighbour.record_refusal(now, stripe, REFUSAL_BACKOFF);
            neighbour.advertisement_expires_at = now;
            neighbour.has_expired_bid = true;
            // Any origin can be reached, and its view of this peer's port settles the NAT type.
            if !neighbour.is_connected && self.discovery.nat.record_failed_connection() {
                self.dial_next_origin(now);
            }
        }
    }

    /// Bids for `stripe` and asks for offers, if it is in the target and has no working parent.
    pub(super) fn search_parent(&mut self, now: Instant, stripe: usize) {
        let subscription = &mut self.subscriptions[stripe];
        if subscription.get_working_parent().is_some() || !self.target.stripes.contains(stripe) {
            subscription.searching_since = None;
            return;
        }
        let age = now - *subscription.searching_since.get_or_insert(now);
        let demand = self.get_demand(now, stripe, false);
        let is_base = demand.layer == 0;
        let is_rescue = is_base && age >= RESCUE_DELAY && !self.origins.is_feed_stalled;
        let is_slow = age > RESCUE_DURATION || self.origins.is_feed_stalled;
        // A slow search does not bid at an origin that advertises no slot, so it gets no refusal.
        self.target.is_base_refused |= is_rescue && is_slow && self.is_home_full(now, &demand);
        // Answers would add to the queue that is the problem.
        let is_constrained =
            self.supply.is_muted || self.downlink_queue.get_delay() > CONSTRAINED_QUEUE_DELAY;
        let max_bid_count =
            if is_rescue && !is_slow && !is_constrained { RESCUE_BID_COUNT } else { 1 };
        let mut has_idle_relay = !self.subscriptions[stripe].bids.is_empty();
        while self.subscriptions[stripe].bids.len() < max_bid_count
            && let Some(choice) = self.select_seller(now, &demand, is_rescue && !is_slow, None)
        {
            has_idle_relay = choice.is_idle_relay;
            if !has_idle_relay && !is_base && age < OFFER_WAIT
                || !self.send_bid(now, choice.seller, &demand)
            {
                break;
            }
        }
        if (!has_idle_relay || is_rescue)
            && !is_constrained
            && now >= self.subscriptions[stripe].next_query_at
        {
            let interval = match (is_slow, self.target.is_base_refused) {
                (false, _) => Duration::from_millis(90),
                (true, false) => Duration::from_millis(450),
                (true, true) => self.randomize_delay(Duration::from_millis(1_000)),
            };
            self.subscriptions[stripe].next_query_at = now + interval * if is_base { 1 } else { 2 };
            self.query_neighbour(now, stripe);
            // The home origin has had its chance, and another may have uplink left.
            if is_rescue && age >= RESCUE_DELAY * 2 && (!is_slow || self.random.u8(..4) == 0) {
                self.dial_next_origin(now);
            }
        }
    }

    /// Returns whether the stripe of `demand` has no parent, and the home origin no slot for it.
    fn is_home_full(&self, now: Instant, demand: &Demand) -> bool {
        let Some(home) = self.origins.home.map(|id| &self.neighbours[id]) else { return false };
        self.subscriptions[demand.get_stripe()].parent.is_none()
            && now < home.advertisement_expires_at
            && !get_supplier(home).has_slot_for(demand, &self.config.mechanisms)
    }

    /// Now and then, bids for a cheaper parent while the present one keeps sending.
    fn consider_move(&mut self, now: Instant, stripe: usize) {
        let subscription = &self.subscriptions[stripe];
        let Some(parent) = subscription.get_working_parent() else { return };
        let has_damping = self.config.mechanisms.damping;
        let is_late = self.is_lag_excessive(stripe);
        let hold = if is_late { MOVE_HOLD / 2 } else { MOVE_HOLD };
        if !subscription.bids.is_empty()
            || self.is_downlink_busy(now)
            || has_damping && now - parent.attached_at < hold
            || has_damping && !is_late && now - parent.resumed_at < RESUME_HOLD
        {
            return;
        }
        let parent_id = parent.id;
        let Some(distance) = subscription.get_distance() else { return };
        let level =
            1 + self.supply.auction.get_children(stripe).len().checked_ilog2().map_or(0, |l| l + 1);
        let probability =
            if is_late { LATE_MOVE_PROBABILITY } else { MOVE_PROBABILITY } * level as f32;
        if has_damping && self.random.f32() >= probability
            || !self.get_playing_stripes().contains(stripe)
        {
            return;
        }
        let mut demand = self.get_demand(now, stripe, !is_late);
        // Potential that has not turned into children by now does not justify a move.
        demand.bid.spare_slot_count = demand.bid.spare_slot_count.min(2);
        let current_cost = get_supplier(&self.neighbours[parent_id]).get_holding_cost(
            &demand,
            distance,
            &self.config.mechanisms,
        );
        let weight = (demand.get_expected_subtree_size() as f32).sqrt();
        let margin = if has_damping { MOVE_MARGIN + MOVE_MARGIN_PER_WEIGHT * weight } else { 0.0 };
        // A seller that is nearer to the origins cannot be a descendant.
        let is_origin_child = self.neighbours[parent_id].kind == NeighbourKind::Origin;
        let max_distance = if is_late { distance - Duration::from_millis(500) } else { distance };
        match self.select_seller(
            now,
            &demand,
            false,
            Some(max_distance).filter(|_| !is_origin_child),
        ) {
            Some(choice) if is_late || choice.cost + margin < current_cost => {
                self.send_bid(now, choice.seller, &demand);
            }
            _ if is_late => self.query_neighbour(now, stripe),
            _ => {}
        }
    }

    /// Returns the bid that this peer would make for `stripe` now.
    pub(super) fn get_demand(&self, now: Instant, stripe: usize, is_voluntary: bool) -> Demand {
        let subscription = &self.subscriptions[stripe];
        let live_chunk = self.clock.get_time(now).map_or(0, get_chunk_at);
        let bid = Bid {
            claim: self.get_claim(stripe),
            is_voluntary,
            spare_slot_count: 0,
            reachability: self.get_reachability(),
            first_chunk: (subscription.newest_chunk + 1).max(live_chunk.saturating_sub(8)),
        };
        let mut demand = self
            .layout
            .and_then(|layout: Layout| Demand::new(bid, &layout))
            .unwrap_or(Demand::for_unknown_base(bid));
        demand.bid.spare_slot_count = self.count_spare_slots(&demand);
        demand
    }

    /// Returns the further children that this peer means to take on the stripe of `demand`.
    fn count_spare_slots(&self, demand: &Demand) -> u8 {
        let slot_count = self.supply.get_spare().as_bps() / demand.rate.as_bps().max(1);
        let preferred = self.supply.advertisement.preferred;
        let share = if self.target.is_base_refused {
            if slot_count >= MIN_ADOPTER_SLOT_COUNT { slot_count } else { 0 }
        } else if preferred.contains(demand.get_stripe()) {
            slot_count.div_ceil(preferred.len() as u64)
        } else {
            // Enough to adopt one leaf on each stripe of a layer.
            u64::from(slot_count >= 8 && !demand.bid.is_voluntary)
        };
        share.min(u8::MAX.into()) as u8
    }

    /// Returns the neighbours and candidates whose advertisements are current.
    pub(super) fn iter_suppliers(
        &self,
        now: Instant,
        stripe: usize,
    ) -> impl Iterator<Item = (Seller, Supplier<'_>)> {
        let neighbours = self.neighbours.iter().filter(move |neighbour| {
            now < neighbour.advertisement_expires_at
                && neighbour.is_biddable(now, stripe)
                && !neighbour.granted.contains(stripe)
        });
        let candidates = self.discovery.view.iter_candidates(now).map(|candidate| {
            let supplier = Supplier { advertisement: &candidate.advertisement, is_origin: false };
            (Seller::Candidate(candidate.contact.key), supplier)
        });
        neighbours.map(|n| (Seller::Neighbour(n.id), get_supplier(n))).chain(candidates)
    }

    /// Returns whether `neighbour` receives the base layer on another path than this peer.
    pub(super) fn is_base_independent(&self, neighbour: &Neighbour) -> bool {
        neighbour.kind == NeighbourKind::Origin
            || neighbour.advertisement.base_root != self.supply.advertisement.base_root
    }

    /// The shortest-path step: returns the seller with the least path cost.
    fn select_seller(
        &mut self,
        now: Instant,
        demand: &Demand,
        is_rescue: bool,
        max_distance: Option<Duration>,
    ) -> Option<Choice> {
        let (stripe, mechanisms) = (demand.get_stripe(), &self.config.mechanisms);
        let is_base_recovery =
            demand.layer == 0 && demand.bid.claim.is_playing && !demand.bid.is_voluntary;
        let advertised = self.iter_suppliers(now, stripe).filter_map(|(seller, supplier)| {
            let distance = supplier.advertisement.get_distance(stripe)?;
            if max_distance.is_some_and(|max_distance| distance >= max_distance) {
                return None;
            }
            let session_cost = match seller {
                Seller::Candidate(_) if is_base_recovery || is_rescue => BASE_SESSION_COST,
                Seller::Candidate(_) => SESSION_COST,
                Seller::Neighbour(id)
                    if is_base_recovery && !self.is_base_independent(&self.neighbours[id]) =>
                {
                    SHARED_PATH_COST
                }
                Seller::Neighbour(id) => {
                    SHARED_PARENT_COST * self.neighbours[id].subscribed.len() as f32
                }
            };
            let cost = supplier.get_bid_cost(demand, mechanisms)? + session_cost;
            let is_idle_relay = !supplier.is_origin && supplier.has_slot_for(demand, mechanisms);
            Some(Choice { seller, cost, is_idle_relay })
        });
        let blind = self.neighbours.iter().take_while(|_| is_rescue).filter_map(|neighbour| {
            let is_origin = neighbour.kind == NeighbourKind::Origin;
            let is_live = now - neighbour.received_at < Duration::from_millis(500);
            let is_possible = neighbour.is_connected
                && neighbour.is_biddable(now, stripe)
                && !neighbour.granted.contains(stripe)
                && (is_origin || is_live && neighbour.advertisement.budget_kbps > 0);
            let cost = BLIND_BID_COST * if is_origin && is_live { 0.5 } else { 1.0 };
            is_possible.then_some(Choice {
                seller: Seller::Neighbour(neighbour.id),
                cost,
                is_idle_relay: false,
            })
        });
        let mut random = self.random.clone();
        let noise = if mechanisms.damping { COST_NOISE } else { 0.0 };
        let best = (advertised.chain(blind))
            .map(|choice| Choice { cost: choice.cost + noise * random.f32(), ..choice })
            .min_by(|a, b| a.cost.total_cmp(&b.cost));
        self.random = random;
        best
    }

    /// Returns whether the bid is on its way.
    fn send_bid(&mut self, now: Instant, seller: Seller, demand: &Demand) -> bool {
        let id = match seller {
            Seller::Neighbour(id) => id,
            Seller::Candidate(key) => match self.connect_candidate(now, &key) {
                Some(id) if self.neighbours[id].is_biddable(now, demand.get_stripe()) => id,
                _ => return false,
            },
        };
        let queue_delay = self.get_own_queue_delay();
        let neighbour = &mut self.neighbours[id];
        let connect_delay = if neighbour.is_connected { Duration::ZERO } else { CONNECT_TIMEOUT };
        let expires_at = now + BID_TIMEOUT + connect_delay + queue_delay;
        neighbour.bidding.insert(demand.get_stripe());
        neighbour.keep_until(now + IDLE_TIMEOUT);
        neighbour.advertisement.take_slot(demand.rate);
        self.subscriptions[demand.get_stripe()].bids.push(PendingBid { id, expires_at });
        self.counters.bid_count += 1;
        tracing::debug!(seller = ?self.get_address(id), ?demand.bid, "bid");
        // The seller may refer a leaf to this peer, and needs the advertisement for that.
        if demand.bid.spare_slot_count > 0 {
            self.send_advertisement(now, id);
        }
        self.neighbours.send_message(now, id, &Message::Bid(demand.bid));
        true
    }
}

pub(super) fn get_supplier(neighbour: &Neighbour) -> Supplier<'_> {
    let is_origin = neighbour.kind == NeighbourKind::Origin;
    Supplier { advertisement: &neighbour.advertisement, is_origin }
}
