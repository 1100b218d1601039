//! The supplying side of an origin or a viewer. It wires the components that answer bids, requests
//! and queries to the endpoint and the upload queue.

mod bids;
mod dormancy;
mod introductions;
mod requests;
mod servers;

use std::net::IpAddr;
use std::sync::Arc;

use crate::allocation::{
    BaseLoad, BudgetController, BudgetInput, CpuLimit, HOP_QUEUE_DELAY, Price, UplinkAllocator,
    estimate_capacity, value,
};
use crate::audience::aggregation::UplinkSample;
use crate::connection::{Endpoint, SessionMap};
pub use crate::delivery::ACKNOWLEDGEMENT_INTERVAL;
use crate::delivery::{
    Availability, DeclinePacer, FeedbackMonitor, RequestAdmission, RushDetector, StreamState,
    Transfer, Transmitter, UploadScheduler,
};
use crate::link::LinkLoad;
use crate::membership::{Advertiser, Introducer, Neighbours, RelayTable};
pub use crate::parameters::HEARTBEAT_INTERVAL;
use crate::parameters::{Deadlines, NEIGHBOUR_SAMPLE_COUNT, get_stripe_wire_rate};
use crate::session::SessionId;
use crate::stream::Segment;
use crate::wire::{Advertisement, Bid, Demand, Message, Reachability, StripeSet, TreePath};
use crate::{
    Bitrate, Duration, Instant, LAYER_COUNT, PacketBuffer, PeerConfig, Role, Status, Suite,
    Transmit, ViewerLimits,
};

/// Periodic messages wait this long for a report or a block to carry them, which saves a packet.
pub const PIGGYBACK_DELAY: Duration = Duration::from_millis(300);
/// A viewer advertises to each neighbour this often.
pub const ADVERTISEMENT_INTERVAL: Duration = Duration::from_millis(1_200);
/// An origin advertises to each child this often.
const ORIGIN_ADVERTISEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A viewer bids for a layer only if most of it fits. One that has not fitted for this long counts
/// as demand, without which an uplink that carries a still picture is never measured.
const BLOCKED_LAYER_TIMEOUT: Duration = Duration::from_secs(3);

/// The lowest price of an origin and of a relay server, which makes viewers prefer each other.
const MIN_SERVER_PRICE: u16 = 900;

/// What a role lets its relay supply.
#[derive(Debug, Clone, Copy)]
pub struct Supply {
    /// The stripes whose children stay.
    pub received: StripeSet,
    /// The stripes that take further children.
    pub subscribable: StripeSet,
    /// Whether the peer may send media at all.
    pub is_enabled: bool,
    /// The delay that the peer's own downlink adds to its children's acknowledgements.
    pub queue_delay: Duration,
}

/// The fields of the advertisement that the role sets.
#[derive(Debug, Clone, Copy, Default)]
pub struct RoleAdvertisement {
    pub unmet: Option<Demand>,
    pub reachability: Reachability,
}

pub struct Relay {
    /// The stripes that a viewer takes from a CDN, and offers beside those of its [`Supply`].
    pub sourced_stripes: StripeSet,
    pub allocator: UplinkAllocator,
    pub availability: Availability,
    pub neighbours: Neighbours,
    pub advertisement: RoleAdvertisement,
    /// Only an origin has any.
    pub servers: RelayTable,
    admission: RequestAdmission,
    advertiser: Advertiser,
    budget: BudgetController,
    cpu_limit: CpuLimit,
    is_overloaded: bool,
    declines: DeclinePacer,
    feedback: FeedbackMonitor,
    introducer: Introducer,
    price: Price,
    rush: RushDetector,
    /// For how long an origin with an uncertain uplink has had room for every stripe that its
    /// neighbours lack, but not for the whole layer of one.
    blocked_layer_duration: Duration,
    uploads: UploadScheduler,
    /// For each silent child, the chunk and the stripe of each push that it has missed.
    withheld_pushes: SessionMap<Vec<(u32, u8)>>,
    transmitter: Transmitter,
    limits: ViewerLimits,
    is_origin: bool,
    /// Whether the peer is an origin or a relay server.
    is_server: bool,
    is_draining: bool,
    /// The sent bytes of padding when the peer last became dormant.
    dormant_since_probe_bytes: u64,
}

impl Relay {
    pub fn new(config: &PeerConfig, random: fastrand::Rng) -> Self {
        let (is_origin, is_server) = (config.role == Role::Origin, config.role.is_open_server());
        let min_price = if is_server { MIN_SERVER_PRICE } else { 0 };
        Self {
            sourced_stripes: StripeSet::EMPTY,
            is_origin,
            is_server,
            servers: RelayTable::default(),
            limits: config.limits,
            is_draining: false,
            dormant_since_probe_bytes: 0,
            uploads: UploadScheduler::default(),
            withheld_pushes: SessionMap::default(),
            transmitter: Transmitter::new(true),
            allocator: UplinkAllocator::new(is_origin),
            availability: Availability::default(),
            neighbours: Neighbours::new(!is_origin),
            advertisement: RoleAdvertisement::default(),
            admission: RequestAdmission::default(),
            advertiser: Advertiser::new(is_origin.then_some(ORIGIN_ADVERTISEMENT_INTERVAL)),
            budget: BudgetController::default(),
            cpu_limit: CpuLimit::default(),
            is_overloaded: false,
            rush: RushDetector::default(),
            declines: DeclinePacer::default(),
            feedback: FeedbackMonitor::default(),
            introducer: Introducer::new(random),
            blocked_layer_duration: Duration::ZERO,
            price: if config.mechanisms.prices { Price::new(min_price) } else { Price::FREE },
        }
    }

    pub fn set_limits(&mut self, limits: ViewerLimits) {
        self.limits = limits;
    }

    /// Sets whether the driver is behind with its sessions' datagrams.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    /// Hands all children over, and takes no others.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Returns whether the peer has a child or a waiting transfer.
    pub fn has_receivers(&self) -> bool {
        self.allocator.get_child_count() > 0
            || self.uploads.peek_transfer().is_some()
            || self.uploads.get_resume_time() != Instant::NEVER
    }

    /// See [`StreamState::advance_window`].
    pub fn advance_window<S: Suite>(&mut self, stream: &mut StreamState<S>, now: Instant) {
        stream.advance_window(now, &mut self.uploads);
    }

    /// See [`StreamState::apply_clock`].
    pub fn apply_clock<S: Suite>(&mut self, stream: &mut StreamState<S>, now: Instant) -> bool {
        stream.apply_clock(now, &mut self.uploads)
    }

    pub fn poll_timeout(&self) -> Instant {
        self.transmitter.poll_timeout()
    }

    /// See [`Transmitter::poll_transmit`].
    pub fn poll_transmit<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        buffer: &mut impl PacketBuffer,
        get_path: impl Fn(usize) -> TreePath,
    ) -> Option<Transmit> {
        self.transmitter.poll_transmit(endpoint, &mut self.uploads, now, buffer, get_path)
    }

    pub fn get_spare(&self) -> Bitrate {
        self.budget.get_budget() - self.allocator.get_granted()
    }

    pub fn get_uplink_sample(&self) -> UplinkSample {
        UplinkSample { budget: self.budget.get_budget(), granted: self.allocator.get_granted() }
    }

    /// Returns the uplink's part of the load.
    pub fn get_link_load<S: Suite>(&self, endpoint: &Endpoint<S>, may_pad: bool) -> LinkLoad {
        LinkLoad {
            granted: self.allocator.get_granted(),
            is_in_demand: self.price.has_unmet_demand()
                || self.blocked_layer_duration >= BLOCKED_LAYER_TIMEOUT,
            may_relay: may_pad && self.is_relaying_allowed(endpoint),
            max_upload: endpoint.get_max_upload(),
            ..LinkLoad::default()
        }
    }

    pub fn complete_status(&self, status: &mut Status) {
        status.budget_kbps = self.budget.get_budget().as_kbps();
        status.granted_kbps = self.allocator.get_granted().as_kbps();
        status.is_in_demand = self.price.has_unmet_demand();
        status.backlog_bytes = self.uploads.get_backlog_bytes();
        status.price = self.price.get_value();
        status.child_count = self.allocator.get_child_count();
    }

    pub fn remove_neighbour(&mut self, id: SessionId) {
        for stripe in self.allocator.get_stripes(id).iter() {
            self.allocator.release_child(id, stripe);
        }
        self.uploads.remove_receiver(id);
        self.withheld_pushes.remove(id);
        self.admission.remove_requester(id);
        self.advertiser.remove_child(id);
        self.declines.remove_requester(id);
        self.feedback.remove_receiver(id);
        self.neighbours.remove_neighbour(id);
        self.servers.remove_relay(id);
    }

    /// Follows the uplink: updates the budget, the children, the price and the advertisement.
    pub fn run_tick<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        elapsed: Duration,
        supply: Supply,
        random: &mut fastrand::Rng,
    ) {
        let Some(deadlines) = stream.get_deadlines(now) else { return };
        let supply = Supply {
            received: supply.received | self.sourced_stripes,
            subscribable: supply.subscribable | self.sourced_stripes,
            ..supply
        };
        self.feedback.set_queue_delay(supply.queue_delay);
        self.feedback.set_delay_tolerance(endpoint.get_downlink_estimate(now).delay_tolerance);
        for id in self.feedback.take_due_receivers(now) {
            self.check_receiver(endpoint, stream, now, id);
        }
        let base_rate = get_stripe_wire_rate(&stream.get_layout(), 0);
        self.update_budget(endpoint, now, elapsed, &deadlines, base_rate, supply.is_enabled);
        let budget = self.budget.get_budget();
        let layer_count = if self.is_origin { LAYER_COUNT } else { self.limits.max_layer_count };
        let allowed = StripeSet::from_layers(&stream.get_layout(), layer_count);
        let held =
            if budget > Bitrate::ZERO { supply.received & allowed } else { StripeSet::EMPTY };
        let (advertiser, availability) = (&mut self.advertiser, &self.availability);
        let withdrawn = match stream.is_dormant() {
            true => advertiser.update_dormant_stripes(
                &deadlines,
                availability,
                held & supply.subscribable,
            ),
            false => advertiser.update_stripes(&deadlines, availability, held, supply.subscribable),
        };
        let limits = (budget, self.budget.get_shedding_limit());
        for child in self.allocator.update(now, stream.get_layout(), supply.received, limits) {
            self.revoke_child(endpoint, stream, now, &child);
        }
        if let Some(limit) = self.budget.poll_handover(now) {
            let mut children = self.allocator.list_excess_children(limit);
            for stripe in (supply.received - allowed).iter() {
                children
                    .extend(self.allocator.iter_children(stripe).map(|child| (child.id, stripe)));
            }
            for (id, stripe) in children {
                let notice = Message::Revoke { stripe: stripe as u8, is_draining: true };
                endpoint.send_message(now, id, &notice);
            }
        }
        self.update_price(endpoint, stream, now, elapsed, random);
        self.advertise_to_children(endpoint, stream, now, withdrawn);
    }

    /// Queues the advertisement, with the spare uplink and the price of this moment.
    pub fn send_advertisement<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        deadline: Instant,
        id: SessionId,
    ) {
        let advertisement = self.build_advertisement(endpoint, stream, id);
        endpoint.send_message(deadline, id, &Message::Advertisement(advertisement));
    }

    /// Returns the advertisement for `id`, which depends on that neighbour's address and NAT.
    pub fn build_advertisement<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        id: SessionId,
    ) -> Advertisement {
        let mut advertisement = self.advertiser.describe_stripes();
        // Children would otherwise request each queued push elsewhere, and so sustain the queues.
        if let Some(lag) = advertisement.get_lag(0).filter(|_| self.is_server) {
            advertisement.set_lag(0, lag + (self.uploads.get_base_delay() - HOP_QUEUE_DELAY));
        }
        advertisement.budget_kbps = self.budget.get_budget().as_kbps() as u32;
        // An origin's last base slot has exactly that rate, and would fit no bid if it were rounded down.
        let spare = self.get_spare();
        advertisement.spare_kbps = match spare == get_stripe_wire_rate(&stream.get_layout(), 0) {
            true => spare.as_bps().div_ceil(1_000),
            false => spare.as_kbps(),
        } as u32;
        advertisement.price = self.price.get_value();
        advertisement.lowest_value = match get_address(endpoint, id) {
            Some(address) => self.allocator.get_lowest_value_for(address),
            None => self.allocator.get_lowest_value(),
        };
        advertisement.debt_ms = self.uploads.get_debt().as_millis().try_into().unwrap_or(u16::MAX);
        advertisement.unmet = self.advertisement.unmet;
        advertisement.reachability = self.advertisement.reachability;
        advertisement.transports = endpoint.get_viewer_transports();
        advertisement.is_relay_server = self.is_server && !self.is_origin;
        advertisement.unseeded = match self.neighbours.is_behind_symmetric_nat(id) {
            true => StripeSet::EMPTY,
            false => self.allocator.get_unseeded_stripes(),
        };
        advertisement.epoch = stream.get_store().get_epoch_tag().unwrap_or_default();
        advertisement.is_dormant = stream.is_dormant();
        advertisement
    }

    /// Pushes a verified segment to the children whose credit covers it.
    pub fn forward_segment(&mut self, segment: &Arc<Segment>) {
        let children = self.allocator.iter_children(segment.get_stripe());
        for child in children.filter(|child| child.chunks.contains(segment.get_chunk())) {
            if child.has_credit(segment.get_chunk()) {
                let transfer = Transfer::for_push(child.id, segment);
                self.uploads.push_transfer(transfer, child.get_push_value());
            } else if child.is_silent {
                self.withheld_pushes.get_mut(child.id).push((segment.get_chunk(), child.stripe));
            }
        }
    }

    /// Tells the children of a stalled or dormant `stripe` their new `path`. Otherwise blocks carry it, but none
    /// flows around a loop, and answers to renewals would take 700 ms per hop.
    pub fn forward_path<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        stripe: usize,
        path: &TreePath,
    ) {
        let is_stalled = !self.advertiser.get_subscribable_stripes().contains(stripe);
        for child in self.allocator.iter_children(stripe) {
            if is_stalled || endpoint.get_connections()[child.id].is_dormant() {
                let (path, chunks) = (path.clone(), child.chunks);
                let grant = Message::Grant { stripe: stripe as u8, path, chunks };
                endpoint.send_message(now, child.id, &grant);
            }
        }
    }

    /// Handles the messages that ask something of this peer's uplink or neighbours, and ignores the
    /// others. `get_path` returns the path to grant a bid with, or `None` if that would form a loop.
    pub fn handle_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        message: Message<'_>,
        get_path: impl Fn(&Bid) -> Option<TreePath>,
    ) {
        if self.is_server {
            let is_fallback =
                endpoint.is_fallback_session(id) || self.neighbours.is_servers_only(id);
            self.allocator.set_fallback(id, is_fallback);
        }
        match message {
            Message::Bids(bids) => self.handle_bids(endpoint, stream, now, id, &bids, get_path),
            Message::Request { demand, chunk, blocks } => {
                self.handle_request(endpoint, stream, now, id, (demand, chunk, blocks))
            }
            Message::MaxRate { kbps } => {
                // Below the rate of its pushes, a receiver's backlog would grow without limit.
                let min_rate = (self.allocator.get_held_rates(id).0)
                    .max(get_stripe_wire_rate(&stream.get_layout(), 0));
                let rate = Bitrate::from_kbps(kbps.into()).max(min_rate);
                return self.uploads.set_receiver_rate(now, id, rate);
            }
            Message::Query(query) => self.handle_query(endpoint, stream, now, id, &query),
            Message::Introduce { key, transport, signal } => {
                self.forward_introduction(endpoint, now, id, &key, transport, signal)
            }
            Message::Advertisement(advertisement) => {
                return self.handle_advertisement(endpoint, stream, now, id, advertisement);
            }
            _ => return,
        }
        endpoint.renew_lease(now, id);
    }

    /// Returns whether the user's limits let the peer take children.
    pub fn is_relaying_allowed<S: Suite>(&self, endpoint: &Endpoint<S>) -> bool {
        self.limits.is_relaying_allowed(endpoint.get_counters().sent.get_total())
            && !self.is_draining
    }

    /// Suspends or resumes the stripes of `id` by the age of its feedback, and returns the silent ones.
    fn check_receiver<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
    ) -> StripeSet {
        let Some(receiver) = endpoint.get_connections().get(id) else { return StripeSet::EMPTY };
        let silent = self.feedback.get_silent_stripes(now, receiver);
        self.allocator.set_silent_stripes(id, silent);
        let mut withheld = self.withheld_pushes.remove(id);
        if silent.is_empty() {
            self.backfill_withheld_pushes(endpoint, stream, now, id, &withheld);
        } else {
            // After a longer silence, the receiver has requested the segments elsewhere.
            if !silent.contains(0) {
                withheld.extend(self.uploads.iter_enhancement_pushes(id));
                *self.withheld_pushes.get_mut(id) = withheld;
            }
            self.uploads.cancel_enhancements(id);
        }
        if !self.allocator.get_stripes(id).is_empty() || self.uploads.has_waiting_transfers(id) {
            self.feedback.watch_receiver(now, receiver);
        }
        silent
    }

    fn update_budget<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        now: Instant,
        elapsed: Duration,
        deadlines: &Deadlines,
        base_rate: Bitrate,
        is_enabled: bool,
    ) {
        let (measured, horizon) = (endpoint.get_uplink_budget(), deadlines.get_horizon());
        let rates = (self.allocator.get_granted(), measured.admission_limit);
        self.cpu_limit.update_rate(elapsed, self.is_overloaded, rates);
        let measured = self.cpu_limit.limit_budget(measured, self.allocator.get_base_rate());
        let capacity = estimate_capacity(measured);
        let pushed = self.allocator.get_pushed_rate(deadlines.get_live_chunk());
        self.uploads.update_debt(now, elapsed, capacity, pushed);
        // What the uplink cannot send within the horizon would arrive too late.
        let rate = capacity.max(self.allocator.get_granted());
        self.uploads.set_max_backlog(rate.get_transfer_bytes(horizon));
        let used_bytes = self.limits.get_quota_used_bytes(endpoint.get_counters().sent.get_total());
        let input = BudgetInput {
            measured,
            debt: self.uploads.get_debt(),
            origin_marginal_value: self.allocator.get_lowest_value().filter(|_| self.is_server),
            origin_base_load: self.is_server.then(|| BaseLoad {
                child_count: self.allocator.count_base_children(),
                rate: base_rate,
            }),
            horizon,
            is_enabled,
            is_allowed: self.is_relaying_allowed(endpoint),
            max_upload: endpoint.get_max_upload(),
            max_layer_count: self.limits.max_layer_count,
            remaining_quota_bytes: (self.limits.upload_quota_bytes)
                .map(|quota_bytes| quota_bytes.saturating_sub(used_bytes)),
        };
        self.budget.update_limits(now, &input);
    }

    fn update_price<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        elapsed: Duration,
        random: &mut fastrand::Rng,
    ) {
        let (layout, subscribable) =
            (stream.get_layout(), self.advertiser.get_subscribable_stripes());
        let is_uncertain = self.is_server && endpoint.get_link().is_uplink_uncertain();
        let (spare, mut has_blocked_layer) = (self.get_spare(), false);
        let unmet = (endpoint.get_connections().sample(random, NEIGHBOUR_SAMPLE_COUNT))
            .filter_map(|connection| self.neighbours.get_unmet_demand(now, connection))
            .map(|demand| {
                let rate = get_stripe_wire_rate(&layout, demand.stripe.into());
                // A stripe that the layout lacks has no layer.
                let layer = layout.get_layer(demand.stripe.into());
                has_blocked_layer |= is_uncertain
                    && layer < crate::LAYER_COUNT
                    && rate * layout.get_stripes(layer).len() as u64 > spare;
                let value = value::compute_offered_value(demand, &layout, subscribable);
                (value, rate)
            });
        self.price.update(elapsed, spare, get_stripe_wire_rate(&layout, 0), unmet);
        self.blocked_layer_duration = match has_blocked_layer && !self.price.has_unmet_demand() {
            true => self.blocked_layer_duration + elapsed,
            false => Duration::ZERO,
        };
    }

    /// Advertises to the idle children, to those of the `withdrawn` stripes, and to those in turn.
    /// A viewer announces a newly opened stripe to every neighbour.
    fn advertise_to_children<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        withdrawn: StripeSet,
    ) {
        let mut urgent = self.advertiser.poll_heartbeats(now, endpoint.get_connections());
        let affected = withdrawn.iter().flat_map(|stripe| self.allocator.iter_children(stripe));
        urgent.extend(affected.map(|child| child.id));
        let has_free_slot = self.get_spare() >= get_stripe_wire_rate(&stream.get_layout(), 0);
        if !self.is_origin && self.advertiser.poll_announcement(now, has_free_slot) {
            let neighbours = endpoint.get_connections().iter();
            // The whole audience opens a stripe within seconds, which a throttling origin cannot read.
            let responsive =
                neighbours.filter(|other| other.is_responsive() && !other.is_throttled());
            urgent.extend(responsive.map(|other| other.get_id()));
        }
        urgent.sort_unstable();
        urgent.dedup();
        for id in urgent {
            self.send_advertisement(endpoint, stream, now, id);
        }
        for id in self.advertiser.poll_refreshes(now) {
            if !stream.is_dormant() {
                self.send_advertisement(endpoint, stream, now + PIGGYBACK_DELAY, id);
            }
        }
    }
}

fn get_address<S: Suite>(endpoint: &Endpoint<S>, id: SessionId) -> Option<IpAddr> {
    endpoint.get_sessions().get_locator(id).map(|locator| locator.get_address().ip())
}
