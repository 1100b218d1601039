//! Binds a session to a connection that already encrypts and authenticates, so that its data needs
//! no second header and tag.
//!
//! Each end sends, inside the session, a MAC of the two certificates that it sees on the connection.
//! They match only if no third party terminates the connection. `docs/sessions.md` has the argument.

use super::packet::{BOUND_TYPE, Control, UNBOUND_TYPE};
use super::{DropReason, HEADER_BYTES, OVERHEAD_BYTES, SessionId, Sessions};
use crate::transport::Fingerprints;
use crate::{Duration, Instant, Locator, Suite};

/// The interval after the first offer. Each further one doubles it.
const MIN_OFFER_INTERVAL: Duration = Duration::from_millis(250);
const MAX_OFFER_INTERVAL: Duration = Duration::from_secs(32);
/// The least time between two answers to the bound packets of a connection without a session.
const UNBOUND_INTERVAL: Duration = Duration::from_millis(100);

/// How far a session has verified the connection to its locator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Binding {
    /// The remote end has not accepted an offer. The next one follows data from `offer_at` on.
    Pending { is_verified: bool, offer_at: Instant, interval: Duration },
    /// Both ends have verified the connection, and this one sends bound packets.
    Complete,
}

/// A connection whose certificates are known.
pub(super) struct SecureConnection {
    fingerprints: Fingerprints,
    /// The last session that has verified it. That may since have ended or moved.
    id: Option<SessionId>,
    next_unbound_at: Instant,
}

impl Binding {
    pub const NONE: Self =
        Self::Pending { is_verified: false, offer_at: Instant::ZERO, interval: MIN_OFFER_INTERVAL };

    fn is_verified(self) -> bool {
        matches!(self, Self::Complete | Self::Pending { is_verified: true, .. })
    }
}

impl<S: Suite> Sessions<S> {
    /// Sets the certificates of the connection to `locator`, or `None` once it has closed. Equal
    /// certificates are ignored, because every native node has the same, public one.
    pub fn set_fingerprints(&mut self, locator: Locator, fingerprints: Option<Fingerprints>) {
        let fingerprints = fingerprints.filter(|own| own.local != own.remote);
        if self.secure_connections.get(&locator).map(|own| own.fingerprints) == fingerprints {
            return;
        }
        self.unbind_session(locator);
        if self.secure_connections.remove(&locator).is_some() {
            // A queued offer names the old certificates, and must not reach the next connection.
            self.drop_transmits(locator);
        }
        if let Some(fingerprints) = fingerprints {
            let connection =
                SecureConnection { fingerprints, id: None, next_unbound_at: Instant::ZERO };
            self.secure_connections.insert(locator, connection);
        }
    }

    /// Returns the bytes that [`seal`](Self::seal) leaves around the next plaintext for `id`.
    #[inline]
    pub fn get_overhead_bytes(&self, id: SessionId) -> usize {
        match self.table.get(id).map(|session| session.binding) {
            Some(Binding::Complete) => size_of_val(&BOUND_TYPE),
            _ => OVERHEAD_BYTES,
        }
    }

    /// Returns the established session that has verified the connection to `locator`.
    pub(super) fn find_bound_session(&self, locator: Locator) -> Option<SessionId> {
        let id = self.secure_connections.get(&locator)?.id?;
        let session = self.table.get(id)?;
        (session.current.is_some() && session.locator == locator && session.binding.is_verified())
            .then_some(id)
    }

    /// Returns the session of a bound packet. Without one, it tells `source` to seal its packets,
    /// which then get a reset or validate a new address.
    pub(super) fn handle_bound_packet(
        &mut self,
        now: Instant,
        source: Locator,
    ) -> Result<SessionId, DropReason> {
        if let Some(id) = self.find_bound_session(source) {
            return Ok(id);
        }
        let connection = self.secure_connections.get_mut(&source);
        if let Some(connection) = connection.filter(|own| now >= own.next_unbound_at) {
            connection.next_unbound_at = now + UNBOUND_INTERVAL;
            self.queue_reply(now, source, vec![UNBOUND_TYPE]);
        }
        Err(DropReason::UnknownSession)
    }

    /// Makes the session that has verified the connection to `locator` seal and offer again.
    pub(super) fn unbind_session(&mut self, locator: Locator) {
        if let Some(id) = self.find_bound_session(locator) {
            self.table[id].binding = Binding::NONE;
        }
    }

    /// Queues an offer for `id`, which has just sealed data, if one is due.
    pub(super) fn offer_binding(&mut self, now: Instant, id: SessionId) {
        let Binding::Pending { is_verified, offer_at, interval } = self.table[id].binding else {
            return;
        };
        if now >= offer_at
            && let Some([local_proof, _]) = self.compute_proofs(id)
        {
            let (offer_at, interval) = (now + interval, (interval * 2).min(MAX_OFFER_INTERVAL));
            self.table[id].binding = Binding::Pending { is_verified, offer_at, interval };
            self.send_control(id, Control::BindingOffer(local_proof));
        }
    }

    /// Handles the `proof` of an offer, or else of the acceptance of this end's offer.
    pub(super) fn handle_binding_proof(
        &mut self,
        id: SessionId,
        source: Locator,
        proof: u64,
        is_offer: bool,
    ) {
        let Some([local_proof, remote_proof]) = self.compute_proofs(id) else { return };
        if proof != remote_proof || source != self.table[id].locator {
            return;
        }
        if self.find_bound_session(source) != Some(id) {
            self.unbind_session(source);
            self.secure_connections.entry(source).and_modify(|own| own.id = Some(id));
        }
        match &mut self.table[id].binding {
            Binding::Pending { is_verified, .. } if is_offer => *is_verified = true,
            binding => *binding = Binding::Complete,
        }
        if is_offer {
            self.send_control(id, Control::BindingAcceptance(local_proof));
        }
    }

    /// Returns this end's proof and the remote end's, if the connection of `id` has certificates.
    /// Only the two ends know the key, so nobody can search for certificates whose proofs collide.
    fn compute_proofs(&self, id: SessionId) -> Option<[u64; 2]> {
        let session = &self.table[id];
        let Fingerprints { local, remote } =
            self.secure_connections.get(&session.locator)?.fingerprints;
        let local_end = (session.state.local_incarnation, local);
        let remote_end = (session.state.remote_incarnation, remote);
        Some([(local_end, remote_end), (remote_end, local_end)].map(|(sender, receiver)| {
            let key = u128::from(sender.0) << u64::BITS | u128::from(receiver.0);
            let mac = S::compute_mac(&key.to_be_bytes(), &[b"binding", &sender.1, &receiver.1]);
            (u128::from_be_bytes(mac) >> u64::BITS) as u64
        }))
    }
}

/// Replaces the room for a header at `start` by the type of a bound packet.
pub(super) fn encode_bound_packet(buffer: &mut Vec<u8>, start: usize) {
    buffer.drain(start + 1..start + HEADER_BYTES);
    buffer[start] = BOUND_TYPE;
}
