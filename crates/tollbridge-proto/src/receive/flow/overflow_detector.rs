//! Detects a downlink whose queue is too short for the bursts of its suppliers.

use crate::{Duration, Instant};

/// The received and lost blocks of one sample.
const SAMPLE_BLOCK_COUNT: u32 = 100;
/// The lost blocks in one sample that random loss rarely reaches.
const MIN_LOST_BLOCK_COUNT: u32 = 15;
/// Pacing removes its own evidence, and each trial without it loses blocks again.
const PACING_DURATION: Duration = Duration::from_secs(300);
/// Losses around this delay come from the mean rate at a deep queue.
const MIN_DEEP_QUEUE_DELAY: Duration = Duration::from_millis(120);
/// The time before and after such a delay in which losses do not count. A later delay ends no
/// pacing, since it may be the path's.
const DEEP_QUEUE_MARGIN: Duration = Duration::from_secs(3);

/// Decides whether the viewer asks its suppliers to pace their blocks. Behind a deep queue, pacing
/// would only add lag.
#[derive(Debug, Default)]
pub struct OverflowDetector {
    received_count: u32,
    lost_count: u32,
    /// The gaps in the sample's packet sequences. Without them, the repaired blocks were only late.
    gap_count: u32,
    paced_until: Instant,
    /// Until then, losses do not count.
    deep_until: Instant,
}

impl OverflowDetector {
    pub fn needs_pacing(&self, now: Instant) -> bool {
        now < self.paced_until
    }

    pub fn record_block(&mut self) {
        self.received_count += 1;
        if self.received_count + self.lost_count >= SAMPLE_BLOCK_COUNT {
            (self.received_count, self.lost_count, self.gap_count) = (0, 0, 0);
        }
    }

    pub fn record_queue_delay(&mut self, now: Instant, queue_delay: Duration) {
        if queue_delay >= MIN_DEEP_QUEUE_DELAY {
            let is_new = self.paced_until + DEEP_QUEUE_MARGIN > now + PACING_DURATION;
            let paced_until = if is_new { now } else { self.paced_until };
            *self = Self { paced_until, deep_until: now + DEEP_QUEUE_MARGIN, ..Self::default() };
        }
    }

    /// Records repair requests for `lost_count` blocks, and `gap_count` packets that the link has missed.
    pub fn record_loss(&mut self, now: Instant, lost_count: u32, gap_count: u32) {
        if now < self.deep_until {
            return;
        }
        self.lost_count += lost_count;
        self.gap_count += gap_count;
        if self.lost_count >= MIN_LOST_BLOCK_COUNT && self.gap_count >= MIN_LOST_BLOCK_COUNT / 3 {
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
                let lost_count = u32::from(index % loss_interval == 0);
                detector.record_loss(now, lost_count, lost_count);
            }
            assert_eq!(detector.needs_pacing(now), expected, "one loss in {loss_interval}");
            assert!(!detector.needs_pacing(now + PACING_DURATION));
        }
    }

    #[test]
    fn deep_queue_ends_pacing_and_suspends_the_detection() {
        let (mut detector, now) = (OverflowDetector::default(), Instant::from_test_millis(0));
        detector.record_loss(now, MIN_LOST_BLOCK_COUNT, MIN_LOST_BLOCK_COUNT);
        detector.record_queue_delay(now, Duration::from_millis(80));
        assert!(detector.needs_pacing(now));
        detector.record_queue_delay(now, Duration::from_millis(200));
        detector.record_loss(now, MIN_LOST_BLOCK_COUNT, MIN_LOST_BLOCK_COUNT);
        assert!(!detector.needs_pacing(now));
        let later = now + DEEP_QUEUE_MARGIN;
        detector.record_loss(later, MIN_LOST_BLOCK_COUNT, MIN_LOST_BLOCK_COUNT);
        assert!(detector.needs_pacing(later));
        let spike_time = later + Duration::from_secs(10);
        detector.record_queue_delay(spike_time, Duration::from_millis(200));
        assert!(detector.needs_pacing(spike_time), "a later delay ends the pacing");
    }

    #[test]
    fn repairs_of_late_blocks_start_no_pacing() {
        let (mut detector, now) = (OverflowDetector::default(), Instant::from_test_millis(0));
        detector.record_loss(now, 4 * MIN_LOST_BLOCK_COUNT, 0);
        assert!(!detector.needs_pacing(now));
    }
}
