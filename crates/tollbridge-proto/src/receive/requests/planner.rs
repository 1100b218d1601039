//! Derives the plan of a stripe from its subscription.

use crate::Duration;
use crate::allocation::{Need, SchedulingContext, Subscriptions, Supplier};
use crate::delivery::StripePlan;
use crate::link::DownlinkEstimate;
use crate::receive::flow::FlowState;

/// Returns how the segments of `need` will arrive, unless its stripe is only reserved. `parent` is
/// its parent, if that one answers.
pub fn plan_stripe(
    context: &SchedulingContext<'_>,
    subscriptions: &Subscriptions,
    (downlink, flow): (&DownlinkEstimate, &FlowState),
    need: &Need,
    parent: Option<&Supplier<'_>>,
) -> Option<StripePlan> {
    let stripe = need.stripe;
    if !subscriptions.get_received_stripes().contains(stripe) {
        return None;
    }
    let (layer, is_paused) = (context.layout.get_layer(stripe), subscriptions.is_paused(stripe));
    // Duplicates would add to a queue in the downlink.
    let is_hedged =
        layer + 1 < subscriptions.layers.get_layer_count() && !is_paused && !flow.is_queued;
    let secondary_lag = subscriptions.predict_secondary_lag(context, need);
    let overdue_age = StripePlan::compute_overdue_age(
        // The measured lag follows the few segments of a secondary parent too slowly.
        &Need { lag: need.lag.max(secondary_lag.unwrap_or_default()), ..*need },
        &context.deadlines,
        parent.and_then(|parent| parent.predict_lag(need)).max(secondary_lag),
        parent.is_some_and(|parent| parent.is_stalled(stripe)),
        // The slowest relays carry the small stripes of the first enhancement.
        is_hedged || layer == 1,
    );
    let push_start = subscriptions.parents.get_push_start(stripe, parent.is_some());
    Some(StripePlan {
        need: *need,
        // A stripe that is relayed and not played needs no chunk before its credit.
        first_chunk: subscriptions.layers.get_first_chunk(layer).or(push_start).unwrap_or(0),
        parent: parent.map(|parent| parent.id),
        parent_chunks: subscriptions.get_parent_chunks(stripe),
        push: (push_start.filter(|_| subscriptions.has_credit(stripe)))
            .map(|chunk| (chunk, overdue_age + flow.queue_delay)),
        request_age: match is_paused {
            true => Duration::ZERO,
            false => StripePlan::compute_request_age(need, &context.deadlines),
        },
        is_hedged,
        detects_sequence_gaps: downlink.has_delay_plateaus,
        may_pull: context.mechanisms.pull,
    })
}
