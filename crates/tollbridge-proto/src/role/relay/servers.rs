//! An origin's admission of relay servers.

use super::Relay;
use crate::connection::Endpoint;
use crate::delivery::StreamState;
use crate::session::{SessionId, verify_relay_proof};
use crate::stream::VerifyingKey;
use crate::wire::{Message, RelayReport};
use crate::{Instant, RelayStatus, Suite};

impl Relay {
    /// Verifies the credential in the first `report` of `id`, and its expiry in each.
    pub fn handle_relay_report<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        (stream, stream_key): (&StreamState<S>, &VerifyingKey),
        now: Instant,
        id: SessionId,
        report: &RelayReport,
    ) {
        let known = self.servers.get_relay(id).map(|relay| (relay.credential, relay.expiry));
        let session_key = endpoint.get_connections()[id].get_key();
        let credential =
            known.or_else(|| verify_relay_proof::<S>(&report.proof, stream_key, session_key));
        let unix_time = endpoint.get_sessions().get_unix_time(now).unwrap_or_default();
        let is_admitted = credential
            .filter(|&(_, expiry)| unix_time < expiry)
            .is_some_and(|credential| self.servers.record_report(now, id, credential, report));
        endpoint.send_message(now, id, &Message::RelayAnswer { is_admitted });
        if is_admitted {
            self.send_advertisement(endpoint, stream, now, id);
        } else if credential.is_none() {
            endpoint.close_connection(now, id);
        } else {
            // The session stays, so that a revoked relay learns the update.
            self.servers.remove_relay(id);
        }
    }

    pub fn list_relay_servers<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        now: Instant,
    ) -> Vec<RelayStatus> {
        let statuses = self.servers.iter_relays().filter_map(|(id, relay)| {
            Some(RelayStatus {
                address: endpoint.get_contact(id)?.locator.get_address(),
                credential_id: relay.credential.to_string(),
                expiry_s: relay.expiry.as_millis() / 1_000,
                is_primary: relay.is_primary,
                is_unreachable: relay.is_unreachable(now),
                load: relay.load,
            })
        });
        statuses.collect()
    }
}
