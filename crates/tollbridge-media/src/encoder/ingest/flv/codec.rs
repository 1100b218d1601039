//! The codecs of RTMP, and the container in which a decoder receives each.
//!
//! ffmpeg 5.1 cannot read Enhanced RTMP's tags, so their frames move to Matroska. The codecs of
//! Flash have no Matroska id, and stay in FLV.

use webm_iterable::matroska_spec::{Master, MatroskaSpec as Tag};

use super::super::matroska;
use super::super::packet::{Container, TrackFormat, TrackKind};
use super::FlvError;
use crate::webm::build_opus_head;

/// `(kind, FourCC, name, Matroska codec id)`.
const CODECS: [(TrackKind, [u8; 4], &str, &str); 11] = [
    (TrackKind::Video, Codec::AVC, "H.264", "V_MPEG4/ISO/AVC"),
    (TrackKind::Video, Codec::HEVC, "HEVC", "V_MPEGH/ISO/HEVC"),
    (TrackKind::Video, *b"av01", "AV1", "V_AV1"),
    (TrackKind::Video, Codec::VP9, "VP9", "V_VP9"),
    (TrackKind::Video, Codec::VP8, "VP8", "V_VP8"),
    (TrackKind::Audio, Codec::AAC, "AAC", "A_AAC"),
    (TrackKind::Audio, Codec::OPUS, "Opus", "A_OPUS"),
    (TrackKind::Audio, Codec::MP3, "MP3", "A_MPEG/L3"),
    (TrackKind::Audio, Codec::FLAC, "FLAC", "A_FLAC"),
    (TrackKind::Audio, *b"ac-3", "AC-3", "A_AC3"),
    (TrackKind::Audio, *b"ec-3", "E-AC-3", "A_EAC3"),
];
const FLAC_STREAM_INFO_BYTES: u8 = 34;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Codec {
    FourCc([u8; 4]),
    /// The id of a Flash codec.
    Legacy(u8),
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
    const FLAC: [u8; 4] = *b"fLaC";

    /// Ids 8, 9 and 12 are not in the specification, but ffmpeg and hardware encoders use them.
    pub(super) fn from_video_id(id: u8) -> Self {
        match id {
            2..=6 | 8 => Self::Legacy(id),
            7 => Self::FourCc(Self::AVC),
            9 => Self::FourCc(Self::MPEG4),
            12 => Self::FourCc(Self::HEVC),
            _ => Self::UnknownId(id),
        }
    }

    pub(super) fn from_audio_id(id: u8) -> Self {
        match id {
            0 | 1 | 3..=8 | 11 => Self::Legacy(id),
            2 | 14 => Self::FourCc(Self::MP3),
            10 => Self::FourCc(Self::AAC),
            _ => Self::UnknownId(id),
        }
    }

    /// `configuration` is the track's sequence header, or empty if it has none.
    pub(super) fn build_format(
        self,
        kind: TrackKind,
        configuration: &[u8],
    ) -> Result<TrackFormat, FlvError> {
        let (container, header) = match self {
            Self::Legacy(_) => (Container::Flv, super::build_header(kind)),
            Self::UnknownId(id) => return Err(build_refusal(kind, format!("with FLV id {id}"))),
            Self::FourCc(four_cc) => {
                let (.., codec_id) = (CODECS.iter())
                    .find(|codec| (codec.0, codec.1) == (kind, four_cc))
                    .ok_or_else(|| build_refusal(kind, format!("`{}`", four_cc.escape_ascii())))?;
                let tags = build_codec_tags(four_cc, configuration);
                (Container::Matroska, matroska::build_header(kind, codec_id, tags))
            }
        };
        Ok(TrackFormat { kind, container, header })
    }
}

fn build_refusal(kind: TrackKind, name: String) -> FlvError {
    let names: Vec<_> = CODECS.iter().filter(|row| row.0 == kind).map(|row| row.2).collect();
    let kind = if kind == TrackKind::Video { "video" } else { "audio" };
    FlvError::UnsupportedCodec { kind, name, supported_names: names.join(", ") }
}

/// Converts a sequence header to the elements that Matroska defines for the codec.
fn build_codec_tags(four_cc: [u8; 4], configuration: &[u8]) -> Vec<Tag> {
    let codec_private = match (four_cc, configuration) {
        // These bitstreams do not state their primaries and transfer function.
        (Codec::VP8 | Codec::VP9, &[.., primaries, transfer, matrix, 0, 0]) => {
            let colour = Tag::Colour(Master::Full(vec![
                Tag::Primaries(primaries.into()),
                Tag::TransferCharacteristics(transfer.into()),
                Tag::MatrixCoefficients(matrix.into()),
            ]));
            return vec![Tag::Video(Master::Full(vec![colour]))];
        }
        // A stereo decoder also decodes mono packets.
        (Codec::OPUS, []) => build_opus_head(2, 0),
        (Codec::VP8 | Codec::VP9, _) | (_, []) => return Vec::new(),
        // ffmpeg sends STREAMINFO without the signature and the block header.
        (Codec::FLAC, _) if configuration.len() == FLAC_STREAM_INFO_BYTES.into() => {
            [&Codec::FLAC, &[0x80, 0, 0, FLAC_STREAM_INFO_BYTES], configuration].concat()
        }
        _ => configuration.to_vec(),
    };
    vec![Tag::CodecPrivate(codec_private)]
}
