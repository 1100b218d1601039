//! The stream clock, estimated from pings to an origin or the publisher.

use crate::{Duration, Instant};

/// Growth of the error bound per elapsed time: two clocks that drift by 100 ppm each.
const DRIFT_BOUND: f64 = 200e-6;

/// The offset from the caller's monotonic clock to the stream clock.
///
/// Each ping confines the offset to an interval as wide as its round trip. The estimate is the
/// middle of the intersection of all intervals, so a slow ping cannot spoil a fast one.
#[derive(Debug, Default)]
pub struct StreamClock(Option<OffsetBounds>);

#[derive(Debug, Clone, Copy)]
struct OffsetBounds {
    min_micros: i64,
    max_micros: i64,
    measured_at: Instant,
}

impl StreamClock {
    /// Returns the stream time at `now`, once a ping has been answered.
    pub fn get_time(&self, now: Instant) -> Option<Duration> {
        let bounds = self.0?;
        let offset = bounds.min_micros.midpoint(bounds.max_micros);
        Some(Duration::from_micros(now.as_micros().saturating_add_signed(offset)))
    }

    /// Records that the stream clock read `stream_time` between `sent_at` and `now`.
    pub fn record_sample(&mut self, now: Instant, sent_at: Instant, stream_time: Duration) {
        let get_offset =
            |local: Instant| stream_time.as_micros().wrapping_sub(local.as_micros()) as i64;
        let mut bounds = OffsetBounds {
            min_micros: get_offset(now),
            max_micros: get_offset(sent_at),
            measured_at: now,
        };
        if let Some(previous) = self.0 {
            let drift = (now - previous.measured_at).scale_by(DRIFT_BOUND).as_micros() as i64;
            let min_micros = bounds.min_micros.max(previous.min_micros.saturating_sub(drift));
            let max_micros = bounds.max_micros.min(previous.max_micros.saturating_add(drift));
            // Disjoint intervals mean that one clock jumped, so the new sample stands alone.
            if min_micros <= max_micros {
                bounds = OffsetBounds { min_micros, max_micros, measured_at: now };
            }
        }
        self.0 = Some(bounds);
    }

    /// Returns the width of the interval that holds the true offset.
    pub fn get_uncertainty(&self) -> Duration {
        self.0.map_or(Duration::MAX, |b| Duration::from_micros(b.max_micros.abs_diff(b.min_micros)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_ping(clock: &mut StreamClock, sent_ms: u64, received_ms: u64, stream_ms: u64) {
        let to_instant = |millis| Instant::ZERO + Duration::from_millis(millis);
        let stream_time = Duration::from_millis(stream_ms);
        clock.record_sample(to_instant(received_ms), to_instant(sent_ms), stream_time);
    }

    fn get_offset_ms(clock: &StreamClock) -> u64 {
        clock.get_time(Instant::ZERO).unwrap().as_millis()
    }

    #[test]
    fn queueing_delay_does_not_move_the_clock() {
        let mut clock = StreamClock::default();
        record_ping(&mut clock, 0, 40, 5_020);
        record_ping(&mut clock, 1_000, 2_540, 6_020);
        assert!(get_offset_ms(&clock).abs_diff(5_000) <= 1);
    }

    #[test]
    fn a_jump_is_followed_at_once() {
        let mut clock = StreamClock::default();
        record_ping(&mut clock, 0, 40, 5_020);
        record_ping(&mut clock, 1_000, 1_040, 301_020);
        assert_eq!(get_offset_ms(&clock), 300_000);
    }

    #[test]
    fn drift_is_followed() {
        let mut clock = StreamClock::default();
        for second in (0..7_200).step_by(4) {
            let sent_ms = second * 1_000;
            record_ping(&mut clock, sent_ms, sent_ms + 40, 5_020 + sent_ms + second / 10);
        }
        assert!(get_offset_ms(&clock).abs_diff(5_720) <= 20);
    }
}
