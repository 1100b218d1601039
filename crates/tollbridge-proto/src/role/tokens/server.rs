//! An origin's admission of viewers, and the replication between servers.

use std::collections::BTreeMap;

use super::{get_token_use, send_message};
use crate::connection::{ConnectionEvent, Endpoint, PeerKind};
use crate::session::{SessionId, TokenId};
use crate::token_bucket::TokenBucket;
use crate::tokens::{
    Admission, Claim, ClaimVerifier, Refusal, Replicator, SignedClaim, Synchronization,
    TokenLedger, TokenMessage, TokenUse,
};
use crate::wire::Message;
use crate::{Duration, Instant, Suite};

/// Two signatures of a forwarded claim are verified on the event loop, at most 200 times a second.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(5);
const VERIFICATION_BURST_COUNT: usize = 16;

pub struct ServerTokens {
    pub ledger: TokenLedger,
    synchronization: Synchronization,
    is_publisher: bool,
    /// One for each session with another server.
    replicators: BTreeMap<SessionId, Replicator>,
    verifier: ClaimVerifier,
    verification_limit: TokenBucket,
}

impl ServerTokens {
    pub fn new(is_publisher: bool, verifier: ClaimVerifier, ledger: TokenLedger) -> Self {
        Self {
            ledger,
            synchronization: Synchronization::default(),
            is_publisher,
            replicators: BTreeMap::new(),
            verifier,
            verification_limit: TokenBucket::new(VERIFICATION_INTERVAL),
        }
    }

    /// Asks the servers with further revocations about `token`. Returns whether to wait for them.
    pub fn query_token(&mut self, now: Instant, token: TokenId) -> bool {
        self.synchronization.query_token(now, token, |id| {
            self.replicators.entry(id).and_modify(|replicator| replicator.add_query(token));
        })
    }

    /// Returns whether the role may handle `message`. A viewer without a claim gets only the clock.
    pub fn admit_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        message: &Message<'_>,
    ) -> bool {
        let Some(viewer) = get_token_use(endpoint, id) else { return true };
        // The viewer may have been admitted before any other server was reachable.
        self.query_token(now, viewer.0);
        match self.ledger.get_admission(viewer) {
            Admission::Admitted => true,
            Admission::Unclaimed => {
                send_message(endpoint, now, id, TokenMessage::ClaimRequest);
                matches!(
                    message,
                    Message::Ping { .. } | Message::Advertisement(_) | Message::StreamTime(_)
                )
            }
            Admission::Refused(refusal) => {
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
            (&TokenMessage::Claim { time_ms, age_ms }, None) => {
                // While its token is queried, the viewer is asked for its claim again.
                if let Some((token, device)) = get_token_use(endpoint, id)
                    && !self.query_token(now, token)
                    && let Some(unix_time) = endpoint.get_sessions().get_unix_time(now)
                {
                    let started_at = unix_time - Duration::from_millis(age_ms.into());
                    let claim =
                        self.ledger.order_claim(token, Claim { time_ms, device }, started_at);
                    if let Err(refusal) = self.ledger.claim_token(unix_time, token, claim) {
                        refuse_viewer(endpoint, now, id, refusal);
                    }
                }
            }
            (TokenMessage::Check(neighbours), None) => {
                self.answer_check(endpoint, now, id, neighbours)
            }
            (TokenMessage::SignedClaim(signed), None) => {
                self.record_forwarded_claim(endpoint, now, id, signed)
            }
            (TokenMessage::Update(update), Some(_)) => {
                let unix_time = endpoint.get_sessions().get_unix_time(now).unwrap_or_default();
                self.ledger.merge_update(unix_time, update, self.is_publisher);
                match update.has_more_revocations {
                    true => self.synchronization.record_update(now, id),
                    false => self.synchronization.remove_session(id),
                }
                let revoked_mask = update.queries.iter().rev().fold(0, |mask, &token| {
                    mask << 1 | u64::from(self.ledger.check_revocation(token).is_err())
                });
                let (sequence, checksum) = (update.sequence, self.ledger.get_checksum());
                send_message(
                    endpoint,
                    now,
                    id,
                    TokenMessage::Acknowledgement { sequence, checksum, revoked_mask },
                );
            }
            (
                &TokenMessage::Acknowledgement { sequence, checksum, revoked_mask },
                Some(replicator),
            ) => {
                let queries = replicator.handle_acknowledgement(&self.ledger, sequence, checksum);
                for (index, token) in queries.into_iter().enumerate() {
                    if revoked_mask >> index & 1 == 1 {
                        self.ledger.revoke_token(token);
                    }
                    self.synchronization.record_answer(id, token);
                }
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

    fn answer_check<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        neighbours: &[TokenUse],
    ) {
        let (mut refused, mut unclaimed) = (Vec::new(), Vec::new());
        for &neighbour in neighbours {
            match self.ledger.get_admission(neighbour) {
                Admission::Admitted => {}
                Admission::Refused(_) => refused.push(neighbour),
                Admission::Unclaimed => unclaimed.push(neighbour),
            }
        }
        if !refused.is_empty() || !unclaimed.is_empty() {
            send_message(endpoint, now, id, TokenMessage::CheckAnswer { refused, unclaimed });
        }
    }

    fn record_forwarded_claim<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        signed: &SignedClaim,
    ) {
        if self.ledger.get_admission(signed.get_token_use()) == Admission::Unclaimed
            && let Some(unix_time) = endpoint.get_sessions().get_unix_time(now)
            && self.verification_limit.take_token(now, VERIFICATION_BURST_COUNT)
            && self.verifier.is_authentic::<S>(signed)
            && self.ledger.claim_token(unix_time, signed.token, signed.claim).is_err()
        {
            // The ledger keeps no claim below a token's latest eight, so no check would refuse it.
            let (refused, unclaimed) = (vec![signed.get_token_use()], Vec::new());
            send_message(endpoint, now, id, TokenMessage::CheckAnswer { refused, unclaimed });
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
