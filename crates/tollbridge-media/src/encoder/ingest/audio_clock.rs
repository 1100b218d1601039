//! Places decoded sound on the timeline without gaps, although its timestamps jitter or drift.

use crate::encoder::raw::SAMPLES_PER_MS;
use crate::ingest_protocol::StereoSample;

/// Sound within this time of its predecessor's end is contiguous. Measured jitter adds to it.
const TOLERANCE_MS: f64 = 25.0;
/// A larger step is never jitter.
const MAX_JITTER_MS: f64 = 150.0;
/// The time constants of the measured jitter and of the mean error.
const JITTER_DECAY_MS: f64 = 4000.0;
const SMOOTHING_MS: f64 = 500.0;
/// A mean error of the first of these is not corrected, and one of the second at [`MAX_STRETCH`].
const CORRECTION_RANGE_MS: (f64, f64) = (5.0, 15.0);
/// It exceeds the drift of 0.5 % that a feed may have.
const MAX_STRETCH: f64 = 0.007;

/// An error is the timestamp of a frame minus the end of its predecessor.
#[derive(Default)]
pub(super) struct AudioClock {
    next_index: Option<i64>,
    last_error_ms: f64,
    mean_error_ms: f64,
    /// The recent peaks of the error's falls and of its rises. Jitter has both, and loss only rises.
    peak_steps_ms: [f64; 2],
    /// The fraction of a sample that is still to be added.
    pending_sample_count: f64,
}

impl AudioClock {
    /// Returns the index on the timeline of the first sample, and the samples to play from there.
    pub(super) fn align_samples(
        &mut self,
        time_ms: i64,
        samples: Vec<StereoSample>,
    ) -> (i64, Vec<StereoSample>) {
        let index = time_ms * SAMPLES_PER_MS as i64;
        let next_index = self.next_index.unwrap_or(index);
        let [error_ms, duration_ms] = [index - next_index, samples.len() as i64]
            .map(|count| count as f64 / SAMPLES_PER_MS as f64);
        let jitter_ms = self.measure_jitter(error_ms - self.last_error_ms, duration_ms);
        let (start_index, samples) =
            if error_ms.abs() <= TOLERANCE_MS + (2.0 * jitter_ms).min(MAX_JITTER_MS) {
                self.last_error_ms = error_ms;
                self.mean_error_ms +=
                    (error_ms - self.mean_error_ms) * (duration_ms / SMOOTHING_MS).min(1.0);
                (next_index, self.correct_drift(samples))
            } else {
                (self.last_error_ms, self.mean_error_ms) = (0.0, 0.0);
                (index, samples)
            };
        self.next_index = Some(start_index + samples.len() as i64);
        (start_index, samples)
    }

    fn measure_jitter(&mut self, step_ms: f64, duration_ms: f64) -> f64 {
        self.peak_steps_ms =
            self.peak_steps_ms.map(|peak_ms| peak_ms * (-duration_ms / JITTER_DECAY_MS).exp());
        if step_ms.abs() <= MAX_JITTER_MS {
            let peak_ms = &mut self.peak_steps_ms[usize::from(step_ms > 0.0)];
            *peak_ms = peak_ms.max(step_ms.abs());
        }
        self.peak_steps_ms[0].min(self.peak_steps_ms[1])
    }

    fn correct_drift(&mut self, samples: Vec<StereoSample>) -> Vec<StereoSample> {
        let (min_ms, max_ms) = CORRECTION_RANGE_MS;
        let share = ((self.mean_error_ms.abs() - min_ms) / (max_ms - min_ms)).clamp(0.0, 1.0);
        self.pending_sample_count +=
            (share * MAX_STRETCH * samples.len() as f64).copysign(self.mean_error_ms);
        let sample_count = samples.len().saturating_add_signed(self.pending_sample_count as isize);
        self.pending_sample_count = self.pending_sample_count.fract();
        if sample_count == samples.len() {
            return samples;
        }
        (0..sample_count)
            .map(|index| interpolate_sample(&samples, index * samples.len(), sample_count))
            .collect()
    }
}

/// Returns the value of `samples` at the index `numerator / denominator`, by linear interpolation.
pub(super) fn interpolate_sample(
    samples: &[StereoSample],
    numerator: usize,
    denominator: usize,
) -> StereoSample {
    let (index, fraction) = (numerator / denominator, (numerator % denominator) as i64);
    let pair = [samples[index], *samples.get(index + 1).unwrap_or(&samples[index])];
    [0, 1].map(|channel| {
        let [earlier, later] = pair.map(|sample| i64::from(sample[channel]));
        (earlier + (later - earlier) * fraction / denominator as i64) as i16
    })
}
