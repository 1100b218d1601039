//! Gossip: how a viewer learns of relays with spare uplink, and opens sessions to them.
//!
//! Children advertise to their parents, so a large relay knows dozens of current suppliers. A
//! viewer that needs a slot queries one such neighbour, which offers the best and introduces them.

use smallvec::SmallVec;

use super::Peer;
use super::dispatch::IDLE_TIMEOUT;
use super::parents::REFUSAL_BACKOFF;
use super::search::get_supplier;
use crate::allocation::path_cost::HOP_DISTANCE;
use crate::allocation::{Child, Demand, get_stripe_wire_rate};
use crate::membership::{
    AddressPolicy, Candidate, Directory, NatDetector, Neighbour, NeighbourKind, View,
};
use crate::session::{Contact, PublicKey, SessionId};
use crate::wire::{Advertisement, Message, PeerTag, Query, Reachability};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, Suite};

/// Offers in the answer to one query, at most.
const OFFER_COUNT: u8 = 4;
/// Neighbours outside the directory that are also considered for an offer.
const SAMPLE_COUNT: usize = 16;
/// Offers are left out when this much already waits for the receiver.
const OFFER_OUTBOX_LIMIT: usize = 700;
/// Random cost that spreads the offers of one neighbour over its suppliers.
const OFFER_NOISE: f32 = 400.0;
/// The spare uplink from which a neighbour counts as a supplier: the smallest default stripe.
pub(super) const MIN_SUPPLIER_SPARE_KBPS: u32 = 200;
/// An origin's spare uplink changes slowly, and it advertises with each pong.
const ORIGIN_ADVERTISEMENT_LIFETIME: Duration = Duration::from_secs(6);
/// Shortest interval between the queries that keep the view current.
const ROTATION_INTERVAL: Duration = Duration::from_secs(2);
/// Share of the queries that go to the primary origin, whose sample of the audience is the widest.
const ORIGIN_QUERY_SHARE: f32 = 0.2;
/// With less total weight than this among its neighbours, a viewer queries that origin more.
const AMPLE_QUERY_WEIGHT: f32 = 30_000.0;
/// A neighbour's weight in the choice of whom to query is this plus its granted kbit/s.
const MIN_QUERY_WEIGHT: u32 = 1_000;
const MAX_WEIGHTED_KBPS: u32 = 15_000;
/// A neighbour that has been silent for this long is not queried.
const QUERY_SILENCE_LIMIT: Duration = Duration::from_millis(700);
/// A neighbour's unmet layer counts toward the price at most once in this time.
const UNMET_DEMAND_INTERVAL: Duration = Duration::from_millis(700);
/// Neighbours that a viewer keeps as standby parents of the base layer.
const STANDBY_COUNT: usize = 2;

#[derive(Debug)]
pub(super) struct Discovery {
    pub view: View,
    pub nat: NatDetector,
    /// Neighbours that can take over the base layer without a handshake.
    pub standbys: SmallVec<[SessionId; STANDBY_COUNT]>,
    directory: Directory,
    address_policy: AddressPolicy,
    rotate_at: Instant,
}

impl Discovery {
    pub fn new(origins: &[Contact]) -> Self {
        Self {
            view: View::default(),
            nat: NatDetector::default(),
            standbys: SmallVec::new(),
            directory: Directory::default(),
            address_policy: AddressPolicy::new(origins),
            rotate_at: Instant::ZERO,
        }
    }

    pub fn set_origins(&mut self, origins: &[Contact]) {
        self.address_policy = AddressPolicy::new(origins);
    }

    pub fn remove_neighbour(&mut self, id: SessionId) {
        self.standbys.retain(|standby| *standby != id);
        self.directory.remove_supplier(id);
    }
}

impl<S: Suite> Peer<S> {
    pub(super) fn get_reachability(&self) -> Reachability {
        if self.is_viewer() { self.discovery.nat.get_reachability() } else { Reachability::Open }
    }

    pub(super) fn handle_advertisement(
        &mut self,
        now: Instant,
        id: SessionId,
        advertisement: Advertisement,
    ) {
        let neighbour = &mut self.neighbours[id];
        let was_current =
            neighbour.advertisement_expires_at - now > View::OFFER_LIFETIME - UNMET_DEMAND_INTERVAL;
        let lifetime = match neighbour.kind {
            NeighbourKind::Viewer => View::OFFER_LIFETIME,
            NeighbourKind::Origin | NeighbourKind::Publisher => ORIGIN_ADVERTISEMENT_LIFETIME,
        };
        neighbour.advertisement_expires_at = now + lifetime;
        if neighbour.kind == NeighbourKind::Viewer
            && advertisement.spare_kbps >= MIN_SUPPLIER_SPARE_KBPS
        {
            self.discovery.directory.insert_supplier(id);
        }
        // Demand that finds no uplink at a neighbour raises the price here.
        if let Some((layout, layer)) = self.layout.zip(advertisement.unmet_layer)
            && !was_current
            && usize::from(layer) < LAYER_COUNT
        {
            let layer = usize::from(layer);
            let rate = get_stripe_wire_rate(&layout, layout.get_stripes(layer).start);
            self.supply.price.add_unmet_demand(Demand::get_layer_value(layer, false), rate);
        }
        neighbour.advertisement = advertisement;
    }

    /// Asks one well-connected neighbour for suppliers of `stripe`.
    pub(super) fn query_neighbour(&mut self, now: Instant, stripe: usize) {
        let get_weight = |neighbour: &Neighbour| {
            let is_live = now - neighbour.received_at < QUERY_SILENCE_LIMIT;
            let is_usable = is_live && neighbour.is_connected && now >= neighbour.excluded_until;
            let advertisement = &neighbour.advertisement;
            let granted_kbps = advertisement.budget_kbps.saturating_sub(advertisement.spare_kbps);
            let is_viewer = neighbour.kind == NeighbourKind::Viewer;
            if is_usable && is_viewer {
                MIN_QUERY_WEIGHT + granted_kbps.min(MAX_WEIGHTED_KBPS)
            } else {
                0
            }
        };
        let total_weight: u32 = self.neighbours.iter().map(get_weight).sum();
        let mut position = self.random.u32(..total_weight.max(1));
        let sampled = self.neighbours.iter().find(|neighbour| {
            let is_sampled = position < get_weight(neighbour);
            position = position.saturating_sub(get_weight(neighbour));
            is_sampled
        });
        // A viewer with few neighbours sees little of the overlay through them.
        let origin_share = ORIGIN_QUERY_SHARE.max(1.0 - total_weight as f32 / AMPLE_QUERY_WEIGHT);
        let primary = self.origins.primary.filter(|_| self.random.f32() < origin_share);
        if let Some(id) = primary.or(sampled.map(|neighbour| neighbour.id)) {
            self.send_query(now, id, stripe);
        }
    }

    pub(super) fn send_query(&mut self, now: Instant, id: SessionId, stripe: usize) {
        let bid = self.get_demand(now, stripe, false).bid;
        let is_thin = self.target.playing_count <= 1 && self.link.is_downlink_congested(now);
        let offer_count = if is_thin { OFFER_COUNT / 2 } else { OFFER_COUNT };
        self.neighbours[id].keep_session_until(now + IDLE_TIMEOUT);
        self.neighbours.send_message(now, id, &Message::Query(Query { bid, offer_count }));
    }

    pub(super) fn handle_query(&mut self, now: Instant, id: SessionId, query: Query) {
        self.neighbours[id].keep_session_until(now + IDLE_TIMEOUT);
        self.send_advertisement(now, id);
        if let Some(demand) = self.layout.and_then(|layout| Demand::new(query.bid, &layout)) {
            self.send_offers(now, id, &demand, query.offer_count.min(OFFER_COUNT).into());
        }
    }

    /// Offers `id` the `count` neighbours at which `demand` would cost least.
    pub(super) fn send_offers(
        &mut self,
        now: Instant,
        id: SessionId,
        demand: &Demand,
        count: usize,
    ) {
        let Some(receiver) = self.sessions.get_contact(id) else { return };
        let mut offered: SmallVec<[SessionId; OFFER_COUNT as usize]> = SmallVec::new();
        for (_, supplier) in self.rank_suppliers(now, id, demand) {
            if offered.len() == count || self.neighbours[id].get_outbox_bytes() > OFFER_OUTBOX_LIMIT
            {
                break;
            }
            let contact = self.sessions.get_contact(supplier);
            let contact = contact.filter(|c| c.address.is_ipv4() == receiver.address.is_ipv4());
            if let Some(contact) = contact.filter(|_| !offered.contains(&supplier)) {
                let advertisement = &mut self.neighbours[supplier].advertisement;
                let offer = Message::Offer { contact, advertisement: advertisement.clone() };
                // The best offer is likely to be taken, so its slot is not offered twice.
                advertisement.take_slot(if offered.is_empty() {
                    demand.rate
                } else {
                    Bitrate::ZERO
                });
                self.neighbours.send_message(now, id, &offer);
                offered.push(supplier);
            }
        }
    }

    /// Returns neighbours other than `id` that would accept `demand`, by increasing cost. One may
    /// appear more than once.
    fn rank_suppliers(
        &mut self,
        now: Instant,
        id: SessionId,
        demand: &Demand,
    ) -> SmallVec<[(f32, SessionId); 32]> {
        let slot_count = self.neighbours.get_slot_count();
        // The parent and the largest children on the stripe are the way up its tree.
        let stripe = demand.get_stripe();
        let children = self.supply.auction.get_children(stripe).iter().take(SAMPLE_COUNT / 2);
        let tree_neighbours =
            children.map(|child| child.id).chain(self.subscriptions[stripe].get_parent_id());
        let first_index = self.random.usize(..slot_count);
        let sample = (0..SAMPLE_COUNT.min(slot_count)).map(|i| (first_index + i) % slot_count);
        let indices = self
            .discovery
            .directory
            .iter_suppliers()
            .chain(tree_neighbours)
            .map(|id| id.get_index())
            .chain(sample);
        let mut ranked: SmallVec<[(f32, SessionId); 32]> = SmallVec::new();
        for neighbour in indices.filter_map(|index| self.neighbours.get_slot(index)) {
            let is_eligible = now < neighbour.advertisement_expires_at
                && neighbour.id != id
                && neighbour.kind == NeighbourKind::Viewer
                && neighbour.is_connected
                && now >= neighbour.excluded_until
                && neighbour.advertisement.reachability.can_reach(demand.bid.reachability);
            let supplier = get_supplier(neighbour);
            if is_eligible
                && let Some(cost) = supplier.get_bid_cost(demand, &self.config.mechanisms)
            {
                ranked.push((cost + OFFER_NOISE * self.random.f32(), neighbour.id));
            }
        }
        ranked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        ranked
    }

    /// Offers a preempted leaf the child that has taken its slot and has room for it.
    pub(super) fn send_successor_offer(&mut self, now: Instant, id: SessionId, successor: &Child) {
        let stripe = successor.demand.get_stripe();
        let Some(contact) = self.sessions.get_contact(successor.id) else { return };
        let mut advertisement = self.neighbours[successor.id].advertisement.clone();
        let distance = self.get_offered_distance(now, stripe).unwrap_or_default();
        advertisement.set_distance(stripe, distance + HOP_DISTANCE);
        advertisement.preferred.insert(stripe);
        self.neighbours.send_message(now, id, &Message::Offer { contact, advertisement });
    }

    /// Returns whether a viewer may act on a `contact` that a neighbour supplied. Only the
    /// descriptor names origins: a handshake with a false address would block the one with the true
    /// address.
    fn is_contact_allowed(&self, contact: Contact) -> bool {
        self.is_viewer()
            && self.discovery.address_policy.is_allowed(contact.address)
            && self.get_neighbour_kind(&contact.key) == NeighbourKind::Viewer
    }

    pub(super) fn handle_offer(
        &mut self,
        now: Instant,
        id: SessionId,
        contact: Contact,
        advertisement: Advertisement,
    ) {
        let is_usable = self.is_contact_allowed(contact)
            && PeerTag::from(&contact.key) != self.tag
            && now >= self.discovery.view.get_exclusion_end(&contact.key);
        if !is_usable {
            return;
        }
        match self.sessions.find(&contact.key).and_then(|id| self.neighbours.get_mut(id)) {
            // A forwarded advertisement overrides neither a recent one nor an unanswered bid.
            Some(neighbour)
                if neighbour.advertisement_expires_at - now > View::OFFER_LIFETIME / 2 => {}
            Some(neighbour)
                if !neighbour.expired_bids.is_empty()
                    && (!neighbour.is_connected
                        || now < neighbour.advertisement_expires_at + REFUSAL_BACKOFF) => {}
            Some(neighbour) => {
                neighbour.advertisement = advertisement;
                neighbour.advertisement_expires_at = now + View::OFFER_LIFETIME;
            }
            None => {
                let candidate =
                    Candidate { contact, advertisement, offered_at: now, introducer: id };
                self.discovery.view.insert_candidate(candidate);
            }
        }
    }

    /// Opens a session to a candidate, and has its introducer open the candidate's NAT.
    pub(super) fn connect_candidate(&mut self, now: Instant, key: &PublicKey) -> Option<SessionId> {
        let candidate = self.discovery.view.remove_candidate(key)?;
        let id = self.connect_neighbour(now, candidate.contact)?;
        let is_open = candidate.advertisement.reachability == Reachability::Open;
        if !is_open && self.neighbours.get(candidate.introducer).is_some() {
            self.neighbours.send_message(
                now,
                candidate.introducer,
                &Message::Introduce { key: *key },
            );
        }
        let neighbour = &mut self.neighbours[id];
        neighbour.advertisement = candidate.advertisement;
        neighbour.advertisement_expires_at = candidate.offered_at + View::OFFER_LIFETIME;
        Some(id)
    }

    pub(super) fn handle_introduction(&mut self, now: Instant, id: SessionId, key: &PublicKey) {
        let target =
            self.sessions.find(key).filter(|&target| self.neighbours.get(target).is_some());
        if let Some((target, contact)) = target.zip(self.sessions.get_contact(id)) {
            self.neighbours.send_message(now, target, &Message::Punch(contact));
        }
    }

    pub(super) fn handle_punch(&mut self, now: Instant, contact: Contact) {
        if !self.is_contact_allowed(contact) {
            return;
        }
        // A symmetric NAT maps a new port, which the other side learns only from a handshake.
        if self.get_reachability() == Reachability::Symmetric {
            self.connect_neighbour(now, contact);
        } else if self.sessions.find(&contact.key).is_none() {
            self.discovery.nat.record_contact(contact.address);
            self.sessions.send_punch(now, contact.address);
        }
    }

    /// Refreshes the view and the standby parents.
    pub(super) fn maintain_view(&mut self, now: Instant) {
        if now < self.discovery.rotate_at
            || self.subscriptions[0].parent.is_none()
            || self.is_downlink_busy(now)
        {
            return;
        }
        let is_thin = self.target.playing_count <= 1;
        let interval = ROTATION_INTERVAL * if is_thin { 2 } else { 1 };
        self.discovery.rotate_at = now + self.randomize_delay(interval);
        if self.config.mechanisms.standby {
            self.select_standbys(now);
        }
        // Relayed stripes gain most from a better parent, so half of the queries are for them.
        let relayed = self.supply.auction.get_relayed_stripes();
        let stripes =
            if self.random.bool() && !relayed.is_empty() { relayed } else { self.target.stripes };
        let needs_standby = self.discovery.standbys.len() < STANDBY_COUNT;
        let stripe = if needs_standby { 0 } else { stripes.pick_random(&mut self.random) };
        let parent = self.subscriptions[stripe].get_working_parent();
        match parent.filter(|parent| relayed.contains(stripe) && parent.path.get_depth() > 2) {
            Some(parent) if self.random.bool() => self.send_query(now, parent.id, stripe),
            _ => self.query_neighbour(now, stripe),
        }
    }

    /// Keeps sessions to the strongest relays whose base paths are disjoint from this peer's.
    fn select_standbys(&mut self, now: Instant) {
        let mut suitable: SmallVec<[((bool, u32), SessionId); 32]> = (self.neighbours.iter())
            .filter(|neighbour| {
                neighbour.kind == NeighbourKind::Viewer
                    && now < neighbour.advertisement_expires_at
                    && now >= neighbour.excluded_until
                    && !neighbour.subscribed.contains(0)
                    && neighbour.advertisement.get_distance(0).is_some()
                    && neighbour.advertisement.budget_kbps > 0
                    && self.is_base_independent(neighbour)
            })
            .map(|neighbour| {
                // A session to a parent or child of another stripe stays open at no further cost.
                let is_in_use = !(neighbour.subscribed | neighbour.granted).is_empty();
                ((is_in_use, neighbour.advertisement.budget_kbps), neighbour.id)
            })
            .collect();
        suitable.sort_by_key(|(rank, _)| std::cmp::Reverse(*rank));
        self.discovery.standbys = suitable.iter().take(STANDBY_COUNT).map(|(_, id)| *id).collect();
        let candidates = self.discovery.view.iter_candidates(now);
        let best = candidates.max_by_key(|c| c.advertisement.budget_kbps).map(|c| c.contact.key);
        if self.discovery.standbys.len() < STANDBY_COUNT
            && let Some(id) = best.and_then(|key| self.connect_candidate(now, &key))
        {
            self.discovery.standbys.push(id);
        }
    }
}
