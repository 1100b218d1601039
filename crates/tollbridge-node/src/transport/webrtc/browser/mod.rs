//! A page's end in a native process, for testbeds: it is a full ICE agent, dials origins, and has a
//! browser's SCTP. Its limits and timers are those of `tollbridge-browser`.

mod dialling;
mod link;
mod port;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use link::Link;
use port::LocalPort;
use tollbridge_proto::transport::{
    CONNECTION_IDLE_TIMEOUT, IceNatTest, Signal, Ticket, TransportProperties,
};
use tollbridge_proto::{Duration, Instant, Locator, Peer, StandardSuite};
use tollbridge_webrtc::stun::Message;
use tollbridge_webrtc::{Behaviour, Certificate};

use super::connection::Connection;
use super::connection_set::ConnectionSet;
use super::directory::SharedDirectory;
use super::settings::{LocalEnd, RtpSupport};
use crate::transport::demultiplexer::is_stun;
use crate::transport::{DatagramHandler, Transport};
use crate::{DatagramSocket, generate_random_bytes, read_clock};

const MAX_CONNECTION_COUNT: usize = 256;
/// A Worker reads its clock when a message's task runs, up to this long after the arrival.
const TIMESTAMP_NOISE: Duration = Duration::from_millis(2);

/// One per process, since making it costs more than a join, and a benchmark starts thousands a second.
static CERTIFICATE: OnceLock<Certificate> = OnceLock::new();

pub(crate) struct BrowserTransport {
    local_end: Arc<LocalEnd>,
    origins: Vec<Locator>,
    /// The relay servers that the peer has dialled.
    relays: Vec<Locator>,
    /// Whether the socket takes port aliases, and whether the viewer connects to others.
    has_many_ports: bool,
    connects_viewers: bool,
    connections: ConnectionSet,
    links: BTreeMap<Locator, Link>,
    /// Ports whose address is gathered ahead of use, oldest first.
    spare_ports: VecDeque<LocalPort>,
    port_count: u32,
    failures: Vec<(Locator, Instant)>,
    nat_test: IceNatTest,
    random: fastrand::Rng,
}

impl Transport for BrowserTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties { timestamp_precision: TIMESTAMP_NOISE, ..TransportProperties::WEBRTC }
    }

    fn handle_packet(
        &mut self,
        arrival: Instant,
        source: SocketAddr,
        packet: &mut [u8],
        handle_datagram: DatagramHandler<'_>,
    ) {
        if is_stun(packet) {
            return self.handle_stun(arrival, source, packet);
        }
        let Some(locator) = self.connections.directory.lock().find_by_address(source) else {
            return;
        };
        self.connections.handle_packet(arrival, source, locator, packet, &mut |_, _, datagram| {
            let noise = Duration::from_micros(self.random.u64(..TIMESTAMP_NOISE.as_micros()));
            self.links.entry(locator).and_modify(|link| link.record_arrival(arrival));
            handle_datagram((arrival + noise).min(read_clock()), locator, datagram);
        });
    }

    fn handle_signal(&mut self, now: Instant, peer: &mut Peer<StandardSuite>, signal: &Signal) {
        if let Some(ticket) = Ticket::decode(&signal.payload) {
            self.handle_ticket(now, peer, signal.source, ticket);
        }
    }

    fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        locator: Locator,
        datagram: &[u8],
    ) -> Option<usize> {
        self.dial_locator(now, locator);
        let Some(link) = self.links.get_mut(&locator) else { return Some(0) };
        link.record_departure();
        let send_datagram = |connection: &mut Connection| {
            connection.send_datagram(
                &mut |batch| socket.send(now, batch),
                now,
                datagram,
                &mut self.connections.outlet,
            );
            connection.get_buffered_bytes()
        };
        match self.connections.table.update_connection(locator, send_datagram) {
            Some(buffered_bytes) => link.buffered_bytes = buffered_bytes,
            None => link.held_datagram = Some(datagram.to_vec()),
        }
        Some(link.buffered_bytes)
    }

    fn flush_datagrams(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        self.connections.flush_output(&mut |batch| socket.send(now, batch), now);
    }

    fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    ) {
        self.relays = peer.iter_relay_locators().collect();
        self.renew_spare_ports(now);
        self.settle_replacements(now, peer);
        let mut ended = self.run_link_timers(now, peer);
        self.connections.outlet.limiter.set_max_upload(peer.get_max_upload());
        for change in self.connections.update_connections(&mut |own| socket.send(now, own), now) {
            ended.extend(change.apply_to(&self.connections.directory, peer));
        }
        peer.record_transport_bytes(now, self.connections.outlet.limiter.take_unreported_bytes());
        ended.extend(std::iter::from_fn(|| peer.poll_obsolete_connection()));
        for locator in ended {
            self.close_link(now, peer, locator);
            self.failures.push((locator, now));
            peer.remove_sessions(now, |own| own == locator);
        }
        for (&locator, link) in self.links.iter_mut().filter(|(_, link)| link.buffered_bytes > 0) {
            let connection = self.connections.table.get_connection(locator);
            link.buffered_bytes = connection.map_or(0, Connection::get_buffered_bytes);
            peer.set_buffered_bytes(locator, link.buffered_bytes);
        }
        peer.set_reachability(self.nat_test.get_reachability());
    }

    fn poll_timeout(&self) -> Instant {
        (self.links.values().map(Link::poll_timeout))
            .chain(self.spare_ports.iter().map(LocalPort::poll_timeout))
            .fold(self.connections.poll_timeout(), Instant::min)
    }
}

impl BrowserTransport {
    /// The origins of `peer` must not change.
    pub fn new(
        peer: &Peer<StandardSuite>,
        socket: &dyn DatagramSocket,
        rtp: RtpSupport,
        connects_viewers: bool,
    ) -> io::Result<Self> {
        let seed = generate_random_bytes()?;
        let certificate = CERTIFICATE.get_or_init(|| Certificate::from_seed(seed)).clone();
        let mut random = fastrand::Rng::with_seed(getrandom::u64().map_err(io::Error::other)?);
        let mut origins: Vec<_> = peer.get_origins().iter().map(|origin| origin.locator).collect();
        random.shuffle(&mut origins);
        Ok(Self {
            local_end: Arc::new(LocalEnd::new(
                certificate,
                Behaviour::Browser,
                rtp,
                CONNECTION_IDLE_TIMEOUT,
            )),
            origins,
            relays: Vec::new(),
            has_many_ports: socket.takes_port_aliases(),
            connects_viewers,
            connections: ConnectionSet::new(SharedDirectory::new(MAX_CONNECTION_COUNT), None),
            links: BTreeMap::new(),
            spare_ports: VecDeque::new(),
            port_count: 0,
            failures: Vec::new(),
            nat_test: IceNatTest::default(),
            random,
        })
    }

    fn handle_stun(&mut self, now: Instant, source: SocketAddr, packet: &[u8]) {
        let Some(message) = Message::parse(packet) else { return };
        let ports = self.links.values_mut().map(|link| &mut link.port);
        for port in ports.chain(&mut self.spare_ports) {
            if let Some(address) = port.handle_response(source, &message) {
                return self.nat_test.record_mapped_address(now, port.number.into(), address);
            }
        }
        let locator = self.connections.directory.lock().find_by_packet(source, packet);
        if let Some(locator) = locator
            && self.connections.handle_stun(now, source, locator, &message)
            && self.links.get(&locator).is_some_and(|link| link.withheld_candidates.is_some())
        {
            self.nat_test.record_unsolicited_check();
        }
    }

    /// Returns the links that have ended without a connection.
    fn run_link_timers(&mut self, now: Instant, peer: &mut Peer<StandardSuite>) -> Vec<Locator> {
        let ConnectionSet { table, outlet, directory, .. } = &mut self.connections;
        self.spare_ports.iter_mut().for_each(|port| port.handle_timeout(now, outlet));
        let mut ended = Vec::new();
        for (&locator, link) in self.links.iter_mut().filter(|(_, own)| own.poll_timeout() <= now) {
            link.port.handle_timeout(now, outlet);
            if link.poll_signal(now) {
                let ticket = link.build_ticket(self.local_end.fingerprint);
                // Without an introducer, the signal counts as lost.
                let _ = peer.send_signal(now, locator, &ticket.encode());
            }
            let candidates = link.withheld_candidates.take_if(|(release_at, _)| *release_at <= now);
            for candidate in candidates.into_iter().flat_map(|(_, candidates)| candidates) {
                let address = link.port.create_alias(candidate);
                directory.lock().add_address(locator, address);
                table.update_connection(locator, |own| own.ice.add_candidate(address));
            }
            ended.extend((link.get_expiry() <= now).then_some(locator));
        }
        ended
    }

    fn close_link(&mut self, now: Instant, peer: &mut Peer<StandardSuite>, locator: Locator) {
        self.links.remove(&locator);
        if self.connections.close_connection(now, locator).is_some() {
            self.connections.directory.lock().remove_connection(locator);
            peer.set_connection_properties(locator, None);
        }
        peer.set_buffered_bytes(locator, 0);
    }
}
