//! Decides whether one check is worse than its baseline by more than chance explains.
//!
//! `journal/test-gate.md` has the choice of the rules and of their constants.

use statrs::distribution::{ContinuousCDF, StudentsT};
use statrs::statistics::Statistics;

use crate::baseline::{Sample, Series};
use crate::rank_test::compute_p_value;

/// The significance level of one check. [`crate::calibration`] gives the whole suite's.
const SIGNIFICANCE_LEVEL: f64 = 0.001;
/// The standard deviations by which the violators may exceed their expected sum. One fault can hit
/// many viewers, so that sum has a far longer tail than a normal distribution.
const MAX_VIOLATOR_DEVIATIONS: f64 = 6.0;
/// The violators of one fault that is too rare to appear in the baseline.
const RARE_FAULT_VIOLATOR_COUNT: f64 = 20.0;
/// The least standard deviation of a value that is a count, which varies in whole steps.
const MIN_COUNT_DEVIATION: f64 = 0.5;

/// Why a check fails the gate.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Regression {
    /// A seed without a baseline may have no violator.
    #[error("it has violators, and no baseline that allows any")]
    NoBaseline,
    /// Several runs have no value, or an infinite one.
    #[error("several of its values are missing or infinite")]
    NoValue,
    /// The violators, summed over all runs, exceed their bound.
    #[error("it has {count} violators, expected at most {max_count} from the baseline")]
    Violators {
        /// The sum.
        count: u64,
        /// Its bound.
        max_count: u64,
    },
    /// More runs have violators, or worse ones.
    #[error("its runs are worse than the baseline's, with a p-value of {p_value:.1e}")]
    Ranks {
        /// The probability of such ranks by chance.
        p_value: f64,
    },
    /// The value of a check with one sample per replicate is beyond the baseline's spread.
    #[error(
        "it is {excess:.4} beyond its limit, expected at most {max_excess:.4} from the baseline"
    )]
    Excess {
        /// The mean excess.
        excess: f64,
        /// Its bound.
        max_excess: f64,
    },
}

/// Judges the `new` samples of a check. Without a violator, it always passes.
pub fn judge_check(baseline: &Series, new: &Series) -> Result<(), Regression> {
    let mut strata = Vec::new();
    for (seed, samples) in new {
        // One replicate has no spread.
        match baseline.get(seed).filter(|old| old.len() > 1) {
            Some(old) => strata.push((&old[..], &samples[..])),
            None if sum_violators(samples) > 0 => return Err(Regression::NoBaseline),
            None => {}
        }
    }
    let count = strata.iter().map(|(_, new)| sum_violators(new)).sum();
    if count == 0 {
        return Ok(());
    }
    let count_missing =
        |series: &Series| series.values().flatten().filter(|s| s.excess == f32::INFINITY).count();
    // One run can miss its precondition by chance.
    if count_missing(new) > 1 + count_missing(baseline) {
        return Err(Regression::NoValue);
    }
    let max_count = compute_violator_bound(strata.iter().map(|&(old, new)| (old, new.len())));
    if count > max_count {
        return Err(Regression::Violators { count, max_count });
    }
    // The ranks of one stratum can never reach the significance level.
    if let [(old, new)] = strata[..] {
        return judge_excess(old, new);
    }
    match compute_p_value(strata.into_iter()) {
        p_value @ ..SIGNIFICANCE_LEVEL => Err(Regression::Ranks { p_value }),
        _ => Ok(()),
    }
}

/// Returns the most violators that new runs may have in all, from each seed's baseline and its
/// number of new runs.
pub fn compute_violator_bound<'a>(strata: impl Iterator<Item = (&'a [Sample], usize)>) -> u64 {
    let (mut mean, mut variance) = (0.0, 0.0);
    for (old, new_count) in strata {
        let counts = || old.iter().map(|sample| sample.violator_count as f64);
        let new_count = new_count as f64;
        mean += new_count * counts().mean();
        variance += new_count * (1.0 + new_count / old.len() as f64) * counts().variance();
    }
    (mean + MAX_VIOLATOR_DEVIATIONS * variance.sqrt() + RARE_FAULT_VIOLATOR_COUNT) as u64
}

/// Compares the mean excess with the limit or Student's prediction bound, whichever is higher.
fn judge_excess(old: &[Sample], new: &[Sample]) -> Result<(), Regression> {
    let [old, new] =
        [old, new].map(|samples| Vec::from_iter(samples.iter().map(|s| f64::from(s.excess))));
    let (old_count, new_count) = (old.len() as f64, new.len() as f64);
    let distribution = StudentsT::new(0.0, 1.0, old_count - 1.0).expect("old has two samples");
    let is_count = old.iter().chain(&new).all(|excess| excess.fract() == 0.0);
    let deviation = (&old).std_dev().max(if is_count { MIN_COUNT_DEVIATION } else { 0.0 });
    let error = deviation * (1.0 / old_count + 1.0 / new_count).sqrt();
    let bound = old.mean() + distribution.inverse_cdf(1.0 - SIGNIFICANCE_LEVEL) * error;
    let max_excess = bound.max(0.0);
    let excess = new.mean();
    if excess <= max_excess { Ok(()) } else { Err(Regression::Excess { excess, max_excess }) }
}

/// Returns the violators of all `samples`.
pub fn sum_violators(samples: &[Sample]) -> u64 {
    samples.iter().map(|sample| sample.violator_count).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a series of eight seeds, with the violators that `count` gives a seed and a replicate.
    fn build_series(replicate_count: u64, count: impl Fn(u64, u64) -> u64) -> Series {
        let build_samples = |seed| {
            let counts = (0..replicate_count).map(|replicate| count(seed, replicate));
            counts.map(|violator_count| Sample { violator_count, excess: 0.0 }).collect()
        };
        (0..8).map(|seed| (Some(seed), build_samples(seed))).collect()
    }

    fn build_summary(excesses: &[f32]) -> Series {
        let build_sample = |&excess: &f32| Sample { violator_count: (excess > 0.0).into(), excess };
        Series::from([(None, excesses.iter().map(build_sample).collect())])
    }

    #[test]
    fn clean_baseline_allows_a_rare_violator_but_not_a_frequent_or_large_fault() {
        let baseline = build_series(16, |_, _| 0);
        let judge_seeds = |seed_count, violator_count| {
            let count =
                |seed, replicate| violator_count * u64::from(seed < seed_count && replicate == 0);
            judge_check(&baseline, &build_series(2, count))
        };
        assert_eq!(judge_seeds(1, 1), Ok(()));
        assert!(matches!(judge_seeds(4, 1), Err(Regression::Ranks { .. })));
        assert!(matches!(judge_seeds(1, 50), Err(Regression::Violators { count: 50, .. })));
    }

    #[test]
    fn known_issue_may_vary_and_improve_but_not_grow() {
        let count = |seed, replicate| (seed * 3 + replicate * 5) % 7;
        let baseline = build_series(16, count);
        assert_eq!(judge_check(&baseline, &build_series(2, |s, r| count(s, r + 16))), Ok(()));
        assert_eq!(judge_check(&baseline, &build_series(2, |_, _| 0)), Ok(()));
        assert!(judge_check(&baseline, &build_series(2, |s, r| count(s, r) + 3)).is_err());
    }

    #[test]
    fn seeds_that_always_fail_excuse_no_others() {
        let baseline = build_series(16, |seed, _| u64::from(seed < 4));
        let judge_seeds =
            |count| judge_check(&baseline, &build_series(1, |s, _| u64::from(s < count)));
        assert_eq!(judge_seeds(4), Ok(()));
        assert!(judge_seeds(7).is_err());
    }

    #[test]
    fn summary_is_bounded_by_its_limit_and_the_spread_of_its_baseline() {
        let far = build_summary(&[-0.11, -0.10, -0.09, -0.10, -0.11, -0.09]);
        assert_eq!(judge_check(&far, &build_summary(&[-0.001])), Ok(()));
        assert!(matches!(
            judge_check(&far, &build_summary(&[0.001])),
            Err(Regression::Excess { .. })
        ));
        let near = build_summary(&[-0.01, 0.0, 0.01, 0.0, -0.01, 0.01]);
        assert_eq!(judge_check(&near, &build_summary(&[0.02])), Ok(()));
        assert!(judge_check(&near, &build_summary(&[0.1])).is_err());
        assert!(judge_check(&near, &build_summary(&[f32::INFINITY])).is_err());
    }

    #[test]
    fn two_runs_without_a_value_fail() {
        let (baseline, mut new) = (build_series(16, |_, _| 0), build_series(1, |_, _| 0));
        for (seed, expected) in [(3, Ok(())), (4, Err(Regression::NoValue))] {
            new.insert(Some(seed), vec![Sample { violator_count: 1, excess: f32::INFINITY }]);
            assert_eq!(judge_check(&baseline, &new), expected);
        }
    }

    #[test]
    fn count_of_a_single_seed_may_rise_by_one() {
        let baseline = build_summary(&[0.0; 16]);
        assert_eq!(judge_check(&baseline, &build_summary(&[0.0, 1.0])), Ok(()));
        assert!(judge_check(&baseline, &build_summary(&[0.0, 3.0])).is_err());
    }

    #[test]
    fn check_without_a_baseline_allows_no_violator() {
        let new = build_series(1, |seed, _| u64::from(seed == 3));
        assert_eq!(judge_check(&Series::new(), &new), Err(Regression::NoBaseline));
        assert_eq!(judge_check(&Series::new(), &build_series(1, |_, _| 0)), Ok(()));
    }
}
