//! Detects that the backlogs of joining viewers would take an origin's uplink from its audience.

use super::{Transfer, UplinkState};
use crate::allocation::value;
use crate::{Duration, Instant};

/// Joins may ask for one part in this many of the budget without a rush.
const JOIN_SHARE_DIVISOR: u64 = 8;
/// They may exceed that share by this much of it at once. Beyond that, there is a rush.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// A segment that is due sooner is urgent: a browser cannot connect to a relay and fetch it in time.
const MAX_URGENT_SLACK: Duration = Duration::from_millis(1_400);

/// Measures the segments that joining viewers request. Declined ones count too, so that a rush lasts
/// as long as its demand, and ends at most [`BURST_DURATION`] after that.
#[derive(Debug, Default)]
pub struct RushDetector {
    all_demand: LeakyBucket,
    /// The part that no relay can supply. An origin that answered only some of it would start nobody
    /// sooner, since a first picture needs several segments.
    urgent_demand: LeakyBucket,
}

impl RushDetector {
    pub fn is_rush(&self, now: Instant) -> bool {
        self.all_demand.is_full(now)
    }

    /// Counts a joining viewer's request for `transfer`, which is due in `slack`, and returns whether
    /// the origin may answer it. In a rush, such answers take only the uplink that the children leave
    /// idle, unless they are urgent and the urgent ones alone would be no rush.
    pub fn admit_request(
        &mut self,
        now: Instant,
        uplink: &UplinkState,
        transfer: &Transfer,
        slack: Duration,
    ) -> bool {
        let is_idle = uplink.debt < value::get_debt_limit(0, None, uplink.horizon);
        let is_urgent = slack < MAX_URGENT_SLACK;
        let is_admitted =
            is_idle || !self.is_rush(now) || (is_urgent && !self.urgent_demand.is_full(now));
        let duration =
            (uplink.budget / JOIN_SHARE_DIVISOR).get_transfer_time(transfer.get_wire_bytes());
        self.all_demand.add_duration(now, duration);
        if is_urgent {
            self.urgent_demand.add_duration(now, duration);
        }
        is_admitted
    }
}

/// The time that the joins' share of the budget needs for the requested bytes.
#[derive(Debug, Default)]
struct LeakyBucket {
    empty_at: Instant,
}

impl LeakyBucket {
    fn is_full(&self, now: Instant) -> bool {
        self.empty_at - now >= BURST_DURATION
    }

    fn add_duration(&mut self, now: Instant, duration: Duration) {
        self.empty_at = now + (self.empty_at - now + duration).min(BURST_DURATION * 2);
    }
}
