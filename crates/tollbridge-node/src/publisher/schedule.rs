//! The publication times of chunks on the host's clock.

use tollbridge_proto::stream::{get_chunk_at, get_chunk_time};
use tollbridge_proto::{CHUNK_DURATION, Duration, Instant};

/// Ties chunk numbers to the host's clock.
#[derive(Debug, Clone, Copy)]
pub struct Schedule {
    /// The first chunk to publish.
    pub first_chunk: u32,
    /// When to publish it.
    pub first_chunk_at: Instant,
}

impl Schedule {
    /// Returns the schedule, from the next chunk on, of a clock that reads `stream_time` at `now`.
    pub fn from_stream_time(now: Instant, stream_time: Duration) -> Self {
        let first_chunk = get_chunk_at(stream_time).saturating_add(1);
        Self { first_chunk, first_chunk_at: now + (get_chunk_time(first_chunk) - stream_time) }
    }

    /// Returns the publication time of `chunk`.
    pub fn get_publication_time(&self, chunk: u32) -> Instant {
        self.first_chunk_at + get_chunk_time(chunk.saturating_sub(self.first_chunk))
            - get_chunk_time(self.first_chunk.saturating_sub(chunk))
    }

    /// Returns the latest chunk whose publication time is not after `now`, or else the first.
    pub fn get_due_chunk(&self, now: Instant) -> u32 {
        self.first_chunk.saturating_add(get_chunk_at(now - self.first_chunk_at))
    }

    /// Returns whether `other` publishes each chunk within half a chunk duration of this schedule.
    pub(super) fn is_aligned_with(&self, other: &Self) -> bool {
        let chunk = self.first_chunk.max(other.first_chunk);
        let [own_time, other_time] = [self, other].map(|s| s.get_publication_time(chunk));
        own_time.max(other_time) - own_time.min(other_time) <= CHUNK_DURATION / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_schedule(now_ms: u64, stream_ms: u64) -> Schedule {
        let now = Instant::ZERO + Duration::from_millis(now_ms);
        Schedule::from_stream_time(now, Duration::from_millis(stream_ms))
    }

    #[test]
    fn schedules_of_one_clock_are_aligned_and_those_of_other_clocks_are_not() {
        let schedule = create_schedule(5_000, 1_050);
        assert_eq!(schedule.first_chunk, 6);
        assert_eq!(schedule.get_publication_time(5), Instant::from_micros(4_950_000));
        for (now_ms, stream_ms, expected) in [
            (65_000, 61_060, true),
            (65_000, 61_250, false),
            (65_000, 0, false),
            (0, 1 << 36, false),
        ] {
            assert_eq!(schedule.is_aligned_with(&create_schedule(now_ms, stream_ms)), expected);
        }
    }
}
