//! The order of the steps in one round of bids and requests.

use smallvec::SmallVec;

use super::flow::FlowInput;
use super::requests::{BasePull, LinkState, plan_stripe};
use super::supplier_filter::{FilterInput, select_base_holder};
use super::{Command, Commands, Receiver, RoundInput};
use crate::allocation::value::JOIN_VALUE;
use crate::allocation::{Need, SchedulingContext};
use crate::delivery::{BaseLayer, StreamState, StripePlan};
use crate::link::LinkEstimate;
use crate::parameters::count_fitting_layers;
use crate::{Duration, Instant, LAYER_COUNT, Suite};

/// The time that a new viewer needs to reach the offered relays, even if its first dials fail. A
/// transport's set-up adds to it.
const JOIN_DURATION: Duration = Duration::from_millis(1_500);

/// The input and the output of the current round.
pub(super) struct Round<'a, S: Suite> {
    pub context: SchedulingContext<'a>,
    pub stream: &'a StreamState<S>,
    pub link: LinkEstimate,
    pub base: BaseLayer,
    /// Whether the viewer is new, and still tries the relays that its origin has offered.
    pub is_joining: bool,
    pub has_viewer_session: bool,
    pub commands: &'a mut Commands,
}

impl<S: Suite> Round<'_, S> {
    /// Returns `need` with the value of its bids and requests. Those of a joining viewer displace no
    /// seed, and an origin may leave them to the relays.
    pub fn limit_need(&self, need: &Need) -> Need {
        let value = if self.is_joining && need.stripe == 0 { JOIN_VALUE } else { need.value };
        Need { value, ..*need }
    }
}

impl Receiver {
    /// Runs the round that an event or a deadline has made due.
    pub fn run_due_round<S: Suite>(&mut self, input: RoundInput<'_, S>, commands: &mut Commands) {
        if let Some(round) = &mut self.start_round(input, commands) {
            if self.dormant_trees.is_some() {
                return self.run_dormant_round(round, None);
            }
            self.subscriptions.complete_reservation(&round.context);
            self.finish_round(round);
        }
    }

    /// Takes the periodic steps of the allocation: layers, parents, and the requests that follow.
    /// Without `has_feed`, a chunk of which nothing has arrived may not exist.
    pub fn run_periodic_round<S: Suite>(
        &mut self,
        input: RoundInput<'_, S>,
        has_feed: bool,
        random: &mut fastrand::Rng,
        commands: &mut Commands,
    ) {
        let Some(round) = &mut self.start_round(input, commands) else { return };
        if self.dormant_trees.is_some() {
            return self.run_dormant_round(round, Some(random));
        }
        let (context, store) = (&round.context, round.stream.get_store());
        let (now, subscriptions) = (context.now, &mut self.subscriptions);
        if !has_feed {
            self.shortage.record_outage(now);
        }
        let has_feed = has_feed && !self.flow.get_state().is_closed;
        subscriptions.evaluate_due_chunks(now, &context.deadlines, store, has_feed);
        let upgrade =
            store.get_newest_layout().and_then(|_| subscriptions.update_upgrade(context, random));
        subscriptions.update_forwarding(context);
        subscriptions.update_needs(context);
        self.update_backup(round);
        self.try_switch_parent(round, random);
        self.finish_round(round);
        self.subscriptions.update_unmet_need(upgrade, round.base.is_silent());
        let has_parent = self.subscriptions.parents.has_working_parent(0);
        self.shortage.record_base_parent(now, has_parent || !self.mechanisms.push);
    }

    /// Starts a round, once the clock is known.
    fn start_round<'a, S: Suite>(
        &mut self,
        input: RoundInput<'a, S>,
        commands: &'a mut Commands,
    ) -> Option<Round<'a, S>> {
        self.round_at = Instant::NEVER;
        let RoundInput { now, stream, link, has_viewer_session, setup_time, .. } = input;
        let (layout, downlink) = (stream.get_layout(), &link.downlink);
        let capped_count = (downlink.subscription_cap)
            .map_or(LAYER_COUNT, |rate| count_fitting_layers(&layout, rate));
        // The acknowledgements of the lower layers fit the least uplink in the product's range.
        let acknowledged_count = (link.max_acknowledged_rate)
            .map_or(LAYER_COUNT, |rate| count_fitting_layers(&layout, rate).max(LAYER_COUNT - 1));
        let dormant_count =
            self.dormant_trees.as_ref().map_or(LAYER_COUNT, |own| own.max_layer_count);
        let mut context = SchedulingContext {
            now,
            deadlines: stream.get_deadlines(now)?,
            layout,
            mechanisms: self.mechanisms,
            max_layer_count: self
                .max_layer_count
                .min(capped_count)
                .min(acknowledged_count)
                .min(dormant_count),
            downlink_capacity: downlink.capacity,
            downlink_limit: downlink.upgrade_limit,
            is_capped: downlink.subscription_cap.is_some(),
            uplink_delay: link.uplink_delay.max(link.uplink_lag),
            spare: input.spare,
            is_behind_symmetric_nat: input.is_behind_symmetric_nat,
            is_refused: self.shortage.is_refused(),
            relay: input.relay,
            suppliers: input.suppliers,
        };
        self.flow.detect_overload(downlink, &layout, self.subscriptions.count_pushed_layers());
        self.subscriptions.update_needs(&context);
        let base = stream.get_base_layer(now);
        let filter_input = FilterInput {
            link: &link,
            base,
            epoch: stream.get_store().get_epoch_tag(),
            queue_delay: self.flow.get_state().queue_delay,
            parents: &self.subscriptions.list_parents(),
            lacks_base_parent: self.shortage.lacks_base_parent(now),
        };
        for id in self.filter.filter_suppliers(&mut context, &filter_input) {
            self.subscriptions.parents.record_foreign_epoch(now, id);
        }
        let is_joining = now - *self.first_round_at.get_or_insert(now) < JOIN_DURATION + setup_time;
        Some(Round { context, stream, link, base, is_joining, has_viewer_session, commands })
    }

    /// Bids for the stripes without a working parent, requests the overdue segments, and sends the
    /// changed bids.
    fn finish_round<S: Suite>(&mut self, round: &mut Round<'_, S>) {
        let plans = self.plan_stripes(round);
        self.subscriptions.update_secondary_parents(&round.context);
        let (now, link, base) = (round.context.now, round.link, round.base);
        let received_count = self.subscriptions.layers.get_layer_count();
        let is_lower_layer_late =
            self.subscriptions.is_lower_layer_late(&round.context, round.stream.get_store());
        let input = FlowInput {
            now,
            link: &link,
            base,
            layout: round.context.layout,
            received_count,
            is_lower_layer_late,
            is_base_pushed: self.subscriptions.is_pushed(0),
        };
        self.flow.detect_base_overflow(now, || self.downloads.count_partial_base_segments());
        self.downloads.set_link_state(LinkState {
            base_pull: self.get_base_pull(now, base),
            base_holder: select_base_holder(&link, base, &round.context.suppliers),
            ..self.flow.limit_requests(&input)
        });
        let blocked_stripe = self.send_requests(round, &plans);
        let credit = self.flow.update_credit(&input, blocked_stripe);
        tracing::debug!(
            base_age_ms = base.age.as_millis(),
            layer_count = received_count,
            ?credit,
            window_bytes = ?self.flow.get_window_bytes(),
            queue_ms = self.flow.get_state().queue_delay.as_millis(),
            downlink_kbps = link.downlink.capacity.as_kbps(),
            answer_lag_ms = link.answer_lag.as_millis(),
            supplier_count = round.context.suppliers.len(),
            "scheduled"
        );
        self.subscriptions
            .set_credit(&round.context, credit, |stripe| self.downloads.get_newest_chunk(stripe));
        while let Some(id) = self.subscriptions.parents.poll_changed_supplier() {
            self.send_bids(now, id, link.downlink.capacity, round.commands);
        }
    }

    /// Replaces the parents that have failed, and returns how the received stripes will arrive.
    fn plan_stripes<S: Suite>(&mut self, round: &mut Round<'_, S>) -> SmallVec<[StripePlan; 16]> {
        // Without the base layer, the control traffic for the others would only delay its recovery.
        let max_count = if round.base.is_silent() { 1 } else { usize::MAX };
        let needs: SmallVec<[Need; 16]> =
            self.subscriptions.get_needs().iter().take(max_count).copied().collect();
        let flow = self.flow.get_state();
        let plan_need = |need| {
            let parent = self.maintain_parent(round, need);
            let link = (&round.link.downlink, &flow);
            plan_stripe(
                &round.context,
                &self.subscriptions,
                link,
                &round.limit_need(need),
                parent.as_ref(),
            )
        };
        needs.iter().filter_map(plan_need).collect()
    }

    /// Returns how the base layer is requested, while the viewer finds no parent for it.
    fn get_base_pull(&self, now: Instant, base: BaseLayer) -> Option<BasePull> {
        let flow = self.flow.get_state();
        self.shortage.lacks_base_parent(now).then(|| BasePull {
            is_flowing: !base.is_silent(),
            is_newest_first: !self.subscriptions.layers.is_playing(0)
                && !flow.is_base_only
                && !flow.is_catching_up,
        })
    }

    /// Requests what is missing of `plans`, and returns the lowest stripe that waits for the window.
    fn send_requests<S: Suite>(
        &mut self,
        round: &mut Round<'_, S>,
        plans: &[StripePlan],
    ) -> Option<usize> {
        let Round { context, stream, link, commands, .. } = round;
        let (now, capacity) = (context.now, link.downlink.capacity);
        let schedule = self.downloads.schedule_requests(
            now,
            &context.deadlines,
            (stream.get_store(), plans),
            &mut context.suppliers,
            if self.mechanisms.window { self.flow.get_window_bytes() } else { Some(u64::MAX) },
        );
        self.flow.record_repairs(now, &link.downlink, schedule.lost_block_count);
        for request in schedule.requests {
            commands.extend(self.build_max_rate(now, request.id, capacity));
            commands.push(Command::SendRequest(request));
        }
        for (id, sent_at) in schedule.timeouts {
            commands.push(Command::RecordTimeout { id, sent_at });
        }
        schedule.blocked_stripe
    }
}
