//! The transports that reach browsers. `docs/transports.md` describes them.

mod demultiplexer;
#[cfg(test)]
#[cfg(feature = "public")]
mod test_client;
#[cfg(test)]
#[cfg(feature = "public")]
mod tests;
#[cfg(feature = "webrtc")]
mod webrtc;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use demultiplexer::is_webrtc;
use tollbridge_proto::transport::{Signal, TransportProperties};
use tollbridge_proto::{Instant, Locator, Peer, StandardSuite};
#[cfg(feature = "public")]
pub(crate) use tollbridge_webrtc::Certificate;
#[cfg(feature = "webrtc")]
pub use webrtc::RtpSupport;

use crate::threads::{ServerThreads, ShardLoad};
use crate::{DatagramSocket, NodeHandle};

/// Takes a datagram's arrival time, source and contents.
type DatagramHandler<'a> = &'a mut dyn FnMut(Instant, Locator, &mut [u8]);

/// A transport with connections. The event loop calls it.
pub(crate) trait Transport: Send {
    fn get_properties(&self) -> TransportProperties;

    /// Passes on the datagrams that arrived by `time`, other than through the UDP socket.
    fn receive_until(&mut self, _time: Instant, _handle_datagram: DatagramHandler<'_>) {}

    /// Handles a STUN, DTLS or RTP `packet` from the UDP socket.
    fn handle_packet(
        &mut self,
        _arrival: Instant,
        _source: SocketAddr,
        _packet: &mut [u8],
        _handle_datagram: DatagramHandler<'_>,
    ) {
    }

    fn handle_signal(&mut self, _now: Instant, _peer: &mut Peer<StandardSuite>, _signal: &Signal) {}

    /// Returns whether only a packet, a signal or a datagram to send can give it work.
    fn is_idle(&self) -> bool {
        false
    }

    /// Sends, holds or drops `datagram`, and returns the bytes that wait in its connection. An open
    /// connection without a congestion window need not report them.
    fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        destination: Locator,
        datagram: &[u8],
    ) -> Option<usize>;

    /// Ends one round of calls to [`Self::send_datagram`].
    fn flush_datagrams(&mut self, _socket: &mut dyn DatagramSocket, _now: Instant) {}

    /// Runs the timers, opens connections, and reports their state to `peer`.
    fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    );

    fn poll_timeout(&self) -> Instant {
        Instant::NEVER
    }

    /// Returns when the output of its threads must be collected. It is not rounded to the node's tick.
    fn poll_output_timeout(&self) -> Instant {
        Instant::NEVER
    }

    /// Returns a descriptor that is readable while its threads have output.
    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn get_shard_load(&self) -> Option<ShardLoad> {
        None
    }
}

/// A node's transports besides UDP.
#[derive(Default)]
pub(crate) struct Transports {
    transports: Vec<Box<dyn Transport>>,
    /// While it is false, no transport is called. Calls on cold caches cost a viewer 3 % of its CPU time.
    is_active: bool,
    /// Whether the node stands for a browser, which has no UDP socket.
    lacks_udp: bool,
}

impl Transports {
    /// Starts with WebRTC at an origin or a viewer, and tells `peer` of it. Without `threads`, all
    /// its work is done on the event loop.
    #[cfg(feature = "webrtc")]
    pub fn new(
        node: &NodeHandle,
        socket: &mut dyn DatagramSocket,
        peer: &mut Peer<StandardSuite>,
        threads: Option<&ServerThreads>,
    ) -> io::Result<Self> {
        use tollbridge_proto::Role;
        use tollbridge_proto::audience::MAX_SAMPLE_SIZE;

        let mut transports = Self::default();
        if let role @ (Role::Origin | Role::Relay | Role::Viewer) = node.get_role()
            && socket.is_reachable_by_browsers()
        {
            let stream_key = node.get_public_keys().verifying_key;
            let mut transport =
                webrtc::NativeTransport::new(stream_key, role.is_open_server(), threads);
            transport.start_shards(socket, threads.map_or(0, |own| own.shard_count))?;
            // The other half is for newcomers, and for the viewers that need an origin.
            peer.set_sample_size(MAX_SAMPLE_SIZE.min(transport.get_capacity() as u32 / 2));
            transports.add_transport(transport, peer);
        }
        Ok(transports)
    }

    #[cfg(not(feature = "webrtc"))]
    pub fn new(
        _node: &NodeHandle,
        _socket: &mut dyn DatagramSocket,
        _peer: &mut Peer<StandardSuite>,
        _threads: Option<&ServerThreads>,
    ) -> io::Result<Self> {
        Ok(Self::default())
    }

    /// Returns only a page's end of WebRTC, and tells `peer` of it.
    #[cfg(feature = "webrtc")]
    pub fn for_browser(
        socket: &dyn DatagramSocket,
        peer: &mut Peer<StandardSuite>,
        rtp: RtpSupport,
        connects_viewers: bool,
    ) -> io::Result<Self> {
        let transport = webrtc::BrowserTransport::new(peer, socket, rtp, connects_viewers)?;
        peer.set_transports(&[transport.get_properties()]);
        Ok(Self { transports: vec![Box::new(transport)], is_active: true, lacks_udp: true })
    }

    /// Adds `transport`, and tells `peer` of it.
    #[cfg(feature = "webrtc")]
    fn add_transport(
        &mut self,
        transport: impl Transport + 'static,
        peer: &mut Peer<StandardSuite>,
    ) {
        self.transports.push(Box::new(transport));
        self.is_active = true;
        let mut properties = vec![TransportProperties::UDP];
        properties.extend(self.transports.iter().map(|transport| transport.get_properties()));
        peer.set_transports(&properties);
    }

    /// Passes the datagrams of all transports to `handle_datagram`, oldest first.
    pub fn receive_datagrams(
        &mut self,
        socket: &mut impl DatagramSocket,
        now: Instant,
        handle_datagram: &mut impl FnMut(Instant, Locator, &mut [u8]),
    ) -> io::Result<()> {
        socket.receive(now, &mut |arrival, source, packet| {
            self.receive_until(arrival, handle_datagram);
            if !is_webrtc(packet) && !self.lacks_udp {
                return handle_datagram(arrival, source.into(), packet);
            }
            self.is_active = true;
            for transport in &mut self.transports {
                transport.handle_packet(arrival, source, packet, handle_datagram);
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
        datagram: &[u8],
    ) -> Option<usize> {
        self.is_active = true;
        (self
            .transports
            .iter_mut()
            .find(|own| own.get_properties().id == destination.get_transport()))
        .map_or(Some(0), |transport| transport.send_datagram(socket, now, destination, datagram))
    }

    /// See [`Transport::flush_datagrams`].
    pub fn flush_datagrams(&mut self, socket: &mut impl DatagramSocket, now: Instant) {
        if self.is_active {
            self.transports.iter_mut().for_each(|own| own.flush_datagrams(socket, now));
        }
    }

    /// Passes on the signals of `peer`, and calls [`Transport::update_connections`].
    pub fn update_connections(
        &mut self,
        socket: &mut impl DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    ) {
        while let Some(signal) = peer.poll_signal() {
            self.is_active = true;
            self.transports.iter_mut().for_each(|own| own.handle_signal(now, peer, &signal));
        }
        if self.is_active {
            for transport in &mut self.transports {
                transport.update_connections(socket, now, peer);
            }
            self.is_active = !self.transports.iter().all(|own| own.is_idle());
        }
    }

    /// Returns the next deadline. No timer is due before `earliest_timer`.
    #[inline]
    pub fn poll_timeout(&self, earliest_timer: Instant) -> Instant {
        (self.iter_active())
            .map(|own| own.poll_timeout().max(earliest_timer).min(own.poll_output_timeout()))
            .fold(Instant::NEVER, Instant::min)
    }

    /// See [`Transport::get_readiness_fd`].
    pub fn iter_readiness_fds(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.iter_active().filter_map(|own| own.get_readiness_fd())
    }

    pub fn get_shard_load(&self) -> ShardLoad {
        self.iter_active().find_map(|own| own.get_shard_load()).unwrap_or_default()
    }

    #[inline]
    fn iter_active(&self) -> std::slice::Iter<'_, Box<dyn Transport>> {
        if self.is_active { self.transports.iter() } else { [].iter() }
    }

    #[inline]
    fn receive_until(&mut self, time: Instant, handle_datagram: DatagramHandler<'_>) {
        if self.is_active {
            self.transports.iter_mut().for_each(|own| own.receive_until(time, handle_datagram));
        }
    }
}
