//! Runs one Tollbridge viewer in a browser's Worker, as WebAssembly.
//!
//! [`BrowserViewer`] drives the same [`Peer`](tollbridge_proto::Peer) as a native node, and decides
//! which connections to open and close. `web/peer` only calls the browser's interfaces for it.
//! `scripts/build-browser-peer` builds the module.

mod address_families;
mod bindings;
mod connection;
mod connection_table;
mod driver;
mod host;
mod media_output;
mod origin_directory;
mod preroll;
mod rtp;
mod sdp;
mod sharing_selector;
#[cfg(test)]
mod tests;

pub use bindings::{BrowserViewer, WorkerHost};
