//! Follows the state of the transports' connections.

use super::Endpoint;
use crate::transport::ConnectionProperties;
use crate::{Locator, Suite};

impl<S: Suite> Endpoint<S> {
    pub fn set_connection_properties(
        &mut self,
        locator: Locator,
        properties: Option<ConnectionProperties>,
    ) {
        self.transports.set_connection(locator, properties);
        self.sessions.set_fingerprints(locator, properties.and_then(|own| own.fingerprints));
    }
}
