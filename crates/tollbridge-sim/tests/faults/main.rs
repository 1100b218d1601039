//! Failures of relays, origins and the publisher, judged by what each viewer's player receives.
#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod broadcast;
mod collapse;
mod cross_traffic;
mod false_capacity;
mod feed_loss;
mod handover;
mod harness;
mod large_subtree;
mod logged_peer;
mod partition;
mod reported_capacity;
#[path = "../support/seeds.rs"]
mod seeds;
mod shortage;
mod slow_link;
