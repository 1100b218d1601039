//! Tests of the addresses and the send rate of nodes that run as processes.
#![allow(clippy::unwrap_used)]

mod addresses;
#[allow(dead_code)]
#[path = "../cli/harness.rs"]
mod harness;
