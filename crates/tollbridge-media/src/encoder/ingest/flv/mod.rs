//! Turns the audio and video messages of RTMP, which are bodies of FLV tags, into packets.

mod codec;
mod tag;

use std::collections::HashMap;
use std::sync::Arc;

use super::packet::{Packet, Timestamps, TrackFormat, TrackKind};
use codec::Codec;
use tag::{Content, TrackData, parse_tag};

const TAG_HEADER_BYTES: u32 = 11;
/// With 256 track ids, this limit bounds the memory of the stored sequence headers.
const MAX_CONFIGURATION_BYTES: usize = 64 << 10;
/// When the selected track has sent nothing for this long, another track replaces it.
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
}

impl FlvDemuxer {
    /// Returns the frame of the selected track, if the tag `body` holds one.
    pub(super) fn read_tag(
        &mut self,
        kind: TrackKind,
        timestamp_ms: u32,
        body: &[u8],
    ) -> Result<Option<Packet>, FlvError> {
        let decode_ms = self.time_ms.map_or(timestamp_ms.into(), |last_ms| {
            last_ms + i64::from(timestamp_ms.wrapping_sub(last_ms as u32).cast_signed())
        });
        self.time_ms = Some(decode_ms);
        let mut tracks = parse_tag(kind, body).ok_or(FlvError::MalformedTag)?;
        tracks.sort_by_key(|track| track.track_id);
        let mut packet = None;
        for track in tracks {
            packet = packet.or(self.track_sets[kind as usize].read_track(kind, decode_ms, track)?);
        }
        Ok(packet)
    }
}

struct Track {
    codec: Codec,
    configuration: Vec<u8>,
    /// Built for the first frame, so that only the codec of a selected track can be refused.
    format: Option<Arc<TrackFormat>>,
}

/// The tracks of one kind. The selected one has the lowest id of those that are being sent.
#[derive(Default)]
struct TrackSet {
    tracks: HashMap<u8, Track>,
    /// The id of the selected track, and the time of its last tag.
    selection: Option<(u8, i64)>,
}

impl TrackSet {
    fn read_track(
        &mut self,
        kind: TrackKind,
        decode_ms: i64,
        TrackData { track_id, codec, content }: TrackData,
    ) -> Result<Option<Packet>, FlvError> {
        let is_selected = self.selection.is_none_or(|(selected_id, last_ms)| {
            track_id <= selected_id || decode_ms.abs_diff(last_ms) > TRACK_TIMEOUT_MS
        });
        if is_selected {
            self.selection = Some((track_id, decode_ms));
        }
        let create_track =
            |bytes: &[u8]| Track { codec, configuration: bytes.into(), format: None };
        match content {
            Content::Configuration(bytes) if bytes.len() > MAX_CONFIGURATION_BYTES => {
                Err(FlvError::MalformedTag)
            }
            Content::Configuration(bytes) => {
                self.tracks.insert(track_id, create_track(bytes));
                Ok(None)
            }
            Content::Frame { offset_ms, data } if is_selected && !data.is_empty() => {
                let track = self.tracks.entry(track_id).or_insert_with(|| create_track(&[]));
                if track.codec != codec {
                    *track = create_track(&[]);
                }
                let format = match &track.format {
                    Some(format) => format,
                    None => {
                        track.format.insert(codec.build_format(kind, &track.configuration)?.into())
                    }
                };
                let presentation_ms = decode_ms + i64::from(offset_ms);
                Ok(Some(Packet {
                    format: Arc::clone(format),
                    timestamps: Some(Timestamps { decode_ms, presentation_ms }),
                    data: data.into(),
                }))
            }
            Content::Frame { .. } | Content::Other => Ok(None),
        }
    }
}

/// Returns the header of a file with one track, and the size of the absent previous tag.
fn build_header(kind: TrackKind) -> Vec<u8> {
    let track_flag = if kind == TrackKind::Video { 1 } else { 4 };
    [&b"FLV\x01"[..], &[track_flag], b"\0\0\0\x09\0\0\0\0"].concat()
}

/// Returns a tag of a file. `time_ms` must not be negative.
pub(super) fn build_tag(kind: TrackKind, time_ms: i64, body: &[u8]) -> Vec<u8> {
    let tag_type = if kind == TrackKind::Video { 9 } else { 8 };
    let length = body.len() as u32;
    [
        &[tag_type][..],
        &length.to_be_bytes()[1..],
        &(time_ms as u32).rotate_left(8).to_be_bytes(),
        &[0; 3],
        body,
        &(TAG_HEADER_BYTES + length).to_be_bytes(),
    ]
    .concat()
}

#[cfg(test)]
mod tests;
