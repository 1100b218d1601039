//! Detects that the backlogs of joining viewers would take an origin's uplink from its audience.

use super::{Transfer, UplinkState};
use crate::allocation::value;
use crate::{Duration, Instant};

/// Joins may ask for one part in this many of the budget without a rush.
const JOIN_SHARE_DIVISOR: u64 = 8;
/// They may exceed that share by this much of it at once. Beyond that, there is a rush.
const BURST_DURATION: Duration = Duration::from_secs(2);

/// A leaky bucket of the segments that joining viewers request. Declined ones count too, so that a
/// rush lasts as long as its demand, and ends at most [`BURST_DURATION`] after that.
#[derive(Debug, Default)]
pub struct RushDetector {
    empty_at: Instant,
}

impl RushDetector {
    pub fn is_rush(&self, now: Instant) -> bool {
        self.empty_at - now >= BURST_DURATION
    }

    /// Counts a joining viewer's request for `transfer`, and returns whether the origin may answer
    /// it. In a rush, such answers take only the uplink that the children leave idle.
    pub fn admit_request(
        &mut self,
        now: Instant,
        uplink: &UplinkState,
        transfer: &Transfer,
    ) -> bool {
        let is_idle = uplink.debt < value::get_debt_limit(0, None, uplink.horizon);
        let is_admitted = is_idle || !self.is_rush(now);
        let duration =
            (uplink.budget / JOIN_SHARE_DIVISOR).get_transfer_time(transfer.get_wire_bytes());
        self.empty_at = now + (self.empty_at - now + duration).min(BURST_DURATION * 2);
        is_admitted
    }
}
