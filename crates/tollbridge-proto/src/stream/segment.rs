//! One stripe's share of one chunk, and its division into blocks.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use super::header::HEADER_BYTES;
use super::{
    Block, ChunkHeader, Digest, Layout, MAX_STRIPE_COUNT, SIGNATURE_BYTES, Signature, StreamCrypto,
    merkle,
};

/// Largest size of a block on the wire. With its headers it fits the largest datagram.
pub const MAX_BLOCK_BYTES: usize = 1_056;
/// Bytes that block 0 leaves free in its datagram, for the stripe's path from the origin.
pub const TREE_PATH_BYTES: usize = 14;
/// Largest number of blocks in a segment.
pub const MAX_BLOCK_COUNT: usize = BlockMask::BITS as usize;

/// Size of the header and the signature, which all segments of a chunk share.
const SHARED_PREFIX_BYTES: usize = HEADER_BYTES + SIGNATURE_BYTES;
const MAX_MANIFEST_BYTES: usize = SHARED_PREFIX_BYTES + merkle::get_path_bytes(MAX_STRIPE_COUNT);

/// A set of blocks of one segment: bit `i` stands for block `i`.
pub type BlockMask = u64;

/// One stripe's verified share of one chunk.
#[derive(Clone, PartialEq, Eq)]
pub struct Segment {
    /// The manifest (header, signature and Merkle path), then the payload.
    bytes: Box<[u8]>,
    sizes: BlockSizes,
    stripe: u8,
    header: ChunkHeader,
}

/// The stored sizes of the parts of a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct BlockSizes {
    manifest: u16,
    /// A full block 0, with the manifest.
    first_block: u16,
    /// Any other full block.
    block: u16,
    payload_scale: u16,
}

impl BlockSizes {
    pub fn new<S: StreamCrypto>(layout: &Layout) -> Self {
        let manifest = SHARED_PREFIX_BYTES + merkle::get_path_bytes(layout.get_stripe_count());
        Self {
            manifest: manifest as u16,
            first_block: get_first_block_bytes::<S>(manifest) as u16,
            block: get_block_bytes::<S>() as u16,
            payload_scale: S::PAYLOAD_SCALE as u16,
        }
    }

    /// Returns the stored size of the largest payload of a segment.
    pub fn get_max_payload_bytes(self) -> usize {
        self.get_block_start(MAX_BLOCK_COUNT) - usize::from(self.manifest)
    }

    fn get_block_start(self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |full_count| {
            usize::from(self.first_block) + full_count * usize::from(self.block)
        })
    }
}

/// Returns the stored size of a full block other than block 0.
pub(super) const fn get_block_bytes<S: StreamCrypto>() -> usize {
    MAX_BLOCK_BYTES / S::PAYLOAD_SCALE
}

/// Returns the largest stored size of block 0 under any layout.
pub(super) const fn get_max_first_block_bytes<S: StreamCrypto>() -> usize {
    get_first_block_bytes::<S>(MAX_MANIFEST_BYTES)
}

const fn get_first_block_bytes<S: StreamCrypto>(manifest_bytes: usize) -> usize {
    manifest_bytes + (MAX_BLOCK_BYTES - TREE_PATH_BYTES - manifest_bytes) / S::PAYLOAD_SCALE
}

/// Returns the mask of blocks `0..block_count`, for a `block_count` from 1 to 64.
pub(super) fn get_full_mask(block_count: usize) -> BlockMask {
    BlockMask::MAX >> (MAX_BLOCK_COUNT - block_count)
}

impl Segment {
    /// Parses a manifest and a payload. The caller must verify the result before it publishes it.
    pub(crate) fn parse<S: StreamCrypto>(
        chunk: u32,
        stripe: usize,
        bytes: Box<[u8]>,
    ) -> Option<Self> {
        let header = ChunkHeader::decode(chunk, &bytes)?;
        let sizes = BlockSizes::new::<S>(&header.layout);
        let payload_bytes = bytes.len().checked_sub(sizes.manifest.into())?;
        (stripe < header.layout.get_stripe_count()
            && payload_bytes <= sizes.get_max_payload_bytes())
        .then_some(Self { bytes, sizes, stripe: stripe as u8, header })
    }

    /// Returns the chunk number.
    pub fn get_chunk(&self) -> u32 {
        self.header.chunk
    }

    /// Returns the stripe index.
    pub fn get_stripe(&self) -> usize {
        self.stripe.into()
    }

    /// Returns the layer of the stripe under this chunk's layout.
    pub fn get_layer(&self) -> usize {
        self.header.layout.get_layer(self.get_stripe())
    }

    /// Returns the signed header of the chunk.
    pub fn get_header(&self) -> &ChunkHeader {
        &self.header
    }

    /// Returns the manifest and the stored payload.
    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the stored payload, without the manifest.
    pub fn get_payload(&self) -> &[u8] {
        &self.bytes[self.sizes.manifest.into()..]
    }

    /// Returns the size of all blocks on the wire: the manifest and the scaled payload.
    pub fn get_wire_bytes(&self) -> usize {
        usize::from(self.sizes.manifest)
            + self.get_payload().len() * usize::from(self.sizes.payload_scale)
    }

    /// Returns the number of blocks, from 1 to [`MAX_BLOCK_COUNT`].
    pub fn get_block_count(&self) -> usize {
        let remaining_bytes = self.bytes.len().saturating_sub(self.sizes.first_block.into());
        1 + remaining_bytes.div_ceil(self.sizes.block.into())
    }

    /// Returns the stored bytes of block `index`, which must be below the block count.
    pub fn get_block(&self, index: usize) -> &[u8] {
        &self.bytes[self.get_block_range(index)]
    }

    /// Returns the bytes that block `index` occupies on the wire beyond its stored bytes.
    pub fn get_elided_bytes(&self, index: usize) -> usize {
        let range = self.get_block_range(index);
        let payload_bytes = range.end - range.start.max(self.sizes.manifest.into());
        payload_bytes * usize::from(self.sizes.payload_scale - 1)
    }

    /// Returns every block with its position, in order.
    pub fn iterate_blocks(&self) -> impl Iterator<Item = Block<'_>> {
        let block_count = self.get_block_count();
        (0..block_count).map(move |index| Block {
            chunk: self.get_chunk(),
            stripe: self.get_stripe(),
            index,
            block_count,
            bytes: self.get_block(index),
        })
    }

    /// Returns the blocks that answer a request for `requested`.
    ///
    /// A request that names a block beyond the last gets all blocks: the requester either holds
    /// nothing, or has taken a false block count from another peer.
    pub fn select_blocks(&self, requested: BlockMask) -> BlockMask {
        let full_mask = get_full_mask(self.get_block_count());
        if requested & !full_mask == 0 { requested } else { full_mask }
    }

    /// Returns the encoded header and the signature.
    pub(super) fn get_shared_prefix(&self) -> &[u8] {
        &self.bytes[..SHARED_PREFIX_BYTES]
    }

    pub(super) fn get_signature(&self) -> &Signature {
        self.get_shared_prefix().last_chunk().expect("the prefix ends with the signature")
    }

    /// Returns the root that the payload and the Merkle path lead to.
    pub(super) fn compute_root<S: StreamCrypto>(&self) -> Digest {
        let leaf = merkle::hash_leaf::<S>(&self.header, self.get_stripe(), self.get_payload());
        let path = &self.bytes[SHARED_PREFIX_BYTES..self.sizes.manifest.into()];
        merkle::fold_path::<S>(leaf, self.get_stripe(), path)
    }

    fn get_block_range(&self, index: usize) -> Range<usize> {
        let end = self.sizes.get_block_start(index + 1).min(self.bytes.len());
        self.sizes.get_block_start(index)..end
    }
}

impl fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Segment")
            .field("header", &self.header)
            .field("stripe", &self.stripe)
            .field("payload_bytes", &self.get_payload().len())
            .finish_non_exhaustive()
    }
}

/// Returns the bytes that a received block occupied on the wire beyond its stored `bytes`.
pub fn count_elided_bytes<S: StreamCrypto>(index: usize, bytes: &[u8]) -> usize {
    if S::PAYLOAD_SCALE == 1 {
        return 0;
    }
    let manifest_bytes = match index {
        0 => ChunkHeader::decode(0, bytes).map_or(MAX_MANIFEST_BYTES, |header| {
            BlockSizes::new::<S>(&header.layout).manifest.into()
        }),
        _ => 0,
    };
    bytes.len().saturating_sub(manifest_bytes) * (S::PAYLOAD_SCALE - 1)
}

/// Returns the payload of `layer`. `segments` belong to one chunk, are in stripe order, and
/// include all stripes of `layer`, as in a [`PlayedChunk`](crate::PlayedChunk).
pub fn join_layer(segments: &[Arc<Segment>], layer: usize) -> Vec<u8> {
    iter_layer_parts(segments, layer).collect::<Vec<_>>().concat()
}

/// Returns the parts that [`join_layer`] concatenates, without a copy.
pub fn iter_layer_parts(segments: &[Arc<Segment>], layer: usize) -> impl Iterator<Item = &[u8]> {
    let in_layer = segments.iter().filter(move |segment| segment.get_layer() == layer);
    in_layer.map(|segment| segment.get_payload())
}
