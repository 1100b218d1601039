//! How a page opens connections, to an origin at once and to a viewer after an exchange of tickets.

use std::net::SocketAddr;
use std::sync::Arc;

use tollbridge_proto::transport::{IceNatTest, Ticket};
use tollbridge_proto::{Duration, Instant, Locator, Peer, StandardSuite};
use tollbridge_webrtc::stun::Password;
use tollbridge_webrtc::{Behaviour, DtlsRole, IceAgent, IceCredentials};

use super::link::Link;
use super::port::LocalPort;
use super::{BrowserTransport, MAX_CONNECTION_COUNT};
use crate::transport::webrtc::connection::Connection;
use crate::transport::webrtc::settings::Settings;

const SPARE_PORT_COUNT: usize = 2;
const MAX_SPARE_AGE: Duration = Duration::from_secs(25);
const STUN_SERVER_COUNT: usize = 2;
/// The time after a failure in which a locator is not dialled again.
const REDIAL_DELAY: Duration = Duration::from_millis(400);

impl BrowserTransport {
    /// Starts a link to `locator` if it has none, and a second one beside an unanswered origin's.
    pub(super) fn dial_locator(&mut self, now: Instant, locator: Locator) {
        let link = self.links.get(&locator);
        if link.is_some_and(|link| !link.is_unanswered(now)) {
            return;
        }
        self.failures.retain(|(_, failed_at)| now - *failed_at < REDIAL_DELAY);
        if self.failures.iter().any(|(failed, _)| *failed == locator) {
            return;
        }
        if !self.origins.contains(&locator) && (link.is_some() || !self.relays.contains(&locator)) {
            return self.dial_viewer(now, locator);
        }
        if !self.links.contains_key(&get_replacement_key(locator)) {
            let key = if link.is_some() { get_replacement_key(locator) } else { locator };
            let link = Link::new(now, self.open_port(now, 0));
            self.links.insert(key, link);
            let ufrag = IceCredentials::generate().ufrag;
            // The session authenticates the origin, so nothing reads the fingerprint.
            let ticket = Ticket::for_origin(ufrag, [0; 32], locator.get_address());
            self.create_connection(now, key, ticket, now);
        }
    }

    pub(super) fn handle_ticket(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        source: Locator,
        mut ticket: Ticket,
    ) {
        let link = self.links.get(&source);
        let is_answer = ticket.answered_ufrag.is_some();
        if is_answer
            && ticket.answered_ufrag.as_ref() != link.map(|own| &own.port.credentials.ufrag)
        {
            return;
        }
        if link.and_then(|own| own.remote_ufrag.as_ref()).is_some_and(|own| *own != ticket.ufrag) {
            self.close_link(now, peer, source);
        }
        self.dial_viewer(now, source);
        let Some(link) = self.links.get_mut(&source) else { return };
        link.set_signal_due(!is_answer);
        if link.remote_ufrag.is_none() {
            if ticket.is_ice_lite {
                ticket.candidates.push(source.get_address());
            }
            let is_test = self.nat_test.poll_filter_test(now, source.get_address().ip());
            let delay = if is_test { IceNatTest::FILTER_TEST_DURATION } else { Duration::ZERO };
            self.create_connection(now, source, ticket, now + delay);
        }
    }

    pub(super) fn renew_spare_ports(&mut self, now: Instant) {
        self.spare_ports.retain(|port| now - port.created_at < MAX_SPARE_AGE);
        while self.connects_viewers && self.spare_ports.len() < SPARE_PORT_COUNT {
            let port = self.open_port(now, STUN_SERVER_COUNT);
            self.spare_ports.push_back(port);
        }
    }

    /// Of two connections to an origin, keeps the first that answers.
    pub(super) fn settle_replacements(&mut self, now: Instant, peer: &mut Peer<StandardSuite>) {
        for index in 0..self.origins.len() {
            let (origin, key) = (self.origins[index], get_replacement_key(self.origins[index]));
            if !self.links.contains_key(&key) {
                continue;
            }
            if self.links.get(&origin).is_some_and(|link| !link.is_unanswered(now)) {
                self.close_link(now, peer, key);
            } else if self.connections.table.get_connection(key).is_some_and(Connection::is_open) {
                self.close_link(now, peer, origin);
                peer.set_connection_properties(key, None);
                self.connections.rename_connection(key, origin);
                let link = self.links.remove(&key);
                self.links.extend(link.map(|link| (origin, link)));
            }
        }
    }

    fn dial_viewer(&mut self, now: Instant, locator: Locator) {
        if !self.links.contains_key(&locator) && self.links.len() < MAX_CONNECTION_COUNT {
            let spare = self.spare_ports.pop_front();
            let mut link =
                Link::new(now, spare.unwrap_or_else(|| self.open_port(now, STUN_SERVER_COUNT)));
            link.set_signal_due(true);
            self.links.insert(locator, link);
        }
    }

    fn open_port(&mut self, now: Instant, server_count: usize) -> LocalPort {
        self.port_count += u32::from(self.has_many_ports);
        let servers = self.origins.iter().take(server_count).map(|origin| origin.get_address());
        LocalPort::new(now, self.port_count, &Vec::from_iter(servers))
    }

    /// Creates the connection of the link `key`. Its checks start at `check_at`.
    fn create_connection(&mut self, now: Instant, key: Locator, remote: Ticket, check_at: Instant) {
        let Some(link) = self.links.get_mut(&key) else { return };
        let is_client = remote.is_dtls_server(&link.build_ticket(self.local_end.fingerprint));
        let settings = Settings {
            local_end: Arc::clone(&self.local_end),
            role: if is_client { DtlsRole::Client } else { DtlsRole::Server },
            remote_behaviour: if remote.is_ice_lite {
                Behaviour::Native
            } else {
                Behaviour::Browser
            },
        };
        link.remote_ufrag = Some(remote.ufrag.clone());
        link.withheld_candidates = Some((check_at, remote.candidates));
        let local = link.port.credentials.clone();
        let remote = IceCredentials { ufrag: remote.ufrag, password: remote.password };
        let mut ice = IceAgent::new(Arc::new(Password::new(&local.password)));
        ice.start_checks(&local.ufrag, &remote, is_client);
        let id = self.connections.directory.lock().insert_connection(key, local, remote.ufrag);
        let mut connection = Connection::new(now, id, ice, settings);
        link.held_datagram.take().into_iter().for_each(|own| connection.hold_datagram(own));
        self.connections.table.insert_connection(key, connection);
    }
}

/// Returns the key of the connection that may replace that to `origin`.
fn get_replacement_key(origin: Locator) -> Locator {
    let address = origin.get_address();
    Locator::new(origin.get_transport(), SocketAddr::new(address.ip(), !address.port()))
}
