//! A viewer's side of the allocation: its layers, its stripes, their parents and its bids.

mod secondary_parents;

use smallvec::SmallVec;

use super::backup_parent::BackupParent;
use super::chunk_evaluator::ChunkEvaluator;
use super::secondary_selector::{MIN_PARENT_PRICE, SecondarySelector};
use super::stripe_selector::StripeSelector;
use super::{LayerController, Need, ParentSelector, SchedulingContext, Supplier};
use crate::parameters::{Deadlines, count_fitting_layers, get_stripe_wire_rate};
use crate::session::SessionId;
use crate::stream::{Layout, SegmentStore, StreamCrypto};
use crate::wire::{Bid, Bids, PeerTag, StripeSet, TreePath};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT};

/// The share of the horizon that is left of a chunk when the top layer yields a full downlink to it.
const YIELD_SLACK_SHARE: f64 = 0.6;
/// The rates of paced suppliers add up to this multiple of the capacity, since few send at once.
const PACING_GAIN: f64 = 1.3;
/// A paced supplier sends at least at this multiple of its stripes' rate, for keyframes and repairs.
const MIN_PACING_FACTOR: f64 = 1.5;
/// The share of the downlink that pushes take while no pause would reach their parents in time.
const SAFE_CAPACITY_SHARE: f64 = 0.85;
/// The share of a leaf's queries for a cheaper supplier that ask for secondary parents.
const SECONDARY_QUERY_SHARE: f64 = 0.3;

/// The layers whose parents may push.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Credit {
    pub has_base: bool,
    /// The layers from this index on are paused: they stay subscribed, and are requested.
    pub layer_count: usize,
}

impl Credit {
    fn covers_layer(self, layer: usize) -> bool {
        if layer == 0 { self.has_base } else { layer < self.layer_count }
    }
}

/// Combines the steps of the allocation. It sends nothing: the caller sends
/// [`build_bids`](Self::build_bids) to each neighbour that `parents` reports as changed.
#[derive(Debug)]
pub struct Subscriptions {
    pub parents: ParentSelector,
    pub layers: LayerController,
    backup: Option<BackupParent>,
    stripes: StripeSelector,
    secondaries: SecondarySelector,
    evaluator: ChunkEvaluator,
    /// The layout of the last update.
    layout: Layout,
    credit: Credit,
    /// The most valuable stripe for which no supplier is affordable.
    unmet: Option<Need>,
    tag: PeerTag,
}

impl Subscriptions {
    /// Creates the subscriptions of the viewer `tag`.
    pub fn new(tag: PeerTag, random: &mut fastrand::Rng) -> Self {
        Self {
            parents: ParentSelector::new(random.fork()),
            layers: LayerController::new(random.fork()),
            backup: None,
            stripes: StripeSelector::new(random.fork()),
            secondaries: SecondarySelector::default(),
            evaluator: ChunkEvaluator::default(),
            layout: Layout::default(),
            credit: Credit { has_base: false, layer_count: LAYER_COUNT },
            unmet: None,
            tag,
        }
    }

    pub fn get_needs(&self) -> &[Need] {
        self.stripes.get_needs()
    }

    pub fn get_received_stripes(&self) -> StripeSet {
        self.stripes.get_received()
    }

    /// Returns the number of received layers that are not paused.
    pub fn count_pushed_layers(&self) -> usize {
        self.credit.layer_count.min(self.layers.get_layer_count())
    }

    /// Returns whether the downlink cannot carry the pushes of `stripe` at present.
    pub fn is_paused(&self, stripe: usize) -> bool {
        self.layout.get_layer(stripe) >= self.credit.layer_count
    }

    pub fn get_unmet_need(&self) -> Option<Need> {
        self.unmet
    }

    pub fn has_credit(&self, stripe: usize) -> bool {
        match stripe {
            0 => self.credit.has_base,
            _ => !self.is_paused(stripe) && self.get_received_stripes().contains(stripe),
        }
    }

    /// Returns whether a working parent pushes `stripe`.
    pub fn is_pushed(&self, stripe: usize) -> bool {
        self.has_credit(stripe) && self.parents.has_working_parent(stripe)
    }

    /// Returns the stripes that can take children. Below a relay with the same tag, a child would
    /// make the path look like a loop.
    pub fn get_subscribable_stripes(&self) -> StripeSet {
        let is_subscribable = |&stripe: &usize| {
            let path = self.parents.get_path(stripe);
            self.is_pushed(stripe) && !path.is_full() && !path.contains(self.tag)
        };
        self.get_received_stripes().iter().filter(is_subscribable).collect()
    }

    pub fn get_child_path(&self, stripe: usize) -> TreePath {
        self.parents.get_path(stripe).append_tag(self.tag)
    }

    /// Returns the parents, the secondary parents, and the backup of the base layer.
    pub fn list_parents(&self) -> SmallVec<[SessionId; 16]> {
        let parents =
            self.get_needs().iter().filter_map(|need| self.parents.get_parent(need.stripe));
        let secondaries = self.secondaries.iter_granted().map(|secondary| secondary.id);
        let backup = self.backup.map(|backup| backup.id);
        parents.map(|parent| parent.id).chain(backup).chain(secondaries).collect()
    }

    /// Returns whether `id` is a parent, or has a bid to answer.
    pub fn is_supplier(&self, id: SessionId) -> bool {
        self.get_needs().iter().any(|need| self.is_stripe_supplier(need.stripe, id))
    }

    /// Returns whether `id` is a parent of `stripe`, or has a bid for it to answer.
    pub fn is_stripe_supplier(&self, stripe: usize, id: SessionId) -> bool {
        self.parents.is_supplier(stripe, id)
            || self.find_backup(stripe, id).is_some()
            || self.secondaries.is_supplier(stripe, id)
    }

    /// Starts, replaces or ends the second subscription to the base layer. It moves to an origin
    /// when one has room.
    pub fn update_backup(&mut self, context: &SchedulingContext<'_>, is_needed: bool) {
        let need = self.stripes.get_needs().first().filter(|_| is_needed);
        let backup = need.and_then(|need| {
            let is_eligible =
                |id| !self.parents.is_supplier(0, id) && !self.secondaries.is_supplier(0, id);
            let current = (self.backup)
                .filter(|backup| is_eligible(backup.id) && !backup.is_expired(context.now))
                .map(|backup| backup.update_value(context));
            let is_better = |other: &Supplier<'_>| {
                current.is_none_or(|backup| other.is_origin && !backup.is_origin)
            };
            let others = (context.suppliers.iter())
                .filter(|other| is_eligible(other.id) && is_better(other));
            BackupParent::select_supplier(context, need, others).or(current)
        });
        let ids = [std::mem::replace(&mut self.backup, backup), backup].map(|b| b.map(|b| b.id));
        if ids[0] != ids[1] {
            self.layers.limit_layers(self.count_safe_layers(context));
            ids.into_iter().flatten().for_each(|id| self.parents.mark_changed(id));
        }
    }

    /// Records a block of `stripe` from `id`.
    pub fn record_block(&mut self, now: Instant, stripe: usize, id: SessionId) {
        if let Some(backup) = self.backup.as_mut().filter(|backup| (backup.id, 0) == (id, stripe)) {
            backup.record_block(now);
        }
    }

    /// Forgets the second subscription to the base layer, if `id` has held it.
    pub fn remove_backup(&mut self, id: SessionId) {
        self.backup.take_if(|backup| backup.id == id);
    }

    /// Returns the stripe to ask for offers of: the unmet one unless `skips_unmet`, or one with an
    /// expensive parent.
    /// `get_price` returns a neighbour's price. With `has_masks`, it may ask for secondary parents.
    pub fn select_query_need(
        &self,
        has_masks: bool,
        skips_unmet: bool,
        get_price: impl Fn(SessionId) -> u16,
        random: &mut fastrand::Rng,
    ) -> Option<Need> {
        let get_price = |need: &Need| {
            self.parents.get_parent(need.stripe).map_or(0, |parent| get_price(parent.id))
        };
        let expensive =
            (0..3).filter_map(|_| random.choice(self.get_needs()).copied()).max_by_key(get_price);
        let is_preferred = |unmet: &Need| {
            self.get_received_stripes().contains(unmet.stripe)
                || expensive.is_none_or(|other| get_price(&other) < unmet.value)
                || random.bool()
        };
        self.unmet.filter(|_| !skips_unmet).filter(is_preferred).or_else(|| {
            // A subtree size of 0 asks for secondary parents.
            let need = expensive?;
            let is_secondary = has_masks
                && !need.is_relay()
                && get_price(&need) >= MIN_PARENT_PRICE
                && random.f64() < SECONDARY_QUERY_SHARE;
            Some(if is_secondary { Need { subtree_size: 0, ..need } } else { need })
        })
    }

    /// Returns all that the viewer holds or bids for at `id`.
    pub fn build_bids(&self, id: SessionId) -> Bids {
        let build_bid = |need: &Need| {
            let (stripe, has_credit) = (need.stripe, self.has_credit(need.stripe));
            if let Some(bid) = self.parents.build_bid(id, need, has_credit) {
                return Some(Bid { chunks: self.secondaries.get_parent_chunks(stripe), ..bid });
            }
            let credit = has_credit.then(|| self.parents.get_push_start(stripe, true).unwrap_or(0));
            (self.secondaries.build_bid(id, stripe, credit))
                .or_else(|| Some(self.find_backup(stripe, id)?.build_bid(need)))
        };
        self.get_needs().iter().filter_map(build_bid).collect()
    }

    /// Returns the part of `capacity` that `id` may fill: that of the received stripes which it
    /// supplies, and at least that of one stripe.
    pub fn compute_max_rate(&self, id: SessionId, capacity: Bitrate) -> Option<Bitrate> {
        let stripes = self.get_received_stripes();
        let received = self.get_needs().iter().filter(|need| stripes.contains(need.stripe));
        let total_rate: Bitrate = received.clone().map(|need| need.rate).sum();
        let stripe_rate = received.clone().map(|need| need.rate).max()?;
        let supplied = received.filter(|need| self.parents.is_supplier(need.stripe, id));
        let rate = supplied.map(|need| need.rate).sum::<Bitrate>().max(stripe_rate);
        let factor = capacity.as_bps() as f64 / total_rate.as_bps() as f64;
        Some(rate.scale_by((factor * PACING_GAIN).max(MIN_PACING_FACTOR)))
    }

    /// Records the `path` that the parent of `stripe` reports.
    pub fn set_path(&mut self, now: Instant, stripe: usize, path: &TreePath) {
        let is_loop =
            |need: &Need| need.stripe == stripe && path.is_loop(self.tag, need.subtree_size);
        self.parents.set_path(now, stripe, path, self.stripes.get_needs().iter().any(is_loop));
    }

    /// Records that the parent of `stripe` has pushed all of `chunk`.
    pub fn record_push(&mut self, stripe: usize, chunk: u32) {
        if !self.evaluator.is_evaluated(chunk) {
            self.record_delivery(stripe, chunk, true);
        }
    }

    /// Tells the layer controller and the parent selector what the chunks that are nearly due lack.
    /// Without `has_feed`, a chunk of which nothing has arrived may not exist.
    pub fn evaluate_due_chunks<S: StreamCrypto>(
        &mut self,
        now: Instant,
        deadlines: &Deadlines,
        store: &SegmentStore<S>,
        has_feed: bool,
    ) {
        let (layer_count, received) = (self.layers.get_layer_count(), self.get_received_stripes());
        if self.credit.layer_count < layer_count {
            self.evaluator.record_pause(now, layer_count);
        }
        let (chunks, was_paused) = self.evaluator.take_due_chunks(now, deadlines, layer_count);
        for chunk in chunks {
            let mask = store.get_complete_mask(chunk);
            let complete = received.iter().filter(|stripe| mask >> stripe & 1 == 1).collect();
            if let Some(header) = store.get_header(chunk) {
                let count = header.layout.count_complete_layers(store.get_playable_mask(chunk));
                let chunks = (chunk, deadlines.get_live_chunk());
                self.layers.record_chunk(now, chunks, count, was_paused);
            }
            for stripe in (received - complete).iter() {
                let parent = self.parents.get_parent(stripe);
                let is_push_expected = parent.is_some_and(|parent| parent.first_chunk <= chunk);
                if has_feed && is_push_expected && self.has_credit(stripe) {
                    self.record_delivery(stripe, chunk, false);
                }
            }
        }
    }

    /// Returns whether the top layer fills the downlink while a lower layer is late. A full queue
    /// drops the packets of all layers alike, and leaves no room for their repair.
    pub fn is_lower_layer_late<S: StreamCrypto>(
        &self,
        context: &SchedulingContext<'_>,
        store: &SegmentStore<S>,
    ) -> bool {
        let lower_count = self.layers.get_layer_count().saturating_sub(1);
        let is_late = |chunk| {
            let (header, mask) = (store.get_header(chunk), store.get_complete_mask(chunk));
            header.map_or(0, |header| header.layout.count_complete_layers(mask))
                < self.layers.count_started_layers(chunk).min(lower_count)
        };
        let rate = get_stripe_wire_rate(&context.layout, 0);
        !self.stripes.fits_downlink(rate, context.downlink_capacity)
            && context.deadlines.list_chunks_within_slack(YIELD_SLACK_SHARE).any(is_late)
    }

    /// Derives the stripes to hold, and releases the others.
    pub fn update_needs(&mut self, context: &SchedulingContext<'_>) {
        self.layout = context.layout;
        self.layers.set_layout(context.layout);
        self.layers.limit_layers(context.max_layer_count);
        self.layers.set_uplink_delay(context.uplink_delay);
        let (was_received, was_reserved) =
            (self.stripes.get_received(), self.stripes.get_reserved());
        let may_retain = self.credit.layer_count == LAYER_COUNT;
        self.stripes.update_needs(context, &self.layers, &self.parents, may_retain);
        let (received, reserved) = (self.stripes.get_received(), self.stripes.get_reserved());
        if (received, reserved) != (was_received, was_reserved) {
            self.parents.retain_stripes(context.now, received | reserved);
            for stripe in ((received & was_reserved) | (reserved & was_received)).iter() {
                let first_chunk = self.get_first_missing_chunk(context, stripe, None);
                self.parents.advance_credit(stripe, first_chunk);
            }
        }
    }

    /// Offers idle uplink to the neighbours that lack a layer which the viewer does not receive.
    pub fn update_forwarding(&mut self, context: &SchedulingContext<'_>) {
        self.stripes.update_forwarding(context, self.layers.get_layer_count());
    }

    /// Moves toward the next layer, and returns a stripe of it if the viewer must look for offers.
    pub fn update_upgrade(
        &mut self,
        context: &SchedulingContext<'_>,
        random: &mut fastrand::Rng,
    ) -> Option<Need> {
        let needs = self.advance_layers(context).filter(|_| !self.layers.is_reserving())?;
        let is_unavailable =
            |need: &&Need| context.suppliers.iter().all(|other| other.get_ask(need).is_none());
        needs.iter().find(is_unavailable).or_else(|| random.choice(&needs)).copied()
    }

    /// Adds the reserved layer if it has all its parents, and then reserves the next.
    pub fn complete_reservation(&mut self, context: &SchedulingContext<'_>) {
        let get_stripes = || context.layout.get_stripes(self.layers.get_layer_count());
        if self.layers.is_reserving()
            && get_stripes().all(|stripe| self.parents.has_working_parent(stripe))
        {
            self.advance_layers(context);
            self.update_needs(context);
        }
    }

    /// Takes steps until one adds no layer. Returns the needs of the next layer, if the downlink
    /// allows it.
    fn advance_layers(&mut self, context: &SchedulingContext<'_>) -> Option<SmallVec<[Need; 8]>> {
        loop {
            let layer_count = self.layers.get_layer_count();
            let needs = self.step_toward_next_layer(context)?;
            if self.layers.get_layer_count() == layer_count {
                return Some(needs);
            }
        }
    }

    /// Reserves or adds the next layer. Returns its needs, if the downlink allows it.
    fn step_toward_next_layer(
        &mut self,
        context: &SchedulingContext<'_>,
    ) -> Option<SmallVec<[Need; 8]>> {
        let (now, layer) = (context.now, self.layers.get_layer_count());
        let fitting_count = count_fitting_layers(&context.layout, context.downlink_limit)
            .min(self.count_safe_layers(context));
        if layer >= fitting_count.min(context.max_layer_count).min(self.credit.layer_count) {
            self.layers.expire_reservation(now);
            return None;
        }
        let stripes = context.layout.get_stripes(layer);
        let compute_need =
            |stripe| self.stripes.compute_need(context, &self.layers, &self.parents, stripe);
        let needs: SmallVec<[Need; 8]> = stripes.clone().map(compute_need).collect();
        let lacks_parent =
            |stripe: &usize| context.mechanisms.push && !self.parents.has_working_parent(*stripe);
        if self.layers.is_reserving() || !(0..stripes.start).any(|stripe| lacks_parent(&stripe)) {
            // A backlog would fill the downlink's queue before a failed trial can be noticed.
            let min_chunk = match context.is_capped {
                _ if context.uplink_delay > Duration::ZERO => context.predict_bid_arrival_chunk(),
                true => context.deadlines.get_live_chunk(),
                false => self.evaluator.get_min_upgrade_chunk(now, &context.deadlines),
            };
            let missing_count = stripes.filter(lacks_parent).count();
            self.layers.update_upgrade(now, min_chunk, (&needs, missing_count), &context.suppliers);
        }
        Some(needs)
    }

    /// Records what the viewer still lacks after its bids. `upgrade` is a stripe of the next layer.
    /// While `is_base_silent` it bids for no enhancement, so none may raise its neighbours' prices.
    pub fn update_unmet_need(&mut self, upgrade: Option<Need>, is_base_silent: bool) {
        let is_unmet = |need: &&Need| {
            !self.parents.has_working_parent(need.stripe)
                && self.parents.get_bid_receiver(need.stripe).is_none()
        };
        let unmet = self.get_needs().iter().filter(is_unmet).max_by_key(|need| need.value);
        self.unmet = unmet.copied().or(upgrade).filter(|need| need.stripe == 0 || !is_base_silent);
    }

    /// Bids for `need` at the cheapest supplier, if that is worth a change of parent, and returns
    /// that supplier. Segments up to `requested_chunk` are on their way.
    pub fn place_bid(
        &mut self,
        context: &mut SchedulingContext<'_>,
        need: &Need,
        requested_chunk: Option<u32>,
    ) -> Option<SessionId> {
        let first_chunk = self.get_first_missing_chunk(context, need.stripe, requested_chunk);
        let SchedulingContext { now, deadlines, mechanisms, suppliers, .. } = context;
        let has_bid = mechanisms.push
            && self.parents.place_bid(*now, deadlines, (need, first_chunk), suppliers);
        self.parents.get_bid_receiver(need.stripe).filter(|_| has_bid)
    }

    /// Grants or withdraws credit. `get_requested_chunk` returns the newest chunk of a stripe that
    /// is on its way.
    pub fn set_credit(
        &mut self,
        context: &SchedulingContext<'_>,
        credit: Credit,
        get_requested_chunk: impl Fn(usize) -> Option<u32>,
    ) {
        let previous = std::mem::replace(&mut self.credit, credit);
        for &Need { stripe, lag, .. } in self.stripes.get_needs() {
            let layer = self.layout.get_layer(stripe);
            if previous.covers_layer(layer) != credit.covers_layer(layer) {
                let missing_chunk =
                    self.get_first_missing_chunk(context, stripe, get_requested_chunk(stripe));
                let first_chunk = missing_chunk.max(context.deadlines.get_first_chunk_within(lag));
                self.parents.advance_credit(stripe, first_chunk);
                for secondary in self.secondaries.iter_granted().filter(|s| s.stripe == stripe) {
                    self.parents.mark_changed(secondary.id);
                }
            }
        }
    }

    /// Returns the number of layers that the measured downlink carries beside the backup. Behind an
    /// uplink delay, the end of a failed trial would reach the parents too late for the base layer.
    fn count_safe_layers(&self, context: &SchedulingContext<'_>) -> usize {
        if context.uplink_delay == Duration::ZERO {
            return LAYER_COUNT;
        }
        let backup_rate = get_stripe_wire_rate(&context.layout, 0) * self.backup.is_some().into();
        count_fitting_layers(
            &context.layout,
            context.downlink_capacity.scale_by(SAFE_CAPACITY_SHARE) - backup_rate,
        )
    }

    fn find_backup(&self, stripe: usize, id: SessionId) -> Option<BackupParent> {
        self.backup.filter(|backup| stripe == 0 && backup.id == id)
    }

    /// Returns the chunk after those of `stripe` that are held, requested or not needed.
    fn get_first_missing_chunk(
        &self,
        context: &SchedulingContext<'_>,
        stripe: usize,
        requested_chunk: Option<u32>,
    ) -> u32 {
        let newest_chunk = context.relay.get_newest_chunk(stripe).max(requested_chunk);
        let first_chunk = self.layers.get_first_chunk(context.layout.get_layer(stripe));
        // The backlog of a delayed bid would arrive in one burst, and too late.
        let arrival_chunk = (stripe > 0 && context.uplink_delay > Duration::ZERO)
            .then(|| context.predict_bid_arrival_chunk());
        let first_chunk = first_chunk.max(arrival_chunk);
        newest_chunk.map_or(0, |chunk| chunk.saturating_add(1)).max(first_chunk.unwrap_or(0))
    }
}
