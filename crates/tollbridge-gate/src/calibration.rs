//! Estimates how often the gate fails a change that alters nothing but the course of each run.

use std::collections::BTreeMap;

use crate::baseline::{Results, Series};
use crate::verdict::judge_check;

const DRAW_COUNT: u32 = 1_000;

/// Returns the share of random splits of `baseline` that fail the gate. A split takes as many of each
/// seed's runs as CI makes, and judges them against the others.
pub fn estimate_false_alarm_rate(baseline: &Results) -> f64 {
    let mut rng = fastrand::Rng::with_seed(0);
    let (replicate_count, new_count) =
        (baseline.count_replicates(), baseline.count_ci_replicates());
    let mut has_alarm = || {
        // The checks of one run are correlated, so they stay together.
        let mut held_out = BTreeMap::new();
        baseline.0.values().any(|series| {
            let (mut old, mut new) = (Series::new(), Series::new());
            for (&seed, samples) in series {
                let draw_replicates = || rng.choose_multiple(0..replicate_count, new_count);
                let replicates = held_out.entry(seed).or_insert_with(draw_replicates);
                for (replicate, &sample) in samples.iter().enumerate() {
                    let part = if replicates.contains(&replicate) { &mut new } else { &mut old };
                    part.entry(seed).or_default().push(sample);
                }
            }
            judge_check(&old, &new).is_err()
        })
    };
    (0..DRAW_COUNT).filter(|_| has_alarm()).count() as f64 / f64::from(DRAW_COUNT)
}

/// Returns the probability of a false alarm in any of the workloads that have the given `rates`.
pub fn combine_rates(rates: impl Iterator<Item = f64>) -> f64 {
    1.0 - rates.map(|rate| 1.0 - rate).product::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::baseline::{Sample, read_all_baselines};

    #[test]
    fn committed_baseline_fails_at_most_5_percent_of_neutral_changes() {
        let baselines = read_all_baselines().unwrap();
        assert!(!baselines.is_empty());
        let rate = combine_rates(baselines.values().map(estimate_false_alarm_rate));
        assert!(rate <= 0.05, "false alarms: {rate}; the command `summary` lists their workloads");
    }

    #[test]
    fn one_large_fault_in_the_baseline_is_a_false_alarm_whenever_it_is_held_out() {
        let mut samples = vec![Sample { violator_count: 0, excess: 0.0 }; 16];
        samples[3].violator_count = 100;
        let baseline = Results([("promise 3".into(), Series::from([(Some(1), samples)]))].into());
        let rate = estimate_false_alarm_rate(&baseline);
        assert!((rate - 2.0 / 16.0).abs() < 0.03, "{rate}");
    }
}
