//! Opens and closes connections, and follows the events of their sessions.

use super::Endpoint;
use crate::connection::{Connection, Directory, PeerKind};
use crate::session::{Contact, ProbeAnswer, PublicKey, SessionEvent, SessionId};
use crate::wire::Message;
use crate::{Duration, Instant, Locator, Suite};

/// A change in the set of connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConnectionEvent {
    /// The connection carries messages from now on.
    Established { id: SessionId, is_initiator: bool },
    /// The connection is gone, and `id` may be reused. `is_refused` means that the neighbour
    /// answered the handshake with a refusal. With a `retry_after`, it was only busy.
    Removed {
        id: SessionId,
        key: PublicKey,
        kind: PeerKind,
        was_established: bool,
        is_refused: bool,
        retry_after: Option<Duration>,
    },
}

impl<S: Suite> Endpoint<S> {
    /// Starts a session with `contact`, or returns the existing one. It needs the locator's transport.
    pub fn connect(&mut self, now: Instant, contact: Contact) -> Option<SessionId> {
        let setup_time = self.transports.get_setup_time(contact.locator)?;
        let id = self.sessions.connect_with_setup(now, contact, setup_time)?;
        if self.connections.get(id).is_none() {
            self.insert_connection(now, id, contact.key);
            self.connections[id].allow_setup(now + setup_time);
        }
        Some(id)
    }

    /// Asks `contact` whether it accepts handshakes, at the cost of two MACs to it.
    pub fn probe_origin(&mut self, now: Instant, contact: Contact) {
        if self.transports.get_setup_time(contact.locator).is_some() {
            self.sessions.send_probe(now, contact);
        }
    }

    pub fn poll_probe_answer(&mut self) -> Option<ProbeAnswer> {
        self.sessions.poll_probe_answer()
    }

    /// Sends no further initiation for the handshake of `id`.
    pub fn stop_retransmission(&mut self, id: SessionId) {
        self.sessions.set_retransmission(id, false);
    }

    /// Opens a local cone NAT for `locator`.
    pub fn send_punch(&mut self, now: Instant, locator: Locator) {
        self.sessions.send_punch(now, locator);
    }

    /// Replaces the origins. A handshake with a removed address is abandoned; an established
    /// session stays for as long as its origin answers.
    pub fn set_origins(&mut self, origins: Vec<Contact>) {
        let directory = Directory::new(self.directory.get_feed_key(), origins);
        for origin in std::mem::replace(&mut self.directory, directory).get_origins() {
            if let Some(id) = self.find_connection(&origin.key)
                && !self.sessions.is_established(id)
                && self
                    .get_contact(id)
                    .is_some_and(|own| !self.directory.get_origins().contains(&own))
            {
                self.remove_connection(id);
            }
        }
        // An added origin may have dialled while its key was unknown.
        for origin in self.directory.get_origins().to_vec() {
            if let Some(id) = self.find_connection(&origin.key)
                && self.connections[id].get_kind() == PeerKind::Viewer
            {
                self.remove_connection(id);
            }
        }
        self.sessions.set_exempt_keys(self.directory.list_server_keys());
    }

    /// Tells `id` that the session ends. The role forgets the connection at once.
    pub fn close_connection(&mut self, now: Instant, id: SessionId) {
        match self.connections.get(id) {
            Some(connection) if connection.is_established() => {
                self.report_removal(id, false, None);
                self.connections.start_close(now, id);
            }
            Some(connection) if !connection.is_closing() => self.remove_connection(id),
            Some(_) | None => {}
        }
    }

    /// Closes the connections for which `predicate` holds.
    pub fn close_connections(
        &mut self,
        now: Instant,
        mut predicate: impl FnMut(&Connection) -> bool,
    ) {
        let selected = self.connections.iter().filter(|connection| predicate(connection));
        for id in selected.map(Connection::get_id).collect::<Vec<_>>() {
            self.close_connection(now, id);
        }
    }

    /// Closes the connections that are silent, or that neither side needs. One whose neighbour has
    /// just dialled again stays, since that neighbour uses keys which the close would discard.
    pub fn close_expired_connections(&mut self, now: Instant) {
        for id in self.connections.list_expired(now) {
            if !self.sessions.has_unconfirmed_handshake(id) {
                self.close_connection(now, id);
            }
        }
    }

    /// See [`Connection::set_timeout_extension`].
    pub fn set_timeout_extension(&mut self, id: SessionId, extension: Duration) {
        self.connections[id].set_timeout_extension(extension);
    }

    /// Ends the session with `id` silently.
    pub fn remove_connection(&mut self, id: SessionId) {
        self.report_removal(id, false, None);
        if self.connections.get(id).is_some_and(|connection| connection.window.is_stalled()) {
            self.obsolete_locators.extend(self.sessions.get_locator(id));
        }
        self.sessions.close(id);
        self.connections.remove(id);
    }

    pub fn poll_event(&mut self) -> Option<ConnectionEvent> {
        self.events.pop_front()
    }

    pub(super) fn process_session_events(&mut self, now: Instant) {
        while let Some(event) = self.sessions.poll_event() {
            match event {
                SessionEvent::Established { id, is_initiator } => {
                    self.establish_connection(now, id, is_initiator);
                }
                SessionEvent::Replaced { id } => {
                    self.report_removal(id, false, None);
                    self.connections.remove(id);
                    self.establish_connection(now, id, false);
                }
                SessionEvent::Moved { id } => self.send_observed_address(now, id),
                SessionEvent::AlternateProved { id } => {
                    if let Some(locator) = self.sessions.get_alternate_locator(now, id) {
                        self.send_message(now, id, &Message::ObservedAddress(locator));
                    }
                }
                SessionEvent::Unauthorized { id } => self.remove_refused(id, None),
                SessionEvent::Busy { id, retry_after } => {
                    self.remove_refused(id, Some(retry_after))
                }
                SessionEvent::ConnectFailed { id } | SessionEvent::Closed { id, .. } => {
                    self.remove_connection(id);
                }
            }
        }
    }

    fn remove_refused(&mut self, id: SessionId, retry_after: Option<Duration>) {
        self.report_removal(id, true, retry_after);
        self.connections.remove(id);
        self.sessions.close(id);
    }

    fn insert_connection(&mut self, now: Instant, id: SessionId, key: PublicKey) {
        if self.connections.get(id).is_none() {
            self.connections.insert(
                now,
                id,
                key,
                self.directory.classify_key(&key),
                self.initial_round_trip,
            );
        }
    }

    fn establish_connection(&mut self, now: Instant, id: SessionId, is_initiator: bool) {
        let Some(contact) = self.sessions.get_contact(id) else { return };
        // The handshake may have been answered before the limits changed.
        if !self.is_key_allowed(&contact.key) {
            return self.remove_connection(id);
        }
        self.insert_connection(now, id, contact.key);
        if is_initiator {
            self.answer_clock.record_answer(self.connections[id].get_opened_at());
        }
        let round_trip = (self.sessions.get_handshake_round_trip(id))
            .filter(|_| self.get_uplink_delay() == Duration::ZERO);
        self.connections[id].establish(now, round_trip);
        self.initial_round_trip = self.connections[id].get_round_trip();
        // The initiator's first packet confirms the keys to the responder.
        self.connections.schedule_flush(now, id);
        if !is_initiator {
            self.send_observed_address(now, id);
        }
        self.events.push_back(ConnectionEvent::Established { id, is_initiator });
    }

    fn send_observed_address(&mut self, now: Instant, id: SessionId) {
        if let Some(locator) = self.sessions.get_locator(id) {
            self.send_message(now, id, &Message::ObservedAddress(locator));
        }
    }

    /// Tells the role of the removal, unless the start of a close has done so.
    fn report_removal(&mut self, id: SessionId, is_refused: bool, retry_after: Option<Duration>) {
        if let Some(connection) = self.connections.get(id).filter(|c| !c.is_closing()) {
            let (kind, was_established) = (connection.get_kind(), connection.is_established());
            self.events.push_back(ConnectionEvent::Removed {
                id,
                key: *connection.get_key(),
                kind,
                was_established,
                is_refused,
                retry_after,
            });
        }
    }
}
