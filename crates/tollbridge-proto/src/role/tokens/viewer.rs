//! A viewer's claim to its token, and its refusal of displaced and revoked neighbours.

use super::{get_token_use, send_message};
use crate::connection::{Endpoint, PeerKind};
use crate::role::relay::{ADVERTISEMENT_INTERVAL, PIGGYBACK_DELAY};
use crate::role::viewer::Viewer;
use crate::session::{SessionId, ViewerToken};
use crate::token_bucket::TokenBucket;
use crate::tokens::{
    AccessProof, CheckForwarder, Claim, ClaimVerifier, DeviceId, NeighbourChecker, Refusal,
    SignedClaim, Suspects, TokenMessage, TokenUse, UnclaimedAction,
};
use crate::wire::Message;
use crate::{Duration, Instant, Suite};

/// Forwarded claims leave room for bids in the outbox and the rate limit of the origin's session.
const FORWARD_INTERVAL: Duration = Duration::from_millis(100);
const FORWARD_BURST_COUNT: usize = 3;
/// The time in which a detached viewer gets the answer to the check of a new neighbour.
const RELAYED_CHECK_DURATION: Duration = Duration::from_secs(2);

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
    forwarder: CheckForwarder,
    suspects: Suspects,
    /// Whether a new token or an answer since the last tick needs an origin.
    needs_origin: bool,
    /// The primary origin at the last tick.
    primary: Option<SessionId>,
    /// Whether the viewer's checks went to a neighbour at that tick.
    has_detached: bool,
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
            forwarder: CheckForwarder::default(),
            suspects: Suspects::default(),
            needs_origin: false,
            primary: None,
            has_detached: false,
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
        (self.claim_time, self.signed_claim, self.needs_origin) = (None, None, true);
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
            (PeerKind::Viewer, TokenMessage::Check(uses)) => self.forwarder.add_check(id, uses),
            (PeerKind::Viewer, TokenMessage::CheckAnswer { refused, unclaimed }) => {
                self.handle_relayed_answer(endpoint, now, refused, unclaimed)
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
        message: &Message<'_>,
    ) -> bool {
        let Some(neighbour) = get_token_use(endpoint, id) else { return true };
        // A refused device would otherwise find the next relay before this one has dropped it.
        if self.has_detached && matches!(message, Message::Query(_)) {
            let age = now - endpoint.get_connections()[id].get_opened_at();
            if age < RELAYED_CHECK_DURATION || self.suspects.is_suspect(now, neighbour) {
                return false;
            }
        }
        let is_overdue = self.checker.is_claim_overdue(neighbour);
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

    pub fn remove_session(&mut self, id: SessionId) {
        self.forwarder.remove_asker(id);
    }

    /// Sends the due checks to the primary origin of `viewer`, or while it is detached to a neighbour.
    /// Without either they are dropped, and every neighbour stays.
    pub fn send_checks<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        viewer: &mut Viewer,
    ) {
        self.primary = viewer.membership.get_primary_origin();
        let relay = &mut viewer.origin_relay;
        if std::mem::take(&mut self.needs_origin) {
            relay.request_visit();
        }
        self.has_detached = relay.has_detached();
        if self.has_detached {
            self.checker.set_round_factor(relay.get_sampling_interval().get_factor());
            self.suspects.poll_checks(now).for_each(|other| self.checker.add_neighbour(other));
        } else {
            // At the longest ping interval, there is one batch for each ping.
            self.checker
                .set_min_interval(viewer.membership.get_throttle().get_ping_extension() * 2);
        }
        let neighbours = iter_neighbours(endpoint).map(|(_, neighbour)| neighbour);
        let batches = [self.checker.poll_check(now, neighbours), self.forwarder.poll_check(now)];
        for (batch, is_forwarded) in batches.into_iter().zip([false, true]) {
            if let Some(batch) = batch
                && let Some(id) = self.primary.or_else(|| relay.select_route(now, is_forwarded))
            {
                send_message(endpoint, now + PIGGYBACK_DELAY, id, TokenMessage::Check(batch));
            }
        }
    }

    /// Handles the answer that a viewer has passed on. Only an origin's refuses anybody.
    fn handle_relayed_answer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        refused: &[TokenUse],
        unclaimed: &[TokenUse],
    ) {
        self.forward_answer(endpoint, now, refused, unclaimed);
        if self.primary.is_some() {
            return;
        }
        let own_device = DeviceId::from(&endpoint.get_local_key());
        self.needs_origin |= refused.iter().any(|&(_, device)| device == own_device);
        for (id, neighbour) in iter_neighbours(endpoint).collect::<Vec<_>>() {
            if refused.contains(&neighbour) {
                report_refusal(endpoint, now, id, neighbour);
                self.suspects.record_answer(now, neighbour);
                // A device that a restart has displaced is silent.
                let silence = endpoint.get_connections()[id].get_silence(now);
                self.needs_origin |= silence <= ADVERTISEMENT_INTERVAL + PIGGYBACK_DELAY;
            } else if unclaimed.contains(&neighbour) {
                self.needs_origin |= self.suspects.record_answer(now, neighbour);
            }
        }
    }

    fn forward_answer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        refused: &[TokenUse],
        unclaimed: &[TokenUse],
    ) {
        for (id, answer) in self.forwarder.split_answer(refused, unclaimed) {
            send_message(endpoint, now, id, answer);
        }
    }

    fn handle_check_answer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        refused: &[TokenUse],
        unclaimed: &[TokenUse],
    ) {
        self.forward_answer(endpoint, now, refused, unclaimed);
        for (id, neighbour) in iter_neighbours(endpoint).collect::<Vec<_>>() {
            if refused.contains(&neighbour) {
                self.checker.record_refusal(neighbour);
                report_refusal(endpoint, now, id, neighbour);
                endpoint.close_connection(now, id);
            } else if unclaimed.contains(&neighbour) {
                // A visit lasts until its suspect has sent its claim, or is dropped.
                if self.suspects.is_suspect(now, neighbour) {
                    self.needs_origin |= self.suspects.record_answer(now, neighbour);
                }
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

/// Tells the neighbour `id` that it is refused. If it is detached, it then asks an origin.
fn report_refusal<S: Suite>(
    endpoint: &mut Endpoint<S>,
    now: Instant,
    id: SessionId,
    neighbour: TokenUse,
) {
    let answer = TokenMessage::CheckAnswer { refused: vec![neighbour], unclaimed: Vec::new() };
    send_message(endpoint, now, id, answer);
}

fn iter_neighbours<S: Suite>(
    endpoint: &Endpoint<S>,
) -> impl Iterator<Item = (SessionId, TokenUse)> {
    let ids = endpoint.get_connections().iter().map(|other| other.get_id());
    ids.filter_map(|id| Some((id, get_token_use(endpoint, id)?)))
}
