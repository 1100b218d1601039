//! Tests of the `tollbridge` binary, through its command line and HTTP interface alone.
#![allow(clippy::unwrap_used)]

mod broadcast;
mod detachment;
mod faults;
mod files;
mod harness;
#[cfg(all(feature = "encoder", feature = "public"))]
mod hls;
mod http;
#[cfg(feature = "encoder")]
mod ingest;
#[cfg(feature = "encoder")]
mod layer_rates;
mod output;
mod player;
#[cfg(feature = "public")]
mod public;
mod publishers;
mod records;
mod relays;
mod swarm;
mod tokens;
mod updates;
#[cfg(all(feature = "encoder", feature = "public", target_os = "linux"))]
mod upgrade;
