//! The promises and the quality on generated audiences and on the hardest known ones.
//!
//! Every workload runs on seeds 1 to 8. Each ignored test states a gate that the protocol does not
//! meet; docs/promises.md lists them. An enabled test of the same workload bounds the violators.

use std::num::NonZero;
use std::path::PathBuf;
use std::thread;

use rayon::prelude::*;
use serde_json::Value;
use tollbridge_netem::Scenario;
use tollbridge_node::files::Descriptor;

use crate::support::{run_to_text, run_tollbridge};

const SEED_COUNT: usize = 8;
const SMALL_VIEWER_COUNT: u32 = 200;
/// The regression scenarios in which a few viewers break promise 3.
const UNMET_REGRESSIONS: [&str; 3] =
    ["correlated-uplink-drop.toml", "partition-stale-offers.toml", "slow-steady-downlinks.toml"];
/// A regression scenario with more viewers runs as a small audience, which bounds its cost.
const MAX_REGRESSION_VIEWER_COUNT: u32 = 500;
const MIN_QUALITY_EFFICIENCY: f64 = 0.85;
const MIN_STEADY_EFFICIENCY: f64 = 0.90;
const LONG_CORE_DELAY_MS: f64 = 150.0;

/// The shares of the viewers, over all seeds of a workload, that may break a promise. No run may
/// break promise 1 or 2.
#[derive(Clone, Copy)]
struct Tolerance {
    promise_3: f64,
    promise_4: f64,
}

impl Tolerance {
    const NONE: Self = Self { promise_3: 0.0, promise_4: 0.0 };
    const PROMISE_4: Self = Self { promise_4: 0.01, ..Self::NONE };
    const PROMISES_3_AND_4: Self = Self { promise_3: 0.005, ..Self::PROMISE_4 };
}

/// Runs `tollbridge evaluate` on every seed, and returns its report and the broken gates that exceed
/// `tolerance`. `viewer_count` is the size of the audience.
fn evaluate_gates(
    arguments: &str,
    viewer_count: u32,
    tolerance: Tolerance,
) -> (Value, Vec<String>) {
    // With one thread per run, no thread waits for another.
    let command = format!("evaluate {arguments} --count {SEED_COUNT} --threads {SEED_COUNT}");
    let output = run_tollbridge(&format!("{command} --json"));
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{command}: {}", String::from_utf8_lossy(&output.stderr)));
    let runs = report["runs"].as_array().expect("the report lists its runs");
    assert_eq!(runs.len(), SEED_COUNT, "runs of {command}");
    let mut failures = Vec::new();
    for run in runs {
        let gates = run["broken_gates"].as_array().expect("a run lists its broken gates");
        failures
            .extend(gates.iter().map(|gate| format!("{gate}: {command}, seed {}", run["seed"])));
    }
    assert_eq!(output.status.success(), failures.is_empty(), "exit status of {command}");

    for (prefix, key, max_share) in [
        ("\"promise 3:", "base_gap_violation_count", tolerance.promise_3),
        ("\"promise 4:", "steady_violator_count", tolerance.promise_4),
    ] {
        // A scenario without a steady period has no count for promise 4.
        let counts: Vec<u64> = runs.iter().filter_map(|run| run["check"][key].as_u64()).collect();
        let max_count = (max_share * f64::from(viewer_count) * SEED_COUNT as f64) as u64;
        println!("{arguments}: {key} is {counts:?}, expected at most {max_count} in all");
        if max_count > 0 && counts.iter().sum::<u64>() <= max_count {
            failures.retain(|failure| !failure.starts_with(prefix));
        }
    }
    (report, failures)
}

/// The same for a small audience, with the origin uplink per viewer of the full one.
fn evaluate_small_audience(arguments: &str, tolerance: Tolerance) -> (Value, Vec<String>) {
    let arguments = format!("{arguments} --viewers {SMALL_VIEWER_COUNT} --no-origin-floor");
    evaluate_gates(&arguments, SMALL_VIEWER_COUNT, tolerance)
}

#[track_caller]
fn assert_no_failure(failures: &[String]) {
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}

/// Requires the gates of a small audience with the further `arguments`.
#[track_caller]
fn assert_gates(arguments: &str, tolerance: Tolerance) {
    assert_no_failure(&evaluate_small_audience(arguments, tolerance).1);
}

#[test]
fn generated_audiences_keep_the_gates_and_their_quality() {
    let (report, mut failures) = evaluate_small_audience("", Tolerance::NONE);
    for (key, minimum) in [
        ("quality_efficiency", MIN_QUALITY_EFFICIENCY),
        ("steady_efficiency", MIN_STEADY_EFFICIENCY),
    ] {
        let runs = report["runs"].as_array().into_iter().flatten();
        let values: Vec<_> = runs.filter_map(|run| run["check"][key].as_f64()).collect();
        let value = report["worst"][key].as_f64();
        let line = format!("worst {key} is {value:?} of {values:?}, expected at least {minimum}");
        println!("{line}");
        failures.extend((value < Some(minimum)).then_some(line));
    }
    assert_no_failure(&failures);
}

fn check_playout_delay(delay_ms: u64, tolerance: Tolerance) {
    assert_gates(&format!("--playout-delay-ms {delay_ms}"), tolerance);
}

fn check_long_core_delay(tolerance: Tolerance) {
    let matchday = Scenario::parse_text(include_str!("../../../../scenarios/matchday.toml"));
    let scenario = Scenario {
        core_delay_ms: [LONG_CORE_DELAY_MS; 2].into(),
        ..matchday.expect("matchday.toml is valid")
    };
    let file = tempfile::NamedTempFile::new().expect("a temporary file can be created");
    std::fs::write(&file, scenario.format_text().expect("the scenario is valid"))
        .expect("the file is writable");
    assert_gates(&file.path().display().to_string(), tolerance);
}

/// Requires the gates of the regression scenarios inside or outside [`UNMET_REGRESSIONS`].
fn check_regressions(is_unmet: bool, tolerance: Tolerance) {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/regressions");
    let mut paths: Vec<_> = std::fs::read_dir(directory)
        .expect("the directory exists")
        .map(|entry| entry.expect("the directory is readable").path())
        .filter(|path| UNMET_REGRESSIONS.iter().any(|name| path.ends_with(name)) == is_unmet)
        .collect();
    paths.sort();
    let evaluate_file = |path: &PathBuf| {
        let viewer_count = Scenario::load_file(path).expect("the scenario is valid").viewers;
        let name = path.file_name().expect("a file has a name").display();
        let path = format!("scenarios/regressions/{name}");
        if viewer_count <= MAX_REGRESSION_VIEWER_COUNT {
            evaluate_gates(&path, viewer_count, tolerance).1
        } else {
            evaluate_small_audience(&path, tolerance).1
        }
    };
    // Each scenario occupies one core per seed.
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(core_count.div_ceil(SEED_COUNT)).build();
    let evaluate_files = || paths.par_iter().with_max_len(1).flat_map_iter(evaluate_file).collect();
    let failures: Vec<_> = pool.expect("threads can start").install(evaluate_files);
    assert_no_failure(&failures);
}

#[test]
#[ignore = "unmet gate: promise 4, for a few viewers"]
fn gates_hold_with_misbehaving_peers() {
    assert_gates("--misbehaving", Tolerance::NONE);
}

#[test]
fn violators_are_few_with_misbehaving_peers() {
    assert_gates("--misbehaving", Tolerance::PROMISE_4);
}

#[test]
fn gates_hold_on_narrow_downlinks() {
    assert_no_failure(&evaluate_gates("scenarios/narrow-downlinks.toml", 150, Tolerance::NONE).1);
}

#[test]
fn gates_hold_for_joins_behind_deep_mobile_queues() {
    assert_no_failure(&evaluate_gates("scenarios/deep-mobile-joins.toml", 100, Tolerance::NONE).1);
}

#[test]
fn gates_hold_with_near_base_scarcity() {
    assert_gates("--near-base", Tolerance::NONE);
}

#[test]
#[ignore = "unmet gate: promise 4, for a few viewers"]
fn gates_hold_with_distant_viewers() {
    assert_gates("--distant", Tolerance::NONE);
}

#[test]
fn violators_are_few_with_distant_viewers() {
    assert_gates("--distant", Tolerance::PROMISE_4);
}

#[test]
#[ignore = "unmet gate: promise 4, for a few viewers"]
fn gates_hold_with_shortest_playout_delay() {
    check_playout_delay(*Descriptor::PLAYOUT_DELAY_RANGE_MS.start(), Tolerance::NONE);
}

#[test]
fn violators_are_few_with_shortest_playout_delay() {
    check_playout_delay(*Descriptor::PLAYOUT_DELAY_RANGE_MS.start(), Tolerance::PROMISE_4);
}

#[test]
#[ignore = "unmet gate: promise 4, for a few viewers"]
fn gates_hold_with_longest_playout_delay() {
    check_playout_delay(*Descriptor::PLAYOUT_DELAY_RANGE_MS.end(), Tolerance::NONE);
}

#[test]
fn violators_are_few_with_longest_playout_delay() {
    check_playout_delay(*Descriptor::PLAYOUT_DELAY_RANGE_MS.end(), Tolerance::PROMISE_4);
}

#[test]
#[ignore = "unmet gate: promise 4, for a few viewers"]
fn gates_hold_with_long_core_delay() {
    check_long_core_delay(Tolerance::NONE);
}

#[test]
fn violators_are_few_with_long_core_delay() {
    check_long_core_delay(Tolerance::PROMISE_4);
}

#[test]
#[ignore = "unmet gate: promise 4, for a few viewers"]
fn fixed_regression_scenarios_keep_the_gates() {
    check_regressions(false, Tolerance::NONE);
}

#[test]
fn fixed_regression_scenarios_keep_promises_1_to_3_with_few_violators_of_promise_4() {
    check_regressions(false, Tolerance::PROMISE_4);
}

#[test]
#[ignore = "unmet gate: promise 3, for a few viewers"]
fn remaining_regression_scenarios_keep_the_gates() {
    check_regressions(true, Tolerance::NONE);
}

#[test]
fn remaining_regression_scenarios_have_few_violators() {
    check_regressions(true, Tolerance::PROMISES_3_AND_4);
}

#[test]
#[ignore = "unmet gate: promise 3, for viewers at 400 kbit/s down and 200 up"]
fn fault_schedules_with_minimum_links_keep_the_promises() {
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().display();
    run_to_text(&format!("search --minimum-links --count 64 --output {output}"));
}
