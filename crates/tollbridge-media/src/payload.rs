//! The content of one layer of one chunk: [`MAGIC`], then a [`LayerPayload`] in postcard encoding.

use serde::{Deserialize, Serialize};
use tollbridge_proto::CHUNK_DURATION;

/// Identifies VP9 with Opus, in version 1 of this format.
pub const MAGIC: [u8; 4] = *b"TBv1";
/// Media time in one chunk.
pub const CHUNK_MS: u8 = CHUNK_DURATION.as_millis() as u8;
/// Media time in one Opus packet.
pub const AUDIO_PACKET_MS: u8 = 40;
/// Sample rate of the mono audio track.
pub const AUDIO_SAMPLE_RATE: u32 = 48_000;

/// One layer of one chunk.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerPayload<'a> {
    /// One entry per picture, in order; entry `i` of every layer belongs to the same picture. An
    /// enhancement layer that ends before the base layer is undecodable until its next switch
    /// point.
    #[serde(borrow)]
    pub frames: Vec<Frame<'a>>,
    /// Consecutive Opus packets that fill the chunk. Only the base layer has any.
    #[serde(borrow)]
    pub audio_packets: Vec<&'a [u8]>,
}

/// One layer's share of one picture.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame<'a> {
    /// Presentation time after the start of the chunk.
    pub offset_ms: u8,
    /// Whether the layer can be decoded from here without its earlier frames.
    pub is_switch_point: bool,
    /// One shown VP9 frame. A picture that is empty in every layer repeats the previous picture.
    pub data: &'a [u8],
}

impl<'a> LayerPayload<'a> {
    /// Parses a payload, or returns `None` if `bytes` has another format.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&MAGIC)?).ok()
    }

    /// Serializes the payload.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, MAGIC.to_vec()).expect("writing to a Vec does not fail")
    }
}

/// Returns whether `bytes` is a layer of real video rather than, for example, a synthetic payload.
pub fn is_video_payload(bytes: &[u8]) -> bool {
    LayerPayload::parse(bytes).is_some()
}
