//! The chunks of a stripe that one grant covers.

use std::ops::{BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::Bitrate;

/// A set of phases, as a bit mask. A chunk's phase is its number modulo [`Self::PHASE_COUNT`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkMask(u8);

impl ChunkMask {
    /// It is coprime with the usual keyframe intervals, so all phases have the same mean rate.
    pub const PHASE_COUNT: u32 = 7;
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self((1 << Self::PHASE_COUNT) - 1);

    /// Returns the phase of `chunk`.
    pub fn from_chunk(chunk: u32) -> Self {
        Self(1 << (chunk % Self::PHASE_COUNT))
    }

    pub(super) fn is_valid(self) -> bool {
        (1..=Self::ALL.0).contains(&self.0)
    }

    pub fn contains(self, chunk: u32) -> bool {
        self.0 & Self::from_chunk(chunk).0 != 0
    }

    pub fn count_phases(self) -> u32 {
        self.0.count_ones()
    }

    /// Returns the rate of `phase_count` phases of a stripe of `stripe_rate`.
    pub fn compute_rate(stripe_rate: Bitrate, phase_count: u32) -> Bitrate {
        stripe_rate * phase_count.into() / Self::PHASE_COUNT.into()
    }

    /// Iterates over the phases in increasing order.
    pub fn iter_phases(self) -> impl Iterator<Item = u32> {
        (0..Self::PHASE_COUNT).filter(move |&phase| self.contains(phase))
    }

    pub fn is_subset_of(self, other: Self) -> bool {
        self - other == Self::EMPTY
    }
}

impl FromIterator<Self> for ChunkMask {
    fn from_iter<I: IntoIterator<Item = Self>>(masks: I) -> Self {
        masks.into_iter().fold(Self::EMPTY, Self::bitor)
    }
}

impl BitOr for ChunkMask {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for ChunkMask {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
