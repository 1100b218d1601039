//! A viewer's sessions: to its primary origin, to the suppliers that it is offered, and standbys.

mod dialing;
mod origins;

use smallvec::SmallVec;

use super::Viewer;
use crate::allocation::Supplier;
use crate::connection::{Connection, ConnectionEvent, Endpoint, PeerKind};
use crate::delivery::{BaseLayer, StreamState};
use crate::membership::{
    AddressMonitor, DialBudget, Discovery, OriginSelector, Signalling, Urgency,
};
use crate::parameters::count_fitting_layers;
use crate::receive::{Receiver, ReceiverState};
use crate::role::relay::{ADVERTISEMENT_INTERVAL, Relay};
use crate::session::{InboundPolicy, PublicKey, SessionId};
use crate::throttle::Throttle;
use crate::transport::ReachabilityTester;
use crate::wire::{Demand, Message, Pong, Query, Reachability};
use crate::{Duration, Instant, Suite};

/// The strongest neighbours, whose sessions stay open as holders even while they are not parents.
const STANDBY_COUNT: usize = 4;
/// A viewer that lacks several layers changes its primary origin this often. An origin introduces only
/// its own viewers, which after a partition may all be as short of uplink as this one.
const SHORTAGE_PRIMARY_DURATION: Duration = Duration::from_secs(20);

pub struct Membership {
    origins: OriginSelector,
    /// An origin with a session, which the next tick pings because of its answer to a probe.
    candidate: Option<PublicKey>,
    discovery: Discovery,
    dial_budget: DialBudget,
    tester: ReachabilityTester,
    address: AddressMonitor,
    /// The origin that got the last claim to an alternate address, and when.
    alternate_claim: Option<(SessionId, Instant)>,
    signalling: Signalling,
    standbys: SmallVec<[SessionId; STANDBY_COUNT]>,
    /// When the primary origin last lacked the feed.
    stalled_at: Option<Instant>,
}

impl Viewer {
    /// Applies [`ViewerLimits::is_servers_only`](crate::ViewerLimits::is_servers_only), and tells
    /// the origins of a change at once, because they offer the viewer by its advertisement.
    pub fn set_servers_only<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        is_servers_only: bool,
    ) {
        if is_servers_only == endpoint.is_servers_only() {
            return;
        }
        endpoint.set_servers_only(now, is_servers_only);
        self.membership.signalling = Signalling::default();
        // A viewer that consents during a long wait starts its search at the full rate.
        if stream.is_dormant() {
            self.membership.discovery.set_dormant(now, true);
        }
        let servers = endpoint.get_connections().iter().filter(|other| other.is_established());
        for id in servers.map(Connection::get_id).collect::<Vec<_>>() {
            self.relay.send_advertisement(endpoint, stream, now, id);
        }
    }
}

impl Membership {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            origins: OriginSelector::new(random.fork()),
            candidate: None,
            discovery: Discovery::new(random.fork()),
            dial_budget: DialBudget::default(),
            tester: ReachabilityTester::default(),
            address: AddressMonitor::default(),
            alternate_claim: None,
            signalling: Signalling::default(),
            standbys: SmallVec::new(),
            stalled_at: None,
        }
    }

    pub fn get_primary_origin(&self) -> Option<SessionId> {
        self.origins.get_primary()
    }

    pub fn get_throttle(&self) -> Throttle {
        self.origins.get_throttle()
    }

    /// See [`OriginSelector::has_connected_within`].
    pub fn has_connected_within(&self, now: Instant, duration: Duration) -> bool {
        self.origins.has_connected_within(now, duration)
    }

    pub fn get_reachability(&self, now: Instant) -> Reachability {
        self.tester.get_reachability(now)
    }

    /// Replaces the result of the NAT test by that of a transport.
    pub fn set_reachability(&mut self, reachability: Reachability) {
        self.tester.set_reported_result(reachability);
    }

    pub fn is_unauthorized(&self) -> bool {
        self.origins.is_unauthorized()
    }

    /// See [`OriginSelector::request_ping`].
    pub fn request_ping(&mut self) {
        self.origins.request_ping();
    }

    pub fn is_standby(&self, id: SessionId) -> bool {
        self.standbys.contains(&id)
    }

    /// Returns whether the chunks that are due belong to a stall of the feed.
    pub fn is_in_outage(&self, now: Instant, playout_delay: Duration) -> bool {
        self.stalled_at.is_some_and(|stalled_at| now - stalled_at < playout_delay)
    }

    /// Returns whether the feed has stalled at every origin whose state is known.
    pub fn is_feed_absent(&self) -> bool {
        self.origins.is_feed_stalled() && !self.origins.knows_fed_origin()
    }

    pub fn set_dormant(&mut self, now: Instant, is_dormant: bool) {
        self.origins.set_dormant(now, is_dormant);
        self.discovery.set_dormant(now, is_dormant);
    }

    /// Handles the `pong` of the origin `id`. `is_current` says that its clock is the viewer's.
    pub fn handle_pong<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        now: Instant,
        id: SessionId,
        pong: &Pong,
        is_current: bool,
    ) {
        self.origins.handle_pong(now, id, pong.is_feed_stalled || !is_current, pong.throttle);
        self.discovery.set_throttle(self.get_throttle());
        self.tester.set_interval_factor(self.get_throttle().to_urgent().get_factor());
        // A dormant viewer's search for the feed skips the sender too.
        let sender = endpoint.get_connections().get(id).filter(|_| self.origins.is_dormant());
        let origins = endpoint.get_directory().get_origins().iter().enumerate();
        let states = origins.filter_map(|(index, origin)| {
            if sender.is_some_and(|sender| *sender.get_key() == origin.key) {
                return Some((index, false));
            }
            let state = pong.other_feeds.iter().find(|state| state.matches_key(&origin.key))?;
            Some((index, state.has_feed))
        });
        self.origins.record_feed_states(id, states);
        if sender.is_some()
            && pong.other_feeds.len() + 1 < endpoint.get_directory().get_origin_count() as usize
        {
            self.origins.back_off_primary_duration(now);
        }
    }

    pub fn run_tick<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        relay: &Relay,
        receiver: &Receiver,
        now: Instant,
        random: &mut fastrand::Rng,
    ) {
        if let Some(max_silence) = self.address.poll_max_silence(now) {
            endpoint.close_connections(now, |other| {
                other.get_kind() == PeerKind::Viewer && other.get_silence(now) > max_silence
            });
        }
        self.maintain_origins(endpoint, stream, relay, receiver, now);
        self.claim_alternate_address(endpoint, now, random);
        if self.origins.is_feed_stalled() {
            self.stalled_at = Some(now);
            // No neighbour has anything to offer, and all of them will be needed again.
            if !stream.is_dormant() {
                return;
            }
        }
        let ReceiverState { unmet_need, is_base_only, is_refused, is_window_closed, .. } =
            receiver.get_state();
        let base = stream.get_base_layer(now);
        let mut suppliers = relay.neighbours.list_suppliers(now, endpoint.get_connections());
        suppliers.retain(|other| other.advertisement.budget_kbps > 0);
        let standby_count = if is_base_only { STANDBY_COUNT / 2 } else { STANDBY_COUNT };
        let urgency = match unmet_need {
            Some(_) if is_refused => Urgency::None,
            Some(need) if need.stripe == 0 => Urgency::Base,
            None if suppliers.len() > standby_count => Urgency::None,
            Some(_) | None => Urgency::Enhancement,
        };
        // An origin may know no relay that a viewer behind a symmetric NAT can reach.
        let lacks_suppliers = !endpoint.is_servers_only()
            && unmet_need.is_some()
            && suppliers.len() <= standby_count / 2;
        let max_duration = receiver.get_max_origin_duration(now, stream);
        let max_duration = (max_duration.or(lacks_suppliers.then(|| stream.get_horizon())))
            .or(lacks_several_layers(endpoint, stream, receiver, now)
                .then_some(SHORTAGE_PRIMARY_DURATION));
        if let Some(duration) = max_duration.filter(|_| !stream.is_dormant()) {
            self.origins.limit_primary_duration(now, duration);
        }
        if self.may_dial(endpoint, receiver, now, suppliers.len() <= standby_count)
            && !is_window_closed
            && (!is_base_only || urgency != Urgency::None)
        {
            let mut recent = suppliers.clone();
            recent.retain(|other| !base.is_neighbour_suspect(other.silence));
            let get_price =
                |id| relay.neighbours.get_advertisement(id).map_or(0, |other| other.price);
            let prefers_open = self.get_reachability(now) == Reachability::Open
                && unmet_need.is_some_and(|need| need.stripe > 0);
            let state = (urgency, prefers_open);
            let skips_unmet = self.skips_unmet_need(endpoint, urgency, &suppliers);
            if let Some(id) =
                self.discovery.poll_query(now, state, self.origins.get_primary(), &recent)
                && let Some(need) = receiver.select_query_need(skips_unmet, get_price, random)
            {
                self.send_query(
                    endpoint,
                    now,
                    id,
                    (need.get_demand(), need.subtree_size),
                    urgency,
                    base,
                );
            }
        }
        self.select_standbys(endpoint, suppliers, standby_count);
        if is_base_only {
            self.close_unneeded_sessions(endpoint, receiver, now, stream.get_horizon(), urgency);
        }
        let policy = if is_base_only { InboundPolicy::Refuse } else { InboundPolicy::Accept };
        endpoint.set_inbound_policy(policy);
        self.test_reachability(endpoint, now);
    }

    pub fn handle_connection_event<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        relay: &Relay,
        now: Instant,
        event: ConnectionEvent,
    ) {
        match event {
            ConnectionEvent::Established { id, is_initiator } => {
                let Some(contact) = endpoint.get_contact(id) else { return };
                if endpoint.get_directory().classify_key(&contact.key) == PeerKind::Origin {
                    self.send_initial_requests(endpoint, stream, relay, now, id);
                } else if relay.neighbours.is_banned(&contact.key) {
                    endpoint.close_connection(now, id);
                } else {
                    if !is_initiator {
                        self.tester.record_inbound_session(now, contact.locator);
                    }
                    relay.send_advertisement(endpoint, stream, now, id);
                }
            }
            ConnectionEvent::Removed {
                id,
                key,
                kind,
                was_established,
                is_refused,
                retry_after,
            } => {
                self.standbys.retain(|standby| *standby != id);
                self.signalling.remove_introducer(id);
                self.dial_budget.remove_session(id);
                if kind == PeerKind::Origin {
                    self.address.remove_origin(id);
                    self.alternate_claim.take_if(|(origin, _)| *origin == id);
                    self.origins.remove_origin(now, id, is_refused && retry_after.is_none());
                    if let Some(retry_after) = retry_after {
                        self.record_refusal(endpoint, key, now + retry_after);
                    }
                } else if !was_established
                    && !is_refused
                    && relay.neighbours.get_advertisement(id).is_some()
                {
                    self.tester.record_failed_connection();
                }
            }
        }
    }

    fn select_standbys<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        mut suppliers: Vec<Supplier<'_>>,
        count: usize,
    ) {
        suppliers
            .retain(|other| endpoint.get_connections()[other.id].get_kind() == PeerKind::Viewer);
        suppliers.sort_by_key(|other| std::cmp::Reverse(other.advertisement.budget_kbps));
        self.standbys = suppliers.iter().take(count).map(|other| other.id).collect();
    }

    /// Closes the sessions to viewers that supply nothing. In a search, new ones get time to do so.
    /// A former parent's stays for `horizon`, so that its blocks can prompt a lost release again,
    /// unless a congestion window holds them, which only the end of the connection clears.
    fn close_unneeded_sessions<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        receiver: &Receiver,
        now: Instant,
        horizon: Duration,
        urgency: Urgency,
    ) {
        let min_opened_at = if urgency == Urgency::None {
            Instant::NEVER
        } else {
            now - ADVERTISEMENT_INTERVAL * 2
        };
        let sources = receiver.list_sources();
        endpoint.close_connections(now, |other| {
            let id = other.get_id();
            let is_needed = self.is_standby(id)
                || receiver.is_supplier(id)
                || sources.contains(&id)
                || (other.has_recent_block(now, horizon) && !other.has_inbound_window());
            other.get_kind() == PeerKind::Viewer
                && !is_needed
                && other.get_opened_at() < min_opened_at
        });
    }

    /// Returns whether a viewer that knows no relay should ask for a stripe that it has. Moving one to a
    /// relay frees the origin's uplink, and gives that relay the demand at which it measures its own.
    fn skips_unmet_need<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        urgency: Urgency,
        suppliers: &[Supplier<'_>],
    ) -> bool {
        let get_kind = |other: &Supplier<'_>| endpoint.get_connections()[other.id].get_kind();
        self.discovery.needs_other_stripe()
            && urgency == Urgency::Enhancement
            && !endpoint.is_servers_only()
            && suppliers.iter().all(|other| get_kind(other) == PeerKind::Origin)
    }

    fn send_query<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        (demand, subtree_size): (Demand, u16),
        urgency: Urgency,
        base: BaseLayer,
    ) {
        // Only an origin can vouch for a relay server.
        if endpoint.is_servers_only()
            && endpoint.get_connections()[id].get_kind() != PeerKind::Origin
        {
            return;
        }
        let offer_count = self.discovery.record_query(now, id, urgency);
        let query = Query {
            demand,
            subtree_size,
            reachability: self.tester.get_reachability(now),
            offer_count,
            suspect_silence_ms: u16::try_from(base.get_suspect_silence().as_millis())
                .ok()
                .filter(|_| base.is_recovering()),
        };
        endpoint.send_message(now, id, &Message::Query(query));
    }
}

/// Returns whether the viewer finds no supplier for a layer, and its downlink holds two more than it has.
pub(super) fn lacks_several_layers<S: Suite>(
    endpoint: &Endpoint<S>,
    stream: &StreamState<S>,
    receiver: &Receiver,
    now: Instant,
) -> bool {
    let (state, capacity) = (receiver.get_state(), endpoint.get_downlink_estimate(now).capacity);
    state.unmet_need.is_some()
        && state.layer_count + 2 <= count_fitting_layers(&stream.get_layout(), capacity)
}
