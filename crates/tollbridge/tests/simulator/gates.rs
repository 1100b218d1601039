//! Runs `tollbridge evaluate` on seeds 1 to 8, and lists the broken gates.

use serde_json::Value;

use crate::failures::Failure;
use crate::support::run_tollbridge;

pub const SEED_COUNT: usize = 8;
/// The metric that counts the violators of promise 4.
pub const PROMISE_4_KEY: &str = "steady_violator_count";

/// Returns the report, and one failure for each run and broken promise. Panics if a run does not
/// finish, or breaks promise 1 or 2, so that no expected failure hides that. A viewer that never
/// receives a chunk, and so reports none, is an ordinary failure of promise 2.
pub fn evaluate_gates(arguments: &str) -> (Value, Vec<Failure>) {
    // With one thread per run, no thread waits for another.
    let command = format!("evaluate {arguments} --count {SEED_COUNT} --threads {SEED_COUNT}");
    let output = run_tollbridge(&format!("{command} --json"));
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{command}: {}", String::from_utf8_lossy(&output.stderr)));
    let runs = report["runs"].as_array().expect("the report lists its runs");
    assert_eq!(runs.len(), SEED_COUNT, "runs of {command}");
    let mut failures = Vec::new();
    for run in runs {
        let (name, seed) = (run["scenario"].as_str().expect("a run has a name"), &run["seed"]);
        for gate in run["broken_gates"].as_array().expect("a run lists its broken gates") {
            let verdict_2 = &run["check"]["verdicts"]["2"];
            let (promise, count) = match gate.as_str().and_then(|gate| gate.split_once(':')) {
                Some((promise @ "promise 3", _)) => {
                    (promise, &run["check"]["base_gap_violation_count"])
                }
                Some((promise @ "promise 4", _)) => (promise, &run["check"][PROMISE_4_KEY]),
                Some((promise @ "promise 2", _)) if has_only_viewers_without_chunks(verdict_2) => {
                    (promise, &verdict_2["offender_count"])
                }
                _ => panic!("{gate}: {command}, seed {seed}"),
            };
            let violator_count = count.as_u64().unwrap_or(0);
            assert!(violator_count > 0, "no violator is counted: {gate}: {command}, seed {seed}");
            failures.push(Failure {
                summary: format!("{name} seed {seed}: {violator_count} x {promise}"),
                details: format!("{gate}: {command}"),
            });
        }
    }
    assert_eq!(output.status.success(), failures.is_empty(), "exit status of {command}");
    (report, failures)
}

fn has_only_viewers_without_chunks(verdict: &Value) -> bool {
    let offenders = verdict["offenders"].as_array().into_iter().flatten();
    let matches = offenders.filter(|offender| offender["kind"] == "silent_viewer");
    verdict["offender_count"] == matches.count()
}

/// Returns the metric `key` of each run that has it.
pub fn list_metric_values(report: &Value, key: &str) -> Vec<f64> {
    let runs = report["runs"].as_array().into_iter().flatten();
    runs.filter_map(|run| run["check"][key].as_f64()).collect()
}
