//! A packet-level model of the WebRTC transport of a browser and of a native node.
//!
//! Its packets cross the same links and NATs as the peer's own, so the set-up time, the reachable
//! pairs and the rate of a lossy connection follow from the path. `docs/simulator.md` lists what
//! it omits.

mod association;
mod connection;
mod frame;
mod nat_test;
mod worker_cpu;

use std::collections::VecDeque;
use std::net::{SocketAddr, SocketAddrV4};

use connection::{Connection, Outgoing, Remote, Ticket};
use fastrand::Rng;
use frame::{ConnectionId, Frame, UDP_HEADER_BYTES};
use nat_test::NatTest;
use rustc_hash::FxHashMap;
use tollbridge_netem::scenario::Client;
use tollbridge_proto::transport::{
    Carrier, ConnectionProperties, IceNatTest, Signal, TransportId, TransportProperties,
};
use tollbridge_proto::{Duration, Instant, Locator, Peer, Transmit, ViewerLimits};
use worker_cpu::WorkerCpu;

use crate::SimulatedSuite;

/// A browser's Worker reads its clock when a message's task runs, up to this long after the arrival.
pub const TIMESTAMP_NOISE: Duration = Duration::from_millis(2);
/// A browser runs the peer's timers, and reports its send buffers, at most this often.
pub const WORKER_TICK: Duration = Duration::from_millis(4);
/// The resolution of the connections' timers.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_VIEWER_CONNECTION_COUNT: usize = 256;
/// A Chromium gives 48 connections an audio section, of which two are spares.
const MAX_AUDIO_SECTION_COUNT: usize = 46;
const MAX_ORIGIN_CONNECTION_COUNT: f64 = 131_072.0;
/// A full-size origin accepts about 20,000 connections per second, and 512 at once.
const ACCEPT_INTERVAL_S: f64 = 0.000_051;
const ACCEPT_BURST: Duration = Duration::from_millis(26);

/// The program at one end of the connections.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum EndpointKind {
    Viewer(Client),
    /// Its limits shrink by the scenario's `origins.cpu_factor`.
    Origin {
        cpu_factor: f64,
    },
}

impl EndpointKind {
    fn get_client(self) -> Client {
        match self {
            Self::Viewer(client) => client,
            Self::Origin { .. } => Client::Native,
        }
    }

    fn is_browser(self) -> bool {
        self.get_client().is_browser()
    }
}

/// A call that the transport owes the peer.
enum PeerCall {
    SendSignal(Locator, Ticket),
    RemoveSessions(Locator),
    SetProperties(Locator, Option<ConnectionProperties>),
    SetLimits,
}

/// What a packet from the link holds for the peer.
pub enum Arrival {
    Udp,
    /// The packet's last `byte_count` bytes are a datagram of `source`.
    Message {
        source: Locator,
        byte_count: usize,
    },
    /// The packet has made an origin accept a connection.
    NewConnection,
    Nothing,
}

/// The connections of one process. Its arguments are true times.
pub struct WebRtcTransport {
    kind: EndpointKind,
    rng: Rng,
    origins: Vec<Locator>,
    /// The relay servers that the peer had dialled at the last new destination.
    relays: Vec<Locator>,
    connections: FxHashMap<ConnectionId, Connection>,
    ids: FxHashMap<Locator, ConnectionId>,
    /// A browser's address, as an origin has last reported it.
    candidate: Option<SocketAddrV4>,
    /// Only a browser has it.
    nat_test: Option<NatTest>,
    /// Only a browser has it.
    cpu: Option<WorkerCpu>,
    /// The user's limits.
    limits: ViewerLimits,
    outgoing: VecDeque<Outgoing>,
    peer_calls: Vec<PeerCall>,
    /// The connections whose buffered bytes the peer does not know.
    unreported: Vec<Locator>,
    report_at: Instant,
    tick_at: Instant,
    next_accept_at: Instant,
}

impl WebRtcTransport {
    /// Creates the transport, and announces it to `peer`.
    pub fn new(
        now: Instant,
        (kind, seed): (EndpointKind, u64),
        limits: ViewerLimits,
        peer: &mut Peer<SimulatedSuite>,
    ) -> Self {
        let channel = TransportProperties::WEBRTC;
        match kind.is_browser() {
            true => peer.set_transports(&[TransportProperties {
                timestamp_precision: TIMESTAMP_NOISE,
                ..channel
            }]),
            false => peer.set_transports(&[TransportProperties::UDP, channel]),
        }
        Self {
            kind,
            rng: Rng::with_seed(seed),
            origins: peer.get_origins().iter().map(|origin| origin.locator).collect(),
            relays: Vec::new(),
            connections: FxHashMap::default(),
            ids: FxHashMap::default(),
            candidate: None,
            nat_test: kind.is_browser().then(NatTest::default),
            cpu: kind.is_browser().then(|| WorkerCpu::new(now)),
            limits,
            outgoing: VecDeque::new(),
            peer_calls: Vec::new(),
            unreported: Vec::new(),
            report_at: Instant::ZERO,
            tick_at: Instant::ZERO,
            next_accept_at: Instant::ZERO,
        }
    }

    /// Replaces the user's limits, and returns them with a browser's limit for its CPU time.
    pub fn combine_limits(&mut self, limits: ViewerLimits) -> ViewerLimits {
        self.limits = limits;
        let cpu_limit = self.cpu.as_ref().and_then(WorkerCpu::get_max_upload);
        ViewerLimits { max_upload: limits.max_upload.into_iter().chain(cpu_limit).min(), ..limits }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.tick_at
    }

    /// Runs the timers of all connections, if they are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.tick_at {
            return;
        }
        self.tick_at = now + TICK_INTERVAL;
        if self.cpu.as_mut().is_some_and(|cpu| cpu.run_tick(now)) {
            self.peer_calls.push(PeerCall::SetLimits);
        }
        if self.nat_test.as_mut().is_some_and(|test| test.poll_gathering(now)) {
            self.gather_candidates();
        }
        for id in self.connections.keys().copied().collect::<Vec<_>>() {
            match self.connections[&id].is_idle(now) {
                true => self.close_connection(now, id),
                false => self.poll_connection(now, id),
            }
        }
    }

    pub fn handle_packet(&mut self, now: Instant, source: SocketAddrV4, packet: &[u8]) -> Arrival {
        let Some((id, frame, message)) = Frame::decode(packet) else {
            return if self.kind.is_browser() { Arrival::Nothing } else { Arrival::Udp };
        };
        let is_new = !self.connections.contains_key(&id);
        match (frame, &mut self.nat_test) {
            (Frame::BindingRequest, _) => {
                self.outgoing.push_back(Outgoing::new(source, id, Frame::BindingResponse(source)));
            }
            (Frame::BindingResponse(mapped), Some(test)) => {
                test.classifier.record_mapped_address(now, id, mapped.into());
            }
            (Frame::Request { step: 0 }, _) if is_new => {
                self.accept_connection(now, source, id);
            }
            _ => {}
        }
        let Some(connection) = self.connections.get_mut(&id) else { return Arrival::Nothing };
        let locator = connection.locator;
        match frame {
            Frame::Close => {
                self.close_connection(now, id);
                return Arrival::Nothing;
            }
            Frame::Response { observed_address, .. } if self.origins.contains(&locator) => {
                self.candidate = Some(observed_address);
            }
            _ => {}
        }
        let (byte_count, answer) = connection.handle_frame(now, source, frame, message);
        self.outgoing.extend(answer);
        self.poll_connection(now, id);
        match byte_count {
            Some(byte_count) => Arrival::Message { source: locator, byte_count },
            None if is_new => Arrival::NewConnection,
            None => Arrival::Nothing,
        }
    }

    /// Learns from `peer` whether a `destination` without a connection is a relay server.
    pub fn update_relays(&mut self, peer: &Peer<SimulatedSuite>, destination: Locator) {
        if self.kind.is_browser() && !self.ids.contains_key(&destination) {
            self.relays = peer.iter_relay_locators().collect();
        }
    }

    /// Queues the peer's `datagram`, and dials its destination if necessary. Returns the
    /// carrier of that connection.
    pub fn send_datagram(
        &mut self,
        now: Instant,
        transmit: Transmit,
        datagram: Vec<u8>,
    ) -> Option<Carrier> {
        self.unreported.push(transmit.destination);
        if let Some(cpu) = &mut self.cpu {
            cpu.record_datagram(transmit.wire_bytes);
        }
        let id = self.find_or_dial(now, transmit.destination)?;
        let connection = self.connections.get_mut(&id)?;
        let overhead_bytes = (connection.reported_properties)
            .map_or(TransportProperties::WEBRTC.overhead_bytes, |own| own.outbound.overhead_bytes);
        let datagram_bytes = transmit.wire_bytes - UDP_HEADER_BYTES - overhead_bytes;
        connection.push_message(now, datagram, datagram_bytes);
        let carrier = connection.get_send_carrier();
        self.poll_connection(now, id);
        Some(carrier)
    }

    /// Appends the next packet to `buffer`.
    pub fn poll_transmit(&mut self, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let Outgoing { destination, id, frame, message } = self.outgoing.pop_front()?;
        frame.encode(id, buffer);
        buffer.extend(message);
        Some(Transmit { destination: destination.into(), wire_bytes: frame.get_wire_bytes() })
    }

    /// Exchanges signals and buffer sizes with `peer`, and returns whether anything was passed.
    /// `get_local_time` advances the peer's clock.
    pub fn update_peer(
        &mut self,
        now: Instant,
        peer: &mut Peer<SimulatedSuite>,
        mut get_local_time: impl FnMut() -> Instant,
    ) -> bool {
        while let Some(signal) = peer.poll_signal() {
            self.handle_signal(now, &signal);
        }
        while let Some(locator) = peer.poll_obsolete_connection() {
            if let Some(&id) = self.ids.get(&locator) {
                self.close_connection(now, id);
            }
        }
        let mut has_calls = !self.peer_calls.is_empty();
        if now >= self.report_at {
            if let Some(test) = &self.nat_test {
                self.report_at = now + WORKER_TICK;
                peer.set_reachability(test.classifier.get_reachability());
            }
            for locator in self.unreported.drain(..) {
                let connection = self.ids.get(&locator).map(|id| &self.connections[id]);
                peer.set_buffered_bytes(
                    locator,
                    connection.map_or(0, Connection::get_buffered_bytes),
                );
                has_calls = true;
            }
        }
        for call in std::mem::take(&mut self.peer_calls) {
            match call {
                PeerCall::SendSignal(locator, ticket) => {
                    let payload = postcard::to_stdvec(&ticket).expect("every field has a size");
                    // Without an introducer, the signal counts as lost.
                    let _ = peer.send_signal(get_local_time(), locator, &payload);
                }
                PeerCall::RemoveSessions(locator) => {
                    peer.remove_sessions(get_local_time(), |own| own == locator);
                }
                PeerCall::SetLimits => {
                    peer.set_limits(get_local_time(), self.combine_limits(self.limits));
                }
                PeerCall::SetProperties(locator, properties) => {
                    peer.set_connection_properties(locator, properties);
                }
            }
        }
        has_calls
    }

    fn handle_signal(&mut self, now: Instant, Signal { source, payload }: &Signal) {
        let Ok(ticket) = postcard::from_bytes::<Ticket>(payload) else { return };
        let existing_id = self.ids.get(source).copied();
        if ticket.answered_id.is_some_and(|id| Some(id) != existing_id) {
            return;
        }
        if let Some(id) = existing_id
            && self.connections[&id].get_remote_id().is_some_and(|known| known != ticket.id)
        {
            self.remove_connection(now, id);
        }
        let Some(id) = self.find_or_dial(now, *source) else { return };
        let is_browser = self.kind.is_browser();
        if let Some(connection) = self.connections.get_mut(&id)
            && connection.get_remote_id().is_none()
        {
            let address = ticket.candidate.unwrap_or(get_address(*source));
            let is_client = is_browser && (ticket.candidate.is_none() || id < ticket.id);
            let remote = Remote { id: ticket.id, address, is_browser: ticket.candidate.is_some() };
            connection.set_remote(remote, is_client);
            if self.nat_test.as_mut().is_some_and(|test| test.poll_filter_test(now, address)) {
                connection.withhold_candidate(now + IceNatTest::FILTER_TEST_DURATION);
            }
            // A native viewer sends one check, which opens its NAT.
            let check = connection.build_packet(Frame::Request { step: 0 });
            self.outgoing.extend(check.filter(|_| !is_browser));
        }
        if ticket.answered_id.is_none() {
            self.send_ticket(id);
        }
        self.poll_connection(now, id);
    }

    fn find_or_dial(&mut self, now: Instant, locator: Locator) -> Option<ConnectionId> {
        if let Some(&id) = self.ids.get(&locator) {
            return Some(id);
        }
        let is_origin = self.origins.contains(&locator) || self.relays.contains(&locator);
        if matches!(self.kind, EndpointKind::Origin { .. })
            || !is_origin && self.connections.len() >= MAX_VIEWER_CONNECTION_COUNT
        {
            return None;
        }
        let id = self.rng.u64(..);
        let connection = self.insert_connection(now, id, locator);
        if is_origin {
            let remote = Remote { id, address: get_address(locator), is_browser: false };
            connection.set_remote(remote, true);
        } else if let Some(test) = &mut self.nat_test {
            test.record_dial(now);
        }
        Some(id)
    }

    /// Sends STUN requests to two origins.
    fn gather_candidates(&mut self) {
        let (id, first_index) = (self.rng.u64(..), self.rng.usize(..self.origins.len()));
        let origins = self.origins.iter().cycle().skip(first_index).take(self.origins.len().min(2));
        self.outgoing
            .extend(origins.map(|own| Outgoing::new(get_address(*own), id, Frame::BindingRequest)));
    }

    /// An origin takes the connection's identifier from the first connectivity check.
    fn accept_connection(&mut self, now: Instant, source: SocketAddrV4, id: ConnectionId) {
        let EndpointKind::Origin { cpu_factor } = self.kind else { return };
        let interval = Duration::from_secs_f64(ACCEPT_INTERVAL_S / cpu_factor);
        if self.connections.len() as f64 >= MAX_ORIGIN_CONNECTION_COUNT * cpu_factor
            || self.next_accept_at >= now + ACCEPT_BURST
        {
            return;
        }
        self.next_accept_at = self.next_accept_at.max(now) + interval;
        let locator = Locator::new(TransportId::WEBRTC, source.into());
        // A real browser's new connection has another port.
        if let Some(&old_id) = self.ids.get(&locator) {
            self.remove_connection(now, old_id);
        }
        let remote = Remote { id, address: source, is_browser: true };
        self.insert_connection(now, id, locator).set_remote(remote, false);
    }

    fn insert_connection(
        &mut self,
        now: Instant,
        id: ConnectionId,
        locator: Locator,
    ) -> &mut Connection {
        self.ids.insert(locator, id);
        let has_rtp = match self.kind.get_client() {
            Client::Native => true,
            Client::Browser => {
                self.connections.values().filter(|own| own.has_rtp).count()
                    < MAX_AUDIO_SECTION_COUNT
            }
            Client::BrowserSctp => false,
        };
        let connection = Connection::new(now, locator, self.kind.is_browser(), has_rtp);
        self.connections.entry(id).or_insert(connection)
    }

    fn remove_connection(&mut self, now: Instant, id: ConnectionId) -> Option<Connection> {
        let connection = self.connections.remove(&id)?;
        self.ids.remove(&connection.locator);
        self.unreported.push(connection.locator);
        self.peer_calls.push(PeerCall::SetProperties(connection.locator, None));
        if let Some(test) = &mut self.nat_test {
            test.record_contact(now, get_address(connection.locator));
        }
        Some(connection)
    }

    /// Only a browser tells the remote end, and ends the connection's session.
    fn close_connection(&mut self, now: Instant, id: ConnectionId) {
        if let Some(connection) = self.remove_connection(now, id)
            && self.kind.is_browser()
        {
            self.outgoing.extend(connection.build_packet(Frame::Close));
            self.peer_calls.push(PeerCall::RemoveSessions(connection.locator));
        }
    }

    fn poll_connection(&mut self, now: Instant, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Some(test) = &mut self.nat_test
            && connection.take_unsolicited_check(now)
        {
            test.classifier.record_unsolicited_check();
        }
        let properties = connection.get_properties(id);
        if std::mem::replace(&mut connection.reported_properties, properties) != properties {
            self.peer_calls.push(PeerCall::SetProperties(connection.locator, properties));
        }
        let buffered_bytes = connection.get_buffered_bytes();
        self.outgoing.extend(std::iter::from_fn(|| connection.poll_packet(now)));
        if connection.get_buffered_bytes() != buffered_bytes {
            self.unreported.push(connection.locator);
        }
        if connection.poll_signal(now) {
            self.send_ticket(id);
        }
    }

    fn send_ticket(&mut self, id: ConnectionId) {
        let connection = &self.connections[&id];
        let (candidate, answered_id) = (self.candidate, connection.get_remote_id());
        let ticket = Ticket { id, candidate, answered_id, credentials: Default::default() };
        self.peer_calls.push(PeerCall::SendSignal(connection.locator, ticket));
    }
}

fn get_address(locator: Locator) -> SocketAddrV4 {
    match locator.get_address() {
        SocketAddr::V4(address) => address,
        SocketAddr::V6(_) => SocketAddrV4::new(0.into(), 0),
    }
}
