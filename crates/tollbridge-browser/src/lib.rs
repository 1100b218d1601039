//! Runs one Tollbridge viewer in a browser's Worker, as WebAssembly.
//!
//! [`BrowserViewer`] drives the same [`Peer`](tollbridge_proto::Peer) as a native node, and decides
//! which connections to open and close. `web/peer` only calls the browser's interfaces for it.
//! `scripts/build-browser-peer` builds the module.

mod address_families;
mod bindings;
mod connection;
mod connection_table;
mod cpu_limiter;
mod driver;
mod host;
mod media_output;
mod mtu_prober;
mod origin_directory;
mod rtp;
mod sdp;
#[cfg(test)]
mod tests;
mod transport_selector;

pub use bindings::{BrowserViewer, WorkerHost};
