//! The messages between the publisher and its ingest process, on that process's standard streams.
//!
//! Times named `arrival_ms` are on the publisher's clock. All other times in a [`Report`] are on the
//! process's own timeline, which starts at 0.

mod selection;

use std::ffi::OsString;
use std::fmt;
use std::io::{self, Read};
use std::num::NonZero;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use selection::{Ranks, Selection, SelectionEvent, StreamContent, TableEntry};

/// The file name of the ingest executable.
pub const PROGRAM_NAME: &str = "tollbridge-ingest";
/// The only argument of the ingest executable, which refuses a publisher of another version.
pub const VERSION_ARGUMENT: &str = concat!("--publisher-version=", env!("CARGO_PKG_VERSION"));
/// Above the largest RTMP message, which has less than 16 MiB.
const MAX_MESSAGE_BYTES: usize = 32 << 20;

/// The left and the right value of one audio sample.
pub type StereoSample = [i16; 2];

/// The kind of a track. Its value indexes arrays that have one entry per track.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrackKind {
    /// Pictures.
    Video,
    /// Sound.
    Audio,
}

impl fmt::Display for TrackKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Video { "video" } else { "audio" })
    }
}

/// The timestamps of a compressed frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamps {
    /// The decode time.
    pub decode_ms: i64,
    /// The presentation time.
    pub presentation_ms: i64,
}

/// What a decoder needs before the first frame. A different value requires a new decoder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackFormat {
    /// The kind of the track.
    pub kind: TrackKind,
    /// libavcodec's name of the codec.
    pub codec_name: String,
    /// The codec's configuration record, or nothing.
    #[serde(with = "serde_bytes")]
    pub configuration: Vec<u8>,
    /// libavcodec options for the properties that the bitstream lacks.
    pub options: Vec<(String, String)>,
}

/// One compressed frame.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Frame {
    /// The format of its track.
    pub format: TrackFormat,
    /// The sender's timestamps, unwrapped.
    pub timestamps: Timestamps,
    /// The bitstream.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

/// What an ingest process reads.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Input {
    /// A generated picture and sound, up to each [`Request::SetReadLimit`].
    TestPattern,
    /// A file, up to each [`Request::SetReadLimit`].
    File {
        /// Its path.
        path: OsString,
        /// The time before which packets are not decoded, or 0.
        start_ms: i64,
        /// Whether an earlier process has sent [`Report::Splice`], so that a seek would miss `start_ms`.
        has_splice: bool,
        /// Its length in bytes when it began to play, or 0. It is truncated if it ends before that.
        initial_length: u64,
    },
    /// [`Request::Bytes`] of a live MPEG transport stream.
    TransportStream,
    /// [`Request::Frame`]s of a live RTMP feed.
    Frames,
}

/// The first message to an ingest process. [`Request`]s follow it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Job {
    /// What to read.
    pub input: Input,
    /// The heights that an output picture may have, ascending.
    pub heights: Vec<u32>,
    /// The only MPEG-TS program to play.
    pub program: Option<u16>,
    /// The only audio track to play, counted from 1 in the order of declaration.
    pub audio_track: Option<NonZero<u8>>,
    /// The last [`Report::Selection`] of an earlier process.
    pub selection: Selection,
    /// Whether rates above 35 frames/s are kept, up to 70, and each field becomes a picture.
    pub is_high_frame_rate: bool,
}

/// A message to the ingest process.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Request {
    /// The next bytes of a transport stream.
    Bytes {
        arrival_ms: i64,
        #[serde(with = "serde_bytes")]
        data: Vec<u8>,
    },
    /// The next frame of either track.
    Frame { arrival_ms: i64, frame: Frame },
    /// Permits decoding up to `time_ms`.
    SetReadLimit { time_ms: i64 },
}

/// A message from the ingest process.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Report {
    /// A packet of a playing track has been demultiplexed. `arrival_ms` is 0 for a file.
    Packet { kind: TrackKind, decode_ms: i64, arrival_ms: i64 },
    /// A progressive 16:9 picture in planar YUV 4:2:0, BT.709 with limited range.
    Picture {
        time_ms: i64,
        height: u32,
        #[serde(with = "serde_bytes")]
        data: Vec<u8>,
    },
    /// Stereo sound at 48 kHz.
    Sound { time_ms: i64, samples: Vec<StereoSample> },
    /// A file has been decoded up to `time_ms`.
    Progress { time_ms: i64 },
    /// `byte_count` more bytes of a file have been read.
    FileRead { byte_count: u64 },
    /// The container has been recognized, or another program plays.
    Container { name: String, program: Option<u16> },
    /// The selection has changed.
    Selection(Selection),
    /// The selected program has left the tables, which list only `declared_programs`.
    ProgramAbsence { program: u16, declared_programs: Vec<u16> },
    /// A track has started or changed its format.
    Track { kind: TrackKind, description: String },
    /// Packets of a playing track were missing or marked as corrupt.
    Loss { packet_count: u64 },
    /// A frame could not be decoded, or only with errors.
    DecodeError { kind: TrackKind, cause: String },
    /// The timestamps of a file have restarted.
    Splice,
    /// The last video packet of the input has been demultiplexed.
    VideoEnd,
    /// A file has ended before its end.
    Truncation { cause: String },
    /// The input cannot be played. The process exits after this message.
    Refusal { cause: String },
}

/// Returns `message` after its length.
pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, vec![0; size_of::<u32>()])
        .expect("every sequence in a message has a known length");
    let length = (bytes.len() - size_of::<u32>()) as u32;
    bytes[..size_of::<u32>()].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// Reads one message. The end of `input` is the error `UnexpectedEof`.
pub fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut prefix = [0; size_of::<u32>()];
    input.read_exact(&mut prefix)?;
    let length = u32::from_le_bytes(prefix) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!("a message has {length} bytes")));
    }
    let mut bytes = vec![0; length];
    input.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_delimited_and_an_oversized_one_is_refused_by_its_length() {
        let report = Report::Picture { time_ms: -5, height: 18, data: vec![7; 864] };
        let bytes = [encode_message(&report), encode_message(&report), vec![0xff; 4]].concat();
        let mut input = bytes.as_slice();
        for _ in 0..2 {
            assert_eq!(read_message::<Report>(&mut input).unwrap(), report);
        }
        assert_eq!(read_message::<Report>(&mut input).unwrap_err().kind(), io::ErrorKind::Other);
        let error = read_message::<Report>(&mut input).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}
