//! The transportation step: a relay grants its uplink to the most valuable bids.

use std::collections::BTreeSet;
use std::net::IpAddr;

use smallvec::SmallVec;

use super::child_table::{Child, ChildTable};
use super::network_shares::NetworkShares;
use super::value::{
    self, BASE_VALUE, EXCESS_BASE_DISCOUNT, MAX_ENHANCEMENT_SEED_VALUE, MAX_EXCESS_OUTBID_VALUE,
    PROTECTED_FALLBACK_VALUE, SEED_VALUE,
};
use crate::connection::{SessionMap, SessionTimers};
use crate::parameters::{get_layers_wire_rate, get_stripe_wire_rate};
use crate::session::SessionId;
use crate::stream::Layout;
use crate::wire::{Bid, ChunkMask, Demand, StripeSet};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT};

/// A subscription that is not renewed for this long ends, so that pushes stop without a message.
/// The base layer's lasts twice as long, which outlasts a queue in the child's uplink.
const CREDIT_DURATION: Duration = Duration::from_millis(2_400);

/// Children that have lost their subscriptions.
pub type Revoked = SmallVec<[Child; 2]>;

/// The sender of a bid.
#[derive(Debug, Clone, Copy)]
pub struct Bidder {
    pub id: SessionId,
    pub address: IpAddr,
}

/// The least valuable children whose removal would make room.
#[derive(Debug, Default)]
struct Selection {
    subscriptions: SmallVec<[(SessionId, usize); 4]>,
    /// The rate that the other children hold.
    remaining: Bitrate,
    highest_value: Option<u16>,
}

/// Grants, renews and ends the subscriptions of one relay.
#[derive(Debug)]
pub struct UplinkAllocator {
    children: ChildTable,
    /// When the first subscription of each session expires, or earlier.
    expiries: SessionTimers,
    /// The held stripes for which each session is silent.
    silent_stripes: SessionMap<StripeSet>,
    /// Whether each session's transport reaches only origins.
    fallback_sessions: SessionMap<bool>,
    /// Those of them whose base subscription has [`PROTECTED_FALLBACK_VALUE`].
    protected_sessions: BTreeSet<SessionId>,
    shares: NetworkShares,
    /// The budget of the last bid or update.
    budget: Bitrate,
    is_seeding: bool,
    layout: Layout,
    granted: Bitrate,
    /// The value of the least valuable child, as of the last grant or update.
    lowest_value: Option<u16>,
    grant_count: u32,
    credit_extension: Duration,
}

impl UplinkAllocator {
    /// With `is_seeding`, each stripe keeps a child that relays it, as at an origin.
    pub fn new(is_seeding: bool) -> Self {
        Self {
            children: ChildTable::new(is_seeding),
            expiries: SessionTimers::default(),
            silent_stripes: SessionMap::default(),
            fallback_sessions: SessionMap::default(),
            protected_sessions: BTreeSet::new(),
            shares: NetworkShares::default(),
            budget: Bitrate::ZERO,
            is_seeding,
            layout: Layout::default(),
            granted: Bitrate::ZERO,
            lowest_value: None,
            grant_count: 0,
            credit_extension: Duration::ZERO,
        }
    }

    pub fn get_granted(&self) -> Bitrate {
        self.granted
    }

    /// Returns the rate of the base subscriptions.
    pub fn get_base_rate(&self) -> Bitrate {
        self.sum_rates(self.children.iter_phase_counts().filter(|&(stripe, _)| stripe == 0))
    }

    pub fn get_lowest_value(&self) -> Option<u16> {
        self.lowest_value
    }

    /// Returns the value that a neighbour at `address` would have to outbid. It includes the
    /// discount that a further base subscription of its network would have.
    pub fn get_lowest_value_for(&self, address: IpAddr) -> Option<u16> {
        let value = self.lowest_value?;
        let is_excess = value > MAX_EXCESS_OUTBID_VALUE
            && !self.shares.has_room(address, self.count_base_slots());
        Some(value + if is_excess { EXCESS_BASE_DISCOUNT } else { 0 })
    }

    /// Returns the number of subscriptions.
    pub fn get_child_count(&self) -> usize {
        self.children.get_child_count()
    }

    /// Returns the number of sessions that hold a subscription.
    pub fn get_session_count(&self) -> usize {
        self.children.get_session_count()
    }

    pub fn count_base_children(&self) -> u32 {
        self.children
            .iter_phase_counts()
            .find(|(stripe, _)| *stripe == 0)
            .map_or(0, |(_, count)| count.div_ceil(ChunkMask::PHASE_COUNT))
    }

    pub fn iter_children(&self, stripe: usize) -> impl Iterator<Item = &Child> {
        self.children.iter_children(stripe)
    }

    pub fn get_child(&self, id: SessionId, stripe: usize) -> Option<&Child> {
        self.children.get_child(id, stripe)
    }

    /// Returns the stripes that `id` holds.
    pub fn get_stripes(&self, id: SessionId) -> StripeSet {
        self.children.get_stripes(id)
    }

    /// Returns the number of peers that receive `stripe` through this one, itself included.
    pub fn get_subtree_size(&self, stripe: usize) -> u16 {
        u16::try_from(self.children.get_descendant_count(stripe) + 1).unwrap_or(u16::MAX)
    }

    /// Returns the rate of the subscriptions whose credit covers `chunk`.
    pub fn get_pushed_rate(&self, chunk: u32) -> Bitrate {
        self.sum_rates(self.children.iter_credit_counts(chunk))
    }

    /// Returns the rates that `id` holds with credit and without it.
    pub fn get_held_rates(&self, id: SessionId) -> (Bitrate, Bitrate) {
        let (mut pushed, mut paused) = (Bitrate::ZERO, Bitrate::ZERO);
        for child in self.iter_subscriptions(id) {
            let rate = if child.first_chunk.is_some() { &mut pushed } else { &mut paused };
            *rate += self.get_child_rate(child);
        }
        (pushed, paused)
    }

    /// Returns the rate at which the descendants of the children receive enhancements. Base bids can
    /// take that much uplink from other relays.
    pub fn get_relayed_enhancement_rate(&self) -> Bitrate {
        let enhancements = self.children.iter_phase_counts().filter(|&(stripe, _)| stripe > 0);
        self.sum_rates(enhancements.map(|(stripe, own_count)| {
            let count = self.children.get_descendant_count(stripe);
            (stripe, count.saturating_mul(ChunkMask::PHASE_COUNT).saturating_sub(own_count))
        }))
    }

    /// Returns the stripes that need a relay.
    pub fn get_unseeded_stripes(&self) -> StripeSet {
        self.children.get_unseeded_stripes(StripeSet::from_count(self.layout.get_stripe_count()))
    }

    /// Returns the session and the stripe of each child that exceeds `limit`.
    pub fn list_excess_children(&self, limit: Bitrate) -> SmallVec<[(SessionId, usize); 4]> {
        self.select_children(limit, u16::MAX).subscriptions
    }

    /// Makes each subscription last `extension` longer from its next renewal on.
    pub fn set_credit_extension(&mut self, extension: Duration) {
        self.credit_extension = extension;
    }

    /// Records whether the transport of `id` reaches only origins, before its bids or requests.
    pub fn set_fallback(&mut self, id: SessionId, is_fallback: bool) {
        *self.fallback_sessions.get_mut(id) = is_fallback;
    }

    /// Limits the value that `id` states to what an honest viewer on its transport can state.
    pub fn limit_value(&self, id: SessionId, demand: Demand, layout: &Layout) -> u16 {
        match self.is_fallback(id) {
            true => value::limit_fallback_value(demand, layout),
            false => value::limit_value(demand, layout),
        }
    }

    /// Updates the subscription that `bid` renews, and returns it as it was before. The bid may
    /// have been delayed, so a silent child stays silent.
    pub fn renew_child(
        &mut self,
        now: Instant,
        Bidder { id, address }: Bidder,
        bid: &Bid,
    ) -> Option<Child> {
        let previous = *self.children.get_child(id, bid.demand.stripe.into())?;
        let chunks = if bid.is_secondary() { previous.chunks } else { bid.chunks };
        if bid.is_secondary() != (previous.subtree_size == 0) || !chunks.is_subset_of(bid.chunks) {
            self.release_child(id, previous.stripe.into());
            return None;
        }
        let Child { is_silent, grant_number, .. } = previous;
        let child = self.create_child(now, id, bid);
        self.store_child(Child { is_silent, grant_number, chunks, ..child }, address);
        if chunks != previous.chunks {
            self.update_granted();
        }
        Some(previous)
    }

    /// Grants `bid` for a stripe that its bidder does not hold, if it pays `price` and fits `budget`, if
    /// necessary in place of children that it outbids. Returns those, or `None` for a refusal.
    pub fn grant_bid(
        &mut self,
        now: Instant,
        Bidder { id, address }: Bidder,
        bid: &Bid,
        price: u16,
        budget: Bitrate,
    ) -> Option<Revoked> {
        self.budget = budget;
        let mut child = self.create_child(now, id, bid);
        let stripe = usize::from(child.stripe);
        let is_seed = child.is_relay && self.get_unseeded_stripes().contains(stripe);
        let is_excess =
            child.value >= BASE_VALUE && !self.shares.has_room(address, self.count_base_slots());
        let value = child.value - if is_excess { EXCESS_BASE_DISCOUNT } else { 0 };
        let max_price = bid.max_price?.min(value) + if is_seed { SEED_VALUE } else { 0 };
        if (max_price < price && !bid.is_secondary()) || stripe >= self.layout.get_stripe_count() {
            return None;
        }
        // A secondary bid pays no price, and gets the phases that fit the spare uplink.
        if bid.is_secondary() {
            let spare = (budget - self.granted) * ChunkMask::PHASE_COUNT.into();
            let count = spare.as_bps() / self.get_rate(stripe).as_bps();
            child.chunks = self.children.select_phases(bid.chunks, count.max(1));
        }
        let max_price = if bid.is_secondary() { 0 } else { max_price };
        let rate = self.get_child_rate(&child);
        // Grants may exceed the budget until they are shed; an exchange need not undo that.
        let limit = budget.max(self.granted) - rate;
        let outbid =
            self.select_children(limit, max_price.saturating_sub(value::PREEMPTION_MARGIN));
        let revoked = (budget >= rate && outbid.remaining <= limit).then(|| {
            let revoked = self.release_children(outbid.subscriptions);
            self.store_child(child, address);
            self.expiries.schedule_session(id, child.expires_at);
            self.update_granted();
            self.grant_count = self.grant_count.wrapping_add(1);
            revoked
        });
        self.update_lowest_value(budget);
        revoked
    }

    /// Ends the subscription of `id` to `stripe`, if there is one.
    pub fn release_child(&mut self, id: SessionId, stripe: usize) -> Option<Child> {
        let child = self.children.remove_child(id, stripe)?;
        self.silent_stripes.get_mut(id).remove(stripe);
        if stripe == 0 {
            self.protected_sessions.remove(&id);
            self.shares.release_slot(id);
        }
        self.update_granted();
        Some(child)
    }

    /// Records the `stripes` for which `id` is silent. Its enhancement stripes among them are
    /// suspended, and any bid outbids those.
    pub fn set_silent_stripes(&mut self, id: SessionId, stripes: StripeSet) {
        let silent = stripes & self.get_stripes(id);
        let previous = std::mem::replace(self.silent_stripes.get_mut(id), silent);
        for stripe in ((silent - previous) | (previous - silent)).iter() {
            if let Some(&child) = self.children.get_child(id, stripe) {
                self.children.set_child(Child { is_silent: silent.contains(stripe), ..child });
            }
        }
    }

    /// Ends the subscriptions that have expired, that are outside `stripes`, or that exceed
    /// `limit`, the least valuable first.
    pub fn update(
        &mut self,
        now: Instant,
        layout: Layout,
        stripes: StripeSet,
        (budget, limit): (Bitrate, Bitrate),
    ) -> Revoked {
        self.budget = budget;
        if std::mem::replace(&mut self.layout, layout) != layout {
            self.update_granted();
        }
        let mut ended = SmallVec::<[_; 4]>::new();
        for id in self.expiries.take_due_sessions(now) {
            let mut next_expiry = Instant::NEVER;
            for child in self.iter_subscriptions(id) {
                match now > child.expires_at {
                    true => ended.push((id, usize::from(child.stripe))),
                    false => next_expiry = next_expiry.min(child.expires_at),
                }
            }
            if next_expiry != Instant::NEVER {
                self.expiries.schedule_session(id, next_expiry);
            }
        }
        let stripes = stripes & StripeSet::from_count(layout.get_stripe_count());
        for (stripe, _) in self.children.iter_phase_counts().filter(|(s, _)| !stripes.contains(*s))
        {
            ended.extend(self.iter_children(stripe).map(|child| (child.id, stripe)));
        }
        let mut revoked = self.release_children(ended);
        revoked.extend(self.release_children(self.list_excess_children(limit)));
        self.update_lowest_value(budget);
        revoked
    }

    /// Adds or replaces `child`. The base subscriptions of fallback sessions are protected until they
    /// end, as long as they leave the budget for one seed of each stripe when they start.
    fn store_child(&mut self, mut child: Child, address: IpAddr) {
        if child.stripe == 0 && self.is_fallback(child.id) {
            let seed_rate =
                get_layers_wire_rate(&self.layout, LAYER_COUNT) * u64::from(self.is_seeding);
            let protected_rate = self.get_rate(0) * (self.protected_sessions.len() as u64 + 1);
            if protected_rate + seed_rate <= self.budget {
                self.protected_sessions.insert(child.id);
            }
            if self.protected_sessions.contains(&child.id) {
                child.value = PROTECTED_FALLBACK_VALUE;
            }
        }
        if child.value >= BASE_VALUE {
            child.is_excess = !self.shares.acquire_slot(child.id, address, self.count_base_slots());
        } else if child.stripe == 0 {
            self.shares.release_slot(child.id);
        }
        self.children.set_child(child);
    }

    fn count_base_slots(&self) -> u64 {
        self.budget.as_bps() / self.get_rate(0).as_bps()
    }

    fn is_fallback(&self, id: SessionId) -> bool {
        self.fallback_sessions.get(id) == Some(&true)
    }

    fn get_rate(&self, stripe: usize) -> Bitrate {
        get_stripe_wire_rate(&self.layout, stripe)
    }

    fn get_child_rate(&self, child: &Child) -> Bitrate {
        ChunkMask::compute_rate(self.get_rate(child.stripe.into()), child.chunks.count_phases())
    }

    fn update_granted(&mut self) {
        self.granted = self.sum_rates(self.children.iter_phase_counts());
    }

    fn sum_rates(&self, counts: impl Iterator<Item = (usize, u32)>) -> Bitrate {
        counts.map(|(stripe, count)| ChunkMask::compute_rate(self.get_rate(stripe), count)).sum()
    }

    fn iter_subscriptions(&self, id: SessionId) -> impl Iterator<Item = &Child> {
        self.get_stripes(id).iter().filter_map(move |stripe| self.children.get_child(id, stripe))
    }

    /// Finds the value that a bid must outbid to make room for the stripe with the highest rate.
    /// A base stripe may need less room, and then gets a lower value that no enhancement reaches.
    fn update_lowest_value(&mut self, budget: Bitrate) {
        let rates =
            (0..LAYER_COUNT).map(|layer| self.get_rate(self.layout.get_stripes(layer).start));
        let rate = rates.max().unwrap_or_default();
        let find_value =
            |rate| self.select_children(budget.max(self.granted) - rate, u16::MAX).highest_value;
        let max_value = find_value(self.get_rate(0)).unwrap_or(0).max(MAX_ENHANCEMENT_SEED_VALUE);
        let outbid_value = find_value(rate).map(|value| value.min(max_value));
        let get_lowest = || self.children.iter_by_value().next().map(|(value, ..)| value);
        self.lowest_value = outbid_value.or_else(get_lowest).filter(|_| budget >= rate);
    }

    fn create_child(&self, now: Instant, id: SessionId, bid: &Bid) -> Child {
        let (stripe, is_fallback) = (bid.demand.stripe, self.is_fallback(id));
        let value = self.limit_value(id, bid.demand, &self.layout);
        Child {
            id,
            stripe,
            // A secondary child loses no chunk in a revocation, so it may state less than its layer's value.
            value: if bid.is_secondary() { value.min(bid.demand.value) } else { value },
            chunks: bid.chunks,
            first_chunk: bid.first_chunk,
            is_silent: false,
            is_excess: false,
            is_relay: bid.is_relay && !is_fallback,
            subtree_size: if is_fallback { bid.subtree_size.min(1) } else { bid.subtree_size },
            grant_number: self.grant_count,
            expires_at: now
                + CREDIT_DURATION * if stripe == 0 { 2 } else { 1 }
                + self.credit_extension,
        }
    }

    /// Selects children of at most `max_value`, the least valuable first, until `limit` holds.
    fn select_children(&self, limit: Bitrate, max_value: u16) -> Selection {
        let mut selection = Selection { remaining: self.granted, ..Selection::default() };
        for (value, id, stripe) in self.children.iter_by_value() {
            if selection.remaining <= limit || value > max_value {
                break;
            }
            selection.subscriptions.push((id, stripe));
            let child = self.children.get_child(id, stripe).expect("each rank has a child");
            selection.remaining -= self.get_child_rate(child);
            selection.highest_value = Some(value);
        }
        selection
    }

    fn release_children(
        &mut self,
        subscriptions: impl IntoIterator<Item = (SessionId, usize)>,
    ) -> Revoked {
        subscriptions
            .into_iter()
            .filter_map(|(id, stripe)| self.release_child(id, stripe))
            .collect()
    }
}
