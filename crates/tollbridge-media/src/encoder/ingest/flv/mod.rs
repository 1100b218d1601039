//! Turns the audio and video messages of RTMP, which are bodies of FLV tags, into frames.
//!
//! libavformat reads Enhanced RTMP only from version 6.1 on, and Debian 12 has 5.1.

mod codec;
mod tag;

use std::collections::{BTreeSet, HashMap};
use std::num::NonZero;

use crate::ingest_protocol::{Frame, Timestamps, TrackKind};
use codec::Codec;
use tag::{Content, TrackData, parse_tag};

/// With 256 track ids, this limit bounds the memory of the stored sequence headers.
const MAX_CONFIGURATION_BYTES: usize = 64 << 10;
/// When the selected track has sent nothing for this long, a track that has not been sent together
/// with it replaces it.
const TRACK_TIMEOUT_MS: u64 = 1000;

#[derive(Debug, thiserror::Error)]
pub(super) enum FlvError {
    #[error("the {kind} codec {name} is not supported; use one of {supported_names}")]
    UnsupportedCodec { kind: &'static str, name: String, supported_names: String },
    #[error("an audio or video message is malformed")]
    MalformedTag,
}

/// Selects one video track and one audio track of a publisher.
#[derive(Default)]
pub(super) struct FlvDemuxer {
    /// The last timestamp, unwrapped.
    time_ms: Option<i64>,
    track_sets: [TrackSet; 2],
    /// The id of the only audio track that may play.
    audio_track_id: Option<u8>,
}

impl FlvDemuxer {
    /// `audio_track` counts from 1, and track ids from 0.
    pub(super) fn new(audio_track: Option<NonZero<u8>>) -> Self {
        Self { audio_track_id: audio_track.map(|number| number.get() - 1), ..Self::default() }
    }

    /// Returns the frame of the selected track, if the tag `body` holds one.
    pub(super) fn read_tag(
        &mut self,
        kind: TrackKind,
        timestamp_ms: u32,
        body: &[u8],
    ) -> Result<Option<Frame>, FlvError> {
        let decode_ms = self.time_ms.map_or(timestamp_ms.into(), |last_ms| {
            last_ms + i64::from(timestamp_ms.wrapping_sub(last_ms as u32).cast_signed())
        });
        self.time_ms = Some(decode_ms);
        let mut tracks = parse_tag(kind, body).ok_or(FlvError::MalformedTag)?;
        if let (TrackKind::Audio, Some(track_id)) = (kind, self.audio_track_id) {
            tracks.retain(|track| track.track_id == track_id);
        }
        tracks.sort_by_key(|track| track.track_id);
        let mut frame = None;
        for track in tracks {
            frame = frame.or(self.track_sets[kind as usize].read_track(kind, decode_ms, track)?);
        }
        Ok(frame)
    }
}

struct Track {
    codec: Codec,
    configuration: Vec<u8>,
}

/// The tracks of one kind. The selected one has the lowest id of those that are sent together.
#[derive(Default)]
struct TrackSet {
    tracks: HashMap<u8, Track>,
    /// The id of the selected track, and the time of its last tag.
    selection: Option<(u8, i64)>,
    /// The tracks that have had a frame since the selected track's last one.
    recent_ids: BTreeSet<u8>,
    /// The tracks whose frames have alternated with those of the selected track.
    concurrent_ids: BTreeSet<u8>,
}

impl TrackSet {
    fn read_track(
        &mut self,
        kind: TrackKind,
        decode_ms: i64,
        TrackData { track_id, codec, content }: TrackData,
    ) -> Result<Option<Frame>, FlvError> {
        let is_selected = self.selection.is_none_or(|(selected_id, last_ms)| {
            track_id <= selected_id
                || (decode_ms.abs_diff(last_ms) > TRACK_TIMEOUT_MS
                    && !self.concurrent_ids.contains(&track_id))
        });
        if is_selected {
            self.selection = Some((track_id, decode_ms));
        }
        match content {
            Content::Frame { .. } if is_selected => {
                self.recent_ids.remove(&track_id);
                self.concurrent_ids.append(&mut self.recent_ids);
            }
            Content::Frame { .. } => self.recent_ids.extend([track_id]),
            _ => {}
        }
        let create_track = |bytes: &[u8]| Track { codec, configuration: bytes.into() };
        match content {
            Content::Configuration(bytes) if bytes.len() > MAX_CONFIGURATION_BYTES => {
                Err(FlvError::MalformedTag)
            }
            // It does not replace a valid one. A frame of another codec starts a new track itself.
            Content::Configuration([]) => Ok(None),
            Content::Configuration(bytes) => {
                self.tracks.insert(track_id, create_track(bytes));
                Ok(None)
            }
            Content::Frame { offset_ms, data } if is_selected && !data.is_empty() => {
                let track = self.tracks.entry(track_id).or_insert_with(|| create_track(&[]));
                if track.codec != codec {
                    *track = create_track(&[]);
                }
                // Only the codec of a selected track can be refused.
                let format = codec.build_format(kind, &track.configuration)?;
                let presentation_ms = decode_ms + i64::from(offset_ms);
                let timestamps = Timestamps { decode_ms, presentation_ms };
                Ok(Some(Frame { format, timestamps, data: data.into() }))
            }
            Content::Frame { .. } | Content::Other => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests;
