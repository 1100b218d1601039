//! Encodes the pictures and sound of one chunk into layer payloads.

use std::array;

use tollbridge_proto::LAYER_COUNT;

use super::audio::AudioEncoder;
use super::config::validate_layer_kbps;
use super::layer::{EncodedLayer, LayerPlan};
use super::plan::{ChunkFormat, ChunkPlan, ChunkReport, EncodedChunk, KeyframeSchedule};
use super::video::VideoEncoder;
use super::{EncoderError, RawChunk, ladder};
use crate::payload::{Dependency, LayerPayload};

/// An upper bound of the bytes in a payload that are neither VP9 nor Opus data.
const FRAMING_BYTES: usize = 48;

/// The VP9 and Opus encoders.
///
/// In any five consecutive chunks, the base payloads stay within their rate, and the payloads of
/// each other layer within 1.25 times theirs.
pub struct ChunkEncoder {
    schedule: KeyframeSchedule,
    audio: AudioEncoder,
    video: VideoEncoder,
    report: ChunkReport,
}

impl ChunkEncoder {
    /// Creates an encoder that uses up to `core_count` cores, and starts each chunk whose number is
    /// a multiple of `keyframe_interval_chunks` with a keyframe.
    pub fn new(core_count: usize, keyframe_interval_chunks: u32) -> Result<Self, EncoderError> {
        Ok(Self {
            schedule: KeyframeSchedule::new(keyframe_interval_chunks),
            audio: AudioEncoder::new()?,
            video: VideoEncoder::new(core_count),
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
        let format = self.schedule.start_chunk(raw, plan, self.video.is_keyframe_due());
        let layer_plans = plan_layers(plan, &format, raw.pictures.len());
        let mut layers = self.video.encode_pictures(&raw.pictures, &layer_plans)?;
        let audio_packets = self.audio.encode_chunk(&raw.samples[..], &format)?;
        self.report = build_report(format.height, &layers);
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
            layer_kbps: format.layer_kbps,
        })
    }

    pub(super) fn get_report(&self) -> ChunkReport {
        self.report
    }
}

fn plan_layers(
    plan: &ChunkPlan,
    format: &ChunkFormat,
    picture_count: usize,
) -> [LayerPlan; LAYER_COUNT] {
    let upcoming_keyframes = array::from_fn(|index| {
        plan.chunk.wrapping_add(index as u32 + 1).is_multiple_of(format.keyframe_interval_chunks)
    });
    array::from_fn(|layer| {
        let has_every_picture = picture_count <= ladder::MAX_STANDARD_PICTURE_COUNT
            || (plan.is_high_frame_rate && layer == LAYER_COUNT - 1);
        let other_bytes = format.get_sound_budget(layer) + FRAMING_BYTES;
        LayerPlan {
            budget_bytes: format.get_payload_budget(layer) - other_bytes,
            is_switch_point: format.is_keyframe,
            upcoming_keyframes,
            picture_step: if has_every_picture { 1 } else { 2 },
            max_height: ladder::get_max_heights(format.height)[layer],
            speed: ladder::get_speeds(plan.speed_level)[layer],
            keyframe_speed: ladder::get_keyframe_speeds(plan.speed_level)[layer],
            deadline: plan.deadline,
        }
    })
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
