//! A chunk with a black picture and silence, for a stream that must have media at every time.

use super::payload::{AUDIO_FRAME_SAMPLE_COUNT, Frame, FrameKind, LayerPayload};
use crate::payload::{AUDIO_SAMPLE_RATE, CHUNK_MS};

/// The rows of a blank chunk.
pub const BLANK_HEIGHT: u16 = 360;
/// The encoder's keyframe of a black picture.
const BLACK_KEYFRAME: Frame = Frame {
    kind: FrameKind::Keyframe,
    picture_index: 0,
    qp: 32,
    data: &[
        0xfc, 0x44, 0xbc, 0x0a, 0x3b, 0xb8, 0x56, 0x72, 0x78, 0x71, 0x1c, 0x9e, 0x3b, 0x14, 0x3e,
        0x52, 0x80, 0x00, 0x00, 0x00, 0x00, 0x06, 0xc5, 0x42, 0x19, 0x65, 0x1e, 0xf2, 0x5b, 0x00,
        0x00, 0x00, 0x11, 0x60, 0x0a, 0xe8, 0x6d, 0x85, 0xe8, 0x5b, 0xc5, 0x68, 0x78, 0x0a, 0x18,
        0xeb, 0x14, 0xe2, 0x00, 0x40, 0x80, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00,
        0x00, 0x00, 0x10, 0x11,
    ],
};
/// A pair of channels without spectral data.
const SILENT_FRAME: &[u8] = &[0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c];

/// Returns the base payload of the blank `chunk`. The sound of consecutive ones is contiguous.
pub fn build_blank_payload(chunk: u32) -> Vec<u8> {
    let chunk_length = u64::from(AUDIO_SAMPLE_RATE / 1000 * u32::from(CHUNK_MS));
    let (start, frame_length) = (u64::from(chunk) * chunk_length, AUDIO_FRAME_SAMPLE_COUNT as u64);
    let frame_count = (start + chunk_length) / frame_length - start / frame_length;
    let payload = LayerPayload {
        ingest_delay_ms: 0,
        height: BLANK_HEIGHT,
        picture_count: 5,
        frames: vec![BLACK_KEYFRAME],
        audio_offset: -((start % frame_length + 2 * frame_length) as i16),
        audio_frames: vec![SILENT_FRAME; frame_count as usize],
    };
    payload.to_bytes()
}
