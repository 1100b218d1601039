//! Prints a workload's values, and lists what fails the gate.

use std::collections::BTreeMap;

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

/// Returns one line for each panic, and for each check that is worse than `baseline`.
pub fn list_failures(baseline: &Results, observations: &[Observation]) -> Vec<String> {
    let panics = observations.iter().filter(|observation| observation.check == PANIC_CHECK);
    let regressions =
        Results::from_observations(observations).0.into_iter().filter_map(|(check, series)| {
            let verdict = judge_check(baseline.0.get(&check).unwrap_or(&Series::new()), &series);
            verdict.err().map(|regression| format!("{check}: {regression}"))
        });
    panics.map(Observation::to_string).chain(regressions).collect()
}
