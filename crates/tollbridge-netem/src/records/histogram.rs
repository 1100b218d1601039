//! A sparse histogram that merges exactly.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Sample counts by integer value. The caller bounds the number of distinct values.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u32, u64>);

impl Histogram {
    /// Counts one sample of `value`.
    pub fn add_sample(&mut self, value: u32) {
        *self.0.entry(value).or_default() += 1;
    }

    /// Returns each value with its count, in increasing order of value.
    pub fn iter_counts(&self) -> impl Iterator<Item = (u32, u64)> {
        self.0.iter().map(|(&value, &count)| (value, count))
    }

    /// Returns the number of samples.
    pub fn get_sample_count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the smallest value that at least `percent` of the samples do not exceed.
    pub fn get_percentile(&self, percent: f64) -> Option<u32> {
        let rank = self.get_sample_count() as f64 * percent / 100.0;
        let mut cumulative_count = 0;
        self.iter_counts().find_map(|(value, count)| {
            cumulative_count += count;
            (cumulative_count as f64 >= rank).then_some(value)
        })
    }
}

impl AddAssign<&Self> for Histogram {
    fn add_assign(&mut self, other: &Self) {
        for (value, count) in other.iter_counts() {
            *self.0.entry(value).or_default() += count;
        }
    }
}
