//! Sessions with origins: the publisher's feed, a viewer's primary origin, and the stream clock.

use super::Peer;
use super::tick::CHILD_TIMEOUT;
use crate::membership::NeighbourKind;
use crate::session::{Contact, SessionConfig, SessionId};
use crate::wire::{Message, Pong};
use crate::{Duration, Instant, Suite};

/// Interval between a viewer's pings to its primary origin.
const VIEWER_PING_INTERVAL: Duration = Duration::from_secs(4);
/// The same while the feed is stalled, or the clock's uncertainty is [`IMPRECISE_CLOCK_LIMIT`] or
/// more.
const FAST_PING_INTERVAL: Duration = Duration::from_secs(1);
const IMPRECISE_CLOCK_LIMIT: Duration = Duration::from_millis(250);
/// Interval between pings that check whether a thin downlink really has a queue.
const BUSY_PING_INTERVAL: Duration = Duration::from_secs(1);
/// Interval between pings while one is unanswered, or the base layer has just stopped.
const PING_RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// An origin keeps the session of a viewer this long after its last ping.
const PING_LEASE: Duration = Duration::from_secs(10);

/// A viewer leaves a primary origin that has not answered for this long.
const PRIMARY_TIMEOUT: Duration = Duration::from_millis(2_200);
/// The same for a viewer that has lost the base layer.
const RESCUE_PRIMARY_TIMEOUT: Duration = Duration::from_millis(190);
/// Origins that such a viewer dials per tick.
const RESCUE_DIAL_COUNT: usize = 3;
/// Interval between attempts on different origins, for a viewer without a primary origin.
const DIAL_INTERVAL: Duration = Duration::from_millis(300);
/// The same after an origin has refused the viewer's token.
const UNAUTHORIZED_DIAL_INTERVAL: Duration = Duration::from_secs(6);
/// A viewer changes its primary origin about this often, so that a restarted origin fills again.
const PRIMARY_DURATION: Duration = Duration::from_secs(120);
/// While no origin has a feed, a viewer tries another about this often.
const STALLED_PRIMARY_DURATION: Duration = Duration::from_secs(5);

/// The publisher redials an origin that has been silent for this long.
const FEED_TIMEOUT: Duration = Duration::from_millis(1_500);
/// An origin without a base segment for this long has no feed, and a viewer asks whether it has.
const FEED_STALL_LIMIT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct OriginState {
    /// A viewer's primary origin, which is the source of its clock.
    pub primary: Option<SessionId>,
    /// When the viewer next lets another origin become its primary origin.
    pub primary_expires_at: Instant,
    /// When the oldest unanswered ping left.
    unanswered_since: Option<Instant>,
    pinged_at: Instant,
    ping_at: Instant,
    dial_at: Instant,
    /// The next entry of the descriptor to dial, modulo their number.
    dial_index: usize,
    /// A wall clock reading, and when it was taken.
    pub unix_time: Option<(Instant, Duration)>,
    pub is_unauthorized: bool,
    /// Whether the primary origin receives nothing from the publisher.
    pub is_feed_stalled: bool,
    /// Until when the chunks that are due belong to an outage of the feed that has ended.
    outage_due_until: Instant,
}

impl OriginState {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            primary: None,
            primary_expires_at: Instant::NEVER,
            unanswered_since: None,
            pinged_at: Instant::ZERO,
            ping_at: Instant::ZERO,
            dial_at: Instant::ZERO,
            dial_index: random.u16(..).into(),
            unix_time: None,
            is_unauthorized: false,
            is_feed_stalled: false,
            outage_due_until: Instant::ZERO,
        }
    }

    /// Returns whether the feed is stalled, or the chunks that are due belong to such a stall.
    pub fn is_in_outage(&self, now: Instant) -> bool {
        self.is_feed_stalled || now < self.outage_due_until
    }

    pub fn remove_neighbour(&mut self, id: SessionId) {
        self.primary.take_if(|primary| *primary == id);
    }
}

impl<S: Suite> Peer<S> {
    /// Replaces the origins of the descriptor. A handshake with a removed address is abandoned; an
    /// established session stays for as long as its origin answers.
    pub fn set_origins(&mut self, now: Instant, origins: Vec<Contact>) {
        self.discovery.set_origins(&origins);
        self.election.iter_mut().for_each(|election| election.set_origins(&origins));
        for previous in std::mem::replace(&mut self.config.descriptor.origins, origins) {
            if let Some(id) = self.sessions.find(&previous.key)
                && !self.sessions.is_established(id)
                && !self.config.descriptor.origins.contains(&previous)
            {
                self.remove_neighbour(now, id);
            }
        }
        self.sessions.set_exempt_keys(SessionConfig::from(&self.config).exempt_keys);
    }

    pub(super) fn maintain_origins(&mut self, now: Instant) {
        if self.is_publisher() {
            return self.maintain_feeds(now);
        }
        // A stall at the publisher must not send the whole audience looking for other parents.
        let is_stall_unexplained = self.is_viewer()
            && self.subscriptions[0].had_parent
            && self.is_base_silent(now)
            && !self.origins.is_feed_stalled;
        let is_busy = self.is_viewer() && self.is_downlink_busy(now);
        if self.is_viewer() && !self.playout.is_ended() {
            self.replace_primary_origin(now, is_stall_unexplained && !is_busy);
        }
        let is_urgent = is_stall_unexplained && self.is_in_rescue(now);
        let interval = if is_urgent || self.is_uplink_blocked(now) {
            PING_RETRY_INTERVAL
        } else if is_busy && self.target.playing_count <= 2 {
            BUSY_PING_INTERVAL
        } else {
            Duration::MAX
        };
        if let Some(primary) = self.origins.primary
            && now >= self.origins.ping_at.min(self.origins.pinged_at + interval)
        {
            self.origins.pinged_at = now;
            self.origins.ping_at = now + PING_RETRY_INTERVAL + self.get_own_queue_delay();
            self.origins.unanswered_since.get_or_insert(now);
            self.send_ping(now, primary);
        }
    }

    /// Returns whether the base layer stopped so recently that a quick reaction can still hide it.
    fn is_in_rescue(&self, now: Instant) -> bool {
        now - self.subscriptions[0].verified_at < self.config.descriptor.playout_delay
    }

    /// Dials other origins while the primary origin is missing, silent or expired: all of them
    /// within a fraction of a second if the viewer has just lost the base layer, as in a partition.
    fn replace_primary_origin(&mut self, now: Instant, is_base_lost: bool) {
        let silence = self.origins.unanswered_since.map_or(Duration::ZERO, |since| now - since);
        let timeout = if is_base_lost { RESCUE_PRIMARY_TIMEOUT } else { PRIMARY_TIMEOUT };
        if silence >= timeout + self.get_own_queue_delay() {
            self.origins.primary = None;
            self.origins.unanswered_since = None;
        }
        if self.origins.primary.is_none()
            && is_base_lost
            && self.is_in_rescue(now)
            && !self.is_uplink_blocked(now)
        {
            (0..RESCUE_DIAL_COUNT).for_each(|_| self.dial_next_origin(now));
        } else if (self.origins.primary.is_none() || now >= self.origins.primary_expires_at)
            && now >= self.origins.dial_at
        {
            let interval = if self.origins.is_unauthorized {
                UNAUTHORIZED_DIAL_INTERVAL
            } else {
                DIAL_INTERVAL
            };
            self.origins.dial_at = now + interval;
            self.dial_next_origin(now);
        }
    }

    /// Contacts the next origin in the descriptor, which becomes the primary origin if one is
    /// needed.
    pub(super) fn dial_next_origin(&mut self, now: Instant) {
        let origins = &self.config.descriptor.origins;
        self.origins.dial_index += 1;
        let Some(&origin) = origins.get(self.origins.dial_index % origins.len().max(1)) else {
            return;
        };
        // The origin may have ended the session during a partition, and would drop every packet.
        let known = self.sessions.find(&origin.key).and_then(|id| self.neighbours.get(id));
        if let Some(neighbour) = known
            && neighbour.is_connected
            && now - neighbour.received_at > CHILD_TIMEOUT
            && self.origins.primary != Some(neighbour.id)
        {
            self.remove_neighbour(now, neighbour.id);
        }
        if let Some(id) = self.connect_neighbour(now, origin)
            && self.neighbours[id].is_connected
            && now - self.neighbours[id].sent_at > DIAL_INTERVAL / 2
        {
            self.request_clock_and_offers(now, id);
        }
    }

    /// Keeps a session from the publisher to every origin.
    fn maintain_feeds(&mut self, now: Instant) {
        let count = self.config.descriptor.origins.len();
        for index in 0..count {
            // The random offset lets each address of an origin with several be tried first.
            let origin = self.config.descriptor.origins[(index + self.origins.dial_index) % count];
            if let Some(id) = self.connect_neighbour(now, origin)
                && now - self.neighbours[id].received_at > FEED_TIMEOUT
            {
                self.remove_neighbour(now, id);
            }
        }
        self.origins.dial_index = self.random.u16(..).into();
        self.send_feed_statuses(now);
    }

    /// Asks an origin for the clock, and a viewer that lacks the base layer also for relays.
    pub(super) fn request_clock_and_offers(&mut self, now: Instant, id: SessionId) {
        if self.subscriptions[0].get_working_parent().is_none() {
            self.send_query(now, id, 0);
        }
        self.send_ping(now, id);
    }

    fn send_ping(&mut self, now: Instant, id: SessionId) {
        self.neighbours.send_message(now, id, &Message::Ping { sent_at: now - Instant::ZERO });
        if self.is_viewer() {
            self.collapse.awaiting_pong_since.get_or_insert(now);
            self.send_advertisement(now, id);
        }
    }

    pub(super) fn handle_ping(&mut self, now: Instant, id: SessionId, ping_sent_at: Duration) {
        if !self.is_origin() || self.drain_deadline.is_some() {
            return;
        }
        self.neighbours[id].keep_session_until(now + PING_LEASE);
        let newest_chunk = self.store.get_newest_header().map_or(0, |header| header.chunk);
        let is_keyframe = |age: &u32| {
            let header = newest_chunk.checked_sub(*age).and_then(|c| self.store.get_header(c));
            header.is_some_and(|header| header.is_keyframe())
        };
        let pong = Pong {
            ping_sent_at,
            clock: self.clock.get_report(now),
            unix_time: (self.origins.unix_time)
                .filter(|_| self.config.descriptor.token_key.is_some())
                .map(|(read_at, unix_time)| unix_time + (now - read_at)),
            is_feed_stalled: self.is_base_silent(now),
            has_ended: self.store.get_newest_header().is_some_and(|header| header.is_last),
            newest_chunk,
            keyframe_mask: (0..u32::BITS)
                .filter(is_keyframe)
                .fold(0, |mask, age| mask | (1 << age)),
        };
        self.send_advertisement(now, id);
        self.neighbours.send_message(now, id, &Message::Pong(pong));
    }

    fn is_base_silent(&self, now: Instant) -> bool {
        self.layout.is_none() || now - self.subscriptions[0].verified_at > FEED_STALL_LIMIT
    }

    /// Makes the origin `id`, which has just answered, the primary origin if it is better than the
    /// present one.
    fn select_primary_origin(&mut self, now: Instant, id: SessionId, is_feed_stalled: bool) {
        let was_stalled = self.origins.is_feed_stalled;
        if self.origins.primary.is_none() {
            self.restart_base_rescue(now);
        }
        let is_expired = self.origins.primary.is_none() || now >= self.origins.primary_expires_at;
        if is_expired || (was_stalled && !is_feed_stalled) {
            let duration =
                if is_feed_stalled { STALLED_PRIMARY_DURATION } else { PRIMARY_DURATION };
            self.origins.primary = Some(id);
            self.origins.primary_expires_at = now + self.randomize_delay(duration * 2 / 3);
        }
        if self.origins.primary == Some(id) {
            self.set_feed_stalled(now, is_feed_stalled);
            // One origin may have lost its feed alone, so a second one is asked at once.
            if is_feed_stalled && !was_stalled {
                self.origins.primary_expires_at = now;
            }
        }
    }

    /// Records whether the feed is stalled. When it resumes, each parent gets the full time to
    /// deliver, as after a grant.
    pub(super) fn set_feed_stalled(&mut self, now: Instant, is_stalled: bool) {
        let was_stalled = std::mem::replace(&mut self.origins.is_feed_stalled, is_stalled);
        let outage = now - self.subscriptions[0].verified_at;
        // A shorter stall may be that of one origin, whose trees the viewer has to leave at once.
        if was_stalled && !is_stalled && outage > FEED_STALL_LIMIT * 3 {
            let parents = self.subscriptions.iter_mut().filter_map(|s| s.parent.as_mut());
            parents.for_each(|parent| (parent.delivered_at, parent.resumed_at) = (now, now));
            self.origins.outage_due_until = now + self.config.descriptor.playout_delay;
        }
    }

    pub(super) fn handle_pong(&mut self, now: Instant, id: SessionId, pong: &Pong) {
        let sent_at = Instant::ZERO + pong.ping_sent_at;
        if !self.is_viewer() || self.neighbours[id].kind != NeighbourKind::Origin || sent_at > now {
            return;
        }
        if let Some(unix_time) = pong.unix_time {
            self.sessions.set_unix_time(now, unix_time);
        }
        self.origins.is_unauthorized = false;
        self.downlink_queue.record_round_trip(now, now - sent_at, &self.link);
        self.unblock_drained_uplink(now - sent_at);
        let is_current = pong.clock.is_some_and(|c| self.clock.record_report(now, sent_at, &c));
        self.feed_monitor.record_answer(now, !pong.is_feed_stalled && !pong.has_ended);
        self.select_primary_origin(now, id, pong.is_feed_stalled || !is_current);
        if is_current {
            self.apply_clock(now);
            if pong.has_ended {
                self.playout.set_last_chunk(pong.newest_chunk);
            }
            self.play_due_chunks(now);
        }
        if self.origins.primary == Some(id) {
            self.origins.unanswered_since = None;
            let is_precise = self.clock.get_uncertainty() < IMPRECISE_CLOCK_LIMIT;
            let is_steady = is_precise && !self.origins.is_feed_stalled;
            self.origins.ping_at =
                now + if is_steady { VIEWER_PING_INTERVAL } else { FAST_PING_INTERVAL };
        }
        if is_current {
            self.start_base_layer(now, pong);
            self.retry_base_requests(now);
        }
    }
}
