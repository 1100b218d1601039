//! Transport packets: the caller's data, control messages, address changes and stateless resets.

use std::mem::replace;

use rand_chacha::rand_core::RngCore;

use super::binding::{Binding, encode_bound_packet};
use super::packet::{self, CONTROL_FLAG, CONTROL_PACKET_BYTES, Control, Header, Transport};
use super::table::{Epoch, PathProbe};
use super::timers::PREVIOUS_EPOCH_RETENTION;
use super::{
    CloseReason, DropReason, HEADER_BYTES, OVERHEAD_BYTES, SessionCrypto, SessionEvent, SessionId,
    Sessions,
};
use crate::{Duration, Instant, Locator, Suite};

/// Least time between two challenges to one address. Each is caused by a packet from that address.
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(100);

impl<S: Suite> Sessions<S> {
    /// Encrypts `buffer[start + HEADER_BYTES..]` in place, writes the header at `start`, appends
    /// the tag, and returns the destination. If the session is bound to its connection, it only
    /// replaces the room for the header by one byte.
    ///
    /// If `id` is not established, it truncates `buffer` to `start` and returns `None`.
    ///
    /// # Panics
    /// If `buffer` is shorter than `start + HEADER_BYTES`.
    #[inline]
    pub fn seal(
        &mut self,
        now: Instant,
        id: SessionId,
        buffer: &mut Vec<u8>,
        start: usize,
    ) -> Option<Locator> {
        let destination = self.table.get_mut(id).and_then(|session| {
            let epoch = session.current.as_mut()?;
            match session.binding {
                Binding::Complete => encode_bound_packet(buffer, start),
                Binding::Pending { .. } => epoch.seal_packet(buffer, start, false)?,
            }
            Some(session.locator)
        });
        match destination {
            Some(locator) if locator.needs_signalling() => self.offer_binding(now, id),
            Some(_) => {}
            None => buffer.truncate(start),
        }
        destination
    }

    /// Returns the session whose challenge the last datagram was, unless it repeats the previous one.
    /// A neighbour sends one to validate a new address of this peer.
    pub fn take_challenger(&mut self) -> Option<SessionId> {
        self.challenger.take()
    }

    pub(super) fn send_control(&mut self, id: SessionId, control: Control) {
        self.send_control_to(id, self.table[id].locator, control);
    }

    pub(super) fn send_control_to(
        &mut self,
        id: SessionId,
        destination: Locator,
        control: Control,
    ) {
        let mut datagram = Vec::with_capacity(CONTROL_PACKET_BYTES);
        datagram.resize(HEADER_BYTES, 0);
        datagram.extend_from_slice(&control.encode());
        let epoch = self.table[id].current.as_mut();
        if epoch.and_then(|epoch| epoch.seal_packet(&mut datagram, 0, true)).is_some() {
            self.queue_transmit(destination, datagram);
        }
    }

    #[inline]
    pub(super) fn handle_transport<'a>(
        &mut self,
        now: Instant,
        source: Locator,
        mut packet: Transport<'a>,
    ) -> Result<Option<(SessionId, &'a [u8])>, DropReason> {
        let receiver_index = packet.header.receiver_index;
        let id = SessionId::from_receiver_index(receiver_index);
        let current = self.table.get_mut(id).and_then(|session| session.current.as_mut());
        let is_newest = match current {
            Some(epoch) if epoch.local_index == receiver_index => epoch.open_packet(&mut packet)?,
            _ => self.open_with_other_epoch(now, source, &mut packet)?,
        };
        if packet.header.is_control {
            let control = Control::parse(packet.body).ok_or(DropReason::Malformed)?;
            self.handle_control(now, source, receiver_index, control);
            if matches!(control, Control::AlternateClaim(_) | Control::AlternateChallenge(_)) {
                return Ok(None);
            }
        }
        // A reordered packet from the old address must not start a change back to it.
        if is_newest && source != self.table[id].locator {
            self.probe_path(now, id, source, OVERHEAD_BYTES + packet.body.len());
        }
        Ok((!packet.header.is_control).then_some((id, &*packet.body)))
    }

    /// Opens a packet of the previous epoch or of an unconfirmed one, or else sends a reset.
    #[cold]
    fn open_with_other_epoch(
        &mut self,
        now: Instant,
        source: Locator,
        packet: &mut Transport<'_>,
    ) -> Result<bool, DropReason> {
        let receiver_index = packet.header.receiver_index;
        let id = SessionId::from_receiver_index(receiver_index);
        let session = self.table.get_mut(id).filter(|session| session.has_index(receiver_index));
        let Some(session) = session else {
            let token = self.guard.compute_reset_token(receiver_index, source);
            if self.guard.admit_reset(now, token) {
                self.queue_reply(now, source, packet::encode_reset(token));
            }
            return Err(DropReason::UnknownSession);
        };
        if let Some(previous) = &mut session.state.previous
            && previous.epoch.local_index == receiver_index
        {
            return previous.epoch.open_packet(packet);
        }
        // In the remaining case, an outgoing handshake has the index. Its reset token is about to
        // become valid, so it must not be sent.
        let (position, handshake) = (session.state.incoming.iter_mut().enumerate())
            .find(|(_, handshake)| handshake.completed.epoch.local_index == receiver_index)
            .ok_or(DropReason::UnknownSession)?;
        if now >= self.access.get_deadline(handshake.completed.authorization.expiry) {
            return Err(DropReason::Unauthorized);
        }
        let is_newest = handshake.completed.epoch.open_packet(packet)?;
        self.confirm_incoming(now, id, position);
        Ok(is_newest)
    }

    #[cold]
    fn handle_control(
        &mut self,
        now: Instant,
        source: Locator,
        receiver_index: u32,
        control: Control,
    ) {
        let id = SessionId::from_receiver_index(receiver_index);
        let session = &mut self.table[id];
        let Some(current_index) = session.current.as_ref().map(|epoch| epoch.local_index) else {
            return;
        };
        let is_current_epoch = receiver_index == current_index;
        match control {
            Control::EchoRequest(value) => {
                // The value 0 only confirms new keys.
                if value != 0 && replace(&mut session.state.answered_challenge, value) != value {
                    self.challenger = Some(id);
                }
                self.send_control(id, Control::EchoReply(value));
            }
            Control::EchoReply(value) => {
                let state = &mut session.state;
                if is_current_epoch && now >= state.installed_at + PREVIOUS_EPOCH_RETENTION {
                    state.previous = None;
                }
                state.pending_challenge.take_if(|challenge| *challenge == value);
                let probe =
                    state.path_probe.take_if(|own| own.locator == source && own.challenge == value);
                if probe.is_some() {
                    session.set_locator(source);
                    session.state.event_count += 1;
                    self.events.push_back(SessionEvent::Moved { id });
                    let token = self.guard.compute_reset_token(current_index, source);
                    self.send_control(id, Control::ResetToken(token));
                }
                self.schedule_timer(id);
            }
            Control::ResetToken(token) if is_current_epoch => self.table.set_reset_token(id, token),
            Control::ResetToken(_) => {}
            Control::AlternateClaim(value) => self.handle_alternate_claim(now, id, source, value),
            Control::AlternateChallenge(value) => self.answer_alternate_challenge(id, value),
            Control::BindingOffer(proof) => self.handle_binding_proof(id, source, proof, true),
            Control::BindingAcceptance(proof) => {
                self.handle_binding_proof(id, source, proof, false)
            }
        }
    }

    /// Challenges `source`, once it has sent at least as many bytes as the challenge has.
    #[cold]
    fn probe_path(&mut self, now: Instant, id: SessionId, source: Locator, byte_count: usize) {
        let path_probe = &mut self.table[id].state.path_probe;
        path_probe.take_if(|probe| probe.locator != source);
        let probe = path_probe.get_or_insert_with(|| {
            let challenge = self.random.next_u64();
            Box::new(PathProbe {
                locator: source,
                challenge,
                credit_bytes: 0,
                next_challenge_at: now,
            })
        });
        probe.credit_bytes = probe.credit_bytes.saturating_add(byte_count);
        if now >= probe.next_challenge_at && probe.credit_bytes >= CONTROL_PACKET_BYTES {
            probe.credit_bytes -= CONTROL_PACKET_BYTES;
            probe.next_challenge_at = now + CHALLENGE_INTERVAL;
            let challenge = Control::EchoRequest(probe.challenge);
            self.send_control_to(id, source, challenge);
        }
    }

    pub(super) fn handle_reset(&mut self, source: Locator, token: u64) -> Result<(), DropReason> {
        let id = *self.table.ids_by_reset_token.get(&token).ok_or(DropReason::UnknownSession)?;
        // A second process with the remote key answers a challenge with a valid reset.
        if self.has_pending_challenge(id) && source != self.table[id].locator {
            return Err(DropReason::UnknownSession);
        }
        self.terminate_session(SessionEvent::Closed { id, reason: CloseReason::Reset });
        Ok(())
    }
}

impl<S: SessionCrypto> Epoch<S> {
    /// Returns `None` once the counter is exhausted, which needs 12 million packets a second for
    /// the whole life of the keys.
    #[inline]
    fn seal_packet(&mut self, buffer: &mut Vec<u8>, start: usize, is_control: bool) -> Option<()> {
        let counter = self.send_counter;
        if counter == CONTROL_FLAG {
            return None;
        }
        self.send_counter += 1;
        let header = Header { receiver_index: self.remote_index, counter, is_control }.encode();
        let (header_bytes, body) = buffer[start..].split_at_mut(HEADER_BYTES);
        header_bytes.copy_from_slice(&header);
        let tag = S::seal_packet(&self.keys, header, body);
        buffer.extend_from_slice(&tag);
        Some(())
    }

    /// Decrypts `packet` in place, and returns whether its counter is the highest so far.
    #[inline]
    fn open_packet(&mut self, packet: &mut Transport<'_>) -> Result<bool, DropReason> {
        if !self.window.is_fresh(packet.header.counter) {
            return Err(DropReason::Replayed);
        }
        if !S::open_packet(&self.keys, packet.header.encode(), packet.body, packet.tag) {
            return Err(DropReason::AuthenticationFailed);
        }
        Ok(self.window.record_counter(packet.header.counter))
    }
}
