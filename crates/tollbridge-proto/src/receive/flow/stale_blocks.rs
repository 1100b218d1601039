//! Detects a queue of several seconds in the downlink by the age of the chunks that leave it.
//!
//! The estimator misses such a queue: the baselines of the paths absorb it, a link below its least
//! busy rate counts as idle, and the gaps of a fading link resemble another flow. The stream clock
//! has none of these errors. See `journal/bugs/download-behind-deep-buffer.md`.

use crate::{Duration, Instant};

/// Blocks are stale while even the newest belongs to a chunk of this age.
const MIN_STALE_AGE: Duration = Duration::from_millis(1_200);
/// The queueing delay of a block that distinguishes a queue from a parent's backlog.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(700);
/// The time without a block after which the queue holds no more media.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(1_500);

/// The blocks of all neighbours since the last update.
#[derive(Debug, Default)]
pub struct StaleBlockDetector {
    min_age: Option<Duration>,
    max_queue_delay: Duration,
    expires_at: Instant,
}

impl StaleBlockDetector {
    /// Records a block of a chunk of `age`, whose packet has spent `queue_delay` in queues.
    pub fn record_block(&mut self, age: Duration, queue_delay: Duration) {
        self.min_age = Some(self.min_age.map_or(age, |min_age| min_age.min(age)));
        self.max_queue_delay = self.max_queue_delay.max(queue_delay);
    }

    /// Returns whether only stale blocks arrive, and `answer_lag` shows that the viewer's own link
    /// delays them.
    pub fn detect_queue(&mut self, now: Instant, answer_lag: Duration) -> bool {
        let is_queued =
            std::mem::take(&mut self.max_queue_delay) > MIN_QUEUE_DELAY || now < self.expires_at;
        if let Some(age) = self.min_age.take() {
            self.expires_at =
                if is_queued && age > MIN_STALE_AGE { now + BLOCK_TIMEOUT } else { now };
        }
        now < self.expires_at && answer_lag > MIN_QUEUE_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result of each update. A step has the age and the queueing delay of a block.
    fn detect_queues<const N: usize>(
        steps: [Option<(u64, u64)>; N],
        answer_lag_ms: u64,
    ) -> [bool; N] {
        let (mut detector, mut now) = (StaleBlockDetector::default(), Instant::from_test_millis(0));
        steps.map(|block| {
            now += Duration::from_secs(1);
            if let Some((age_ms, delay_ms)) = block {
                detector
                    .record_block(Duration::from_millis(age_ms), Duration::from_millis(delay_ms));
            }
            detector.detect_queue(now, Duration::from_millis(answer_lag_ms))
        })
    }

    #[test]
    fn queue_outlasts_its_measured_delay_until_a_recent_block_or_a_timeout() {
        let (queued, stale, recent) = (Some((2_000, 1_800)), Some((5_000, 0)), Some((300, 0)));
        assert_eq!(
            detect_queues([queued, stale, recent, stale], 2_000),
            [true, true, false, false]
        );
        assert_eq!(detect_queues([queued, None, None], 2_000), [true, true, false]);
    }

    #[test]
    fn backlog_or_queue_of_a_parent_is_no_queue_of_the_viewer() {
        assert_eq!(detect_queues([Some((2_000, 0))], 3_000), [false]);
        assert_eq!(detect_queues([Some((2_000, 1_800))], 0), [false]);
    }
}
