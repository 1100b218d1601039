//! `tollbridge simulate` and `tollbridge search`, with the real peer.

use std::path::Path;
use std::process::{Command, Output};

fn run_tollbridge(arguments: &str, output_directory: &Path) -> Output {
    Command::new(env!("CARGO_BIN_EXE_tollbridge"))
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))
        .args(arguments.split(' '))
        .arg(output_directory)
        .output()
        .expect("the binary starts")
}

fn assert_success(output: &Output) {
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{stdout}{stderr}");
}

#[test]
fn records_are_identical_at_any_thread_count_and_pass_the_check() {
    let directories = [1, 3].map(|thread_count| {
        let directory = tempfile::tempdir().unwrap();
        let arguments =
            format!("simulate scenarios/smoke.toml --viewers 50 --threads {thread_count} --output");
        assert_success(&run_tollbridge(&arguments, directory.path()));
        directory
    });
    for entry in std::fs::read_dir(&directories[0]).unwrap() {
        let name = entry.unwrap().file_name();
        let [first, second] =
            directories.each_ref().map(|d| std::fs::read(d.path().join(&name)).unwrap());
        assert!(first == second, "{name:?} differs");
    }
    assert_success(&run_tollbridge("check", directories[0].path()));
}

#[test]
fn bad_input_is_refused_by_name() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected_text) in [
        ("scenarios/absent.toml", "scenarios/absent.toml"),
        ("Cargo.toml", "unknown field"),
        ("scenarios/smoke.toml --viewers 0", "--viewers"),
        ("scenarios/smoke.toml --playout-delay-ms 1", "--playout-delay-ms"),
        ("scenarios/smoke.toml --disable gravity", "--disable"),
    ] {
        let output = run_tollbridge(&format!("simulate {arguments} --output"), directory.path());
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{message}");
        assert!(message.contains(expected_text), "expected {expected_text} in: {message}");
    }
}

#[test]
fn first_fault_schedules_keep_the_promises_and_invariants() {
    let directory = tempfile::tempdir().unwrap();
    assert_success(&run_tollbridge("search --count 16 --output", directory.path()));
}

/// In each schedule, an origin ends its session with a viewer that is cut off from it.
#[test]
fn viewers_reach_an_origin_again_after_a_long_partition() {
    let directory = tempfile::tempdir().unwrap();
    for seed in [46, 1282, 1497] {
        let arguments = format!("search --first-seed {seed} --count 1 --output");
        assert_success(&run_tollbridge(&arguments, directory.path()));
    }
}
