//! Runs `tollbridge evaluate` under the regression gate, one process for each seed and replicate.

use serde_json::Value;
use tempfile::NamedTempFile;
use tollbridge_gate::{Checks, SEEDS, check_seeds_and_summary, get_replicate};
use tollbridge_netem::Scenario;

use crate::support::run_tollbridge;

/// The metrics that count the violators of promises 3 and 4.
pub const PROMISE_3_KEY: &str = "base_gap_violation_count";
pub const PROMISE_4_KEY: &str = "steady_violator_count";

/// Returns the output of `check --json` for one run, and counts the violators of promises 3 and 4.
/// Panics if the run does not finish, or breaks promise 1 or 2.
pub fn evaluate_run(arguments: &str, seed: u64, checks: &mut Checks) -> Value {
    let replicate = get_replicate();
    let command =
        format!("evaluate {arguments} --first-seed {seed} --replicate {replicate} --threads 1");
    let output = run_tollbridge(&format!("{command} --json"));
    let mut report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{command}: {}", String::from_utf8_lossy(&output.stderr)));
    let metrics = report["runs"][0]["check"].take();
    let gates = report["runs"][0]["broken_gates"].as_array().expect("a run lists its broken gates");
    let mut gates: Vec<_> = gates.iter().filter_map(Value::as_str).collect();
    assert_eq!(output.status.success(), gates.is_empty(), "exit status of {command}");
    for (promise, key) in [("promise 3", PROMISE_3_KEY), ("promise 4", PROMISE_4_KEY)] {
        let gate = gates.extract_if(.., |gate| gate.starts_with(promise)).next();
        let violator_count = metrics[key].as_u64().unwrap_or(0);
        assert_eq!(gate.is_some(), violator_count > 0, "{key} and {gate:?}: {command}");
        checks.add_violators(promise, violator_count, &format!("{} {command}", gate.unwrap_or("")));
    }
    assert!(gates.is_empty(), "{gates:?}: {command}");
    let promises = &metrics["promises"];
    assert!(promises["1"] == true && promises["2"] == true, "{promises}: {command}");
    metrics
}

/// Checks the promises of `evaluate` with `arguments` on seeds 1 to 8.
#[track_caller]
pub fn assert_gates(arguments: &str) {
    assert_gates_and_summary(arguments, |_, _| ());
}

/// The same, and calls `check_summary` with the metrics of all runs of each replicate.
#[track_caller]
pub fn assert_gates_and_summary(arguments: &str, check_summary: impl Fn(&[Value], &mut Checks)) {
    let check_seed = |seed, checks: &mut Checks| evaluate_run(arguments, seed, checks);
    check_seeds_and_summary(&SEEDS, check_seed, check_summary);
}

/// Returns the metric `key`, or NaN, which is outside all limits.
pub fn get_metric(metrics: &Value, key: &str) -> f64 {
    metrics[key].as_f64().unwrap_or(f64::NAN)
}

pub fn compute_mean(runs: &[Value], key: &str) -> f64 {
    runs.iter().map(|metrics| get_metric(metrics, key)).sum::<f64>() / runs.len() as f64
}

/// Returns `scenarios/NAME.toml`.
pub fn load_scenario(name: &str) -> Scenario {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario::load_file(path.as_ref()).expect("the scenario is valid")
}

pub fn write_scenario(scenario: &Scenario) -> NamedTempFile {
    let file = NamedTempFile::new().expect("a temporary file can be created");
    std::fs::write(&file, scenario.format_text().expect("the scenario is valid"))
        .expect("the file is writable");
    file
}
