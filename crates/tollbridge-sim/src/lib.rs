//! Parallel, deterministic, packet-level simulator of Tollbridge peers.

mod suite;

pub use suite::SimulatedSuite;
