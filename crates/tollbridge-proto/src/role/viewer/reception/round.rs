//! One round of bids and requests.

use smallvec::SmallVec;

use super::Reception;
use crate::allocation::value::MIN_SEED_VALUE;
use crate::allocation::{Need, RelayState, SchedulingContext, Supplier};
use crate::connection::{Endpoint, PeerKind};
use crate::delivery::{
    BaseLayer, BasePull, CreditInput, LinkState, StreamState, StripePlan, count_resumable_layers,
};
use crate::parameters::{count_fitting_layers, get_layers_wire_rate, get_stripe_wire_rate};
use crate::role::relay::{HEARTBEAT_INTERVAL, Relay};
use crate::session::SessionId;
use crate::wire::Reachability;
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant, LAYER_COUNT, Suite};

/// The downlink that two base subscriptions need, as a multiple of the rate of one.
const BACKUP_CAPACITY_FACTOR: f64 = 2.5;
/// Under varying delay, a backup needs this multiple of the rate of all layers and itself.
const SPARE_BACKUP_CAPACITY_FACTOR: f64 = 1.2;
/// The longest time without a question. A flow in slow start adds 1 s of queue per second, and the
/// bid for a backup must leave before a request would miss the horizon.
const UPLINK_PROBE_INTERVAL: Duration = Duration::from_millis(800);

impl RelayState for Relay {
    fn get_subtree_size(&self, stripe: usize) -> u16 {
        self.allocator.get_subtree_size(stripe)
    }

    fn get_expected_lag(&self, stripe: usize) -> Duration {
        self.availability.get_expected_lag(stripe)
    }

    fn get_newest_chunk(&self, stripe: usize) -> Option<u32> {
        self.availability.get_newest_chunk(stripe)
    }
}

impl Reception {
    /// Runs the round that an event or a deadline has made due.
    pub fn run_due_round<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        relay: &Relay,
        now: Instant,
    ) {
        if let Some(mut context) = self.start_round(endpoint, stream, relay, now) {
            self.finish_round(endpoint, stream, &mut context);
        }
    }

    /// Takes the periodic steps of the allocation: layers, parents, and the requests that follow.
    pub fn run_periodic_round<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        relay: &Relay,
        now: Instant,
        has_feed: bool,
        random: &mut fastrand::Rng,
    ) {
        let Some(mut context) = self.start_round(endpoint, stream, relay, now) else { return };
        let subscriptions = &mut self.subscriptions;
        let has_feed = has_feed && !self.window.is_closed();
        subscriptions.evaluate_due_chunks(now, &context.deadlines, stream.get_store(), has_feed);
        let upgrade = (stream.get_store().get_newest_layout())
            .and_then(|_| subscriptions.update_upgrade(&context, random));
        subscriptions.update_forwarding(&context);
        subscriptions.update_needs(&context);
        self.update_backup(endpoint, &context);
        self.try_switch_parent(endpoint, stream, &mut context, random);
        self.finish_round(endpoint, stream, &mut context);
        self.subscriptions.update_unmet_need(upgrade, stream.get_base_layer(now).is_silent());
        let has_parent = self.subscriptions.parents.has_working_parent(0);
        self.recovery.record_base_parent(now, has_parent || !context.mechanisms.push);
    }

    /// Measures the uplink's queue, and holds a second base subscription while it is long. Plateaus
    /// of delay need one too: their gaps in the base layer leave no time for a collapse.
    fn update_backup<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        context: &SchedulingContext<'_>,
    ) {
        let (now, base_rate) = (context.now, get_stripe_wire_rate(&context.layout, 0));
        let has_room = context.mechanisms.push
            && !self.window.is_closed()
            && context.downlink_capacity >= base_rate.scale_by(BACKUP_CAPACITY_FACTOR);
        if has_room
            && endpoint.get_question_idle_time(now) >= UPLINK_PROBE_INTERVAL
            && let Some(parent) = self.subscriptions.parents.get_parent(0)
        {
            endpoint.send_probe(now, parent.id);
        }
        let has_queue = context.uplink_delay > Duration::ZERO;
        let max_rate = get_layers_wire_rate(&context.layout, LAYER_COUNT) + base_rate;
        let has_plateaus = endpoint.get_link().has_delay_plateaus(now)
            && context.downlink_capacity >= max_rate.scale_by(SPARE_BACKUP_CAPACITY_FACTOR);
        self.subscriptions.update_backup(context, has_room && (has_queue || has_plateaus), |id| {
            endpoint.get_connections()[id].get_kind() == PeerKind::Origin
        });
    }

    /// Starts a round of decisions, once the clock is known.
    fn start_round<'a, S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        relay: &'a Relay,
        now: Instant,
    ) -> Option<SchedulingContext<'a>> {
        self.schedule_at = Instant::NEVER;
        let link = endpoint.get_link();
        let capped_count = (link.get_subscription_cap())
            .map_or(LAYER_COUNT, |rate| count_fitting_layers(&stream.get_layout(), rate));
        let mut context = SchedulingContext {
            now,
            deadlines: stream.get_deadlines(now)?,
            layout: stream.get_layout(),
            mechanisms: self.mechanisms,
            max_layer_count: self.max_layer_count.min(capped_count),
            downlink_capacity: link.get_downlink_capacity(),
            downlink_limit: link.get_downlink_limit(),
            is_capped: link.get_subscription_cap().is_some(),
            uplink_delay: endpoint.get_uplink_delay().max(endpoint.get_uplink_lag(now)),
            spare: relay.get_spare(),
            is_behind_symmetric_nat: relay.advertisement.reachability == Reachability::Symmetric,
            is_refused: self.recovery.is_refused(),
            relay,
            suppliers: relay.neighbours.list_suppliers(now, endpoint.get_connections()),
        };
        let pushed_count = self.subscriptions.count_pushed_layers();
        if pushed_count > 1
            && link.is_downlink_congested(now)
            && context.downlink_capacity < get_layers_wire_rate(&context.layout, pushed_count) / 2
        {
            self.window.record_overload();
        }
        self.subscriptions.update_needs(&context);
        self.filter_suppliers(endpoint, stream, &mut context);
        Some(context)
    }

    /// Keeps the suppliers that are likely to answer, and adds the viewer's own queues to their times.
    fn filter_suppliers<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        context: &mut SchedulingContext<'_>,
    ) {
        let (now, horizon) = (context.now, context.deadlines.get_horizon());
        // An answer may wait behind a segment that was requested before it.
        let base_rate = get_stripe_wire_rate(&context.layout, 0);
        let segment_bytes = base_rate.get_transfer_bytes(CHUNK_DURATION);
        let segment_time =
            context.downlink_capacity.get_transfer_time(segment_bytes).min(CHUNK_DURATION);
        let (queue_delay, parents) =
            (self.get_queue_delay(endpoint), self.subscriptions.list_parents());
        let (answer_lag, base) = (endpoint.get_answer_lag(now), stream.get_base_layer(now));
        let cross_traffic_delay = endpoint.get_link().get_cross_traffic_delay(now);
        let tolerance = endpoint.get_link().get_delay_tolerance(now);
        let downlink_lag = answer_lag - endpoint.get_uplink_lag(now);
        // A parent is silent once it has missed two heartbeats.
        let max_silence = HEARTBEAT_INTERVAL * 5 / 2
            + self.window.get_queue_delay().max(downlink_lag).max(tolerance);
        let suppliers = &mut context.suppliers;
        self.epochs.set_base_epoch(stream.get_store().get_epoch_tag(), base.age);
        suppliers.retain(|other| {
            let is_admitted = self.epochs.admit_supplier(now, other.advertisement.epoch);
            if !is_admitted {
                self.subscriptions.parents.record_foreign_epoch(now, other.id);
            }
            is_admitted
        });
        suppliers.retain_mut(|supplier| {
            supplier.timeout += segment_time + cross_traffic_delay;
            supplier.round_trip += queue_delay.max(answer_lag);
            if self.recovery.lacks_base_parent(now) {
                supplier.extrapolate_debt();
            }
            // In a shortage, those who are not served may request only what delays no child.
            if context.is_refused && supplier.get_repayment_time(base_rate) >= horizon {
                supplier.debt = supplier.debt.max(horizon);
            }
            supplier.silence < max_silence || !parents.contains(&supplier.id)
        });
        let is_recent = |supplier: &Supplier<'_>| !base.is_neighbour_suspect(supplier.silence);
        if suppliers
            .iter()
            .any(|other| is_recent(other) && other.advertisement.subscribable.contains(0))
        {
            let holder = select_base_holder(endpoint, now, base, suppliers);
            suppliers.retain(|other| is_recent(other) || Some(other.id) == holder);
        }
    }

    /// Looks for a cheaper supply of a random stripe, unless the link would delay the answer.
    fn try_switch_parent<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        context: &mut SchedulingContext<'_>,
        random: &mut fastrand::Rng,
    ) {
        if let Some(need) = random.choice(self.subscriptions.get_needs()).copied()
            && self.subscriptions.get_received_stripes().contains(need.stripe)
            && !self.window.is_queued()
            && !self.window.is_closed()
            && context.uplink_delay == Duration::ZERO
            && !stream.get_base_layer(context.now).is_silent()
        {
            self.place_bid(endpoint, context, &need);
            if context.mechanisms.pull {
                self.subscriptions.update_pull(context, &need);
            }
        }
    }

    /// Bids for the stripes without a working parent, requests the overdue segments, and sends the
    /// changed bids.
    fn finish_round<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        context: &mut SchedulingContext<'_>,
    ) {
        let (now, layout) = (context.now, context.layout);
        let base = stream.get_base_layer(now);
        // Without the base layer, the control traffic for the others would only delay its recovery.
        let max_count = if base.is_silent() { 1 } else { usize::MAX };
        let needs: SmallVec<[Need; 16]> =
            self.subscriptions.get_needs().iter().take(max_count).copied().collect();
        let plans: SmallVec<[StripePlan; 16]> = needs
            .iter()
            .filter_map(|need| self.plan_stripe(endpoint, stream, context, need))
            .collect();
        let received_count = self.subscriptions.layers.get_layer_count();
        let lower_count = self
            .subscriptions
            .is_lower_layer_late(context, stream.get_store())
            .then(|| received_count - 1);
        let (answer_lag, base_rate) =
            (endpoint.get_answer_lag(now), get_stripe_wire_rate(&layout, 0));
        if self.recovery.is_base_only()
            && !self.window.is_closed()
            && self.catch_up.is_due(self.downloads.count_partial_base_segments())
        {
            self.start_catch_up(now);
        }
        // Once the base layer has stopped, its recovery needs several requests at a time.
        let is_catching_up = self.catch_up.is_active() && !base.is_silent();
        // A window of one byte admits one request at a time.
        let compute_min_window_bytes = || match is_catching_up {
            true => 1,
            false => self.compute_base_window_bytes(base, base_rate, answer_lag),
        };
        self.downloads.set_link_state(LinkState {
            is_catching_up,
            base_pull: self.get_base_pull(now, base),
            answer_lag,
            uplink_lag: endpoint.get_uplink_lag(now),
            is_flowing: self.is_media_flowing(endpoint, base),
            min_base_window_bytes: (!self.subscriptions.is_pushed(0))
                .then(compute_min_window_bytes),
            base_holder: select_base_holder(endpoint, now, base, &context.suppliers),
            end_stripe: lower_count.map(|count| layout.get_cumulative_stripe_count(count)),
        });
        let blocked_stripe = self.send_requests(endpoint, stream, context, &plans);
        let blocked_stripe = self.catch_up.take_start().then_some(0).or(blocked_stripe);
        let deliverable_count = self.count_deliverable_layers(endpoint, stream, now);
        let input = CreditInput {
            received_count,
            deliverable_count: deliverable_count.into_iter().chain(lower_count).min(),
            resumable_count: count_resumable_layers(&layout, context.downlink_capacity),
            blocked_layer: blocked_stripe.map(|stripe| layout.get_layer(stripe)),
            is_queued: self.window.is_queued(),
            is_window_closed: self.window.is_closed(),
            has_cross_traffic: (self.window.has_cross_traffic() && !is_catching_up)
                || (endpoint.has_standing_uplink_queue(now) && !self.has_stale_queue),
            recovery: base.state,
        };
        let credit = self.credit.update_credit(now, input);
        self.catch_up.record_credit(now, credit.has_base);
        tracing::debug!(
            base_age_ms = base.age.as_millis(),
            layer_count = received_count,
            ?credit,
            window_bytes = ?self.window.get_limit(),
            queue_ms = self.window.get_queue_delay().as_millis(),
            downlink_kbps = context.downlink_capacity.as_kbps(),
            answer_lag_ms = endpoint.get_answer_lag(now).as_millis(),
            supplier_count = context.suppliers.len(),
            "scheduled"
        );
        self.subscriptions
            .set_credit(context, credit, |stripe| self.downloads.get_newest_chunk(stripe));
        while let Some(id) = self.subscriptions.parents.poll_changed_supplier() {
            self.send_bids(endpoint, now, id);
        }
    }

    /// Returns the window of a base layer of `rate` that nobody pushes.
    fn compute_base_window_bytes(
        &self,
        base: BaseLayer,
        rate: Bitrate,
        answer_lag: Duration,
    ) -> u64 {
        let is_closed = self.window.is_closed();
        let bytes = base.compute_window_bytes(rate, answer_lag, is_closed);
        // A gap behind a closed window may be an overflow, which a backlog would prolong.
        match is_closed && base.is_interrupted() {
            true => bytes,
            false => bytes.max(rate.get_transfer_bytes(self.recovery.get_pipeline_duration())),
        }
    }

    /// Returns whether the base layer arrives, with spare downlink and without a long queue.
    fn is_media_flowing<S: Suite>(&self, endpoint: &Endpoint<S>, base: BaseLayer) -> bool {
        let is_full =
            self.window.is_closed() || self.recovery.is_base_only() || self.catch_up.is_active();
        !base.is_silent() && !is_full && endpoint.get_uplink_delay() == Duration::ZERO
    }

    /// Returns how the base layer is requested, while the viewer finds no parent for it.
    fn get_base_pull(&self, now: Instant, base: BaseLayer) -> Option<BasePull> {
        self.recovery.lacks_base_parent(now).then(|| BasePull {
            is_flowing: !base.is_silent(),
            is_newest_first: !self.subscriptions.layers.is_playing(0)
                && !self.recovery.is_base_only()
                && !self.catch_up.is_active(),
        })
    }

    /// Requests what is missing of `plans`, and returns the lowest stripe that waits for the window.
    fn send_requests<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        context: &mut SchedulingContext<'_>,
        plans: &[StripePlan],
    ) -> Option<usize> {
        let SchedulingContext { now, deadlines, mechanisms, suppliers, .. } = context;
        let limit = if mechanisms.window { self.window.get_limit() } else { Some(u64::MAX) };
        let schedule = self.downloads.schedule_requests(
            *now,
            deadlines,
            (stream.get_store(), plans),
            suppliers,
            limit,
        );
        self.overflow.record_queue_delay(*now, endpoint.get_link().get_downlink_queue_delay(*now));
        let gap_count = endpoint.take_gap_count();
        // A long queue overflows by the mean rate, which pacing does not lower.
        if !self.window.is_queued() && !self.window.is_closed() {
            self.overflow.record_loss(*now, schedule.lost_block_count, gap_count);
        }
        for (id, request) in &schedule.requests {
            self.send_max_rate(endpoint, *now, *id);
            endpoint.send_message(*now, *id, request);
            endpoint.expect_answer(*now, *id);
            endpoint.renew_lease(*now, *id);
        }
        for (id, sent_at) in schedule.timeouts {
            endpoint.record_timeout(id, sent_at);
        }
        schedule.blocked_stripe
    }

    fn place_bid<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        context: &mut SchedulingContext<'_>,
        need: &Need,
    ) {
        let need = &Need { value: self.get_max_price(endpoint, context.now, need), ..*need };
        let requested_chunk = self.downloads.get_newest_chunk(need.stripe);
        if let Some(id) = self.subscriptions.place_bid(context, need, requested_chunk) {
            endpoint.get_counters_mut().bid_count += 1;
            endpoint.expect_answer(context.now, id);
        }
    }

    /// Returns the most that a bid for `need` may pay. A newcomer knows its origin before the relays
    /// that the origin offers. It displaces no seed while it tries those, and requests its backlog.
    fn get_max_price<S: Suite>(&self, endpoint: &Endpoint<S>, now: Instant, need: &Need) -> u16 {
        let is_trying_relays = need.stripe == 0
            && !self.subscriptions.parents.has_had_parent(0)
            && !self.recovery.lacks_base_parent(now)
            && endpoint.get_connections().iter().any(|other| other.get_kind() == PeerKind::Viewer);
        if is_trying_relays { MIN_SEED_VALUE } else { need.value }
    }

    /// Replaces the parent of `need` if it has failed, and returns how its segments will arrive.
    fn plan_stripe<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        context: &mut SchedulingContext<'_>,
        need: &Need,
    ) -> Option<StripePlan> {
        let (stripe, parents) = (need.stripe, &mut self.subscriptions.parents);
        let answer_time = context.now - endpoint.get_answer_lag(context.now);
        if let Some((id, sent_at)) = parents.expire_bid(answer_time, stripe) {
            endpoint.record_timeout(id, sent_at);
        }
        let parent = context
            .suppliers
            .iter()
            .find(|supplier| parents.is_parent(stripe, supplier.id))
            .copied();
        let is_stalled =
            parent.is_some_and(|parent| !parent.advertisement.subscribable.contains(stripe));
        // A stalled relay finds another parent itself, but an origin has only the publisher.
        let is_origin = parents.get_path(stripe).get_depth() == 1;
        let has_lost_feed = is_stalled && is_origin && stream.is_behind_feed(context.now);
        parents.set_responsive(stripe, parent.is_some() && !has_lost_feed);
        if !parents.has_working_parent(stripe) && (stripe == 0 || !self.window.is_closed()) {
            self.place_bid(endpoint, context, need);
        }
        let subscriptions = &self.subscriptions;
        let promised_lag = parent.and_then(|parent| parent.predict_lag(need));
        let layer = context.layout.get_layer(stripe);
        // Duplicates would add to a queue in the downlink.
        let is_hedged = layer + 1 < subscriptions.layers.get_layer_count()
            && !subscriptions.is_paused(stripe)
            && !self.window.is_queued();
        let overdue_age = StripePlan::compute_overdue_age(
            need,
            &context.deadlines,
            promised_lag,
            is_stalled,
            // The slowest relays carry the small stripes of the first enhancement.
            is_hedged || layer == 1,
        );
        let push_start = subscriptions.parents.get_push_start(stripe, parent.is_some());
        let first_chunk = subscriptions.layers.get_first_chunk(layer);
        subscriptions.get_received_stripes().contains(stripe).then(|| StripePlan {
            need: *need,
            // A stripe that is relayed and not played needs no chunk before its credit.
            first_chunk: first_chunk.or(push_start).unwrap_or(0),
            parent: parent.map(|parent| parent.id),
            push: (push_start.filter(|_| subscriptions.has_credit(stripe)))
                .map(|chunk| (chunk, overdue_age + self.window.get_queue_delay())),
            request_age: match subscriptions.is_paused(stripe) {
                true => Duration::ZERO,
                false => StripePlan::compute_request_age(need, &context.deadlines),
            },
            is_hedged,
            detects_sequence_gaps: endpoint.get_link().has_delay_plateaus(context.now),
            may_pull: self.mechanisms.pull,
        })
    }
}

/// Returns the origin to ask first for a missing base layer while the answer clock is stopped. The
/// viewer's queues may then leave time for one attempt, and any other holder may have stalled.
fn select_base_holder<S: Suite>(
    endpoint: &Endpoint<S>,
    now: Instant,
    base: BaseLayer,
    suppliers: &[Supplier<'_>],
) -> Option<SessionId> {
    if !base.is_recovering() || endpoint.get_answer_lag(now) == Duration::ZERO {
        return None;
    }
    let origins = (suppliers.iter())
        .filter(|other| endpoint.get_connections()[other.id].get_kind() == PeerKind::Origin);
    origins.min_by_key(|origin| origin.silence).map(|origin| origin.id)
}
