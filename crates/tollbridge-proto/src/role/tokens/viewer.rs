//! A viewer's claim to its token, and its refusal of displaced and revoked neighbours.

use super::{get_token_use, send_message};
use crate::connection::{Endpoint, PeerKind};
use crate::role::relay::PIGGYBACK_DELAY;
use crate::session::{SessionId, ViewerToken};
use crate::throttle::Throttle;
use crate::token_bucket::TokenBucket;
use crate::tokens::{
    AccessProof, Claim, ClaimVerifier, DeviceId, NeighbourChecker, Refusal, SignedClaim,
    TokenMessage, TokenUse, UnclaimedAction,
};
use crate::{Duration, Instant, Suite};

/// Forwarded claims leave room for bids in the outbox and the rate limit of the origin's session.
const FORWARD_INTERVAL: Duration = Duration::from_millis(100);
const FORWARD_BURST_COUNT: usize = 3;

pub struct ViewerTokens {
    token: Option<ViewerToken>,
    verifier: ClaimVerifier,
    /// The time of the first tick.
    started_at: Option<Instant>,
    /// The host's first wall clock reading, and the longest time that this clock has shown since.
    wall_start: Option<Duration>,
    wall_uptime: Duration,
    /// The Unix time of the start, by the first origin that answers.
    claim_time: Option<Duration>,
    /// Signed at a neighbour's first request.
    signed_claim: Option<SignedClaim>,
    /// The origin to send the claim to.
    claim_receiver: Option<SessionId>,
    refusal: Option<Refusal>,
    checker: NeighbourChecker,
    /// The primary origin at the last tick.
    primary: Option<SessionId>,
    forward_limit: TokenBucket,
}

impl ViewerTokens {
    pub fn new(token: Option<ViewerToken>, verifier: ClaimVerifier) -> Self {
        Self {
            token,
            verifier,
            started_at: None,
            wall_start: None,
            wall_uptime: Duration::ZERO,
            claim_time: None,
            signed_claim: None,
            claim_receiver: None,
            refusal: None,
            checker: NeighbourChecker::default(),
            primary: None,
            forward_limit: TokenBucket::new(FORWARD_INTERVAL),
        }
    }

    pub fn get_refusal(&self) -> Option<Refusal> {
        self.refusal
    }

    pub fn set_refusal(&mut self, refusal: Refusal) {
        self.refusal = Some(refusal);
    }

    /// The device claims `token` as if it had started at `now`.
    pub fn set_token(&mut self, now: Instant, token: ViewerToken) {
        (self.token, self.started_at) = (Some(token), Some(now));
        (self.wall_start, self.wall_uptime) = (None, Duration::ZERO);
        (self.claim_time, self.signed_claim) = (None, None);
    }

    pub fn create_access_proof<S: Suite>(
        &self,
        now: Instant,
        device: DeviceId,
    ) -> Option<AccessProof> {
        Some(AccessProof::new::<S>(self.token.as_ref()?, device, self.get_age_ms(now)))
    }

    /// A page's monotonic clock omits a system sleep. Too great an age only leaves the order to the
    /// claim's time.
    fn get_age_ms(&self, now: Instant) -> u32 {
        let uptime = now - self.started_at.unwrap_or(now);
        uptime.max(self.wall_uptime).as_millis().try_into().unwrap_or(u32::MAX)
    }

    pub fn record_start(&mut self, now: Instant) {
        self.started_at.get_or_insert(now);
    }

    pub fn record_wall_clock(&mut self, unix_time: Duration) {
        let uptime = unix_time - *self.wall_start.get_or_insert(unix_time);
        self.wall_uptime = self.wall_uptime.max(uptime);
    }

    pub fn handle_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        message: &TokenMessage,
    ) {
        match (endpoint.get_connections()[id].get_kind(), message) {
            (PeerKind::Origin, TokenMessage::ClaimRequest) => self.claim_receiver = Some(id),
            (PeerKind::Origin, TokenMessage::Refusal(refusal)) => self.refusal = Some(*refusal),
            (PeerKind::Origin, TokenMessage::CheckAnswer { refused, unclaimed }) => {
                self.handle_check_answer(endpoint, now, refused, unclaimed)
            }
            (PeerKind::Viewer, TokenMessage::ClaimRequest) => {
                self.send_signed_claim(endpoint, now, id)
            }
            (PeerKind::Viewer, TokenMessage::SignedClaim(signed)) => {
                self.forward_claim(endpoint, now, id, signed)
            }
            _ => {}
        }
    }

    /// Returns whether the role may handle a message of `id`. A neighbour that withholds its claim is
    /// asked again instead.
    pub fn admit_message<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
    ) -> bool {
        let is_overdue =
            get_token_use(endpoint, id).is_some_and(|other| self.checker.is_claim_overdue(other));
        if is_overdue {
            send_message(endpoint, now, id, TokenMessage::ClaimRequest);
        }
        !is_overdue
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
            let age_ms = self.get_age_ms(now);
            send_message(
                endpoint,
                now,
                id,
                TokenMessage::Claim { time_ms: time.as_millis(), age_ms },
            );
        }
    }

    /// Without a `primary` origin the check is dropped, and every neighbour stays.
    pub fn send_check<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        primary: Option<SessionId>,
        throttle: Throttle,
    ) {
        self.primary = primary;
        // At the longest ping interval, there is one batch for each ping.
        self.checker.set_min_interval(throttle.get_ping_extension() * 2);
        let neighbours = iter_neighbours(endpoint).map(|(_, neighbour)| neighbour);
        if let Some((batch, id)) = self.checker.poll_check(now, neighbours).zip(primary) {
            send_message(endpoint, now + PIGGYBACK_DELAY, id, TokenMessage::Check(batch));
        }
    }

    fn handle_check_answer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        refused: &[TokenUse],
        unclaimed: &[TokenUse],
    ) {
        for (id, neighbour) in iter_neighbours(endpoint).collect::<Vec<_>>() {
            if refused.contains(&neighbour) {
                self.checker.record_refusal(neighbour);
                endpoint.close_connection(now, id);
            } else if unclaimed.contains(&neighbour) {
                match self.checker.record_unclaimed(now, neighbour) {
                    UnclaimedAction::Wait => {}
                    UnclaimedAction::RequestClaim => {
                        send_message(endpoint, now, id, TokenMessage::ClaimRequest)
                    }
                    UnclaimedAction::Close => endpoint.close_connection(now, id),
                }
            }
        }
    }

    fn send_signed_claim<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
    ) {
        let (Some(token), Some(time)) = (&self.token, self.claim_time) else { return };
        let claim = Claim { time_ms: time.as_millis(), device: (&endpoint.get_local_key()).into() };
        let signed = self.signed_claim.get_or_insert_with(|| SignedClaim::new::<S>(token, claim));
        send_message(endpoint, now, id, TokenMessage::SignedClaim(signed.clone()));
    }

    /// A claim that is not forwarded, or is lost, is requested again after later checks.
    fn forward_claim<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        signed: &SignedClaim,
    ) {
        let neighbour = signed.get_token_use();
        if get_token_use(endpoint, id) != Some(neighbour) || !self.checker.is_unclaimed(neighbour) {
            return;
        }
        if !self.verifier.is_authentic::<S>(signed) {
            self.checker.record_refusal(neighbour);
            return endpoint.close_connection(now, id);
        }
        self.checker.record_claim(neighbour);
        let is_origin = |&id: &SessionId| {
            endpoint
                .get_connections()
                .get(id)
                .is_some_and(|other| other.get_kind() == PeerKind::Origin)
        };
        if let Some(primary) = self.primary.filter(is_origin)
            && self.forward_limit.take_token(now, FORWARD_BURST_COUNT)
        {
            send_message(endpoint, now, primary, TokenMessage::SignedClaim(signed.clone()));
        }
    }
}

fn iter_neighbours<S: Suite>(
    endpoint: &Endpoint<S>,
) -> impl Iterator<Item = (SessionId, TokenUse)> {
    let ids = endpoint.get_connections().iter().map(|other| other.get_id());
    ids.filter_map(|id| Some((id, get_token_use(endpoint, id)?)))
}
