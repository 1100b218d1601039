//! Random fault schedules, as `tollbridge search` runs them.

use tollbridge_gate::{Checks, check_seeds, get_replicate};
use tollbridge_netem::Scenario;
use tollbridge_netem::scenario::{EventKind, Operation};
use tollbridge_sim::search::generate_schedule;

use crate::support::run_tollbridge;

/// Longer than the idle timeout of a connection.
const LONG_PARTITION_S: f64 = 8.0;

/// Counts the violators of promise 3. Panics on any other failure, such as a breach of an invariant.
fn check_schedule(arguments: &str, seed: u64, checks: &mut Checks) {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let replicate = get_replicate();
    let command =
        format!("search {arguments} --first-seed {seed} --count 1 --replicate {replicate}");
    let output =
        run_tollbridge(&format!("{command} --threads 1 --output {}", directory.path().display()));
    // The path of a failed schedule is followed by one indented line for each violation.
    let text = String::from_utf8_lossy(&output.stdout);
    let lines: Vec<_> = text.lines().filter_map(|line| line.strip_prefix("  ")).collect();
    assert_eq!(output.status.code(), Some((!lines.is_empty()).into()), "{command}: {output:?}");
    checks.add_violators("promise 3", 0, "");
    for line in lines {
        let count = match line.split(' ').collect::<Vec<_>>()[..] {
            ["promise", "3:", count, "more", "viewers"] => count.parse().expect("it is a number"),
            ["promise", "3:", ..] => 1,
            _ => panic!("{line}: {command}"),
        };
        checks.add_violators("promise 3", count, &format!("{line}: {command}"));
    }
}

#[test]
fn first_fault_schedules_keep_the_promises_and_invariants() {
    check_seeds(&Vec::from_iter(0..16), |seed, checks| check_schedule("", seed, checks));
}

#[test]
fn fault_schedules_with_minimum_links_keep_the_promises() {
    check_seeds(&Vec::from_iter(0..64), |seed, checks| {
        check_schedule("--minimum-links", seed, checks);
    });
}

/// In each schedule, an origin ends its session with a viewer that is cut off from it.
#[test]
fn viewers_reach_an_origin_again_after_a_long_partition() {
    // The seeds after those of the first test whose schedules have such a partition.
    let further_seeds = (16..46).chain(47..).filter(|&seed| has_long_partition(seed)).take(5);
    let seeds: Vec<u64> = [46, 1282, 1497].into_iter().chain(further_seeds).collect();
    check_seeds(&seeds, |seed, checks| check_schedule("", seed, checks));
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
