//! Swarm runner, promise checker and reports for Tollbridge.

pub mod check;
pub mod report;
