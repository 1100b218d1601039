//! The commands that run the simulator, and the metrics that the protocol must keep in it.

mod audiences;
mod evaluate;
#[path = "../../../tollbridge-sim/tests/support/failures.rs"]
mod failures;
mod gates;
mod known_issues;
mod regression;
mod saturated_origin;
mod simulate;
mod support;
mod timing;
