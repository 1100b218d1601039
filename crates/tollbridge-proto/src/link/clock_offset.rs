//! Hides a change of the offset between two peers' clocks, as after a slew or a pause of a guest.
//!
//! Such a change lowers the measured delay of one direction, and raises that of the other by the
//! same time. No queue lowers a least delay, so only the peer that sees the fall can recognize it.

use crate::{Duration, Instant};

/// A smaller fall is jitter or drift, and a smaller reported delay needs no correction.
const MIN_CHANGE: Duration = Duration::from_millis(8);
/// Falls add up for this long, in which a report must confirm them.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The time that is added to the send times of one path.
#[derive(Debug, Clone, Default)]
pub struct ClockOffset {
    offset: Duration,
    /// The recent fall of the inbound baseline that `offset` does not contain.
    pending_fall: Duration,
    pending_until: Instant,
}

impl ClockOffset {
    pub fn get_send_time(&self, now: Instant) -> Instant {
        now + self.offset
    }

    /// Records a `fall` of the inbound baseline, and returns whether a report should confirm it.
    pub fn record_fall(&mut self, now: Instant, fall: Duration) -> bool {
        if now >= self.pending_until {
            (self.pending_fall, self.pending_until) = (Duration::ZERO, now + CONFIRMATION_TIMEOUT);
        }
        self.pending_fall += fall;
        let is_significant = self.pending_fall >= MIN_CHANGE;
        if is_significant {
            self.pending_until = now + CONFIRMATION_TIMEOUT;
        }
        is_significant
    }

    /// Applies the part of the fall that the neighbour reports as `delay`. After a change to a
    /// shorter route, it reports none.
    pub fn record_report(&mut self, now: Instant, delay: Duration) {
        let change = self.pending_fall.min(delay);
        if now < self.pending_until && change >= MIN_CHANGE {
            self.offset += change;
            self.pending_fall -= change;
        }
    }
}
