//! What any codec is told about a chunk and returns for it, and the schedule of keyframes.

use std::mem;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use tollbridge_proto::LAYER_COUNT;

use super::config::DEFAULT_LAYER_KBPS;
use super::{RawChunk, ladder};
use crate::payload::CHUNK_MS;

const STEREO_LAYER: usize = 2;
/// A layer with a lower rate carries no sound, which would leave too little for its pictures.
const MIN_STEREO_LAYER_KBPS: u32 = 200;

/// How to encode one chunk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChunkPlan {
    /// The chunk number. A chunk that does not follow the previous one starts with a keyframe.
    pub chunk: u32,
    /// Whether to start with a keyframe outside the regular interval.
    pub is_keyframe_forced: bool,
    /// The cumulative payload rates. A change takes effect at a keyframe.
    pub layer_kbps: [u32; LAYER_COUNT],
    /// The largest height of the top layer. A change takes effect at a keyframe.
    pub max_height: u32,
    /// Whether the upper layers have every picture of a chunk with more than 30 per second. The
    /// others have every second one.
    pub is_high_frame_rate: bool,
    /// From 0 for the best picture to [`SPEED_LEVEL_COUNT`](super::SPEED_LEVEL_COUNT) - 1 for the
    /// least CPU time.
    pub speed_level: usize,
    /// The ingest delay that the payloads state.
    pub ingest_delay_ms: u16,
    /// Pictures that have not been started by this time are replaced by repeats.
    #[serde(skip)]
    pub deadline: Option<Instant>,
}

impl ChunkPlan {
    /// Returns a plan with the default rates, every picture, the best quality and no deadline.
    pub fn new(chunk: u32, max_height: u32) -> Self {
        Self {
            chunk,
            is_keyframe_forced: false,
            layer_kbps: DEFAULT_LAYER_KBPS,
            max_height,
            is_high_frame_rate: true,
            speed_level: 0,
            ingest_delay_ms: 0,
            deadline: None,
        }
    }
}

/// One chunk, ready to be signed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct EncodedChunk {
    /// The chunk number.
    pub chunk: u32,
    /// The payload of each layer.
    pub payloads: [Vec<u8>; LAYER_COUNT],
    /// Bit `k` is set if layer `k` starts with a switch point.
    pub switch_mask: u8,
    /// The cumulative payload rates that this chunk was encoded for.
    pub layer_kbps: [u32; LAYER_COUNT],
}

/// What happened while a chunk was encoded.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ChunkReport {
    /// The largest height of the top layer.
    pub height: u32,
    /// The pictures of the top layer.
    pub picture_count: usize,
    /// The most pictures that any layer left out to meet the deadline.
    pub late_picture_count: usize,
    /// The most pictures that any layer left out to hold its rate.
    pub rate_limited_picture_count: usize,
}

/// The sound that a layer carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sound {
    /// A mix of both channels.
    Mono,
    /// Both channels.
    Stereo,
}

impl Sound {
    /// Returns the rate of the sound.
    pub fn get_kbps(self) -> usize {
        match self {
            Self::Mono => 24,
            Self::Stereo => 96,
        }
    }
}

/// The settings of one chunk that follow from the last keyframe.
#[derive(Debug, Clone, Copy)]
pub struct ChunkFormat {
    /// Whether every layer starts with a keyframe.
    pub is_keyframe: bool,
    /// The largest height of the top layer.
    pub height: u32,
    /// The cumulative payload rates.
    pub layer_kbps: [u32; LAYER_COUNT],
    /// Later chunks are expected to start with a keyframe if their number is a multiple of this.
    pub keyframe_interval_chunks: u32,
}

impl ChunkFormat {
    /// Returns the sound of `layer`. Stereo is in the first layer from the third on that has room.
    pub fn get_sound(&self, layer: usize) -> Option<Sound> {
        let stereo_layer = (STEREO_LAYER..LAYER_COUNT)
            .find(|&layer| self.get_own_kbps(layer) >= MIN_STEREO_LAYER_KBPS);
        match layer {
            0 => Some(Sound::Mono),
            _ => (Some(layer) == stereo_layer).then_some(Sound::Stereo),
        }
    }

    /// Returns the nominal bytes of one payload of `layer`.
    pub fn get_payload_budget(&self, layer: usize) -> usize {
        self.get_own_kbps(layer) as usize * usize::from(CHUNK_MS) / 8
    }

    /// Returns the part of those bytes that the sound takes.
    pub fn get_sound_budget(&self, layer: usize) -> usize {
        self.get_sound(layer).map_or(0, Sound::get_kbps) * usize::from(CHUNK_MS) / 8
    }

    fn get_own_kbps(&self, layer: usize) -> u32 {
        self.layer_kbps[layer] - layer.checked_sub(1).map_or(0, |lower| self.layer_kbps[lower])
    }
}

/// Decides which chunks start with a keyframe, and holds the height and the rates between them.
pub struct KeyframeSchedule {
    interval_chunks: u32,
    format: Option<ChunkFormat>,
    next_chunk: Option<u32>,
    was_keyframe_forced: bool,
}

impl KeyframeSchedule {
    /// Starts each chunk whose number is a multiple of `interval_chunks` with a keyframe.
    pub fn new(interval_chunks: u32) -> Self {
        Self { interval_chunks, format: None, next_chunk: None, was_keyframe_forced: false }
    }

    /// Returns the format of the next chunk. `is_keyframe_due` says that the base layer can
    /// continue only with a keyframe.
    pub fn start_chunk(
        &mut self,
        raw: &RawChunk,
        plan: &ChunkPlan,
        is_keyframe_due: bool,
    ) -> ChunkFormat {
        let previous = mem::replace(&mut self.next_chunk, plan.chunk.checked_add(1));
        let is_keyframe = plan.is_keyframe_forced
            || plan.chunk.is_multiple_of(self.interval_chunks)
            || previous != Some(plan.chunk)
            || is_keyframe_due;
        let source_height = raw.pictures.first().map_or(0, |picture| picture.get_height());
        let (height, layer_kbps) = match self.format {
            Some(format) if !is_keyframe => (format.height, format.layer_kbps),
            _ => (ladder::round_height_down(source_height.min(plan.max_height)), plan.layer_kbps),
        };
        // Two forced keyframes in a row predict more of them.
        let was_forced = mem::replace(&mut self.was_keyframe_forced, plan.is_keyframe_forced);
        let keyframe_interval_chunks =
            if was_forced && plan.is_keyframe_forced { 1 } else { self.interval_chunks };
        *self.format.insert(ChunkFormat {
            is_keyframe,
            height,
            layer_kbps,
            keyframe_interval_chunks,
        })
    }
}
