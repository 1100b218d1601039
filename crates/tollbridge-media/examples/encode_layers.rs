//! Encodes raw video from standard input as fast as possible, at the default rates.
//!
//! Writes `layer0.webm` to `layer4.webm`, one for each prefix of the layers, and prints the rates
//! and the speed. `RUST_LOG=trace` shows the quantizers. benches/video/ scores the files.

use std::error::Error;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use tollbridge_media::WebmMuxer;
use tollbridge_media::encoder::{ChunkEncoder, ChunkPlan, EncodedChunk, Picture, RawChunk};
use tollbridge_proto::LAYER_COUNT;

const CHUNKS_PER_SECOND: usize = 5;

fn main() -> Result<(), Box<dyn Error>> {
    tracing_subscriber::fmt::init();
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [height, frame_rate, core_count, speed_level, output_directory] = arguments.as_slice()
    else {
        return Err("usage: encode_layers HEIGHT FRAME_RATE CORE_COUNT SPEED_LEVEL \
                    OUTPUT_DIRECTORY < VIDEO.yuv"
            .into());
    };
    let (height, speed_level) = (height.parse()?, speed_level.parse()?);
    let picture_count = frame_rate.parse::<usize>()?.div_ceil(CHUNKS_PER_SECOND).max(1);
    let mut encoder = ChunkEncoder::new(core_count.parse()?, CHUNKS_PER_SECOND as u32)?;
    let (mut chunks, mut encoding_time) = (Vec::new(), Duration::ZERO);
    while let Some(raw) = read_chunk(height, picture_count) {
        let plan = ChunkPlan { speed_level, ..ChunkPlan::new(chunks.len() as u32, height) };
        let start_time = Instant::now();
        chunks.push(encoder.encode_chunk(&raw, &plan)?);
        encoding_time += start_time.elapsed();
    }
    for layer in 0..LAYER_COUNT {
        write_prefix(&chunks, layer, Path::new(output_directory))?;
    }
    let duration_s = chunks.len() as f64 / CHUNKS_PER_SECOND as f64;
    println!("load {:.2}", encoding_time.as_secs_f64() / duration_s);
    Ok(())
}

fn read_chunk(height: u32, picture_count: usize) -> Option<RawChunk> {
    let read_picture = |_| {
        let mut data = vec![0; Picture::get_byte_count(height)];
        io::stdin().read_exact(&mut data).ok()?;
        Picture::new(height, data).map(Arc::new)
    };
    let pictures = (0..picture_count).map(read_picture).collect::<Option<_>>()?;
    Some(RawChunk { pictures, samples: Box::new([[0; 2]; RawChunk::SAMPLE_COUNT]) })
}

fn write_prefix(
    chunks: &[EncodedChunk],
    layer: usize,
    directory: &Path,
) -> Result<(), Box<dyn Error>> {
    let mut muxer = WebmMuxer::default();
    let mut stream = Vec::new();
    for encoded in chunks {
        stream.extend(muxer.push_chunk(encoded.chunk, &encoded.payloads[..=layer])?);
    }
    fs::write(directory.join(format!("layer{layer}.webm")), stream)?;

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
