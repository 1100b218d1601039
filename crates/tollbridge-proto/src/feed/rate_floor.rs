//! A lower bound on the rate of a paced feed, which follows the rate that the origins receive.
//!
//! The uplink estimator takes a path's jitter for a queue, and the pacer then sends too little to
//! refute the estimate. This bound falls only at a congestion that jitter does not imitate.

use crate::{Bitrate, Duration, Instant};

/// The floor is at least this share of the delivered rate. The remainder drains a queue.
const MIN_DELIVERED_SHARE: f64 = 0.8;
/// The floor does not grow beyond this multiple of the delivered rate.
const MAX_DELIVERED_FACTOR: f64 = 1.6;
/// The floor starts to grow this long after a congestion.
const DRAIN_DURATION: Duration = Duration::from_secs(6);
/// The relative growth of the floor per second.
const GROWTH_PER_SECOND: f64 = 0.25;

#[derive(Debug, Default)]
pub struct RateFloor {
    rate: Bitrate,
    updated_at: Instant,
    reset_at: Instant,
}

impl RateFloor {
    /// Restarts the floor below `delivered_rate`.
    pub fn reset_rate(&mut self, now: Instant, delivered_rate: Bitrate) {
        let rate = delivered_rate.scale_by(MIN_DELIVERED_SHARE);
        *self = Self { rate, updated_at: now, reset_at: now };
    }

    /// Records that `delivered_rate` arrives without congestion. The floor is then at least `base_rate`.
    pub fn raise_rate(&mut self, now: Instant, delivered_rate: Bitrate, base_rate: Bitrate) {
        let elapsed = now - self.updated_at.max(self.reset_at + DRAIN_DURATION);
        let grown_rate = self.rate.scale_by(1.0 + GROWTH_PER_SECOND * elapsed.as_secs_f64());
        let [min_rate, max_rate] = [MIN_DELIVERED_SHARE, MAX_DELIVERED_FACTOR]
            .map(|factor| delivered_rate.scale_by(factor));
        self.rate = self.rate.max(grown_rate.clamp(min_rate, max_rate)).max(base_rate);
        self.updated_at = now;
    }

    pub fn get_rate(&self) -> Bitrate {
        self.rate
    }
}
