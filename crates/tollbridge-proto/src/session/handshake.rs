//! Both sides of the handshake, and the installation of its keys.
//!
//! An initiation has no timestamp, so it may be a replay. It therefore changes nothing in an
//! existing session until a transport packet confirms the new keys.

use std::net::SocketAddr;

use rand_chacha::rand_core::RngCore;

use super::guard::{Admission, Guard};
use super::packet::{self, Control, Initiation, InitiationReference, Parameters, TRANSPORT_FLAG};
use super::sessions::generate_seed;
use super::table::{
    CompletedHandshake, Epoch, IncomingHandshake, OutgoingHandshake, Phase, PreviousEpoch,
};
use super::timers::{
    CONFIRMATION_TIMEOUT, HANDSHAKE_TIMEOUT, INITIATOR_REKEY_AGE, PREVIOUS_EPOCH_RETENTION,
    REKEY_CONFIRMATION_TIMEOUT, REKEY_JITTER, RESPONDER_REKEY_AGE, get_handshake_deadline,
};
use super::{
    CloseReason, Contact, DropReason, INITIATION_OVERHEAD_BYTES, InboundPolicy, Mac,
    RESPONSE_OVERHEAD_BYTES, SessionEvent, SessionId, Sessions,
};
use crate::{Duration, Instant, Suite};

/// Unconfirmed handshakes per remote key. A further one evicts the oldest.
const MAX_INCOMING_COUNT: usize = 4;
/// The inverse of the share of the table that only `connect` can use.
const RESERVE_DIVISOR: u16 = 16;

/// The initiator.
impl<S: Suite> Sessions<S> {
    /// Sends a new initiation. Returns `None` if the remote key is invalid.
    pub(super) fn start_handshake(&mut self, now: Instant, id: SessionId) -> Option<()> {
        self.table[id].state.local_sequence += 1;
        let (sender_index, payload) = self.create_payload(id, self.table[id].address);
        let remote_key = self.table[id].state.remote_key;
        let seed = generate_seed(&mut self.random);
        let mut message = vec![0; INITIATION_OVERHEAD_BYTES + payload.len()];
        let initiator =
            S::write_initiation(&self.identity, &remote_key, seed, &payload, &mut message)?;
        let prefix = packet::encode_initiation_prefix(sender_index, &message);
        let mac1 = self.guard.compute_mac1(&remote_key, &prefix);
        self.table[id].state.outgoing = Some(Box::new(OutgoingHandshake {
            initiator,
            reference: InitiationReference { sender_index, mac1 },
            prefix,
            cookie: None,
            started_at: now,
            is_retransmitted: true,
            deadline: get_handshake_deadline(now, now),
        }));
        self.send_initiation(id);
        Some(())
    }

    /// Sets whether the timer repeats the pending initiation of `id`. Either way, a response or a
    /// cookie is handled, and the handshake fails at the usual time.
    pub fn set_retransmission(&mut self, id: SessionId, is_retransmitted: bool) {
        if let Some(handshake) = self.table.get_mut(id).and_then(|s| s.state.outgoing.as_mut()) {
            handshake.is_retransmitted = is_retransmitted;
        }
    }

    /// Every transmission has the same Noise message, so the response to any of them is valid.
    pub(super) fn send_initiation(&mut self, id: SessionId) {
        let session = &self.table[id];
        let Some(handshake) = &session.state.outgoing else { return };
        let mac1 = handshake.reference.mac1;
        let mac2 = handshake.cookie.map(|cookie| Guard::<S>::compute_mac2(&cookie, &mac1));
        let datagram = [&handshake.prefix[..], &mac1, &mac2.unwrap_or_default()].concat();
        self.queue_transmit(session.address, datagram);
    }

    pub(super) fn handle_cookie(
        &mut self,
        reference: InitiationReference,
        cookie: Mac,
    ) -> Result<(), DropReason> {
        let (id, handshake) = self.find_outgoing(reference)?;
        // Only the first cookie causes a transmission, so that cookies cannot sustain a loop.
        if handshake.cookie.replace(cookie).is_none() {
            self.send_initiation(id);
        }
        Ok(())
    }

    pub(super) fn handle_response(
        &mut self,
        now: Instant,
        reference: InitiationReference,
        message: &[u8],
    ) -> Result<(), DropReason> {
        let mut payload = vec![0; self.payload_bytes];
        let (id, handshake) = self.find_outgoing(reference)?;
        let keys = S::read_response(&mut handshake.initiator, message, &mut payload)
            .ok_or(DropReason::AuthenticationFailed)?;
        let Some((remote, credential)) = Parameters::parse(&payload) else {
            self.terminate_session(SessionEvent::Unauthorized { id });
            return Ok(());
        };
        let state = &self.table[id].state;
        let is_rekey = state.phase == Phase::Established;
        let Some(token_expiry) = self.access.authorize_key::<S>(now, &state.remote_key, credential)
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
        self.install_epoch(now, id, CompletedHandshake { epoch, remote, token_expiry }, true);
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

/// The responder.
impl<S: Suite> Sessions<S> {
    pub(super) fn handle_initiation(
        &mut self,
        now: Instant,
        source: SocketAddr,
        initiation: &Initiation<'_>,
    ) -> Result<(), DropReason> {
        self.guard.verify_mac1(initiation)?;
        if self.inbound_policy == InboundPolicy::Ignore {
            return Err(DropReason::Overloaded);
        }
        let reply = match self.find_cached_response(source, initiation.reference) {
            Some(response) => response,
            None => match self.guard.admit_initiation(now, source, initiation)? {
                Admission::RequireCookie(cookie) => initiation.reference.encode_cookie(&cookie),
                Admission::Accept => self.create_response(now, source, initiation)?,
            },
        };
        self.queue_transmit(source, reply);
        Ok(())
    }

    fn find_cached_response(
        &self,
        source: SocketAddr,
        reference: InitiationReference,
    ) -> Option<Vec<u8>> {
        let id = *self.table.ids_by_initiation.get(&(reference.mac1, source))?;
        let mut incoming = self.table[id].state.incoming.iter();
        let handshake = incoming.find(|own| own.reference == reference && own.source == source)?;
        Some(handshake.response.clone())
    }

    fn create_response(
        &mut self,
        now: Instant,
        source: SocketAddr,
        initiation: &Initiation<'_>,
    ) -> Result<Vec<u8>, DropReason> {
        let reference = initiation.reference;
        let mut payload = vec![0; self.payload_bytes];
        let seed = generate_seed(&mut self.random);
        let (responder, remote_key) =
            S::read_initiation(&self.identity, seed, initiation.message, &mut payload)
                .ok_or_else(|| self.refuse_previous_version(now, source, initiation))?;
        let (remote, credential) = Parameters::parse(&payload)
            .filter(|(remote, _)| {
                remote.index == reference.sender_index && remote_key != self.local_key
            })
            .ok_or(DropReason::AuthenticationFailed)?;
        if !self.access.can_decide(&remote_key) {
            // A refusal would tell a viewer with a valid token that it is unauthorized.
            return Err(DropReason::Unauthorized);
        }
        let is_accepted =
            self.inbound_policy == InboundPolicy::Accept || self.find(&remote_key).is_some();
        let Some(token_expiry) =
            self.access.authorize_key::<S>(now, &remote_key, credential).filter(|_| is_accepted)
        else {
            let (_, refusal) = write_response::<S>(responder, reference, &vec![0; payload.len()])?;
            self.queue_transmit(source, refusal);
            return Err(DropReason::Unauthorized);
        };

        let contact = Contact { key: remote_key, address: source };
        let capacity = self.capacity - self.capacity / RESERVE_DIVISOR;
        let instance = if self.shared_key == Some(remote_key) { remote.incarnation } else { 0 };
        let id = self
            .find_or_insert_session(contact, instance, capacity)
            .ok_or(DropReason::Overloaded)?;
        let state = &self.table[id].state;
        let is_rekey = state.is_same_session(&remote);
        if is_rekey && remote.sequence <= state.remote_sequence {
            return Err(DropReason::Replayed);
        }
        let timeout = if is_rekey { REKEY_CONFIRMATION_TIMEOUT } else { CONFIRMATION_TIMEOUT };
        let excess_count = (state.incoming.len() + 1).saturating_sub(MAX_INCOMING_COUNT);
        let (local_index, local_payload) = self.create_payload(id, source);
        let (keys, response) = write_response::<S>(responder, reference, &local_payload)?;
        let epoch = Epoch::new(keys, local_index, remote.index);
        let handshake = IncomingHandshake {
            completed: CompletedHandshake { epoch, remote, token_expiry },
            reference,
            source,
            response: response.clone(),
            received_at: now,
            expires_at: now + timeout,
        };
        self.table.remove_oldest_incoming(id, excess_count);
        self.table.add_incoming(id, handshake);
        self.schedule_timer(id);
        Ok(response)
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
            && handshake.received_at <= state.installed_at + HANDSHAKE_TIMEOUT
            && self.local_key > state.remote_key;
        if is_superseded {
            state.previous = Some(retain_epoch(now, handshake.completed.epoch));
            self.schedule_timer(id);
        } else {
            session.address = handshake.source;
            state.path_probe = None;
            self.install_epoch(now, id, handshake.completed, false);
        }
        self.table[id].state.remote_sequence = remote.sequence;
    }
}

/// Both roles.
impl<S: Suite> Sessions<S> {
    /// Returns a new local index, and the handshake payload that announces it to `remote_address`.
    fn create_payload(&mut self, id: SessionId, remote_address: SocketAddr) -> (u32, Vec<u8>) {
        let session = &self.table[id];
        let index = loop {
            let index = TRANSPORT_FLAG | self.random.next_u32() << u16::BITS | u32::from(id.0);
            if !session.has_index(index) {
                break index;
            }
        };
        let parameters = Parameters {
            index,
            incarnation: session.state.local_incarnation,
            sequence: session.state.local_sequence,
            reset_token: self.guard.compute_reset_token(index, remote_address),
        };
        (index, parameters.encode(self.access.get_local_credential()))
    }

    /// Makes the epoch of `completed` the current one, and reports a new or replaced session.
    fn install_epoch(
        &mut self,
        now: Instant,
        id: SessionId,
        completed: CompletedHandshake<S>,
        is_local_epoch: bool,
    ) {
        let CompletedHandshake { epoch, remote, token_expiry } = completed;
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
            state.previous = None;
            state.remote_incarnation = remote.incarnation;
            state.remote_sequence = 0;
        }
        state.phase = Phase::Established;
        state.outgoing = None;
        state.token_expiry = token_expiry;
        state.installed_at = now;
        state.is_local_epoch = is_local_epoch;
        state.rekey_at = now + rekey_age + jitter;
        self.table.set_reset_token(id, remote.reset_token);
        self.schedule_timer(id);
    }
}

pub(super) fn write_response<S: Suite>(
    responder: S::Responder,
    reference: InitiationReference,
    payload: &[u8],
) -> Result<(S::TransportKeys, Vec<u8>), DropReason> {
    let mut message = vec![0; RESPONSE_OVERHEAD_BYTES + payload.len()];
    let keys = S::write_response(responder, payload, &mut message)
        .ok_or(DropReason::AuthenticationFailed)?;
    Ok((keys, reference.encode_response(&message)))
}

fn retain_epoch<S: Suite>(now: Instant, epoch: Epoch<S>) -> Box<PreviousEpoch<S>> {
    Box::new(PreviousEpoch { epoch, next_check_at: now + PREVIOUS_EPOCH_RETENTION })
}
