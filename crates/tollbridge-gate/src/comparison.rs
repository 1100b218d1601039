//! The paired difference of one check between two commits.

use statrs::statistics::Statistics;

use crate::baseline::{Sample, Series};

/// A difference counts as significant from this many standard errors on.
const MIN_ERROR_RATIO: f64 = 3.0;

/// The means of one quantity per run, over the runs that both commits have made.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Difference {
    /// The mean of the first commit.
    pub old_mean: f64,
    /// The mean of the second commit less that of the first. Higher is worse.
    pub change: f64,
    /// The standard error of `change`.
    pub error: f64,
}

impl Difference {
    /// Pairs the runs of the same seed and replicate.
    pub fn compute(old: &Series, new: &Series, get_value: impl Fn(&Sample) -> f64) -> Self {
        let strata = old.iter().filter_map(|(seed, old)| Some(old.iter().zip(new.get(seed)?)));
        let pairs: Vec<_> =
            strata.flatten().map(|(old, new)| (get_value(old), get_value(new))).collect();
        let changes = || pairs.iter().map(|(old, new)| new - old);
        Self {
            old_mean: pairs.iter().map(|(old, _)| old).mean(),
            change: changes().sum::<f64>() / pairs.len() as f64,
            error: changes().std_dev() / (pairs.len() as f64).sqrt(),
        }
    }

    /// Returns whether chance is an unlikely cause of the change.
    pub fn is_significant(&self) -> bool {
        self.change.is_infinite() || self.change.abs() > MIN_ERROR_RATIO * self.error
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairing_removes_the_differences_between_seeds() {
        let build_series = |counts: [[u64; 2]; 2]| -> Series {
            let build_sample = |violator_count| Sample { violator_count, excess: 0.0 };
            (0..).map(Some).zip(counts.map(|counts| counts.map(build_sample).to_vec())).collect()
        };
        let (old, new) = (build_series([[0, 0], [100, 100]]), build_series([[1, 3], [101, 103]]));
        let difference = Difference::compute(&old, &new, |sample| sample.violator_count as f64);
        assert_eq!((difference.old_mean, difference.change), (50.0, 2.0));
        assert!((difference.error - (1.0_f64 / 3.0).sqrt()).abs() < 1e-12);
        assert!(difference.is_significant());
    }
}
