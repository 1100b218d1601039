//! Every muxed picture must equal that of a stream that has only ever shown its layer.

use std::sync::LazyLock;

use tollbridge_media::encoder::{EncodedChunk, RawChunk, SPEED_LEVEL_COUNT};
use tollbridge_media::h264::{FrameKind, LayerPayload};
use tollbridge_media::{Mp4Muxer, MuxError, VideoCodec, WebmMuxer, read_ingest_delay_ms};
use tollbridge_proto::LAYER_COUNT;

use super::support::*;

const CLIP_GRAPH: &str = "testsrc2=640x360:25";

/// Four seconds, with keyframes at chunks 0, 5, 10 and 15. Layers 2 to 4 have 720 rows.
static CHUNKS: LazyLock<Vec<EncodedChunk>> = LazyLock::new(|| {
    encode_clip(&scale_clip(&render_clip(CLIP_GRAPH, 20), 720), |plan| plan.max_height = 720)
});

/// Returns chunks of `picture_count` pictures.
fn render_fast_clip(picture_count: usize, chunk_count: usize) -> Vec<RawChunk> {
    let clip = render_clip(CLIP_GRAPH, (chunk_count * picture_count).div_ceil(PICTURES_PER_CHUNK));
    let pictures: Vec<_> = clip.iter().flat_map(|raw| raw.pictures.clone()).collect();
    let build_chunk = |pictures: &[_]| RawChunk { pictures: pictures.to_vec(), ..clip[0].clone() };
    pictures.chunks(picture_count).take(chunk_count).map(build_chunk).collect()
}

/// Checks the output for two strings with one character per chunk. In `received`, a digit is the
/// number of layers played. In `expected`, a digit is the number of layers shown, `=` a held
/// picture and `-` no output.
fn assert_pictures(chunks: &[EncodedChunk], received: &str, expected: &str) {
    let references: [_; LAYER_COUNT] = std::array::from_fn(|layer| {
        LazyLock::new(move || sample_screen(&mux_chunks(chunks, |_| layer + 1), chunks.len()))
    });
    let mut pictures: Vec<String> = Vec::new();
    for (chunk, symbol) in expected.bytes().enumerate() {
        pictures.extend(match symbol {
            b'-' => Vec::new(),
            b'=' => vec![pictures.last().unwrap().clone(); PICTURES_PER_CHUNK],
            digit => references[usize::from(digit - b'1')][chunk * PICTURES_PER_CHUNK..]
                [..PICTURES_PER_CHUNK]
                .to_vec(),
        });
    }
    let stream =
        mux_chunks(chunks, |chunk| usize::from(received.as_bytes()[chunk as usize] - b'0'));
    assert_eq!(sample_screen(&stream, pictures.len() / PICTURES_PER_CHUNK), pictures, "{received}");
}

#[test]
fn pictures_do_not_drift_from_the_source_at_any_frame_rate_or_speed() {
    for picture_count in [5, 6, 10, 12] {
        let clip = render_fast_clip(picture_count, SPEED_LEVEL_COUNT + 2);
        let chunks = encode_clip(&clip, |plan| {
            plan.speed_level = plan.chunk as usize % SPEED_LEVEL_COUNT;
            plan.layer_kbps[LAYER_COUNT - 1] = 20_000;
        });
        let errors = measure_errors(&mux_chunks(&chunks, |_| LAYER_COUNT), &clip);
        assert!(errors.iter().all(|&error| error < 4), "{picture_count} pictures: {errors:?}");
        let counts = chunks[1].payloads.each_ref().map(|payload| count_coded_frames(payload));
        let low_count = if picture_count > 6 { picture_count / 2 } else { picture_count };
        assert_eq!(counts, [low_count, low_count, picture_count, picture_count, picture_count]);
    }
}

#[test]
fn layers_are_dropped_at_once_and_added_at_a_keyframe() {
    assert_pictures(&CHUNKS, "54355531551555533555", "54333531111111133333");
    assert_pictures(&CHUNKS, "11111555512222254321", "11111555512222254321");
}

/// Chromium presents the first of the frames within 1 ms, and discards the others.
#[test]
fn replayed_pictures_follow_a_repeat_of_the_last_picture_within_a_millisecond() {
    for layer_count in [1, 3] {
        let pictures =
            list_pictures(&mux_chunks(
                &CHUNKS[..5],
                |chunk| if chunk < 4 { 5 } else { layer_count },
            ));
        let [last, repeat, .., last_replayed, first] = &pictures[19..27] else { unreachable!() };
        assert_eq!(repeat.1, last.1);
        assert!(last_replayed.0 < repeat.0 + 0.001 && first.0 > repeat.0 + 0.001, "{pictures:?}");
    }
}

#[test]
fn layers_of_50_frames_per_second_are_dropped_at_once() {
    let chunks = encode_clip(&render_fast_clip(10, 10), |_| {});
    assert_pictures(&chunks, "5555355421", "5555355421");
}

#[test]
fn picture_is_held_from_a_skip_to_the_next_keyframe() {
    assert_pictures(&CHUNKS, "00555550550222233003", "-----55-==-====33--=");
}

#[test]
fn picture_is_held_for_a_minute_at_every_resolution() {
    let clip = render_clip(CLIP_GRAPH, 2);
    for height in [360, 540, 720, 1080] {
        let chunks = encode_clip(&scale_clip(&clip, height), |plan| plan.max_height = height);
        let mut muxer = Mp4Muxer::default();
        // The counters of the slice headers wrap after 256 frames.
        let stream: Vec<_> = (0..if height == HEIGHT { 300 } else { 2 })
            .map(|index| muxer.push_chunk(2 * index, &chunks[index.min(1) as usize].payloads))
            .flat_map(|fragment| fragment.unwrap().unwrap().into_bytes())
            .collect();
        let pictures = hash_pictures(DECODER, &stream);
        assert!(pictures.len() >= 10 && pictures[4..].iter().all(|hash| *hash == pictures[4]));
    }
}

#[test]
fn audio_is_contiguous_across_skips_and_keeps_the_time_of_the_pictures() {
    // Each skip omits the chunk of a cycle of 8 that has the most audio frames, or the fewest.
    for skipped_phase in 0..8 {
        let mut muxer = Mp4Muxer::default();
        let indexes = (0..400).filter(|index| index % 8 != skipped_phase || *index == 0);
        let fragments: Vec<_> = indexes
            .map(|index| muxer.push_chunk(index, &CHUNKS[index as usize % 16].payloads[..1]))
            .map(|fragment| fragment.unwrap().unwrap().into_bytes())
            .collect();
        let listing =
            run_ffmpeg("-copyts -i - -map 0:a -c copy -f framecrc -", &fragments.concat());
        let timestamps: Vec<i64> = (String::from_utf8(listing).unwrap().lines())
            .filter(|line| !line.starts_with('#'))
            .map(|row| row.split(',').nth(1).unwrap().trim().parse().unwrap())
            .collect();
        assert!(timestamps.windows(2).all(|pair| pair[1] - pair[0] == 1024), "{timestamps:?}");
        let lag = (fragments.len() as i64 + 1) * 9600 - (timestamps.last().unwrap() + 1024);
        assert!((2048 - 512..=3072 + 512).contains(&lag), "the sound ends {lag} samples early");
    }
}

#[test]
fn initialization_segment_precedes_each_new_size_with_an_ordinary_profile() {
    let mut muxer = Mp4Muxer::default();
    for (chunk, layer_count, expected_size) in [
        (0, 5, Some("1280x720")),
        (1, 5, None),
        (2, 3, None),
        (3, 2, Some("960x540")),
        (4, 2, None),
        (5, 3, Some("1280x720")),
    ] {
        let fragment = muxer.push_chunk(chunk, &CHUNKS[chunk as usize].payloads[..layer_count]);
        let fragment = fragment.unwrap().unwrap();
        assert_eq!(fragment.earlier_media.is_empty(), chunk != 3, "chunk {chunk}");
        assert_eq!(fragment.initialization.is_some(), expected_size.is_some(), "chunk {chunk}");
        let Some(size) = expected_size else { continue };
        let stream = [fragment.initialization.unwrap(), fragment.media].concat();
        assert!(stream.windows(8).any(|bytes| bytes == b"avcC\x01\x64\x00\x20"));
        let listing = String::from_utf8(run_ffmpeg("-i - -c copy -f framecrc -", &stream)).unwrap();
        for text in [size, "h264", "aac", "48000", "stereo"] {
            assert!(listing.contains(text), "{text} is not in {listing}");
        }
    }
}

#[test]
fn each_muxer_names_the_stream_for_the_other_codec() {
    let payloads = &CHUNKS[0].payloads;
    let error = WebmMuxer::default().push_chunk(0, payloads).unwrap_err();
    assert_eq!(error.to_string(), "the stream has H.264 video; read /live.mp4");
    let error = Mp4Muxer::default().push_chunk(0, &[b"TBv2\0"]).unwrap_err();
    assert!(matches!(error, MuxError::OtherCodec(VideoCodec::Vp9)));
    let error = Mp4Muxer::default().push_chunk(0, &[b"TBv4\0"]).unwrap_err().to_string();
    assert!(error.contains("version 4") && error.contains("version 3"), "{error}");
    assert_eq!(read_ingest_delay_ms(&payloads[0]), Some(0));
}

#[test]
fn damaged_payload_is_refused_or_muxed_and_the_muxer_stays_usable() {
    let mut muxer = Mp4Muxer::default();
    for (chunk, encoded) in (0..).zip(&CHUNKS[..2]).cycle().take(8) {
        for (position, mask) in (4..16).flat_map(|position| [(position, 0x01), (position, 0xff)]) {
            let mut payload = encoded.payloads[0].clone();
            payload[position] ^= mask;
            let _ = muxer.push_chunk(chunk, &[&payload]);
            assert!(muxer.push_chunk(chunk, &[&payload[..position]]).is_err());
        }
    }
    let mut payload = LayerPayload::parse(&CHUNKS[1].payloads[0]).unwrap();
    payload.frames[1].kind = FrameKind::Keyframe;
    let result = muxer.push_chunk(1, &[payload.to_bytes()]);
    assert!(matches!(result, Err(MuxError::InvalidPayload)));
    assert!(muxer.push_chunk(5, &CHUNKS[5].payloads).unwrap().is_some());
}
