//! Encodes the pictures and sound of one chunk into layer payloads.

use std::time::{Duration, Instant};
use std::{array, mem};

use tollbridge_proto::LAYER_COUNT;

use super::audio::{AUDIO_KBPS, AudioEncoder};
use super::config::{DEFAULT_LAYER_KBPS, validate_layer_kbps};
use super::video::{EncodedPicture, PicturePosition, VideoEncoder};
use super::{EncoderError, RawChunk, ladder};
use crate::payload::{CHUNK_MS, Frame, LayerPayload};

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
    /// When the chunk must be complete. Pictures that would delay it are replaced by repeats.
    pub deadline: Option<Instant>,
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
    pub(super) height: u32,
    pub(super) encoded_picture_count: u32,
    pub(super) late_picture_count: u32,
    pub(super) rate_limited_picture_count: u32,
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
        if plan.is_keyframe_forced
            || plan.chunk.is_multiple_of(self.keyframe_interval_chunks)
            || self.next_chunk != Some(plan.chunk)
        {
            let source_height = raw.pictures.first().map_or(0, |picture| picture.get_height());
            self.video
                .request_keyframe(ladder::round_height_down(source_height.min(plan.max_height)));
            self.layer_kbps = plan.layer_kbps;
        }
        self.next_chunk = plan.chunk.checked_add(1);
        self.report = ChunkReport { height: self.video.get_height(), ..ChunkReport::default() };
        self.video.start_chunk(array::from_fn(|layer| get_video_budget(self.layer_kbps, layer)));

        let pictures = self.encode_pictures(raw, plan)?;
        let audio_packets = self.audio.encode_samples(&raw.samples[..])?;
        let keyframe = pictures.first().filter(|picture| picture.is_keyframe);
        Ok(EncodedChunk {
            chunk: plan.chunk,
            payloads: array::from_fn(|layer| build_payload(layer, &pictures, &audio_packets)),
            switch_mask: keyframe.map_or(0, |picture| (1 << picture.frames.len()) - 1),
            layer_kbps: self.layer_kbps,
        })
    }

    pub(super) fn get_report(&self) -> ChunkReport {
        self.report
    }

    fn encode_pictures(
        &mut self,
        raw: &RawChunk,
        plan: &ChunkPlan,
    ) -> Result<Vec<EncodedPicture>, EncoderError> {
        let picture_count = raw.pictures.len();
        // Two forced keyframes in a row predict more of them.
        let was_forced = mem::replace(&mut self.was_keyframe_forced, plan.is_keyframe_forced);
        let interval =
            if was_forced && plan.is_keyframe_forced { 1 } else { self.keyframe_interval_chunks };
        let upcoming_keyframes = array::from_fn(|index| {
            plan.chunk.wrapping_add(index as u32 + 1).is_multiple_of(interval)
        });
        let mut pictures = Vec::with_capacity(picture_count);
        for (index, picture) in raw.pictures.iter().enumerate() {
            let remaining =
                Duration::from_millis((CHUNK_MS - get_offset_ms(index, picture_count)).into());
            let is_late =
                plan.deadline.is_some_and(|deadline| Instant::now() + remaining > deadline);
            // Keyframes start a chunk, because viewers join and add layers only there.
            if self.video.is_keyframe_due() && index > 0 {
                self.report.rate_limited_picture_count += 1;
                pictures.push(self.video.repeat_picture());
            } else if is_late && !self.video.is_keyframe_due() {
                self.report.late_picture_count += 1;
                pictures.push(self.video.repeat_picture());
            } else {
                let position = PicturePosition { index, picture_count, upcoming_keyframes };
                let encoded = self.video.encode_picture(picture, position)?;
                self.report.encoded_picture_count += 1;
                self.report.rate_limited_picture_count +=
                    u32::from(encoded.frames.len() < LAYER_COUNT);
                pictures.push(encoded);
            }
        }
        Ok(pictures)
    }
}

/// Returns the nominal bytes of VP9 data in one chunk of `layer`.
fn get_video_budget(layer_kbps: [u32; LAYER_COUNT], layer: usize) -> usize {
    let other_kbps = layer.checked_sub(1).map_or(AUDIO_KBPS, |lower| layer_kbps[lower] as usize);
    (layer_kbps[layer] as usize - other_kbps) * usize::from(CHUNK_MS) / 8 - FRAMING_BYTES
}

fn get_offset_ms(index: usize, picture_count: usize) -> u8 {
    ((index * usize::from(CHUNK_MS) + picture_count / 2) / picture_count) as u8
}

fn build_payload(layer: usize, pictures: &[EncodedPicture], audio_packets: &[Vec<u8>]) -> Vec<u8> {
    let frames = pictures.iter().enumerate().map_while(|(index, picture)| {
        Some(Frame {
            offset_ms: get_offset_ms(index, pictures.len()),
            is_switch_point: picture.is_keyframe,
            data: picture.frames.get(layer)?,
        })
    });
    let audio_packets = if layer == 0 { audio_packets } else { &[] };
    let audio_packets = audio_packets.iter().map(Vec::as_slice).collect();
    LayerPayload { frames: frames.collect(), audio_packets }.to_bytes()
}
