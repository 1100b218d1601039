//! Fits the encoder's work to the processor time that it gets.
//!
//! libvpx's speed gives way first, since a viewer hardly sees that. Only an overload that lasts at
//! the highest speed halves the frame rate, and after that lowers the resolution.

use std::time::Duration;

use tollbridge_proto::CHUNK_DURATION;

use super::ladder::{self, SPEED_LEVEL_COUNT};

/// Weight of one chunk in the smoothed load, for a time constant of 1.3 s.
const SMOOTHING: f64 = 0.15;
/// The speed falls below the first load, and rises above the second.
const SPEED_THRESHOLDS: (f64, f64) = (0.65, 0.8);
/// Chunks at one speed before it may fall, and before it may rise.
const SPEED_HOLD_COUNTS: (u32, u32) = (25, 3);
const OVERLOAD_THRESHOLD: f64 = 0.95;
/// Chunks of overload at the highest speed before the format is reduced.
const REDUCTION_DELAY: u32 = 15;
/// The first speed level, and the lowest while the format is reduced. The levels below it would
/// hide the headroom for a higher format.
const MIDDLE_SPEED_LEVEL: usize = SPEED_LEVEL_COUNT / 2;
/// Chunks of low load before the format rises. Each rise that fails doubles it, to stop oscillation.
const INITIAL_UPGRADE_DELAY: u32 = 75;
/// A rise has failed if a reduction follows within this many chunks.
const UPGRADE_TRIAL_CHUNK_COUNT: u32 = 600;
/// Chunks between two warnings at the lowest format.
const WARNING_INTERVAL: u32 = 50;

/// The format of the top layer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OutputFormat {
    pub(super) height: u32,
    /// Whether it has more than 30 frames/s.
    pub(super) is_high_frame_rate: bool,
}

impl OutputFormat {
    fn get_lower_format(self) -> Self {
        let height = self.height - u32::from(!self.is_high_frame_rate);
        Self { height: ladder::round_height_down(height), is_high_frame_rate: false }
    }
}

/// Tracks encoding time over media time, and chooses the speed level and the output format.
pub(super) struct LoadGovernor {
    format: OutputFormat,
    /// The formats before each reduction that is in effect.
    higher_formats: Vec<OutputFormat>,
    speed_level: usize,
    load: f64,
    same_speed_chunk_count: u32,
    overloaded_chunk_count: u32,
    low_load_chunk_count: u32,
    upgrade_delay: u32,
    /// The rest of the last rise's trial.
    trial_chunk_count: u32,
}

impl LoadGovernor {
    pub(super) fn new(max_height: u32, is_high_frame_rate: bool) -> Self {
        Self {
            format: OutputFormat {
                height: ladder::round_height_down(max_height),
                is_high_frame_rate,
            },
            higher_formats: Vec::new(),
            speed_level: MIDDLE_SPEED_LEVEL,
            load: SPEED_THRESHOLDS.0,
            same_speed_chunk_count: 0,
            overloaded_chunk_count: 0,
            low_load_chunk_count: 0,
            upgrade_delay: INITIAL_UPGRADE_DELAY,
            trial_chunk_count: 0,
        }
    }

    pub(super) fn get_format(&self) -> OutputFormat {
        self.format
    }

    pub(super) fn get_speed_level(&self) -> usize {
        self.speed_level
    }

    pub(super) fn is_reduced(&self) -> bool {
        !self.higher_formats.is_empty()
    }

    pub(super) fn get_load(&self) -> f64 {
        self.load
    }

    /// Records the time that all pictures of a chunk take in the format `encoded`.
    pub(super) fn record_chunk(&mut self, encoded: OutputFormat, encoding_time: Duration) {
        if encoded > self.format {
            return; // A lower height takes effect at the next keyframe.
        }
        // The cap keeps a single pause of the process from counting as a lasting overload.
        let sample = (encoding_time.as_secs_f64() / CHUNK_DURATION.as_secs_f64()).min(2.0);
        self.load += SMOOTHING * (sample - self.load);
        self.trial_chunk_count = self.trial_chunk_count.saturating_sub(1);
        self.adjust_speed();
        if self.load > OVERLOAD_THRESHOLD && self.speed_level == SPEED_LEVEL_COUNT - 1 {
            self.handle_overload(encoded);
        } else {
            self.handle_headroom();
        }
    }

    fn adjust_speed(&mut self) {
        self.same_speed_chunk_count += 1;
        let count = self.same_speed_chunk_count;
        let speed_level = if self.load < SPEED_THRESHOLDS.0 && count >= SPEED_HOLD_COUNTS.0 {
            let min_level = if self.is_reduced() { MIDDLE_SPEED_LEVEL } else { 0 };
            self.speed_level.saturating_sub(1).max(min_level)
        } else if self.load > SPEED_THRESHOLDS.1 && count >= SPEED_HOLD_COUNTS.1 {
            (self.speed_level + 1).min(SPEED_LEVEL_COUNT - 1)
        } else {
            self.speed_level
        };
        if speed_level != self.speed_level {
            tracing::debug!(speed_level, load = self.load, "the encoder changes its speed level");
            (self.speed_level, self.same_speed_chunk_count) = (speed_level, 0);
        }
    }

    fn handle_overload(&mut self, encoded: OutputFormat) {
        self.low_load_chunk_count = 0;
        self.overloaded_chunk_count = (self.overloaded_chunk_count + 1) % WARNING_INTERVAL;
        if self.overloaded_chunk_count != REDUCTION_DELAY {
            return;
        }
        let (height, lower) = (encoded.height, encoded.get_lower_format());
        if lower == encoded {
            tracing::warn!(
                "the encoder cannot keep up even at {height}p and drops pictures; \
                 it needs more CPU time"
            );
            return;
        }
        let action = match encoded.is_high_frame_rate {
            true => "halving the frame rate".into(),
            false => format!("lowering the resolution to {}p", lower.height),
        };
        tracing::warn!("the encoder cannot keep up at {height}p; {action}");
        self.higher_formats.push(self.format);
        (self.format, self.overloaded_chunk_count) = (lower, 0);
        self.load = SPEED_THRESHOLDS.1;
        if std::mem::take(&mut self.trial_chunk_count) > 0 {
            self.upgrade_delay = self.upgrade_delay.saturating_mul(2);
        }
    }

    fn handle_headroom(&mut self) {
        self.overloaded_chunk_count = 0;
        let Some(&higher) = self.higher_formats.last() else { return };
        let has_headroom = self.load < SPEED_THRESHOLDS.0;
        self.low_load_chunk_count = if has_headroom { self.low_load_chunk_count + 1 } else { 0 };
        if self.low_load_chunk_count >= self.upgrade_delay {
            tracing::info!(format = ?higher, "the encoder has spare CPU time; raising its format");
            self.higher_formats.pop();
            self.trial_chunk_count = UPGRADE_TRIAL_CHUNK_COUNT;
            (self.format, self.low_load_chunk_count) = (higher, 0);
            (self.speed_level, self.same_speed_chunk_count) = (SPEED_LEVEL_COUNT - 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ratio of the loads at two adjacent speed levels.
    const SPEED_LEVEL_RATIO: f64 = 1.11;

    /// Runs on a machine that takes `millis_at_720p` per chunk at 25 frames/s and speed level 0.
    /// Returns the last height, and whether the frame rate is high.
    fn run_chunks(
        governor: &mut LoadGovernor,
        millis_at_720p: u64,
        chunk_count: u32,
    ) -> (u32, bool) {
        for _ in 0..chunk_count {
            let format = governor.get_format();
            let speed = SPEED_LEVEL_RATIO.powi(governor.get_speed_level() as i32);
            let rate_factor = if format.is_high_frame_rate { 1.6 } else { 1.0 };
            let factor = (f64::from(format.height) / 720.0).powi(2) * rate_factor / speed;
            governor.record_chunk(format, Duration::from_millis(millis_at_720p).mul_f64(factor));
        }
        (governor.format.height, governor.format.is_high_frame_rate)
    }

    #[test]
    fn speed_gives_way_before_the_frame_rate_and_that_before_the_resolution() {
        let mut governor = LoadGovernor::new(720, true);
        assert_eq!(run_chunks(&mut governor, 180, 2000), (720, true));
        assert_eq!(run_chunks(&mut governor, 300, 2000), (720, false));
        assert_eq!(run_chunks(&mut governor, 500, 2000), (540, false));
        assert_eq!(run_chunks(&mut governor, 20, 2000), (720, true));
        assert_eq!((governor.get_speed_level(), governor.is_reduced()), (0, false));
        assert_eq!(run_chunks(&mut governor, 10_000, 100), (ladder::MIN_HEIGHT, false));
    }

    #[test]
    fn full_format_returns_about_a_minute_after_an_overload() {
        let mut governor = LoadGovernor::new(1080, true);
        for _ in 0..3 {
            assert_eq!(run_chunks(&mut governor, 10_000, 150), (ladder::MIN_HEIGHT, false));
            assert_eq!(run_chunks(&mut governor, 60, 350), (1080, true));
            assert_eq!(run_chunks(&mut governor, 60, 1000), (1080, true));
        }
    }

    #[test]
    fn costly_speed_levels_do_not_hide_the_headroom_for_the_full_format() {
        let mut governor = LoadGovernor::new(1080, false);
        assert_eq!(run_chunks(&mut governor, 10_000, 150).0, ladder::MIN_HEIGHT);
        for _ in 0..1000 {
            let cost_factor = if governor.get_speed_level() < MIDDLE_SPEED_LEVEL { 2 } else { 1 };
            run_chunks(&mut governor, 100 * cost_factor, 1);
        }
        assert!(!governor.is_reduced());
    }

    #[test]
    fn format_and_speed_return_after_an_overload_where_they_hardly_change_the_load() {
        let mut governor = LoadGovernor::new(1080, true);
        assert_eq!(run_chunks(&mut governor, 10_000, 150).0, ladder::MIN_HEIGHT);
        for _ in 0..500 {
            governor.record_chunk(governor.get_format(), Duration::from_millis(120));
        }
        assert_eq!((governor.get_speed_level(), governor.is_reduced()), (0, false));
    }

    #[test]
    fn rises_that_fail_become_rare() {
        let mut governor = LoadGovernor::new(720, true);
        let (mut is_high_frame_rate, mut change_count) = (true, 0);
        // For an hour, the high frame rate costs far more than its estimate.
        for _ in 0..18_000 {
            let format = run_chunks(&mut governor, if is_high_frame_rate { 500 } else { 50 }, 1);
            change_count += u32::from(format.1 != is_high_frame_rate);
            is_high_frame_rate = format.1;
        }
        assert!((3..=16).contains(&change_count), "{change_count}");
    }

    #[test]
    fn single_pause_or_brief_overload_keeps_the_resolution() {
        let mut governor = LoadGovernor::new(720, false);
        for (millis_at_720p, chunk_count) in
            [(140, 100), (60_000, 1), (140, 50), (500, 15), (140, 20)]
        {
            assert_eq!(run_chunks(&mut governor, millis_at_720p, chunk_count), (720, false));
        }
    }
}
