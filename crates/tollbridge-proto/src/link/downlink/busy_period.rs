//! Bounds the queue of the peer's own packets by the arrivals since the downlink was last idle.

use super::super::path::Arrival;
use crate::Duration;

/// The number of media packets whose median gap is the service time. The capacity estimate cannot
/// give that time, since a collapse makes it wrong.
const GAP_COUNT: usize = 5;
/// A gap is idle if it exceeds the service time by this time plus this multiple of the median jitter.
const MIN_IDLE_TIME: Duration = Duration::from_millis(3);
const JITTER_FACTOR: u64 = 3;

/// The arrivals since the last idle gap.
#[derive(Debug, Clone, Default)]
pub struct BusyPeriod {
    media_gaps: [Duration; GAP_COUNT],
    duration: Duration,
    /// The least delay of the period, beyond the senders' predictions.
    min_excess: Duration,
}

impl BusyPeriod {
    /// Records a packet that arrived `gap` after the previous one.
    pub fn handle_arrival(&mut self, arrival: &Arrival, gap: Duration, jitter: Duration) {
        let excess = arrival.delay - arrival.sender_delay;
        let tolerance = MIN_IDLE_TIME + jitter * JITTER_FACTOR;
        let shorter_gaps = self.media_gaps.iter().filter(|&&other| other + tolerance < gap);
        (self.duration, self.min_excess) = match shorter_gaps.count() > GAP_COUNT / 2 {
            true => (Duration::ZERO, excess),
            false => (self.duration + gap, self.min_excess.min(excess)),
        };
        if arrival.is_media {
            self.media_gaps.rotate_left(1);
            self.media_gaps[GAP_COUNT - 1] = gap;
        }
    }

    /// Returns the largest part of `excess` that the packets of this period can have caused.
    pub fn get_own_delay(&self, excess: Duration) -> Duration {
        (excess - self.min_excess).min(self.duration)
    }
}
