//! The promises and the quality on generated audiences and on the hardest known ones.
//!
//! Each ignored test states a gate that the protocol does not meet; docs/promises.md lists them.
//! A machine with more cores runs more seeds, so each limit applies to every single run.

use std::num::NonZero;

use serde_json::Value;
use tollbridge_netem::Scenario;
use tollbridge_node::files::Descriptor;

use crate::support::{run_to_text, run_tollbridge};

/// Small, with the origin uplink per viewer of the full audience.
const SMALL_AUDIENCE: &str = "--viewers 200 --no-origin-floor";
/// The regression scenarios in which a few viewers still break promise 3.
const UNMET_REGRESSIONS: [&str; 2] = ["correlated-uplink-drop.toml", "partition-stale-offers.toml"];
const MIN_QUALITY_EFFICIENCY: f64 = 0.85;
const MIN_STEADY_EFFICIENCY: f64 = 0.90;
const LONG_CORE_DELAY_MS: f64 = 150.0;

/// Returns one seed per `cores_per_seed` cores, from 1 to `max_count`.
fn count_seeds(cores_per_seed: usize, max_count: usize) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    (core_count / cores_per_seed).clamp(1, max_count)
}

/// Runs `tollbridge evaluate`, and returns its report and one line for each broken gate.
fn evaluate_gates(arguments: &str) -> (Value, Vec<String>) {
    let output = run_tollbridge(&format!("evaluate {arguments} --json"));
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{arguments}: {}", String::from_utf8_lossy(&output.stderr)));
    let mut failures = Vec::new();
    for run in report["runs"].as_array().expect("the report lists its runs") {
        let gates = run["broken_gates"].as_array().expect("a run lists its broken gates");
        failures.extend(
            gates.iter().map(|gate| format!("{gate}: {}, seed {}", run["scenario"], run["seed"])),
        );
    }
    assert_eq!(output.status.success(), failures.is_empty(), "exit status of evaluate {arguments}");
    (report, failures)
}

/// Requires that no run breaks a gate, and returns the report.
#[track_caller]
fn assert_gates(arguments: &str) -> Value {
    let (report, failures) = evaluate_gates(arguments);
    assert!(failures.is_empty(), "evaluate {arguments}:\n{}", failures.join("\n"));
    report
}

/// Requires that no run breaks a gate other than promise 4.
#[track_caller]
fn assert_promises_1_to_3(arguments: &str) -> Value {
    let (report, mut failures) = evaluate_gates(arguments);
    failures.retain(|failure| !failure.starts_with("\"promise 4:"));
    assert!(failures.is_empty(), "evaluate {arguments}:\n{}", failures.join("\n"));
    report
}

/// Calls `check` with the arguments of each run with distant viewers or an extreme playout delay.
fn check_delays(check: fn(&str) -> Value) {
    check(&format!("{SMALL_AUDIENCE} --distant --count {}", count_seeds(8, 3)));
    let range_ms = Descriptor::PLAYOUT_DELAY_RANGE_MS;
    for delay_ms in [range_ms.start(), range_ms.end()] {
        check(&format!("{SMALL_AUDIENCE} --playout-delay-ms {delay_ms} --threads 2"));
    }
    let matchday = Scenario::parse_text(include_str!("../../../../scenarios/matchday.toml"));
    let scenario = Scenario {
        core_delay_ms: [LONG_CORE_DELAY_MS; 2].into(),
        ..matchday.expect("matchday.toml is valid")
    };
    let file = tempfile::NamedTempFile::new().expect("a temporary file can be created");
    std::fs::write(&file, scenario.format_text().expect("the scenario is valid"))
        .expect("the file is writable");
    check(&format!("{} {SMALL_AUDIENCE} --threads 2", file.path().display()));
}

fn check_regressions(is_selected: fn(&str) -> bool) {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/regressions");
    let names = std::fs::read_dir(directory)
        .expect("the directory exists")
        .map(|entry| entry.expect("the directory is readable").file_name());
    let names = names.map(|name| name.display().to_string()).filter(|name| is_selected(name));
    let mut paths: Vec<_> = names.map(|name| format!("scenarios/regressions/{name}")).collect();
    paths.sort();
    assert_gates(&format!("{} --count {}", paths.join(" "), count_seeds(paths.len(), 3)));
}

#[test]
fn generated_audiences_keep_promises_1_to_3_and_their_quality() {
    let seed_count = count_seeds(4, 8).max(2);
    let report =
        assert_promises_1_to_3(&format!("--viewers 400 --no-origin-floor --count {seed_count}"));
    for (key, minimum) in [
        ("quality_efficiency", MIN_QUALITY_EFFICIENCY),
        ("steady_efficiency", MIN_STEADY_EFFICIENCY),
    ] {
        let worst = report["worst"][key].as_f64();
        assert!(worst >= Some(minimum), "worst {key} is {worst:?}, expected at least {minimum}");
    }
}

#[test]
#[ignore = "the gate is not met: a few viewers break promise 4"]
fn generated_audiences_keep_the_gates() {
    for variant in ["", "--misbehaving", "--near-base"] {
        assert_gates(&format!("{SMALL_AUDIENCE} --count 8 {variant}"));
    }
}

#[test]
fn misbehaving_peers_break_none_of_promises_1_to_3() {
    assert_promises_1_to_3(&format!(
        "{SMALL_AUDIENCE} --misbehaving --count {}",
        count_seeds(8, 3)
    ));
}

#[test]
fn near_base_scarcity_keeps_promises_1_to_3() {
    assert_promises_1_to_3(&format!("{SMALL_AUDIENCE} --near-base --count {}", count_seeds(8, 3)));
}

#[test]
fn long_round_trips_and_extreme_playout_delays_keep_promises_1_to_3() {
    check_delays(assert_promises_1_to_3);
}

#[test]
#[ignore = "the gate is not met: promise 4 breaks, most of all with 150 ms of core delay"]
fn long_round_trips_and_extreme_playout_delays_keep_the_gates() {
    check_delays(assert_gates);
}

#[test]
fn fixed_regression_scenarios_keep_the_gates() {
    check_regressions(|name| !UNMET_REGRESSIONS.contains(&name));
}

#[test]
#[ignore = "the gate is not met: a few viewers lack the base layer for 3 to 4 s"]
fn remaining_regression_scenarios_keep_the_gates() {
    check_regressions(|name| UNMET_REGRESSIONS.contains(&name));
}

#[test]
#[ignore = "the gate is not met: viewers at 400 kbit/s down and 200 up break promise 3"]
fn fault_schedules_with_minimum_links_keep_the_promises() {
    let directory = tempfile::tempdir().unwrap();
    let (count, output) = (8 * count_seeds(2, 8), directory.path().display());
    run_to_text(&format!("search --minimum-links --count {count} --output {output}"));
}
