//! How many viewers an origin keeps without their needing it. They recover sooner from a failure, so
//! it keeps as many as its event loop allows.

use crate::{Duration, Instant};

/// The sampled viewers of one origin, at most.
pub const MAX_SAMPLE_SIZE: u32 = 65_536;
/// The greatest sample over the least, which still gives newcomers enough relays to choose from.
const SIZE_RANGE: f64 = 8.0;
/// The sample halves after a short period with this mean load, which is below the throttle's target.
const HIGH_LOAD: f64 = 0.7;
const HIGH_LOAD_PERIOD: Duration = Duration::from_secs(4);
/// It doubles after a long period with so low a load that twice as much is not high.
const LOW_LOAD: f64 = HIGH_LOAD / 2.0;
const LOW_LOAD_PERIOD: Duration = Duration::from_secs(20);

/// The mean of the loads in consecutive periods.
#[derive(Debug, Default)]
struct PeriodMean {
    started_at: Option<Instant>,
    sum: f64,
    count: u32,
}

impl PeriodMean {
    /// Adds `load`, and returns the mean if a `period` has ended.
    fn add_load(&mut self, now: Instant, period: Duration, load: f64) -> Option<f64> {
        (self.sum, self.count) = (self.sum + load, self.count + 1);
        let has_ended = now - *self.started_at.get_or_insert(now) >= period;
        let ended = has_ended.then(|| std::mem::take(self))?;
        Some(ended.sum / f64::from(ended.count))
    }
}

#[derive(Debug)]
pub struct SampleSize {
    max_size: f64,
    size: f64,
    short_mean: PeriodMean,
    long_mean: PeriodMean,
}

impl Default for SampleSize {
    fn default() -> Self {
        Self::new(MAX_SAMPLE_SIZE)
    }
}

impl SampleSize {
    pub fn new(max_size: u32) -> Self {
        let max_size = max_size.max(1).into();
        let (short_mean, long_mean) = Default::default();
        Self { max_size, size: max_size, short_mean, long_mean }
    }

    /// Takes one step with the event loop's `load` and `viewer_count` viewers per origin, and returns the size.
    pub fn update_size(&mut self, now: Instant, load: f64, viewer_count: f64) -> f64 {
        let short_mean = self.short_mean.add_load(now, HIGH_LOAD_PERIOD, load);
        let long_mean = self.long_mean.add_load(now, LOW_LOAD_PERIOD, load);
        if short_mean.is_some_and(|mean| mean > HIGH_LOAD) {
            self.size = (self.size.min(viewer_count) / 2.0).max(self.max_size / SIZE_RANGE);
            self.long_mean = PeriodMean::default();
        } else if long_mean.is_some_and(|mean| mean < LOW_LOAD) {
            self.size = (self.size * 2.0).min(self.max_size);
        }
        self.size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_settles_where_the_load_is_neither_high_nor_low_and_returns_after_a_rush() {
        // Media takes a fifth of the loop, and joins all of it for the first 30 s.
        for (viewer_count, load_per_viewer, expected) in
            [(20_000.0, 6e-6, 65_536.0), (100_000.0, 7e-6, 32_768.0), (100_000.0, 1e-4, 8_192.0)]
        {
            let (mut controller, mut size) = (SampleSize::default(), f64::MAX);
            let sizes: Vec<_> = (0..300)
                .map(|time_s| {
                    let load = 0.2 + load_per_viewer * size.min(viewer_count);
                    let load = if time_s < 30 { 1.0 } else { load.min(1.0) };
                    let now = Instant::from_test_millis(1_000 * time_s);
                    size = controller.update_size(now, load, viewer_count);
                    size
                })
                .collect();
            assert_eq!(sizes[29], 8_192.0);
            assert!(sizes[120..].iter().all(|&size| size == expected), "{sizes:?}");
        }
    }
}
