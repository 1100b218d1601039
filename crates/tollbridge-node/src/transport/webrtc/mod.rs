//! The WebRTC connections on a node's UDP socket.
//!
//! The event loop admits connections, and lists them in the directory, by which packets are routed.
//! A connection set does all their other work: one on the event loop, or one on each of an origin's shards.

mod browser;
mod carriers;
mod connection;
mod connection_set;
mod control_limiter;
mod directory;
mod handshake;
mod native;
mod outlet;
mod settings;
mod table;

pub(super) use browser::BrowserTransport;
pub(super) use native::NativeTransport;
pub use settings::RtpSupport;
