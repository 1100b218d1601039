//! The codec of each version of the video payload, and a muxer that follows the stream's.

use serde::{Deserialize, Serialize};
use webm_iterable::errors::TagWriterError;

use crate::payload::{self, split_version};
use crate::{Fragment, Mp4Muxer, WebmMuxer, h264};

/// Why a chunk cannot be muxed. The muxer treats that chunk as skipped and remains usable.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum MuxError {
    /// The payloads have another format, as those of a synthetic stream do.
    #[error("the stream carries no video")]
    NotVideo,
    /// The publisher writes an unknown version of the payload format.
    #[error(
        "the stream has video payload version {0}, and this viewer plays version {vp9} and version {h264}; \
         run the same release of Tollbridge as the publisher",
        vp9 = payload::VERSION,
        h264 = h264::VERSION
    )]
    UnsupportedVersion(u8),
    /// The payloads have the given codec, which belongs in another container.
    #[error("the stream has {}", .0.describe_stream())]
    OtherCodec(VideoCodec),
    /// The base layer is truncated, or has a value that is out of range.
    #[error("the chunk holds an invalid video payload")]
    InvalidPayload,
    /// A frame header is truncated or uses a VP9 feature that the encoder never produces.
    #[error("the chunk holds an invalid VP9 frame header")]
    InvalidFrame,
    /// WebM could not be written.
    #[error("cannot write WebM")]
    Container(#[from] TagWriterError),
    /// MP4 could not be written.
    #[error("cannot write MP4")]
    Mp4(#[from] mp4_atom::Error),
}

/// The codec of a stream's layers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VideoCodec {
    /// VP9 with Opus, which viewers play as WebM.
    #[default]
    Vp9,
    /// H.264 with AAC, which viewers play as fragmented MP4. It needs a fifth less rate for the same
    /// picture, and phones and televisions decode it in hardware. It is off because no such device
    /// has played it yet; make it the default once one has, and delete VP9. See journal/h264-layers.md.
    H264,
}

impl VideoCodec {
    /// Returns the codec of `base_payload`.
    pub fn from_payload(base_payload: &[u8]) -> Result<Self, MuxError> {
        match split_version(base_payload).ok_or(MuxError::NotVideo)?.0 {
            payload::VERSION => Ok(Self::Vp9),
            h264::VERSION => Ok(Self::H264),
            version => Err(MuxError::UnsupportedVersion(version)),
        }
    }

    /// Checks that `base_payload` is video of this codec.
    pub fn check_payload(self, base_payload: &[u8]) -> Result<(), MuxError> {
        let codec = Self::from_payload(base_payload)?;
        (codec == self).then_some(()).ok_or(MuxError::OtherCodec(codec))
    }

    fn describe_stream(self) -> &'static str {
        match self {
            Self::Vp9 => "VP9 video; read /live.webm",
            Self::H264 => "H.264 video; read /live.mp4",
        }
    }
}

/// The stream of one client, in the container for the codec of the first chunk with video.
#[derive(Default)]
pub struct StreamMuxer {
    codec: Option<VideoCodec>,
    webm: WebmMuxer,
    mp4: Mp4Muxer,
}

impl StreamMuxer {
    /// Returns the next bytes of the stream, as [`WebmMuxer`] and [`Mp4Muxer`] do.
    pub fn push_chunk(
        &mut self,
        chunk: u32,
        layers: &[impl AsRef<[u8]>],
    ) -> Result<Vec<u8>, MuxError> {
        let codec = VideoCodec::from_payload(layers.first().map_or(&[], AsRef::as_ref))?;
        match self.codec.get_or_insert(codec) {
            VideoCodec::Vp9 => self.webm.push_chunk(chunk, layers),
            VideoCodec::H264 => {
                Ok(self.mp4.push_chunk(chunk, layers)?.map_or_else(Vec::new, Fragment::into_bytes))
            }
        }
    }
}
