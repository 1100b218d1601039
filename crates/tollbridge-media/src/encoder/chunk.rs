//! Encodes the pictures and sound of one chunk into layer payloads.

use std::time::Instant;
use std::{array, mem};

use tollbridge_proto::LAYER_COUNT;

use super::audio::{AudioEncoder, get_audio_kbps};
use super::config::{DEFAULT_LAYER_KBPS, validate_layer_kbps};
use super::layer::{EncodedLayer, LayerPlan};
use super::video::VideoEncoder;
use super::{EncoderError, RawChunk, ladder};
use crate::payload::{CHUNK_MS, Dependency, LayerPayload};

/// An upper bound of the bytes in a payload that are neither VP9 nor Opus data.
const FRAMING_BYTES: usize = 48;

/// How to encode one chunk.
#[derive(Debug, Clone)]
pub struct ChunkPlan {
    /// The chunk number. A chunk that does not follow the previous one starts with a keyframe.
    pub chunk: u32,
    /// Whether to start with a keyframe outside the regular interval.
    pub is_keyframe_forced: bool,
    /// The cumulative payload rates. A change takes effect at a keyframe.
    pub layer_kbps: [u32; LAYER_COUNT],
    /// The largest height of the top layer. A change takes effect at a keyframe.
    pub max_height: u32,
    /// Whether the top layer has every picture of a chunk with more than 30 per second. The other
    /// layers have every second one.
    pub is_high_frame_rate: bool,
    /// From 0 for the best picture to [`SPEED_LEVEL_COUNT`](super::SPEED_LEVEL_COUNT) - 1 for the
    /// least CPU time.
    pub speed_level: usize,
    /// The value of [`LayerPayload::ingest_delay_ms`].
    pub ingest_delay_ms: u16,
    /// Pictures that have not been started by this time are replaced by repeats.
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
#[derive(Debug, Clone)]
pub struct EncodedChunk {
    /// The chunk number.
    pub chunk: u32,
    /// The payload of each layer, in the format of [`crate::payload`].
    pub payloads: [Vec<u8>; LAYER_COUNT],
    /// Bit `k` is set if layer `k` starts with a switch point.
    pub switch_mask: u8,
    /// The cumulative payload rates that this chunk was encoded for.
    pub layer_kbps: [u32; LAYER_COUNT],
}

/// What happened while the last chunk was encoded.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ChunkReport {
    /// The largest height and the picture count of the top layer.
    pub(super) height: u32,
    pub(super) picture_count: usize,
    /// Each of these two is the largest count of any layer.
    pub(super) late_picture_count: usize,
    pub(super) rate_limited_picture_count: usize,
}

/// The VP9 and Opus encoders.
///
/// In any five consecutive chunks, the base payloads stay within their rate, and the payloads of
/// each other layer within 1.25 times theirs.
pub struct ChunkEncoder {
    keyframe_interval_chunks: u32,
    audio: AudioEncoder,
    video: VideoEncoder,
    layer_kbps: [u32; LAYER_COUNT],
    next_chunk: Option<u32>,
    was_keyframe_forced: bool,
    report: ChunkReport,
}

impl ChunkEncoder {
    /// Creates an encoder that uses up to `core_count` cores, and starts each chunk whose number is
    /// a multiple of `keyframe_interval_chunks` with a keyframe.
    pub fn new(core_count: usize, keyframe_interval_chunks: u32) -> Result<Self, EncoderError> {
        Ok(Self {
            keyframe_interval_chunks,
            audio: AudioEncoder::new()?,
            video: VideoEncoder::new(core_count),
            layer_kbps: DEFAULT_LAYER_KBPS,
            next_chunk: None,
            was_keyframe_forced: false,
            report: ChunkReport::default(),
        })
    }

    /// Encodes one chunk.
    pub fn encode_chunk(
        &mut self,
        raw: &RawChunk,
        plan: &ChunkPlan,
    ) -> Result<EncodedChunk, EncoderError> {
        validate_layer_kbps(plan.layer_kbps)?;
        let is_keyframe = plan.is_keyframe_forced
            || plan.chunk.is_multiple_of(self.keyframe_interval_chunks)
            || self.next_chunk != Some(plan.chunk)
            || self.video.is_keyframe_due();
        if is_keyframe {
            let source_height = raw.pictures.first().map_or(0, |picture| picture.get_height());
            self.report.height = ladder::round_height_down(source_height.min(plan.max_height));
            self.layer_kbps = plan.layer_kbps;
        }
        self.next_chunk = plan.chunk.checked_add(1);

        let layer_plans = self.plan_layers(plan, raw.pictures.len(), is_keyframe);
        let mut layers = self.video.encode_pictures(&raw.pictures, &layer_plans)?;
        let audio_packets = self.audio.encode_chunk(&raw.samples[..], self.layer_kbps)?;
        self.report = build_report(self.report.height, &layers);
        // A viewer has no lower layer to show in place of the base, which repeats its last picture.
        let base = &mut layers[0];
        base.frames.resize(base.picture_count, Vec::new());
        let is_switch_point = base.dependency == Dependency::None;
        let build_payload = |layer: usize| LayerPayload {
            ingest_delay_ms: plan.ingest_delay_ms,
            dependency: layers[layer].dependency,
            picture_count: layers[layer].picture_count as u8,
            frames: layers[layer].frames.iter().map(Vec::as_slice).collect(),
            audio_packets: audio_packets[layer].iter().map(Vec::as_slice).collect(),
        };
        Ok(EncodedChunk {
            chunk: plan.chunk,
            payloads: array::from_fn(|layer| build_payload(layer).to_bytes()),
            switch_mask: if is_switch_point { (1 << LAYER_COUNT) - 1 } else { 0 },
            layer_kbps: self.layer_kbps,
        })
    }

    pub(super) fn get_report(&self) -> ChunkReport {
        self.report
    }

    fn plan_layers(
        &mut self,
        plan: &ChunkPlan,
        picture_count: usize,
        is_switch_point: bool,
    ) -> [LayerPlan; LAYER_COUNT] {
        // Two forced keyframes in a row predict more of them.
        let was_forced = mem::replace(&mut self.was_keyframe_forced, plan.is_keyframe_forced);
        let interval =
            if was_forced && plan.is_keyframe_forced { 1 } else { self.keyframe_interval_chunks };
        let upcoming_keyframes = array::from_fn(|index| {
            plan.chunk.wrapping_add(index as u32 + 1).is_multiple_of(interval)
        });
        array::from_fn(|layer| {
            let has_every_picture = picture_count <= ladder::MAX_STANDARD_PICTURE_COUNT
                || (plan.is_high_frame_rate && layer == LAYER_COUNT - 1);
            LayerPlan {
                budget_bytes: get_video_budget(self.layer_kbps, layer),
                is_switch_point,
                upcoming_keyframes,
                picture_step: if has_every_picture { 1 } else { 2 },
                max_height: ladder::get_max_heights(self.report.height)[layer],
                speed: ladder::get_speeds(plan.speed_level)[layer],
                keyframe_speed: ladder::get_keyframe_speeds(plan.speed_level)[layer],
                deadline: plan.deadline,
            }
        })
    }
}

/// Returns the nominal bytes of VP9 data in one chunk of `layer`.
fn get_video_budget(layer_kbps: [u32; LAYER_COUNT], layer: usize) -> usize {
    let own_kbps = layer_kbps[layer] - layer.checked_sub(1).map_or(0, |lower| layer_kbps[lower]);
    let video_kbps = own_kbps as usize - get_audio_kbps(layer_kbps)[layer];
    video_kbps * usize::from(CHUNK_MS) / 8 - FRAMING_BYTES
}

fn build_report(height: u32, layers: &[EncodedLayer]) -> ChunkReport {
    let get_maximum =
        |count: fn(&EncodedLayer) -> usize| layers.iter().map(count).fold(0, usize::max);
    ChunkReport {
        height,
        picture_count: get_maximum(|layer| layer.picture_count),
        late_picture_count: get_maximum(|layer| {
            layer.frames.iter().filter(|frame| frame.is_empty()).count()
        }),
        rate_limited_picture_count: get_maximum(|layer| layer.picture_count - layer.frames.len()),
    }
}
