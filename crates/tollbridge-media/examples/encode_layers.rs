//! Encodes raw video from standard input as fast as possible, at the default rates.
//!
//! Writes `layer0` to `layer4`, one stream for each prefix of the layers, and `sizes.csv`, and prints
//! the rates and the speed. The codec is H.264 if an ingest executable is given, and otherwise VP9.
//! benches/video/ scores the files.

use std::error::Error;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{array, env, fs};

use tollbridge_media::StreamMuxer;
use tollbridge_media::encoder::{
    ChunkEncoder, ChunkPlan, EncodedChunk, Picture, ProcessEncoder, RawChunk,
};
use tollbridge_proto::LAYER_COUNT;

const CHUNKS_PER_SECOND: usize = 5;

fn main() -> Result<(), Box<dyn Error>> {
    tracing_subscriber::fmt::init();
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [height, frame_rate, core_count, speed_level, output_directory, program @ ..] =
        arguments.as_slice()
    else {
        return Err("usage: encode_layers HEIGHT FRAME_RATE CORE_COUNT SPEED_LEVEL \
                    OUTPUT_DIRECTORY [INGEST_EXECUTABLE] < VIDEO.yuv"
            .into());
    };
    let (height, speed_level) = (height.parse()?, speed_level.parse()?);
    let picture_count = frame_rate.parse::<usize>()?.div_ceil(CHUNKS_PER_SECOND).max(1);
    let (core_count, interval) = (core_count.parse()?, CHUNKS_PER_SECOND as u32);
    let mut vp9_encoder = ChunkEncoder::new(core_count, interval)?;
    let start_process = |path| ProcessEncoder::start(Path::new(path), core_count, interval);
    let mut h264_encoder = program.first().map(start_process).transpose()?;
    let (mut chunks, mut encoding_times) = (Vec::new(), Vec::new());
    let mut random = fastrand::Rng::with_seed(1);
    while let Some(raw) = read_chunk(height, picture_count, &mut random) {
        let plan = ChunkPlan { speed_level, ..ChunkPlan::new(chunks.len() as u32, height) };
        let start_time = Instant::now();
        chunks.push(match &mut h264_encoder {
            Some(encoder) => encoder.encode_chunk(&raw, &plan)?.0,
            None => vp9_encoder.encode_chunk(&raw, &plan)?,
        });
        encoding_times.push(start_time.elapsed());
    }
    for layer in 0..LAYER_COUNT {
        write_prefix(&chunks, layer, Path::new(output_directory))?;
    }
    let duration_s = chunks.len() as f64 / CHUNKS_PER_SECOND as f64;
    let load = encoding_times.iter().sum::<Duration>().as_secs_f64() / duration_s;
    // The first chunk opens the codecs.
    let max_time = encoding_times.iter().skip(1).max().copied().unwrap_or_default();
    println!("load {load:.2}, slowest chunk {} ms", max_time.as_millis());
    let format_sizes = |encoded: &EncodedChunk| {
        encoded.payloads.each_ref().map(|payload| payload.len().to_string()).join(",") + "\n"
    };
    let sizes: String = chunks.iter().map(format_sizes).collect();
    fs::write(Path::new(output_directory).join("sizes.csv"), sizes)?;
    Ok(())
}

fn read_chunk(height: u32, picture_count: usize, random: &mut fastrand::Rng) -> Option<RawChunk> {
    let read_picture = |_| {
        let mut data = vec![0; Picture::get_byte_count(height)];
        io::stdin().read_exact(&mut data).ok()?;
        Picture::new(height, data).map(Arc::new)
    };
    let pictures = (0..picture_count).map(read_picture).collect::<Option<_>>()?;
    // AAC takes its full rate for a crowd's noise, and none for silence.
    let samples = Box::new(array::from_fn(|_| [(); 2].map(|()| random.i16(-2000..2000))));
    Some(RawChunk { pictures, samples })
}

fn write_prefix(
    chunks: &[EncodedChunk],
    layer: usize,
    directory: &Path,
) -> Result<(), Box<dyn Error>> {
    let mut muxer = StreamMuxer::default();
    let mut stream = Vec::new();
    for encoded in chunks {
        stream.extend(muxer.push_chunk(encoded.chunk, &encoded.payloads[..=layer])?);
    }
    fs::write(directory.join(format!("layer{layer}")), stream)?;

    let get_kbps = |chunks: &[EncodedChunk]| {
        let byte_count: usize = chunks.iter().map(|encoded| encoded.payloads[layer].len()).sum();
        byte_count * 8 * CHUNKS_PER_SECOND / chunks.len().max(1) / 1000
    };
    let get_peak_kbps = |chunk_count| chunks.windows(chunk_count).map(get_kbps).max().unwrap_or(0);
    println!(
        "layer {layer}: mean {} kbit/s, peak {} in a second, peak {} in a chunk",
        get_kbps(chunks),
        get_peak_kbps(CHUNKS_PER_SECOND),
        get_peak_kbps(1),
    );
    Ok(())
}
