//! `tollbridge record-sizes`.

use std::process::ExitCode;
use std::time::Instant;

use anstream::eprintln;
use anyhow::{anyhow, ensure};
use tollbridge_media::encoder::{Encoder, Output};
use tollbridge_netem::chunk_sizes::SizeRecording;
use tollbridge_proto::stream::get_chunk_at;

use crate::output::write_output;
use crate::video_options::{StreamOptions, VideoOptions};

const EXAMPLES: &str = "\
Examples:
  tollbridge record-sizes --source final.mp4 --duration 5m > final.toml
  tollbridge evaluate --count 8 --viewers 400 --chunk-sizes final.toml";

/// Encode a feed in real time, and print its chunk sizes for a scenario to replay
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A video file, a URL or `test`, as in `publish`
    #[arg(long, value_hint = clap::ValueHint::FilePath)]
    source: String,
    /// Stop after this much video, if the feed lasts that long
    #[arg(long, default_value = "1m")]
    duration: humantime::Duration,
    #[command(flatten)]
    stream: StreamOptions,
    #[command(flatten)]
    video: VideoOptions,
}

/// Prints the recording. It holds only whole keyframe intervals, so it omits one with an outage.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.video.build_config(&arguments.source, &arguments.stream)?;
    let (layer_kbps, interval) = (config.layer_kbps, config.keyframe_interval_chunks);
    let chunk_count = get_chunk_at((*arguments.duration).into()) as usize;
    let mut encoder = Encoder::start(config, 0, Instant::now())?;
    let (mut payload_bytes, mut interval_bytes) = (Vec::new(), Vec::new());
    let mut next_chunk = 0;
    while payload_bytes.len() + interval as usize <= chunk_count {
        let encoded = match encoder.wait_for_output()? {
            Output::Chunk(encoded) => encoded,
            Output::NoFeed => continue,
            Output::End => break,
        };
        if std::mem::replace(&mut next_chunk, encoded.chunk + 1) != encoded.chunk
            || encoded.chunk.is_multiple_of(interval)
        {
            interval_bytes.clear();
        }
        interval_bytes.push(encoded.payloads.iter().map(|bytes| bytes.len() as u32).collect());
        if interval_bytes.len() == interval as usize {
            payload_bytes.append(&mut interval_bytes);
        }
    }
    ensure!(
        !payload_bytes.is_empty(),
        "--source or --duration is shorter than one whole --keyframe-interval-ms"
    );
    let recording = SizeRecording { layer_kbps, keyframe_interval_chunks: interval, payload_bytes };
    let factors = recording.compute_factors().map_err(|cause| anyhow!(cause))?;
    write_output(|output| write!(output, "{recording}"))?;
    let status = encoder.get_status().ingest;
    eprintln!(
        "Recorded {} chunks at {}p. The largest payload is {:.1} times its nominal size.",
        factors.len(),
        status.output_height,
        factors.iter().flatten().copied().fold(0.0, f64::max),
    );
    if let count @ 1.. = status.late_picture_count {
        eprintln!(
            "warning: the encoder was late and repeated {count} pictures; lower --max-height"
        );
    }
    Ok(ExitCode::SUCCESS)
}
