//! A peer's monotonic clock, which has its own zero and its own rate.

use fastrand::Rng;
use tollbridge_proto::Instant;

/// 50 ppm, in units of 2^-32.
const MAX_DRIFT: i64 = (50 << 32) / 1_000_000;
/// Offsets reach 12 days of uptime.
const MAX_OFFSET_MICROS: u64 = 1 << 40;

/// Converts between true time and a peer's clock, in integer arithmetic.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    offset_micros: u64,
    /// The rate error, in units of 2^-32.
    drift: i64,
}

impl Clock {
    /// Draws an offset, and a drift if `has_drift`. The publisher has none: it defines true time.
    pub fn draw_from_seed(seed: u64, has_drift: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let offset_micros = rng.u64(..MAX_OFFSET_MICROS);
        Self { offset_micros, drift: if has_drift { rng.i64(-MAX_DRIFT..=MAX_DRIFT) } else { 0 } }
    }

    /// Returns what the clock shows at `true_time`.
    #[inline]
    pub fn convert_to_local(self, true_time: Instant) -> Instant {
        let micros = true_time.as_micros();
        let error_micros = self.get_error_micros(micros);
        Instant::from_micros((self.offset_micros + micros).wrapping_add_signed(error_micros))
    }

    /// Returns a true time, at most 2 µs after the first, at which the clock has reached
    /// `local_time`.
    #[inline]
    pub fn convert_to_true(self, local_time: Instant) -> Instant {
        let elapsed_micros = local_time.as_micros().saturating_sub(self.offset_micros);
        if elapsed_micros >= MAX_OFFSET_MICROS {
            return Instant::NEVER;
        }
        // Two fixed-point iterations leave only the rounding error.
        let refine = |micros| elapsed_micros.saturating_add_signed(-self.get_error_micros(micros));
        let mut micros = refine(refine(elapsed_micros));
        while self.convert_to_local(Instant::from_micros(micros)) < local_time {
            micros += 1;
        }
        Instant::from_micros(micros)
    }

    #[inline]
    fn get_error_micros(self, micros: u64) -> i64 {
        (micros as i64 * self.drift) >> 32
    }
}

#[cfg(test)]
mod tests {
    use tollbridge_proto::Duration;

    use super::*;

    #[test]
    fn deadlines_fire_neither_early_nor_late() {
        let mut rng = Rng::with_seed(1);
        for seed in 0..10_000 {
            let clock = Clock::draw_from_seed(seed, true);
            let true_time = Instant::from_micros(rng.u64(..86_400_000_000));
            let deadline = clock.convert_to_local(true_time);
            let wake_time = clock.convert_to_true(deadline);
            assert!(clock.convert_to_local(wake_time) >= deadline);
            assert!(wake_time - true_time <= Duration::from_micros(2));
            assert_eq!(clock.convert_to_true(Instant::NEVER), Instant::NEVER);
        }
    }
}
