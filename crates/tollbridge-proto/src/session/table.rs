//! The state of each session, and the table that holds it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::ops::{Index, IndexMut};

use super::access::Authorization;
use super::binding::Binding;
use super::packet::{InitiationReference, Parameters};
use super::replay::ReplayWindow;
use super::{Contact, Mac, PublicKey, SessionCrypto};
use crate::transport::get_client_network;
use crate::{Duration, Instant, Locator};

/// The low bits of a receiver index, which hold the [`SessionId`].
pub(super) const ID_BIT_COUNT: u32 = 19;

/// Identifies a session until the caller closes it. A rekey does not change it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub(super) u32);

impl SessionId {
    /// Returns a dense index: it is below the peak number of simultaneous sessions.
    pub const fn get_index(self) -> usize {
        self.0 as usize
    }

    #[cfg(test)]
    pub(crate) const MAX: Self = Self((1 << ID_BIT_COUNT) - 1);

    #[cfg(test)]
    pub(crate) const fn from_index(index: u16) -> Self {
        Self(index as u32)
    }

    /// Returns the session that a receiver index addresses.
    pub(super) const fn from_receiver_index(receiver_index: u32) -> Self {
        Self(receiver_index % (1 << ID_BIT_COUNT))
    }
}

/// The fields that each packet reads. The rest is boxed to keep the table dense in the cache.
pub(super) struct Session<S: SessionCrypto> {
    /// Present exactly in [`Phase::Established`].
    pub current: Option<Epoch<S>>,
    /// The destination of all packets except path challenges.
    pub locator: Locator,
    /// It holds only for `locator`.
    pub binding: Binding,
    pub state: Box<SessionState<S>>,
}

/// The life cycle of a session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// The remote peer has initiated but not confirmed. The caller does not know the session.
    Accepting,
    /// The caller waits for the result of `connect`.
    Connecting,
    Established,
    /// The session has ended, and the caller has not closed it yet.
    Terminated,
}

/// The fields that only handshakes, timers and address changes use.
pub(super) struct SessionState<S: SessionCrypto> {
    pub phase: Phase,
    pub remote_key: PublicKey,
    /// Tells apart the holders of a shared key: their incarnation. A detached session has the local
    /// incarnation, and any other 0.
    pub instance: u64,
    /// The client network of the first address, which the session counts toward.
    client: IpAddr,
    /// The value of an unanswered challenge to another address of the remote key.
    pub pending_challenge: Option<u64>,
    /// The value of the last challenge that was answered, or else 0.
    pub answered_challenge: u64,
    /// The destination of a claim to an alternate address that waits for its challenge.
    pub alternate_destination: Option<Locator>,
    /// The remote peer's address of the other family, and when it was last proved.
    pub alternate_locator: Option<(Locator, Instant)>,
    pub local_incarnation: u64,
    pub local_sequence: u32,
    pub remote_incarnation: u64,
    /// The sequence of the last confirmed initiation from `remote_incarnation`.
    pub remote_sequence: u32,
    pub remote_reset_token: u64,
    pub authorization: Authorization,
    /// When the current epoch was installed.
    pub installed_at: Instant,
    /// Whether the local peer initiated the current epoch.
    pub is_local_epoch: bool,
    /// The round trip of the last handshake, if the local peer initiated it.
    pub round_trip: Option<Duration>,
    pub rekey_at: Instant,
    /// Whether a handshake that is under way may have presented the previous local token.
    pub is_token_outdated: bool,
    /// The deadline under which the session is in the timer queue.
    pub scheduled_at: Instant,
    /// The session's events that the caller has not polled.
    pub event_count: u32,
    pub outgoing: Option<Box<OutgoingHandshake<S>>>,
    /// In order of arrival.
    pub incoming: Vec<IncomingHandshake<S>>,
    pub previous: Option<Box<PreviousEpoch<S>>>,
    pub path_probe: Option<Box<PathProbe>>,
}

/// The keys and counters that one handshake yields.
pub(super) struct Epoch<S: SessionCrypto> {
    pub keys: S::TransportKeys,
    pub local_index: u32,
    pub remote_index: u32,
    pub send_counter: u32,
    pub window: ReplayWindow,
}

/// A completed handshake with an authorized peer.
pub(super) struct CompletedHandshake<S: SessionCrypto> {
    pub epoch: Epoch<S>,
    pub remote: Parameters,
    pub authorization: Authorization,
}

/// An initiation that waits for its response.
pub(super) struct OutgoingHandshake<S: SessionCrypto> {
    pub initiator: S::Initiator,
    pub reference: InitiationReference,
    /// The datagram without `mac1` and `mac2`.
    pub prefix: Vec<u8>,
    pub cookie: Option<Mac>,
    /// Whether the responder has demanded a cookie.
    pub has_received_cookie: bool,
    /// When each transmission was sent. A response names one by its index.
    pub transmission_times: Vec<Instant>,
    pub started_at: Instant,
    /// The time of the failure.
    pub expires_at: Instant,
    pub is_retransmitted: bool,
    /// The time of the next retransmission, or of the failure.
    pub deadline: Instant,
}

/// A response that waits for the first transport packet, which confirms the keys and the address.
pub(super) struct IncomingHandshake<S: SessionCrypto> {
    pub completed: CompletedHandshake<S>,
    pub reference: InitiationReference,
    pub source: Locator,
    /// The Noise message, which is sent again when the initiation is retransmitted.
    pub response: Vec<u8>,
    pub received_at: Instant,
    pub expires_at: Instant,
}

/// An epoch that only receives, until the remote peer is known to send with the current one.
pub(super) struct PreviousEpoch<S: SessionCrypto> {
    pub epoch: Epoch<S>,
    pub next_check_at: Instant,
}

/// The validation of a new remote address.
pub(super) struct PathProbe {
    pub locator: Locator,
    pub challenge: u64,
    /// Bytes received from `locator` less bytes sent to it.
    pub credit_bytes: usize,
    pub next_challenge_at: Instant,
}

impl<S: SessionCrypto> Epoch<S> {
    pub fn new(keys: S::TransportKeys, local_index: u32, remote_index: u32) -> Self {
        Self { keys, local_index, remote_index, send_counter: 0, window: ReplayWindow::default() }
    }
}

impl<S: SessionCrypto> SessionState<S> {
    /// Returns whether a handshake with `remote` continues the established session.
    pub fn is_same_session(&self, remote: &Parameters) -> bool {
        self.phase == Phase::Established && self.remote_incarnation == remote.incarnation
    }

    /// Returns whether an initiation with `remote` is no newer than the last confirmed one.
    pub fn is_replay(&self, remote: &Parameters) -> bool {
        self.is_same_session(remote) && remote.sequence <= self.remote_sequence
    }
}

impl<S: SessionCrypto> Session<S> {
    pub fn new(contact: Contact, instance: u64, local_incarnation: u64) -> Self {
        let state = SessionState {
            phase: Phase::Accepting,
            remote_key: contact.key,
            instance,
            client: get_client_network(contact.locator.get_address().ip()),
            pending_challenge: None,
            answered_challenge: 0,
            alternate_destination: None,
            alternate_locator: None,
            local_incarnation,
            local_sequence: 0,
            remote_incarnation: 0,
            remote_sequence: 0,
            remote_reset_token: 0,
            authorization: Authorization::EXEMPT,
            installed_at: Instant::ZERO,
            is_local_epoch: false,
            round_trip: None,
            rekey_at: Instant::NEVER,
            is_token_outdated: false,
            scheduled_at: Instant::NEVER,
            event_count: 0,
            outgoing: None,
            incoming: Vec::new(),
            previous: None,
            path_probe: None,
        };
        Self {
            current: None,
            locator: contact.locator,
            binding: Binding::NONE,
            state: Box::new(state),
        }
    }

    pub fn set_locator(&mut self, locator: Locator) {
        if std::mem::replace(&mut self.locator, locator) != locator {
            self.binding = Binding::NONE;
        }
    }

    /// Returns whether an epoch or a handshake of this session has `local_index`.
    pub fn has_index(&self, local_index: u32) -> bool {
        let state = &self.state;
        let previous = state.previous.as_ref().map(|previous| &previous.epoch);
        let incoming = state.incoming.iter().map(|handshake| &handshake.completed.epoch);
        let mut epochs = self.current.iter().chain(previous).chain(incoming);
        epochs.any(|epoch| epoch.local_index == local_index)
            || state.outgoing.as_ref().is_some_and(|own| own.reference.sender_index == local_index)
    }
}

/// A slab of sessions with three lookup maps. No map is iterated, so hashing affects no output.
pub(super) struct Table<S: SessionCrypto> {
    slots: Vec<Option<Session<S>>>,
    free_ids: Vec<SessionId>,
    counts_by_client: HashMap<IpAddr, usize>,
    /// Every session that is not terminated, by its remote key and its instance.
    pub ids_by_key: HashMap<(PublicKey, u64), SessionId>,
    /// Every established session.
    pub ids_by_reset_token: HashMap<u64, SessionId>,
    /// Every incoming handshake, by its `mac1` and its source.
    pub ids_by_initiation: HashMap<(Mac, Locator), SessionId>,
}

impl<S: SessionCrypto> Table<S> {
    pub fn new() -> Self {
        Self {
            slots: Vec::new(),
            free_ids: Vec::new(),
            counts_by_client: HashMap::new(),
            ids_by_key: HashMap::new(),
            ids_by_reset_token: HashMap::new(),
            ids_by_initiation: HashMap::new(),
        }
    }

    pub fn get_session_count(&self) -> usize {
        self.slots.len() - self.free_ids.len()
    }

    /// Returns the number of sessions with the client network of `locator`.
    pub fn get_client_count(&self, locator: Locator) -> usize {
        let client = get_client_network(locator.get_address().ip());
        self.counts_by_client.get(&client).copied().unwrap_or(0)
    }

    /// Returns the number of sessions with the client network that `id` counts toward.
    pub fn count_sessions_of_client(&self, id: SessionId) -> usize {
        self.counts_by_client[&self[id].state.client]
    }

    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn list_ids(&self) -> Vec<SessionId> {
        let ids = (0..).map(SessionId).take(self.slots.len());
        ids.filter(|&id| self.get(id).is_some()).collect()
    }

    #[inline]
    pub fn get(&self, id: SessionId) -> Option<&Session<S>> {
        self.slots.get(id.get_index())?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, id: SessionId) -> Option<&mut Session<S>> {
        self.slots.get_mut(id.get_index())?.as_mut()
    }

    /// Adds `session` unless the table already holds `capacity` sessions.
    pub fn insert(&mut self, session: Session<S>, capacity: usize) -> Option<SessionId> {
        if self.get_session_count() >= capacity.min(1 << ID_BIT_COUNT) {
            return None;
        }
        let id = self.free_ids.pop().unwrap_or_else(|| {
            self.slots.push(None);
            SessionId((self.slots.len() - 1) as u32)
        });
        self.ids_by_key.insert((session.state.remote_key, session.state.instance), id);
        *self.counts_by_client.entry(session.state.client).or_default() += 1;
        self.slots[id.get_index()] = Some(session);
        Some(id)
    }

    /// Drops the keys and map entries of `id`, but keeps its slot.
    pub fn terminate(&mut self, id: SessionId) {
        if self[id].state.phase == Phase::Terminated {
            return;
        }
        self.remove_incoming(id, |_| true);
        self.remove_reset_token(id);
        let session = &mut self[id];
        session.current = None;
        let state = &mut session.state;
        state.phase = Phase::Terminated;
        (state.outgoing, state.previous, state.path_probe) = (None, None, None);
        let map_key = (state.remote_key, state.instance);
        self.ids_by_key.remove(&map_key);
    }

    /// Frees the slot of the terminated session `id`.
    pub fn release(&mut self, id: SessionId) {
        let entry = self.counts_by_client.entry(self[id].state.client);
        if let Entry::Occupied(count) = entry.and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
        self.slots[id.get_index()] = None;
        self.free_ids.push(id);
    }

    /// Registers `token` for `id`, unless another session has it.
    pub fn set_reset_token(&mut self, id: SessionId, token: u64) {
        self.remove_reset_token(id);
        self[id].state.remote_reset_token = token;
        self.ids_by_reset_token.entry(token).or_insert(id);
    }

    fn remove_reset_token(&mut self, id: SessionId) {
        let token = self[id].state.remote_reset_token;
        if self.ids_by_reset_token.get(&token) == Some(&id) {
            self.ids_by_reset_token.remove(&token);
        }
    }

    pub fn add_incoming(&mut self, id: SessionId, handshake: IncomingHandshake<S>) {
        self.ids_by_initiation.insert((handshake.reference.mac1, handshake.source), id);
        let incoming = &mut self[id].state.incoming;
        incoming.reserve_exact(1);
        incoming.push(handshake);
    }

    /// Removes and returns the incoming handshakes of `id` that satisfy `predicate`, oldest first.
    pub fn remove_incoming(
        &mut self,
        id: SessionId,
        mut predicate: impl FnMut(&IncomingHandshake<S>) -> bool,
    ) -> Vec<IncomingHandshake<S>> {
        let incoming = &mut self[id].state.incoming;
        let removed: Vec<_> = incoming.extract_if(.., |handshake| predicate(handshake)).collect();
        incoming.shrink_to_fit();
        for handshake in &removed {
            self.ids_by_initiation.remove(&(handshake.reference.mac1, handshake.source));
        }
        removed
    }

    /// Removes the `count` oldest incoming handshakes of `id`, and returns the newest of them.
    pub fn remove_oldest_incoming(
        &mut self,
        id: SessionId,
        count: usize,
    ) -> Option<IncomingHandshake<S>> {
        let mut remaining = 0..count;
        self.remove_incoming(id, |_| remaining.next().is_some()).pop()
    }
}

/// For identifiers from the lookup maps and the timer queue, which refer only to occupied slots.
impl<S: SessionCrypto> Index<SessionId> for Table<S> {
    type Output = Session<S>;

    fn index(&self, id: SessionId) -> &Session<S> {
        self.get(id).expect("an internal SessionId refers to an occupied slot")
    }
}

impl<S: SessionCrypto> IndexMut<SessionId> for Table<S> {
    fn index_mut(&mut self, id: SessionId) -> &mut Session<S> {
        self.get_mut(id).expect("an internal SessionId refers to an occupied slot")
    }
}
