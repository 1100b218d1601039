//! What the operator's terms, the downlink and the uplink allow.

use super::layer_selector::LayerLimits;
use super::{FetchInput, Fetcher};
use crate::http::HttpSource;
use crate::parameters::{count_fitting_layers, get_stripe_wire_rate};
use crate::wire::StripeSet;
use crate::{Bitrate, LAYER_COUNT, Suite};

/// The share of the measured rate that the transfers may need after a step up.
const UPGRADE_SHARE: f64 = 0.8;
/// A viewer starts to offer a fetched stripe if its idle uplink holds this many children.
const MIN_SOURCE_CHILD_COUNT: u64 = 3;

impl Fetcher {
    pub(super) fn compute_limits<S: Suite>(
        &self,
        input: &FetchInput<'_, S>,
        source: HttpSource,
    ) -> LayerLimits {
        let (layout, supplied) = (input.stream.get_layout(), input.overlay.supplied_stripes);
        let sum_missing_rate = |layer_count| -> Bitrate {
            let stripes = StripeSet::from_layers(&layout, layer_count) - supplied;
            stripes.iter().map(|stripe| get_stripe_wire_rate(&layout, stripe)).sum()
        };
        let count_layers = |max_rate: Option<Bitrate>| {
            let fits = |&count: &usize| max_rate.is_none_or(|max| sum_missing_rate(count) <= max);
            (2..=LAYER_COUNT).rfind(fits).unwrap_or(1)
        };
        let paid_count = self.states.get_terms().map_or(1, |terms| match source {
            HttpSource::Cdn => terms.cdn_layer_count.into(),
            HttpSource::Origin if !input.is_isolated => 1,
            HttpSource::Origin => usize::from(terms.origin_layer_count).max(1),
        });
        let budget_count =
            count_layers(self.get_budget(source).map(|budget| budget + sum_missing_rate(1)));
        let max_count = input.max_layer_count.min(self.states.get_delivered_layer_count());
        let rate = self.meter.get_rate(input.now);
        let upgrade_rate = rate.map(|rate| rate.scale_by(UPGRADE_SHARE));
        // The downlink's estimate needs the overlay's media, and a transfer's rate is a lower bound.
        let downlink_limit = input.overlay.downlink_limit.max(upgrade_rate.unwrap_or_default());
        let downlink_count = match supplied.is_empty() {
            true => LAYER_COUNT,
            false => count_fitting_layers(&layout, downlink_limit),
        };
        let is_supplied = |&count: &usize| sum_missing_rate(count) == Bitrate::ZERO;
        LayerLimits {
            allowed_count: paid_count.min(max_count.max(1)),
            overlay_count: (1..=LAYER_COUNT).take_while(is_supplied).count(),
            upgrade_count: count_layers(upgrade_rate).min(downlink_count).min(budget_count),
            // One slow answer also lowers the rate, but leaves no backlog.
            sustainable_count: count_layers(rate.filter(|_| self.has_backlog(input.now)))
                .min(budget_count),
            has_unmet_need: input.is_isolated || input.overlay.has_unmet_need,
            is_isolated: input.is_isolated,
        }
    }

    pub(super) fn get_budget(&self, source: HttpSource) -> Option<Bitrate> {
        let kbps = self.states.get_terms()?.cdn_budget_kbps;
        (source == HttpSource::Cdn && kbps < u16::MAX).then(|| Bitrate::from_kbps(kbps.into()))
    }

    /// Returns the fetched stripes without a parent that have children, or for which uplink is idle.
    pub(super) fn select_sourced_stripes<S: Suite>(
        &self,
        input: &FetchInput<'_, S>,
        was_sourced: StripeSet,
    ) -> StripeSet {
        let layout = input.stream.get_layout();
        let orphans = StripeSet::from_layers(&layout, self.get_layer_count())
            - input.overlay.supplied_stripes;
        let has_room = |&stripe: &usize| {
            let child_count = if was_sourced.contains(stripe) { 1 } else { MIN_SOURCE_CHILD_COUNT };
            input.spare_uplink >= get_stripe_wire_rate(&layout, stripe) * child_count
        };
        orphans.iter().filter(has_room).collect::<StripeSet>() | (orphans & input.relayed_stripes)
    }
}
