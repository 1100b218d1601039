//! The codecs of RTMP, and what libavcodec needs to decode each.

use super::FlvError;
use crate::ingest_protocol::{TrackFormat, TrackKind};
use crate::webm::build_opus_head;

/// `(kind, FourCC, name, libavcodec's name)`.
const CODECS: [(TrackKind, [u8; 4], &str, &str); 11] = [
    (TrackKind::Video, Codec::AVC, "H.264", "h264"),
    (TrackKind::Video, Codec::HEVC, "HEVC", "hevc"),
    (TrackKind::Video, *b"av01", "AV1", "av1"),
    (TrackKind::Video, Codec::VP9, "VP9", "vp9"),
    (TrackKind::Video, Codec::VP8, "VP8", "vp8"),
    (TrackKind::Audio, Codec::AAC, "AAC", "aac"),
    (TrackKind::Audio, Codec::OPUS, "Opus", "opus"),
    (TrackKind::Audio, Codec::MP3, "MP3", "mp3"),
    (TrackKind::Audio, *b"fLaC", "FLAC", "flac"),
    (TrackKind::Audio, *b"ac-3", "AC-3", "ac3"),
    (TrackKind::Audio, *b"ec-3", "E-AC-3", "eac3"),
];
pub(super) const VP6: u8 = 4;
pub(super) const VP6_WITH_ALPHA: u8 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Codec {
    FourCc([u8; 4]),
    /// The id of a video codec of Flash.
    FlashVideo(u8),
    /// The header byte of an audio codec of Flash, which has its id, rate, size and channels.
    FlashAudio(u8),
    UnknownId(u8),
}

impl Codec {
    pub(super) const AVC: [u8; 4] = *b"avc1";
    pub(super) const HEVC: [u8; 4] = *b"hvc1";
    pub(super) const MP3: [u8; 4] = *b".mp3";
    const VP9: [u8; 4] = *b"vp09";
    const VP8: [u8; 4] = *b"vp08";
    const MPEG4: [u8; 4] = *b"mp4v";
    const AAC: [u8; 4] = *b"mp4a";
    const OPUS: [u8; 4] = *b"Opus";

    /// Ids 8, 9 and 12 are not in the specification, but ffmpeg and hardware encoders use them.
    pub(super) fn from_video_id(id: u8) -> Self {
        match id {
            2..=6 | 8 => Self::FlashVideo(id),
            7 => Self::FourCc(Self::AVC),
            9 => Self::FourCc(Self::MPEG4),
            12 => Self::FourCc(Self::HEVC),
            _ => Self::UnknownId(id),
        }
    }

    pub(super) fn from_audio_header(header: u8) -> Self {
        match header >> 4 {
            0 | 1 | 3..=8 | 11 => Self::FlashAudio(header),
            2 | 14 => Self::FourCc(Self::MP3),
            10 => Self::FourCc(Self::AAC),
            id => Self::UnknownId(id),
        }
    }

    /// `configuration` is the track's sequence header, or empty if it has none.
    pub(super) fn build_format(
        self,
        kind: TrackKind,
        configuration: &[u8],
    ) -> Result<TrackFormat, FlvError> {
        let (codec_name, options) = match self {
            Self::FlashVideo(id) => (get_flash_video_name(id), Vec::new()),
            Self::FlashAudio(header) => describe_flash_audio(header),
            Self::UnknownId(id) => return Err(build_refusal(kind, format!("with FLV id {id}"))),
            Self::FourCc(four_cc) => {
                let &(.., codec_name) = (CODECS.iter())
                    .find(|codec| (codec.0, codec.1) == (kind, four_cc))
                    .ok_or_else(|| build_refusal(kind, format!("`{}`", four_cc.escape_ascii())))?;
                (codec_name, list_colour_options(four_cc, configuration))
            }
        };
        let configuration = match (self, configuration) {
            // A stereo decoder also decodes mono packets.
            (Self::FourCc(Self::OPUS), []) => build_opus_head(2, 0),
            (Self::FourCc(Self::VP8 | Self::VP9), _) => Vec::new(),
            _ => configuration.to_vec(),
        };
        let options = options.into_iter().map(|(name, value)| (name.into(), value)).collect();
        Ok(TrackFormat { kind, codec_name: codec_name.into(), configuration, options })
    }
}

fn build_refusal(kind: TrackKind, name: String) -> FlvError {
    let names: Vec<_> = CODECS.iter().filter(|row| row.0 == kind).map(|row| row.2).collect();
    let kind = if kind == TrackKind::Video { "video" } else { "audio" };
    FlvError::UnsupportedCodec { kind, name, supported_names: names.join(", ") }
}

/// Options of libavcodec, as `(name, value)`.
type Options = Vec<(&'static str, String)>;

/// VP8 and VP9 state their primaries and transfer function only in the sequence header.
fn list_colour_options(four_cc: [u8; 4], configuration: &[u8]) -> Options {
    match (four_cc, configuration) {
        // The ranges are the values that ITU-T H.273 assigns.
        (
            Codec::VP8 | Codec::VP9,
            &[.., primaries @ 1..=12, transfer @ 1..=18, matrix @ 0..=14, 0, 0],
        ) => {
            let options =
                [("color_primaries", primaries), ("color_trc", transfer), ("colorspace", matrix)];
            options.map(|(name, value)| (name, value.to_string())).into()
        }
        _ => Vec::new(),
    }
}

fn get_flash_video_name(id: u8) -> &'static str {
    match id {
        2 => "flv1",
        3 => "flashsv",
        VP6 => "vp6f",
        VP6_WITH_ALPHA => "vp6a",
        6 => "flashsv2",
        _ => "h263",
    }
}

/// Returns the codec's name, its sample rate and its channels (FLV 10.1, annex E.4.2.1).
fn describe_flash_audio(header: u8) -> (&'static str, Options) {
    let (rate_hz, is_16_bit, is_stereo) =
        (44_100 >> (3 - (header >> 2 & 3)), header & 2 != 0, header & 1 != 0);
    let (name, rate_hz, is_stereo) = match header >> 4 {
        1 => ("adpcm_swf", rate_hz, is_stereo),
        4 => ("nellymoser", 16_000, false),
        5 => ("nellymoser", 8000, false),
        6 => ("nellymoser", rate_hz, is_stereo),
        7 => ("pcm_alaw", 8000, is_stereo),
        8 => ("pcm_mulaw", 8000, is_stereo),
        11 => ("speex", 16_000, false),
        _ => (if is_16_bit { "pcm_s16le" } else { "pcm_u8" }, rate_hz, is_stereo),
    };
    let layout = if is_stereo { "stereo" } else { "mono" };
    (name, vec![("ar", format!("{rate_hz}")), ("ch_layout", layout.into())])
}
