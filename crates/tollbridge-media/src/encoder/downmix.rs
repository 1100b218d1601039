//! Mixes stereo to mono without letting channels of opposite polarity cancel.

use super::raw::SAMPLES_PER_MS;
use crate::ingest_protocol::StereoSample;

/// The right channel is inverted once that gives the first of these percentages of the energy, and
/// while it gives the second. The mix of a chunk therefore keeps at least a quarter of the channels'
/// mean energy, and uncorrelated sound ends an inversion, which would cancel the centre.
const INVERSION_START_PERCENT: i64 = 300;
const INVERSION_END_PERCENT: i64 = 150;
/// The gain of 1 in fixed point. The gain moves by one unit per sample, so a change takes 20 ms.
const UNIT_GAIN: i32 = 10 * SAMPLES_PER_MS as i32;

/// The state of the mono mix.
pub struct Downmixer {
    /// The sign with which the right channel is added to the left one.
    polarity: i32,
    right_gain: i32,
}

impl Default for Downmixer {
    fn default() -> Self {
        Self { polarity: 1, right_gain: UNIT_GAIN }
    }
}

impl Downmixer {
    /// Returns the mix of the next chunk's `samples`.
    pub fn mix_chunk(&mut self, samples: &[StereoSample]) -> Vec<i16> {
        let pairs = samples.iter().map(|sample| sample.map(i32::from));
        let get_energy = |polarity: i32| -> i64 {
            pairs.clone().map(|[left, right]| i64::from(left + polarity * right).pow(2)).sum()
        };
        let percent =
            if self.polarity < 0 { INVERSION_END_PERCENT } else { INVERSION_START_PERCENT };
        self.polarity = match percent * get_energy(1) - 100 * get_energy(-1) {
            0 => self.polarity,
            difference => difference.signum() as i32,
        };
        let mix_pair = |[left, right]: [i32; 2]| {
            self.right_gain += (self.polarity * UNIT_GAIN - self.right_gain).signum();
            ((left + right * self.right_gain / UNIT_GAIN) / 2) as i16
        };
        pairs.map(mix_pair).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::f64::consts::TAU;

    use super::*;

    #[test]
    fn tone_stays_audible_and_continuous_at_every_phase_between_the_channels() {
        for phase_degrees in (0..360).step_by(15) {
            let get_sample = |index: i32| {
                [0, phase_degrees].map(|degrees| {
                    let angle = TAU * f64::from(index) / 480.0 + f64::from(degrees).to_radians();
                    (32768.0 * angle.cos()) as i16
                })
            };
            let samples: Vec<_> = (0..9600).map(get_sample).collect();
            let mix = Downmixer::default().mix_chunk(&samples);
            assert!(mix[0].abs_diff(samples[0][0].midpoint(samples[0][1])) < 40);
            assert!(mix[4800..].iter().max() > Some(&16_000), "{phase_degrees} degrees");
            assert!(mix.windows(2).all(|pair| pair[0].abs_diff(pair[1]) < 470));
        }
    }

    #[test]
    fn centre_returns_after_opposite_phase_although_the_ambience_is_louder() {
        let mut downmixer = Downmixer::default();
        downmixer.mix_chunk(&[[4000, -4000]; 9600]);
        let ambience = [[4000, 4000], [4000, -4000], [-4000, 4000], [-4000, -4000]];
        let samples = ambience.map(|pair| pair.map(|value| value + 1000)).repeat(2400);
        assert_eq!(downmixer.mix_chunk(&samples)[9596..], [5000, 1000, 1000, -3000]);
    }
}
