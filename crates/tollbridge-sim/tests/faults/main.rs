//! Failures of relays, origins and the publisher, judged by what each viewer's player receives.
#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod added_relay;
mod broadcast;
mod collapse;
mod cross_traffic;
mod detached_tokens;
mod detachment;
mod false_capacity;
mod feed_loss;
mod handover;
mod harness;
mod ingress;
mod known_issues;
mod large_subtree;
mod logged_peer;
mod lossy_downlink;
mod partition;
mod recovery;
mod reported_capacity;
mod route_change;
mod rush;
mod shortage;
mod slow_link;
mod web_rush;
