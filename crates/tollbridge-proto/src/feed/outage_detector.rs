//! Tells an outage of the path to an origin from a slow path, behind which blocks keep arriving.

use crate::{Duration, Instant};

/// This time without a block is an outage. A chunk's stripes are spread over its period.
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(180);
/// The time in which the loss of an outage leaves the publisher's latest measurement.
const OUTAGE_LOSS_DURATION: Duration = Duration::from_millis(800);

#[derive(Debug, Default)]
pub struct OutageDetector {
    block_received_at: Instant,
    /// Until this time, the publisher's measurements may contain an outage.
    outage_loss_end: Instant,
}

impl OutageDetector {
    pub fn record_block(&mut self, now: Instant) {
        if self.is_silent(now) {
            self.outage_loss_end = now + OUTAGE_LOSS_DURATION;
        }
        self.block_received_at = now;
    }

    pub fn has_recent_outage(&self, now: Instant) -> bool {
        self.is_silent(now) || now < self.outage_loss_end
    }

    fn is_silent(&self, now: Instant) -> bool {
        now - self.block_received_at >= MIN_OUTAGE_DURATION
    }
}
