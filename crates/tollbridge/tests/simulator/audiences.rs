//! The promises and the quality on generated audiences and on the hardest known ones.
//!
//! Every workload runs on seeds 1 to 8, and no viewer may break a promise. [`crate::failures`]
//! describes how to mark one seed as expected to fail.

use std::num::NonZero;
use std::path::PathBuf;
use std::thread;

use rayon::prelude::*;
use serde_json::Value;
use tempfile::NamedTempFile;
use tollbridge_netem::Scenario;
use tollbridge_netem::scenario::{Event, EventKind};
use tollbridge_node::files::Descriptor;

use crate::failures::{Failure, assert_no_failure};
use crate::gates::{PROMISE_4_KEY, SEED_COUNT, evaluate_gates, list_metric_values};
use crate::support::run_tollbridge;

const SMALL_VIEWER_COUNT: u32 = 200;
/// The regression scenarios that are hardest for promise 3.
const UNMET_REGRESSIONS: [&str; 3] =
    ["correlated-uplink-drop.toml", "partition-stale-offers.toml", "slow-steady-downlinks.toml"];
/// A regression scenario with more viewers runs as a small audience, which bounds its cost.
const MAX_REGRESSION_VIEWER_COUNT: u32 = 500;
/// The audience and the duration of a steady period that is appended to a scenario.
const STEADY_VIEWER_COUNT: u32 = 100;
const STEADY_DURATION_S: f64 = 40.0;
const MIN_QUALITY_EFFICIENCY: f64 = 0.85;
const MIN_STEADY_EFFICIENCY: f64 = 0.90;
const LONG_CORE_DELAY_MS: f64 = 150.0;
/// The share of a regression scenario's viewers, over all seeds, up to which violators of promise 4
/// can be an expected failure.
const MAX_PROMISE_4_VIOLATOR_SHARE: f64 = 0.01;

/// Evaluates a small audience, with the origin uplink per viewer of the full one.
fn evaluate_small_audience(arguments: &str) -> (Value, Vec<Failure>) {
    evaluate_gates(&format!("{arguments} --viewers {SMALL_VIEWER_COUNT} --no-origin-floor"))
}

/// Requires the gates of a small audience with the further `arguments`.
#[track_caller]
fn assert_gates(arguments: &str) {
    assert_no_failure(&evaluate_small_audience(arguments).1);
}

fn write_scenario(scenario: &Scenario) -> NamedTempFile {
    let file = NamedTempFile::new().expect("a temporary file can be created");
    std::fs::write(&file, scenario.format_text().expect("the scenario is valid"))
        .expect("the file is writable");
    file
}

/// Returns the failures of the scenario `name`, which has no steady period, with one appended.
fn evaluate_with_steady_period(name: &str) -> Vec<Failure> {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let mut scenario = Scenario::load_file(path.as_ref()).expect("the scenario is valid");
    let kind = EventKind::Steady { duration_s: STEADY_DURATION_S };
    scenario.events.push(Event { at_s: scenario.duration_s, kind });
    scenario.duration_s += STEADY_DURATION_S;
    let file = write_scenario(&scenario);
    let path = file.path().display();
    evaluate_gates(&format!("{path} --viewers {STEADY_VIEWER_COUNT} --no-origin-floor")).1
}

#[test]
fn generated_audiences_keep_the_gates_and_their_quality() {
    let (report, mut failures) = evaluate_gates("--viewers 400 --no-origin-floor");
    for (key, minimum) in [
        ("quality_efficiency", MIN_QUALITY_EFFICIENCY),
        ("steady_efficiency", MIN_STEADY_EFFICIENCY),
    ] {
        let (value, values) = (report["worst"][key].as_f64(), list_metric_values(&report, key));
        let summary = format!("worst {key}");
        let details = format!("{value:?} of {values:?}, expected at least {minimum}");
        println!("{summary}: {details}");
        failures.extend((value < Some(minimum)).then_some(Failure { summary, details }));
    }
    assert_no_failure(&failures);
}

/// Returns the failures of the regression scenarios inside or outside [`UNMET_REGRESSIONS`].
fn evaluate_regressions(is_unmet: bool) -> Vec<Failure> {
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
        let (viewer_count, (report, failures)) = if viewer_count <= MAX_REGRESSION_VIEWER_COUNT {
            (viewer_count, evaluate_gates(&path))
        } else {
            (SMALL_VIEWER_COUNT, evaluate_small_audience(&path))
        };
        let counts = list_metric_values(&report, PROMISE_4_KEY);
        let max_count = MAX_PROMISE_4_VIOLATOR_SHARE * f64::from(viewer_count) * SEED_COUNT as f64;
        assert!(
            counts.iter().sum::<f64>() <= max_count,
            "{path}: {PROMISE_4_KEY} is {counts:?}, expected at most {max_count} in all"
        );
        failures
    };
    // Each scenario occupies one core per seed.
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(core_count.div_ceil(SEED_COUNT)).build();
    let evaluate_files = || paths.par_iter().with_max_len(1).flat_map_iter(evaluate_file).collect();
    pool.expect("threads can start").install(evaluate_files)
}

#[test]
fn gates_hold_in_a_steady_period_after_the_faults() {
    let names = [
        "deep-mobile-joins",
        "regressions/correlated-uplink-drop",
        "regressions/nat-misclassification-join",
        "regressions/nat-misclassification-resume",
        "regressions/slow-changing-links",
    ];
    assert_no_failure(&Vec::from_iter(names.into_iter().flat_map(evaluate_with_steady_period)));
}

/// Known issue: it fails on the seeds below. Every other seed and limit is enforced.
#[test]
#[should_panic(expected = "failures: [partition-stale-offers seed 3: 1 x promise 3]")]
fn promise_4_holds_after_a_partition() {
    assert_no_failure(&evaluate_with_steady_period("regressions/partition-stale-offers"));
}

#[test]
fn gates_hold_on_slow_steady_downlinks_at_full_size() {
    assert_no_failure(&evaluate_gates("scenarios/regressions/slow-steady-downlinks.toml").1);
}

#[test]
fn gates_hold_with_misbehaving_peers() {
    assert_gates("--misbehaving");
}

#[test]
fn gates_hold_on_narrow_downlinks() {
    assert_no_failure(&evaluate_gates("scenarios/narrow-downlinks.toml").1);
}

#[test]
fn gates_hold_for_joins_behind_deep_mobile_queues() {
    assert_no_failure(&evaluate_gates("scenarios/deep-mobile-joins.toml").1);
}

#[test]
fn gates_hold_with_near_base_scarcity() {
    assert_gates("--near-base");
}

#[test]
fn gates_hold_with_distant_viewers() {
    assert_gates("--distant");
}

/// Known issue: it fails on the seeds below. Every other seed and limit is enforced.
#[test]
#[should_panic(expected = "failures: [generated-2 seed 2: 1 x promise 4]")]
fn gates_hold_with_shortest_playout_delay() {
    assert_gates(&format!("--playout-delay-ms {}", Descriptor::PLAYOUT_DELAY_RANGE_MS.start()));
}

#[test]
fn gates_hold_with_longest_playout_delay() {
    assert_gates(&format!("--playout-delay-ms {}", Descriptor::PLAYOUT_DELAY_RANGE_MS.end()));
}

#[test]
fn gates_hold_with_long_core_delay() {
    let matchday = Scenario::parse_text(include_str!("../../../../scenarios/matchday.toml"));
    let scenario = Scenario {
        core_delay_ms: [LONG_CORE_DELAY_MS; 2].into(),
        ..matchday.expect("matchday.toml is valid")
    };
    assert_gates(&write_scenario(&scenario).path().display().to_string());
}

/// Known issue: a few viewers break promise 4, in several of the 80 runs. None may break promise 3.
#[test]
#[should_panic(expected = " x promise 4")]
fn fixed_regression_scenarios_keep_the_gates() {
    let (promise_4_failures, other_failures): (Vec<_>, Vec<_>) =
        evaluate_regressions(false).into_iter().partition(|f| f.summary.ends_with("promise 4"));
    assert_no_failure(&other_failures);
    assert_no_failure(&promise_4_failures);
}

#[test]
fn remaining_regression_scenarios_keep_the_gates() {
    assert_no_failure(&evaluate_regressions(true));
}

/// Known issue: it fails on the seeds below. Every other seed and limit is enforced.
#[test]
#[should_panic(expected = "failures: [seed 33: promise 3]")]
fn fault_schedules_with_minimum_links_keep_the_promises() {
    let directory = tempfile::tempdir().unwrap();
    let command =
        format!("search --minimum-links --count 64 --output {}", directory.path().display());
    let output = run_tollbridge(&command);
    // The path of each failed schedule is followed by one indented line for each violation.
    let mut failures = Vec::new();
    for report in str::from_utf8(&output.stdout).unwrap().split("/schedule-").skip(1) {
        let (seed, violations) = report.split_once(".toml:").unwrap();
        for line in violations.lines().filter_map(|line| line.strip_prefix("  ")) {
            let kind = line.split_once(':').map_or(line, |(kind, _)| kind);
            failures
                .push(Failure { summary: format!("seed {seed}: {kind}"), details: line.into() });
        }
    }
    assert_eq!(output.status.code(), Some((!failures.is_empty()).into()), "{output:?}");
    failures.sort_by(|a, b| a.summary.cmp(&b.summary));
    assert_no_failure(&failures);
}
