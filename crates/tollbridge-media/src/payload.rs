//! The content of one layer of one chunk: `TBv`, the digit [`VERSION`], and a [`LayerPayload`] in
//! postcard encoding.
//!
//! Each layer is a VP9 stream of its own, except that its first frame after a keyframe may refine
//! that of the layer below. A viewer decodes only its highest layer.

use serde::{Deserialize, Serialize};
use tollbridge_proto::CHUNK_DURATION;

const MAGIC: &[u8] = b"TBv";
/// The version of this format.
pub const VERSION: u8 = 2;
/// Media time in one chunk.
pub const CHUNK_MS: u8 = CHUNK_DURATION.as_millis() as u8;
/// Media time in one Opus packet.
pub const AUDIO_PACKET_MS: u8 = 40;
/// Sample rate of the audio track.
pub const AUDIO_SAMPLE_RATE: u32 = 48_000;

/// One layer of one chunk.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerPayload<'a> {
    /// The time from the arrival of the chunk's last picture at the publisher to the chunk's
    /// publication time, or 0 if the source is not live.
    pub ingest_delay_ms: u16,
    /// What the first frame predicts from.
    pub dependency: Dependency,
    /// The number of evenly spaced pictures in the chunk. It may differ between layers.
    pub picture_count: u8,
    /// One shown VP9 frame per picture. An empty frame repeats the previous picture. A layer with
    /// fewer than `picture_count` frames is not shown until its next switch point.
    #[serde(borrow)]
    pub frames: Vec<&'a [u8]>,
    /// Consecutive Opus packets that fill the chunk and replace those of lower layers, or none.
    #[serde(borrow)]
    pub audio_packets: Vec<&'a [u8]>,
}

/// What the first frame of a payload predicts from. All but `PreviousChunk` are switch points.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dependency {
    /// The earlier frames of its own layer.
    #[default]
    PreviousChunk,
    /// Nothing: it is a keyframe.
    None,
    /// The first frame of the layer below, which has the same size.
    LowerLayer,
}

impl<'a> LayerPayload<'a> {
    /// Parses a payload, or returns `None` if `bytes` has another format or version.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (_, body) = split_version(bytes).filter(|&(version, _)| version == VERSION)?;
        postcard::from_bytes(body).ok()
    }

    /// Serializes the payload.
    pub fn to_bytes(&self) -> Vec<u8> {
        join_version(VERSION, self)
    }
}

/// Returns a video payload of `version` with the fields of `body`.
pub(crate) fn join_version(version: u8, body: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(body, [MAGIC, &[b'0' + version]].concat())
        .expect("writing to a Vec does not fail")
}

/// Returns the version of a video payload and the bytes after it.
pub(crate) fn split_version(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (digit, body) = bytes.strip_prefix(MAGIC)?.split_first()?;
    digit.is_ascii_digit().then(|| (digit - b'0', body))
}

/// Returns whether `bytes` is a layer of real video, in any version of the format, rather than, for
/// example, a synthetic payload.
pub fn is_video_payload(bytes: &[u8]) -> bool {
    split_version(bytes).is_some()
}

/// Returns [`LayerPayload::ingest_delay_ms`], or `None` if `bytes` has another format or version.
pub fn read_ingest_delay_ms(bytes: &[u8]) -> Option<u16> {
    let delay_ms = crate::h264::LayerPayload::parse(bytes).map(|payload| payload.ingest_delay_ms);
    delay_ms.or_else(|| LayerPayload::parse(bytes).map(|payload| payload.ingest_delay_ms))
}
