//! The sound that a viewer decodes from each number of layers.
//!
//! The tests of the ingest executable include this file for AAC.

use std::f64::consts::TAU;

use super::support::*;

/// Encodes 3 s of a tone with `amplitudes` on the two channels, and returns the decoded samples from
/// 0.4 s on.
fn play_tone(
    frequency_hz: f64,
    amplitudes: [f64; 2],
    get_layer_count: impl Fn(u32) -> usize,
) -> Vec<[i32; 2]> {
    let mut clip = render_clip("color=gray:640x360:25", 15);
    for (index, sample) in (0..).zip(clip.iter_mut().flat_map(|raw| raw.samples.iter_mut())) {
        let value = (TAU * frequency_hz * f64::from(index) / 48_000.0).sin();
        *sample = amplitudes.map(|amplitude| (amplitude * value) as i16);
    }
    let stream = mux_chunks(&encode_clip(&clip, |_| {}), get_layer_count);
    let bytes = run_ffmpeg("-i - -ss 0.4 -f s16le -", &stream);
    let values: Vec<_> =
        bytes.as_chunks().0.iter().map(|&value| i32::from(i16::from_le_bytes(value))).collect();
    values.as_chunks().0.to_vec()
}

#[test]
fn three_layers_have_stereo_and_the_mono_mix_of_fewer_does_not_cancel() {
    for (amplitudes, layer_count, expected_peak) in [
        ([16e3, -16e3], 1, [16_000, 16_000]),
        ([16e3, 16e3], 2, [16_000, 16_000]),
        ([16e3, 0.0], 2, [8000, 8000]),
        ([16e3, -16e3], 3, [16_000, -16_000]),
        ([16e3, 0.0], 5, [16_000, 0]),
    ] {
        let peak = play_tone(221.0, amplitudes, |_| layer_count).into_iter().max().unwrap();
        let is_near = |channel: usize| peak[channel].abs_diff(expected_peak[channel]) < 2400;
        assert!(is_near(0) && is_near(1), "{amplitudes:?} in {layer_count} layers: {peak:?}");
    }
}

#[test]
fn change_between_mono_and_stereo_cross_fades_an_inverted_channel() {
    for frequency_hz in [221.0, 1000.0] {
        let samples = play_tone(frequency_hz, [16e3, -16e3], |chunk| [1, 5][chunk as usize % 2]);
        let [left_peak, right_peak] =
            [0, 1].map(|channel| samples.iter().map(|sample| sample[channel].abs()).max().unwrap());
        // The overlap of two packets of opposite polarity has up to 1.41 times their amplitude.
        assert!(left_peak < 19_000 && right_peak < 24_000, "peaks {left_peak}, {right_peak}");
        let max_step = samples.windows(2).map(|pair| pair[0][1].abs_diff(pair[1][1])).max();
        assert!(max_step < Some(1500 + 2 * frequency_hz as u32), "a step of {max_step:?}");
    }
}

#[test]
fn change_between_mono_and_stereo_has_no_click_and_no_dropout() {
    for amplitudes in [[16e3, 16e3], [16e3, 12e3]] {
        let samples = play_tone(221.0, amplitudes, |chunk| if chunk % 2 == 0 { 1 } else { 5 });
        // The tone's own largest step is 463.
        let max_step = samples.windows(2).map(|pair| pair[0][0].abs_diff(pair[1][0])).max();
        assert!(max_step < Some(700), "{amplitudes:?}: a step of {max_step:?}");
        let peaks = samples.chunks_exact(240).map(|period| period.iter().max().unwrap()[0]);
        let min_peak = peaks.min();
        assert!(min_peak > Some(11_000), "{amplitudes:?}: a peak of {min_peak:?}");
    }
}
