//! Tests of how nodes that run as processes reach each other, and what they send.
#![allow(clippy::unwrap_used)]

mod addresses;
#[allow(dead_code)]
#[path = "../cli/harness.rs"]
mod harness;
mod health;
mod host_names;
#[cfg(target_os = "linux")]
mod overload;
mod upload_limit;
