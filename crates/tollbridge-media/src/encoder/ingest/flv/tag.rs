//! The headers of audio and video tags (FLV 10.1, annex E.4, and Enhanced RTMP v2).

use super::codec::{Codec, VP6, VP6_WITH_ALPHA};
use crate::ingest_protocol::TrackKind;

/// The high four bits of an audio tag with an enhanced header.
const ENHANCED_SOUND_FORMAT: u8 = 9;
const COMMAND_FRAME: u8 = 5;

/// The packet types. Legacy headers have the first two.
const SEQUENCE_START: u8 = 0;
const CODED_FRAMES: u8 = 1;
const CODED_FRAMES_WITHOUT_OFFSET: u8 = 3;
const AUDIO_MULTITRACK: u8 = 5;
const VIDEO_MULTITRACK: u8 = 6;
const MODIFIER_EXTENSION: u8 = 7;

/// The layouts of a multitrack tag.
const ONE_TRACK: u8 = 0;
const MANY_TRACKS: u8 = 1;
const MANY_TRACKS_MANY_CODECS: u8 = 2;

/// The part of a tag that belongs to one track.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct TrackData<'a> {
    pub(super) track_id: u8,
    pub(super) codec: Codec,
    pub(super) content: Content<'a>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Content<'a> {
    Configuration(&'a [u8]),
    Frame {
        /// The presentation time minus the decode time.
        offset_ms: i32,
        data: &'a [u8],
    },
    /// Metadata or the end of a sequence, which a decoder does not need.
    Other,
}

/// Returns `None` if `body` is truncated or has an unknown layout.
pub(super) fn parse_tag(kind: TrackKind, body: &[u8]) -> Option<Vec<TrackData<'_>>> {
    // An empty audio tag announces silence.
    let Some((&first_byte, mut input)) = body.split_first() else { return Some(Vec::new()) };
    let (high_bits, low_bits) = split_byte(first_byte);
    let codec = match kind {
        TrackKind::Video if high_bits & 7 == COMMAND_FRAME => return Some(Vec::new()),
        TrackKind::Video if high_bits < 8 => Codec::from_video_id(low_bits),
        TrackKind::Audio if high_bits != ENHANCED_SOUND_FORMAT => {
            Codec::from_audio_header(first_byte)
        }
        _ => return parse_enhanced_tag(kind, low_bits, input),
    };
    let content = match codec {
        Codec::FlashVideo(VP6 | VP6_WITH_ALPHA) => {
            let track = |content| TrackData { track_id: 0, codec, content };
            let (cropping, data) = input.split_at_checked(1)?;
            return Some(vec![
                track(Content::Configuration(cropping)),
                track(Content::Frame { offset_ms: 0, data }),
            ]);
        }
        Codec::FlashVideo(_)
        | Codec::FlashAudio(_)
        | Codec::UnknownId(_)
        | Codec::FourCc(Codec::MP3) => Content::Frame { offset_ms: 0, data: input },
        Codec::FourCc(_) => {
            let packet_type = *input.split_off_first()?;
            let offset_ms = if kind == TrackKind::Video { read_offset(&mut input)? } else { 0 };
            match packet_type {
                SEQUENCE_START => Content::Configuration(input),
                CODED_FRAMES => Content::Frame { offset_ms, data: input },
                _ => Content::Other,
            }
        }
    };
    Some(vec![TrackData { track_id: 0, codec, content }])
}

fn parse_enhanced_tag(
    kind: TrackKind,
    mut packet_type: u8,
    mut input: &[u8],
) -> Option<Vec<TrackData<'_>>> {
    // The only defined modifier adds less than a millisecond to the timestamp.
    while packet_type == MODIFIER_EXTENSION {
        let last_index = match read_bytes(&mut input)? {
            [u8::MAX] => u16::from_be_bytes(read_bytes(&mut input)?),
            [last_index] => last_index.into(),
        };
        input.split_off(..=usize::from(last_index))?;
        packet_type = split_byte(*input.split_off_first()?).1;
    }
    let multitrack_type =
        if kind == TrackKind::Video { VIDEO_MULTITRACK } else { AUDIO_MULTITRACK };
    if packet_type != multitrack_type {
        let four_cc = read_bytes(&mut input)?;
        return Some(vec![parse_track(0, four_cc, packet_type, input)?]);
    }

    let (layout, packet_type) = split_byte(*input.split_off_first()?);
    let shared_four_cc = match layout {
        ONE_TRACK | MANY_TRACKS => Some(read_bytes(&mut input)?),
        MANY_TRACKS_MANY_CODECS => None,
        _ => return None,
    };
    let mut tracks = Vec::new();
    while !input.is_empty() && tracks.len() <= usize::from(u8::MAX) {
        let four_cc = shared_four_cc.or_else(|| read_bytes(&mut input))?;
        let track_id = *input.split_off_first()?;
        let length = if layout == ONE_TRACK {
            input.len()
        } else {
            let [high, middle, low] = read_bytes(&mut input)?;
            u32::from_be_bytes([0, high, middle, low]) as usize
        };
        tracks.push(parse_track(track_id, four_cc, packet_type, input.split_off(..length)?)?);
    }
    input.is_empty().then_some(tracks)
}

fn parse_track(
    track_id: u8,
    four_cc: [u8; 4],
    packet_type: u8,
    mut data: &[u8],
) -> Option<TrackData<'_>> {
    let content = match packet_type {
        SEQUENCE_START => Content::Configuration(data),
        CODED_FRAMES if matches!(four_cc, Codec::AVC | Codec::HEVC) => {
            Content::Frame { offset_ms: read_offset(&mut data)?, data }
        }
        CODED_FRAMES | CODED_FRAMES_WITHOUT_OFFSET => Content::Frame { offset_ms: 0, data },
        _ => Content::Other,
    };
    Some(TrackData { track_id, codec: Codec::FourCc(four_cc), content })
}

fn split_byte(byte: u8) -> (u8, u8) {
    (byte >> 4, byte & 0xf)
}

fn read_bytes<const COUNT: usize>(input: &mut &[u8]) -> Option<[u8; COUNT]> {
    input.split_off(..COUNT)?.try_into().ok()
}

/// Reads a signed 24-bit composition time offset.
fn read_offset(input: &mut &[u8]) -> Option<i32> {
    let [high, middle, low] = read_bytes(input)?;
    Some(i32::from_be_bytes([high, middle, low, 0]) >> 8)
}
