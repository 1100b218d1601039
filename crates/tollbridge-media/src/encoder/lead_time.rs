//! Chooses how long before a chunk is due its encoding starts. That time adds to the delay.

use std::collections::VecDeque;
use std::time::Duration;

const MIN_LEAD_TIME: Duration = Duration::from_millis(80);
const MAX_LEAD_TIME: Duration = Duration::from_millis(240);
/// The window holds several keyframes, which take longest.
const WINDOW_CHUNK_COUNT: usize = 25;
/// The change per chunk. The jitter buffer follows no faster.
const STEP: Duration = Duration::from_millis(1);
/// The first estimate for each row of the top layer.
const INITIAL_TIME_PER_ROW: Duration = Duration::from_micros(222);

/// Follows the encoding time of the slowest recent chunk.
pub(super) struct LeadTime {
    duration: Duration,
    encoding_times: VecDeque<Duration>,
}

impl LeadTime {
    pub(super) fn new(max_height: u32) -> Self {
        let duration = (INITIAL_TIME_PER_ROW * max_height).clamp(MIN_LEAD_TIME, MAX_LEAD_TIME);
        Self { duration, encoding_times: VecDeque::new() }
    }

    pub(super) fn get_duration(&self) -> Duration {
        self.duration
    }

    pub(super) fn record_chunk(&mut self, encoding_time: Duration) {
        self.encoding_times.truncate(WINDOW_CHUNK_COUNT - 1);
        self.encoding_times.push_front(encoding_time);
        let slowest = self.encoding_times.iter().copied().fold(MIN_LEAD_TIME, Duration::max);
        self.duration =
            slowest.min(MAX_LEAD_TIME).clamp(self.duration - STEP, self.duration + STEP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lead_time_follows_the_keyframes_in_steps_and_within_its_limits() {
        let mut lead_time = LeadTime::new(1080);
        for (keyframe_ms, expected_ms) in [(150, 150), (900, 240), (30, 80), (200, 200)] {
            for chunk in 0..200 {
                let previous = lead_time.get_duration();
                let encoding_ms = if chunk % 5 == 0 { keyframe_ms } else { 20 };
                lead_time.record_chunk(Duration::from_millis(encoding_ms));
                assert!(lead_time.get_duration().abs_diff(previous) <= STEP);
            }
            assert_eq!(lead_time.get_duration().as_millis(), expected_ms);
        }
    }
}
