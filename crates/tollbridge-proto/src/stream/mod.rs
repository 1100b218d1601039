//! Chunks, layers, stripes and their signatures.
//!
//! The publisher turns a chunk into one [`Segment`] per stripe with [`sign_chunk`]. Segments travel
//! as blocks of one datagram, which a [`SegmentStore`] assembles and verifies. [`Playout`] reads
//! the store and reports each chunk when it is due. `docs/stream-format.md` specifies the bytes.

mod assembly;
mod crypto;
mod epoch;
mod header;
mod layout;
mod merkle;
mod playout;
mod segment;
mod signing;
mod store;
mod synthetic;

pub use assembly::{Block, MissingBlocks};
pub use crypto::{
    DIGEST_BYTES, Digest, HashDomain, SIGNATURE_BYTES, Signature, SigningKey, StreamCrypto,
    VerifyingKey,
};
pub use epoch::{Epoch, EpochTag, Timeline};
pub use header::{ALL_SWITCH_POINTS, ChunkHeader, get_chunk_at, get_chunk_time};
pub use layout::{Layout, LayoutError, MAX_STRIPE_COUNT, StripeMask};
pub use playout::Playout;
pub use segment::{
    BlockMask, MAX_BLOCK_BYTES, MAX_BLOCK_COUNT, Segment, TREE_PATH_BYTES, count_elided_bytes,
    iter_layer_parts, join_layer,
};
pub use signing::{ChunkError, get_max_layer_bytes, sign_chunk};
pub use store::{InsertOutcome, MAX_WINDOW_CHUNK_COUNT, SegmentStore};
pub use synthetic::{SizeFactors, SyntheticSource};
