//! The stripes that a viewer holds, and their values: those of its layers, and those that others
//! depend on.

use super::forward_selector::ForwardSelector;
use super::{HANDOVER_DURATION, LayerController, Need, ParentSelector, SchedulingContext, value};
use crate::parameters::get_stripe_wire_rate;
use crate::wire::StripeSet;
use crate::{Bitrate, Instant, LAYER_COUNT};

/// A viewer keeps a stripe that it does not play while its subtree has this size.
const MIN_RETAINED_SUBTREE_SIZE: u16 = 3;

/// The received and the reserved stripes, as of the last update.
#[derive(Debug)]
pub struct StripeSelector {
    /// In the order of the stripes.
    needs: Vec<Need>,
    received: StripeSet,
    /// The stripes that are held without credit: the next layer, and a trial without a parent.
    reserved: StripeSet,
    forwards: ForwardSelector,
    /// When the received stripes above the user's limit are released, even if they have children.
    handover_ends_at: Option<Instant>,
}

impl StripeSelector {
    pub fn new(random: fastrand::Rng) -> Self {
        Self {
            needs: Vec::new(),
            received: StripeSet::EMPTY,
            reserved: StripeSet::EMPTY,
            forwards: ForwardSelector::new(random),
            handover_ends_at: None,
        }
    }

    pub fn get_needs(&self) -> &[Need] {
        &self.needs
    }

    pub fn get_received(&self) -> StripeSet {
        self.received
    }

    pub fn get_reserved(&self) -> StripeSet {
        self.reserved
    }

    /// Returns whether the downlink carries `rate` beside the received stripes.
    pub fn fits_downlink(&self, rate: Bitrate, downlink: Bitrate) -> bool {
        let received = self.needs.iter().filter(|need| self.received.contains(need.stripe));
        received.map(|need| need.rate).sum::<Bitrate>() + rate <= downlink
    }

    /// Derives the stripes from `layers`. Unless `may_retain`, the downlink has room for no other.
    pub fn update_needs(
        &mut self,
        context: &SchedulingContext<'_>,
        layers: &LayerController,
        parents: &ParentSelector,
        may_retain: bool,
    ) {
        let (layout, layer_count) = (&context.layout, layers.get_layer_count());
        let received_end = layout.get_cumulative_stripe_count(layer_count);
        let reserved_end =
            layout.get_cumulative_stripe_count(layer_count + usize::from(layers.is_reserving()));
        let allowed = StripeSet::from_layers(layout, context.max_layer_count);
        self.handover_ends_at = (!(self.received - allowed).is_empty())
            .then(|| self.handover_ends_at.unwrap_or(context.now + HANDOVER_DURATION));
        let is_handing_over = self.handover_ends_at.is_some_and(|end| context.now < end);
        let trials = self.forwards.get_trial_stripes() & allowed;
        let candidates = (StripeSet::from_count(reserved_end) | self.received | trials)
            & StripeSet::from_count(layout.get_stripe_count());
        (self.received, self.reserved) = (StripeSet::EMPTY, StripeSet::EMPTY);
        self.needs.clear();
        for stripe in candidates.iter() {
            let need = self.compute_need(context, layers, parents, stripe);
            let is_trial = trials.contains(stripe);
            // A relay passes a reserved stripe on before it has collected the rest of its layer.
            let is_early = stripe < reserved_end && need.expected_subtree_size >= 2.0;
            let is_relayed = match allowed.contains(stripe) {
                true => need.subtree_size >= MIN_RETAINED_SUBTREE_SIZE || is_trial || is_early,
                false => need.subtree_size > 1 && is_handing_over,
            };
            let is_retained = is_relayed && parents.has_working_parent(stripe) && may_retain;
            if stripe < received_end || is_retained {
                self.received.insert(stripe);
            } else if stripe < reserved_end || is_trial {
                self.reserved.insert(stripe);
            } else {
                continue;
            }
            self.needs.push(need);
        }
    }

    /// Offers idle uplink to the neighbours that lack a layer beyond the viewer's `layer_count`.
    pub fn update_forwarding(&mut self, context: &SchedulingContext<'_>, layer_count: usize) {
        let layout = &context.layout;
        let rate = get_stripe_wire_rate(layout, 0);
        // The downlink must carry the stripe, and still have room for repairs.
        let is_idle = context.mechanisms.push
            && context.spare >= rate * u64::from(MIN_RETAINED_SUBTREE_SIZE - 1)
            && self.fits_downlink(rate * 2, context.downlink_limit);
        let candidates = is_idle.then(|| {
            let higher_layers = layer_count..context.max_layer_count.min(LAYER_COUNT);
            let layer = (context.suppliers.iter())
                .filter_map(|other| other.advertisement.unmet)
                .map(|demand| layout.get_layer(demand.stripe.into()))
                .filter(|layer| higher_layers.contains(layer))
                .min();
            let stripes = layer.into_iter().flat_map(|layer| layout.get_stripes(layer));
            stripes.collect::<StripeSet>() - self.received
        });
        let is_relayed =
            |&stripe: &usize| context.relay.get_subtree_size(stripe) >= MIN_RETAINED_SUBTREE_SIZE;
        let relayed = self.received.iter().filter(is_relayed).collect();
        self.forwards.update(context.now, relayed, candidates);
    }

    pub fn compute_need(
        &self,
        context: &SchedulingContext<'_>,
        layers: &LayerController,
        parents: &ParentSelector,
        stripe: usize,
    ) -> Need {
        let layout = &context.layout;
        let (layer, rate) = (layout.get_layer(stripe), get_stripe_wire_rate(layout, stripe));
        let subtree_size = context.relay.get_subtree_size(stripe);
        let is_forwarded = self.forwards.is_forwarded(stripe);
        let is_symmetric_base = stripe == 0 && context.is_behind_symmetric_nat;
        let expected_subtree_size = match is_forwarded {
            true => value::predict_forwarded_subtree_size(subtree_size, context.spare, rate),
            // Most viewers cannot reach its spare uplink.
            false if is_symmetric_base => subtree_size.into(),
            false => {
                value::predict_subtree_size(subtree_size, context.spare, rate, context.is_refused)
            }
        };
        let is_playing = subtree_size > 1 || (layers.is_playing(layer) && !context.is_refused);
        let commitment = match is_playing {
            _ if is_forwarded => value::FORWARDING_COMMITMENT,
            true if is_symmetric_base => value::SYMMETRIC_NAT_COMMITMENT,
            true => 1.0,
            false => {
                let stripes = layout.get_stripes(layer);
                let held = stripes.clone().filter(|&other| parents.get_parent(other).is_some());
                value::RESERVED_COMMITMENT * held.count() as f32 / stripes.len() as f32
            }
        };
        let value = value::compute_value(layer, commitment, expected_subtree_size);
        let lag = context.relay.get_expected_lag(stripe);
        Need { stripe, value, rate, subtree_size, expected_subtree_size, lag }
    }
}
