//! Which neighbours are likely to answer in a round, and how soon.

use smallvec::SmallVec;

use crate::allocation::{SchedulingContext, Supplier};
use crate::delivery::BaseLayer;
use crate::feed::EpochFilter;
use crate::link::LinkEstimate;
use crate::parameters::{HEARTBEAT_INTERVAL, get_stripe_wire_rate};
use crate::session::SessionId;
use crate::stream::EpochTag;
use crate::{CHUNK_DURATION, Duration};

/// The viewer's own state, which explains a part of each supplier's delay and silence.
#[derive(Debug, Clone, Copy)]
pub struct FilterInput<'a> {
    pub link: &'a LinkEstimate,
    pub base: BaseLayer,
    /// The epoch of the newest base segment.
    pub epoch: Option<EpochTag>,
    /// The delay in the downlink, as of the last update of the window.
    pub queue_delay: Duration,
    pub parents: &'a [SessionId],
    /// Whether the base layer has had no working parent for longer than a change takes.
    pub lacks_base_parent: bool,
}

/// Removes the suppliers that carry another epoch or have probably failed.
#[derive(Debug, Default)]
pub struct SupplierFilter {
    epochs: EpochFilter,
}

impl SupplierFilter {
    /// Keeps the suppliers of `context` that are likely to answer, and adds the viewer's own queues
    /// to their times. Returns those that it has removed for their epoch.
    pub fn filter_suppliers(
        &mut self,
        context: &mut SchedulingContext<'_>,
        input: &FilterInput<'_>,
    ) -> SmallVec<[SessionId; 4]> {
        let mut foreign_ids = SmallVec::new();
        self.epochs.set_base_epoch(input.epoch, input.base.age);
        context.suppliers.retain(|other| {
            let is_admitted = self.epochs.admit_supplier(context.now, other.advertisement.epoch);
            if !is_admitted {
                foreign_ids.push(other.id);
            }
            is_admitted
        });
        adjust_times(context, input);
        remove_silent_suppliers(&mut context.suppliers, input);
        foreign_ids
    }
}

/// Returns the origin to ask first for a missing base layer while the answer clock is stopped. The
/// viewer's queues may then leave time for one attempt, and any other holder may have stalled.
pub fn select_base_holder(
    link: &LinkEstimate,
    base: BaseLayer,
    suppliers: &[Supplier<'_>],
) -> Option<SessionId> {
    if !base.is_recovering() || link.answer_lag == Duration::ZERO {
        return None;
    }
    let origins = suppliers.iter().filter(|other| other.is_origin);
    origins.min_by_key(|origin| origin.silence).map(|origin| origin.id)
}

fn adjust_times(context: &mut SchedulingContext<'_>, input: &FilterInput<'_>) {
    let (link, horizon) = (input.link, context.deadlines.get_horizon());
    // An answer may wait behind a segment that was requested before it.
    let base_rate = get_stripe_wire_rate(&context.layout, 0);
    let segment_bytes = base_rate.get_transfer_bytes(CHUNK_DURATION);
    let segment_time = link.downlink.capacity.get_transfer_time(segment_bytes).min(CHUNK_DURATION);
    let own_delay = (input.queue_delay + link.uplink_queue_delay).max(link.answer_lag);
    for supplier in &mut context.suppliers {
        supplier.timeout += segment_time + link.downlink.cross_traffic_delay;
        supplier.round_trip += own_delay;
        if input.lacks_base_parent {
            supplier.extrapolate_debt();
        }
        // In a shortage, those who are not served may request only what delays no child.
        if context.is_refused && supplier.get_repayment_time(base_rate) >= horizon {
            supplier.debt = supplier.debt.max(horizon);
        }
    }
}

fn remove_silent_suppliers(suppliers: &mut Vec<Supplier<'_>>, input: &FilterInput<'_>) {
    let FilterInput { link, base, .. } = *input;
    let downlink_lag = link.answer_lag - link.uplink_lag;
    // A parent is silent once it has missed two heartbeats.
    let max_silence = HEARTBEAT_INTERVAL * 5 / 2
        + input.queue_delay.max(downlink_lag).max(link.downlink.delay_tolerance);
    suppliers.retain(|other| other.silence < max_silence || !input.parents.contains(&other.id));
    let is_recent = |supplier: &Supplier<'_>| !base.is_neighbour_suspect(supplier.silence);
    if base.is_silent() && suppliers.iter().any(|other| is_recent(other) && !other.is_stalled(0)) {
        let holder = select_base_holder(link, base, suppliers);
        suppliers.retain(|other| is_recent(other) || Some(other.id) == holder);
    }
}
