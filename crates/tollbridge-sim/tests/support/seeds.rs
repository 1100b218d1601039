//! Runs one test on a fixed list of seeds, on all cores, and reports every violation of every seed.
//!
//! `--show-output` prints each measured value beside its limits. `TOLLBRIDGE_SEEDS=101,102` replaces
//! the list, to debug one seed or to confirm a change on new ones. [`failures`] describes how to mark
//! one seed as expected to fail.

#[path = "failures.rs"]
mod failures;

use std::fmt::{Debug, Display};
use std::ops::RangeBounds;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;

use self::failures::{Failure, assert_no_failure};

/// The seeds of a test that has no others.
pub const SEEDS: [u64; 8] = [1, 2, 3, 4, 5, 6, 7, 8];
const SEEDS_VARIABLE: &str = "TOLLBRIDGE_SEEDS";
/// The violators that one check lists. It counts all of them.
const MAX_LISTED_VIOLATOR_COUNT: usize = 12;

/// The results of one seed. A failed check does not stop the later ones.
#[derive(Default)]
pub struct Checks {
    /// Each check's name with its limits, and the range of its values.
    measurements: Vec<(String, String)>,
    failures: Vec<Failure>,
}

impl Checks {
    /// Requires that `value` is within `limits`.
    pub fn check_value<T>(&mut self, name: &str, value: T, limits: impl RangeBounds<T> + Debug)
    where
        T: PartialOrd + Debug + Copy,
    {
        self.check_each(name, [("the run", value)], limits);
    }

    /// Requires that `values` is not empty, and that the value of each subject is within `limits`.
    pub fn check_each<T: PartialOrd + Debug + Copy>(
        &mut self,
        name: &str,
        values: impl IntoIterator<Item = (impl Display, T)>,
        limits: impl RangeBounds<T> + Debug,
    ) {
        let title = format!("{name}, expected {limits:?}");
        let (mut extremes, mut violators) = (None, Vec::new());
        for (subject, value) in values {
            let (min, max) = extremes.get_or_insert((value, value));
            *min = if value < *min { value } else { *min };
            *max = if value > *max { value } else { *max };
            if !limits.contains(&value) {
                violators.push(format!("{subject}: {value:.4?}"));
            }
        }
        let Some((min, max)) = extremes else {
            return self.failures.push(Failure { summary: "no value".into(), details: title });
        };
        if !violators.is_empty() {
            let violator_count = violators.len();
            violators.truncate(MAX_LISTED_VIOLATOR_COUNT);
            self.failures.push(Failure {
                summary: format!("{violator_count} x {name}"),
                details: format!("expected {limits:?}: {}", violators.join("; ")),
            });
        }
        let range = if min == max { format!("{min:.4?}") } else { format!("{min:.2?}..{max:.2?}") };
        self.measurements.push((title, range));
    }
}

/// Calls `check_seed` for each of `seeds`, and panics with all failures. A panic fails its seed only.
#[track_caller]
pub fn check_seeds(seeds: &[u64], check_seed: impl Fn(u64, &mut Checks) + Sync) {
    let seeds = read_seed_override().unwrap_or_else(|| seeds.to_vec());
    let run_seed = |&seed: &u64| {
        let mut checks = Checks::default();
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| check_seed(seed, &mut checks))) {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            let message = message.or(panic.downcast_ref::<&str>().copied());
            let details = message.unwrap_or("no message").into();
            checks.failures.push(Failure { summary: "panic".into(), details });
        }
        checks
    };
    // All tests share the global pool, so there is one simulation per core.
    let results: Vec<Checks> = seeds.par_iter().with_max_len(1).map(run_seed).collect();

    let mut rows: Vec<(&String, String)> = Vec::new();
    for (title, range) in results.iter().flat_map(|checks| &checks.measurements) {
        match rows.iter_mut().find(|(other, _)| *other == title) {
            Some((_, ranges)) => *ranges += &format!("  {range}"),
            None => rows.push((title, range.clone())),
        }
    }
    println!("seeds {seeds:?}");
    rows.iter().for_each(|(title, ranges)| println!("{title}:  {ranges}"));

    let failures = seeds.iter().zip(results).flat_map(|(seed, checks)| {
        let failures = checks.failures.into_iter();
        failures.map(move |f| Failure { summary: format!("seed {seed}: {}", f.summary), ..f })
    });
    assert_no_failure(&failures.collect::<Vec<_>>());
}

fn read_seed_override() -> Option<Vec<u64>> {
    let text = std::env::var(SEEDS_VARIABLE).ok()?;
    let seeds: Result<_, _> = text.split(',').map(str::parse).collect();
    Some(seeds.unwrap_or_else(|error| {
        panic!("{SEEDS_VARIABLE} is {text:?}, expected integers separated by commas: {error}")
    }))
}
