//! Detects a downlink that barely holds the base layer.

use crate::{Duration, Instant};

/// The share of a collapsed downlink's longest queue that base requests fill under varying delay.
const PIPELINE_QUEUE_SHARE: f64 = 0.4;
/// The time for which plateaus of delay are expected after a collapse has hidden them.
const PLATEAU_HISTORY_DURATION: Duration = Duration::from_secs(60);

/// Tells a collapse of the viewer's own downlink from a slow parent.
#[derive(Debug, Default)]
pub struct CollapseDetector {
    is_base_only: bool,
    plateaus_expire_at: Instant,
    /// The longest queue of the current collapse, if plateaus of delay have preceded it.
    max_queue_delay: Duration,
}

impl CollapseDetector {
    /// Returns whether the downlink has room for the base layer, and none for neighbours' control
    /// traffic.
    pub fn is_base_only(&self) -> bool {
        self.is_base_only
    }

    /// Records whether the downlink's estimate `is_slow`, and returns whether the downlink has just
    /// collapsed. One slow parent lowers the estimate too, so a queue must confirm it.
    pub fn record_downlink(&mut self, is_slow: bool, has_queue: bool) -> bool {
        let was_base_only = self.is_base_only;
        self.is_base_only = is_slow && (was_base_only || has_queue);
        self.is_base_only && !was_base_only
    }

    /// Records the downlink's `queue_delay`, and whether plateaus of delay recur.
    pub fn record_delay(&mut self, now: Instant, queue_delay: Duration, has_plateaus: bool) {
        if has_plateaus {
            self.plateaus_expire_at = now + PLATEAU_HISTORY_DURATION;
        }
        let is_needed = self.is_base_only && now < self.plateaus_expire_at;
        self.max_queue_delay =
            if is_needed { self.max_queue_delay.max(queue_delay) } else { Duration::ZERO };
    }

    /// Returns the duration of the base layer that a collapsed downlink may have on request. The link
    /// cannot make up for a plateau in which it idles, and its queue has proved to hold that much.
    pub fn get_pipeline_duration(&self) -> Duration {
        self.max_queue_delay.scale_by(PIPELINE_QUEUE_SHARE)
    }
}
