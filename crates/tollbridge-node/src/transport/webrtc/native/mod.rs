//! A native node's end: it is ICE-lite and the DTLS server, and decides which connections to accept.

mod signalling;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};

use signalling::Dial;
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::transport::{Signal, Ticket, TransportId, TransportProperties};
use tollbridge_proto::{Duration, Instant, Locator, Peer, StandardSuite, TokenBucket};
use tollbridge_webrtc::stun::{self, Message, Password};
use tollbridge_webrtc::{Behaviour, Certificate, DtlsRole, IceAgent, IceCredentials};

use super::connection::{Connection, SETUP_TIMEOUT};
use super::connection_set::ConnectionSet;
use super::control_limiter::PacketClass;
use super::settings::{LocalEnd, RtpSupport, Settings};
use super::table::Vacancy;
use crate::DatagramSocket;
use crate::transport::demultiplexer::is_stun;
use crate::transport::{DatagramHandler, Transport};
use crate::workers::Workers;

const MAX_ORIGIN_CONNECTION_COUNT: usize = 32_768;
const MAX_VIEWER_CONNECTION_COUNT: usize = 256;
/// At most 5,000 connections start per second, so that those that never open cannot fill an origin.
const ACCEPT_INTERVAL: Duration = Duration::from_micros(200);
const _: () = assert!(
    SETUP_TIMEOUT.as_micros() / ACCEPT_INTERVAL.as_micros() < MAX_ORIGIN_CONNECTION_COUNT as u64
);
const ACCEPT_BURST_COUNT: usize = 512;
/// With this many handshake jobs, the workers are behind: one needs about 100 ms for them.
const MAX_RUNNING_JOB_COUNT: usize = 1_024;
/// It exceeds a page's, so that the page is the first to close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

static ORIGIN_PASSWORD: LazyLock<Arc<Password>> =
    LazyLock::new(|| Arc::new(Password::new(Ticket::ORIGIN_PASSWORD)));

pub(crate) struct NativeTransport {
    stream_key: VerifyingKey,
    is_origin: bool,
    /// Derived at first use, which a native audience never reaches.
    local_end: OnceCell<Arc<LocalEnd>>,
    connections: ConnectionSet,
    dials: BTreeMap<Locator, Dial>,
    /// An origin's connectivity checks that belong to no connection yet.
    first_checks: Vec<(SocketAddr, Vec<u8>)>,
    accepts: TokenBucket,
}

impl Transport for NativeTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties::WEBRTC
    }

    fn is_idle(&self) -> bool {
        self.connections.is_empty() && self.dials.is_empty()
    }

    fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packet: &mut [u8],
        handle_datagram: DatagramHandler<'_>,
    ) {
        if is_stun(packet) {
            self.handle_stun(now, source, packet);
        } else {
            self.connections.handle_packet(now, source, packet, handle_datagram);
        }
    }

    fn handle_signal(&mut self, now: Instant, peer: &mut Peer<StandardSuite>, signal: &Signal) {
        if let Some(ticket) = Ticket::decode(&signal.payload).filter(|ticket| !ticket.is_ice_lite) {
            self.handle_ticket(now, peer, signal.source, ticket);
        }
    }

    /// Without a connection, a viewer starts a dial.
    fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        locator: Locator,
        datagram: &[u8],
    ) -> Option<usize> {
        let outlet = &mut self.connections.outlet;
        let is_open = self.connections.table.update_connection(locator, |connection| {
            connection.send_datagram(socket, now, datagram, outlet);
            connection.is_open()
        });
        if is_open.is_none() && !self.is_origin {
            self.start_dial(now, locator, datagram);
        }
        (is_open != Some(true)).then_some(0)
    }

    fn flush_datagrams(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        self.connections.outlet.flush_payloads(socket, now);
    }

    fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        workers: Option<&mut Workers>,
    ) {
        for (source, packet) in std::mem::take(&mut self.first_checks) {
            self.accept_first_check(now, peer, source, &packet);
        }
        self.repeat_dials(now, peer);
        self.connections.update_connections(socket, now, peer, workers);
    }

    fn poll_timeout(&self) -> Instant {
        self.dials
            .values()
            .map(Dial::poll_timeout)
            .fold(self.connections.table.poll_timeout(), Instant::min)
    }
}

impl NativeTransport {
    pub fn new(stream_key: VerifyingKey, is_origin: bool) -> Self {
        let capacity =
            if is_origin { MAX_ORIGIN_CONNECTION_COUNT } else { MAX_VIEWER_CONNECTION_COUNT };
        Self {
            stream_key,
            is_origin,
            local_end: OnceCell::new(),
            connections: ConnectionSet::new(capacity),
            dials: BTreeMap::new(),
            first_checks: Vec::new(),
            accepts: TokenBucket::new(ACCEPT_INTERVAL),
        }
    }

    fn handle_stun(&mut self, now: Instant, source: SocketAddr, packet: &[u8]) {
        let Some(message) = Message::parse(packet).filter(|own| own.is_request) else { return };
        match message.ufrags.map(|(local, _)| self.connections.table.find_by_ufrag(local)) {
            Some(Some(locator)) => _ = self.connections.handle_stun(now, source, locator, &message),
            _ if !self.is_origin => {}
            Some(None) if self.first_checks.len() < ACCEPT_BURST_COUNT => {
                self.first_checks.push((source, packet.to_vec()));
            }
            Some(None) => {}
            None => {
                let response = stun::encode_response(message.transaction_id, source, None);
                self.connections.outlet.queue_packet(source, response, PacketClass::Setup);
            }
        }
    }

    fn accept_first_check(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        source: SocketAddr,
        packet: &[u8],
    ) {
        let Some(check @ Message { ufrags: Some((local, remote)), .. }) = Message::parse(packet)
        else {
            return;
        };
        let locator = Locator::new(TransportId::WEBRTC, source);
        // The password is public, so a check with a forged source must not replace a connection.
        if self.connections.table.get_connection(locator).is_none()
            && self.connections.table.find_by_ufrag(local).is_none()
            && check.is_signed_with(&ORIGIN_PASSWORD)
            && self.admit_connection(now, peer, locator)
        {
            // No ticket names the password, so the connection needs no copy of it.
            let local = IceCredentials { ufrag: local.into(), password: String::new() };
            let ice = IceAgent::new(Arc::clone(&ORIGIN_PASSWORD));
            let connection =
                Connection::new(now, (local, remote.into()), ice, self.build_settings());
            self.connections.table.insert_connection(locator, connection);
            self.handle_stun(now, source, packet);
        }
    }

    /// Returns whether the limits admit a new connection to `locator`. If so, it removes the old one.
    fn admit_connection(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
    ) -> bool {
        let Some(vacancy) = self.connections.table.find_vacancy(locator) else { return false };
        let is_admitted = self.connections.jobs.get_running_count() < MAX_RUNNING_JOB_COUNT
            && self.accepts.has_token(now, ACCEPT_BURST_COUNT)
            && peer.admit_transport_handshake(now);
        if is_admitted {
            self.accepts.take_token(now, ACCEPT_BURST_COUNT);
            if let Vacancy::Evicting(evicted) = vacancy {
                self.connections.close_connection(now, peer, evicted);
            }
            self.connections.close_connection(now, peer, locator);
        }
        is_admitted
    }

    fn build_settings(&self) -> Settings {
        let local_end = Arc::clone(self.get_local_end());
        Settings { local_end, role: DtlsRole::Server, remote_behaviour: Behaviour::Browser }
    }

    fn get_local_end(&self) -> &Arc<LocalEnd> {
        self.local_end.get_or_init(|| {
            let certificate = Certificate::derive(self.stream_key);
            Arc::new(LocalEnd::new(certificate, Behaviour::Native, RtpSupport::BOTH, IDLE_TIMEOUT))
        })
    }
}
