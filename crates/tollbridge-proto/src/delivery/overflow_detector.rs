//! Detects a downlink whose queue is too short for the bursts of its suppliers.

use crate::{Duration, Instant};

/// The received and lost blocks of one sample.
const SAMPLE_BLOCK_COUNT: u32 = 100;
/// The lost blocks in one sample that random loss rarely reaches.
const MIN_LOST_BLOCK_COUNT: u32 = 15;
/// Pacing removes its own evidence, and each trial without it loses blocks again.
const PACING_DURATION: Duration = Duration::from_secs(300);

/// Decides whether the viewer asks its suppliers to pace their blocks. Behind a deep queue, pacing
/// would only add lag.
#[derive(Debug, Default)]
pub struct OverflowDetector {
    received_count: u32,
    lost_count: u32,
    paced_until: Instant,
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

    pub fn record_loss(&mut self, now: Instant, lost_count: u32) {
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
}
