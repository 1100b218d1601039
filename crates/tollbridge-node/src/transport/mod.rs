//! The transports that reach browsers. `docs/transports.md` describes them.

#[cfg(feature = "webrtc")]
mod certificate;
#[cfg(feature = "webrtc")]
mod data_channel;
#[cfg(feature = "webrtc")]
mod stun;
#[cfg(test)]
#[cfg(feature = "public")]
mod tests;
#[cfg(feature = "webrtc")]
mod webrtc;
#[cfg(feature = "public")]
mod websocket;

use std::io;
use std::net::SocketAddr;

#[cfg(feature = "webrtc")]
pub(crate) use certificate::Certificate;
use tollbridge_proto::transport::TransportProperties;
use tollbridge_proto::{Instant, Locator, Peer, StandardSuite};
#[cfg(feature = "public")]
pub(crate) use websocket::{WebSocketEvent, WebSocketQueue, WebSocketTransport};

use crate::{DatagramSocket, NodeHandle};

/// Takes a datagram's arrival time, source and contents.
type DatagramHandler<'a> = &'a mut dyn FnMut(Instant, Locator, &mut [u8]);

/// A transport with connections, which runs on the event loop.
pub(crate) trait Transport: Send {
    fn get_properties(&self) -> TransportProperties;

    /// Passes on the datagrams that arrived by `time`, other than through the UDP socket.
    fn receive_until(&mut self, _time: Instant, _handle_datagram: DatagramHandler<'_>) {}

    /// Returns whether `packet`, from the UDP socket, belongs to this transport.
    fn handle_packet(
        &mut self,
        _arrival: Instant,
        _source: SocketAddr,
        _packet: &[u8],
        _handle_datagram: DatagramHandler<'_>,
    ) -> bool {
        false
    }

    /// Sends, holds or drops `datagram`, and returns the bytes that wait in its connection.
    fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        destination: Locator,
        datagram: Vec<u8>,
    ) -> usize;

    /// Runs the timers, opens connections, and reports the send buffers to `peer`.
    fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    );

    fn poll_timeout(&self) -> Instant {
        Instant::NEVER
    }
}

/// A node's transports besides UDP.
pub(crate) struct Transports(Vec<Box<dyn Transport>>);

impl Transports {
    /// Starts with WebRTC at an origin or a viewer, and tells `peer` of it.
    #[cfg(feature = "webrtc")]
    pub fn new(
        node: &NodeHandle,
        socket: &dyn DatagramSocket,
        peer: &mut Peer<StandardSuite>,
    ) -> Self {
        use tollbridge_proto::Role;

        let mut transports = Self(Vec::new());
        if let role @ (Role::Origin | Role::Viewer) = node.get_role()
            && socket.is_reachable_by_browsers()
        {
            let stream_key = node.get_public_keys().verifying_key;
            transports.add_transport(
                webrtc::WebRtcTransport::new(stream_key, role == Role::Origin),
                peer,
            );
        }
        transports
    }

    #[cfg(not(feature = "webrtc"))]
    pub fn new(
        _node: &NodeHandle,
        _socket: &dyn DatagramSocket,
        _peer: &mut Peer<StandardSuite>,
    ) -> Self {
        Self(Vec::new())
    }

    /// Adds `transport`, and tells `peer` of it.
    #[cfg(feature = "webrtc")]
    pub fn add_transport(
        &mut self,
        transport: impl Transport + 'static,
        peer: &mut Peer<StandardSuite>,
    ) {
        self.0.push(Box::new(transport));
        let mut properties = vec![TransportProperties::UDP];
        properties.extend(self.0.iter().map(|transport| transport.get_properties()));
        peer.set_transports(&properties);
    }

    /// Passes the datagrams of all transports to `handle_datagram`, oldest first.
    pub fn receive_datagrams(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        handle_datagram: DatagramHandler<'_>,
    ) -> io::Result<()> {
        socket.receive(now, &mut |arrival, source, packet| {
            self.receive_until(arrival, handle_datagram);
            let mut transports = self.0.iter_mut();
            if !transports.any(|own| own.handle_packet(arrival, source, packet, handle_datagram)) {
                handle_datagram(arrival, source.into(), packet);
            }
        })?;
        self.receive_until(now, handle_datagram);
        Ok(())
    }

    /// See [`Transport::send_datagram`].
    pub fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        destination: Locator,
        datagram: Vec<u8>,
    ) -> usize {
        (self.0.iter_mut().find(|own| own.get_properties().id == destination.get_transport()))
            .map_or(0, |transport| transport.send_datagram(socket, now, destination, datagram))
    }

    /// See [`Transport::update_connections`].
    pub fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    ) {
        self.0.iter_mut().for_each(|transport| transport.update_connections(socket, now, peer));
    }

    pub fn poll_timeout(&self) -> Instant {
        self.0.iter().map(|transport| transport.poll_timeout()).fold(Instant::NEVER, Instant::min)
    }

    fn receive_until(&mut self, time: Instant, handle_datagram: DatagramHandler<'_>) {
        self.0.iter_mut().for_each(|transport| transport.receive_until(time, handle_datagram));
    }
}
