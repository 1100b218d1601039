//! Distinguishes a neighbour whose uplink has collapsed from one that shares it with a bulk flow.

use crate::{Duration, Instant};

/// A peer's own packets drain from a collapsed link within this time, so another flow sustains any
/// queue that lasts longer.
pub const STANDING_QUEUE_DURATION: Duration = Duration::from_secs(2);
/// A packet that has spent this long in queues is late.
const MIN_LATE_DELAY: Duration = Duration::from_millis(150);
/// The time without a late packet that ends a standing queue. It outlasts a period of the flow's
/// congestion window, of which only the peaks show once the baseline contains the rest.
const STANDING_QUEUE_TIMEOUT: Duration = Duration::from_secs(15);

/// The history of one neighbour's queueing delays.
#[derive(Debug, Default)]
pub struct StandingQueue {
    /// When the first of the consecutive late packets arrived.
    late_since: Option<Instant>,
    expires_at: Instant,
}

impl StandingQueue {
    pub fn record_packet(&mut self, now: Instant, queue_delay: Duration) {
        self.late_since = (queue_delay >= MIN_LATE_DELAY).then(|| self.late_since.unwrap_or(now));
        if let Some(late_since) = self.late_since
            && (self.is_active(now) || now - late_since > STANDING_QUEUE_DURATION)
        {
            self.expires_at = now + STANDING_QUEUE_TIMEOUT;
        }
    }

    pub fn is_active(&self, now: Instant) -> bool {
        now < self.expires_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_stands_after_2_s_of_late_packets_and_outlasts_punctual_ones() {
        for (late_ms, expected_count) in [(1_800, 0), (3_000, 79)] {
            let mut queue = StandingQueue::default();
            let is_active = |&now_ms: &u64| {
                let now = Instant::from_test_millis(now_ms);
                queue.record_packet(now, MIN_LATE_DELAY * u64::from(now_ms <= late_ms));
                queue.is_active(now)
            };
            assert_eq!((0..30_000).step_by(200).filter(is_active).count(), expected_count);
        }
    }
}
