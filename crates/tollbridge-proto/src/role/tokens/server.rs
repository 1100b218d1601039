//! An origin's admission of viewers, and the replication between servers.

use std::collections::BTreeMap;

use super::{get_token_use, send_message};
use crate::connection::{ConnectionEvent, Endpoint, PeerKind};
use crate::session::SessionId;
use crate::tokens::{
    Admission, Claim, Refusal, Replicator, Synchronization, TokenLedger, TokenMessage,
};
use crate::wire::Message;
use crate::{Instant, Suite};

#[derive(Default)]
pub struct ServerTokens {
    pub ledger: TokenLedger,
    pub synchronization: Synchronization,
    is_publisher: bool,
    /// One for each session with another server.
    replicators: BTreeMap<SessionId, Replicator>,
}

impl ServerTokens {
    pub fn new(is_publisher: bool) -> Self {
        Self { is_publisher, ..Self::default() }
    }

    /// Returns whether the role may handle `message`. A viewer without a claim gets only the clock.
    pub fn admit_message<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        message: &Message<'_>,
    ) -> bool {
        match get_token_use(endpoint, id).map(|viewer| self.ledger.get_admission(viewer)) {
            None | Some(Admission::Admitted) => true,
            Some(Admission::Unclaimed) => {
                send_message(endpoint, now, id, TokenMessage::ClaimRequest);
                matches!(
                    message,
                    Message::Ping { .. } | Message::Advertisement(_) | Message::StreamTime(_)
                )
            }
            Some(Admission::Refused(refusal)) => {
                refuse_viewer(endpoint, now, id, refusal);
                false
            }
        }
    }

    pub fn handle_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        message: &TokenMessage,
    ) {
        match (message, self.replicators.get_mut(&id)) {
            // The ledger may lack the token's revocation. The viewer is asked for its claim again.
            (TokenMessage::Claim { .. }, None) if self.synchronization.is_pending(now) => {}
            (&TokenMessage::Claim { time_ms }, None) => {
                if let Some((token, device)) = get_token_use(endpoint, id)
                    && let Some(unix_time) = endpoint.get_sessions().get_unix_time(now)
                    && let Err(refusal) =
                        self.ledger.claim_token(unix_time, token, Claim { time_ms, device })
                {
                    refuse_viewer(endpoint, now, id, refusal);
                }
            }
            (TokenMessage::Check(neighbours), None) => {
                let mut refused = neighbours.clone();
                refused.retain(|&other| {
                    matches!(self.ledger.get_admission(other), Admission::Refused(_))
                });
                if !refused.is_empty() {
                    send_message(endpoint, now, id, TokenMessage::CheckAnswer(refused));
                }
            }
            (TokenMessage::Update(update), Some(_)) => {
                self.ledger.merge_update(update, self.is_publisher);
                if !update.has_more_revocations {
                    self.synchronization.remove_session(id);
                }
                let (sequence, checksum) = (update.sequence, self.ledger.get_checksum());
                send_message(
                    endpoint,
                    now,
                    id,
                    TokenMessage::Acknowledgement { sequence, checksum },
                );
            }
            (&TokenMessage::Acknowledgement { sequence, checksum }, Some(replicator)) => {
                replicator.handle_acknowledgement(&self.ledger, sequence, checksum);
                self.send_updates(endpoint, now);
            }
            _ => {}
        }
    }

    pub fn handle_connection_event<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        event: ConnectionEvent,
    ) {
        match event {
            ConnectionEvent::Established { id, .. } => {
                let connection = endpoint.get_connections().get(id);
                if connection.is_some_and(|other| other.get_kind() != PeerKind::Viewer) {
                    self.synchronization.add_session(now, id, self.replicators.is_empty());
                    self.replicators.insert(id, Replicator::new(&self.ledger));
                    self.send_updates(endpoint, now);
                }
            }
            ConnectionEvent::Removed { id, .. } => {
                self.replicators.remove(&id);
                self.synchronization.remove_session(id);
            }
        }
    }

    pub fn send_updates<S: Suite>(&mut self, endpoint: &mut Endpoint<S>, now: Instant) {
        for (&id, replicator) in &mut self.replicators {
            if let Some(update) = replicator.poll_update(now, &self.ledger) {
                send_message(endpoint, now, id, TokenMessage::Update(update));
            }
        }
    }
}

/// A viewer that misses the refusal dials again, and its claim gets another.
fn refuse_viewer<S: Suite>(
    endpoint: &mut Endpoint<S>,
    now: Instant,
    id: SessionId,
    refusal: Refusal,
) {
    send_message(endpoint, now, id, TokenMessage::Refusal(refusal));
    endpoint.close_connection(now, id);
}
