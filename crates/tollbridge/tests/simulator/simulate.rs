//! `tollbridge simulate`, with the real peer.

use std::process::Command;

use crate::support::{assert_refusal, run_to_text};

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
