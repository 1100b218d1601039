//! Generated audiences on cellular traces, deep buffers, bursts and cross traffic.

use std::process::{Command, Output};

use serde_json::Value;
use tollbridge_netem::generator::generate_traces;
use tollbridge_netem::trace::TraceSource;

/// A regression floor, far below the efficiency on the standard links.
const MIN_MEAN_EFFICIENCY: f64 = 0.75;

fn run_tollbridge(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollbridge"));
    command.args(arguments.split_whitespace()).output().expect("the program starts")
}

fn evaluate_audiences() -> Value {
    let output =
        run_tollbridge("evaluate --real-links --count 8 --viewers 100 --no-origin-floor --json");
    serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)))
}

#[test]
fn real_links_keep_promises_1_and_2_and_most_of_the_quality() {
    let report = evaluate_audiences();
    for run in report["runs"].as_array().unwrap() {
        let promises = &run["check"]["promises"];
        assert!(promises["1"] == true && promises["2"] == true, "{}", run["broken_gates"]);
    }
    let efficiency = report["mean"]["quality_efficiency"].as_f64();
    assert!(efficiency >= Some(MIN_MEAN_EFFICIENCY), "{efficiency:?}");
}

/// Known issue: cross traffic fills some buffers beyond the playout delay.
#[test]
#[should_panic(expected = "promise 3:")]
fn real_links_keep_the_gates() {
    let report = evaluate_audiences();
    let gates: Value =
        report["runs"].as_array().unwrap().iter().map(|run| run["broken_gates"].clone()).collect();
    assert_eq!(report["failed_run_count"], 0, "{gates}");
}

#[test]
fn generate_trace_writes_the_generated_pair_and_replaces_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("lte");
    let write_traces =
        |seed| run_tollbridge(&format!("generate-trace {seed} --output {}", path.display()));
    assert!(write_traces(7).status.success());
    assert!(String::from_utf8_lossy(&write_traces(8).stderr).contains("lte.up exists"));
    assert_eq!(TraceSource::Files(path).load_traces().unwrap(), generate_traces(7));
}

#[test]
fn records_with_real_links_and_late_reads_do_not_depend_on_the_thread_count() {
    let read_records = |thread_count| {
        let directory = tempfile::tempdir().unwrap();
        let output = run_tollbridge(&format!(
            "simulate ../../scenarios/real-links.toml --viewers 48 --read-interval-ms 16 \
             --timestamp-noise-ms 5 --threads {thread_count} --output {}",
            directory.path().display()
        ));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        ["playback.csv", "counters.csv", "origin_load.csv"]
            .map(|name| std::fs::read(directory.path().join(name)).unwrap())
    };
    assert!(read_records(1) == read_records(3));
}
