//! The initiator's side of the handshake, and the installation of either side's keys.

use rand_chacha::rand_core::RngCore;

use super::binding::Binding;
use super::guard::Guard;
use super::packet::{self, Control, InitiationReference, Parameters, TRANSPORT_FLAG};
use super::sessions::generate_seed;
use super::table::{
    CompletedHandshake, Epoch, ID_BIT_COUNT, OutgoingHandshake, Phase, PreviousEpoch,
};
use super::timers::{
    INITIATOR_REKEY_AGE, PREVIOUS_EPOCH_RETENTION, REKEY_JITTER, RESPONDER_REKEY_AGE,
    find_retransmit_time,
};
use super::{
    CloseReason, Contact, DropReason, FeedTime, INITIATION_OVERHEAD_BYTES, Mac, SessionEvent,
    SessionId, Sessions,
};
use crate::{Duration, Instant, Locator, Suite};

/// The initiator.
impl<S: Suite> Sessions<S> {
    /// Sends a new initiation. Returns `None` if the remote key is invalid.
    pub(super) fn start_handshake(
        &mut self,
        now: Instant,
        id: SessionId,
        setup_time: Duration,
    ) -> Option<()> {
        self.table[id].state.local_sequence += 1;
        self.table[id].state.is_token_outdated = false;
        let (sender_index, payload) = self.create_payload(id, self.table[id].locator);
        let remote_key = self.table[id].state.remote_key;
        let seed = generate_seed(&mut self.random);
        let mut message = vec![0; INITIATION_OVERHEAD_BYTES + payload.len()];
        let initiator =
            S::write_initiation(&self.identity, &remote_key, seed, &payload, &mut message)?;
        let prefix = packet::encode_initiation_prefix(sender_index, &message);
        let mac1 = self.guard.compute_mac1(&remote_key, &prefix);
        let contact = Contact { key: remote_key, locator: self.table[id].locator };
        let cookie = (self.guard.compute_feed_cookie(&remote_key))
            .or_else(|| self.prober.find_cookie(now, contact));
        let started_at = now + setup_time;
        let expires_at = started_at + self.handshake_timeout.get_duration(now);
        self.table[id].state.outgoing = Some(Box::new(OutgoingHandshake {
            initiator,
            reference: InitiationReference { sender_index, mac1 },
            prefix,
            cookie,
            has_received_cookie: false,
            transmission_times: Vec::new(),
            started_at,
            expires_at,
            is_retransmitted: true,
            deadline: find_retransmit_time(started_at, now).unwrap_or(expires_at),
        }));
        self.send_initiation(now, id);
        Some(())
    }

    /// Sets whether the timer repeats the pending initiation of `id`. Either way, a response or a
    /// cookie is handled, and the handshake fails at the usual time.
    pub fn set_retransmission(&mut self, id: SessionId, is_retransmitted: bool) {
        if let Some(handshake) = self.table.get_mut(id).and_then(|s| s.state.outgoing.as_mut()) {
            handshake.is_retransmitted = is_retransmitted;
        }
    }

    /// Returns the round trip that the handshake of `id` measured, if the local peer initiated it.
    /// A response names the transmission that it answers, so retransmissions do not lengthen it.
    pub fn get_handshake_round_trip(&self, id: SessionId) -> Option<Duration> {
        self.table.get(id)?.state.round_trip
    }

    /// Every transmission has the same Noise message, so the response to any of them is valid.
    pub(super) fn send_initiation(&mut self, now: Instant, id: SessionId) {
        let session = &mut self.table[id];
        let Some(handshake) = &mut session.state.outgoing else { return };
        let mac1 = handshake.reference.mac1;
        let mac2 = handshake.cookie.map(|cookie| Guard::<S>::compute_mac2(&cookie, &mac1));
        let transmission = [handshake.transmission_times.len() as u8];
        handshake.transmission_times.push(now);
        let datagram =
            [&handshake.prefix[..], &mac1, &mac2.unwrap_or_default(), &transmission].concat();
        let destination = session.locator;
        self.queue_transmit(destination, datagram);
    }

    pub(super) fn handle_cookie(
        &mut self,
        now: Instant,
        reference: InitiationReference,
        cookie: Mac,
    ) -> Result<(), DropReason> {
        let (id, handshake) = self.find_outgoing(reference)?;
        handshake.cookie = Some(cookie);
        // Only the first cookie causes a transmission, so that cookies cannot sustain a loop.
        if !std::mem::replace(&mut handshake.has_received_cookie, true) {
            self.send_initiation(now, id);
        }
        Ok(())
    }

    /// Ends a first handshake. A rekey has its own retries, and in a simultaneous open the other
    /// handshake may still complete.
    pub(super) fn handle_busy(
        &mut self,
        now: Instant,
        reference: InitiationReference,
        retry_after: Duration,
        feed_time: Option<FeedTime>,
    ) -> Result<(), DropReason> {
        let (id, handshake) = self.find_outgoing(reference)?;
        handshake.is_retransmitted = false;
        let state = &self.table[id].state;
        if state.phase == Phase::Connecting && state.incoming.is_empty() {
            let key = state.remote_key;
            let retry_after = self.record_refusal(now, &key, retry_after, feed_time);
            self.terminate_session(SessionEvent::Busy { id, retry_after });
        }
        Ok(())
    }

    pub(super) fn handle_response(
        &mut self,
        now: Instant,
        reference: InitiationReference,
        (message, transmission): (&[u8], u8),
    ) -> Result<(), DropReason> {
        self.handshake_timeout.record_late_response(now, reference);
        let mut payload = vec![0; self.payload_bytes];
        let (id, handshake) = self.find_outgoing(reference)?;
        let sent_at = handshake.transmission_times.get(usize::from(transmission));
        let sent_at = *sent_at.ok_or(DropReason::Malformed)?;
        // An earlier transmission may have waited for the transport to open.
        let round_trip = (sent_at >= handshake.started_at).then(|| now - sent_at);
        let keys = S::read_response(&mut handshake.initiator, message, &mut payload)
            .ok_or(DropReason::AuthenticationFailed)?;
        let Some((remote, credential)) = Parameters::parse(&payload) else {
            self.terminate_session(SessionEvent::Unauthorized { id });
            return Ok(());
        };
        let state = &self.table[id].state;
        let is_rekey = state.phase == Phase::Established;
        let credential =
            self.access.get_verifier().verify_credential::<S>(&state.remote_key, credential);
        let Some(authorization) = self.access.authorize_key(now, &state.remote_key, credential)
        else {
            self.terminate_session(if is_rekey {
                SessionEvent::Closed { id, reason: CloseReason::TokenExpired }
            } else {
                SessionEvent::ConnectFailed { id }
            });
            return Err(DropReason::Unauthorized);
        };
        self.table.remove_incoming(id, |incoming| {
            incoming.completed.remote.incarnation != remote.incarnation
        });
        let epoch = Epoch::new(keys, reference.sender_index, remote.index);
        self.install_epoch(now, id, CompletedHandshake { epoch, remote, authorization }, true);
        self.table[id].state.round_trip = round_trip;
        if round_trip.is_some() {
            self.handshake_timeout.record_answer(now, sent_at);
        }
        if is_rekey {
            // The caller sees no rekey, so it may send nothing that confirms the keys.
            self.send_control(id, Control::EchoReply(0));
        }
        Ok(())
    }

    fn find_outgoing(
        &mut self,
        reference: InitiationReference,
    ) -> Result<(SessionId, &mut OutgoingHandshake<S>), DropReason> {
        let id = SessionId::from_receiver_index(reference.sender_index);
        let outgoing = self.table.get_mut(id).and_then(|session| session.state.outgoing.as_mut());
        match outgoing {
            Some(handshake) if handshake.reference == reference => Ok((id, handshake)),
            _ => Err(DropReason::UnknownSession),
        }
    }
}

/// Both roles.
impl<S: Suite> Sessions<S> {
    /// Returns a new local index, and the handshake payload that announces it to `remote_locator`.
    pub(super) fn create_payload(
        &mut self,
        id: SessionId,
        remote_locator: Locator,
    ) -> (u32, Vec<u8>) {
        let session = &self.table[id];
        let index = loop {
            let index = TRANSPORT_FLAG | self.random.next_u32() << ID_BIT_COUNT | id.0;
            if !session.has_index(index) {
                break index;
            }
        };
        let parameters = Parameters {
            index,
            incarnation: session.state.local_incarnation,
            sequence: session.state.local_sequence,
            reset_token: self.guard.compute_reset_token(index, remote_locator),
        };
        (index, parameters.encode(self.access.get_local_credential()))
    }

    /// Makes the epoch of `completed` the current one, and reports a new or replaced session.
    pub(super) fn install_epoch(
        &mut self,
        now: Instant,
        id: SessionId,
        completed: CompletedHandshake<S>,
        is_local_epoch: bool,
    ) {
        let CompletedHandshake { epoch, remote, authorization } = completed;
        let jitter = Duration::from_micros(self.random.next_u64() % REKEY_JITTER.as_micros());
        let rekey_age = if is_local_epoch { INITIATOR_REKEY_AGE } else { RESPONDER_REKEY_AGE };
        let session = &mut self.table[id];
        let old_epoch = session.current.replace(epoch);
        let state = &mut session.state;
        if state.is_same_session(&remote) {
            state.previous = old_epoch.map(|epoch| retain_epoch(now, epoch));
        } else {
            let event = match state.phase {
                Phase::Established => SessionEvent::Replaced { id },
                phase => SessionEvent::Established { id, is_initiator: phase == Phase::Connecting },
            };
            self.events.push_back(event);
            state.event_count += 1;
            (state.previous, state.alternate_locator) = (None, None);
            state.remote_incarnation = remote.incarnation;
            state.remote_sequence = 0;
            session.binding = Binding::NONE;
        }
        state.phase = Phase::Established;
        state.outgoing = None;
        state.round_trip = None;
        state.authorization = authorization;
        state.installed_at = now;
        state.is_local_epoch = is_local_epoch;
        state.rekey_at = if state.is_token_outdated { now } else { now + rekey_age + jitter };
        self.table.set_reset_token(id, remote.reset_token);
        self.schedule_timer(id);
    }
}

pub(super) fn retain_epoch<S: Suite>(now: Instant, epoch: Epoch<S>) -> Box<PreviousEpoch<S>> {
    Box::new(PreviousEpoch { epoch, next_check_at: now + PREVIOUS_EPOCH_RETENTION })
}
