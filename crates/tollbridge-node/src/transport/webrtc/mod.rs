//! The WebRTC connections on a node's UDP socket.
//!
//! The event loop routes and opens each packet. An origin's workers run the DTLS handshakes, and its
//! send threads seal the datagrams.

mod carriers;
mod connection;
mod control_limiter;
mod handshake;
mod outlet;
mod signalling;
mod table;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};

use carriers::RtpSupport;
use connection::{Connection, SETUP_TIMEOUT};
use control_limiter::PacketClass;
use handshake::JobQueue;
use outlet::Outlet;
use signalling::Dial;
use table::{ConnectionTable, Vacancy};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::transport::{Signal, Ticket, TransportId, TransportProperties};
use tollbridge_proto::{Duration, Instant, Locator, Peer, StandardSuite, TokenBucket};
use tollbridge_webrtc::stun::{self, Message, Password};
use tollbridge_webrtc::{
    Certificate, ChannelProfile, DtlsRole, IceAgent, IceCredentials, MAX_PACKET_BYTES,
};

use super::demultiplexer::is_stun;
use super::{DatagramHandler, Transport};
use crate::DatagramSocket;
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
/// A browser's window grows by one packet per SACK, so rarer SACKs would slow its start.
const SACK_PACKET_COUNT: u32 = 7;

static ORIGIN_PASSWORD: LazyLock<Arc<Password>> =
    LazyLock::new(|| Arc::new(Password::new(Ticket::ORIGIN_PASSWORD)));

pub(crate) struct WebRtcTransport {
    stream_key: VerifyingKey,
    is_origin: bool,
    /// With its fingerprint. It is derived at first use, which a native audience never reaches.
    certificate: OnceCell<(Arc<Certificate>, [u8; 32])>,
    table: ConnectionTable,
    dials: BTreeMap<Locator, Dial>,
    /// An origin's connectivity checks that belong to no connection yet.
    first_checks: Vec<(SocketAddr, Vec<u8>)>,
    accepts: TokenBucket,
    jobs: JobQueue,
    outlet: Outlet,
}

impl Transport for WebRtcTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties::WEBRTC
    }

    fn is_idle(&self) -> bool {
        self.table.get_connection_count() + self.dials.len() + self.jobs.get_running_count() == 0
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
        } else if packet.len() <= MAX_PACKET_BYTES
            && let Some(locator) = self.table.find_by_address(source)
        {
            let deliver = &mut |datagram: &mut [u8]| handle_datagram(now, locator, datagram);
            self.table.update_connection(locator, |connection| {
                connection.handle_packet(now, source, packet, &mut self.outlet, deliver);
            });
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
    ) -> usize {
        let outlet = &mut self.outlet;
        let send = |own: &mut Connection| own.send_datagram(socket, now, datagram, outlet);
        if self.table.update_connection(locator, send).is_none() && !self.is_origin {
            self.start_dial(now, locator, datagram);
        }
        0
    }

    fn flush_datagrams(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        self.outlet.flush_payloads(socket, now);
    }

    fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        mut workers: Option<&mut Workers>,
    ) {
        for (source, packet) in std::mem::take(&mut self.first_checks) {
            self.accept_first_check(now, peer, source, &packet);
        }
        self.repeat_dials(now, peer);
        // Without workers, the first pass runs the jobs, and the second handles their results.
        for _ in 0..2 {
            self.finish_jobs(socket, now, peer);
            self.run_timers(socket, now, peer, workers.as_deref_mut());
        }
        self.outlet.flush_payloads(socket, now);
    }

    fn poll_timeout(&self) -> Instant {
        self.dials.values().map(Dial::poll_timeout).fold(self.table.poll_timeout(), Instant::min)
    }
}

impl WebRtcTransport {
    pub fn new(stream_key: VerifyingKey, is_origin: bool) -> Self {
        let capacity =
            if is_origin { MAX_ORIGIN_CONNECTION_COUNT } else { MAX_VIEWER_CONNECTION_COUNT };
        Self {
            stream_key,
            is_origin,
            certificate: OnceCell::new(),
            table: ConnectionTable::new(capacity),
            dials: BTreeMap::new(),
            first_checks: Vec::new(),
            accepts: TokenBucket::new(ACCEPT_INTERVAL),
            jobs: JobQueue::new(),
            outlet: Outlet::default(),
        }
    }

    fn handle_stun(&mut self, now: Instant, source: SocketAddr, packet: &[u8]) {
        let Some(message) = Message::parse(packet).filter(|own| own.is_request) else { return };
        match message.ufrags.map(|(local, _)| self.table.find_by_ufrag(local)) {
            Some(Some(locator)) => {
                let is_authentic = self.table.update_connection(locator, |connection| {
                    connection.handle_stun(now, source, &message, &mut self.outlet)
                });
                if is_authentic == Some(true) {
                    self.table.add_address(locator, source);
                }
            }
            _ if !self.is_origin => {}
            Some(None) if self.first_checks.len() < ACCEPT_BURST_COUNT => {
                self.first_checks.push((source, packet.to_vec()));
            }
            Some(None) => {}
            None => {
                let response = stun::encode_response(message.transaction_id, source, None);
                self.outlet.queue_packet(source, response, PacketClass::Setup);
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
        if self.table.get_connection(locator).is_none()
            && self.table.find_by_ufrag(local).is_none()
            && check.is_signed_with(&ORIGIN_PASSWORD)
            && self.admit_connection(now, peer, locator)
        {
            // No ticket names the password, so the connection needs no copy of it.
            let local = IceCredentials { ufrag: local.into(), password: String::new() };
            let ice = IceAgent::new(Arc::clone(&ORIGIN_PASSWORD));
            let connection = Connection::new(now, (local, remote.into()), ice, self.get_profile());
            self.table.insert_connection(locator, connection);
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
        let Some(vacancy) = self.table.find_vacancy(locator) else { return false };
        let is_admitted = self.jobs.get_running_count() < MAX_RUNNING_JOB_COUNT
            && self.accepts.has_token(now, ACCEPT_BURST_COUNT)
            && peer.admit_transport_handshake(now);
        if is_admitted {
            self.accepts.take_token(now, ACCEPT_BURST_COUNT);
            if let Vacancy::Evicting(evicted) = vacancy {
                self.remove_connection(peer, evicted);
            }
            self.remove_connection(peer, locator);
        }
        is_admitted
    }

    fn remove_connection(&mut self, peer: &mut Peer<StandardSuite>, locator: Locator) {
        if self.table.remove_connection(locator).is_some() {
            peer.set_connection_properties(locator, None);
        }
    }

    fn finish_jobs(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    ) {
        while let Some(job) = self.jobs.poll_finished_job() {
            let (settings, outlet) =
                ((RtpSupport::BOTH, self.get_certificate().1), &mut self.outlet);
            self.table.update_connection(job.locator, |connection| {
                if connection.finish_job(now, job, settings, outlet) {
                    // The remote end can open the probe only after the last flight.
                    outlet.send_control_packets(socket, now, peer);
                    connection.start_rtp(socket, now, outlet);
                }
            });
        }
    }

    fn run_timers(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        mut workers: Option<&mut Workers>,
    ) {
        let mut released = Vec::new();
        for locator in self.table.take_due_locators(now) {
            let is_expired = self.table.update_connection(locator, |connection| {
                if connection.is_expired(now) {
                    return true;
                }
                if let Some(job) =
                    connection.update_state(now, locator, &mut self.outlet, &mut self.jobs)
                {
                    self.jobs.start_job(job, workers.as_deref_mut());
                }
                if let Some(properties) = connection.poll_properties() {
                    peer.set_connection_properties(locator, Some(properties));
                }
                released
                    .extend(connection.take_held_datagrams().into_iter().map(|own| (locator, own)));
                false
            });
            if is_expired == Some(true) {
                self.remove_connection(peer, locator);
            }
        }
        // The packet that opens a channel precedes the datagrams that have waited for it.
        self.outlet.send_control_packets(socket, now, peer);
        for (locator, datagram) in released {
            self.send_datagram(socket, now, locator, &datagram);
        }
    }

    fn get_profile(&self) -> ChannelProfile {
        ChannelProfile {
            role: DtlsRole::Server,
            certificate: Arc::clone(&self.get_certificate().0),
            sack_packet_count: SACK_PACKET_COUNT,
        }
    }

    fn get_certificate(&self) -> &(Arc<Certificate>, [u8; 32]) {
        self.certificate.get_or_init(|| {
            let certificate = Certificate::derive(self.stream_key);
            let fingerprint = certificate.get_fingerprint();
            (Arc::new(certificate), fingerprint)
        })
    }
}
