//! Quality by second of playout time and link class.

use std::ops::{AddAssign, Range};

use tollbridge_proto::LAYER_COUNT;

use super::fair_share::Rates;
use super::replay::count_fair_layers;

/// Sums over viewers and chunks. Unless noted, they cover the viewers whose quality counts.
#[derive(Debug, Clone, Copy, Default)]
pub struct QualitySums {
    /// Chunks by the number of decodable layers.
    pub layer_counts: [u64; LAYER_COUNT + 1],
    /// The decodable rate.
    pub played_kbps: f64,
    /// The unrounded fair rate.
    pub optimum_kbps: f64,
    /// The rate of the fair layer.
    pub fair_kbps: f64,
    /// The decodable rate, capped at the fair layer.
    pub capped_kbps: f64,
    /// The part of `fair_kbps` that skips lost.
    pub skipped_kbps: f64,
    /// The part of `fair_kbps` that was played, but broken since the last keyframe.
    pub undecodable_kbps: f64,
    /// The highest fair layer, as a number of layers.
    pub max_fair_layer_count: usize,
    /// Chunks without a picture, of the viewers whose skips count.
    pub skip_count: u64,
    /// Chunks that were due at any viewer that had run for 5 s, eligible or not.
    pub due_count: u64,
    /// Of those, the chunks without a picture.
    pub no_picture_count: u64,
    /// Observed gaps in base-layer arrivals that start here: up to 1 s, up to 3 s, and longer.
    pub gap_counts: [u64; 3],
    /// Running time of all peers of the class, whether or not they count.
    pub running_s: f64,
    /// Payload that all viewers of the class played.
    pub payload_kbit: f64,
    /// The wire cost of all their fair rates.
    pub fair_cost_kbit: f64,
}

impl QualitySums {
    /// Returns the number of chunks whose quality counts.
    pub fn get_chunk_count(&self) -> u64 {
        self.layer_counts.iter().sum()
    }

    /// Adds one chunk of a viewer with the fair rate `optimum_kbps`, and returns its fair layer as a
    /// number of layers.
    pub(super) fn add_quality(
        &mut self,
        rates: &Rates,
        (played_count, decodable_count): (u8, u8),
        optimum_kbps: f64,
    ) -> usize {
        let layer_count = usize::from(decodable_count);
        let fair_layer_count = count_fair_layers(rates, optimum_kbps);
        let get_capped_kbps = |count: usize| rates[count.min(fair_layer_count)];
        self.layer_counts[layer_count] += 1;
        self.played_kbps += rates[layer_count];
        self.optimum_kbps += optimum_kbps;
        self.fair_kbps += rates[fair_layer_count];
        self.capped_kbps += get_capped_kbps(layer_count);
        self.undecodable_kbps +=
            get_capped_kbps(played_count.into()) - get_capped_kbps(layer_count);
        self.max_fair_layer_count = self.max_fair_layer_count.max(fair_layer_count);
        if played_count == 0 {
            self.skipped_kbps += rates[fair_layer_count];
        }
        fair_layer_count
    }

    /// Returns the lower of the two efficiency ratios.
    pub fn get_efficiency(&self) -> Option<f64> {
        let efficiency =
            (self.played_kbps / self.optimum_kbps).min(self.capped_kbps / self.fair_kbps);
        (self.fair_kbps > 0.0).then_some(efficiency)
    }
}

impl AddAssign<&Self> for QualitySums {
    fn add_assign(&mut self, other: &Self) {
        let counts = self.layer_counts.iter_mut().zip(other.layer_counts);
        for (count, other_count) in counts.chain(self.gap_counts.iter_mut().zip(other.gap_counts)) {
            *count += other_count;
        }
        self.played_kbps += other.played_kbps;
        self.optimum_kbps += other.optimum_kbps;
        self.fair_kbps += other.fair_kbps;
        self.capped_kbps += other.capped_kbps;
        self.skipped_kbps += other.skipped_kbps;
        self.undecodable_kbps += other.undecodable_kbps;
        self.max_fair_layer_count = self.max_fair_layer_count.max(other.max_fair_layer_count);
        self.skip_count += other.skip_count;
        self.due_count += other.due_count;
        self.no_picture_count += other.no_picture_count;
        self.running_s += other.running_s;
        self.payload_kbit += other.payload_kbit;
        self.fair_cost_kbit += other.fair_cost_kbit;
    }
}

/// Returns the sum of `items`.
pub(crate) fn sum_all<'a, T>(items: impl IntoIterator<Item = &'a T>) -> T
where
    T: Default + AddAssign<&'a T> + 'a,
{
    items.into_iter().fold(T::default(), |mut total, item| {
        total += item;
        total
    })
}

/// The sums of each second and link class.
#[derive(Debug, Clone, Default)]
pub struct QualitySeries {
    /// The link classes in alphabetical order, that of the origins included.
    pub classes: Vec<String>,
    /// The sums by second, then by index into `classes`.
    pub seconds: Vec<Vec<QualitySums>>,
    /// The seconds that the steady metrics cover.
    pub steady_seconds: Vec<Range<usize>>,
}

impl QualitySeries {
    /// Returns whether the steady metrics cover `second`.
    pub fn is_steady(&self, second: usize) -> bool {
        self.steady_seconds.iter().any(|seconds| seconds.contains(&second))
    }

    /// Returns the sum over all classes of `seconds`.
    pub fn sum_seconds(&self, seconds: Range<usize>) -> QualitySums {
        sum_all(self.seconds.iter().take(seconds.end).skip(seconds.start).flatten())
    }
}
