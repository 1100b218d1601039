//! Fits the resolution to the processor time that the encoder gets.

use std::time::Duration;

use tollbridge_proto::CHUNK_DURATION;

use super::ladder;

/// Weight of one chunk in the smoothed load, for a time constant of 2 s.
const SMOOTHING: f64 = 0.1;
const OVERLOAD_THRESHOLD: f64 = 0.95;
/// The resolution rises again only if the load predicted for it is below this value.
const UPGRADE_THRESHOLD: f64 = 0.7;
/// Chunks of low load before the resolution rises. Each reduction doubles it, to stop oscillation.
const INITIAL_UPGRADE_DELAY: u32 = 75;
/// Chunks between two warnings at the lowest resolution.
const WARNING_INTERVAL: u32 = 50;

/// Tracks encoding time over media time, and chooses the height of the top layer.
pub(super) struct LoadGovernor {
    max_height: u32,
    height: u32,
    load: f64,
    low_load_chunk_count: u32,
    upgrade_delay: u32,
    overloaded_chunk_count: u32,
}

impl LoadGovernor {
    pub(super) fn new(max_height: u32) -> Self {
        let max_height = ladder::round_height_down(max_height);
        Self {
            max_height,
            height: max_height,
            load: 0.0,
            low_load_chunk_count: 0,
            upgrade_delay: INITIAL_UPGRADE_DELAY,
            overloaded_chunk_count: 0,
        }
    }

    pub(super) fn get_height(&self) -> u32 {
        self.height
    }

    pub(super) fn is_reduced(&self) -> bool {
        self.height < self.max_height
    }

    pub(super) fn get_load(&self) -> f64 {
        self.load
    }

    /// Records the time that all pictures of a chunk take at `encoded_height`.
    pub(super) fn record_chunk(&mut self, encoded_height: u32, encoding_time: Duration) {
        if encoded_height > self.height {
            return; // The reduction takes effect at the next keyframe.
        }
        // The cap keeps a single pause of the process from lowering the resolution.
        let sample = (encoding_time.as_secs_f64() / CHUNK_DURATION.as_secs_f64()).min(2.0);
        self.load += SMOOTHING * (sample - self.load);
        if self.load > OVERLOAD_THRESHOLD {
            self.handle_overload(encoded_height);
            return;
        }

        let higher = ladder::get_higher_height(self.height).min(self.max_height);
        let predicted_load = self.load * (f64::from(higher) / f64::from(encoded_height)).powi(2);
        let has_headroom = higher > self.height && predicted_load < UPGRADE_THRESHOLD;
        self.low_load_chunk_count = if has_headroom { self.low_load_chunk_count + 1 } else { 0 };
        if self.low_load_chunk_count >= self.upgrade_delay {
            tracing::info!("the encoder has spare CPU time; raising the resolution to {higher}p");
            (self.height, self.low_load_chunk_count) = (higher, 0);
        }
    }

    fn handle_overload(&mut self, encoded_height: u32) {
        self.low_load_chunk_count = 0;
        if encoded_height > ladder::MIN_HEIGHT {
            self.height = ladder::round_height_down(encoded_height - 1);
            tracing::warn!(
                "the encoder cannot keep up at {encoded_height}p; lowering the resolution to {}p",
                self.height
            );
            self.load = 0.0;
            self.upgrade_delay = self.upgrade_delay.saturating_mul(2);
            return;
        }
        if self.overloaded_chunk_count.is_multiple_of(WARNING_INTERVAL) {
            tracing::warn!(
                "the encoder cannot keep up even at {encoded_height}p and drops pictures; \
                 it needs more CPU time"
            );
        }
        self.overloaded_chunk_count = self.overloaded_chunk_count.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs on a machine that takes `millis_at_720p` per chunk, in proportion to the pixel count.
    fn run_chunks(governor: &mut LoadGovernor, millis_at_720p: u64, chunk_count: u32) {
        for _ in 0..chunk_count {
            let height = governor.get_height();
            let millis = millis_at_720p * u64::from(height * height) / (720 * 720);
            governor.record_chunk(height, Duration::from_millis(millis));
        }
    }

    #[test]
    fn resolution_follows_the_available_time() {
        let mut governor = LoadGovernor::new(720);
        run_chunks(&mut governor, 300, 2000);
        assert_eq!(governor.get_height(), 540);
        run_chunks(&mut governor, 20, 2000);
        assert_eq!(governor.get_height(), 720);
        run_chunks(&mut governor, 10_000, 100);
        assert_eq!(governor.get_height(), ladder::MIN_HEIGHT);
    }

    #[test]
    fn single_pause_keeps_the_resolution() {
        let mut governor = LoadGovernor::new(720);
        run_chunks(&mut governor, 140, 100);
        run_chunks(&mut governor, 60_000, 1);
        assert_eq!(governor.get_height(), 720);
    }
}
