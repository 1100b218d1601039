//! A set of stripe indices.

use std::ops::{BitAnd, BitOr, Sub};

use crate::LAYER_COUNT;
use crate::stream::Layout;
use serde::{Deserialize, Serialize};

/// A set of stripe indices below [`StripeSet::CAPACITY`], as a bit mask.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeSet(u32);

const _: () = assert!(crate::stream::MAX_STRIPE_COUNT == StripeSet::CAPACITY);

impl StripeSet {
    pub const CAPACITY: usize = 32;
    pub const EMPTY: Self = Self(0);

    pub fn can_hold(stripe: u8) -> bool {
        usize::from(stripe) < Self::CAPACITY
    }

    /// Returns the stripes from 0 to `count - 1`.
    pub fn from_count(count: usize) -> Self {
        Self(((1u64 << count) - 1) as u32)
    }

    /// Returns the stripes of the lowest `layer_count` layers. The base layer always counts.
    pub fn from_layers(layout: &Layout, layer_count: usize) -> Self {
        Self::from_count(layout.get_cumulative_stripe_count(layer_count.clamp(1, LAYER_COUNT)))
    }

    pub fn contains(self, stripe: usize) -> bool {
        self.0 & (1 << stripe) != 0
    }

    pub fn insert(&mut self, stripe: usize) {
        self.0 |= 1 << stripe;
    }

    pub fn remove(&mut self, stripe: usize) {
        self.0 &= !(1 << stripe);
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns a uniformly random member, or 0 if the set is empty.
    pub fn pick_random(self, random: &mut fastrand::Rng) -> usize {
        self.iter().nth(random.usize(..self.len().max(1))).unwrap_or(0)
    }

    /// Iterates in increasing order.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let stripe = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(stripe)
        })
    }
}

impl FromIterator<usize> for StripeSet {
    fn from_iter<I: IntoIterator<Item = usize>>(stripes: I) -> Self {
        Self(stripes.into_iter().fold(0, |bits, stripe| bits | 1 << stripe))
    }
}

impl BitOr for StripeSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for StripeSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for StripeSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
