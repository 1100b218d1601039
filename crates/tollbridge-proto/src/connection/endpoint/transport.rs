//! Follows the state of the transports' connections.

use super::Endpoint;
use crate::session::SessionId;
use crate::transport::ConnectionProperties;
use crate::{Locator, Suite};

impl<S: Suite> Endpoint<S> {
    /// Returns whether a congestion window may hold the datagrams to `id`.
    pub fn has_window(&self, id: SessionId) -> bool {
        let locator = self.sessions.get_locator(id);
        locator.is_some_and(|locator| self.transports.get_outbound_carrier(locator).has_window)
    }

    pub fn set_connection_properties(
        &mut self,
        locator: Locator,
        properties: Option<ConnectionProperties>,
    ) {
        self.transports.set_connection(locator, properties);
        self.sessions.set_fingerprints(locator, properties.and_then(|own| own.fingerprints));
    }
}
