//! The two time scales of a run.

use tollbridge_proto::{Duration, Instant};

/// Converts between a runner's instants, which count from the start of the origins, and the
/// seconds of scenarios and records, which count from the publication of chunk 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RunClock {
    first_chunk_at: Instant,
}

impl RunClock {
    /// Creates the clock of a run that starts `wait_s` before the publication of chunk 0.
    pub fn new(wait_s: u32) -> Self {
        Self { first_chunk_at: Instant::ZERO + Duration::from_secs(wait_s.into()) }
    }

    /// Returns the publication of chunk 0.
    pub fn get_first_chunk_instant(self) -> Instant {
        self.first_chunk_at
    }

    /// Returns the instant of `time_s`, which is negative before the publication of chunk 0.
    pub fn convert_to_instant(self, time_s: f64) -> Instant {
        let offset = Duration::from_secs_f64(time_s.abs());
        if time_s < 0.0 { self.first_chunk_at - offset } else { self.first_chunk_at + offset }
    }

    /// The inverse of [`convert_to_instant`](Self::convert_to_instant).
    pub fn convert_to_seconds(self, time: Instant) -> f64 {
        (time - self.first_chunk_at).as_secs_f64() - (self.first_chunk_at - time).as_secs_f64()
    }
}
