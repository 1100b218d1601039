//! Clips, offline encoding and ffmpeg runs.

use std::io::{Seek, Write};
use std::process::{Command, Stdio};
use std::sync::Arc;

use tollbridge_media::StreamMuxer;
use tollbridge_media::encoder::{ChunkEncoder, ChunkPlan, EncodedChunk, Picture, RawChunk};
use tollbridge_media::payload::LayerPayload;

pub const HEIGHT: u32 = 360;
pub const PICTURES_PER_CHUNK: usize = 5;
pub const BUSY_GRAPH: &str = "testsrc2=640x360:25,noise=alls=12:allf=t";
pub const DECODER: &str = "vp9";

/// Returns an ffmpeg command with `arguments`, which are separated by whitespace.
pub fn build_ffmpeg(arguments: &str) -> Command {
    let mut command = Command::new("ffmpeg");
    command.args(["-nostdin", "-v", "error"]).args(arguments.split_whitespace());
    command.stdin(Stdio::null());
    command
}

/// Runs ffmpeg on `input`, asserts that it reports no error, and returns its output.
pub fn run_ffmpeg(arguments: &str, input: &[u8]) -> Vec<u8> {
    let mut input_file = tempfile::tempfile().unwrap();
    input_file.write_all(input).unwrap();
    input_file.rewind().unwrap();
    let output = build_ffmpeg(arguments).stdin(input_file).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "", "ffmpeg {arguments}");
    assert!(output.status.success());
    output.stdout
}

/// Renders a lavfi `graph` into silent chunks.
pub fn render_clip(graph: &str, chunk_count: usize) -> Vec<RawChunk> {
    let picture_count = chunk_count * PICTURES_PER_CHUNK;
    let arguments = format!(
        "-f lavfi -i {graph} -frames {picture_count} -s 640x360 -pix_fmt yuv420p -f rawvideo -"
    );
    let pictures: Vec<_> = (run_ffmpeg(&arguments, &[]).chunks(Picture::get_byte_count(HEIGHT)))
        .map(|data| Arc::new(Picture::new(HEIGHT, data.to_vec()).unwrap()))
        .collect();
    let build_chunk = |pictures: &[Arc<Picture>]| RawChunk {
        pictures: pictures.to_vec(),
        samples: Box::new([[0; 2]; RawChunk::SAMPLE_COUNT]),
    };
    pictures.chunks(PICTURES_PER_CHUNK).map(build_chunk).collect()
}

pub fn scale_clip(clip: &[RawChunk], height: u32) -> Vec<RawChunk> {
    let mut clip = clip.to_vec();
    for picture in clip.iter_mut().flat_map(|raw| &mut raw.pictures) {
        *picture = Arc::new(picture.scale_to_height(height));
    }
    clip
}

/// Encodes `clip` from chunk 0 with a keyframe every second, after `adjust_plan` for each chunk.
pub fn encode_clip(clip: &[RawChunk], adjust_plan: impl Fn(&mut ChunkPlan)) -> Vec<EncodedChunk> {
    let mut encoder = ChunkEncoder::new(2, 5).unwrap();
    let encode_chunk = |(chunk, raw)| {
        let mut plan = ChunkPlan::new(chunk, HEIGHT);
        adjust_plan(&mut plan);
        encoder.encode_chunk(raw, &plan).unwrap()
    };
    (0..).zip(clip).map(encode_chunk).collect()
}

pub fn count_coded_frames(payload: &[u8]) -> usize {
    LayerPayload::parse(payload).unwrap().frames.iter().filter(|frame| !frame.is_empty()).count()
}

/// Muxes as many layers of each chunk as `get_layer_count` says. A count of 0 is a skip.
pub fn mux_chunks(chunks: &[EncodedChunk], get_layer_count: impl Fn(u32) -> usize) -> Vec<u8> {
    let mut muxer = StreamMuxer::default();
    let played = chunks.iter().map(|encoded| (encoded, get_layer_count(encoded.chunk)));
    (played.filter(|&(_, layer_count)| layer_count > 0))
        .flat_map(|(encoded, layer_count)| {
            muxer.push_chunk(encoded.chunk, &encoded.payloads[..layer_count]).unwrap()
        })
        .collect()
}

/// Returns a checksum of each picture that `decoder` outputs, at its own size.
pub fn hash_pictures(decoder: &str, container: &[u8]) -> Vec<String> {
    let arguments =
        format!("-c:v {decoder} -i - -map 0:v -noautoscale -fps_mode passthrough -f framemd5 -");
    let listing = String::from_utf8(run_ffmpeg(&arguments, container)).unwrap();
    let rows = listing.lines().filter(|line| !line.starts_with('#'));
    rows.map(|row| row.rsplit(' ').next().unwrap().to_owned()).collect()
}
