//! The entry points of the session layer.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use super::access::AccessControl;
use super::binding::SecureConnection;
use super::budget::HandshakeBudget;
use super::guard::Guard;
use super::handshake_timeout::HandshakeTimeout;
use super::packet::{self, Packet, Parameters};
use super::probe::Prober;
use super::refusal::Refusals;
use super::table::{Phase, Session, Table};
use super::timers::{ORIGIN_RETRANSMIT_INTERVAL, TimerQueue};
use super::version::{VersionDetector, WIRE_VERSION, create_identity};
use super::{
    Contact, DropReason, HandshakeCounters, InboundPolicy, KeyExchange, PublicKey, SessionConfig,
    SessionEvent, SessionId, SessionLimits, TokenId,
};
use crate::token_bucket::TokenBucket;
use crate::{Duration, Instant, Locator, Suite};

/// The transmit queue holds one packet per session and this many more.
const SPARE_TRANSMIT_COUNT: usize = 64;
/// A reply that has waited for this long is dropped. Its receiver has asked again, or has given up.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// Who a datagram appears to come from, before it is authenticated.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sender {
    /// The remote peer of a session, or of a handshake in progress.
    Session(SessionId),
    /// A publisher that initiates a handshake.
    Publisher,
    /// Anyone else.
    Unknown,
}

struct QueuedDatagram {
    destination: Locator,
    bytes: Vec<u8>,
    expires_at: Instant,
}

/// All sessions of one node.
///
/// After each call of [`handle_datagram`](Self::handle_datagram), drain
/// [`poll_event`](Self::poll_event) *before* processing the plaintext: the first packet of a new or
/// replaced session yields both. After any other call, drain the events and
/// [`poll_transmit`](Self::poll_transmit), then arm a timer for
/// [`poll_timeout`](Self::poll_timeout).
pub struct Sessions<S: Suite> {
    pub(super) table: Table<S>,
    /// It is never iterated, so hashing affects no output.
    pub(super) secure_connections: HashMap<Locator, SecureConnection>,
    pub(super) timers: TimerQueue,
    pub(super) events: VecDeque<SessionEvent>,
    transmits: VecDeque<QueuedDatagram>,
    pub(super) payload_bytes: usize,
    pub(super) limits: SessionLimits,
    pub(super) local_key: PublicKey,
    pub(super) identity: Arc<S::Identity>,
    pub(super) shared_key: Option<PublicKey>,
    pub(super) version_detector: Box<VersionDetector<S>>,
    pub(super) access: AccessControl,
    pub(super) guard: Guard<S>,
    pub(super) random: ChaCha20Rng,
    pub(super) inbound_policy: InboundPolicy,
    pub(super) budget: Box<HandshakeBudget>,
    pub(super) has_workers: bool,
    pub(super) key_exchanges: VecDeque<KeyExchange<S>>,
    pub(super) counters: HandshakeCounters,
    pub(super) prober: Prober,
    pub(super) refusals: Refusals,
    /// The session whose challenge was answered last, until the caller takes it.
    pub(super) challenger: Option<SessionId>,
    pub(super) handshake_timeout: HandshakeTimeout,
    pub(super) origin_retransmissions: TokenBucket,
    /// The first slot of the sessions that are compared for an eviction.
    pub(super) eviction_index: usize,
}

impl<S: Suite> Sessions<S> {
    /// Creates an empty table. Outside a simulator, `seed` must come from the operating system.
    pub fn new(config: SessionConfig, seed: [u8; 32], now: Instant) -> Self {
        let mut random = ChaCha20Rng::from_seed(seed);
        // A simulated node that restarts with the same seed still gets new keys and incarnations.
        random.set_stream(now.as_micros());
        let local_key = S::derive_public_key(&config.secret_key);
        Self {
            table: Table::new(),
            secure_connections: HashMap::default(),
            timers: TimerQueue::new(),
            events: VecDeque::new(),
            transmits: VecDeque::new(),
            payload_bytes: Parameters::get_payload_bytes(config.token_key.is_some()),
            limits: config.limits,
            local_key,
            identity: create_identity::<S>(&config, WIRE_VERSION),
            shared_key: config.shared_key,
            version_detector: Box::new(VersionDetector::new(&config)),
            access: AccessControl::new::<S>(&config, &local_key),
            guard: Guard::new(&config, local_key, generate_seed(&mut random)),
            random,
            inbound_policy: InboundPolicy::Accept,
            budget: Box::new(HandshakeBudget::new(config.limits, 1.0)),
            has_workers: false,
            key_exchanges: VecDeque::new(),
            counters: HandshakeCounters::default(),
            prober: Prober::default(),
            refusals: Refusals::default(),
            challenger: None,
            handshake_timeout: HandshakeTimeout::default(),
            origin_retransmissions: TokenBucket::new(ORIGIN_RETRANSMIT_INTERVAL),
            eviction_index: 0,
        }
    }

    /// Returns the local public key.
    pub fn get_local_key(&self) -> PublicKey {
        self.local_key
    }

    /// Returns the number of table entries, including unconfirmed and terminated sessions.
    pub fn get_session_count(&self) -> usize {
        self.table.get_session_count()
    }

    /// Returns the totals of the responder's side.
    pub fn get_handshake_counters(&self) -> HandshakeCounters {
        self.counters
    }

    /// Sets the time since the Unix epoch at `now`, against which tokens are checked. Until the
    /// first call, a node with a token key has sessions only with exempt keys.
    pub fn set_unix_time(&mut self, now: Instant, unix_time: Duration) {
        if self.access.set_unix_time(now, unix_time) {
            for id in self.table.list_ids() {
                self.schedule_timer(id);
            }
        }
    }

    /// Replaces [`SessionConfig::exempt_keys`] for later handshakes.
    pub fn set_exempt_keys(&mut self, exempt_keys: Vec<PublicKey>) {
        self.access.set_exempt_keys(exempt_keys);
    }

    /// Sets how initiations are answered from now on.
    pub fn set_inbound_policy(&mut self, policy: InboundPolicy) {
        self.inbound_policy = policy;
    }

    /// Starts a handshake with `contact`, or returns the session that [`find`](Self::find) returns.
    ///
    /// Returns `None` if the table is full, or if the key is the local one, is invalid, or needs a
    /// token check before [`set_unix_time`](Self::set_unix_time).
    pub fn connect(&mut self, now: Instant, contact: Contact) -> Option<SessionId> {
        self.connect_with_setup(now, contact, Duration::ZERO)
    }

    /// Like [`connect`](Self::connect), for a transport that takes `setup_time` to open. The first
    /// initiation leaves at once, and the timers start after that time.
    pub fn connect_with_setup(
        &mut self,
        now: Instant,
        contact: Contact,
        setup_time: Duration,
    ) -> Option<SessionId> {
        if let Some(id) = self.find(&contact.key) {
            return Some(id);
        }
        if contact.key == self.local_key || !self.access.can_decide(&contact.key) {
            return None;
        }
        let id = self.find_or_insert_session(contact, 0, self.limits.capacity)?;
        let session = &mut self.table[id];
        session.state.phase = Phase::Connecting;
        session.set_locator(contact.locator);
        if self.start_handshake(now, id, setup_time).is_none() {
            self.close(id);
            return None;
        }
        self.schedule_timer(id);
        Some(id)
    }

    /// Returns the connecting or established session with `remote_key`. Inbound sessions of
    /// [`SessionConfig::shared_key`] are not found.
    pub fn find(&self, remote_key: &PublicKey) -> Option<SessionId> {
        let id = *self.table.ids_by_key.get(&(*remote_key, 0))?;
        (self.table[id].state.phase != Phase::Accepting).then_some(id)
    }

    /// Returns whether [`seal`](Self::seal) accepts `id`.
    pub fn is_established(&self, id: SessionId) -> bool {
        self.table.get(id).is_some_and(|session| session.current.is_some())
    }

    /// Returns whether the peer of `id` has been sent a response, and has yet to confirm its keys.
    pub fn has_unconfirmed_handshake(&self, id: SessionId) -> bool {
        self.table.get(id).is_some_and(|session| !session.state.incoming.is_empty())
    }

    /// Returns the remote key and the current remote address, until `id` is closed.
    pub fn get_contact(&self, id: SessionId) -> Option<Contact> {
        let session = self.table.get(id)?;
        Some(Contact { key: session.state.remote_key, locator: session.locator })
    }

    /// Returns the token that the remote peer of `id` has proved, if it needs one.
    pub fn get_token_id(&self, id: SessionId) -> Option<TokenId> {
        self.table.get(id)?.state.authorization.token
    }

    /// Returns the relay's credential that the remote peer of `id` has proved in place of a token.
    pub fn get_relay_id(&self, id: SessionId) -> Option<TokenId> {
        self.table.get(id)?.state.authorization.relay
    }

    /// Returns the Unix time against which tokens expire, once it is known.
    pub fn get_unix_time(&self, now: Instant) -> Option<Duration> {
        self.access.get_unix_time(now)
    }

    /// Returns the current remote locator, until `id` is closed.
    pub fn get_locator(&self, id: SessionId) -> Option<Locator> {
        Some(self.table.get(id)?.locator)
    }

    /// Forgets the session and its pending events, and frees `id` for reuse. It sends nothing: the
    /// remote peer gets a stateless reset in reply to its next packet.
    pub fn close(&mut self, id: SessionId) {
        if self.table.get(id).is_some() {
            self.table.terminate(id);
            self.schedule_timer(id);
            // Many sessions may end at once, and each is closed after its own event is polled.
            if self.table[id].state.event_count > 0 {
                self.events.retain(|event| event.get_id() != id);
            }
            self.table.release(id);
        }
    }

    /// Queues a one-byte packet that opens a local cone NAT for `locator`. Its receiver ignores it.
    pub fn send_punch(&mut self, _now: Instant, locator: Locator) {
        self.queue_transmit(locator, packet::encode_punch());
    }

    /// Classifies `datagram` without decrypting it, so that a busy caller can order its input.
    pub fn identify_sender(&self, source: Locator, datagram: &[u8]) -> Sender {
        let index = match packet::peek_receiver_index(datagram) {
            Some(index) => index,
            None => match Packet::parse_unencrypted(datagram, self.payload_bytes) {
                Some(Packet::Initiation(initiation)) if self.guard.has_feed_cookie(&initiation) => {
                    return Sender::Publisher;
                }
                Some(
                    Packet::Response { reference, .. }
                    | Packet::Cookie { reference, .. }
                    | Packet::Busy { reference, .. },
                ) => reference.sender_index,
                Some(Packet::Bound(_)) => {
                    return self
                        .find_bound_session(source)
                        .map_or(Sender::Unknown, Sender::Session);
                }
                _ => return Sender::Unknown,
            },
        };
        let id = SessionId::from_receiver_index(index);
        match self.table.get(id) {
            Some(session) if session.has_index(index) => Sender::Session(id),
            _ => Sender::Unknown,
        }
    }

    /// Processes a datagram, and returns the plaintext, decrypted in place, if it carries any.
    #[inline]
    pub fn handle_datagram<'a>(
        &mut self,
        now: Instant,
        source: impl Into<Locator>,
        datagram: &'a mut [u8],
    ) -> Result<Option<(SessionId, &'a [u8])>, DropReason> {
        let source = source.into();
        match Packet::parse(datagram, self.payload_bytes)? {
            Packet::Transport(packet) => return self.handle_transport(now, source, packet),
            Packet::Initiation(initiation) => self.handle_initiation(now, source, &initiation)?,
            Packet::Response { reference, message, transmission: Some(transmission) } => {
                self.handle_response(now, reference, (message, transmission))?;
            }
            Packet::Response { reference, message, transmission: None } => {
                return Err(self.version_detector.check_earlier_response(now, reference, message));
            }
            Packet::Cookie { reference, cookie } => self.handle_cookie(now, reference, cookie)?,
            Packet::Busy { reference, retry_after, feed_time } => {
                self.handle_busy(now, reference, retry_after, feed_time)?
            }
            Packet::Probe { version, nonce, authenticated_bytes, mac1 } => {
                self.guard.verify_mac1(authenticated_bytes, &mac1)?;
                self.answer_probe(now, source, version, nonce)?;
            }
            Packet::ProbeAnswer(reply) => self.handle_probe_reply(now, reply)?,
            Packet::Reset { token } => self.handle_reset(source, token)?,
            Packet::Punch => {}
            Packet::Bound(data) => return Ok(Some((self.handle_bound_packet(now, source)?, data))),
            Packet::Unbound => self.unbind_session(source),
        }
        Ok(None)
    }

    /// Appends the layer's next own packet to `buffer`, and returns its destination.
    #[inline]
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Locator> {
        loop {
            let datagram = self.transmits.pop_front()?;
            if now < datagram.expires_at {
                buffer.extend_from_slice(&datagram.bytes);
                return Some(datagram.destination);
            }
        }
    }

    /// Returns the next change in the state of a session.
    #[inline]
    pub fn poll_event(&mut self) -> Option<SessionEvent> {
        self.events.pop_front().inspect(|event| self.table[event.get_id()].state.event_count -= 1)
    }

    /// Returns the session of `contact.key` in any phase, or a new one in [`Phase::Accepting`].
    pub(super) fn find_or_insert_session(
        &mut self,
        contact: Contact,
        instance: u64,
        capacity: usize,
    ) -> Option<SessionId> {
        if let Some(&id) = self.table.ids_by_key.get(&(contact.key, instance)) {
            return Some(id);
        }
        self.table.insert(Session::new(contact, instance, self.random.next_u64()), capacity)
    }

    /// Ends the session of `event`, and reports it.
    pub(super) fn terminate_session(&mut self, event: SessionEvent) {
        self.table.terminate(event.get_id());
        self.schedule_timer(event.get_id());
        self.table[event.get_id()].state.event_count += 1;
        self.events.push_back(event);
    }

    pub(super) fn queue_transmit(&mut self, destination: Locator, bytes: Vec<u8>) {
        self.queue_datagram(QueuedDatagram { destination, bytes, expires_at: Instant::NEVER });
    }

    /// Queues the answer to a sender that has no session. It expires if it is not sent soon.
    pub(super) fn queue_reply(&mut self, now: Instant, destination: Locator, bytes: Vec<u8>) {
        self.queue_datagram(QueuedDatagram { destination, bytes, expires_at: now + REPLY_TIMEOUT });
    }

    pub(super) fn drop_transmits(&mut self, destination: Locator) {
        self.transmits.retain(|datagram| datagram.destination != destination);
    }

    /// Drops `datagram` if the queue is full, as the network might.
    fn queue_datagram(&mut self, datagram: QueuedDatagram) {
        if self.transmits.len() < self.limits.capacity + SPARE_TRANSMIT_COUNT {
            self.transmits.push_back(datagram);
        }
    }
}

pub(super) fn generate_seed(random: &mut ChaCha20Rng) -> [u8; 32] {
    let mut seed = [0; 32];
    random.fill_bytes(&mut seed);
    seed
}
