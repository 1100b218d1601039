//! The settings of an encoder.

use std::num::NonZero;
use std::path::PathBuf;
use std::thread;

use tollbridge_proto::LAYER_COUNT;

use super::{EncoderError, Secret, Source, ingest, ladder};
use crate::VideoCodec;

/// The default cumulative payload rates.
pub const DEFAULT_LAYER_KBPS: [u32; LAYER_COUNT] = [300, 700, 1400, 2600, 4500];
pub(super) const DEFAULT_JITTER_BUFFER_MS: u16 = 20;
/// At the default rates, 1080 rows take more CPU time for no better picture.
const DEFAULT_H264_HEIGHT: u32 = 720;
const MIN_BASE_KBPS: u32 = 150;
const MIN_STEP_KBPS: u32 = 50;
const MAX_TOTAL_KBPS: u32 = 50_000;

/// The settings of an [`Encoder`](super::Encoder).
#[derive(Debug, Clone)]
pub struct EncoderConfig {
    /// Where the feed comes from.
    pub source: Source,
    /// The codec of the layers.
    pub codec: VideoCodec,
    /// The SRT passphrase or RTMP stream key. A listener that is not on loopback requires one.
    pub secret: Option<Secret>,
    /// The number of the only MPEG-TS program to play. By default, the first with video plays.
    pub program: Option<u16>,
    /// The only audio track to play, counted from 1. By default, the first with data plays.
    pub audio_track: Option<NonZero<u8>>,
    /// The jitter of a live feed that the buffer always absorbs, up to 600 ms. The buffer
    /// grows beyond it with the jitter that it measures.
    pub jitter_buffer_ms: u16,
    /// The ingest executable. By default, `tollbridge-ingest` beside the running one.
    pub ingest_program: PathBuf,
    /// Whether a source file restarts at its end.
    pub loop_file: bool,
    /// The largest picture height of the top layer. By default it follows from the core count.
    pub max_height: Option<u32>,
    /// The largest frame rate of the top layer. Below 60, a feed of 50 or 60
    /// frames/s is halved. By default it follows from the core count.
    pub max_frame_rate: Option<u32>,
    /// The number of cores to plan for. By default, all that the process may use.
    pub max_cores: Option<usize>,
    /// The initial cumulative payload rates.
    pub layer_kbps: [u32; LAYER_COUNT],
    /// Chunks whose number is a multiple of this value start with a keyframe.
    pub keyframe_interval_chunks: u32,
}

impl EncoderConfig {
    /// Returns the default settings for `source`.
    pub fn new(source: Source) -> Self {
        Self {
            source,
            codec: VideoCodec::default(),
            secret: None,
            program: None,
            audio_track: None,
            jitter_buffer_ms: DEFAULT_JITTER_BUFFER_MS,
            max_frame_rate: None,
            ingest_program: ingest::get_default_program().into(),
            loop_file: false,
            max_height: None,
            max_cores: None,
            layer_kbps: DEFAULT_LAYER_KBPS,
            keyframe_interval_chunks: 5,
        }
    }

    pub(super) fn validate(&self) -> Result<(), EncoderError> {
        let settings = [
            ("max_height", self.get_max_height().into(), ladder::MIN_HEIGHT.into()),
            ("max_frame_rate", self.max_frame_rate.map_or(u64::MAX, u64::from), 30),
            ("max_cores", self.get_core_count() as u64, 1),
            ("keyframe_interval_chunks", self.keyframe_interval_chunks.into(), 1),
        ];
        if let Some(&(name, value, minimum)) = settings.iter().find(|entry| entry.1 < entry.2) {
            return Err(EncoderError::InvalidSetting { name, value, minimum });
        }
        if self.program.is_some() && matches!(self.source, Source::TestPattern | Source::Rtmp(_)) {
            let problem = format!("{} is not MPEG-TS, so it has no program to select", self.source);
            return Err(EncoderError::InvalidSource(problem));
        }
        if self.audio_track.is_some() && matches!(self.source, Source::TestPattern) {
            let problem = format!("{} has no audio track to select", self.source);
            return Err(EncoderError::InvalidSource(problem));
        }
        validate_layer_kbps(self.layer_kbps)?;
        self.source.validate_access(self.secret.as_ref())
    }

    pub(super) fn get_core_count(&self) -> usize {
        self.max_cores.unwrap_or_else(|| thread::available_parallelism().map_or(1, NonZero::get))
    }

    pub(super) fn is_high_frame_rate(&self) -> bool {
        let has_cores = self.get_core_count() >= ladder::MIN_HIGH_FRAME_RATE_CORE_COUNT;
        self.max_frame_rate.map_or(has_cores, |frame_rate| frame_rate >= 60)
    }

    pub(super) fn get_max_height(&self) -> u32 {
        let height = ladder::get_height_for_cores(self.get_core_count());
        self.max_height.unwrap_or(match self.codec {
            VideoCodec::Vp9 => height,
            VideoCodec::H264 => height.min(DEFAULT_H264_HEIGHT),
        })
    }
}

pub(super) fn validate_layer_kbps(layer_kbps: [u32; LAYER_COUNT]) -> Result<(), EncoderError> {
    let is_valid = layer_kbps[0] >= MIN_BASE_KBPS
        && layer_kbps.windows(2).all(|pair| pair[1].saturating_sub(pair[0]) >= MIN_STEP_KBPS)
        && layer_kbps[LAYER_COUNT - 1] <= MAX_TOTAL_KBPS;
    is_valid.then_some(()).ok_or(EncoderError::InvalidLayerRates {
        layer_kbps,
        minimum_base: MIN_BASE_KBPS,
        minimum_step: MIN_STEP_KBPS,
        maximum: MAX_TOTAL_KBPS,
    })
}
