//! Encodes the pictures and sound of one chunk into layer payloads.

use std::time::{Duration, Instant};

use tollbridge_proto::LAYER_COUNT;

use super::limiter::RateWindow;
use super::raw::SAMPLES_PER_MS;
use super::vpx::VpxEncoder;
use super::{EncoderError, Picture, RawChunk, ladder};
use crate::payload::{AUDIO_PACKET_MS, AUDIO_SAMPLE_RATE, CHUNK_MS, Frame, LayerPayload};

const AUDIO_KBPS: usize = 24;
const AUDIO_PACKET_BYTES: usize = AUDIO_KBPS * AUDIO_PACKET_MS as usize / 8;
/// An upper bound of the bytes in a payload that are neither VP9 nor Opus data.
const FRAMING_BYTES: usize = 48;

/// How to encode one chunk.
#[derive(Debug, Clone)]
pub struct ChunkPlan {
    /// The chunk number. A chunk that does not follow the previous one starts with a keyframe.
    pub chunk: u32,
    /// Whether to start with a keyframe.
    pub is_keyframe: bool,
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
    pub(super) late_picture_count: u32,
    pub(super) rate_limited_picture_count: u32,
}

/// The VP9 and Opus encoders, with the limits on each layer's rate.
pub struct ChunkEncoder {
    thread_count: usize,
    audio: opus::Encoder,
    video: Option<VpxEncoder>,
    layer_kbps: [u32; LAYER_COUNT],
    base_window: RateWindow,
    needs_keyframe: bool,
    next_chunk: Option<u32>,
    report: ChunkReport,
}

impl ChunkEncoder {
    /// Creates an encoder that uses up to `core_count` cores.
    pub fn new(core_count: usize) -> Result<Self, EncoderError> {
        let mut audio =
            opus::Encoder::new(AUDIO_SAMPLE_RATE, opus::Channels::Mono, opus::Application::Audio)?;
        audio.set_bitrate(opus::Bitrate::Bits(AUDIO_KBPS as i32 * 1000))?;
        audio.set_vbr(false)?;
        Ok(Self {
            thread_count: core_count.clamp(1, 8),
            audio,
            video: None,
            layer_kbps: [0; LAYER_COUNT],
            base_window: RateWindow::new(6000),
            needs_keyframe: true,
            next_chunk: None,
            report: ChunkReport::default(),
        })
    }

    /// Encodes one chunk.
    pub fn encode_chunk(
        &mut self,
        raw: &RawChunk,
        plan: &ChunkPlan,
    ) -> Result<EncodedChunk, EncoderError> {
        self.needs_keyframe |= plan.is_keyframe || self.next_chunk != Some(plan.chunk);
        self.next_chunk = plan.chunk.checked_add(1);
        let height = ladder::round_height_down(
            raw.pictures.first().map_or(0, |picture| picture.get_height()).min(plan.max_height),
        );
        if self.needs_keyframe
            && (plan.layer_kbps != self.layer_kbps || self.report.height != height)
        {
            let kbps = std::array::from_fn(|layer| match layer {
                0 => (plan.layer_kbps[0] - 26) * 82 / 100,
                _ => (plan.layer_kbps[layer] - plan.layer_kbps[layer - 1]) * 92 / 100,
            });
            self.video = Some(VpxEncoder::new(height, self.thread_count, kbps)?);
            self.layer_kbps = plan.layer_kbps;
            self.report.height = height;
        }
        self.report = ChunkReport { height: self.report.height, ..ChunkReport::default() };
        self.base_window
            .start_chunk((self.layer_kbps[0] as usize - AUDIO_KBPS) * 25 - FRAMING_BYTES);

        let mut pictures = Vec::new();
        let mut switch_mask = 0;
        for (index, picture) in raw.pictures.iter().enumerate() {
            let offset_ms = (index * usize::from(CHUNK_MS) / raw.pictures.len()) as u8;
            let remaining = Duration::from_millis((CHUNK_MS - offset_ms).into());
            let is_keyframe = self.needs_keyframe && index == 0;
            let is_late =
                plan.deadline.is_some_and(|deadline| Instant::now() + remaining > deadline);
            let mut frames = Default::default();
            if is_late && !is_keyframe {
                self.report.late_picture_count += 1;
            } else if self.needs_keyframe == is_keyframe {
                frames =
                    self.encode_picture(picture, CHUNK_MS / raw.pictures.len() as u8, is_keyframe)?;
            }
            let is_switch_point = is_keyframe && !self.needs_keyframe;
            if is_switch_point {
                switch_mask = 0b11111;
            }
            pictures.push((offset_ms, is_switch_point, frames));
        }
        let audio_packets = (raw.samples.chunks(usize::from(AUDIO_PACKET_MS) * SAMPLES_PER_MS))
            .map(|samples| self.audio.encode_vec(samples, AUDIO_PACKET_BYTES))
            .collect::<Result<Vec<_>, _>>()?;
        let payloads = std::array::from_fn(|layer| {
            LayerPayload {
                frames: pictures
                    .iter()
                    .map(|(offset_ms, is_switch_point, frames)| Frame {
                        offset_ms: *offset_ms,
                        is_switch_point: *is_switch_point,
                        data: &frames[layer],
                    })
                    .collect(),
                audio_packets: audio_packets
                    .iter()
                    .filter(|_| layer == 0)
                    .map(Vec::as_slice)
                    .collect(),
            }
            .to_bytes()
        });
        Ok(EncodedChunk { chunk: plan.chunk, payloads, switch_mask, layer_kbps: self.layer_kbps })
    }

    pub(super) fn get_report(&self) -> ChunkReport {
        self.report
    }

    fn encode_picture(
        &mut self,
        picture: &Picture,
        duration_ms: u8,
        is_keyframe: bool,
    ) -> Result<[Vec<u8>; LAYER_COUNT], EncoderError> {
        let video = self.video.as_mut().expect("the first chunk creates the encoder");
        let scaled = (picture.get_height() != video.get_height())
            .then(|| picture.scale_to_height(video.get_height()));
        let frames =
            video.encode_picture(scaled.as_ref().unwrap_or(picture), duration_ms, is_keyframe)?;
        self.needs_keyframe = frames[0].len() > self.base_window.get_allowance();
        if self.needs_keyframe {
            self.report.rate_limited_picture_count += 1;
            return Ok(Default::default());
        }
        self.base_window.spend_bytes(frames[0].len());
        Ok(frames)
    }
}
