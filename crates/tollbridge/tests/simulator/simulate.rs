//! `tollbridge simulate` and `tollbridge search`, with the real peer.

use std::process::Command;

use rayon::prelude::*;
use tollbridge_netem::Scenario;
use tollbridge_netem::scenario::{EventKind, Operation};
use tollbridge_sim::search::generate_schedule;

use crate::support::{assert_refusal, run_to_text, run_tollbridge};

/// Longer than the idle timeout of a connection.
const LONG_PARTITION_S: f64 = 8.0;

#[test]
fn records_are_identical_at_any_thread_count_and_pass_the_check() {
    let directories = [1, 3].map(|thread_count| {
        let directory = tempfile::tempdir().unwrap();
        let output = directory.path().display();
        run_to_text(&format!(
            "simulate scenarios/smoke.toml --viewers 50 --threads {thread_count} --output {output}"
        ));
        directory
    });
    for entry in std::fs::read_dir(&directories[0]).unwrap() {
        let name = entry.unwrap().file_name();
        let [first, second] =
            directories.each_ref().map(|d| std::fs::read(d.path().join(&name)).unwrap());
        assert!(first == second, "{name:?} differs");
    }
    run_to_text(&format!("check {}", directories[0].path().display()));
}

/// The file size limit makes writes fail as a full disk does.
#[test]
fn failed_write_keeps_the_previous_records() {
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().display();
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");
    run_to_text(&format!("simulate scenarios/smoke.toml --viewers 4 --output {output}"));
    let expected = run_to_text(&format!("check {output} --json"));
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; ulimit -f 1; exec \"$@\"", "sh"]);
    command.args([env!("CARGO_BIN_EXE_tollbridge"), "simulate", scenario, "--viewers", "5"]);
    let result = command.arg("--output").arg(directory.path()).output().unwrap();
    assert_eq!(result.status.code(), Some(2));
    assert_eq!(run_to_text(&format!("check {output} --json")), expected);
}

#[test]
fn bad_input_is_refused_by_name() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected_text) in [
        ("scenarios/absent.toml", "scenarios/absent.toml"),
        ("Cargo.toml", "unknown field"),
        ("scenarios/smoke.toml --viewers 0", "--viewers"),
        ("scenarios/smoke.toml --playout-delay-ms 1", "--playout-delay-ms"),
        ("scenarios/smoke.toml --browser-share 80", "--browser-share"),
        ("scenarios/smoke.toml --disable gravity", "--disable"),
    ] {
        let output = directory.path().display();
        assert_refusal(&format!("simulate {arguments} --output {output}"), expected_text);
    }
}

#[test]
fn first_fault_schedules_keep_the_promises_and_invariants() {
    let directory = tempfile::tempdir().unwrap();
    run_to_text(&format!("search --count 16 --output {}", directory.path().display()));
}

/// In each schedule, an origin ends its session with a viewer that is cut off from it.
#[test]
fn viewers_reach_an_origin_again_after_a_long_partition() {
    // The seeds after those of the test above whose schedules have such a partition.
    let further_seeds = (16..46).chain(47..).filter(|&seed| has_long_partition(seed)).take(5);
    let seeds: Vec<u64> = [46, 1282, 1497].into_iter().chain(further_seeds).collect();
    let find_failure = |seed: &u64| {
        let directory = tempfile::tempdir().unwrap();
        let output = directory.path().display();
        let result =
            run_tollbridge(&format!("search --first-seed {seed} --count 1 --output {output}"));
        let [stdout, stderr] = [&result.stdout, &result.stderr].map(|s| String::from_utf8_lossy(s));
        (!result.status.success()).then(|| format!("seed {seed}: {stdout}{stderr}"))
    };
    let failures: Vec<_> = seeds.par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "of the seeds {seeds:?}:\n{}", failures.concat());
}

fn has_long_partition(seed: u64) -> bool {
    let scenario = Scenario::parse_text(&generate_schedule(seed, false));
    scenario.expect("a schedule is valid").events.iter().any(|event| {
        matches!(
            event.kind,
            EventKind::Apply { operation: Operation::Partition { duration_s, .. }, .. }
                if duration_s >= LONG_PARTITION_S
        )
    })
}
