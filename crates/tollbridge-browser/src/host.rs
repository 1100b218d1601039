//! What the viewer needs of the browser.

use std::net::SocketAddr;

use tollbridge_proto::transport::Carrier;

use crate::rtp::AudioDirection;

/// Names one WebRTC connection. It is never reused.
pub type ConnectionId = u32;

/// The browser's connections. Each call returns at once, and its result arrives as an event.
pub trait Host {
    /// Creates a WebRTC connection and its offer, with the addresses that `stun_addresses` see.
    fn create_peer_connection(
        &self,
        id: ConnectionId,
        stun_addresses: &[SocketAddr],
        audio: Option<AudioDirection>,
    );
    /// Sets the remote description of a WebRTC connection.
    fn set_answer(&self, id: ConnectionId, sdp: &str);
    /// Adds remote candidates to a WebRTC connection that has its remote description.
    fn add_candidates(&self, id: ConnectionId, candidates: Vec<String>);
    /// Closes a connection, which then has no further events.
    fn close_connection(&self, id: ConnectionId);
    /// Sends one message or RTP payload.
    fn send_payload(&self, id: ConnectionId, carrier: Carrier, payload: &[u8]);
    /// Returns the bytes that wait in a data channel.
    fn get_buffered_bytes(&self, id: ConnectionId) -> usize;
}
