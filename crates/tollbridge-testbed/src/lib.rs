//! Swarm runner, promise checker and reports for Tollbridge.

pub mod check;
#[cfg(all(target_os = "linux", feature = "encoder"))]
pub mod demo;
#[cfg(target_os = "linux")]
pub mod emulator;
pub mod report;
#[cfg(target_os = "linux")]
pub mod swarm;
