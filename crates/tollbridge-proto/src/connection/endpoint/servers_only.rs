//! Confines a viewer to the operator's servers. See `journal/sharing-consent.md`.

use super::Endpoint;
use crate::connection::PeerKind;
use crate::session::{PublicKey, SessionId};
use crate::{Instant, Locator, Suite};

impl<S: Suite> Endpoint<S> {
    /// See [`ViewerLimits::is_servers_only`](crate::ViewerLimits::is_servers_only).
    pub fn is_servers_only(&self) -> bool {
        self.is_servers_only
    }

    /// With `is_servers_only`, closes the connections to viewers. The message that closes one is the
    /// last packet to that viewer.
    pub fn set_servers_only(&mut self, now: Instant, is_servers_only: bool) {
        self.is_servers_only = is_servers_only;
        if is_servers_only {
            self.close_connections(now, |other| other.get_kind() == PeerKind::Viewer);
        }
    }

    /// Records that `id` has been dialled as a relay server. While the peer is confined to servers,
    /// only an origin's offer may be the reason.
    pub fn mark_relay_server(&mut self, id: SessionId) {
        self.connections[id].is_relay_server = true;
    }

    /// Returns the locators of the relay servers that the peer has dialled.
    pub fn iter_relay_locators(&self) -> impl Iterator<Item = Locator> {
        let relays = self.connections.iter().filter(|other| other.is_relay_server);
        relays
            .filter(|other| !other.is_closing())
            .filter_map(|other| self.sessions.get_locator(other.get_id()))
    }

    /// Returns whether the peer may have a session with `key`.
    pub(super) fn is_key_allowed(&self, key: &PublicKey) -> bool {
        !self.is_servers_only
            || self.directory.classify_key(key) != PeerKind::Viewer
            || self.find_connection(key).is_some_and(|id| {
                self.connections[id].is_relay_server && !self.connections[id].is_closing()
            })
    }

    /// Appends the next datagram of the session layer to `buffer`, and returns its destination. It
    /// discards handshakes, punches and refusals whose destination is not allowed.
    pub(super) fn poll_session_transmit(
        &mut self,
        now: Instant,
        buffer: &mut Vec<u8>,
    ) -> Option<Locator> {
        let start = buffer.len();
        loop {
            let destination = self.sessions.poll_transmit(now, buffer)?;
            if !self.is_servers_only || self.is_server_locator(destination) {
                return Some(destination);
            }
            buffer.truncate(start);
        }
    }

    /// A server's session outlasts the removal of its address from the directory.
    fn is_server_locator(&self, locator: Locator) -> bool {
        self.directory.get_origins().iter().any(|origin| origin.locator == locator)
            || self.iter_relay_locators().any(|relay| relay == locator)
            || self.connections.iter().any(|other| {
                other.get_kind() != PeerKind::Viewer
                    && self.sessions.get_locator(other.get_id()) == Some(locator)
            })
    }
}
