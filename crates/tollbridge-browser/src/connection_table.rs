//! Opens a connection for each locator that the peer uses, and closes the unused ones.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use serde::Serialize;
use tollbridge_proto::transport::{Carrier, CarrierSelector, IceNatTest, Ticket};
use tollbridge_proto::{Duration, Instant, Locator};

use crate::connection::Connection;
use crate::host::{ConnectionId, Host};
use crate::rtp::{AudioDirection, RtpSupport};

/// The connections to viewers. Each costs 0.7 kbit/s in both directions while it is idle.
/// Chromium allows a page 500, including the closed ones that it has not collected.
pub const MAX_CONNECTION_COUNT: usize = 256;
/// WebRTC connections that are created ahead of use, which saves each end a round trip of STUN.
pub const SPARE_COUNT: usize = 2;
/// A NAT may drop the mapping of a spare connection after 30 s.
const MAX_SPARE_AGE: Duration = Duration::from_secs(25);
/// The time after a failure in which a locator is not dialled again.
const REDIAL_DELAY: Duration = Duration::from_millis(400);

/// How to open a connection to a locator.
pub enum Route {
    /// WebRTC to an origin whose certificate has this fingerprint.
    Origin([u8; 32]),
    /// WebRTC to a viewer, after an exchange of tickets.
    Viewer,
}

/// The numbers of connections, for the status.
#[derive(Debug, Serialize)]
pub struct ConnectionCounts {
    pub open: usize,
    pub created: u32,
    /// The open ones whose outgoing datagrams use RTP.
    pub sending_rtp: usize,
    /// The open ones whose latest datagram has arrived over RTP.
    pub receiving_rtp: usize,
}

pub struct ConnectionTable<H> {
    pub nat_test: IceNatTest,
    host: H,
    rtp: RtpSupport,
    connections: BTreeMap<Locator, Connection>,
    /// Each is being opened beside an unanswered connection. The first of the two to answer stays.
    replacements: BTreeMap<Locator, Connection>,
    /// Oldest first.
    spares: VecDeque<Connection>,
    failures: Vec<(Locator, Instant)>,
    stun_addresses: Vec<SocketAddr>,
    next_id: ConnectionId,
    /// Random digits, which start the remote ICE username fragment of each origin connection.
    ufrag_prefix: String,
}

impl<H: Host> ConnectionTable<H> {
    pub fn new(host: H, rtp: RtpSupport, random_bytes: [u8; 8]) -> Self {
        Self {
            nat_test: IceNatTest::default(),
            host,
            rtp,
            connections: BTreeMap::new(),
            replacements: BTreeMap::new(),
            spares: VecDeque::new(),
            failures: Vec::new(),
            stun_addresses: Vec::new(),
            next_id: 0,
            ufrag_prefix: hex::encode(random_bytes),
        }
    }

    pub fn count_connections(&self) -> ConnectionCounts {
        let open = self.connections.values().filter(|connection| connection.is_open());
        let count_rtp = |get_carrier: fn(&CarrierSelector) -> Carrier| {
            open.clone().filter(|own| get_carrier(&own.carriers) == Carrier::Rtp).count()
        };
        ConnectionCounts {
            open: open.clone().count(),
            created: self.next_id,
            sending_rtp: count_rtp(CarrierSelector::get_send_carrier),
            receiving_rtp: count_rtp(CarrierSelector::get_receive_carrier),
        }
    }

    /// Sets the STUN servers of later connections. Without any, no spare connections are kept.
    pub fn set_stun_addresses(&mut self, addresses: Vec<SocketAddr>) {
        self.stun_addresses = addresses;
    }

    /// Returns whether `locator` has no connection or an unanswered one, and has not just lost one.
    pub fn needs_dial(&self, now: Instant, locator: Locator) -> bool {
        self.connections.get(&locator).is_none_or(|connection| connection.is_unanswered(now))
            && !self.replacements.contains_key(&locator)
            && self.failures.iter().all(|(failed, _)| *failed != locator)
    }

    /// Starts to open a connection. Beyond [`MAX_CONNECTION_COUNT`], only origins are dialled.
    pub fn dial_locator(&mut self, now: Instant, locator: Locator, route: Route) {
        let is_to_origin = !matches!(route, Route::Viewer);
        let mut connection = match route {
            Route::Viewer if self.connections.len() >= MAX_CONNECTION_COUNT => return,
            Route::Viewer => {
                let spare = self.spares.pop_front();
                let mut connection = spare.unwrap_or_else(|| self.create_spare(now));
                connection.active_at = now;
                connection.request_signal(now);
                connection
            }
            Route::Origin(fingerprint) => {
                let mut connection = self.create_connection(now, self.select_audio());
                self.host.create_peer_connection(connection.id, &[], connection.audio);
                let ufrag = format!("{}{}", self.ufrag_prefix, connection.id);
                let ticket = Ticket::for_origin(ufrag, fingerprint, locator.get_address());
                connection.set_remote_ticket(&self.host, now, ticket, Duration::ZERO);
                connection
            }
        };
        connection.is_to_origin = is_to_origin;
        match self.connections.contains_key(&locator) {
            true => self.replacements.insert(locator, connection),
            false => self.connections.insert(locator, connection),
        };
    }

    /// Sends or holds `datagram`. Without a connection to `destination`, it is dropped. A
    /// replacement never gets it, since the peer may leave its encryption to the current connection.
    pub fn send_datagram(&mut self, now: Instant, destination: Locator, datagram: &[u8]) {
        if let Some(connection) = self.connections.get_mut(&destination) {
            connection.send_datagram(&self.host, now, datagram);
        }
    }

    pub fn get_connection_mut(&mut self, locator: Locator) -> Option<&mut Connection> {
        self.connections.get_mut(&locator)
    }

    /// Handles the `ticket` of the viewer at `source`.
    pub fn handle_remote_ticket(&mut self, now: Instant, source: Locator, ticket: Ticket) {
        let existing = self.connections.get(&source);
        let is_answer = ticket.answered_ufrag.is_some();
        if is_answer {
            if existing.and_then(Connection::get_local_ufrag) != ticket.answered_ufrag.as_ref() {
                return;
            }
        } else if let Some(connection) = existing {
            if connection.get_remote_ufrag().is_some_and(|ufrag| *ufrag != ticket.ufrag) {
                self.host.close_connection(connection.id);
                self.connections.remove(&source);
                self.dial_locator(now, source, Route::Viewer);
            }
        } else {
            self.dial_locator(now, source, Route::Viewer);
        }
        let Some(connection) = self.connections.get_mut(&source) else { return };
        if connection.get_remote_ufrag().is_none() {
            // A check over IPv6 tells nothing of the IPv4 filter.
            let is_test = ticket.candidates.iter().all(SocketAddr::is_ipv4)
                && self.nat_test.poll_filter_test(now, source.get_address().ip());
            let delay = if is_test { IceNatTest::FILTER_TEST_DURATION } else { Duration::ZERO };
            connection.set_remote_ticket(&self.host, now, ticket, delay);
        }
        if !is_answer {
            connection.request_signal(now);
        }
    }

    pub fn handle_local_ticket(&mut self, now: Instant, id: ConnectionId, ticket: Ticket) {
        let mut connections = (self.connections.values_mut().chain(self.replacements.values_mut()))
            .chain(&mut self.spares);
        if let Some(connection) = connections.find(|connection| connection.id == id) {
            connection.set_local_ticket(&self.host, now, ticket);
        }
    }

    /// Without remote candidates, ICE forms a pair only from a check that has passed the NAT.
    pub fn handle_candidate_pair(&mut self, id: ConnectionId) {
        if self.connections.values().any(|own| own.id == id && own.is_withholding_candidates()) {
            self.nat_test.record_unsolicited_check();
        }
    }

    /// Handles a `payload` of the connection `id`, and returns the offset of its datagram.
    pub fn handle_payload(
        &mut self,
        id: ConnectionId,
        carrier: Carrier,
        payload: &[u8],
    ) -> Option<usize> {
        let mut connections = self.connections.values_mut().chain(self.replacements.values_mut());
        connections.find(|connection| connection.id == id)?.handle_payload(carrier, payload)
    }

    /// Records that `id` has opened or delivered a datagram, and returns its locator.
    pub fn handle_arrival(&mut self, now: Instant, id: ConnectionId) -> Option<Locator> {
        for (locator, replacement) in self.replacements.extract_if(.., |_, own| own.id == id) {
            if let Some(replaced) = self.connections.insert(locator, replacement) {
                self.host.close_connection(replaced.id);
            }
        }
        let (locator, connection) = self.connections.iter_mut().find(|(_, own)| own.id == id)?;
        if let Some(replacement) = self.replacements.remove(locator) {
            self.host.close_connection(replacement.id);
        }
        connection.handle_open(&self.host, now);
        Some(*locator)
    }

    /// Removes `id`, which has failed or was closed by the remote end, and returns its locator.
    pub fn handle_close(&mut self, now: Instant, id: ConnectionId) -> Option<Locator> {
        let mut connections = self.connections.iter().chain(&self.replacements);
        let (&locator, _) = connections.find(|(_, connection)| connection.id == id)?;
        self.failures.push((locator, now));
        self.close_connections(|_, connection| connection.id == id).pop()
    }

    /// Closes the connections for which `predicate` holds, and returns their locators.
    pub fn close_connections(
        &mut self,
        predicate: impl Fn(Locator, &Connection) -> bool,
    ) -> Vec<Locator> {
        let is_selected = |locator: &Locator, own: &mut Connection| predicate(*locator, own);
        for (_, replacement) in self.replacements.extract_if(.., is_selected) {
            self.host.close_connection(replacement.id);
        }
        let close_connection = |(locator, connection): (_, Connection)| {
            self.host.close_connection(connection.id);
            locator
        };
        let closed: Vec<_> =
            self.connections.extract_if(.., is_selected).map(close_connection).collect();
        self.connections
            .extend(closed.iter().filter_map(|own| self.replacements.remove_entry(own)));
        closed
    }

    /// Renews the spare connections, closes the idle ones, and returns the locators of those.
    pub fn handle_timeout(&mut self, now: Instant) -> Vec<Locator> {
        let spare_count = if self.stun_addresses.is_empty() { 0 } else { SPARE_COUNT };
        while let Some(spare) = (self.spares)
            .pop_front_if(|spare| spare_count == 0 || now - spare.active_at >= MAX_SPARE_AGE)
        {
            self.host.close_connection(spare.id);
        }
        while self.spares.len() < spare_count {
            let spare = self.create_spare(now);
            self.spares.push_back(spare);
        }
        for connection in self.connections.values_mut() {
            connection.add_due_candidates(&self.host, now);
        }
        self.failures.retain(|(_, failed_at)| now - *failed_at < REDIAL_DELAY);
        let idle = self.close_connections(|_, own| own.is_expired(now));
        self.failures.extend(idle.iter().map(|locator| (*locator, now)));
        idle
    }

    /// Returns the tickets that are due, each with its destination.
    pub fn poll_signals(&mut self, now: Instant) -> impl Iterator<Item = (Locator, Ticket)> {
        (self.connections.iter_mut())
            .filter_map(move |(locator, own)| Some((*locator, own.poll_signal(now)?)))
    }

    /// Returns the buffered bytes of the connections in which they may have changed.
    pub fn poll_buffered_bytes(&mut self) -> impl Iterator<Item = (Locator, usize)> {
        let host = &self.host;
        self.connections.iter_mut().filter_map(move |(locator, connection)| {
            (std::mem::take(&mut connection.has_sent) || connection.buffered_bytes > 0).then(|| {
                connection.buffered_bytes = host.get_buffered_bytes(connection.id);
                (*locator, connection.buffered_bytes)
            })
        })
    }

    fn select_audio(&self) -> Option<AudioDirection> {
        let all = self.connections.values().chain(self.replacements.values()).chain(&self.spares);
        self.rtp.select_audio(all.filter(|connection| connection.audio.is_some()).count())
    }

    fn create_connection(&mut self, now: Instant, audio: Option<AudioDirection>) -> Connection {
        self.next_id += 1;
        Connection::new(self.next_id, now, audio)
    }

    fn create_spare(&mut self, now: Instant) -> Connection {
        let connection = self.create_connection(now, self.select_audio());
        self.host.create_peer_connection(connection.id, &self.stun_addresses, connection.audio);
        connection
    }
}
