//! Tells an outage of the path to an origin from a slow path, behind which blocks keep arriving.

use crate::{Duration, Instant};

/// This time without a block is an outage. A chunk's stripes are spread over its period.
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(180);
/// The time in which the loss of an outage leaves the publisher's latest measurement.
const OUTAGE_LOSS_DURATION: Duration = Duration::from_millis(800);

#[derive(Debug, Clone, Copy, Default)]
pub struct OutageDetector {
    block_received_at: Instant,
    /// Until this time, the publisher's measurements may contain an outage.
    outage_loss_end: Instant,
}

impl OutageDetector {
    pub fn record_block(&mut self, now: Instant) {
        self.record_silence(now, now - self.block_received_at);
        self.block_received_at = now;
    }

    /// Records that nothing has arrived for `silence`.
    pub fn record_silence(&mut self, now: Instant, silence: Duration) {
        if silence >= MIN_OUTAGE_DURATION {
            self.outage_loss_end = now + OUTAGE_LOSS_DURATION;
        }
    }

    /// Returns whether a recorded silence may be part of the latest measurement.
    pub fn has_recent_silence(&self, now: Instant) -> bool {
        now < self.outage_loss_end
    }

    pub fn has_recent_outage(&self, now: Instant) -> bool {
        now - self.block_received_at >= MIN_OUTAGE_DURATION || self.has_recent_silence(now)
    }
}
