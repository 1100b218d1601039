//! Small, seeded runs of each scenario in the simulator keep the promises and their metrics.
//!
//! The simulator is deterministic, so a failure comes from a change to the code. Each bound is a
//! little below what the scenario reaches at this size.

use serde_json::Value;

use crate::gates::{evaluate_gates, list_metric_values};
use crate::support::{run_to_text, run_tollbridge};

const VIEWER_COUNT: u32 = 200;
const MAX_STEADY_PARENT_CHANGES_PER_MINUTE: f64 = 1.0;

/// Requires the promises and the bounds, except those of the metrics in `unmet_keys`.
fn assert_scenario(
    name: &str,
    min_efficiency: f64,
    min_steady_efficiency: f64,
    unmet_keys: &[&str],
) {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let output = directory.path().display();
    run_to_text(&format!(
        "simulate scenarios/{name}.toml --viewers {VIEWER_COUNT} --threads 2 --output {output}"
    ));
    let report = run_tollbridge(&format!("check {output} --json"));
    let metrics: Value = serde_json::from_slice(&report.stdout).expect("check prints JSON");
    let mut failures = Vec::new();
    for promise in ["1", "2", "3", "4"] {
        if metrics["promises"][promise] != true {
            failures.push(format!("promise {promise}: {}", metrics["verdicts"][promise]));
        }
    }
    for (key, bounds) in [
        ("quality_efficiency", min_efficiency..=1.05),
        ("steady_efficiency", min_steady_efficiency..=1.05),
        ("steady_convergence_s", 0.0..=15.0),
        ("base_skip_ratio", 0.0..=0.001),
        ("first_picture_p50_s", 0.0..=1.5),
        ("first_picture_p95_s", 0.0..=3.0),
        ("wire_overhead", 0.0..=0.18),
        ("parent_changes_per_minute", 0.0..=20.0),
        ("steady_parent_changes_per_minute", 0.0..=MAX_STEADY_PARENT_CHANGES_PER_MINUTE),
        ("control_share", 0.0..=0.015),
        ("probe_share", 0.0..=0.003),
    ] {
        let value = metrics[key].as_f64();
        let line = format!("{key} is {value:?}, expected {bounds:?}");
        println!("{name}: {line}");
        if !value.is_some_and(|v| bounds.contains(&v)) && !unmet_keys.contains(&key) {
            failures.push(line);
        }
    }
    assert!(failures.is_empty(), "{name}:\n{}", failures.join("\n"));
}

macro_rules! define_scenario_tests {
    ($(
        $test:ident: $name:literal, $efficiency:literal, $steady_efficiency:literal
        $(, except $($unmet_key:literal),+)?;
    )*) => {$(
        #[test]
        fn $test() {
            assert_scenario($name, $efficiency, $steady_efficiency, &[$($($unmet_key),+)?]);
        }
    )*};
}

define_scenario_tests! {
    matchday_keeps_its_metrics: "matchday", 0.98, 0.99;
    tight_keeps_its_metrics: "tight", 0.96, 0.98;
    scarce_keeps_its_other_metrics: "scarce", 0.88, 0.91, except "steady_parent_changes_per_minute";
    herd_keeps_its_other_metrics: "herd", 0.88, 0.98, except "parent_changes_per_minute";
    flash_crowd_keeps_its_metrics: "flash-crowd", 0.98, 0.99;
    relay_loss_keeps_its_metrics: "relay-loss", 0.90, 0.92;
    partition_keeps_its_metrics: "partition", 0.96, 0.99;
    home_networks_keeps_its_metrics: "home-networks", 0.97, 0.99;
    misbehave_keeps_its_metrics: "misbehave", 0.98, 0.99;
}

#[test]
fn herd_keeps_its_metrics() {
    assert_scenario("herd", 0.88, 0.98, &[]);
}

/// Known issue: viewers change parents 0.8 to 1.6 times a minute in the steady period.
#[test]
#[should_panic(expected = "steady_parent_changes_per_minute is")]
fn scarce_keeps_its_metrics() {
    let (report, _) = evaluate_gates(&format!("scenarios/scarce.toml --viewers {VIEWER_COUNT}"));
    let (key, maximum) = ("steady_parent_changes_per_minute", MAX_STEADY_PARENT_CHANGES_PER_MINUTE);
    let values = list_metric_values(&report, key);
    assert!(
        values.iter().all(|&value| value <= maximum),
        "{key} is {values:?}, expected at most {maximum}"
    );
}
