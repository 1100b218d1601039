//! A CDN: an edge that mirrors an origin's catalog, and each viewer's TCP connection to it.

mod client;
mod connection;
mod edge;

pub use client::{CdnClient, ClientSetup};
pub use edge::{Edge, SNAPSHOT_INTERVAL};
