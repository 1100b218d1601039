//! Runs one Tollbridge peer on a UDP socket, with the player interface and metrics.

mod batcher;
mod clock;
mod handle;
mod node;
mod playout;
mod service;
mod socket;

pub use clock::{read_clock, read_unix_time, sleep_until};
pub use handle::{NodeHandle, NodeStopped};
pub use node::Node;
pub use playout::{ChunkReader, ChunkReport};
pub use service::{Service, ServiceConfig};
pub use socket::{DatagramBatch, DatagramSocket, UdpSocket};
pub use tollbridge_proto as proto;

/// Returns 32 bytes from the operating system's random number generator, for a key or a seed.
pub fn generate_random_bytes() -> std::io::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(std::io::Error::other)?;
    Ok(bytes)
}
