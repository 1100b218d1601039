//! The receiving side of a viewer. It wires the subscriptions, the download scheduler and the
//! receive window to the endpoint.

mod arrival;
mod round;

use smallvec::SmallVec;

use crate::allocation::Subscriptions;
use crate::connection::{Connection, Endpoint};
use crate::delivery::{
    Availability, CatchUp, CreditController, DownlinkState, DownloadScheduler, OverflowDetector,
    ReceiveWindow, Recovery, StaleBlockDetector, StreamState,
};
use crate::feed::EpochFilter;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Message, PeerTag, StripeSet};
use crate::{Bitrate, Duration, Instant, Mechanisms, Suite};

/// A paused stripe loses its children at this lag.
const MAX_PAUSED_LAG: Duration = Duration::from_secs(1);
/// The least delay of a queue that only stale blocks show. It closes the receive window.
const MIN_STALE_QUEUE_DELAY: Duration = Duration::from_secs(1);

pub struct Reception {
    pub subscriptions: Subscriptions,
    pub recovery: Recovery,
    pub window: ReceiveWindow,
    catch_up: CatchUp,
    credit: CreditController,
    downloads: DownloadScheduler,
    overflow: OverflowDetector,
    stale_blocks: StaleBlockDetector,
    /// Whether the viewer's own packets have queued in the downlink for over a second.
    has_stale_queue: bool,
    epochs: EpochFilter,
    tag: PeerTag,
    mechanisms: Mechanisms,
    max_layer_count: usize,
    /// When an event has made a round of scheduling due.
    schedule_at: Instant,
}

impl Reception {
    pub fn new(
        tag: PeerTag,
        mechanisms: Mechanisms,
        max_layer_count: usize,
        random: &mut fastrand::Rng,
    ) -> Self {
        Self {
            tag,
            mechanisms,
            max_layer_count,
            subscriptions: Subscriptions::new(tag, random),
            recovery: Recovery::default(),
            window: ReceiveWindow::default(),
            catch_up: CatchUp::default(),
            credit: CreditController::default(),
            downloads: DownloadScheduler::new(random.fork()),
            overflow: OverflowDetector::default(),
            stale_blocks: StaleBlockDetector::default(),
            has_stale_queue: false,
            epochs: EpochFilter::default(),
            schedule_at: Instant::NEVER,
        }
    }

    /// Drops all state that holds a chunk number.
    pub fn reset_stripe_state(&mut self, random: &mut fastrand::Rng) {
        let recovery = std::mem::take(&mut self.recovery);
        *self =
            Self { recovery, ..Self::new(self.tag, self.mechanisms, self.max_layer_count, random) };
        self.recovery.reset_parent_state();
    }

    pub fn set_max_layer_count(&mut self, max_layer_count: usize) {
        self.max_layer_count = max_layer_count;
    }

    pub fn poll_timeout(&self) -> Instant {
        self.schedule_at.min(self.downloads.poll_timeout())
    }

    /// Withdraws the base credit until the backlog has been requested.
    pub fn start_catch_up(&mut self, now: Instant) {
        self.credit = CreditController::default();
        self.catch_up.start(now);
    }

    pub fn request_schedule(&mut self, now: Instant) {
        self.schedule_at = now;
    }

    pub fn remove_neighbour(&mut self, now: Instant, id: SessionId, key: PublicKey) {
        self.subscriptions.parents.remove_supplier(now, id, key);
        self.subscriptions.remove_backup(id);
        self.downloads.remove_source(now, id);
    }

    /// Makes the segments due again that were expected from `id` or from an unresponsive neighbour.
    pub fn restart_downloads<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        now: Instant,
        id: SessionId,
    ) {
        let is_responsive =
            |source| endpoint.get_connections().get(source).is_some_and(Connection::is_responsive);
        self.downloads.restart_downloads(|source| source == id || !is_responsive(source));
        self.request_schedule(now);
    }

    pub fn list_sources(&self) -> SmallVec<[SessionId; 4]> {
        self.downloads.list_sources()
    }

    /// Returns the delay that the viewer's own queues add to a round trip.
    pub fn get_queue_delay<S: Suite>(&self, endpoint: &Endpoint<S>) -> Duration {
        self.window.get_queue_delay() + endpoint.get_link().get_uplink_queue_delay()
    }

    /// Returns the received stripes whose children stay. In an outage of the feed, every stripe
    /// lags, and no other relay could serve them better.
    pub fn get_relayed_stripes<S: Suite>(
        &self,
        stream: &StreamState<S>,
        availability: &Availability,
        now: Instant,
        is_in_outage: bool,
    ) -> StripeSet {
        let deadlines = stream.get_deadlines(now);
        let is_relayed = |&stripe: &usize| {
            !self.subscriptions.is_paused(stripe)
                || is_in_outage
                || (deadlines.and_then(|deadlines| availability.get_lag(stripe, &deadlines)))
                    .is_some_and(|lag| lag < MAX_PAUSED_LAG)
        };
        self.subscriptions.get_received_stripes().iter().filter(is_relayed).collect()
    }

    /// Queues all bids at `id`, which also keeps its session open.
    pub fn send_bids<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        deadline: Instant,
        id: SessionId,
    ) {
        let message = Message::Bids(self.subscriptions.build_bids(id));
        self.send_max_rate(endpoint, deadline, id);
        endpoint.send_message(deadline, id, &message);
        endpoint.renew_lease(deadline, id);
    }

    /// Tells `id` its share of the downlink, if bursts overflow the downlink's queue.
    fn send_max_rate<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        deadline: Instant,
        id: SessionId,
    ) {
        if self.overflow.needs_pacing(deadline) {
            let capacity = endpoint.get_link().get_downlink_capacity();
            let Some(rate) = self.subscriptions.compute_max_rate(id, capacity) else { return };
            let kbps = rate.as_kbps().try_into().unwrap_or(u16::MAX);
            endpoint.send_message(deadline, id, &Message::MaxRate { kbps });
        }
    }

    /// Adapts the window to the downlink. `round_trip` is a typical neighbour's.
    pub fn update_window<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        now: Instant,
        round_trip: Duration,
    ) {
        let subscriptions = &self.subscriptions;
        let pushed =
            subscriptions.get_needs().iter().filter(|need| subscriptions.is_pushed(need.stripe));
        let link = endpoint.get_link();
        let headroom = link.get_downlink_capacity() - pushed.map(|need| need.rate).sum::<Bitrate>();
        self.has_stale_queue = self.stale_blocks.detect_queue(now, endpoint.get_answer_lag(now))
            && !link.has_dominant_cross_traffic();
        let queue_delay = link.get_downlink_queue_delay(now);
        let delays = match self.has_stale_queue {
            true => (queue_delay.max(MIN_STALE_QUEUE_DELAY), Duration::ZERO),
            false => (queue_delay, link.get_cross_traffic_delay(now)),
        };
        self.window.update(delays, (link.get_downlink_capacity(), headroom), round_trip);
    }

    /// Returns the number of layers that may be pushed into an overloaded or silent downlink.
    fn count_deliverable_layers<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
    ) -> Option<usize> {
        let link = endpoint.get_link();
        let downlink = DownlinkState {
            capacity: link.get_downlink_capacity(),
            queue_delay: self.window.get_own_queue_delay(),
            silence: link.get_downlink_silence(now) - link.get_delay_tolerance(now),
            is_congested: link.is_downlink_congested(now),
        };
        downlink.count_deliverable_layers(&stream.get_layout())
    }
}
