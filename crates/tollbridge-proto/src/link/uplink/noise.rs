//! Separates a queue in the uplink from the delay that the rest of a path adds.
//!
//! That delay comes in episodes, on one path or on all, and is never negative. A queue in the uplink
//! lasts, and delays every packet. The lower envelope of the reported delays is therefore the queue.

use super::model::convert_to_millis;
use crate::{Duration, Instant};

/// The lower envelope is the least excess of the last one to two such intervals.
const ENVELOPE_INTERVAL: Duration = Duration::from_millis(100);
/// The scale of the noise is this quantile of the excess above the envelope.
const SCALE_QUANTILE: f32 = 0.85;
/// One sample moves the scale by up to this share. It is small, so that the delay after a real drop
/// of the rate does not make itself tolerated.
const SCALE_GAIN: f32 = 0.04;
/// A scale near zero moves as if it were this much larger.
const SCALE_OFFSET_MS: f32 = 2.0;
const MAX_SCALE_MS: f32 = 30.0;
/// The jitter of access links reaches this scale. Each observation's own noise covers it.
const JITTER_MS: f32 = 8.0;
/// An excess of up to this multiple of the scale beyond `JITTER_MS` is a queue only as far as the
/// envelope confirms it.
const TOLERANCE_FACTOR: f32 = 4.0;
/// The offset of a burst is a queue once it has lasted for one to two such intervals.
const EPISODE_INTERVAL: Duration = Duration::from_millis(600);
/// The same where episodes have plateaus.
const PLATEAU_INTERVAL: Duration = Duration::from_secs(2);
/// A smaller offset is an error of the modelled queue, which only that offset corrects.
const MIN_BURST_OFFSET_MS: f32 = 30.0;
/// A burst has kept its length if it has grown by less than this share plus this time.
const MAX_BURST_GROWTH: (f32, f32) = (0.15, 2.0);

/// The first or the last packet of a burst.
#[derive(Debug, Clone, Copy)]
pub struct BurstSample {
    /// When the packet was predicted to leave the uplink.
    pub departure_time: Instant,
    pub excess_ms: f32,
}

/// Returns the excess by which a whole burst is shifted. A lower rate would lengthen the burst.
pub fn compute_burst_offset_ms(first: BurstSample, last: BurstSample) -> f32 {
    let length_ms = convert_to_millis(last.departure_time - first.departure_time);
    let max_growth_ms = MAX_BURST_GROWTH.0 * length_ms + MAX_BURST_GROWTH.1;
    let offset_ms = match last.excess_ms - first.excess_ms < max_growth_ms {
        true => first.excess_ms.max(last.excess_ms),
        false => first.excess_ms,
    };
    if offset_ms < MIN_BURST_OFFSET_MS { 0.0 } else { offset_ms }
}

/// The least excess of the current interval and of the one before.
#[derive(Debug, Clone, Default)]
struct Envelope {
    minima_ms: [f32; 2],
    interval_end: Instant,
}

impl Envelope {
    fn record_sample(&mut self, time: Instant, excess_ms: f32, interval: Duration) {
        if time >= self.interval_end {
            self.minima_ms = [excess_ms, self.minima_ms[0]];
            self.interval_end = time + interval;
        }
        self.minima_ms[0] = self.minima_ms[0].min(excess_ms);
    }

    fn get_minimum_ms(&self) -> f32 {
        self.minima_ms[0].min(self.minima_ms[1])
    }
}

/// The variation of the *excess*, which is a reported delay less its prediction.
#[derive(Debug, Clone, Default)]
pub struct DelayNoise {
    envelope: Envelope,
    episode_envelope: Envelope,
    scale_ms: f32,
    /// The offset of the burst that is being reported, where an episode may have caused it.
    pub burst_offset_ms: f32,
    /// Whether the episodes on this peer's network outlast `EPISODE_INTERVAL`.
    pub has_plateaus: bool,
}

impl DelayNoise {
    /// Records the bounds on the excess of a packet that was sent at `time`.
    ///
    /// The scale is measured above the envelope, so that an error of the prediction, which the
    /// envelope contains, does not make itself tolerated.
    pub fn record_sample(&mut self, time: Instant, lower_ms: f32, upper_ms: f32) {
        self.envelope.record_sample(time, upper_ms, ENVELOPE_INTERVAL);
        let interval = if self.has_plateaus { PLATEAU_INTERVAL } else { EPISODE_INTERVAL };
        self.episode_envelope.record_sample(time, upper_ms, interval);
        let is_above = lower_ms - self.envelope.get_minimum_ms() > self.scale_ms;
        let step = SCALE_GAIN * (SCALE_QUANTILE - f32::from(!is_above));
        self.scale_ms =
            (self.scale_ms + step * (self.scale_ms + SCALE_OFFSET_MS)).clamp(0.0, MAX_SCALE_MS);
    }

    /// Returns the part of a positive `excess_ms` that noise can explain.
    ///
    /// An error in the depth of the bucket also varies the excess, by up to `bucket_ms`, and only
    /// that excess corrects it.
    pub fn get_noise_ms(&self, excess_ms: f32, bucket_ms: f32) -> f32 {
        let unconfirmed_ms = excess_ms - self.envelope.get_minimum_ms().max(0.0);
        let episode_ms =
            excess_ms.min(self.burst_offset_ms) - self.episode_envelope.get_minimum_ms().max(0.0);
        unconfirmed_ms
            .clamp(0.0, TOLERANCE_FACTOR * (self.scale_ms - JITTER_MS - bucket_ms).max(0.0))
            .max(episode_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE_INTERVAL_MS: u64 = 20;

    /// Records one sample of `get_excess_ms` per `SAMPLE_INTERVAL_MS` within `range_ms`.
    fn record_samples(
        noise: &mut DelayNoise,
        range_ms: std::ops::Range<u64>,
        get_excess_ms: impl Fn(u64) -> f32,
    ) {
        for time_ms in range_ms.step_by(SAMPLE_INTERVAL_MS as usize) {
            let excess_ms = get_excess_ms(time_ms);
            noise.record_sample(Instant::from_micros(time_ms * 1_000), excess_ms, excess_ms);
        }
    }

    /// Returns 0 to 40 ms in turn.
    fn get_varying_excess_ms(time_ms: u64) -> f32 {
        (time_ms / SAMPLE_INTERVAL_MS % 5 * 10) as f32
    }

    #[test]
    fn offset_of_a_burst_excludes_its_growth() {
        let build_sample = |time_ms, excess_ms| BurstSample {
            departure_time: Instant::from_test_millis(time_ms),
            excess_ms,
        };
        for (first_ms, last_ms, expected_ms) in
            [(200.0, 203.0, 203.0), (50.0, 90.0, 50.0), (10.0, 90.0, 0.0)]
        {
            assert_eq!(
                compute_burst_offset_ms(build_sample(0, first_ms), build_sample(20, last_ms)),
                expected_ms
            );
        }
    }

    #[test]
    fn offset_of_a_burst_is_noise_until_it_outlasts_an_episode() {
        let mut noise = DelayNoise { burst_offset_ms: 300.0, ..DelayNoise::default() };
        record_samples(&mut noise, 0..5_000, |_| 0.0);
        record_samples(&mut noise, 5_000..5_500, |_| 300.0);
        assert_eq!(noise.get_noise_ms(340.0, 0.0), 300.0);
        record_samples(&mut noise, 5_500..6_300, |_| 300.0);
        assert_eq!(noise.get_noise_ms(300.0, 0.0), 0.0);
    }

    #[test]
    fn constant_excess_makes_no_delay_tolerated() {
        let mut noise = DelayNoise::default();
        record_samples(&mut noise, 0..5_000, |_| 25.0);
        assert_eq!(noise.get_noise_ms(25.0, 0.0), 0.0);
        assert_eq!(noise.get_noise_ms(80.0, 0.0), 0.0);
    }

    #[test]
    fn excess_on_a_noisy_path_is_noise_until_it_lasts() {
        let mut noise = DelayNoise::default();
        record_samples(&mut noise, 0..5_000, get_varying_excess_ms);
        record_samples(&mut noise, 5_000..5_100, |_| 70.0);
        assert_eq!(noise.get_noise_ms(70.0, 0.0), 70.0);
        record_samples(&mut noise, 5_100..5_220, |_| 70.0);
        assert_eq!(noise.get_noise_ms(70.0, 0.0), 0.0);
    }

    #[test]
    fn variation_that_the_bucket_can_explain_is_no_noise() {
        let mut noise = DelayNoise::default();
        record_samples(&mut noise, 0..5_000, get_varying_excess_ms);
        assert_eq!(noise.get_noise_ms(40.0, 40.0), 0.0);
    }

    #[test]
    fn excess_far_above_the_noise_counts_at_once() {
        let mut noise = DelayNoise::default();
        record_samples(&mut noise, 0..5_000, |time_ms| 10.0 * get_varying_excess_ms(time_ms));
        assert_eq!(noise.get_noise_ms(500.0, 0.0), TOLERANCE_FACTOR * (MAX_SCALE_MS - JITTER_MS));
    }
}
