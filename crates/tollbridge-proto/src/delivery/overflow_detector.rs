//! Detects a downlink whose queue is too short for the bursts of its suppliers.

use crate::{Duration, Instant};

/// The received and lost blocks of one sample.
const SAMPLE_BLOCK_COUNT: u32 = 100;
/// The lost blocks in one sample that random loss rarely reaches.
const MIN_LOST_BLOCK_COUNT: u32 = 15;
/// Pacing removes its own evidence, and each trial without it loses blocks again.
const PACING_DURATION: Duration = Duration::from_secs(300);
/// A queue that has reached this delay holds a burst. Its losses come from the mean rate, or are
/// only late blocks.
const MIN_DEEP_QUEUE_DELAY: Duration = Duration::from_millis(120);
const DEEP_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);

/// Decides whether the viewer asks its suppliers to pace their blocks. Behind a deep queue, pacing
/// would only add lag.
#[derive(Debug, Default)]
pub struct OverflowDetector {
    received_count: u32,
    lost_count: u32,
    paced_until: Instant,
    /// Until then, the queue is known to hold a burst.
    deep_until: Instant,
}

impl OverflowDetector {
    pub fn needs_pacing(&self, now: Instant) -> bool {
        now < self.paced_until
    }

    pub fn record_block(&mut self) {
        self.received_count += 1;
        if self.received_count + self.lost_count >= SAMPLE_BLOCK_COUNT {
            (self.received_count, self.lost_count) = (0, 0);
        }
    }

    pub fn record_queue_delay(&mut self, now: Instant, queue_delay: Duration) {
        if queue_delay >= MIN_DEEP_QUEUE_DELAY {
            *self = Self { deep_until: now + DEEP_QUEUE_TIMEOUT, ..Self::default() };
        }
    }

    pub fn record_loss(&mut self, now: Instant, lost_count: u32) {
        if now < self.deep_until {
            return;
        }
        self.lost_count += lost_count;
        if self.lost_count >= MIN_LOST_BLOCK_COUNT {
            *self = Self { paced_until: now + PACING_DURATION, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_heavy_loss_starts_pacing_and_it_expires() {
        for (loss_interval, expected) in [(20, false), (4, true)] {
            let (mut detector, now) = (OverflowDetector::default(), Instant::from_test_millis(0));
            for index in 0..1_000 {
                detector.record_block();
                detector.record_loss(now, u32::from(index % loss_interval == 0));
            }
            assert_eq!(detector.needs_pacing(now), expected, "one loss in {loss_interval}");
            assert!(!detector.needs_pacing(now + PACING_DURATION));
        }
    }

    #[test]
    fn deep_queue_ends_pacing_and_suspends_the_detection() {
        let (mut detector, now) = (OverflowDetector::default(), Instant::from_test_millis(0));
        detector.record_loss(now, MIN_LOST_BLOCK_COUNT);
        detector.record_queue_delay(now, Duration::from_millis(80));
        assert!(detector.needs_pacing(now));
        detector.record_queue_delay(now, Duration::from_millis(200));
        detector.record_loss(now, MIN_LOST_BLOCK_COUNT);
        assert!(!detector.needs_pacing(now));
        let later = now + DEEP_QUEUE_TIMEOUT;
        detector.record_loss(later, MIN_LOST_BLOCK_COUNT);
        assert!(detector.needs_pacing(later));
    }
}
