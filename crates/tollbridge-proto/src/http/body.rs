//! The body of a resource with media: for each segment, its chunk, stripe and size, then its bytes.

use super::{ResourceName, SegmentRange};
use crate::stream::{MAX_BLOCK_BYTES, MAX_BLOCK_COUNT, MAX_STRIPE_COUNT, Segment, StreamCrypto};

/// The chunk (4), the stripe (1) and the size (4), little-endian.
const RECORD_HEADER_BYTES: usize = 9;
/// The most segments in a body: all stripes of four chunks.
pub(super) const MAX_SEGMENT_COUNT: usize = 4 * MAX_STRIPE_COUNT;
/// No valid body is larger.
pub const MAX_BODY_BYTES: usize =
    MAX_SEGMENT_COUNT * (RECORD_HEADER_BYTES + MAX_BLOCK_COUNT * MAX_BLOCK_BYTES);

/// Returns the body that holds `segments`.
pub fn encode_segments(segments: &[&Segment]) -> Vec<u8> {
    let get_size = |segment: &&Segment| RECORD_HEADER_BYTES + segment.get_bytes().len();
    let mut body = Vec::with_capacity(segments.iter().map(get_size).sum());
    for segment in segments {
        body.extend(segment.get_chunk().to_le_bytes());
        body.push(segment.get_stripe() as u8);
        body.extend((segment.get_bytes().len() as u32).to_le_bytes());
        body.extend(segment.get_bytes());
    }
    body
}

/// Returns whether `body` holds exactly the segments of `name`. It verifies no signature.
pub fn is_valid_body<S: StreamCrypto>(name: &ResourceName, body: &[u8]) -> bool {
    parse_body::<S>(name, body).is_some()
}

/// Returns the size of `body` on the wire, which in a simulator includes the elided payload.
pub fn count_wire_bytes<S: StreamCrypto>(name: &ResourceName, body: &[u8]) -> usize {
    if S::PAYLOAD_SCALE == 1 || !name.has_media() {
        return body.len();
    }
    let segments = parse_segments::<S>(body).unwrap_or_default();
    let count_elided = |segment: &Segment| segment.get_wire_bytes() - segment.get_bytes().len();
    body.len() + segments.iter().map(count_elided).sum::<usize>()
}

/// Returns the unverified segments of `body`, if they are exactly those of `name`.
pub(super) fn parse_body<S: StreamCrypto>(
    name: &ResourceName,
    body: &[u8],
) -> Option<Vec<Segment>> {
    parse_segments::<S>(body).filter(|segments| match name {
        ResourceName::Segments(range) => matches_range(range, segments),
        ResourceName::Start => segments.iter().all(|segment| segment.get_stripe() == 0),
        ResourceName::State { .. } | ResourceName::Clock { .. } => false,
    })
}

fn parse_segments<S: StreamCrypto>(mut body: &[u8]) -> Option<Vec<Segment>> {
    let mut segments = Vec::new();
    while !body.is_empty() && segments.len() < MAX_SEGMENT_COUNT {
        let (chunk, rest) = body.split_first_chunk()?;
        let (&stripe, rest) = rest.split_first()?;
        let (size, rest) = rest.split_first_chunk()?;
        let (bytes, rest) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
        segments.push(Segment::parse::<S>(
            u32::from_le_bytes(*chunk),
            stripe.into(),
            bytes.into(),
        )?);
        body = rest;
    }
    body.is_empty().then_some(segments)
}

fn matches_range(range: &SegmentRange, segments: &[Segment]) -> bool {
    let groups = || segments.chunk_by(|first, second| first.get_chunk() == second.get_chunk());
    let has_stripes = |group: &[Segment]| {
        let expected = range.part.get_stripes(&group[0].get_header().layout);
        group.iter().map(Segment::get_stripe).eq(expected)
    };
    groups().map(|group| group[0].get_chunk()).eq(range.get_chunks())
        && groups().all(has_stripes)
        && segments.iter().all(|segment| segment.get_header().epoch.number == range.epoch)
}
