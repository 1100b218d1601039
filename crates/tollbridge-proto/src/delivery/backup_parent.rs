//! A second subscription to the base layer, for a viewer whose requests would arrive too late.

use std::cmp::Reverse;

use crate::allocation::{Need, Supplier};
use crate::session::SessionId;
use crate::wire::Bid;
use crate::{Duration, Instant};

/// Among the suppliers whose budget holds this many base stripes, only the price counts.
const SUFFICIENT_SLOT_COUNT: u64 = 6;
/// The subscription outlasts the uplink's lag by this time, since a bulk flow's queue rises and falls.
const HOLD_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(700);

/// The supplier that pushes the base layer beside its parent.
#[derive(Debug, Default)]
pub struct BackupParent {
    id: Option<SessionId>,
    needed_until: Instant,
    renew_at: Instant,
    /// The chunk that was live when the subscription started.
    first_chunk: u32,
}

impl BackupParent {
    /// Records the uplink's part of the answer lag, while `live_chunk` is being published.
    pub fn record_lag(&mut self, now: Instant, uplink_lag: Duration, live_chunk: u32) {
        if self.id.is_none() {
            self.first_chunk = live_chunk;
        }
        if uplink_lag > Duration::ZERO {
            self.needed_until = now + HOLD_DURATION;
        }
    }

    /// Keeps the backup, or selects one of `suppliers` other than `parent`. Returns the neighbour that
    /// must be sent its bids. Without `has_room` in the downlink, there is no backup.
    pub fn update_supplier(
        &mut self,
        now: Instant,
        (need, parent): (&Need, Option<SessionId>),
        suppliers: &[Supplier<'_>],
        has_room: bool,
    ) -> Option<SessionId> {
        if now >= self.needed_until || !has_room {
            return self.id.take();
        }
        let need = &discount_need(need);
        let sufficient_kbps = need.rate.as_kbps() * SUFFICIENT_SLOT_COUNT;
        self.id = (suppliers.iter())
            .filter(|other| parent != Some(other.id))
            // A backup that recovers its own supply is faster than a new bid.
            .filter(|other| self.id == Some(other.id) || other.get_ask(need).is_some())
            .max_by_key(|other| {
                let budget_kbps = sufficient_kbps.min(other.advertisement.budget_kbps.into());
                (self.id == Some(other.id), budget_kbps, Reverse(other.get_ask(need)))
            })
            .map(|supplier| supplier.id);
        let id = self.id.filter(|_| now >= self.renew_at)?;
        self.renew_at = now + RENEWAL_INTERVAL;
        Some(id)
    }

    /// Records that `id` has closed its session, or has refused or revoked the base layer.
    pub fn remove_supplier(&mut self, id: SessionId) {
        self.id.take_if(|backup| *backup == id);
    }

    /// Returns the bid for `need`, if `id` is the backup.
    pub fn build_bid(&self, id: SessionId, need: &Need) -> Option<Bid> {
        let need = discount_need(need);
        (self.id == Some(id)).then(|| Bid {
            demand: need.get_demand(),
            subtree_size: 1,
            is_relay: false,
            max_price: Some(need.value),
            first_chunk: Some(self.first_chunk),
        })
    }
}

/// Lowers the value of `need` between those of the enhancements and of any first base subscription,
/// so that a backup never leaves another viewer without a picture.
fn discount_need(need: &Need) -> Need {
    Need { value: need.value / 2, ..*need }
}
