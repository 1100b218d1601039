//! A Matroska stream with one track, which carries compressed frames to a decoder.

use std::mem;

use webm_iterable::matroska_spec::{Master, MatroskaSpec as Tag, SimpleBlock};

use super::packet::TrackKind;
use crate::webm::start_segment;

const TRACK_NUMBER: u64 = 1;
const WRITE_INVARIANT: &str = "the elements are correctly nested and are written to memory";

/// Returns the bytes before the first cluster. `codec_tags` are further children of the track
/// entry. The decoder takes the picture size and the sample rate from the bitstream.
pub(super) fn build_header(kind: TrackKind, codec_id: &str, codec_tags: Vec<Tag>) -> Vec<u8> {
    let track_type = match kind {
        TrackKind::Video => 1,
        TrackKind::Audio => 2,
    };
    let common_tags = vec![
        Tag::TrackNumber(TRACK_NUMBER),
        Tag::TrackType(track_type),
        Tag::CodecID(codec_id.into()),
    ];
    let track = Tag::TrackEntry(Master::Full([common_tags, codec_tags].concat()));
    mem::take(start_segment("matroska", vec![track]).expect(WRITE_INVARIANT).get_mut())
}

/// Returns a cluster with one frame. `presentation_ms` must not be negative.
pub(super) fn build_cluster(presentation_ms: i64, data: &[u8]) -> Vec<u8> {
    // The demultiplexer skips to a flagged keyframe, and the decoder finds the real ones.
    let block = SimpleBlock::new_uncheked(data, TRACK_NUMBER, 0, false, None, false, true);
    let children = vec![Tag::Timestamp(presentation_ms.max(0) as u64), block.into()];
    // The writer accepts a cluster only within a segment.
    let mut writer = start_segment("matroska", Vec::new()).expect(WRITE_INVARIANT);
    writer.get_mut().clear();
    writer.write(&Tag::Cluster(Master::Full(children))).expect(WRITE_INVARIANT);
    mem::take(writer.get_mut())
}
