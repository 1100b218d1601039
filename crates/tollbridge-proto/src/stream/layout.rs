//! The rates of the layers, and their division into stripes.

use std::cmp::Reverse;
use std::ops::Range;

use crate::{Bitrate, LAYER_COUNT};

/// Largest number of stripes in a layout.
pub const MAX_STRIPE_COUNT: usize = 32;
/// Rate that an enhancement stripe exceeds only if the layout has [`MAX_STRIPE_COUNT`] stripes.
const TARGET_STRIPE_KBPS: u32 = 320;
/// Highest rate of a stripe. A chunk of 1.8 times the mean size still fits its segment.
const MAX_STRIPE_KBPS: u32 = 1_490;

/// A set of stripes: bit `s` stands for stripe `s`.
pub type StripeMask = u32;

/// The payload rates of the layers, and their stripes, which are numbered from the base upward.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    cumulative_kbps: [u16; LAYER_COUNT],
    /// For each layer, the index after its last stripe.
    stripe_ends: [u8; LAYER_COUNT],
}

/// Why rates do not form a [`Layout`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum LayoutError {
    /// A layer adds no rate.
    #[error("cumulative layer rates must be positive and increasing, but are {0:?} kbit/s")]
    NotIncreasing([u32; LAYER_COUNT]),
    /// A layer's chunks would not fit its segments.
    #[error("layer {layer} needs {stripe_kbps} kbit/s per stripe; the limit is {MAX_STRIPE_KBPS}")]
    RateTooHigh {
        /// The layer index.
        layer: usize,
        /// The rate of each of its stripes.
        stripe_kbps: u32,
    },
}

impl Layout {
    /// Creates a layout from cumulative payload rates in kbit/s. The base layer is stripe 0.
    pub fn new(cumulative_kbps: [u32; LAYER_COUNT]) -> Result<Self, LayoutError> {
        if cumulative_kbps[0] == 0 || !cumulative_kbps.is_sorted_by(|lower, upper| lower < upper) {
            return Err(LayoutError::NotIncreasing(cumulative_kbps));
        }
        let mut layer_kbps = cumulative_kbps;
        for layer in 1..LAYER_COUNT {
            layer_kbps[layer] -= cumulative_kbps[layer - 1];
        }
        let stripe_counts = count_stripes(layer_kbps);
        let mut stripe_ends = [0; LAYER_COUNT];
        let mut stripe_end = 0;
        for layer in 0..LAYER_COUNT {
            let stripe_kbps = layer_kbps[layer].div_ceil(stripe_counts[layer]);
            if stripe_kbps > MAX_STRIPE_KBPS {
                return Err(LayoutError::RateTooHigh { layer, stripe_kbps });
            }
            stripe_end += stripe_counts[layer] as u8;
            stripe_ends[layer] = stripe_end;
        }
        const { assert!(MAX_STRIPE_COUNT as u32 * MAX_STRIPE_KBPS <= u16::MAX as u32) };
        Ok(Self { cumulative_kbps: cumulative_kbps.map(|kbps| kbps as u16), stripe_ends })
    }

    /// Returns the cumulative payload rates in kbit/s.
    pub fn get_cumulative_kbps(&self) -> [u32; LAYER_COUNT] {
        self.cumulative_kbps.map(u32::from)
    }

    /// Returns the payload rate of the lowest `layer_count` layers, which is at most 5.
    pub fn get_cumulative_rate(&self, layer_count: usize) -> Bitrate {
        let kbps = layer_count.checked_sub(1).map_or(0, |layer| self.cumulative_kbps[layer]);
        Bitrate::from_kbps(kbps.into())
    }

    /// Returns the payload rate that `layer` adds.
    pub fn get_layer_rate(&self, layer: usize) -> Bitrate {
        self.get_cumulative_rate(layer + 1) - self.get_cumulative_rate(layer)
    }

    /// Returns the payload rate of `stripe`, or zero if the layout has no such stripe.
    pub fn get_stripe_rate(&self, stripe: usize) -> Bitrate {
        match self.get_layer(stripe) {
            LAYER_COUNT => Bitrate::ZERO,
            layer => self.get_layer_rate(layer) / self.get_stripes(layer).len() as u64,
        }
    }

    /// Returns the number of stripes in all layers.
    pub fn get_stripe_count(&self) -> usize {
        self.get_cumulative_stripe_count(LAYER_COUNT)
    }

    /// Returns the number of stripes in the lowest `layer_count` layers, which is at most 5.
    pub fn get_cumulative_stripe_count(&self, layer_count: usize) -> usize {
        layer_count.checked_sub(1).map_or(0, |layer| self.stripe_ends[layer].into())
    }

    /// Returns the layer of `stripe`, or [`LAYER_COUNT`] if the layout has no such stripe.
    pub fn get_layer(&self, stripe: usize) -> usize {
        self.stripe_ends.iter().filter(|&&end| usize::from(end) <= stripe).count()
    }

    /// Returns the stripes of `layer`.
    pub fn get_stripes(&self, layer: usize) -> Range<usize> {
        self.get_cumulative_stripe_count(layer)..self.get_cumulative_stripe_count(layer + 1)
    }

    /// Returns the stripes of `layer` as a mask.
    pub fn get_stripe_mask(&self, layer: usize) -> StripeMask {
        let stripes = self.get_stripes(layer);
        ((1_u64 << stripes.end) - (1 << stripes.start)) as StripeMask
    }

    /// Returns the number of layers, from the base upward, whose stripes are all in `stripes`.
    pub fn count_complete_layers(&self, stripes: StripeMask) -> usize {
        self.get_layer(stripes.trailing_ones() as usize)
    }
}

/// Adds stripes to the enhancement layer with the highest stripe rate until every rate is within
/// [`TARGET_STRIPE_KBPS`] or no stripe is left. The lower layer wins a tie.
fn count_stripes(layer_kbps: [u32; LAYER_COUNT]) -> [u32; LAYER_COUNT] {
    let mut counts = layer_kbps.map(|kbps| kbps.div_ceil(TARGET_STRIPE_KBPS));
    counts[0] = 1;
    if counts.iter().sum::<u32>() <= MAX_STRIPE_COUNT as u32 {
        return counts;
    }
    counts[1..].fill(1);
    for _ in counts.iter().sum::<u32>()..MAX_STRIPE_COUNT as u32 {
        let layer = (1..LAYER_COUNT)
            .min_by_key(|&layer| Reverse(layer_kbps[layer].div_ceil(counts[layer])))
            .expect("a layout has enhancement layers");
        counts[layer] += 1;
    }
    counts
}

/// 300, 700, 1,400, 2,600 and 4,500 kbit/s in 16 stripes.
impl Default for Layout {
    fn default() -> Self {
        Self::new([300, 700, 1_400, 2_600, 4_500]).expect("the default rates are valid")
    }
}
