//! The job that an origin gives the ingest executable for one HLS segment.
//!
//! The process reads one [`TranscodeJob`] from its standard input, framed as in
//! [`ingest_protocol`](crate::ingest_protocol), writes MPEG-TS to its standard output, and exits.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The only argument of the executable, which refuses an origin of another version.
pub const TRANSCODE_ARGUMENT: &str = concat!("--origin-version=", env!("CARGO_PKG_VERSION"));
/// The RFC 6381 names of the output: H.264 High at level 3.2, and AAC-LC.
pub const CODECS: &str = "avc1.640020,mp4a.40.2";
/// The rate of the stereo AAC track.
pub const AUDIO_KBPS: u32 = 128;

/// The size and the rate of the H.264 track.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VideoFormat {
    /// Columns of pixels.
    pub width: u32,
    /// Rows of pixels.
    pub height: u32,
    /// The rate that fills the decoder's buffer, which holds 1 s.
    pub max_kbps: u32,
}

/// The conversion of a range of chunks to H.264 and AAC. The output depends on nothing else.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TranscodeJob {
    /// The output of a [`WebmMuxer`](crate::WebmMuxer) for consecutive chunks. Those outside `chunks`
    /// prime the audio codecs, so that adjacent segments join without a click.
    #[serde(with = "serde_bytes")]
    pub webm: Vec<u8>,
    /// The chunk at time 0 of `webm`.
    pub webm_start_chunk: u32,
    /// The chunks to convert. Their numbers give the output's timestamps.
    pub chunks: Range<u32>,
    /// The output's video track.
    pub format: VideoFormat,
}
