//! Encodes the five layers of a chunk in parallel, and builds their payloads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{array, thread};

use tollbridge_media::encoder::codec_parts::{
    ChunkFormat, CoreLimit, KeyframeSchedule, MAX_STANDARD_PICTURE_COUNT, ScaledPictures,
    list_layer_heights,
};
use tollbridge_media::encoder::encode_protocol::{EncodeResponse, EncodeSettings};
use tollbridge_media::encoder::{ChunkPlan, ChunkReport, EncodedChunk, RawChunk};
use tollbridge_media::h264::LayerPayload;
use tollbridge_proto::LAYER_COUNT;

use super::audio::{AudioEncoder, EncodedSound};
use super::ladder;
use super::layer::{EncodedLayer, LayerEncoder, LayerPlan};
use super::rate_control::RatePolicy;
use super::scene::SceneMeter;
use super::slices::CodedFrame;

/// An upper bound of the bytes in a payload besides those of its frames.
const HEADER_BYTES: usize = 16;
/// An upper bound of the bytes that a payload adds to the data of an audio frame.
const AUDIO_FRAME_OVERHEAD_BYTES: usize = 2;

pub(super) struct ChunkEncoder {
    schedule: KeyframeSchedule,
    scene_meter: SceneMeter,
    layers: [LayerEncoder; LAYER_COUNT],
    audio: AudioEncoder,
}

impl ChunkEncoder {
    pub(super) fn new(settings: EncodeSettings) -> Result<Self, ffmpeg_next::Error> {
        let core_limit = Arc::new(CoreLimit::new(settings.core_count));
        let create_layer = |layer| {
            let policy = if layer == 0 { RatePolicy::BASE } else { RatePolicy::ENHANCEMENT };
            LayerEncoder::new(policy, settings.core_count, Arc::clone(&core_limit))
        };
        Ok(Self {
            schedule: KeyframeSchedule::new(settings.keyframe_interval_chunks),
            scene_meter: SceneMeter::default(),
            layers: array::from_fn(create_layer),
            audio: AudioEncoder::new()?,
        })
    }

    pub(super) fn encode_chunk(&mut self, raw: &RawChunk, plan: &ChunkPlan) -> EncodeResponse {
        let format = self.schedule.start_chunk(raw, plan, !self.layers[0].is_intact());
        let plans = self.plan_layers(raw, plan, &format);
        for (encoder, plan) in self.layers.iter_mut().zip(&plans) {
            encoder.start_chunk(plan);
        }
        let outputs = self.encode_layers(raw, &plans, &format)?;
        let build_payload = |layer: usize| {
            let (encoder, (video, sound)) = (&self.layers[layer], &outputs[layer]);
            let picture_count = if encoder.is_intact() { plans[layer].picture_count } else { 0 };
            LayerPayload {
                ingest_delay_ms: plan.ingest_delay_ms,
                height: encoder.get_height() as u16,
                picture_count: picture_count as u8,
                frames: video.frames.iter().map(CodedFrame::as_frame).collect(),
                audio_offset: sound.offset,
                audio_frames: sound.frames.iter().map(Vec::as_slice).collect(),
            }
        };
        let is_switch_point = format.is_keyframe && self.layers[0].is_intact();
        let encoded = EncodedChunk {
            chunk: plan.chunk,
            payloads: array::from_fn(|layer| build_payload(layer).to_bytes()),
            switch_mask: if is_switch_point { (1 << LAYER_COUNT) - 1 } else { 0 },
            layer_kbps: format.layer_kbps,
        };
        let get_maximum = |count: fn(&EncodedLayer) -> usize| {
            outputs.iter().map(|(video, _)| count(video)).fold(0, usize::max)
        };
        let report = ChunkReport {
            height: format.height,
            picture_count: plans[LAYER_COUNT - 1].picture_count,
            late_picture_count: get_maximum(|video| video.late_picture_count),
            rate_limited_picture_count: get_maximum(|video| video.rate_limited_picture_count),
        };
        Ok((encoded, report))
    }

    fn plan_layers(
        &mut self,
        raw: &RawChunk,
        plan: &ChunkPlan,
        format: &ChunkFormat,
    ) -> [LayerPlan; LAYER_COUNT] {
        let scene = self.scene_meter.measure_chunk(&raw.pictures);
        let interval = format.keyframe_interval_chunks;
        array::from_fn(|layer| {
            let has_every_picture = raw.pictures.len() <= MAX_STANDARD_PICTURE_COUNT
                || (plan.is_high_frame_rate && layer >= ladder::HIGH_FRAME_RATE_LAYER);
            let picture_step = if has_every_picture { 1 } else { 2 };
            let other_bytes = HEADER_BYTES + format.get_sound_budget(layer);
            LayerPlan {
                budget_bytes: format.get_payload_budget(layer) - other_bytes,
                is_keyframe: format.is_keyframe,
                keyframe_interval: interval as usize,
                keyframe_distance: (interval - plan.chunk % interval) as usize,
                scene,
                picture_count: raw.pictures.len().div_ceil(picture_step),
                picture_step,
                max_height: format.height.min(ladder::MAX_HEIGHTS[layer]),
                speed_level: ladder::get_speed_level(
                    plan.speed_level,
                    if plan.is_high_frame_rate { picture_step } else { 1 },
                ),
                deadline: plan.deadline,
            }
        })
    }

    fn encode_layers(
        &mut self,
        raw: &RawChunk,
        plans: &[LayerPlan; LAYER_COUNT],
        format: &ChunkFormat,
    ) -> Result<Vec<(EncodedLayer, EncodedSound)>, String> {
        let heights = self.layers.each_ref().map(LayerEncoder::get_height);
        let possible_heights: Vec<_> = list_layer_heights(format.height).collect();
        let pictures = &ScaledPictures::new(&raw.pictures, &possible_heights);
        let scaled_tracks: BTreeSet<_> =
            heights.into_iter().zip(plans.iter().map(|plan| plan.picture_step)).collect();
        let (layers, audio) = (&mut self.layers, &mut self.audio);
        thread::scope(|scope| {
            for (height, picture_step) in scaled_tracks {
                scope.spawn(move || pictures.scale_ahead(height, picture_step));
            }
            let sounds = (audio.encode_chunk(&raw.samples[..], format))
                .map_err(|error| format!("cannot encode AAC: {error}"))?;
            let threads: Vec<_> = (layers.iter_mut().zip(plans).zip(sounds).enumerate())
                .map(|(layer, ((encoder, plan), sound))| {
                    let byte_count = (sound.frames.iter())
                        .map(|frame| frame.len() + AUDIO_FRAME_OVERHEAD_BYTES)
                        .sum::<usize>();
                    // The pictures get what the sound leaves, whose size varies.
                    let budget_bytes = (plan.budget_bytes + format.get_sound_budget(layer))
                        .saturating_sub(byte_count);
                    let plan = LayerPlan { budget_bytes, ..*plan };
                    scope.spawn(move || Ok((encoder.encode_chunk(pictures, &plan)?, sound)))
                })
                .collect();
            (threads.into_iter())
                .map(|thread| thread.join().expect("a panic aborts the process"))
                .collect()
        })
    }
}
