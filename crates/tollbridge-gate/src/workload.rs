//! Runs one test on its seeds and replicates, on all cores.

use std::cell::Cell;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::thread;

use crate::Checks;
use crate::baseline::{Results, get_baseline_path};
use crate::observation::{Observation, PANIC_CHECK, get_replicate_path, write_file};
use crate::report::{list_failures, print_observations};
use crate::settings::Settings;

/// The seeds of a workload that has no others.
pub const SEEDS: [u64; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

thread_local! {
    static REPLICATE: Cell<Option<u16>> = const { Cell::new(None) };
}

/// Returns the replicate of the run that [`check_seeds`] makes on this thread.
pub fn get_replicate() -> u16 {
    REPLICATE.get().expect("get_replicate is called by the function that check_seeds runs")
}

/// Calls `check_seed` for each of `seeds` in each replicate, and panics if a run has panicked or a
/// check is worse than the baseline of the calling test.
#[track_caller]
pub fn check_seeds(seeds: &[u64], check_seed: impl Fn(u64, &mut Checks) + Sync) {
    check_seeds_and_summary(seeds, check_seed, |_, _| ());
}

/// The same, and calls `check_summary` with the results of all seeds of each replicate.
#[track_caller]
pub fn check_seeds_and_summary<T: Send>(
    seeds: &[u64],
    check_seed: impl Fn(u64, &mut Checks) -> T + Sync,
    check_summary: impl Fn(&[T], &mut Checks),
) {
    let Settings { seeds: other_seeds, replicates, output_directory } =
        Settings::read_environment();
    let seeds = other_seeds.as_deref().unwrap_or(seeds);
    let workload = get_workload_name();
    let baseline =
        Results::read_file(&get_baseline_path(&workload)).expect("the baseline is valid");
    let mut replicates =
        replicates.unwrap_or_else(|| (0..).take(baseline.count_ci_replicates()).collect());

    if let Some(directory) = output_directory {
        let get_path = |replicate| get_replicate_path(&directory, &workload, replicate);
        replicates.retain(|&replicate| !get_path(replicate).exists());
        let results = run_replicates(seeds, &replicates, check_seed, check_summary);
        for (replicate, observations) in replicates.into_iter().zip(results) {
            write_file(&get_path(replicate), &observations).expect("the directory is writable");
        }
        return;
    }
    let observations = run_replicates(seeds, &replicates, check_seed, check_summary).concat();
    assert!(!observations.is_empty(), "{workload} checks nothing");
    println!("seeds {seeds:?}");
    print_observations(&observations);
    let failures = list_failures(&baseline, &observations);
    assert!(failures.is_empty(), "{workload} fails the gate:\n{}", failures.join("\n"));
}

/// Returns the observations of each replicate. A panic ends its own run only.
fn run_replicates<T: Send>(
    seeds: &[u64],
    replicates: &[u16],
    check_seed: impl Fn(u64, &mut Checks) -> T + Sync,
    check_summary: impl Fn(&[T], &mut Checks),
) -> Vec<Vec<Observation>> {
    let runs = replicates.iter().flat_map(|&r| seeds.iter().map(move |&seed| (seed, r)));
    let run_seed = |(seed, replicate)| {
        REPLICATE.set(Some(replicate));
        let mut checks = Checks::new(Some(seed), replicate);
        let result = catch_unwind(AssertUnwindSafe(|| check_seed(seed, &mut checks)));
        let result = result.map_err(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            let message = message.or(panic.downcast_ref::<&str>().copied());
            checks.add_violators(PANIC_CHECK, 1, message.unwrap_or("no message"));
        });
        (result.ok(), checks.observations)
    };
    let mut results = map_in_parallel(runs.collect(), run_seed).into_iter();
    let collect_replicate = |&replicate: &u16| {
        let (values, observations): (Vec<_>, Vec<_>) = results.by_ref().take(seeds.len()).unzip();
        let mut checks = Checks::new(None, replicate);
        if let Some(values) = values.into_iter().collect::<Option<Vec<_>>>() {
            check_summary(&values, &mut checks);
        }
        observations.into_iter().flatten().chain(checks.observations).collect()
    };
    replicates.iter().map(collect_replicate).collect()
}

/// Returns the name of the calling test's function. The test harness names its thread after it.
fn get_workload_name() -> String {
    let thread = thread::current();
    let path = thread.name().expect("a test calls check_seeds on its own thread");
    path.rsplit("::").next().unwrap_or(path).into()
}

/// A run keeps its thread to itself, which [`REPLICATE`] needs and work stealing would not ensure.
fn map_in_parallel<I: Send, O: Send>(inputs: Vec<I>, map: impl Fn(I) -> O + Sync) -> Vec<O> {
    let thread_count = thread::available_parallelism().map_or(1, NonZero::get).min(inputs.len());
    let inputs = Mutex::new(inputs.into_iter().enumerate());
    let take_input = || inputs.lock().expect("no thread panics with the lock").next();
    let map_inputs = || -> Vec<_> {
        std::iter::from_fn(take_input).map(|(index, input)| (index, map(input))).collect()
    };
    let mut outputs: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(map_inputs)).collect();
        threads.into_iter().flat_map(|t| t.join().expect("map catches panics")).collect()
    });
    outputs.sort_by_key(|&(index, _)| index);
    outputs.into_iter().map(|(_, output)| output).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_runs_in_every_replicate_and_a_panic_always_fails() {
        let check_seed = |seed, checks: &mut Checks| {
            assert_ne!((seed, get_replicate()), (2, 5), "the run breaks");
            checks.check_value("seed", seed, ..=2);
            seed + u64::from(get_replicate())
        };
        let check_summary = |values: &[u64], checks: &mut Checks| {
            checks.check_value("sum", values.iter().sum::<u64>(), 11..=11);
        };
        let observations = run_replicates(&[1, 2], &[4, 5], check_seed, check_summary).concat();
        let names = observations.iter().map(|observation| observation.check.as_str());
        assert!(names.eq(["seed", "seed", "sum", "seed", PANIC_CHECK]));
        let baseline = Results::from_observations(&[&observations[..], &observations].concat());
        let failures = list_failures(&baseline, &observations);
        assert!(matches!(&failures[..], [failure] if failure.contains("the run breaks")));
    }

    #[test]
    #[should_panic(expected = "violator_fails_a_workload_without_a_baseline fails the gate")]
    fn violator_fails_a_workload_without_a_baseline() {
        check_seeds(&SEEDS, |seed, checks| checks.check_value("seed", seed, ..8));
    }
}
