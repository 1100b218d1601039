//! The peer state machine. Each submodule adds the methods of one job to [`Peer`].

mod advertising;
mod aggregation;
mod budget;
mod collapse;
mod discovery;
mod dispatch;
mod feed;
mod layers;
mod media;
mod moves;
mod origins;
mod parents;
mod recovery;
mod requests;
mod search;
mod snapshot;
mod supply;
mod tick;
mod transmit;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use self::aggregation::Aggregation;
use self::collapse::CollapseState;
use self::discovery::Discovery;
use self::layers::LayerTarget;
use self::origins::OriginState;
use self::supply::Supply;
use crate::allocation::Subscription;
use crate::clock::StreamClock;
use crate::feed::{FeedMonitor, PublisherSelector, SigningElection};
use crate::link::{DownlinkQueue, Link};
use crate::membership::Neighbours;
use crate::relay::{LossMeter, Repairs, SendQueue};
use crate::session::{SessionConfig, SessionId, Sessions};
use crate::stream::{
    HashDomain, Layout, MAX_STRIPE_COUNT, Playout, Segment, SegmentStore, Timeline,
};
use crate::wire::PeerTag;
use crate::{Counters, Duration, Event, Fault, Instant, PeerConfig, Role, Suite, ViewerLimits};

/// The publisher, an origin or a viewer.
///
/// After any number of `handle_*` calls, call [`poll_transmit`](Self::poll_transmit) and
/// [`poll_event`](Self::poll_event) until each returns `None`, then arm a timer for
/// [`poll_timeout`](Self::poll_timeout).
pub struct Peer<S: Suite> {
    sessions: Sessions<S>,
    neighbours: Neighbours,
    link: Link,
    downlink_queue: DownlinkQueue,
    store: SegmentStore<S>,
    send_queue: SendQueue,
    repairs: Repairs,
    loss_meter: LossMeter,
    /// Indexed by stripe.
    subscriptions: Vec<Subscription>,
    supply: Supply,
    collapse: CollapseState,
    target: LayerTarget,
    discovery: Discovery,
    origins: OriginState,
    aggregation: Aggregation,
    clock: StreamClock,
    /// Present at a publisher.
    election: Option<Box<SigningElection>>,
    publisher_selector: PublisherSelector,
    feed_monitor: FeedMonitor,
    playout: Playout,
    events: VecDeque<Event>,
    /// At the publisher, the segments that are not yet sent, ordered by their release time.
    staggered: VecDeque<(Instant, Arc<Segment>)>,
    /// The layout of the newest chunk.
    layout: Option<Layout>,
    /// The oldest chunk that is not yet due.
    first_useful_chunk: u32,
    /// Earlier chunks are the backlog of an outage of this peer's base layer.
    first_live_chunk: u32,
    ticked_at: Instant,
    /// When the pacer lets the next block leave.
    transmit_at: Instant,
    /// When the next chunk is due at the player.
    playout_at: Instant,
    /// When a drain ends at the latest.
    drain_deadline: Option<Instant>,
    random: fastrand::Rng,
    tag: PeerTag,
    counters: Counters,
    fault: Option<Fault>,
    config: PeerConfig,
}

impl<S: Suite> Peer<S> {
    /// Creates a peer. Outside a simulator, `seed` must come from the operating system.
    pub fn new(config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        let public_key = S::derive_public_key(&config.secret_key);
        // Neighbours can observe these choices, so they must not reveal the sessions' seed.
        let digest = S::compute_hash(HashDomain::Seed, &[&seed]);
        let mut random = fastrand::Rng::with_seed(u128::from_le_bytes(digest) as u64);
        let (mut clock, mut election) = (StreamClock::default(), None);
        if let Role::Publisher { stream_time } = config.role {
            clock = StreamClock::start_timeline(now, Timeline(random.u32(..)), stream_time);
            let origins = &config.descriptor.origins;
            election = Some(Box::new(SigningElection::new(now, origins, random.u64(..))));
        }
        let mut playout = Playout::new(config.descriptor.playout_delay);
        playout.set_max_layer_count(config.limits.max_layer_count);
        Self {
            sessions: Sessions::new(SessionConfig::from(&config), seed, now),
            neighbours: Neighbours::default(),
            link: Link::new(now),
            downlink_queue: DownlinkQueue::default(),
            store: SegmentStore::new(config.descriptor.verifying_key),
            send_queue: SendQueue::default(),
            repairs: Repairs::default(),
            loss_meter: LossMeter::default(),
            subscriptions: vec![Subscription::default(); MAX_STRIPE_COUNT],
            supply: Supply::new(&mut random),
            collapse: CollapseState::default(),
            target: LayerTarget::new(now),
            discovery: Discovery::new(&config.descriptor.origins),
            origins: OriginState::new(&mut random),
            aggregation: Aggregation::default(),
            clock,
            election,
            publisher_selector: PublisherSelector::default(),
            feed_monitor: FeedMonitor::new(now),
            playout,
            events: VecDeque::new(),
            staggered: VecDeque::new(),
            layout: None,
            first_useful_chunk: 0,
            first_live_chunk: 0,
            ticked_at: now - Link::UPDATE_INTERVAL,
            transmit_at: Instant::NEVER,
            playout_at: Instant::NEVER,
            drain_deadline: None,
            random,
            tag: PeerTag::from(&public_key),
            counters: Counters::default(),
            fault: None,
            config,
        }
    }

    /// Runs the timers that are due at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.sessions.poll_timeout() <= now {
            self.sessions.handle_timeout(now);
            self.process_session_events(now);
        }
        if self.playout_at <= now {
            self.play_due_chunks(now);
        }
        if self.ticked_at + Link::UPDATE_INTERVAL <= now {
            self.run_tick(now);
        }
        self.release_staggered_segments(now);
        self.send_due_requests(now);
    }

    /// Returns the next output for the player.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Instant {
        (self.ticked_at + Link::UPDATE_INTERVAL)
            .min(self.transmit_at)
            .min(self.playout_at)
            .min(self.sessions.poll_timeout())
            .min(self.neighbours.get_flush_deadline())
            .min(self.repairs.get_next_deadline())
            .min(self.staggered.front().map_or(Instant::NEVER, |(release_at, _)| *release_at))
    }

    /// Replaces the user's limits. Children beyond them are handed over first.
    pub fn set_limits(&mut self, now: Instant, limits: ViewerLimits) {
        self.config.limits = limits;
        self.playout.set_max_layer_count(limits.max_layer_count);
        self.hand_over_excess_children(now);
    }

    /// At the publisher or an origin, sets the wall clock against which tokens expire.
    pub fn set_unix_time(&mut self, now: Instant, unix_time: Duration) {
        self.origins.unix_time = Some((now, unix_time));
        self.sessions.set_unix_time(now, unix_time);
    }

    /// Starts to hand children over. Keep driving the peer until it [is drained](Self::is_drained).
    pub fn start_drain(&mut self, now: Instant) {
        self.drain_deadline.get_or_insert(now + supply::HANDOVER_DURATION);
        self.hand_over_excess_children(now);
    }

    /// Returns whether the drain is complete, which takes at most 3 s.
    pub fn is_drained(&self) -> bool {
        self.drain_deadline.is_some() && self.neighbours.get_count() == 0
    }

    /// Returns the time since the publication of chunk 0, once the clock is synchronized.
    pub fn get_stream_time(&self, now: Instant) -> Option<Duration> {
        self.clock.get_time(now)
    }

    /// Starts or ends misbehaviour.
    #[cfg(feature = "fault-injection")]
    pub fn set_fault(&mut self, fault: Option<Fault>) {
        self.fault = fault;
    }

    fn has_fault(&self, fault: Fault) -> bool {
        cfg!(feature = "fault-injection") && self.fault == Some(fault)
    }

    fn get_address(&self, id: SessionId) -> Option<SocketAddr> {
        self.sessions.get_contact(id).map(|contact| contact.address)
    }

    fn is_viewer(&self) -> bool {
        self.config.role == Role::Viewer
    }

    fn is_origin(&self) -> bool {
        self.config.role == Role::Origin
    }

    fn is_publisher(&self) -> bool {
        matches!(self.config.role, Role::Publisher { .. })
    }

    /// Returns the layer of `stripe`. Before the first chunk, only the base layer is known.
    fn get_layer(&self, stripe: usize) -> usize {
        self.layout.map_or(0, |layout| layout.get_layer(stripe))
    }

    /// Returns a uniformly random duration from `minimum` to twice that.
    fn randomize_delay(&mut self, minimum: Duration) -> Duration {
        minimum.scale_by(1.0 + self.random.f64())
    }
}
