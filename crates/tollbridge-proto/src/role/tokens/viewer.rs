//! A viewer's claim to its token, and its refusal of displaced and revoked neighbours.

use super::{get_token_use, send_message};
use crate::connection::{Endpoint, PeerKind};
use crate::role::relay::PIGGYBACK_DELAY;
use crate::session::SessionId;
use crate::tokens::{NeighbourChecker, Refusal, TokenMessage, TokenUse};
use crate::{Duration, Instant, Suite};

#[derive(Default)]
pub struct ViewerTokens {
    /// The time of the first tick.
    started_at: Option<Instant>,
    /// The Unix time of the start, by the first origin that answers.
    claim_time: Option<Duration>,
    /// The origin to send the claim to.
    claim_receiver: Option<SessionId>,
    refusal: Option<Refusal>,
    checker: NeighbourChecker,
}

impl ViewerTokens {
    pub fn get_refusal(&self) -> Option<Refusal> {
        self.refusal
    }

    pub fn record_start(&mut self, now: Instant) {
        self.started_at.get_or_insert(now);
    }

    pub fn handle_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        message: &TokenMessage,
    ) {
        match message {
            _ if endpoint.get_connections()[id].get_kind() != PeerKind::Origin => {}
            TokenMessage::ClaimRequest => self.claim_receiver = Some(id),
            TokenMessage::Refusal(refusal) => self.refusal = Some(*refusal),
            TokenMessage::CheckAnswer(refused) => {
                let sessions =
                    iter_neighbours(endpoint).filter(|(_, other)| refused.contains(other));
                for (id, neighbour) in sessions.collect::<Vec<_>>() {
                    self.checker.record_refusal(neighbour);
                    endpoint.close_connection(now, id);
                }
            }
            _ => {}
        }
    }

    pub fn add_session<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
    ) {
        let kind = endpoint.get_connections().get(id).map(|other| other.get_kind());
        match get_token_use(endpoint, id) {
            Some(other) if self.checker.is_refused(other) => endpoint.close_connection(now, id),
            Some(other) => self.checker.add_neighbour(other),
            None if kind == Some(PeerKind::Origin) => {
                self.claim_receiver = Some(id);
                self.send_due_claim(endpoint, now);
            }
            None => {}
        }
    }

    /// Sends nothing before the first pong, which arrives with the origin's request for the claim.
    pub fn send_due_claim<S: Suite>(&mut self, endpoint: &mut Endpoint<S>, now: Instant) {
        let Some(id) = self.claim_receiver.take() else { return };
        let uptime = now - self.started_at.unwrap_or(now);
        let start_time = endpoint.get_sessions().get_unix_time(now).map(|time| time - uptime);
        self.claim_time = self.claim_time.or(start_time);
        if let Some(time) = self.claim_time {
            send_message(endpoint, now, id, TokenMessage::Claim { time_ms: time.as_millis() });
        }
    }

    /// Without a `primary` origin the check is dropped, and every neighbour stays.
    pub fn send_check<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        primary: Option<SessionId>,
    ) {
        let neighbours = iter_neighbours(endpoint).map(|(_, neighbour)| neighbour);
        if let Some((batch, id)) = self.checker.poll_check(now, neighbours).zip(primary) {
            send_message(endpoint, now + PIGGYBACK_DELAY, id, TokenMessage::Check(batch));
        }
    }
}

fn iter_neighbours<S: Suite>(
    endpoint: &Endpoint<S>,
) -> impl Iterator<Item = (SessionId, TokenUse)> {
    let ids = endpoint.get_connections().iter().map(|other| other.get_id());
    ids.filter_map(|id| Some((id, get_token_use(endpoint, id)?)))
}
