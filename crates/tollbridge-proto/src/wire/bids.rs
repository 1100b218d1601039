//! The bids of one child at one parent.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Bid;

/// A message at most this many numbers behind an accepted one is reordered. Any other is newer, so
/// no run of lost messages blocks the later ones for long.
const REORDERING_WINDOW: u8 = 32;

/// All bids of one child at one parent. Each message replaces the previous one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bids {
    /// Counts these messages within a session, modulo 256. The connection sets it when it queues one.
    pub sequence: u8,
    bids: SmallVec<[Bid; 4]>,
}

impl Bids {
    /// Returns whether the message was sent before the one with `sequence`.
    pub(crate) fn is_older_than(&self, sequence: u8) -> bool {
        (1..=REORDERING_WINDOW).contains(&sequence.wrapping_sub(self.sequence))
    }
}

impl Deref for Bids {
    type Target = [Bid];
    fn deref(&self) -> &[Bid] {
        &self.bids
    }
}

impl<'a> IntoIterator for &'a mut Bids {
    type Item = &'a mut Bid;
    type IntoIter = std::slice::IterMut<'a, Bid>;
    fn into_iter(self) -> Self::IntoIter {
        self.bids.iter_mut()
    }
}

impl FromIterator<Bid> for Bids {
    fn from_iter<I: IntoIterator<Item = Bid>>(bids: I) -> Self {
        Self { sequence: 0, bids: bids.into_iter().collect() }
    }
}

impl From<&[Bid]> for Bids {
    fn from(bids: &[Bid]) -> Self {
        bids.iter().copied().collect()
    }
}
