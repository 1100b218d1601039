//! A second subscription to the base layer, for a viewer whose requests would arrive too late,
//! or whose varying delay leaves long gaps in one parent's pushes.

use std::cmp::Reverse;

use super::parent_selector::MIN_BASE_SLOT_COUNT;
use super::{Need, SchedulingContext, Supplier, value};
use crate::parameters::{BASE_SILENCE_TIMEOUT, MAX_HORIZON};
use crate::session::SessionId;
use crate::wire::{Bid, ChunkMask};
use crate::{Bitrate, Duration, Instant};

/// The share of a supplier's budget that must be spare for a backup which only shortens gaps. The
/// last spare uplink answers the requests that keep promise 4.
const MIN_IDLE_SHARE: f64 = 0.4;

/// The supplier that pushes the base layer beside its parent.
#[derive(Debug, Clone, Copy)]
pub struct BackupParent {
    pub id: SessionId,
    pub is_origin: bool,
    /// The chunk that the supplier pushes when the bid arrives.
    first_chunk: u32,
    value: u16,
    /// When the supplier is replaced, unless it sends a base block.
    expires_at: Instant,
}

impl BackupParent {
    /// The silence after which a backup is replaced. One that recovers its own supply is faster
    /// than a new bid.
    const TIMEOUT: Duration = Duration::from_micros(3 * BASE_SILENCE_TIMEOUT.as_micros());

    /// Selects one of `suppliers` for `need`. An origin goes first, because one fault can stop many
    /// relays.
    pub fn select_supplier<'a>(
        context: &SchedulingContext<'_>,
        need: &Need,
        suppliers: impl Iterator<Item = &'a Supplier<'a>>,
    ) -> Option<Self> {
        let value = compute_value(context);
        let need = Need { value, expected_subtree_size: 1.0, ..*need };
        let sufficient_kbps = need.rate.as_kbps() * MIN_BASE_SLOT_COUNT;
        let is_eligible = |supplier: &&Supplier<'_>| {
            let budget = Bitrate::from_kbps(supplier.advertisement.budget_kbps.into());
            value == value::BACKUP_BASE_VALUE
                || supplier.spare >= budget.scale_by(MIN_IDLE_SHARE).max(need.rate * 2)
        };
        let asks = suppliers
            .filter(is_eligible)
            .filter_map(|supplier| Some((supplier, supplier.get_ask(&need)?)));
        let (supplier, _) = asks.max_by_key(|&(supplier, ask)| {
            let budget_kbps = sufficient_kbps.min(supplier.advertisement.budget_kbps.into());
            (supplier.is_origin, budget_kbps, Reverse(ask))
        })?;
        Some(Self {
            id: supplier.id,
            is_origin: supplier.is_origin,
            value,
            first_chunk: context.predict_bid_arrival_chunk(),
            expires_at: context.now + context.uplink_delay.max(MAX_HORIZON) + Self::TIMEOUT,
        })
    }

    /// Returns the same subscription with the value that it has in `context`.
    pub fn update_value(self, context: &SchedulingContext<'_>) -> Self {
        Self { value: compute_value(context), ..self }
    }

    /// Records a base block from the supplier.
    pub fn record_block(&mut self, now: Instant) {
        self.expires_at = self.expires_at.max(now + Self::TIMEOUT);
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.expires_at
    }

    /// Returns the bid for `need`. It always has a price, so a renewal replaces a lost bid.
    pub fn build_bid(&self, need: &Need) -> Bid {
        Bid {
            demand: Need { value: self.value, ..*need }.get_demand(),
            subtree_size: 1,
            is_relay: false,
            max_price: Some(self.value),
            first_chunk: Some(self.first_chunk),
            chunks: ChunkMask::ALL,
        }
    }
}

/// Without a queue in the uplink, requests still recover the base layer, so the backup takes only
/// uplink that no played layer needs.
fn compute_value(context: &SchedulingContext<'_>) -> u16 {
    match context.uplink_delay > Duration::ZERO {
        true => value::BACKUP_BASE_VALUE,
        false => value::SPARE_BACKUP_BASE_VALUE,
    }
}
