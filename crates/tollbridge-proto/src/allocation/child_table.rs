//! The subscriptions that a relay has granted, indexed so that no operation scans them all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use super::value::{EXCESS_BASE_DISCOUNT, PREEMPTION_MARGIN, SEED_VALUE};
use crate::Instant;
use crate::connection::SessionMap;
use crate::session::SessionId;
use crate::stream::MAX_STRIPE_COUNT;
use crate::wire::{ChunkMask, StripeSet};

/// One granted subscription.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Child {
    pub id: SessionId,
    pub stripe: u8,
    pub value: u16,
    /// Pushes start at this chunk. Without one, the child requests each segment.
    pub first_chunk: Option<u32>,
    pub chunks: ChunkMask,
    /// Whether the child has stopped acknowledging, so that its credit has expired.
    pub is_silent: bool,
    pub is_relay: bool,
    /// Whether it is a base subscription beyond its network's share.
    pub(super) is_excess: bool,
    pub(super) subtree_size: u16,
    /// Orders the children by the time of their grant.
    pub(super) grant_number: u32,
    pub(super) expires_at: Instant,
}

impl Child {
    /// Returns whether the child's credit covers `chunk`.
    pub fn has_credit(&self, chunk: u32) -> bool {
        self.get_credit().is_some_and(|first_chunk| first_chunk <= chunk)
    }

    /// Returns the value of the child's pushes in the upload queue. The subtree of an excess is not
    /// believed, since its pushes could otherwise keep all leaves' pushes waiting.
    pub fn get_push_value(&self) -> u16 {
        let is_relayed_base = self.stripe == 0 && self.subtree_size > 1 && !self.is_excess;
        self.value.saturating_add(if is_relayed_base {
            super::value::RELAYED_BASE_VALUE
        } else {
            0
        })
    }

    /// A silent child keeps the base layer, since only its uplink may have an outage.
    fn get_credit(&self) -> Option<u32> {
        self.first_chunk.filter(|_| !self.is_silent || self.stripe == 0)
    }

    /// Returns the size of the child's subtree. That of a silent base child has left it.
    fn count_live_peers(&self) -> u32 {
        if self.is_silent && self.stripe == 0 {
            self.subtree_size.min(1).into()
        } else {
            self.subtree_size.into()
        }
    }

    fn get_key(&self) -> ChildKey {
        ChildKey::new(self.id, self.stripe.into())
    }

    /// Returns the child's value, less what a revocation would not interrupt or an excess loses.
    pub(super) fn get_discounted_value(&self) -> u16 {
        self.value.saturating_sub(match (self.is_silent, self.stripe) {
            (true, 0) => self.value / 4,
            (true, _) => self.value,
            (false, 0) if self.is_excess => EXCESS_BASE_DISCOUNT,
            // The margin pays for an interruption, which a child without credit does not have.
            (false, 1..) if self.first_chunk.is_none() => PREEMPTION_MARGIN * 5 / 6,
            (false, _) => 0,
        })
    }

    fn get_seed_rank(&self) -> Option<SeedRank> {
        let rank = (self.first_chunk.is_some(), self.value, self.grant_number, self.id);
        (self.is_relay && !self.is_silent).then_some(rank)
    }
}

/// A stripe and a session index, ordered by stripe.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ChildKey(u64);

impl ChildKey {
    const MAX: Self = Self(u64::MAX);

    fn new(id: SessionId, stripe: usize) -> Self {
        Self(Self::for_stripe(stripe).0 | id.get_index() as u64)
    }

    /// Returns the least key of `stripe`.
    fn for_stripe(stripe: usize) -> Self {
        Self((stripe as u64) << u32::BITS)
    }

    fn get_stripe(self) -> usize {
        (self.0 >> u32::BITS) as usize
    }
}

/// The value at this relay, the stripe and the grant number. The newest child loses a tie.
type Rank = (u16, u8, Reverse<u32>, SessionId);
/// Whether the child has credit, its value and its grant number. The greatest is the seed.
type SeedRank = (bool, u16, u32, SessionId);

#[derive(Debug, Clone, Copy, Default)]
struct StripeTotals {
    /// The phases of all children.
    phase_count: u32,
    /// The phases of the children that have credit, from whichever chunk.
    credit_count: u32,
    descendant_count: u32,
    /// The most valuable child that relays the stripe.
    seed: Option<SessionId>,
}

/// The children of one relay, by stripe, by session, by value and by credit.
#[derive(Debug, Default)]
pub struct ChildTable {
    children: BTreeMap<ChildKey, Child>,
    ranking: BTreeSet<Rank>,
    /// The first chunk of each child that has credit.
    credits: BTreeSet<(u32, ChildKey)>,
    /// Indexed by stripe, up to the highest that has had a child.
    totals: Vec<StripeTotals>,
    /// Indexed by stripe, and empty unless the table has seeds.
    seed_candidates: Vec<BTreeSet<SeedRank>>,
    stripes_by_session: SessionMap<StripeSet>,
    session_count: usize,
    /// The number of subscriptions that cover each phase.
    phase_loads: [u32; ChunkMask::PHASE_COUNT as usize],
}

impl ChildTable {
    /// With `has_seeds`, the most valuable relay of each stripe is worth [`SEED_VALUE`] more.
    pub fn new(has_seeds: bool) -> Self {
        let stripe_count = if has_seeds { MAX_STRIPE_COUNT } else { 0 };
        Self { seed_candidates: vec![BTreeSet::new(); stripe_count], ..Self::default() }
    }

    pub fn get_child(&self, id: SessionId, stripe: usize) -> Option<&Child> {
        self.children.get(&ChildKey::new(id, stripe))
    }

    pub fn get_stripes(&self, id: SessionId) -> StripeSet {
        self.stripes_by_session.get(id).copied().unwrap_or_default()
    }

    pub fn get_child_count(&self) -> usize {
        self.children.len()
    }

    /// Returns the number of sessions that hold a stripe.
    pub fn get_session_count(&self) -> usize {
        self.session_count
    }

    /// Returns the sum of the subtree sizes of the children of `stripe`.
    pub fn get_descendant_count(&self, stripe: usize) -> u32 {
        self.totals.get(stripe).map_or(0, |totals| totals.descendant_count)
    }

    /// Returns the stripes among `stripes` that need a seed and have none.
    pub fn get_unseeded_stripes(&self, stripes: StripeSet) -> StripeSet {
        let is_unseeded =
            |&stripe: &usize| self.seed_candidates.get(stripe).is_some_and(BTreeSet::is_empty);
        stripes.iter().filter(is_unseeded).collect()
    }

    /// Returns each stripe that has children, with the number of their phases.
    pub fn iter_phase_counts(&self) -> impl Iterator<Item = (usize, u32)> {
        let counts = self.totals.iter().map(|totals| totals.phase_count);
        counts.enumerate().filter(|&(_, count)| count > 0)
    }

    /// Returns each stripe with the number of its children whose credit covers `chunk`.
    pub fn iter_credit_counts(&self, chunk: u32) -> impl Iterator<Item = (usize, u32)> {
        let mut later_counts = [0; MAX_STRIPE_COUNT];
        let later = (Bound::Excluded((chunk, ChildKey::MAX)), Bound::Unbounded);
        for (_, key) in self.credits.range(later) {
            later_counts[key.get_stripe()] += self.children[key].chunks.count_phases();
        }
        let counts = self.totals.iter().zip(later_counts);
        (counts.map(|(totals, later_count)| totals.credit_count - later_count).enumerate())
            .filter(|&(_, count)| count > 0)
    }

    /// Returns at most `max_count` phases of `offered`, those with the least load first. The adjacent
    /// phases count too, since a slow uplink takes more than a chunk period for one segment.
    pub fn select_phases(&self, offered: ChunkMask, max_count: u64) -> ChunkMask {
        let (mut loads, mut selected) = (self.phase_loads, ChunkMask::EMPTY);
        for _ in 0..max_count {
            let get_load = |phase: u32| loads[(phase % ChunkMask::PHASE_COUNT) as usize];
            let sum_loads = |&phase: &u32| {
                get_load(phase + ChunkMask::PHASE_COUNT - 1)
                    + 3 * get_load(phase)
                    + get_load(phase + 1)
            };
            let Some(phase) = (offered - selected).iter_phases().min_by_key(sum_loads) else {
                break;
            };
            loads[phase as usize] += 1;
            selected = selected | ChunkMask::from_chunk(phase);
        }
        selected
    }

    pub fn iter_children(&self, stripe: usize) -> impl Iterator<Item = &Child> {
        let keys = ChildKey::for_stripe(stripe)..ChildKey::for_stripe(stripe + 1);
        self.children.range(keys).map(|(_, child)| child)
    }

    /// Returns the value at this relay, the session and the stripe of each child, by rising value.
    pub fn iter_by_value(&self) -> impl Iterator<Item = (u16, SessionId, usize)> {
        self.ranking.iter().map(|&(value, stripe, _, id)| (value, id, stripe.into()))
    }

    /// Adds `child`, or replaces the one with its session and stripe.
    pub fn set_child(&mut self, child: Child) {
        let stripe = usize::from(child.stripe);
        let get_indexed_fields = |c: &Child| {
            (c.value, c.first_chunk, c.chunks, c.is_silent, c.is_relay, c.is_excess, c.grant_number)
        };
        match self.children.insert(child.get_key(), child) {
            // Most renewals change no index.
            Some(previous) if get_indexed_fields(&previous) == get_indexed_fields(&child) => {
                let count = &mut self.totals[stripe].descendant_count;
                *count = *count - previous.count_live_peers() + child.count_live_peers();
                return;
            }
            Some(previous) => self.remove_from_indexes(&previous),
            None => {
                let stripes = self.stripes_by_session.get_mut(child.id);
                self.session_count += usize::from(stripes.is_empty());
                stripes.insert(stripe);
                self.totals.resize(self.totals.len().max(stripe + 1), StripeTotals::default());
            }
        }
        self.add_to_indexes(&child);
        self.update_seed(stripe);
    }

    pub fn remove_child(&mut self, id: SessionId, stripe: usize) -> Option<Child> {
        let child = self.children.remove(&ChildKey::new(id, stripe))?;
        let stripes = self.stripes_by_session.get_mut(id);
        stripes.remove(stripe);
        self.session_count -= usize::from(stripes.is_empty());
        self.remove_from_indexes(&child);
        self.update_seed(stripe);
        Some(child)
    }

    fn get_rank(&self, child: &Child) -> Rank {
        let is_seed = self.totals[usize::from(child.stripe)].seed == Some(child.id);
        let value = child.get_discounted_value() + if is_seed { SEED_VALUE } else { 0 };
        (value, child.stripe, Reverse(child.grant_number), child.id)
    }

    fn add_to_indexes(&mut self, child: &Child) {
        let stripe = usize::from(child.stripe);
        self.ranking.insert(self.get_rank(child));
        let totals = &mut self.totals[stripe];
        child.chunks.iter_phases().for_each(|phase| self.phase_loads[phase as usize] += 1);
        totals.phase_count += child.chunks.count_phases();
        totals.descendant_count += child.count_live_peers();
        if let Some(first_chunk) = child.get_credit() {
            totals.credit_count += child.chunks.count_phases();
            self.credits.insert((first_chunk, child.get_key()));
        }
        if let Some(candidates) = self.seed_candidates.get_mut(stripe) {
            candidates.extend(child.get_seed_rank());
        }
    }

    fn remove_from_indexes(&mut self, child: &Child) {
        let stripe = usize::from(child.stripe);
        self.ranking.remove(&self.get_rank(child));
        let totals = &mut self.totals[stripe];
        child.chunks.iter_phases().for_each(|phase| self.phase_loads[phase as usize] -= 1);
        totals.phase_count -= child.chunks.count_phases();
        totals.descendant_count -= child.count_live_peers();
        if let Some(first_chunk) = child.get_credit() {
            totals.credit_count -= child.chunks.count_phases();
            self.credits.remove(&(first_chunk, child.get_key()));
        }
        if let Some((candidates, rank)) =
            self.seed_candidates.get_mut(stripe).zip(child.get_seed_rank())
        {
            candidates.remove(&rank);
        }
    }

    /// Moves [`SEED_VALUE`] to the best candidate of `stripe`.
    fn update_seed(&mut self, stripe: usize) {
        let Some(candidates) = self.seed_candidates.get(stripe) else { return };
        let seeds = [self.totals[stripe].seed, candidates.last().map(|&(.., id)| id)];
        if seeds[0] == seeds[1] {
            return;
        }
        let children = seeds.map(|seed| self.get_child(seed?, stripe).copied());
        for child in children.iter().flatten() {
            self.ranking.remove(&self.get_rank(child));
        }
        self.totals[stripe].seed = seeds[1];
        for child in children.iter().flatten() {
            self.ranking.insert(self.get_rank(child));
        }
    }
}
