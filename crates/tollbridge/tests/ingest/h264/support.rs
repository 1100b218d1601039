//! The common support, with H.264 in place of VP9.

use tollbridge_media::encoder::{ChunkPlan, EncodedChunk, ProcessEncoder, RawChunk};
use tollbridge_media::h264::LayerPayload;

use crate::INGEST_PROGRAM;
pub use crate::support::{
    BUSY_GRAPH, HEIGHT, PICTURES_PER_CHUNK, hash_pictures, mux_chunks, render_clip, run_ffmpeg,
    scale_clip,
};

pub const DECODER: &str = "h264";

pub fn start_encoder(core_count: usize) -> ProcessEncoder {
    ProcessEncoder::start(INGEST_PROGRAM.as_ref(), core_count, 5).unwrap()
}

/// Encodes `clip` from chunk 0 with a keyframe every second, after `adjust_plan` for each chunk.
pub fn encode_clip(clip: &[RawChunk], adjust_plan: impl Fn(&mut ChunkPlan)) -> Vec<EncodedChunk> {
    let mut encoder = start_encoder(4);
    let encode_chunk = |(chunk, raw)| {
        let mut plan = ChunkPlan { speed_level: 4, ..ChunkPlan::new(chunk, HEIGHT) };
        adjust_plan(&mut plan);
        encoder.encode_chunk(raw, &plan).unwrap().0
    };
    (0..).zip(clip).map(encode_chunk).collect()
}

pub fn count_coded_frames(payload: &[u8]) -> usize {
    LayerPayload::parse(payload).unwrap().frames.len()
}

/// Returns the presentation time in seconds and the checksum of each picture, at its own size.
pub fn list_pictures(stream: &[u8]) -> Vec<(f64, String)> {
    let arguments = "-err_detect explode -xerror -copyts -i - -map 0:v -noautoscale \
                     -fps_mode passthrough -enc_time_base 1/90000 -f framemd5 -";
    let listing = String::from_utf8(run_ffmpeg(arguments, stream)).unwrap();
    let parse_row = |row: &str| {
        let fields: Vec<_> = row.split(',').map(str::trim).collect();
        (fields[2].parse::<f64>().unwrap() / 90e3, fields[5].to_owned())
    };
    listing.lines().filter(|line| !line.starts_with('#')).map(parse_row).collect()
}

/// Returns the picture that is on screen in the middle of each interval of 40 ms.
pub fn sample_screen(stream: &[u8], chunk_count: usize) -> Vec<String> {
    let pictures = list_pictures(stream);
    assert!(pictures.is_sorted_by(|a, b| a.0 < b.0), "{pictures:?}");
    let sample_picture = |index| {
        let time = 0.21 + 0.04 * index as f64;
        pictures.iter().rfind(|picture| picture.0 <= time).unwrap().1.clone()
    };
    (0..chunk_count * PICTURES_PER_CHUNK).map(sample_picture).collect()
}

/// Returns the mean squared error of each picture in `stream` against that of `clip`.
pub fn measure_errors(stream: &[u8], clip: &[RawChunk]) -> Vec<usize> {
    let decoded = run_ffmpeg("-i - -an -fps_mode passthrough -f rawvideo -", stream);
    let expected: Vec<_> = clip.iter().flat_map(|raw| &raw.pictures).collect();
    let length = expected[0].get_data().len();
    assert_eq!(decoded.len(), expected.len() * length);
    let measure_error = |(picture, expected): (&[u8], &[u8])| {
        let errors = picture.iter().zip(expected).map(|(a, b)| usize::from(a.abs_diff(*b)).pow(2));
        errors.sum::<usize>() / length
    };
    let expected_planes = expected.iter().map(|picture| picture.get_data());
    decoded.chunks(length).zip(expected_planes).map(measure_error).collect()
}
