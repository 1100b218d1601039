//! The regression gate of the simulated tests. `docs/test-gate.md` describes its use.
//!
//! A *workload* is a test that calls [`check_seeds`]. A *run* is one of its seeds in one replicate.

pub mod baseline;
pub mod calibration;
mod checks;
pub mod comparison;
pub mod observation;
mod rank_test;
mod report;
pub mod settings;
pub mod verdict;
mod workload;

pub use checks::Checks;
pub use workload::{SEEDS, check_seeds, check_seeds_and_summary, get_replicate};
