//! The transportation step: a relay grants its uplink to the most valuable bids.

use smallvec::SmallVec;

use super::value::{self, SEED_VALUE};
use crate::parameters::get_stripe_wire_rate;
use crate::session::SessionId;
use crate::stream::{Layout, MAX_STRIPE_COUNT};
use crate::wire::{Bid, StripeSet};
use crate::{Bitrate, Duration, Instant};

/// A subscription that is not renewed for this long ends, so that pushes stop without a message.
/// The base layer's lasts twice as long, which outlasts a queue in the child's uplink.
const CREDIT_DURATION: Duration = Duration::from_millis(2_400);

/// One granted subscription.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Child {
    pub id: SessionId,
    pub stripe: u8,
    pub value: u16,
    /// Pushes start at this chunk. Without one, the child requests each segment.
    pub first_chunk: Option<u32>,
    /// Whether the child has stopped acknowledging, so that its credit has expired.
    is_silent: bool,
    is_relay: bool,
    subtree_size: u16,
    renewed_at: Instant,
}

impl Child {
    /// Returns whether the child's credit covers `chunk`.
    pub fn has_credit(&self, chunk: u32) -> bool {
        (!self.is_silent || self.stripe == 0)
            && self.first_chunk.is_some_and(|first_chunk| first_chunk <= chunk)
    }
}

/// Children that have lost their subscriptions.
pub type Revoked = SmallVec<[Child; 2]>;

/// The children of one relay.
#[derive(Debug)]
pub struct UplinkAllocator {
    /// Indexed by stripe.
    children: Vec<Vec<Child>>,
    /// The stripes that each session holds, by session index.
    stripes_by_session: Vec<StripeSet>,
    layout: Layout,
    granted: Bitrate,
    /// The value of the least valuable child, as of the last grant or update.
    lowest_value: Option<u16>,
    /// Whether each stripe keeps a child that relays it, as at an origin.
    is_seeding: bool,
}

impl UplinkAllocator {
    pub fn new(is_seeding: bool) -> Self {
        Self {
            children: vec![Vec::new(); MAX_STRIPE_COUNT],
            stripes_by_session: Vec::new(),
            layout: Layout::default(),
            granted: Bitrate::ZERO,
            lowest_value: None,
            is_seeding,
        }
    }

    pub fn get_granted(&self) -> Bitrate {
        self.granted
    }

    pub fn get_lowest_value(&self) -> Option<u16> {
        self.lowest_value
    }

    pub fn get_children(&self, stripe: usize) -> &[Child] {
        &self.children[stripe]
    }

    pub fn iter_children(&self) -> impl Iterator<Item = &Child> {
        self.children.iter().flatten()
    }

    /// Returns the stripes that `id` holds.
    pub fn get_stripes(&self, id: SessionId) -> StripeSet {
        self.stripes_by_session.get(id.get_index()).copied().unwrap_or_default()
    }

    /// Returns the number of peers that receive `stripe` through this one, itself included.
    pub fn get_subtree_size(&self, stripe: usize) -> u16 {
        self.children[stripe].iter().fold(1, |size, child| size.saturating_add(child.subtree_size))
    }

    /// Returns the rate of the subscriptions whose credit covers `chunk`.
    pub fn get_pushed_rate(&self, chunk: u32) -> Bitrate {
        let is_pushed = |child: &&Child| child.has_credit(chunk);
        (0..self.layout.get_stripe_count())
            .map(|stripe| {
                let count = self.children[stripe].iter().filter(is_pushed).count();
                get_stripe_wire_rate(&self.layout, stripe) * count as u64
            })
            .sum()
    }

    /// Returns the stripes that need a relay.
    pub fn get_unseeded_stripes(&self) -> StripeSet {
        let stripes = 0..if self.is_seeding { self.layout.get_stripe_count() } else { 0 };
        stripes.filter(|&stripe| self.find_seed(stripe).is_none()).collect()
    }

    /// Updates the subscription that `bid` renews, and returns it as it was before.
    pub fn renew_child(&mut self, now: Instant, id: SessionId, bid: &Bid) -> Option<Child> {
        let renewed = self.create_child(now, id, bid);
        let children = &mut self.children[usize::from(bid.demand.stripe)];
        let child = children.iter_mut().find(|child| child.id == id)?;
        Some(std::mem::replace(child, renewed))
    }

    /// Grants `bid` if it pays `price` and fits `budget`, if necessary in place of children that
    /// it outbids. Returns those children, or `None` for a refusal.
    pub fn grant_bid(
        &mut self,
        now: Instant,
        id: SessionId,
        bid: &Bid,
        price: u16,
        budget: Bitrate,
    ) -> Option<Revoked> {
        let child = self.create_child(now, id, bid);
        let stripe = usize::from(child.stripe);
        let is_seed = child.is_relay && self.get_unseeded_stripes().contains(stripe);
        let max_price = bid.max_price?.min(child.value) + if is_seed { SEED_VALUE } else { 0 };
        if max_price < price || stripe >= self.layout.get_stripe_count() {
            return None;
        }
        let rate = get_stripe_wire_rate(&self.layout, stripe);
        // Grants may exceed the budget until they are shed; an exchange need not undo that.
        let limit = budget.max(self.granted) - rate;
        let revoked =
            self.revoke_children(limit, max_price.saturating_sub(value::PREEMPTION_MARGIN));
        let is_granted = budget >= rate && self.granted <= limit;
        match is_granted {
            true => self.insert_child(child),
            false => revoked.iter().rev().for_each(|child| self.insert_child(*child)),
        }
        self.update_lowest_value(budget);
        is_granted.then_some(revoked)
    }

    /// Ends the subscription of `id` to `stripe`, if there is one.
    pub fn release_child(&mut self, id: SessionId, stripe: usize) -> Option<Child> {
        let index = self.children[stripe].iter().position(|child| child.id == id)?;
        self.stripes_by_session[id.get_index()].remove(stripe);
        self.granted -= get_stripe_wire_rate(&self.layout, stripe);
        Some(self.children[stripe].remove(index))
    }

    /// Suspends the enhancement stripes of the children that are silent. Any bid outbids those.
    pub fn mark_silent_children(&mut self, is_silent: impl Fn(&Child) -> bool) {
        for child in self.children.iter_mut().flatten() {
            child.is_silent = is_silent(child);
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
        if std::mem::replace(&mut self.layout, layout) != layout {
            let get_rate = |child: &Child| get_stripe_wire_rate(&layout, child.stripe.into());
            self.granted = self.iter_children().map(get_rate).sum();
        }
        let has_ended = |child: &&Child| {
            // A base subscription outlasts an outage of the child's uplink.
            let factor = if layout.get_layer(child.stripe.into()) == 0 { 2 } else { 1 };
            now - child.renewed_at > CREDIT_DURATION * factor
                || !stripes.contains(child.stripe.into())
                || usize::from(child.stripe) >= layout.get_stripe_count()
        };
        let mut revoked: Revoked = self.iter_children().filter(has_ended).copied().collect();
        for child in &revoked {
            self.release_child(child.id, child.stripe.into());
        }
        revoked.extend(self.revoke_children(limit, u16::MAX));
        self.update_lowest_value(budget);
        revoked
    }

    /// Finds the value that a bid must outbid to make room for a stripe of the top layer.
    fn update_lowest_value(&mut self, budget: Bitrate) {
        let rate = (0..crate::LAYER_COUNT)
            .map(|layer| get_stripe_wire_rate(&self.layout, self.layout.get_stripes(layer).start))
            .max()
            .unwrap_or_default();
        let limit = budget.max(self.granted) - rate;
        let (mut removed, mut lowest_value) = (Revoked::new(), None);
        while let Some((value, child)) =
            self.find_lowest_child().filter(|_| removed.is_empty() || self.granted > limit)
        {
            lowest_value = Some(value);
            removed.extend(self.release_child(child.id, child.stripe.into()));
        }
        removed.into_iter().rev().for_each(|child| self.insert_child(child));
        self.lowest_value = lowest_value.filter(|_| budget >= rate);
    }

    fn create_child(&self, now: Instant, id: SessionId, bid: &Bid) -> Child {
        Child {
            id,
            stripe: bid.demand.stripe,
            value: value::limit_value(bid.demand, &self.layout),
            first_chunk: bid.first_chunk,
            is_silent: false,
            is_relay: bid.is_relay,
            subtree_size: bid.subtree_size,
            renewed_at: now,
        }
    }

    fn insert_child(&mut self, child: Child) {
        let (index, stripe) = (child.id.get_index(), usize::from(child.stripe));
        if self.stripes_by_session.len() <= index {
            self.stripes_by_session.resize(index + 1, StripeSet::EMPTY);
        }
        self.stripes_by_session[index].insert(stripe);
        self.granted += get_stripe_wire_rate(&self.layout, stripe);
        self.children[stripe].push(child);
    }

    /// Removes children of at most `max_value`, the least valuable first, until `limit` holds.
    fn revoke_children(&mut self, limit: Bitrate, max_value: u16) -> Revoked {
        let mut revoked = Revoked::new();
        while self.granted > limit
            && let Some((value, child)) = self.find_lowest_child()
            && value <= max_value
        {
            revoked.extend(self.release_child(child.id, child.stripe.into()));
        }
        revoked
    }

    /// Returns the child that seeds `stripe`: the most valuable of those that relay it.
    fn find_seed(&self, stripe: usize) -> Option<SessionId> {
        let relays = self.children[stripe]
            .iter()
            .filter(|child| self.is_seeding && child.is_relay && !child.is_silent);
        relays.max_by_key(|child| (child.first_chunk.is_some(), child.value)).map(|child| child.id)
    }

    /// Returns the least valuable child with its value here. The newest loses a tie.
    fn find_lowest_child(&self) -> Option<(u16, Child)> {
        let stripes = self.children.iter().enumerate().filter(|(_, children)| !children.is_empty());
        let valued = stripes.flat_map(|(stripe, children)| {
            let seed = self.find_seed(stripe);
            children.iter().rev().map(move |child| {
                // The margin pays for an interruption, which a child without credit does not have.
                let discount = match (child.is_silent, stripe) {
                    (true, 0) => child.value / 4,
                    (true, _) => child.value,
                    (false, 1..) if child.first_chunk.is_none() => value::PREEMPTION_MARGIN * 5 / 6,
                    (false, _) => 0,
                };
                (
                    child.value.saturating_sub(discount)
                        + if seed == Some(child.id) { SEED_VALUE } else { 0 },
                    child,
                )
            })
        });
        valued.min_by_key(|(value, _)| *value).map(|(value, child)| (value, *child))
    }
}
