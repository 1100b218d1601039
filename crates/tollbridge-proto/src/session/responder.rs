//! The responder's side of the handshake: admission, the key exchange, and the confirmation.
//!
//! An initiation has no timestamp, so it may be a replay. It therefore changes nothing in an
//! existing session until a transport packet confirms the new keys.

use std::sync::Arc;

use super::budget::{Admission, HandshakeBudget, Proof};
use super::handshake::retain_epoch;
use super::key_exchange::{AuthenticInitiation, Grant, Outcome, Request, Step};
use super::packet::{Initiation, InitiationReference};
use super::sessions::generate_seed;
use super::table::{CompletedHandshake, Epoch, IncomingHandshake, Phase};
use super::timers::{CONFIRMATION_TIMEOUT, REKEY_CONFIRMATION_TIMEOUT};
use super::{
    Contact, DropReason, InboundPolicy, KeyExchange, KeyExchangeResult, SessionId, Sessions,
};
use crate::{Duration, Instant, Locator, Suite};

/// Unconfirmed handshakes per remote key. A further one evicts the oldest.
const MAX_INCOMING_COUNT: usize = 4;
/// The inverse of the share of the table that only `connect` and the publishers can use.
const RESERVE_DIVISOR: usize = 16;
/// One address leaves a session free for this many that it holds, and so a fifth of the table.
const HELD_COUNT_PER_FREE_SESSION: usize = 4;

impl<S: Suite> Sessions<S> {
    /// Leaves the key exchanges to `worker_count` threads of the caller, each with the rates of
    /// the [`SessionLimits`](super::SessionLimits). With 0, the initial value, they run inside
    /// [`handle_datagram`](Self::handle_datagram). Call it before the first datagram.
    pub fn set_worker_count(&mut self, worker_count: u32) {
        self.has_workers = worker_count > 0;
        self.scale_budget(worker_count.max(1).into());
    }

    /// Sets the rates to `factor` times those of one thread. A simulation of a part of the audience
    /// calls it after [`set_worker_count`](Self::set_worker_count).
    pub fn scale_budget(&mut self, factor: f64) {
        *self.budget = HandshakeBudget::new(self.limits, factor);
    }

    /// Sets whether the caller is behind with the packets of its existing sessions. While it is,
    /// only a publisher's initiation is accepted.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.budget.set_overloaded(is_overloaded);
    }

    /// Charges a transport's own handshake to the handshake budget, and returns whether it may run.
    pub fn admit_transport_handshake(&mut self, now: Instant) -> bool {
        self.budget.admit_transport_handshake(now)
    }

    /// Returns the next job for the workers.
    pub fn poll_key_exchange(&mut self) -> Option<KeyExchange<S>> {
        self.key_exchanges.pop_front()
    }

    /// Continues the handshake of `result`, which may yield another job.
    pub fn handle_key_exchange(
        &mut self,
        now: Instant,
        result: KeyExchangeResult<S>,
    ) -> Result<(), DropReason> {
        let KeyExchangeResult { request, outcome } = result;
        let next_step = match outcome {
            Ok(Outcome::Initiation(initiation)) => {
                self.counters.key_exchange_count += 1;
                self.prepare_response(now, request, initiation).map(Some)
            }
            Ok(Outcome::Response { keys, message, grant }) => {
                self.send_response(now, request, (keys, message), grant).map(|()| None)
            }
            Err(DropReason::Overloaded) => {
                self.send_refusal(now, request.source, request.reference, None);
                Err(DropReason::Overloaded)
            }
            Err(reason) => {
                self.counters.key_exchange_count += 1;
                Err(reason)
            }
        };
        if let Ok(Some(step)) = next_step {
            return self.start_key_exchange(now, KeyExchange { request, step });
        }
        self.budget.complete_initiation((request.reference.mac1, request.source));
        next_step.map(drop)
    }

    pub(super) fn handle_initiation(
        &mut self,
        now: Instant,
        source: Locator,
        initiation: &Initiation<'_>,
    ) -> Result<(), DropReason> {
        let Initiation { reference, transmission, .. } = *initiation;
        self.guard.verify_mac1(initiation.authenticated_bytes, &reference.mac1)?;
        let identity = Arc::clone(match transmission {
            Some(_) => &self.identity,
            None => self.version_detector.check_earlier_initiation(now, source, initiation)?,
        });
        if let Some(message) = self.find_cached_response(source, reference) {
            let response = reference.encode_response(message, transmission);
            self.queue_reply(now, source, response);
            return Ok(());
        }
        if self.budget.is_pending(&(reference.mac1, source)) {
            return Ok(());
        }
        let proof = self.guard.verify_mac2(now, source, initiation);
        // A forged address must not evict a session.
        let admission = match proof == Proof::None && self.find_evicted_session(source).is_some() {
            true => Admission::RequireCookie,
            false => self.budget.admit_initiation(now, (reference.mac1, source), proof),
        };
        match admission {
            Admission::RequireCookie => {
                let cookie = self.guard.compute_cookie(now, source);
                self.queue_reply(now, source, reference.encode_cookie(&cookie));
                Ok(())
            }
            Admission::Refuse { retry_after } => {
                self.send_refusal(now, source, reference, Some(retry_after));
                Err(DropReason::Overloaded)
            }
            Admission::Accept => {
                let (is_feed, is_address_proven) = (proof == Proof::Feed, proof == Proof::Address);
                let request = Request {
                    source,
                    reference,
                    transmission,
                    received_at: now,
                    is_feed,
                    is_address_proven,
                };
                let step = Step::ReadInitiation {
                    identity,
                    verifier: self.access.get_verifier(),
                    seed: generate_seed(&mut self.random),
                    message: initiation.message.to_vec(),
                };
                self.start_key_exchange(now, KeyExchange { request, step })
            }
        }
    }

    /// Returns the size of the table up to which viewers' initiations get a session.
    pub(super) fn get_inbound_capacity(&self) -> usize {
        self.limits.capacity - self.limits.capacity / RESERVE_DIVISOR
    }

    fn start_key_exchange(&mut self, now: Instant, job: KeyExchange<S>) -> Result<(), DropReason> {
        if !self.has_workers {
            return self.handle_key_exchange(now, job.run(now));
        }
        self.key_exchanges.push_back(job);
        Ok(())
    }

    /// Without `retry_after`, the budget assigns the time.
    fn send_refusal(
        &mut self,
        now: Instant,
        destination: Locator,
        reference: InitiationReference,
        retry_after: Option<Duration>,
    ) {
        let retry_after = retry_after.unwrap_or_else(|| self.budget.assign_retry_delay(now));
        self.counters.refused_count += 1;
        let busy = reference.encode_busy(retry_after, self.refusals.get_own_time(now));
        self.queue_reply(now, destination, busy);
    }

    fn find_cached_response(
        &self,
        source: Locator,
        reference: InitiationReference,
    ) -> Option<&[u8]> {
        let id = *self.table.ids_by_initiation.get(&(reference.mac1, source))?;
        let mut incoming = self.table[id].state.incoming.iter();
        let handshake = incoming.find(|own| own.reference == reference && own.source == source)?;
        Some(&handshake.response)
    }

    fn prepare_response(
        &mut self,
        now: Instant,
        request: Request,
        initiation: AuthenticInitiation<S>,
    ) -> Result<Step<S>, DropReason> {
        let AuthenticInitiation { responder, remote_key, remote, credential } = initiation;
        if remote.index != request.reference.sender_index || remote_key == self.local_key {
            return Err(DropReason::AuthenticationFailed);
        }
        if !self.access.can_decide(&remote_key) {
            // A refusal would tell a viewer with a valid token that it is unauthorized.
            return Err(DropReason::Unauthorized);
        }
        // A refusal is the only error that an earlier wire version can display.
        let is_accepted = request.transmission.is_some()
            && (self.inbound_policy == InboundPolicy::Accept || self.find(&remote_key).is_some());
        let authorization = self.access.authorize_key(now, &remote_key, credential);
        let Some(authorization) = authorization.filter(|_| is_accepted) else {
            let payload = vec![0; self.payload_bytes];
            return Ok(Step::WriteResponse { responder, payload, grant: None });
        };

        let contact = Contact { key: remote_key, locator: request.source };
        let (instance, capacity) = match self.shared_key == Some(remote_key) {
            true => (remote.incarnation, self.limits.capacity),
            false if request.is_address_proven && self.evict_session_for(contact) => {
                (0, self.limits.capacity)
            }
            false => {
                let reserved_count =
                    self.table.get_client_count(request.source) / HELD_COUNT_PER_FREE_SESSION;
                (0, self.get_inbound_capacity().saturating_sub(reserved_count))
            }
        };
        let Some(id) = self.find_or_insert_session(contact, instance, capacity) else {
            let retry_after = self.budget.assign_full_table_delay(now);
            self.send_refusal(now, request.source, request.reference, Some(retry_after));
            return Err(DropReason::Overloaded);
        };
        let state = &self.table[id].state;
        if state.is_replay(&remote) {
            return Err(DropReason::Replayed);
        }
        let local_incarnation = state.local_incarnation;
        let (local_index, payload) = self.create_payload(id, request.source);
        let grant = Grant { id, local_incarnation, local_index, remote, authorization };
        Ok(Step::WriteResponse { responder, payload, grant: Some(grant) })
    }

    fn send_response(
        &mut self,
        now: Instant,
        request: Request,
        (keys, message): (S::TransportKeys, Vec<u8>),
        grant: Option<Grant>,
    ) -> Result<(), DropReason> {
        let Request { source, reference, transmission, received_at, .. } = request;
        let response = reference.encode_response(&message, transmission);
        let Some(Grant { id, local_incarnation, local_index, remote, authorization }) = grant
        else {
            self.queue_reply(now, source, response);
            return Err(
                transmission.map_or(DropReason::VersionMismatch, |_| DropReason::Unauthorized)
            );
        };
        // The session may have changed while a worker wrote the response.
        let session = self.table.get(id).filter(|session| {
            session.state.local_incarnation == local_incarnation
                && session.state.phase != Phase::Terminated
                && !session.state.is_replay(&remote)
                && !session.has_index(local_index)
        });
        let state = &session.ok_or(DropReason::UnknownSession)?.state;
        let is_rekey = state.is_same_session(&remote);
        let timeout = if is_rekey { REKEY_CONFIRMATION_TIMEOUT } else { CONFIRMATION_TIMEOUT };
        let excess_count = (state.incoming.len() + 1).saturating_sub(MAX_INCOMING_COUNT);
        let epoch = Epoch::new(keys, local_index, remote.index);
        let handshake = IncomingHandshake {
            completed: CompletedHandshake { epoch, remote, authorization },
            reference,
            source,
            response: message,
            received_at,
            expires_at: now + timeout,
        };
        self.table.remove_oldest_incoming(id, excess_count);
        self.table.add_incoming(id, handshake);
        self.schedule_timer(id);
        self.queue_reply(now, source, response);
        Ok(())
    }

    /// Installs the incoming handshake at `position`, which a transport packet has confirmed, and
    /// discards the older ones.
    pub(super) fn confirm_incoming(&mut self, now: Instant, id: SessionId, position: usize) {
        let Some(handshake) = self.table.remove_oldest_incoming(id, position + 1) else { return };
        let remote = handshake.completed.remote;
        let session = &mut self.table[id];
        let state = &mut session.state;
        // After a simultaneous open, both sides send with the epoch that the greater key initiated.
        let is_superseded = state.is_same_session(&remote)
            && state.is_local_epoch
            && handshake.received_at
                <= state.installed_at + self.handshake_timeout.get_duration(now)
            && self.local_key > state.remote_key;
        if is_superseded {
            state.previous = Some(retain_epoch(now, handshake.completed.epoch));
            self.schedule_timer(id);
        } else {
            state.path_probe = None;
            session.set_locator(handshake.source);
            self.install_epoch(now, id, handshake.completed, false);
        }
        self.table[id].state.remote_sequence = remote.sequence;
    }
}
