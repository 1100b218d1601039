//! Runs one Tollbridge peer on a UDP socket, with the player interface and metrics.
//!
//! - [`Node`] is the event loop. It runs on one thread and needs no async runtime.
//! - [`NodeHandle`] controls it from other threads, and creates a [`ChunkReader`] for each player.
//! - [`OriginResolver`] keeps the node's addresses of the origins up to date with DNS.
//! - [`Service`] adds the HTTP interface and the drain on SIGTERM, on a second thread.
//! - [`files`] reads descriptors and keys, and [`publisher`] signs a feed.
//! - [`limits`] keeps a viewer's limits across restarts, and [`quantity`] parses typed ones.
//!
//! No native library is needed unless the `encoder` feature is on.
//!
//! # A complete viewer
//!
//! ```no_run
#![doc = include_str!("../examples/embed_viewer.rs")]
//! ```

mod batcher;
mod clock;
mod end_writer;
pub mod files;
mod handle;
#[cfg(feature = "public")]
mod hls;
mod http;
mod http_fetcher;
pub mod limits;
mod listener_url;
mod monitor;
mod node;
mod notifier;
mod packet_queue;
mod playout;
#[cfg(feature = "public")]
mod public;
pub mod publisher;
pub mod quantity;
mod queue_thread;
mod resolver;
mod revocations;
mod service;
mod socket;
#[cfg(test)]
mod test_config;
mod threads;
mod token_verifier;
mod transport;
mod update_sender;
mod workers;

pub use clock::{read_clock, read_unix_time, sleep_until};
pub use handle::{HlsStatus, NodeHandle, NodeStopped, PublicKeys};
pub use http::ControlCredential;
pub use listener_url::ListenerUrl;
pub use monitor::ServerNames;
pub use node::{Node, READ_INTERVAL};
pub use playout::{ChunkReader, ChunkReport};
#[cfg(feature = "public")]
pub use public::{CdnConfig, ProxyNetwork, PublicClient, PublicConfig, PublicListener, TlsFiles};
pub use resolver::OriginResolver;
pub use service::{Service, ServiceConfig};
pub use socket::{DatagramBatch, DatagramSocket, SendThreads, UdpSocket};
#[doc(hidden)]
pub use socket::{create_port_alias, resolve_port_alias};
pub use tollbridge_proto as proto;
#[cfg(feature = "webrtc")]
#[doc(hidden)]
pub use transport::RtpSupport;
pub use update_sender::UpdateSender;

/// Returns the configuration of a viewer of `descriptor`: a new key, no token and no limits.
pub fn create_viewer_config(
    descriptor: proto::StreamDescriptor,
) -> std::io::Result<proto::PeerConfig> {
    Ok(proto::PeerConfig {
        role: proto::Role::Viewer,
        descriptor,
        secret_key: proto::session::SecretKey(generate_random_bytes()?),
        token: None,
        limits: proto::ViewerLimits::default(),
        mechanisms: proto::Mechanisms::default(),
    })
}

/// Returns 32 bytes from the operating system's random number generator, for a key or a seed.
pub fn generate_random_bytes() -> std::io::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(std::io::Error::other)?;
    Ok(bytes)
}
