//! The receive path of a viewer: which stripes arrive from whom, and how fast.
//!
//! The [`Receiver`] takes values and a read-only view of the stream, and returns [`Command`]s. It
//! holds no connection and sends nothing. `docs/architecture.md` shows its control loops.

mod arrival;
mod bidding;
mod command;
mod dormant_round;
mod fetched;
mod flow;
mod input;
mod requests;
mod round;
mod shortage;
mod supplier_filter;
#[cfg(test)]
mod tests;

use smallvec::SmallVec;

pub use self::command::{Command, Commands, ReceiverState, SegmentAge};
use self::dormant_round::DormantTrees;
use self::flow::FlowController;
pub use self::input::{Arrival, RoundInput};
pub use self::requests::DownloadScheduler;
use self::shortage::ShortageDetector;
use self::supplier_filter::SupplierFilter;
use crate::allocation::{Need, Subscriptions};
use crate::delivery::{Availability, StreamState};
use crate::link::{DownlinkEstimate, LinkEstimate, LinkLoad};
use crate::parameters::get_layers_wire_rate;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Bid, PeerTag, StripeSet, TreePath};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, Mechanisms, Suite};

/// A paused stripe loses its children at this lag.
const MAX_PAUSED_LAG: Duration = Duration::from_secs(1);

/// Passes values between the components of the receive path.
///
/// At each tick, call [`detect_collapse`](Self::detect_collapse), update the link with
/// [`add_link_load`](Self::add_link_load), and then call [`update_window`](Self::update_window) and
/// [`run_periodic_round`](Self::run_periodic_round). Call [`run_due_round`](Self::run_due_round)
/// at [`poll_timeout`](Self::poll_timeout).
pub struct Receiver {
    subscriptions: Subscriptions,
    flow: FlowController,
    downloads: DownloadScheduler,
    filter: SupplierFilter,
    shortage: ShortageDetector,
    /// Present while the viewer is dormant.
    dormant_trees: Option<Box<DormantTrees>>,
    tag: PeerTag,
    mechanisms: Mechanisms,
    max_layer_count: usize,
    /// When an event has made a round due.
    round_at: Instant,
    first_round_at: Option<Instant>,
}

impl Receiver {
    pub fn new(
        tag: PeerTag,
        mechanisms: Mechanisms,
        max_layer_count: usize,
        random: &mut fastrand::Rng,
    ) -> Self {
        Self {
            subscriptions: Subscriptions::new(tag, random),
            flow: FlowController::default(),
            downloads: DownloadScheduler::new(random.fork()),
            filter: SupplierFilter::default(),
            shortage: ShortageDetector::default(),
            dormant_trees: None,
            tag,
            mechanisms,
            max_layer_count,
            round_at: Instant::NEVER,
            first_round_at: None,
        }
    }

    /// Drops all state that holds a chunk number.
    pub fn reset_stripe_state(&mut self, random: &mut fastrand::Rng) {
        self.subscriptions = Subscriptions::new(self.tag, random);
        self.flow.reset_stripe_state();
        self.downloads = DownloadScheduler::new(random.fork());
        self.filter = SupplierFilter::default();
        self.shortage.reset_parent_state();
        if self.dormant_trees.is_some() {
            self.start_base_layer(0);
        }
        self.round_at = Instant::NEVER;
    }

    pub fn set_max_layer_count(&mut self, max_layer_count: usize) {
        self.max_layer_count = max_layer_count;
    }

    pub fn get_state(&self) -> ReceiverState {
        let flow = self.flow.get_state();
        ReceiverState {
            layer_count: self.subscriptions.layers.get_layer_count(),
            unmet_need: self.subscriptions.get_unmet_need(),
            queue_delay: flow.queue_delay,
            is_window_closed: flow.is_closed,
            is_base_only: flow.is_base_only,
            is_refused: self.shortage.is_refused(),
        }
    }

    /// Returns when [`Self::run_due_round`] is due.
    pub fn poll_timeout(&self) -> Instant {
        self.round_at.min(self.downloads.poll_timeout())
    }

    /// Makes a round due at `now`.
    pub fn request_round(&mut self, now: Instant) {
        self.round_at = now;
    }
}

/// The link.
impl Receiver {
    /// Gives up the enhancement layers if the downlink barely holds the base layer.
    pub fn detect_collapse<S: Suite>(
        &mut self,
        now: Instant,
        stream: &StreamState<S>,
        downlink: &DownlinkEstimate,
        commands: &mut Commands,
    ) {
        let (base, has_credit) = (stream.get_base_layer(now), self.subscriptions.has_credit(0));
        let is_slow = stream.is_slow_downlink(downlink.capacity);
        if self.flow.detect_collapse(now, downlink, is_slow, base, has_credit) {
            commands.push(Command::LimitUplink);
        }
        if self.flow.get_state().is_base_only {
            self.subscriptions.layers.limit_layers(1);
        }
    }

    /// Returns `uplink_load` with the part that the subscriptions add.
    pub fn add_link_load<S: Suite>(
        &self,
        now: Instant,
        stream: &StreamState<S>,
        uplink_load: LinkLoad,
    ) -> LinkLoad {
        let (layers, layout) = (&self.subscriptions.layers, stream.get_layout());
        let arrived_chunk = stream
            .get_deadlines(now)
            .map_or(0, |deadlines| deadlines.get_live_chunk().saturating_sub(2));
        let layer_count = layers.count_started_layers(arrived_chunk);
        let pushed_count = layer_count.min(self.subscriptions.count_pushed_layers());
        // A stalled feed leaves no queue and no estimate, which looks like a fast downlink.
        let has_next_layer = layer_count < LAYER_COUNT && !stream.get_base_layer(now).is_silent();
        LinkLoad {
            // In a shortage, the viewer's own bid wins only with the uplink that it has measured.
            is_in_demand: uplink_load.is_in_demand || self.shortage.is_refused(),
            subscribed: get_layers_wire_rate(&layout, pushed_count),
            received: get_layers_wire_rate(&layout, layer_count),
            next_layer: has_next_layer.then(|| get_layers_wire_rate(&layout, layer_count + 1)),
            has_shortfall: layers.has_shortfall(),
            ..uplink_load
        }
    }

    /// Adapts the window to the updated `link`. `round_trip` is a typical neighbour's.
    pub fn update_window(&mut self, now: Instant, link: &LinkEstimate, round_trip: Duration) {
        let subscriptions = &self.subscriptions;
        let pushed =
            subscriptions.get_needs().iter().filter(|need| subscriptions.is_pushed(need.stripe));
        self.flow.update_window(now, link, pushed.map(|need| need.rate).sum(), round_trip);
    }
}

/// The neighbours.
impl Receiver {
    /// Applies what is known of `key` to its new session `id`.
    pub fn add_neighbour(&mut self, id: SessionId, key: PublicKey) {
        self.subscriptions.parents.add_supplier(id, key);
    }

    pub fn remove_neighbour(&mut self, now: Instant, id: SessionId, key: PublicKey) {
        self.subscriptions.remove_secondary_parent(now, id, None);
        self.subscriptions.parents.remove_supplier(now, id, key);
        self.subscriptions.remove_backup(id);
        self.downloads.remove_source(now, id);
    }

    /// Makes the segments due again that were expected from a neighbour which `is_lost`.
    pub fn restart_downloads(&mut self, now: Instant, is_lost: impl Fn(SessionId) -> bool) {
        self.downloads.restart_downloads(is_lost);
        self.request_round(now);
    }

    /// Sends `id` all of its bids by `deadline`, and its share of a downlink of `capacity`.
    pub fn send_bids(
        &self,
        deadline: Instant,
        id: SessionId,
        capacity: Bitrate,
        commands: &mut Commands,
    ) {
        commands.extend(self.build_max_rate(deadline, id, capacity));
        commands.push(Command::SendBids { id, deadline, bids: self.subscriptions.build_bids(id) });
    }

    /// Returns whether `id` is a parent, or has a bid to answer.
    pub fn is_supplier(&self, id: SessionId) -> bool {
        self.subscriptions.is_supplier(id)
    }

    pub fn get_parent(&self, stripe: usize) -> Option<SessionId> {
        self.subscriptions.parents.get_parent(stripe).map(|parent| parent.id)
    }

    /// See [`Subscriptions::list_parents`].
    pub fn list_parents(&self) -> SmallVec<[SessionId; 16]> {
        self.subscriptions.list_parents()
    }

    /// See [`DownloadScheduler::list_sources`].
    pub fn list_sources(&self) -> SmallVec<[SessionId; 4]> {
        self.downloads.list_sources()
    }

    /// See [`Subscriptions::select_query_need`].
    pub fn select_query_need(
        &self,
        skips_unmet: bool,
        get_price: impl Fn(SessionId) -> u16,
        random: &mut fastrand::Rng,
    ) -> Option<Need> {
        self.subscriptions.select_query_need(self.mechanisms.masks, skips_unmet, get_price, random)
    }

    /// Returns the command that tells `id` its share of `capacity`, if bursts overflow the
    /// downlink's queue.
    fn build_max_rate(
        &self,
        deadline: Instant,
        id: SessionId,
        capacity: Bitrate,
    ) -> Option<Command> {
        if !self.flow.needs_pacing(deadline) {
            return None;
        }
        let rate = self.subscriptions.compute_max_rate(id, capacity)?;
        Some(Command::SendMaxRate { id, deadline, rate })
    }
}

/// What the viewer can relay.
impl Receiver {
    pub fn get_received_stripes(&self) -> StripeSet {
        self.subscriptions.get_received_stripes()
    }

    /// See [`Subscriptions::get_subscribable_stripes`].
    pub fn get_subscribable_stripes(&self) -> StripeSet {
        let stripes = self.subscriptions.get_subscribable_stripes();
        self.dormant_trees.as_ref().map_or(stripes, |trees| stripes & trees.rooted)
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
        self.get_received_stripes().iter().filter(is_relayed).collect()
    }

    /// Returns the relays above the viewer in the tree of `stripe`.
    pub fn get_path(&self, stripe: usize) -> &TreePath {
        self.subscriptions.parents.get_path(stripe)
    }

    /// Returns the path that the children of `stripe` are told.
    pub fn get_child_path(&self, stripe: usize) -> TreePath {
        self.subscriptions.get_child_path(stripe)
    }

    /// Returns the path to grant `bid` of the neighbour `id` with, unless that would form a loop.
    pub fn find_grant_path(&self, id: SessionId, tag: PeerTag, bid: &Bid) -> Option<TreePath> {
        Some(self.get_child_path(bid.demand.stripe.into()))
            .filter(|path| !path.is_loop(tag, bid.subtree_size))
            .filter(|_| !self.subscriptions.parents.is_crossing_bid(id, bid))
    }
}

/// Playback, and shortages of uplink.
impl Receiver {
    /// Starts the base layer at `first_chunk`, unless it has started.
    pub fn start_base_layer(&mut self, first_chunk: u32) {
        self.subscriptions.layers.start_base_layer(first_chunk);
    }

    /// Returns the first chunk that the viewer needs, once the base layer has started.
    pub fn get_first_chunk(&self) -> Option<u32> {
        self.subscriptions.layers.get_first_chunk(0)
    }

    /// Gives up the chunks before `first_chunk`.
    pub fn skip_backlog(&mut self, first_chunk: u32) {
        self.subscriptions.layers.skip_backlog(first_chunk);
    }

    /// Withdraws the base credit until the backlog has been requested.
    pub fn start_catch_up(&mut self, now: Instant) {
        self.flow.start_catch_up(now);
    }

    /// Records that the player can decode `layer_count` layers.
    pub fn record_playout(&mut self, now: Instant, horizon: Duration, layer_count: usize) {
        self.shortage.record_playout(now, horizon, layer_count > 0);
        self.subscriptions.layers.record_playout(layer_count);
    }

    /// See [`ShortageDetector::set_awaiting_capacity`].
    pub fn set_awaiting_capacity(&mut self, is_awaiting_capacity: bool) {
        self.shortage.set_awaiting_capacity(is_awaiting_capacity);
    }

    /// See [`ShortageDetector::record_refusal`].
    pub fn record_refusal<S: Suite>(
        &mut self,
        now: Instant,
        stream: &StreamState<S>,
        is_origin_new: bool,
    ) {
        let (base, horizon) = (stream.get_base_layer(now), stream.get_horizon());
        self.shortage.record_refusal(now, base, horizon, is_origin_new);
    }

    /// See [`ShortageDetector::lacks_base_parent`].
    pub fn lacks_base_parent(&self, now: Instant) -> bool {
        self.shortage.lacks_base_parent(now)
    }

    /// See [`ShortageDetector::lacks_capacity`].
    pub fn lacks_capacity<S: Suite>(&self, now: Instant, stream: &StreamState<S>) -> bool {
        self.shortage.lacks_capacity(now, stream.get_base_layer(now), stream.get_horizon())
    }

    /// See [`ShortageDetector::get_max_origin_duration`].
    pub fn get_max_origin_duration<S: Suite>(
        &self,
        now: Instant,
        stream: &StreamState<S>,
    ) -> Option<Duration> {
        self.shortage.get_max_origin_duration(now, stream.get_base_layer(now), stream.get_horizon())
    }
}
