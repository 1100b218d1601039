//! Chooses where to bid for a stripe that needs a parent.

use super::Peer;
use super::dispatch::IDLE_TIMEOUT;
use super::parents::REFUSAL_BACKOFF;
use crate::allocation::path_cost::Supplier;
use crate::allocation::{Demand, PendingBid};
use crate::membership::{Neighbour, NeighbourKind};
use crate::session::{PublicKey, SessionId};
use crate::wire::{Bid, Message, Reachability};
use crate::{Duration, Instant, Suite};

/// Time for the answer to a bid, beyond the queueing delay of this peer's own link.
const BID_TIMEOUT: Duration = Duration::from_millis(300);
/// Further time if the session is still to be opened, through a NAT.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(350);
/// Further time while the answer may be waiting on a thin downlink.
const QUEUED_ANSWER_GRACE: Duration = Duration::from_millis(500);
/// Interval between the queries of a search.
const QUERY_INTERVAL: Duration = Duration::from_millis(90);
/// The same after [`RESCUE_DURATION`], or while the feed is stalled.
const SLOW_QUERY_INTERVAL: Duration = Duration::from_millis(450);
/// The least such interval once an origin has refused the base layer.
const REFUSED_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// A viewer that has lacked the base layer for this long bids in parallel and dials every origin.
const RESCUE_DELAY: Duration = Duration::from_millis(250);
const RESCUE_BID_COUNT: usize = 3;
/// After this long, a viewer bids in parallel for a stripe that its higher layers depend on.
const LOWER_LAYER_BID_DELAY: Duration = Duration::from_millis(100);
const LOWER_LAYER_BID_COUNT: usize = 2;
/// After this long, a rescue prefers an origin to the offers, which have proved stale.
const ORIGIN_RESCUE_DELAY: Duration = Duration::from_millis(900);
/// After this long, a rescue slows down: the viewer is cut off, or there is no uplink for it.
const RESCUE_DURATION: Duration = Duration::from_secs(3);
/// One in this many queries of a slow rescue also dials another origin.
const SLOW_DIAL_PERIOD: u8 = 4;
/// A viewer that has been silent for this long gets no bid without an advertisement.
const LIVENESS_LIMIT: Duration = Duration::from_millis(500);
/// Cost of a rescue bid at a neighbour whose advertisement is missing or promises nothing.
const UNADVERTISED_BID_COST: f32 = 20_000.0;
/// Cost of a base parent that shared the failed path.
const SHARED_PATH_COST: f32 = 3_000.0;
/// Cost of a relay, which may have failed too, when there is no time for another bid.
const RELAY_RISK_COST: f32 = 5_000.0;
/// Cost of the primary origin in that case, whatever it advertises.
const PRIMARY_ORIGIN_BID_COST: f32 = 4_000.0;
/// Cost of opening a session; much higher when the base layer is waiting.
const SESSION_COST: f32 = 60.0;
const BASE_SESSION_COST: f32 = 1_500.0;
/// Cost per stripe that a parent supplies already: one failure should take few stripes.
const SHARED_PARENT_COST: f32 = 60.0;
/// Random cost that keeps viewers with the same offers from choosing the same relay.
const COST_NOISE: f32 = 150.0;
/// Where base uplink is short, adopting a leaf takes this many slots. The first estimates of a thin
/// uplink can be three slots too high, and such viewers would keep displacing each other.
pub(super) const MIN_ADOPTER_SLOT_COUNT: u64 = 4;
/// Spare slots that are enough to adopt one leaf on each stripe of a layer.
pub(super) const LAYER_ADOPTER_SLOT_COUNT: u64 = 8;
/// A parent is asked to push from at most this many chunks before the newest one.
const MAX_PUSH_AGE_CHUNK_COUNT: u32 = 8;

/// Where a bid can go.
#[derive(Debug, Clone, Copy)]
pub(super) enum SupplierId {
    Neighbour(SessionId),
    Candidate(PublicKey),
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Choice {
    pub supplier_id: SupplierId,
    pub cost: f32,
    /// Whether the supplier is a viewer with idle uplink.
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
        let grace = if self.are_answers_queued(now) { QUEUED_ANSWER_GRACE } else { Duration::ZERO };
        while let Some(&PendingBid { id, .. }) =
            self.subscriptions[stripe].bids.iter().find(|bid| bid.expires_at + grace <= now)
        {
            tracing::debug!(stripe, supplier = ?self.get_address(id), "bid timed out");
            self.remove_bid(id, stripe);
            // A late grant of the base layer is still accepted, so that bid is not withdrawn.
            if self.get_layer(stripe) > 0 {
                self.send_renewal(now, id);
            }
            let neighbour = &mut self.neighbours[id];
            neighbour.record_refusal(now, stripe, REFUSAL_BACKOFF);
            neighbour.advertisement_expires_at = now;
            neighbour.expired_bids.insert(stripe);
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
        self.target.is_base_refused |=
            is_rescue && is_slow && self.is_primary_origin_full(now, &demand);
        // Answers would add to the queue that is the problem.
        let is_constrained = self.is_downlink_constrained() || self.are_answers_queued(now);
        let is_lower_layer = !is_base && demand.layer + 1 < self.target.playing_count;
        let max_bid_count = match is_constrained {
            false if is_rescue && !is_slow => RESCUE_BID_COUNT,
            false if is_lower_layer && age > LOWER_LAYER_BID_DELAY => LOWER_LAYER_BID_COUNT,
            _ => 1,
        };
        let mut has_idle_relay = !self.subscriptions[stripe].bids.is_empty();
        while self.subscriptions[stripe].bids.len() < max_bid_count
            && let Some(choice) = self.select_supplier(now, &demand, is_rescue && !is_slow, None)
        {
            has_idle_relay = choice.is_idle_relay;
            if !self.send_bid(now, choice.supplier_id, &demand) {
                break;
            }
        }
        if (!has_idle_relay || is_rescue)
            && !is_constrained
            && !self.is_uplink_blocked(now)
            && now >= self.subscriptions[stripe].next_query_at
        {
            let interval = match (is_slow, self.target.is_base_refused) {
                (false, _) => QUERY_INTERVAL,
                (true, false) => SLOW_QUERY_INTERVAL,
                (true, true) => self.randomize_delay(REFUSED_QUERY_INTERVAL),
            };
            self.subscriptions[stripe].next_query_at = now + interval;
            self.query_neighbour(now, stripe);
            // The primary origin has not helped, and another may have spare uplink.
            if is_rescue
                && age >= RESCUE_DELAY * 2
                && (!is_slow || self.random.u8(..SLOW_DIAL_PERIOD) == 0)
            {
                self.dial_next_origin(now);
            }
        }
    }

    /// Speeds up a slow search for the base layer, because the viewer is no longer cut off.
    pub(super) fn restart_base_rescue(&mut self, now: Instant) {
        let searching_since = self.subscriptions[0].searching_since.as_mut();
        if let Some(since) = searching_since.filter(|_| !self.target.is_base_refused) {
            *since = (*since).max(now - RESCUE_DELAY);
        }
    }

    /// Returns whether the stripe of `demand` has no parent, and the primary origin no slot for it.
    fn is_primary_origin_full(&self, now: Instant, demand: &Demand) -> bool {
        let Some(primary) = self.origins.primary.map(|id| &self.neighbours[id]) else {
            return false;
        };
        self.subscriptions[demand.get_stripe()].parent.is_none()
            && now < primary.advertisement_expires_at
            && !get_supplier(primary).has_slot_for(demand, &self.config.mechanisms)
    }

    /// Returns the bid that this peer would make for `stripe` now.
    pub(super) fn get_demand(&self, now: Instant, stripe: usize, is_voluntary: bool) -> Demand {
        let subscription = &self.subscriptions[stripe];
        let live_chunk = self.get_live_chunk(now);
        let bid = Bid {
            claim: self.get_claim(stripe),
            is_voluntary,
            spare_slot_count: 0,
            reachability: self.get_reachability(),
            first_chunk: (subscription.newest_chunk + 1)
                .max(live_chunk.saturating_sub(MAX_PUSH_AGE_CHUNK_COUNT))
                .max(self.get_resume_chunk(now)),
        };
        let mut demand = self
            .layout
            .and_then(|layout| Demand::new(bid, &layout))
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
            u64::from(slot_count >= LAYER_ADOPTER_SLOT_COUNT && !demand.bid.is_voluntary)
        };
        share.min(u8::MAX.into()) as u8
    }

    /// Returns the neighbours and candidates whose advertisements are current.
    pub(super) fn iter_suppliers(
        &self,
        now: Instant,
        stripe: usize,
    ) -> impl Iterator<Item = (SupplierId, Supplier<'_>)> {
        let neighbours = self.neighbours.iter().filter(move |neighbour| {
            now < neighbour.advertisement_expires_at
                && neighbour.is_biddable(now, stripe)
                && !neighbour.granted.contains(stripe)
        });
        let candidates = self.discovery.view.iter_candidates(now).map(|candidate| {
            let supplier = Supplier { advertisement: &candidate.advertisement, is_origin: false };
            (SupplierId::Candidate(candidate.contact.key), supplier)
        });
        neighbours.map(|n| (SupplierId::Neighbour(n.id), get_supplier(n))).chain(candidates)
    }

    /// Returns whether `neighbour` receives the base layer on another path than this peer.
    pub(super) fn is_base_independent(&self, neighbour: &Neighbour) -> bool {
        neighbour.kind == NeighbourKind::Origin
            || neighbour.advertisement.base_root != self.supply.advertisement.base_root
    }

    /// The shortest-path step: returns the supplier with the least path cost.
    pub(super) fn select_supplier(
        &mut self,
        now: Instant,
        demand: &Demand,
        is_rescue: bool,
        max_distance: Option<Duration>,
    ) -> Option<Choice> {
        let (stripe, mechanisms) = (demand.get_stripe(), &self.config.mechanisms);
        let is_base_recovery =
            demand.layer == 0 && demand.bid.claim.is_playing && !demand.bid.is_voluntary;
        let searching_since = self.subscriptions[stripe].searching_since;
        let is_overdue =
            is_rescue && searching_since.is_some_and(|since| now - since > ORIGIN_RESCUE_DELAY);
        let prefers_origin = is_base_recovery
            && (is_overdue || self.link.was_uplink_silent(now) || self.is_downlink_constrained());
        let advertised = self.iter_suppliers(now, stripe).filter_map(|(supplier_id, supplier)| {
            let distance = supplier.advertisement.get_distance(stripe)?;
            if max_distance.is_some_and(|max_distance| distance >= max_distance) {
                return None;
            }
            let session_cost = match supplier_id {
                SupplierId::Candidate(_) if is_base_recovery || is_rescue => BASE_SESSION_COST,
                SupplierId::Candidate(_) => SESSION_COST,
                SupplierId::Neighbour(id)
                    if is_base_recovery && !self.is_base_independent(&self.neighbours[id]) =>
                {
                    SHARED_PATH_COST
                }
                SupplierId::Neighbour(id) => {
                    SHARED_PARENT_COST * self.neighbours[id].subscribed.len() as f32
                }
            };
            let risk_cost =
                if prefers_origin && !supplier.is_origin { RELAY_RISK_COST } else { 0.0 };
            let cost = supplier.get_bid_cost(demand, mechanisms)? + session_cost + risk_cost;
            let is_idle_relay = !supplier.is_origin && supplier.has_slot_for(demand, mechanisms);
            Some(Choice { supplier_id, cost, is_idle_relay })
        });
        let unadvertised =
            self.neighbours.iter().take_while(|_| is_rescue).filter_map(|neighbour| {
                let is_origin = neighbour.kind == NeighbourKind::Origin;
                let is_live = now - neighbour.received_at < LIVENESS_LIMIT;
                let is_possible = neighbour.is_connected
                    && neighbour.is_biddable(now, stripe)
                    && !neighbour.granted.contains(stripe)
                    && (is_origin || (is_live && neighbour.advertisement.budget_kbps > 0));
                let cost = if prefers_origin && self.origins.primary == Some(neighbour.id) {
                    PRIMARY_ORIGIN_BID_COST
                } else {
                    UNADVERTISED_BID_COST * if is_origin && is_live { 0.5 } else { 1.0 }
                };
                is_possible.then_some(Choice {
                    supplier_id: SupplierId::Neighbour(neighbour.id),
                    cost,
                    is_idle_relay: false,
                })
            });
        let mut random = self.random.clone();
        let noise = if mechanisms.damping { COST_NOISE } else { 0.0 };
        let best = (advertised.chain(unadvertised))
            .map(|choice| Choice { cost: choice.cost + noise * random.f32(), ..choice })
            .min_by(|a, b| a.cost.total_cmp(&b.cost));
        self.random = random;
        best
    }

    /// Returns whether the bid is on its way.
    pub(super) fn send_bid(
        &mut self,
        now: Instant,
        supplier_id: SupplierId,
        demand: &Demand,
    ) -> bool {
        let id = match supplier_id {
            SupplierId::Neighbour(id) => id,
            SupplierId::Candidate(key) => match self.connect_candidate(now, &key) {
                Some(id) if self.neighbours[id].is_biddable(now, demand.get_stripe()) => id,
                _ => return false,
            },
        };
        let queue_delay = self.get_own_queue_delay();
        let neighbour = &mut self.neighbours[id];
        // No NAT shields an open relay. If its downlink has collapsed, the retransmissions of all
        // who hold its offer would crowd out its base layer.
        let is_open = neighbour.advertisement.reachability == Reachability::Open;
        if !neighbour.is_connected && is_open {
            self.sessions
                .set_retransmission(id, demand.layer == 0 || neighbour.bidding.contains(0));
        }
        let connect_delay = if neighbour.is_connected { Duration::ZERO } else { CONNECT_TIMEOUT };
        let expires_at = now + BID_TIMEOUT + connect_delay + queue_delay;
        neighbour.bidding.insert(demand.get_stripe());
        neighbour.keep_session_until(now + IDLE_TIMEOUT);
        neighbour.advertisement.take_slot(demand.rate);
        self.subscriptions[demand.get_stripe()].bids.push(PendingBid { id, expires_at });
        self.counters.bid_count += 1;
        tracing::debug!(supplier = ?self.get_address(id), ?demand.bid, "bid");
        // The supplier may refer a leaf to this peer, and needs the advertisement for that.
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
