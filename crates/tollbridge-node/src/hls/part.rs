//! One second of H.264 layers as fragmented MP4. Two parts are one media segment.

use std::ops::Range;
use std::sync::OnceLock;

use axum::body::Bytes;
use sha2::{Digest, Sha256};
use tollbridge_media::h264::{BLANK_HEIGHT, LayerPayload, build_blank_payload};
use tollbridge_media::{Mp4Muxer, VideoCodec};
use tollbridge_proto::LAYER_COUNT;
use tollbridge_proto::stream::{Layout, join_layer};

use super::window::Chunk;

/// Part `n` starts at chunk `n` times this. It is one keyframe interval by default.
pub(super) const PART_CHUNK_COUNT: u32 = 5;

/// The pictures of one variant stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct PictureFormat {
    pub height: u16,
    /// The pictures in a chunk.
    pub picture_count: u8,
}

impl PictureFormat {
    pub const BLANK: Self = Self { height: BLANK_HEIGHT, picture_count: 5 };
}

pub(super) struct Part {
    pub chunks: Range<u32>,
    /// The file name. Its digest is unknown without the stream.
    pub name: String,
    /// Consecutive chunks from a keyframe to the last of `chunks`. A gap has none.
    input: Vec<Chunk>,
    /// The first pictures of the variant stream of each layer.
    pub formats: [PictureFormat; LAYER_COUNT],
    outputs: [OnceLock<Bytes>; LAYER_COUNT],
}

impl Part {
    /// Returns the part of `chunks`, which is a gap unless `run` holds them in H.264 from a keyframe.
    ///
    /// A part is announced before it exists, so the one before it, `previous`, determines its name.
    pub fn new(chunks: Range<u32>, run: &[Chunk], previous: Option<&Self>) -> Self {
        let find_input = || {
            let is_start = |chunk: &Chunk| {
                chunk[0].get_header().is_keyframe() && chunk[0].get_chunk() <= chunks.start
            };
            let end = run.iter().position(|chunk| chunk[0].get_chunk() + 1 == chunks.end)?;
            let input = &run[run.iter().rposition(is_start)?..=end];
            input.iter().all(|chunk| get_codec(chunk) == Some(VideoCodec::H264)).then_some(input)
        };
        let input = find_input().unwrap_or_default().to_vec();
        let first_chunk = input.iter().find(|chunk| chunk[0].get_chunk() == chunks.start);
        let name = (previous.and_then(Self::get_next_name))
            .or_else(|| Some(format_name(chunks.start, first_chunk?)))
            .unwrap_or_else(|| format!("part{}-gap.m4s", chunks.start / PART_CHUNK_COUNT));
        let formats = first_chunk.map_or([PictureFormat::BLANK; LAYER_COUNT], read_formats);
        Self { chunks, name, input, formats, outputs: Default::default() }
    }

    pub fn is_gap(&self) -> bool {
        self.input.is_empty()
    }

    pub fn is_independent(&self) -> bool {
        self.input.first().is_some_and(|chunk| chunk[0].get_chunk() == self.chunks.start)
    }

    pub fn get_layout(&self) -> Option<Layout> {
        Some(self.input.last()?[0].get_header().layout)
    }

    /// Returns the name of the next part, unless this one is a gap.
    pub fn get_next_name(&self) -> Option<String> {
        Some(format_name(self.chunks.end, self.input.last()?))
    }

    /// Returns the fragments for a player of `layer`. A chunk that lacks it shows the next lower one.
    pub fn get_media(&self, layer: usize) -> Bytes {
        let join_layers = |chunk: &Chunk| {
            let layer_count = (layer + 1).min(count_layers(chunk));
            (chunk[0].get_chunk(), (0..layer_count).map(|layer| join_layer(chunk, layer)).collect())
        };
        let remux_input = || mux_chunks(self.input.iter().map(join_layers), self.chunks.start);
        self.outputs[layer].get_or_init(remux_input).clone()
    }
}

/// Returns black pictures and silence for the time of `chunks`.
pub(super) fn build_blank_media(chunks: Range<u32>) -> Bytes {
    mux_chunks(chunks.clone().map(|chunk| (chunk, vec![build_blank_payload(chunk)])), chunks.start)
}

/// Returns the codec of `chunk`, if it has video. The base layer is one stripe.
pub(super) fn get_codec(chunk: &Chunk) -> Option<VideoCodec> {
    VideoCodec::from_payload(chunk.first()?.get_payload()).ok()
}

/// Muxes each chunk number with its layers, and returns the fragments from `first_chunk` on.
fn mux_chunks(chunks: impl Iterator<Item = (u32, Vec<Vec<u8>>)>, first_chunk: u32) -> Bytes {
    let (mut muxer, mut bytes) = (Mp4Muxer::with_stream_time(), Vec::new());
    for (number, layers) in chunks {
        // The muxer treats a chunk that it refuses as a skip.
        let fragment = muxer.push_chunk(number, &layers).ok().flatten();
        if let Some(fragment) = fragment.filter(|_| number >= first_chunk) {
            bytes.extend(fragment.earlier_media);
            bytes.extend(fragment.media);
        }
    }
    bytes.into_boxed_slice().into()
}

fn count_layers(chunk: &Chunk) -> usize {
    chunk.last().map_or(0, |segment| segment.get_layer() + 1)
}

/// Returns, for each layer, the format of the highest one up to it that has pictures in `chunk`.
fn read_formats(chunk: &Chunk) -> [PictureFormat; LAYER_COUNT] {
    let mut format = PictureFormat::BLANK;
    std::array::from_fn(|layer| {
        if let Some(LayerPayload { height, picture_count: picture_count @ 1.., .. }) =
            LayerPayload::parse(&join_layer(chunk, layer))
        {
            format = PictureFormat { height, picture_count };
        }
        format
    })
}

fn format_name(first_chunk: u32, signed_chunk: &Chunk) -> String {
    // Block 0 has the publisher's signature.
    let digest = Sha256::digest(signed_chunk[0].get_block(0));
    format!("part{}-{}.m4s", first_chunk / PART_CHUNK_COUNT, hex::encode(&digest[..16]))
}
