//! Decides how many layers a viewer subscribes to. Layers are taken and released whole.

use super::Peer;
use super::search::LAYER_ADOPTER_SLOT_COUNT;
use crate::allocation::path_cost::Supplier;
use crate::allocation::{Subscription, get_layers_wire_rate, get_stripe_wire_rate};
use crate::stream::{Layout, get_chunk_at, get_chunk_time};
use crate::wire::{Pong, StripeSet};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, Suite};

/// An upgrade that has not found all its stripes in this time is cancelled.
const UPGRADE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The range of the delay after a failed upgrade, which doubles with each failure.
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_millis(1_500);
/// Interval between queries for a layer that nobody offers.
const UPGRADE_QUERY_INTERVAL: Duration = Duration::from_millis(400);
/// The first queries for a new layer, which are [`FAST_QUERY_INTERVAL`] apart.
const FAST_QUERY_COUNT: u32 = 5;
const FAST_QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// The first keyframe must be due no sooner than this, for the time to fetch it.
const JOIN_LEAD: Duration = Duration::from_millis(450);
/// A new layer starts at a switch point at most this long before its bids began.
const SWITCH_POINT_LOOKBACK: Duration = Duration::from_millis(800);
/// A keyframe builds a shorter queue than this on a downlink that holds its layers.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(450);
/// A longer queue slows the repair of a segment that is missing for over this many chunks.
const MAX_REPAIR_QUEUE_DELAY: Duration = Duration::from_millis(150);
const OVERDUE_CHUNK_COUNT: u32 = 7;
/// Losses from before a release are still being found for this long after it.
const RELEASE_SETTLING: Duration = Duration::from_millis(2_000);
/// A layer that overflowed the downlink is left for this long at least, unless the estimate
/// exceeds its rate by [`OVERFLOW_RETRY_FACTOR`].
const OVERFLOW_HOLD: Duration = Duration::from_secs(6);
const OVERFLOW_RETRY_FACTOR: f64 = 1.12;
/// The hold is this many times longer if the same layer overflowed the last time too.
const REPEATED_OVERFLOW_FACTOR: u64 = 4;
/// After its downlink has collapsed, a viewer upgrades slowly for this long. A token bucket and a
/// deep queue could otherwise admit several layers before the first sign of overload.
const SLOW_UPGRADE_DURATION: Duration = Duration::from_secs(30);
/// A new viewer expects to reach every layer for this long.
const RAMP_DURATION: Duration = Duration::from_secs(7);
/// A relay keeps a stripe of a layer that it cannot complete, if this many peers depend on it.
const RETAINED_SUBTREE_SIZE: u16 = 3;

#[derive(Debug)]
pub(super) struct LayerTarget {
    /// Layers that have had a parent for every stripe; the base layer counts from the start.
    pub playing_count: usize,
    /// The stripes of those layers, of an upgrade, and those that are kept for their children.
    pub stripes: StripeSet,
    /// The rate of those stripes.
    rate: Bitrate,
    /// When the bids for the next layer began.
    upgrade_started_at: Option<Instant>,
    upgrade_at: Instant,
    backoff: Duration,
    query_at: Instant,
    query_count: u32,
    /// The layer that the downlink holds and the neighbourhood has no uplink for.
    pub unmet_layer: Option<usize>,
    /// Whether an origin has refused the base layer for lack of uplink.
    pub is_base_refused: bool,
    /// When a grant last ended such a refusal.
    pub readmitted_at: Instant,
    /// When a layer was last released to relieve the downlink.
    released_at: Instant,
    /// Until when [`RELEASE_SETTLING`] must pass between one upgrade and the next.
    slow_upgrade_until: Instant,
    /// The last layer that overflowed the downlink, and when it may be tried again.
    overflow: Option<(usize, Instant)>,
    joined_at: Instant,
}

impl LayerTarget {
    pub fn new(now: Instant) -> Self {
        Self {
            playing_count: 0,
            stripes: StripeSet::EMPTY,
            rate: Bitrate::ZERO,
            upgrade_started_at: None,
            upgrade_at: now,
            backoff: MIN_BACKOFF,
            query_at: now,
            query_count: 0,
            unmet_layer: None,
            is_base_refused: false,
            readmitted_at: Instant::ZERO,
            released_at: Instant::ZERO,
            slow_upgrade_until: Instant::ZERO,
            overflow: None,
            joined_at: now,
        }
    }

    /// Returns the number of layers that are subscribed or bid for.
    pub fn get_layer_count(&self) -> usize {
        self.playing_count + usize::from(self.upgrade_started_at.is_some())
    }
}

impl<S: Suite> Peer<S> {
    fn get_layer_stripes(&self, layer_count: usize) -> StripeSet {
        let count = self.layout.map_or(layer_count, |l| l.get_cumulative_stripe_count(layer_count));
        StripeSet::from_count(count)
    }

    pub(super) fn get_playing_stripes(&self) -> StripeSet {
        self.get_layer_stripes(self.target.playing_count)
    }

    /// Returns the number of subscribed layers, without the top one if it is about to run out.
    pub(super) fn count_sustained_layers(&self, stream_time: Duration) -> usize {
        let lower_count = self.target.playing_count.saturating_sub(1);
        let top_stripes = self.get_playing_stripes() - self.get_layer_stripes(lower_count);
        let last_urgent_chunk = self.get_last_urgent_chunk(stream_time);
        let is_buffered =
            |stripe: usize| self.subscriptions[stripe].first_missing_chunk > last_urgent_chunk;
        lower_count + usize::from(top_stripes.iter().all(is_buffered))
    }

    /// Returns the stripes that this viewer expects to keep, and can therefore relay well.
    pub(super) fn get_dependable_stripes(&self, now: Instant) -> StripeSet {
        let Some(layout) = self.layout else { return StripeSet::EMPTY };
        let is_ramping =
            now - self.target.joined_at < RAMP_DURATION && self.target.unmet_layer.is_none();
        let mut layer_count = if is_ramping { LAYER_COUNT } else { self.target.playing_count };
        let capacity = self.link.get_downlink_capacity();
        // A downlink that barely holds a layer will lose it again.
        while !is_ramping
            && layer_count > 2
            && get_layers_wire_rate(&layout, layer_count) * 3 / 2 > capacity
        {
            layer_count -= 1;
        }
        self.get_layer_stripes(layer_count)
    }

    /// Returns the rate of the stripes that arrive, and the rate with the next layer.
    pub(super) fn get_downlink_load(&self) -> (Bitrate, Option<Bitrate>) {
        let Some(layout) = self.layout.filter(|_| self.is_viewer()) else {
            return (Bitrate::ZERO, None);
        };
        // Neighbours supply the base layer while it has no parent.
        let arriving = self.target.stripes.iter().filter(|&stripe| {
            let subscription = &self.subscriptions[stripe];
            subscription.parent.is_some() || (stripe == 0 && subscription.had_parent)
        });
        let next_count = self.target.playing_count + 1;
        let has_next = next_count <= self.config.limits.max_layer_count.min(LAYER_COUNT);
        (
            arriving.map(|stripe| get_stripe_wire_rate(&layout, stripe)).sum(),
            has_next.then(|| get_layers_wire_rate(&layout, next_count)),
        )
    }

    /// Starts to look for the base layer, from the first keyframe that there is time to fetch.
    pub(super) fn start_base_layer(&mut self, now: Instant, pong: &Pong) {
        if self.target.playing_count == 0 && !self.playout.is_ended() {
            let stream_time = self.clock.get_time(now).unwrap_or_default();
            let oldest = stream_time + JOIN_LEAD - self.config.descriptor.playout_delay;
            let keyframes = (0..u32::BITS).rev().filter(|age| (pong.keyframe_mask >> age) & 1 == 1);
            let first_chunk = keyframes
                .map(|age| pong.newest_chunk.saturating_sub(age))
                .find(|&chunk| get_chunk_time(chunk) >= oldest)
                .unwrap_or(get_chunk_at(stream_time));
            self.target.playing_count = 1;
            self.set_target_stripes(now, self.get_playing_stripes());
            for subscription in &mut self.subscriptions[..Layout::MAX_BASE_STRIPE_COUNT] {
                subscription.first_missing_chunk = first_chunk;
                subscription.verified_at = now;
            }
        }
        self.search_parent(now, 0);
    }

    /// Releases every stripe.
    pub(super) fn reset_layer_target(&mut self, now: Instant) {
        self.set_target_stripes(now, StripeSet::EMPTY);
        self.target = LayerTarget::new(now);
    }

    /// Maps the target to a new layout. The trees stay; only their layers may differ.
    pub(super) fn adapt_layer_target(&mut self, now: Instant) {
        let held = self.target.stripes;
        self.target.upgrade_started_at = None;
        self.target.playing_count = (2..=LAYER_COUNT)
            .take_while(|&count| self.get_layer_stripes(count - 1).len() < held.len())
            .last()
            .unwrap_or(self.target.playing_count.min(1));
        self.set_target_stripes(now, self.get_playing_stripes());
    }

    fn set_target_stripes(&mut self, now: Instant, stripes: StripeSet) {
        let previous = std::mem::replace(&mut self.target.stripes, stripes);
        for stripe in (previous - stripes).iter() {
            self.withdraw_bids(now, stripe);
            self.leave_parent(now, stripe);
            self.revoke_stripe(now, stripe);
            self.subscriptions[stripe] = Subscription::default();
        }
        let live_chunk = self.get_live_chunk(now);
        for stripe in (stripes - previous).iter() {
            // `start_base_layer` sets the first chunk of the base stripes.
            if stripe >= Layout::MAX_BASE_STRIPE_COUNT || self.get_layer(stripe) > 0 {
                self.subscriptions[stripe].first_missing_chunk = live_chunk;
            }
        }
        let get_rate = |stripe| Some(get_stripe_wire_rate(&self.layout?, stripe));
        self.target.rate = stripes.iter().filter_map(get_rate).sum();
    }

    /// Releases layers at once when the downlink no longer holds them.
    pub(super) fn enforce_downlink_limit(&mut self, now: Instant) {
        let limit = self.link.get_downlink_limit();
        let is_exceeded =
            self.target.rate > limit && self.target.stripes != self.get_layer_stripes(1);
        let Some(layout) = self.layout.filter(|_| is_exceeded) else { return };
        let fitting_count = (2..=self.target.playing_count)
            .take_while(|&count| get_layers_wire_rate(&layout, count) <= limit)
            .last();
        tracing::debug!(limit_kbps = limit.as_kbps(), ?fitting_count, "downlink limit reached");
        if fitting_count.is_none() && limit < get_layers_wire_rate(&layout, 1) * 2 {
            self.downlink_queue.record_collapse(now);
            self.target.slow_upgrade_until = now + SLOW_UPGRADE_DURATION;
            if self.is_downlink_thin() {
                self.relieve_collapsed_downlink(now);
            }
        }
        self.release_layers(now, fitting_count.unwrap_or(1), false);
        self.target.released_at = now;
    }

    /// Keeps `layer_count` layers, and with `keeps_relayed`, the stripes that others depend on.
    fn release_layers(&mut self, now: Instant, layer_count: usize, keeps_relayed: bool) {
        self.target.playing_count = self.target.playing_count.min(layer_count);
        self.target.upgrade_started_at = None;
        let is_retained = |&stripe: &usize| {
            keeps_relayed
                && self.subscriptions[stripe].get_working_parent().is_some()
                && self.supply.auction.get_subtree_size(stripe) >= RETAINED_SUBTREE_SIZE
        };
        let retained: StripeSet = self.target.stripes.iter().filter(is_retained).collect();
        self.set_target_stripes(now, self.get_playing_stripes() | retained);
    }

    pub(super) fn update_layer_target(&mut self, now: Instant) {
        if self.target.playing_count == 0 {
            return;
        }
        // Feedback and bids for enhancements would compete with the rescue of the base layer.
        if self.is_uplink_blocked(now) {
            return self.release_layers(now, 1, false);
        }
        let max_count = self.config.limits.max_layer_count.clamp(1, LAYER_COUNT);
        if self.target.get_layer_count() > max_count {
            self.release_layers(now, max_count, false);
        }
        let is_settled = now - self.target.released_at > RELEASE_SETTLING;
        // A downlink that is a percent too slow shows no clear deficit, only a growing queue.
        let is_overloaded =
            self.loss_meter.detect_overflow() || self.is_downlink_queue_excessive(now);
        if is_overloaded && is_settled && self.target.get_layer_count() > 1 {
            self.release_overflowing_layer(now);
        } else if let Some(layer) = self.find_unsupplied_layer(now) {
            tracing::debug!(layer, "layer has no parent");
            self.release_layers(now, layer, true);
            self.postpone_upgrade(now, layer);
        } else if self.target.upgrade_started_at.is_some_and(|at| now - at > UPGRADE_TIMEOUT) {
            tracing::debug!(layer = self.target.playing_count, "upgrade timed out");
            self.release_layers(now, LAYER_COUNT, true);
            self.postpone_upgrade(now, self.target.playing_count);
        } else if self.target.upgrade_started_at.is_none() {
            if self.target.stripes != self.get_playing_stripes() {
                self.release_layers(now, LAYER_COUNT, true);
            }
            self.consider_upgrade(now);
        }
    }

    /// Returns whether the downlink's queue could cost more than the top layer.
    fn is_downlink_queue_excessive(&self, now: Instant) -> bool {
        let delay = self.downlink_queue.get_delay();
        let lower_stripes = self.get_layer_stripes(self.target.playing_count.saturating_sub(2));
        let overdue_chunk = self.get_live_chunk(now).saturating_sub(OVERDUE_CHUNK_COUNT);
        let is_overdue =
            |stripe: usize| self.subscriptions[stripe].first_missing_chunk < overdue_chunk;
        delay > MAX_QUEUE_DELAY
            || self.downlink_queue.is_standing(now)
            || (delay > MAX_REPAIR_QUEUE_DELAY && lower_stripes.iter().any(is_overdue))
    }

    fn release_overflowing_layer(&mut self, now: Instant) {
        let layer = self.target.get_layer_count() - 1;
        tracing::debug!(layer, "layer released for loss");
        self.release_layers(now, layer, false);
        self.target.released_at = now;
        let is_repeated = self.target.overflow.is_some_and(|(other, _)| other == layer);
        let hold = self.randomize_delay(
            OVERFLOW_HOLD * if is_repeated { REPEATED_OVERFLOW_FACTOR } else { 1 },
        );
        self.target.overflow = Some((layer, now + hold));
    }

    /// Returns whether the downlink is cleared for `layer`, whose cumulative wire rate is `rate`.
    fn fits_downlink(&self, now: Instant, layer: usize, rate: Bitrate) -> bool {
        let is_held =
            self.target.overflow.is_some_and(|(other, until)| other == layer && now < until);
        let has_grown = now - self.target.released_at > RELEASE_SETTLING
            && self.link.get_downlink_capacity() > rate.scale_by(OVERFLOW_RETRY_FACTOR);
        rate <= self.link.get_downlink_limit() && (!is_held || has_grown)
    }

    /// Returns the lowest enhancement layer with a stripe that has found no parent in time for
    /// playout to go on.
    fn find_unsupplied_layer(&self, now: Instant) -> Option<usize> {
        let timeout = self.config.descriptor.playout_delay * 4 / 5;
        let is_unsupplied = |&stripe: &usize| {
            let subscription = &self.subscriptions[stripe];
            subscription.searching_since.is_some_and(|since| now - since > timeout)
                && self.get_layer(stripe) > 0
        };
        self.get_playing_stripes().iter().find(is_unsupplied).map(|stripe| self.get_layer(stripe))
    }

    fn postpone_upgrade(&mut self, now: Instant, layer: usize) {
        self.target.unmet_layer = Some(layer);
        if self.config.mechanisms.damping {
            self.target.upgrade_at = now + self.randomize_delay(self.target.backoff);
            self.target.backoff = (self.target.backoff * 2).min(MAX_BACKOFF);
        }
    }

    /// Starts to bid for the next layer if the downlink holds it and the offers could complete it.
    pub(super) fn consider_upgrade(&mut self, now: Instant) {
        let layer = self.target.playing_count;
        let (_, next_rate) = self.get_downlink_load();
        if !next_rate.is_some_and(|rate| self.fits_downlink(now, layer, rate)) || layer == 0 {
            self.target.unmet_layer = None;
            self.target.query_count = 0;
            return;
        }
        let is_attached = |stripe: usize| self.subscriptions[stripe].get_working_parent().is_some();
        if now < self.target.upgrade_at
            || self.target.upgrade_started_at.is_some()
            || self.drain_deadline.is_some()
            || self.origins.is_in_outage(now)
            || !self.get_playing_stripes().iter().all(is_attached)
        {
            return;
        }
        let missing = self.get_layer_stripes(layer + 1) - self.target.stripes;
        if self.can_complete_layer(now, missing) {
            self.target.upgrade_started_at = Some(now);
            self.set_target_stripes(now, self.target.stripes | missing);
            missing.iter().for_each(|stripe| self.search_parent(now, stripe));
            self.complete_upgrade(now);
        } else if now >= self.target.query_at {
            self.target.query_count = self.target.query_count.saturating_add(1);
            let is_fast = self.target.query_count <= FAST_QUERY_COUNT;
            self.target.unmet_layer = self.target.unmet_layer.or((!is_fast).then_some(layer));
            let interval = if is_fast { FAST_QUERY_INTERVAL } else { UPGRADE_QUERY_INTERVAL };
            self.target.query_at = now + self.randomize_delay(interval);
            let stripe = missing.pick_random(&mut self.random);
            self.query_neighbour(now, stripe);
        }
    }

    /// Returns whether the known offers have a slot for each stripe in `missing`.
    fn can_complete_layer(&self, now: Instant, missing: StripeSet) -> bool {
        let Some(stripe) = missing.iter().next() else { return true };
        let mechanisms = &self.config.mechanisms;
        let demand = self.get_demand(now, stripe, false);
        let own_slot_count = self.supply.get_spare().as_bps() / demand.rate.as_bps().max(1);
        let count_slots = |supplier: Supplier<'_>| {
            let advertisement = supplier.advertisement;
            if advertisement.get_distance(stripe).is_none() {
                0
            } else if supplier.has_slot_for(&demand, mechanisms) {
                u64::from(advertisement.spare_kbps) / demand.rate.as_kbps().max(1)
            } else {
                let is_outbid =
                    advertisement.lowest_rank.is_some_and(|rank| demand.can_outbid(rank));
                u64::from(is_outbid || !mechanisms.admission)
            }
        };
        let slot_count: u64 = self.iter_suppliers(now, stripe).map(|(_, s)| count_slots(s)).sum();
        let adoption_count = if mechanisms.insertion && own_slot_count >= LAYER_ADOPTER_SLOT_COUNT {
            own_slot_count
        } else {
            0
        };
        !mechanisms.damping || slot_count + adoption_count > missing.len() as u64
    }

    /// Counts the layer of an upgrade as playing once each of its stripes has a parent.
    pub(super) fn complete_upgrade(&mut self, now: Instant) {
        let layer = self.target.playing_count;
        let Some(started_at) = self.target.upgrade_started_at else { return };
        let added = self.get_layer_stripes(layer + 1) - self.get_playing_stripes();
        if added.iter().any(|stripe| self.subscriptions[stripe].parent.is_none()) {
            return;
        }
        tracing::debug!(layer, "upgrade complete");
        self.target.playing_count += 1;
        self.target.upgrade_started_at = None;
        self.target.backoff = MIN_BACKOFF;
        if now < self.target.slow_upgrade_until {
            self.target.upgrade_at = now + RELEASE_SETTLING;
        }
        self.target.unmet_layer = None;
        self.target.query_count = 0;
        // The layer can start at the last switch point, if the few segments since are fetched.
        let live_chunk = self.get_live_chunk(now);
        let oldest_chunk =
            get_chunk_at(get_chunk_time(live_chunk) - (now - started_at) - SWITCH_POINT_LOOKBACK);
        let is_switch_point =
            |&chunk: &u32| self.store.get_header(chunk).is_some_and(|h| h.is_switch_point(layer));
        let first_chunk =
            (oldest_chunk..=live_chunk).rev().find(is_switch_point).unwrap_or(live_chunk);
        for stripe in added.iter() {
            self.subscriptions[stripe].first_missing_chunk = first_chunk;
            if let Some(parent) = self.subscriptions[stripe].get_parent_id() {
                self.neighbours[parent].renew_at = now;
            }
        }
    }
}
