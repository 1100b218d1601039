//! The content of one layer of one chunk: `TBv`, the digit [`VERSION`], and a [`LayerPayload`] in
//! postcard encoding.

use serde::{Deserialize, Serialize};

use crate::payload::{join_version, split_version};

/// The version of this format.
pub const VERSION: u8 = 3;
/// The number of samples that one AAC frame decodes to.
pub const AUDIO_FRAME_SAMPLE_COUNT: usize = 1024;
/// The coarsest quantizer of H.264.
pub const MAX_QP: u8 = 51;
const MAX_HEIGHT: u16 = 1080;
/// It gives 60 frames/s.
const MAX_PICTURE_COUNT: u8 = 12;

/// One layer of one chunk. Each layer is a video stream of its own.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerPayload<'a> {
    /// The time from the arrival of the chunk's last picture at the publisher to the chunk's
    /// publication time, or 0 if the source is not live.
    pub ingest_delay_ms: u16,
    /// The rows of each picture, which is 16:9. It changes only with a keyframe.
    pub height: u16,
    /// The number of evenly spaced pictures in the chunk. If it is 0, the layer is not shown until
    /// its next keyframe.
    pub picture_count: u8,
    /// The frames in decoding order. A picture without a frame repeats the previous one.
    #[serde(borrow)]
    pub frames: Vec<Frame<'a>>,
    /// The samples from the start of the chunk to the start of the first audio frame.
    pub audio_offset: i16,
    /// Consecutive raw frames of AAC-LC in stereo, which replace those of lower layers, or none.
    #[serde(borrow)]
    pub audio_frames: Vec<&'a [u8]>,
}

/// One picture as a single slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame<'a> {
    /// What it predicts from.
    pub kind: FrameKind,
    /// The position of its picture in the chunk.
    pub picture_index: u8,
    /// The quantizer of the slice.
    pub qp: u8,
    /// The CABAC slice data with its trailing bits, and without emulation prevention.
    pub data: &'a [u8],
}

impl Frame<'_> {
    /// Returns whether both frames decode to the same picture from the same references. The last bit
    /// of the data is the stop bit or padding, and x264 varies it.
    pub fn is_equivalent(&self, other: &Frame) -> bool {
        let [data, other_data] = [self.data, other.data]
            .map(|data| data.split_last().map(|(last, others)| (last | 1, others)));
        (self.kind, self.qp, data) == (other.kind, other.qp, other_data)
    }
}

/// What a frame predicts from. Keyframes and P frames are the *anchors* of a layer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameKind {
    /// Nothing. It is the first picture of its chunk.
    Keyframe,
    /// The previous anchor.
    P,
    /// The anchors before and after it. It is the first frame after the later one.
    ReferenceB,
    /// The nearest anchor or `ReferenceB` frame on each side. No frame predicts from it.
    B,
}

impl FrameKind {
    /// Returns whether the frames of later chunks depend on this one.
    pub fn is_anchor(self) -> bool {
        matches!(self, Self::Keyframe | Self::P)
    }
}

impl<'a> LayerPayload<'a> {
    /// Parses a payload, or returns `None` if `bytes` has another format or version, or a value
    /// that is out of range.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (_, body) = split_version(bytes).filter(|&(version, _)| version == VERSION)?;
        postcard::from_bytes(body).ok().filter(Self::is_valid)
    }

    /// Serializes the payload.
    pub fn to_bytes(&self) -> Vec<u8> {
        join_version(VERSION, self)
    }

    /// Returns whether a decoder can start with this payload.
    pub fn has_keyframe(&self) -> bool {
        self.frames.first().is_some_and(|frame| frame.kind == FrameKind::Keyframe)
    }

    fn is_valid(&self) -> bool {
        let is_frame_valid = |(position, frame): (usize, &Frame)| {
            let is_duplicate = |earlier: &Frame| earlier.picture_index == frame.picture_index;
            frame.qp <= MAX_QP
                && frame.picture_index < self.picture_count
                && !self.frames[..position].iter().any(is_duplicate)
                && (frame.kind != FrameKind::Keyframe || (position, frame.picture_index) == (0, 0))
        };
        is_valid_height(self.height)
            && self.picture_count <= MAX_PICTURE_COUNT
            && self.frames.iter().enumerate().all(is_frame_valid)
    }
}

/// Returns whether a layer can have `height` rows. A multiple of 18 gives an even width.
pub fn is_valid_height(height: u16) -> bool {
    (1..=MAX_HEIGHT).contains(&height) && height.is_multiple_of(18)
}
