//! Leaves an uplink with a short queue to a competing upload.
//!
//! A full queue of 40 ms delays packets about as much as the pacer does, so the estimate only falls
//! to the relay's share of the link. The relay's own queue drains when it sends less than that
//! share, and another flow's queue does not.

use super::model::convert_to_millis;
use crate::{Duration, Instant, MAX_DATAGRAM_BYTES};

/// A packet with a shorter delay, beyond its own transfer time, shows that no queue stands.
const MIN_QUEUE_MS: f32 = 10.0;
/// Another flow's queue ends with this number of such packets, or of predicted delays, in a row.
/// A loss can drain it for a moment, and a new path's baseline contains it.
const DRAINED_SAMPLE_COUNT: u8 = 4;
/// A queue is another flow's if it has stood this long, the estimate has meanwhile fallen to this
/// share, and the delays still exceed their predictions by this mean.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(1_200);
const MAX_RATE_SHARE: f32 = 0.7;
const MIN_EXCESS_MS: f32 = 5.0;
/// The weight of one sample in the mean excess, and the largest excess that counts.
const EXCESS_GAIN: f32 = 0.2;
const MAX_EXCESS_MS: f32 = 15.0;
/// The limit halves once per this time, down to this share of the rate before the queue.
const HALVING_MS: f32 = 400.0;
const MIN_RATE_SHARE: f32 = 1.0 / 16.0;
/// A queue that no report has confirmed for this long has ended. It exceeds the padding interval.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// The standing queue of the uplink. Rates are in bytes per millisecond.
#[derive(Debug, Clone, Default)]
pub struct CrossTrafficDetector {
    /// When a report last showed no queue, and the estimate at that time.
    drain_time: Instant,
    drain_rate: f32,
    sample_time: Instant,
    excess_ms: f32,
    drained_count: u8,
    /// When the queue was attributed to another flow, and the estimate at that time.
    detection: Option<(Instant, f32)>,
}

impl CrossTrafficDetector {
    /// Records a reported delay, its prediction, and the estimate `rate`.
    pub fn record_sample(&mut self, now: Instant, delay_ms: f32, predicted_ms: f32, rate: f32) {
        let is_drained = delay_ms
            < MIN_QUEUE_MS + MAX_DATAGRAM_BYTES as f32 / self.drain_rate.max(rate)
            || (self.detection.is_some() && delay_ms < predicted_ms + MIN_EXCESS_MS);
        self.drained_count = if is_drained { self.drained_count + 1 } else { 0 };
        let required_count = if self.detection.is_some() { DRAINED_SAMPLE_COUNT } else { 1 };
        if self.drained_count >= required_count || now > self.sample_time + REPORT_TIMEOUT {
            *self = Self { drain_time: now, drain_rate: rate, ..Self::default() };
        }
        self.sample_time = now;
        let excess_ms = (delay_ms - predicted_ms).clamp(-MAX_EXCESS_MS, MAX_EXCESS_MS);
        self.excess_ms += EXCESS_GAIN * (excess_ms - self.excess_ms);
        if now >= self.drain_time + MIN_QUEUE_DURATION
            && rate < MAX_RATE_SHARE * self.drain_rate
            && self.excess_ms > MIN_EXCESS_MS
        {
            self.detection.get_or_insert((now, rate));
        }
    }

    /// Returns the rate that the relay may use beside another flow, if there is one.
    pub fn get_rate_limit(&self, now: Instant) -> Option<f32> {
        let (time, rate) = self.detection.filter(|_| now <= self.sample_time + REPORT_TIMEOUT)?;
        let halving_count = convert_to_millis(self.sample_time - time) / HALVING_MS;
        Some((rate / halving_count.exp2()).max(MIN_RATE_SHARE * self.drain_rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f32 = 640.0;
    const END: Instant = Instant::from_micros(4_000_000);

    /// Returns a detector whose queue has stood for 4 s, with a delay of 35 ms.
    fn record_queue(predicted_ms: f32, rate: f32) -> CrossTrafficDetector {
        let mut detector = CrossTrafficDetector::default();
        detector.record_sample(Instant::ZERO, 0.0, 0.0, RATE);
        for now_ms in (100..=4_000).step_by(100) {
            detector.record_sample(Instant::from_test_millis(now_ms), 35.0, predicted_ms, rate);
        }
        detector
    }

    #[test]
    fn queue_that_outlasts_a_lower_rate_limits_the_relay_until_it_drains() {
        let mut detector = record_queue(20.0, RATE / 2.0);
        for _ in 0..DRAINED_SAMPLE_COUNT {
            assert_eq!(detector.get_rate_limit(END), Some(40.0));
            detector.record_sample(END, 2.0, 2.0, RATE / 2.0);
        }
        assert_eq!(detector.get_rate_limit(END), None);
    }

    #[test]
    fn limit_ends_without_reports() {
        let detector = record_queue(20.0, RATE / 2.0);
        assert_eq!(detector.get_rate_limit(END + REPORT_TIMEOUT * 2), None);
    }

    #[test]
    fn predicted_queue_after_a_drop_of_the_rate_sets_no_limit() {
        assert_eq!(record_queue(33.0, RATE / 2.0).get_rate_limit(END), None);
    }

    #[test]
    fn longer_route_at_the_same_rate_sets_no_limit() {
        assert_eq!(record_queue(20.0, RATE).get_rate_limit(END), None);
    }
}
