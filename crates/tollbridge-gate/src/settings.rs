//! The environment variables that change which runs a workload makes, and where their results go.

use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;

/// Replaces the seeds of every workload.
pub const SEEDS_VARIABLE: &str = "TOLLBRIDGE_SEEDS";
/// Replaces the replicates that CI runs.
pub const REPLICATES_VARIABLE: &str = "TOLLBRIDGE_REPLICATES";
/// The directory to which workloads write their observations, in place of judging them.
pub const OUTPUT_VARIABLE: &str = "TOLLBRIDGE_OBSERVATIONS";

pub(crate) struct Settings {
    pub seeds: Option<Vec<u64>>,
    pub replicates: Option<Vec<u16>>,
    pub output_directory: Option<PathBuf>,
}

impl Settings {
    pub fn read_environment() -> Self {
        Self {
            seeds: read_list(SEEDS_VARIABLE),
            replicates: read_list(REPLICATES_VARIABLE),
            output_directory: std::env::var_os(OUTPUT_VARIABLE).map(PathBuf::from),
        }
    }
}

fn read_list<T: FromStr<Err: Display>>(variable: &str) -> Option<Vec<T>> {
    let text = std::env::var(variable).ok()?;
    let numbers: Result<_, _> = text.split(',').map(|item| item.trim().parse()).collect();
    Some(numbers.unwrap_or_else(|error| {
        panic!("{variable} is {text:?}, expected integers separated by commas: {error}")
    }))
}
