//! `tollbridge simulate` and `tollbridge search`, with the real peer.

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
    let directory = tempfile::tempdir().unwrap();
    for seed in [46, 1282, 1497] {
        let output = directory.path().display();
        run_to_text(&format!("search --first-seed {seed} --count 1 --output {output}"));
    }
}
