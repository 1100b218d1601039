//! Every muxed picture must equal what the encoder's unmodified frames decode to.

use std::sync::LazyLock;
use std::time::Instant;

use proptest::prelude::*;
use tollbridge_media::encoder::{EncodedChunk, RawChunk};
use tollbridge_media::payload::{Dependency, LayerPayload};
use tollbridge_media::{MuxError, WebmMuxer, is_video_payload};
use tollbridge_proto::LAYER_COUNT;

use crate::support::*;

const CLIP_GRAPH: &str = "testsrc2=640x360:25";

/// Four seconds, with keyframes at chunks 0, 5, 10 and 15.
static CHUNKS: LazyLock<Vec<EncodedChunk>> =
    LazyLock::new(|| encode_clip(&render_clip(CLIP_GRAPH, 20), |_| {}));
static REFERENCE: LazyLock<[Vec<String>; LAYER_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|layer| hash_layer_frames(&CHUNKS, layer)));

/// Decodes the frames of `layer` from an IVF file, without the muxer.
fn hash_layer_frames(chunks: &[EncodedChunk], layer: usize) -> Vec<String> {
    let mut file =
        b"DKIF\0\0\x20\0VP90\x80\x02\x68\x01\x7d\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0".to_vec();
    let mut frames = Vec::new();
    for encoded in chunks {
        let layers = encoded.payloads.each_ref().map(|bytes| LayerPayload::parse(bytes).unwrap());
        let root = (0..=layer).rfind(|&index| layers[index].dependency != Dependency::LowerLayer);
        frames.extend(layers[root.unwrap()..layer].iter().map(|lower| (lower.frames[0], false)));
        frames.extend(layers[layer].frames.iter().map(|&data| (data, true)));
    }
    for (timestamp, &(data, _)) in (0u64..).zip(&frames) {
        file.extend((data.len() as u32).to_le_bytes());
        file.extend(timestamp.to_le_bytes());
        file.extend(data);
    }
    let pictures = hash_pictures("vp9", &file).into_iter().zip(frames);
    pictures.filter_map(|(hash, (_, is_shown))| is_shown.then_some(hash)).collect()
}

fn get_reference_pictures(chunk: usize, layer_count: usize) -> Vec<String> {
    REFERENCE[layer_count - 1][chunk * PICTURES_PER_CHUNK..][..PICTURES_PER_CHUNK].to_vec()
}

/// Checks the output for two strings with one character per chunk. In `received`, a digit is the
/// number of layers played. In `expected`, a digit is the number of layers shown, `=` a held
/// picture and `-` no output.
fn assert_pictures(received: &str, expected: &str) {
    let stream =
        mux_chunks(&CHUNKS, |chunk| usize::from(received.as_bytes()[chunk as usize] - b'0'));
    let mut pictures: Vec<String> = Vec::new();
    for (chunk, symbol) in expected.bytes().enumerate() {
        pictures.extend(match symbol {
            b'-' => Vec::new(),
            b'=' => vec![pictures.last().unwrap().clone(); PICTURES_PER_CHUNK],
            digit => get_reference_pictures(chunk, usize::from(digit - b'0')),
        });
    }
    for decoder in ["vp9", "libvpx-vp9"] {
        assert_eq!(hash_pictures(decoder, &stream), pictures, "{decoder} on {received}");
    }
}

#[test]
fn each_layer_prefix_decodes_to_its_top_frame() {
    for layer_count in 1..=LAYER_COUNT {
        let pattern = layer_count.to_string().repeat(CHUNKS.len());
        assert_pictures(&pattern, &pattern);
    }
}

#[test]
fn layers_are_dropped_at_once_and_added_at_a_keyframe() {
    assert_pictures("54355531551555533555", "54333531111111133333");
    assert_pictures("11111555552222244444", "11111555552222244444");
}

#[test]
fn picture_is_held_from_a_skip_to_the_next_keyframe() {
    assert_pictures("00555550550222233003", "-----55-==-====33--=");
}

#[test]
fn audio_is_contiguous_across_skips() {
    let stream = mux_chunks(&CHUNKS, |chunk| usize::from(chunk % 7 != 6));
    let listing = run_ffmpeg("-i - -map 0:a -c copy -f framecrc -", &stream);
    let timestamps: Vec<i64> = (String::from_utf8(listing).unwrap().lines())
        .filter(|line| !line.starts_with('#'))
        .map(|row| row.split(',').nth(1).unwrap().trim().parse().unwrap())
        .collect();
    assert_eq!(timestamps.len(), 18 * 5);
    assert!(timestamps.windows(2).all(|pair| pair[1] - pair[0] == 40), "{timestamps:?}");
}

#[test]
fn stream_continues_through_a_restart_at_another_resolution() {
    let restarted = encode_clip(&scale_clip(&render_clip(CLIP_GRAPH, 5), 720), |plan| {
        plan.max_height = if plan.chunk < 2 { 720 } else { 540 };
        plan.chunk += 103;
    });
    let chunks = [&CHUNKS[..8], &restarted].concat();
    let expected = hash_layer_frames(&chunks, LAYER_COUNT - 1);
    assert_eq!(hash_pictures("vp9", &mux_chunks(&chunks, |_| LAYER_COUNT)), expected);
}

#[test]
fn picture_is_held_at_every_resolution() {
    let clip = render_clip(CLIP_GRAPH, 2);
    for height in [360, 540, 720, 1080] {
        let chunks = encode_clip(&scale_clip(&clip, height), |plan| {
            plan.max_height = height;
            plan.deadline = Some(Instant::now());
        });
        for (decoder, layer_count) in [("vp9", 1), ("vp9", 5), ("libvpx-vp9", 1), ("libvpx-vp9", 5)]
        {
            let pictures = hash_pictures(decoder, &mux_chunks(&chunks, |_| layer_count));
            assert_eq!(pictures, vec![pictures[0].clone(); 10], "{decoder} at {height}p");
        }
    }
}

#[test]
fn late_pictures_repeat_the_previous_one() {
    let chunks = encode_clip(&render_clip(CLIP_GRAPH, 3), |plan| {
        plan.deadline = (plan.chunk == 1).then(Instant::now);
    });
    let mut pictures = hash_pictures("vp9", &mux_chunks(&chunks, |_| LAYER_COUNT));
    assert_eq!(pictures.len(), 15);
    pictures.dedup();
    assert_eq!(pictures.len(), 10);
}

#[test]
fn each_layer_is_closer_to_the_source_than_the_one_below() {
    let source = run_ffmpeg(&format!("-f lavfi -i {CLIP_GRAPH} -t 4 -f rawvideo -"), &[]);
    let errors = [1, 2, 3, 4, 5].map(|layer_count| {
        let stream = mux_chunks(&CHUNKS, |_| layer_count);
        let output = run_ffmpeg("-i - -fps_mode passthrough -f rawvideo -", &stream);
        source.iter().zip(output).map(|(a, b)| u64::from(a.abs_diff(b)).pow(2)).sum::<u64>()
    });
    assert!(errors.is_sorted_by(|lower, upper| lower > upper), "{errors:?}");
}

#[test]
fn only_the_top_layer_has_every_picture_of_a_high_frame_rate() {
    let halves = render_clip("testsrc2=640x360:50", 10);
    let join_halves = |pair: &[RawChunk]| RawChunk {
        pictures: [&pair[0].pictures[..], &pair[1].pictures].concat(),
        samples: pair[0].samples.clone(),
    };
    let clip: Vec<_> = halves.chunks(2).map(join_halves).collect();
    for (is_high_frame_rate, expected_count) in [(true, 3 * 10 + 2 * 5), (false, 5 * 5)] {
        let chunks = encode_clip(&clip, |plan| plan.is_high_frame_rate = is_high_frame_rate);
        let stream = mux_chunks(&chunks, |chunk| if chunk < 3 { 5 } else { 4 });
        let mut pictures = hash_pictures("vp9", &stream);
        pictures.dedup();
        assert_eq!(pictures.len(), expected_count);
        assert!(pictures.ends_with(&hash_layer_frames(&chunks, 3)[15..]));
    }
}

#[test]
fn last_picture_of_a_cluster_ends_within_it_if_it_repeats_the_previous_interval() {
    let clip = render_clip(CLIP_GRAPH, 1);
    for picture_count in [5, 6, 10, 12] {
        let pictures = vec![clip[0].pictures[0].clone(); picture_count];
        let raw = RawChunk { pictures, samples: clip[0].samples.clone() };
        let chunks = encode_clip(&[raw], |plan| plan.is_high_frame_rate = true);
        let stream = mux_chunks(&chunks, |_| LAYER_COUNT);
        let listing = run_ffmpeg("-i - -map 0:v -c copy -copyts -f framecrc -", &stream);
        let times_ms: Vec<u32> = (String::from_utf8(listing).unwrap().lines())
            .filter(|line| !line.starts_with('#'))
            .map(|row| row.split(',').nth(2).unwrap().trim().parse().unwrap())
            .collect();
        assert_eq!(times_ms.len(), picture_count, "{times_ms:?}");
        let end_ms = 2 * times_ms[picture_count - 1] - times_ms[picture_count - 2];
        assert!((199..=200).contains(&end_ms), "pictures at {times_ms:?} end at {end_ms} ms");
    }
}

#[test]
fn payload_of_another_version_is_refused_with_both_versions() {
    let error = WebmMuxer::default().push_chunk(0, &[b"TBv1\0\0"]).unwrap_err().to_string();
    assert!(error.contains("version 1") && error.contains("version 2"), "{error}");
}

#[test]
fn synthetic_and_empty_payloads_are_refused() {
    let mut muxer = WebmMuxer::default();
    for layers in [vec![], vec![vec![]], vec![vec![0x5a; 7500]]] {
        assert!(matches!(muxer.push_chunk(0, &layers), Err(MuxError::NotVideo)));
        assert!(!layers.iter().any(|layer| is_video_payload(layer)));
    }
    assert!(!muxer.push_chunk(0, &CHUNKS[0].payloads).unwrap().is_empty());
}

proptest! {
    #[test]
    fn damaged_payloads_leave_the_muxer_usable(
        edits in prop::collection::vec((0..2usize, 0..LAYER_COUNT, 0..40usize, any::<u8>()), 1..6),
    ) {
        let mut chunks = CHUNKS[..2].to_vec();
        for (chunk, layer, index, value) in edits {
            chunks[chunk].payloads[layer][index] = value;
        }
        let mut muxer = WebmMuxer::default();
        for encoded in &chunks {
            let _ = muxer.push_chunk(encoded.chunk, &encoded.payloads);
        }
        prop_assert!(!muxer.push_chunk(5, &CHUNKS[5].payloads).unwrap().is_empty());
    }
}
