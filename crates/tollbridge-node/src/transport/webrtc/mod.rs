//! The WebRTC connections on a node's UDP socket.
//!
//! The event loop routes and opens each packet. An origin's workers run the DTLS handshakes, and its
//! send threads seal the datagrams.

mod browser;
mod carriers;
mod connection;
mod connection_set;
mod control_limiter;
mod handshake;
mod native;
mod outlet;
mod settings;
mod table;

pub(super) use browser::BrowserTransport;
pub(super) use native::NativeTransport;
pub use settings::RtpSupport;
