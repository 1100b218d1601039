//! Whether a new layer starts with chunks that the neighbours already hold.
//!
//! Such a backlog lets the layer play sooner. Where uplink is scarce, it takes as much picture from
//! other viewers as it gains, so it needs idle uplink. See `journal/join-ramp.md`.

use super::{SchedulingContext, Supplier};
use crate::parameters::get_layers_wire_rate;
use crate::{Bitrate, Duration};

/// The share of the horizon that the oldest chunk of a backlog has used.
const MAX_AGE_SHARE: f64 = 0.75;
/// The downlink that a backlog needs, as a multiple of the rate with the new layer.
const DOWNLINK_FACTOR: f64 = 1.8;
/// The idle uplink that it needs at the holders, as a multiple of the new layer's own rate.
const IDLE_UPLINK_FACTOR: u64 = 2;

/// Returns the oldest chunk from which `layer` can be fetched, if both ends have room for a backlog.
pub fn find_backlog_start(context: &SchedulingContext<'_>, layer: usize) -> Option<u32> {
    let (layout, deadlines) = (&context.layout, &context.deadlines);
    let total_rate = get_layers_wire_rate(layout, layer + 1);
    let is_idle_holder = |supplier: &&Supplier<'_>| {
        supplier.debt == Duration::ZERO
            && layout
                .get_stripes(layer)
                .any(|stripe| supplier.advertisement.get_lag(stripe).is_some())
    };
    let idle_rate: Bitrate =
        context.suppliers.iter().filter(is_idle_holder).map(|holder| holder.spare).sum();
    let has_room = !context.is_capped
        && context.uplink_delay == Duration::ZERO
        && context.downlink_capacity >= total_rate.scale_by(DOWNLINK_FACTOR)
        && idle_rate >= (total_rate - get_layers_wire_rate(layout, layer)) * IDLE_UPLINK_FACTOR;
    has_room.then(|| deadlines.get_first_chunk_within(deadlines.scale_horizon(MAX_AGE_SHARE)))
}
