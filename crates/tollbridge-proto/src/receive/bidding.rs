//! When a round bids for a parent.

use super::round::Round;
use super::{Command, Receiver};
use crate::allocation::{Need, Supplier};
use crate::parameters::{get_layers_wire_rate, get_stripe_wire_rate};
use crate::{Duration, LAYER_COUNT, Suite};

/// The downlink that two base subscriptions need, as a multiple of the rate of one.
const BACKUP_CAPACITY_FACTOR: f64 = 2.5;
/// Under varying delay, a backup needs this multiple of the rate of all layers and itself.
const SPARE_BACKUP_CAPACITY_FACTOR: f64 = 1.2;
/// The longest time without a question. A flow in slow start adds 1 s of queue per second, and the
/// bid for a backup must leave before a request would miss the horizon.
const UPLINK_PROBE_INTERVAL: Duration = Duration::from_millis(800);

impl Receiver {
    /// Measures the uplink's queue, and holds a second base subscription while it is long. Plateaus
    /// of delay need one too: their gaps in the base layer leave no time for a collapse.
    pub(super) fn update_backup<S: Suite>(&mut self, round: &mut Round<'_, S>) {
        let Round { context, link, commands, .. } = round;
        let base_rate = get_stripe_wire_rate(&context.layout, 0);
        let has_room = context.mechanisms.push
            && !self.flow.get_state().is_closed
            && context.downlink_capacity >= base_rate.scale_by(BACKUP_CAPACITY_FACTOR);
        if has_room && link.question_idle_time >= UPLINK_PROBE_INTERVAL {
            commands.extend(self.get_parent(0).map(|id| Command::SendProbe { id }));
        }
        let has_queue = context.uplink_delay > Duration::ZERO;
        let max_rate = get_layers_wire_rate(&context.layout, LAYER_COUNT) + base_rate;
        let has_plateaus = link.downlink.has_delay_plateaus
            && context.downlink_capacity >= max_rate.scale_by(SPARE_BACKUP_CAPACITY_FACTOR);
        self.subscriptions.update_backup(context, has_room && (has_queue || has_plateaus));
    }

    /// Looks for a cheaper supply of a random stripe, unless the link would delay the answer.
    pub(super) fn try_switch_parent<S: Suite>(
        &mut self,
        round: &mut Round<'_, S>,
        random: &mut fastrand::Rng,
    ) {
        let flow = self.flow.get_state();
        if let Some(need) = random.choice(self.subscriptions.get_needs()).copied()
            && self.subscriptions.get_received_stripes().contains(need.stripe)
            && !flow.is_queued
            && !flow.is_closed
            && round.context.uplink_delay == Duration::ZERO
            && !round.base.is_silent()
        {
            self.place_bid(round, &need);
            let requested_chunk = self.downloads.get_newest_chunk(need.stripe);
            let id = self.subscriptions.place_secondary_bid(&round.context, &need, requested_chunk);
            round.commands.extend(id.map(|id| Command::RecordBid { id }));
        }
    }

    /// Bids for `need` if it has no working parent, and returns its parent if that one answers.
    pub(super) fn maintain_parent<'a, S: Suite>(
        &mut self,
        round: &mut Round<'a, S>,
        need: &Need,
    ) -> Option<Supplier<'a>> {
        let parent = self.check_parent(round, need.stripe);
        if !self.subscriptions.parents.has_working_parent(need.stripe)
            && (need.stripe == 0 || !self.flow.get_state().is_closed)
        {
            self.place_bid(round, need);
        }
        parent
    }

    /// Expires the bid for `stripe`, and returns its parent if that one answers.
    pub(super) fn check_parent<'a, S: Suite>(
        &mut self,
        round: &mut Round<'a, S>,
        stripe: usize,
    ) -> Option<Supplier<'a>> {
        let now = round.context.now;
        let parents = &mut self.subscriptions.parents;
        if let Some((id, sent_at)) = parents.expire_bid(now - round.link.answer_lag, stripe) {
            round.commands.push(Command::RecordTimeout { id, sent_at });
        }
        let parent = (parents.get_parent(stripe))
            .and_then(|parent| round.context.suppliers.iter().find(|other| other.id == parent.id))
            .copied();
        let is_stalled = parent.is_some_and(|parent| parent.is_stalled(stripe));
        // A stalled relay finds another parent itself, but an origin has only the publisher.
        let is_origin = parents.get_path(stripe).get_depth() == 1;
        let has_lost_feed = is_stalled && is_origin && round.stream.is_behind_feed(now);
        parents.set_responsive(stripe, parent.is_some() && !has_lost_feed);
        parent
    }

    fn place_bid<S: Suite>(&mut self, round: &mut Round<'_, S>, need: &Need) {
        // Without an offered relay, a joining viewer has no other supplier to wait for.
        let need = &if round.has_viewer_session { round.limit_need(need) } else { *need };
        let requested_chunk = self.downloads.get_newest_chunk(need.stripe);
        if let Some(id) = self.subscriptions.place_bid(&mut round.context, need, requested_chunk) {
            round.commands.push(Command::RecordBid { id });
        }
    }
}
