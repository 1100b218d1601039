//! The flags that configure the encoder.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use tollbridge_media::VideoCodec;
#[cfg(feature = "encoder")]
use tollbridge_media::encoder::{EncoderConfig, Secret};
use tollbridge_proto::LAYER_COUNT;
use tollbridge_proto::stream::Layout;

/// The rates and the keyframes of a stream.
#[derive(Debug, clap::Args)]
pub struct StreamOptions {
    /// The cumulative payload rates of the five layers
    #[arg(long, env = "TOLLBRIDGE_LAYER_KBPS", default_value = "300,700,1400,2600,4500")]
    #[arg(value_name = "A,B,C,D,E", value_parser = parse_layout)]
    pub layer_kbps: Layout,
    /// The time between keyframes, a multiple of 200
    #[arg(env = "TOLLBRIDGE_KEYFRAME_INTERVAL_MS", default_value = "1000")]
    #[arg(id = "keyframe_interval_ms", long = "keyframe-interval-ms", value_name = "MS")]
    #[arg(value_parser = parse_keyframe_interval)]
    pub keyframe_interval_chunks: u32,
}

/// The codec of a stream.
#[derive(Debug, clap::Args)]
pub struct CodecOption {
    /// The codec of the layers; viewers serve vp9 as /live.webm, and h264 as /live.mp4
    #[arg(long, env = "TOLLBRIDGE_CODEC", value_name = "NAME", default_value = "vp9")]
    #[arg(value_parser = PossibleValuesParser::new(["vp9", "h264"]).map(get_codec))]
    pub codec: VideoCodec,
}

/// The input and the resources of the encoder.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Video")]
pub struct VideoOptions {
    /// A file that holds the SRT passphrase or the RTMP stream key
    #[arg(long, env = "TOLLBRIDGE_INGEST_SECRET_FILE", value_name = "FILE")]
    ingest_secret_file: Option<PathBuf>,
    /// The MPEG-TS program to play [default: the first with video]
    #[arg(long, env = "TOLLBRIDGE_PROGRAM", value_name = "NUMBER")]
    program: Option<NonZero<u16>>,
    /// The audio track to play, counted from 1 [default: the first with data]
    #[arg(long, env = "TOLLBRIDGE_AUDIO_TRACK", value_name = "NUMBER")]
    audio_track: Option<NonZero<u8>>,
    /// The jitter of a live feed to absorb at least; it adds to the delay
    #[arg(long, env = "TOLLBRIDGE_JITTER_BUFFER_MS", value_name = "MS", default_value = "20")]
    #[arg(value_parser = clap::value_parser!(u16).range(..=600))]
    jitter_buffer_ms: u16,
    /// Repeat a video file, instead of ending the broadcast with it
    #[arg(long, env = "TOLLBRIDGE_LOOP_FILE", value_parser = BoolishValueParser::new())]
    loop_file: bool,
    #[command(flatten)]
    codec: CodecOption,
    /// The picture height of the top layer at most [default: what the CPU can encode]
    #[arg(long, env = "TOLLBRIDGE_MAX_HEIGHT", value_name = "PIXELS")]
    max_height: Option<u32>,
    /// The frame rate of the top layer at most [default: what the CPU can encode]
    #[arg(long, env = "TOLLBRIDGE_MAX_FRAME_RATE", value_name = "RATE")]
    #[arg(value_parser = PossibleValuesParser::new(["30", "60"]).try_map(|text| text.parse::<u32>()))]
    max_frame_rate: Option<u32>,
    /// The number of cores to encode on at most
    #[arg(long, env = "TOLLBRIDGE_MAX_CORES", value_name = "COUNT")]
    max_cores: Option<NonZero<usize>>,
}

#[cfg(feature = "encoder")]
impl VideoOptions {
    /// Returns the settings of an encoder of `source`, the value of `--source`.
    pub fn build_config(
        &self,
        source: &str,
        stream: &StreamOptions,
    ) -> anyhow::Result<EncoderConfig> {
        let secret_path = self.ingest_secret_file.as_deref();
        let secret = secret_path.map(tollbridge_node::files::read_text_file).transpose()?;
        Ok(EncoderConfig {
            secret: secret.map(|text| Secret::new(text.trim().into())),
            codec: self.codec.codec,
            program: self.program.map(u16::from),
            audio_track: self.audio_track,
            jitter_buffer_ms: self.jitter_buffer_ms,
            max_frame_rate: self.max_frame_rate,
            loop_file: self.loop_file,
            max_height: self.max_height,
            max_cores: self.max_cores.map(usize::from),
            layer_kbps: stream.layer_kbps.get_cumulative_kbps(),
            keyframe_interval_chunks: stream.keyframe_interval_chunks,
            ..EncoderConfig::new(source.parse().context("--source")?)
        })
    }
}

fn get_codec(name: String) -> VideoCodec {
    if name == "h264" { VideoCodec::H264 } else { VideoCodec::Vp9 }
}

fn parse_layout(text: &str) -> anyhow::Result<Layout> {
    let rates = text.split(',').map(|rate| rate.trim().parse()).collect::<Result<Vec<u32>, _>>();
    let rates = (rates.context("expected whole numbers of kbit/s")?.try_into())
        .map_err(|rates: Vec<_>| anyhow!("expected {LAYER_COUNT} rates, found {}", rates.len()))?;
    Ok(Layout::new(rates)?)
}

/// Returns the interval as a number of chunks.
fn parse_keyframe_interval(text: &str) -> Result<u32, &'static str> {
    (text.parse::<u32>().ok())
        .filter(|ms| (200..=2000).contains(ms) && ms.is_multiple_of(200))
        .map(|ms| ms / 200)
        .ok_or("expected a multiple of 200, from 200 to 2000")
}
