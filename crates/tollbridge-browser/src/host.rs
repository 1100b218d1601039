//! What the viewer needs of the browser.

use std::net::SocketAddr;

/// Names one WebRTC connection or WebSocket. It is never reused.
pub type ConnectionId = u32;

/// The browser's connections. Each call returns at once, and its result arrives as an event.
pub trait Host {
    /// Creates a WebRTC connection and its offer, with the addresses that `stun_addresses` see.
    fn create_peer_connection(&self, id: ConnectionId, stun_addresses: &[SocketAddr]);
    /// Sets the remote description of a WebRTC connection.
    fn set_answer(&self, id: ConnectionId, sdp: &str);
    fn open_websocket(&self, id: ConnectionId, url: &str);
    /// Closes a connection, which then has no further events.
    fn close_connection(&self, id: ConnectionId);
    fn send_datagram(&self, id: ConnectionId, datagram: &[u8]);
    fn get_buffered_bytes(&self, id: ConnectionId) -> usize;
}
