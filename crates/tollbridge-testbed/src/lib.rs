//! Swarm runner, promise checker and reports for Tollbridge.

pub mod check;
#[cfg(feature = "encoder")]
pub mod demo;
pub mod emulator;
pub mod report;
pub mod swarm;
