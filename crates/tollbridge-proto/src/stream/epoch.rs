//! The part of a chunk's identity that is not its number.

use serde::{Deserialize, Serialize};

/// Identifies one stream clock, and with it the meaning of chunk numbers.
///
/// A publisher draws a random one only if no origin has a clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeline(pub u32);

/// One uninterrupted run of signing by one publisher. It starts at a keyframe chunk.
///
/// Of two epochs that are live at the same time, origins follow the greater.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// Exceeds every number that the publisher knew by a random 32-bit step, so it is unique.
    pub number: u64,
    /// The clock on which the chunks are numbered.
    pub timeline: Timeline,
}

/// Fourteen random bits of an epoch, which take two bytes in an advertisement. The default, 0,
/// is that of a peer without a chunk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochTag(pub u16);

impl From<Epoch> for EpochTag {
    fn from(epoch: Epoch) -> Self {
        Self((epoch.number as u16 & 0x3fff).max(1))
    }
}
