//! Follows the state of the transports' connections.

use super::Endpoint;
use crate::session::SessionId;
use crate::transport::ConnectionProperties;
use crate::{Duration, Instant, Locator, MAX_DATAGRAM_BYTES, Suite};

impl<S: Suite> Endpoint<S> {
    pub fn set_connection_properties(
        &mut self,
        locator: Locator,
        properties: Option<ConnectionProperties>,
    ) {
        self.transports.set_connection(locator, properties);
        self.sessions.set_fingerprints(locator, properties.and_then(|own| own.fingerprints));
        if properties.is_none_or(|own| !own.outbound.has_window) {
            self.set_buffered_bytes(locator, 0);
        }
    }

    pub fn set_buffered_bytes(&mut self, locator: Locator, buffered_bytes: usize) {
        let id = self.transports.set_buffered_bytes(locator, buffered_bytes);
        let is_stalled = buffered_bytes > 0 && id.is_some_and(|id| self.may_stall(id));
        if let Some(connection) = id.and_then(|id| self.connections.get_mut(id)) {
            // The report has no time, and closely follows the last packet in either direction.
            let now = self.received_at.max(connection.sent_at);
            connection.window.record_state(now, is_stalled);
            if is_stalled {
                connection.path.record_held_packets(buffered_bytes.div_ceil(MAX_DATAGRAM_BYTES));
            }
        }
    }

    /// Returns the least set-up time of a connection to a viewer.
    pub fn get_viewer_setup_time(&self) -> Duration {
        self.transports.get_viewer_setup_time()
    }

    /// See [`Peer::poll_obsolete_connection`](crate::Peer::poll_obsolete_connection).
    pub fn poll_obsolete_connection(&mut self) -> Option<Locator> {
        self.obsolete_locators.pop()
    }

    /// Returns whether a congestion window may stall the datagrams to `id` while the links are idle.
    pub fn may_stall(&self, id: SessionId) -> bool {
        (self.sessions.get_locator(id))
            .is_some_and(|locator| self.transports.get_outbound_carrier(locator).may_stall(locator))
    }

    /// Returns the longest burst of enhancement blocks for `id`, if its window has recently stalled it.
    pub fn get_max_burst(&self, now: Instant, id: SessionId) -> Option<usize> {
        self.connections.get(id)?.window.get_max_burst(now)
    }
}
