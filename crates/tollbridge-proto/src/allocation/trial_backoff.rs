//! Spaces the trials of a layer that has overloaded the downlink.
//!
//! Such a trial fills the queue, which delays and drops the blocks of all layers.

use crate::parameters::count_fitting_layers;
use crate::stream::Layout;
use crate::{Bitrate, Duration, Instant};

/// The wait after the first failure. It doubles with each further failure of the same layer.
const MIN_BACKOFF: Duration = Duration::from_secs(8);
const MAX_BACKOFF: Duration = Duration::from_secs(60);
/// A capacity of this multiple of the layers' rate has room for their keyframes and repairs.
const HEADROOM_FACTOR: f64 = 1.25;
/// Headroom for this long ends the wait. It spans a keyframe, between which the estimate is too high.
const MIN_HEADROOM_DURATION: Duration = Duration::from_millis(2_200);

/// The last failed trial.
#[derive(Debug, Default)]
pub struct TrialBackoff {
    layer_count: usize,
    backoff: Duration,
    retry_at: Instant,
    /// When the estimate last lacked headroom for the failed layers.
    marginal_at: Instant,
}

impl TrialBackoff {
    /// Records that `layer_count` layers have overloaded the downlink.
    pub fn record_failure(&mut self, now: Instant, layer_count: usize) {
        let is_repeated = layer_count == self.layer_count && now < self.retry_at + MAX_BACKOFF;
        let backoff = if is_repeated { (self.backoff * 2).min(MAX_BACKOFF) } else { MIN_BACKOFF };
        *self = Self { layer_count, backoff, retry_at: now + backoff, marginal_at: now };
    }

    /// Ends the wait once `capacity` keeps headroom, or holds a further layer, which promise 4 counts.
    pub fn update_capacity(&mut self, now: Instant, layout: &Layout, capacity: Bitrate) {
        if now >= self.retry_at {
            return;
        }
        let safe_count = count_fitting_layers(layout, capacity.scale_by(HEADROOM_FACTOR.recip()));
        if safe_count.max(count_fitting_layers(layout, capacity) - 1) < self.layer_count {
            self.marginal_at = now;
        } else if now - self.marginal_at > MIN_HEADROOM_DURATION {
            *self = Self::default();
        }
    }

    pub fn allows_trial(&self, now: Instant, layer_count: usize) -> bool {
        now >= self.retry_at || layer_count < self.layer_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parameters::get_layers_wire_rate;

    #[test]
    fn wait_doubles_for_the_failed_layer_only() {
        let (mut backoff, mut now) = (TrialBackoff::default(), Instant::from_test_millis(0));
        for expected_s in [8, 16, 32, 60, 60] {
            backoff.record_failure(now, 4);
            assert!(backoff.allows_trial(now, 3));
            now += Duration::from_secs(expected_s);
            assert!(!backoff.allows_trial(now - Duration::from_millis(1), 4));
            assert!(backoff.allows_trial(now, 4));
        }
    }

    #[test]
    fn only_lasting_headroom_ends_the_wait() {
        let layout = Layout::default();
        for (headroom_ms, expected) in [(1_500, false), (2_500, true)] {
            let mut backoff = TrialBackoff::default();
            backoff.record_failure(Instant::from_test_millis(0), 4);
            for time_ms in (0..6_000).step_by(100) {
                let factor = if time_ms % 3_000 < headroom_ms { 1.4 } else { 1.05 };
                let capacity = get_layers_wire_rate(&layout, 4).scale_by(factor);
                backoff.update_capacity(Instant::from_test_millis(time_ms), &layout, capacity);
            }
            assert_eq!(backoff.allows_trial(Instant::from_test_millis(6_000), 4), expected);
        }
    }
}
