//! An origin whose event loop is loaded by browsers.

use crate::gates::{SEED_COUNT, evaluate_gates, list_metric_values};

#[test]
fn most_runs_with_a_saturated_origin_keep_promise_3() {
    let (report, _) = evaluate_gates("scenarios/known-issues/browsers-on-a-saturated-origin.toml");
    let violator_counts = list_metric_values(&report, "base_gap_violation_count");
    let passing_count = violator_counts.iter().filter(|&&count| count == 0.0).count();
    assert!(passing_count > SEED_COUNT / 2, "violators per run: {violator_counts:?}");
}
