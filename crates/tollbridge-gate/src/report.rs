//! Prints a workload's values, and lists what fails the gate.

use std::collections::{BTreeMap, BTreeSet};

use crate::baseline::{Results, Series};
use crate::observation::{Observation, PANIC_CHECK};
use crate::verdict::judge_check;

/// Prints each check's worst value by run, and then every violation.
pub fn print_observations(observations: &[Observation]) {
    let mut rows = BTreeMap::<_, String>::new();
    for Observation { check, replicate, worst_value, .. } in observations {
        *rows.entry((check, replicate)).or_default() += &format!("  {worst_value:.4}");
    }
    for ((check, replicate), values) in rows {
        println!("{check}, replicate {replicate}, worst values:{values}");
    }
    for violation in observations.iter().filter(|observation| observation.violator_count > 0) {
        println!("{violation}");
    }
}

/// Returns one line for each panic, for each check that is worse than `baseline`, and for each check
/// of `baseline` that a seed no longer makes.
pub fn list_failures(baseline: &Results, observations: &[Observation]) -> Vec<String> {
    let panics = observations.iter().filter(|observation| observation.check == PANIC_CHECK);
    let mut failures: Vec<_> = panics.map(Observation::to_string).collect();
    let results = Results::from_observations(observations);
    // A panic ends its run before the later checks.
    if failures.is_empty() {
        let seeds: BTreeSet<_> = observations.iter().map(|observation| observation.seed).collect();
        let is_missing = |(check, series): &(&String, &Series)| {
            !results.0.contains_key(*check)
                && series.keys().any(|seed| seed.is_none() || seeds.contains(seed))
        };
        let missing = baseline.0.iter().filter(is_missing);
        failures
            .extend(missing.map(|(check, _)| format!("{check}: only the baseline has this check")));
    }
    for (check, series) in &results.0 {
        let verdict = judge_check(baseline.0.get(check).unwrap_or(&Series::new()), series);
        failures.extend(verdict.err().map(|regression| format!("{check}: {regression}")));
    }
    failures
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Checks;

    #[test]
    fn check_of_the_baseline_that_no_longer_runs_fails() {
        let mut checks = Checks::new(Some(1), 0);
        checks.check_value("gap", 1, ..=3);
        checks.check_value("skips", 0, ..=0);
        let baseline = Results::from_observations(&checks.observations);
        assert!(list_failures(&baseline, &checks.observations).is_empty());
        let failures = list_failures(&baseline, &checks.observations[..1]);
        assert_eq!(failures, ["skips: only the baseline has this check"]);
    }
}
