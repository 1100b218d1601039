//! Relays are admitted by the nominal layer rates, so the encoder must hold them on any content.
//!
//! The tests of the ingest executable include this file for H.264.

use tollbridge_media::encoder::{DEFAULT_LAYER_KBPS, EncodedChunk};
use tollbridge_proto::LAYER_COUNT;

use super::support::*;

/// Returns the bytes of `layer` in `chunks` over the bytes that its nominal rate allows.
fn get_rate_ratio(chunks: &[EncodedChunk], layer: usize) -> f64 {
    let get_nominal_bytes = |encoded: &EncodedChunk| {
        let lower_kbps = layer.checked_sub(1).map_or(0, |lower| encoded.layer_kbps[lower]);
        f64::from(encoded.layer_kbps[layer] - lower_kbps) * 25.0
    };
    let byte_count: usize = chunks.iter().map(|encoded| encoded.payloads[layer].len()).sum();
    byte_count as f64 / chunks.iter().map(get_nominal_bytes).sum::<f64>()
}

fn assert_rate_limits(chunks: &[EncodedChunk]) {
    for layer in 0..LAYER_COUNT {
        let ratios = chunks.windows(5).map(|window| get_rate_ratio(window, layer));
        let peak_ratio = ratios.fold(0.0, f64::max);
        assert!(peak_ratio <= if layer == 0 { 1.0 } else { 1.25 }, "layer {layer}: {peak_ratio}");
        let mean_ratio = get_rate_ratio(chunks, layer);
        assert!(mean_ratio <= 1.0, "mean of layer {layer}: {mean_ratio}");
    }
}

fn count_distinct_pictures(chunks: &[EncodedChunk], layer_count: usize) -> usize {
    let mut pictures = hash_pictures(DECODER, &mux_chunks(chunks, |_| layer_count));
    pictures.dedup();
    pictures.len()
}

#[test]
fn rates_change_at_a_keyframe_and_are_used() {
    let new_kbps = [300, 1100, 1600, 3500, 4500];
    let chunks = encode_clip(&render_clip(BUSY_GRAPH, 40), |plan| {
        plan.layer_kbps = if plan.chunk < 17 { DEFAULT_LAYER_KBPS } else { new_kbps };
    });
    for encoded in &chunks {
        let expected_kbps = if encoded.chunk < 20 { DEFAULT_LAYER_KBPS } else { new_kbps };
        assert_eq!(encoded.layer_kbps, expected_kbps, "chunk {}", encoded.chunk);
        assert_eq!(encoded.switch_mask, if encoded.chunk % 5 == 0 { 0b11111 } else { 0 });
    }
    assert_rate_limits(&chunks);
    for layer in 0..LAYER_COUNT {
        let ratio = get_rate_ratio(&chunks[25..], layer);
        assert!(
            ratio > if layer == 0 { 0.9 } else { 0.955 },
            "layer {layer} uses {ratio} of its rate"
        );
    }
    assert_eq!(count_distinct_pictures(&chunks, 1), 200);
}

#[test]
fn rates_hold_through_cuts_and_noise_while_pictures_keep_moving() {
    let graphs = [
        "color=black:640x360:25",
        "color=gray:640x360:25,noise=alls=100:allf=t",
        "smptebars=640x360:25",
        BUSY_GRAPH,
    ];
    let clip: Vec<_> = graphs.iter().flat_map(|graph| render_clip(graph, 12)).collect();
    let chunks = encode_clip(&clip, |_| {});
    assert_rate_limits(&chunks);
    for layer_count in [1, LAYER_COUNT] {
        assert!(count_distinct_pictures(&chunks[15..24], layer_count) >= 35, "noise");
        assert!(count_distinct_pictures(&chunks[40..], layer_count) >= 38, "after the last cut");
    }
}

#[test]
fn every_layer_keeps_its_frames_in_a_still_picture_and_at_the_cut_to_it() {
    let still_graph = "mandelbrot=1280x720:25,trim=end_frame=1,noise=alls=16,loop=-1:1";
    let clip = [render_clip("smptebars=640x360:25", 13), render_clip(still_graph, 27)].concat();
    let chunks = encode_clip(&clip, |_| {});
    assert_rate_limits(&chunks);
    let expected = run_ffmpeg(
        &format!("-f lavfi -i {still_graph} -frames 1 -s 640x360 -pix_fmt yuv420p -f rawvideo -"),
        &[],
    );
    for layer in 0..LAYER_COUNT {
        for encoded in &chunks {
            let frame_count = count_coded_frames(&encoded.payloads[layer]);
            assert_eq!(frame_count, PICTURES_PER_CHUNK, "layer {layer}, chunk {}", encoded.chunk);
        }
        // A frame that is encoded twice must predict from the picture that the decoder has.
        let arguments = "-i - -an -fps_mode passthrough -s 640x360 -pix_fmt yuv420p -f rawvideo -";
        let decoded = run_ffmpeg(arguments, &mux_chunks(&chunks, |_| layer + 1));
        let pictures: Vec<_> = decoded.chunks(expected.len()).collect();
        for (index, picture) in pictures.iter().enumerate().skip(13 * PICTURES_PER_CHUNK) {
            let errors = picture.iter().zip(&expected).map(|(a, b)| usize::from(a.abs_diff(*b)));
            let mean_error = errors.sum::<usize>() / expected.len();
            assert!(mean_error < 8, "layer {layer}, picture {index}: mean error {mean_error}");
        }
        assert_eq!(pictures.len(), clip.len() * PICTURES_PER_CHUNK);
    }
}

#[test]
fn base_limit_holds_with_a_forced_keyframe_in_every_chunk() {
    let chunks = encode_clip(&render_clip(BUSY_GRAPH, 40), |plan| plan.is_keyframe_forced = true);
    assert_rate_limits(&chunks);
    assert!(chunks.iter().filter(|encoded| encoded.switch_mask == 0b11111).count() >= 32);
}
