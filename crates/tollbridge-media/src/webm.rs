//! The WebM elements of a live stream with one VP9 track and one Opus track.

use webm_iterable::errors::TagWriterError;
use webm_iterable::matroska_spec::{Master, MatroskaSpec as Tag, SimpleBlock};
use webm_iterable::{WebmWriter, WriteOptions};

use crate::payload::AUDIO_SAMPLE_RATE;
use crate::vp9::FrameSize;

/// The lookahead of the Opus encoder, in samples.
const OPUS_PRE_SKIP: u16 = 120;
/// The value of BT.709 in the matrix, transfer and primaries tables of ITU-T H.273.
const BT709: u64 = 1;
const LIMITED_RANGE: u64 = 1;

/// A track. The discriminant is its number, its UID and its Matroska track type.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Track {
    Video = 1,
    Audio = 2,
}

/// One picture or one audio packet.
pub(crate) struct Block {
    pub(crate) track: Track,
    pub(crate) offset_ms: u8,
    pub(crate) is_keyframe: bool,
    pub(crate) data: Vec<u8>,
}

/// Writes one segment of unknown size, a cluster at a time.
pub(crate) struct SegmentWriter(WebmWriter<Vec<u8>>);

impl SegmentWriter {
    /// Starts a stream. Its header is returned with the first cluster.
    pub(crate) fn new(size: FrameSize) -> Result<Self, TagWriterError> {
        start_segment("webm", vec![build_video_track(size), build_audio_track()]).map(Self)
    }

    /// Returns the bytes of a cluster that holds `blocks` and starts at `start_ms`.
    pub(crate) fn write_cluster(
        &mut self,
        start_ms: u64,
        mut blocks: Vec<Block>,
    ) -> Result<Vec<u8>, TagWriterError> {
        blocks.sort_by_key(|block| (block.offset_ms, block.track));
        let mut children = vec![Tag::Timestamp(start_ms)];
        children.extend(blocks.iter().map(|block| {
            let Block { track, offset_ms, is_keyframe, ref data } = *block;
            let offset = offset_ms.into();
            SimpleBlock::new_uncheked(data, track as u64, offset, false, None, false, is_keyframe)
                .into()
        }));
        self.0.write(&Tag::Cluster(Master::Full(children)))?;
        Ok(std::mem::take(self.0.get_mut()))
    }
}

/// Returns a writer that has written the header of a segment of unknown size. Its timestamps
/// are in milliseconds.
pub(crate) fn start_segment(
    document_type: &str,
    tracks: Vec<Tag>,
) -> Result<WebmWriter<Vec<u8>>, TagWriterError> {
    let mut writer = WebmWriter::new(Vec::new());
    writer.write(&Tag::Ebml(Master::Full(vec![
        Tag::DocType(document_type.into()),
        Tag::DocTypeVersion(4),
        Tag::DocTypeReadVersion(2),
    ])))?;
    writer
        .write_advanced(&Tag::Segment(Master::Start), WriteOptions::is_unknown_sized_element())?;
    writer.write(&Tag::Info(Master::Full(vec![
        Tag::TimestampScale(1_000_000),
        Tag::MuxingApp("tollbridge".into()),
        Tag::WritingApp("tollbridge".into()),
    ])))?;
    writer.write(&Tag::Tracks(Master::Full(tracks)))?;
    Ok(writer)
}

fn build_track(track: Track, codec_id: &str, codec_tags: Vec<Tag>) -> Tag {
    let common_tags = vec![
        Tag::TrackNumber(track as u64),
        Tag::TrackUID(track as u64),
        Tag::TrackType(track as u64),
        Tag::FlagLacing(0),
        Tag::CodecID(codec_id.into()),
    ];
    Tag::TrackEntry(Master::Full([common_tags, codec_tags].concat()))
}

fn build_video_track(size: FrameSize) -> Tag {
    let video = Tag::Video(Master::Full(vec![
        Tag::PixelWidth(size.width.into()),
        Tag::PixelHeight(size.height.into()),
        Tag::Colour(Master::Full(vec![
            Tag::MatrixCoefficients(BT709),
            Tag::Range(LIMITED_RANGE),
            Tag::TransferCharacteristics(BT709),
            Tag::Primaries(BT709),
        ])),
    ]));
    build_track(Track::Video, "V_VP9", vec![video])
}

/// RFC 7845, section 5.1: version 1, no gain, channel mapping family 0.
pub(crate) fn build_opus_head(channel_count: u8, pre_skip: u16) -> Vec<u8> {
    let fields = [
        b"OpusHead\x01".as_slice(),
        &[channel_count],
        &pre_skip.to_le_bytes(),
        &AUDIO_SAMPLE_RATE.to_le_bytes(),
        &[0, 0, 0],
    ];
    fields.concat()
}

fn build_audio_track() -> Tag {
    let codec_tags = vec![
        Tag::CodecPrivate(build_opus_head(2, OPUS_PRE_SKIP)),
        Tag::CodecDelay(u64::from(OPUS_PRE_SKIP) * 1_000_000_000 / u64::from(AUDIO_SAMPLE_RATE)),
        Tag::SeekPreRoll(80_000_000),
        Tag::Audio(Master::Full(vec![
            Tag::SamplingFrequency(AUDIO_SAMPLE_RATE.into()),
            Tag::Channels(2),
        ])),
    ];
    build_track(Track::Audio, "A_OPUS", codec_tags)
}
