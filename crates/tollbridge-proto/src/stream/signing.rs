//! Division of a chunk into signed segments.

use std::sync::Arc;

use super::header::MAX_PUBLICATION_TIME;
use super::merkle::{self, MerkleTree};
use super::segment::BlockSizes;
use super::{ALL_SWITCH_POINTS, ChunkHeader, Layout, Segment, SigningKey, StreamCrypto};
use crate::LAYER_COUNT;

/// Why a chunk cannot be signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ChunkError {
    /// A payload exceeds [`get_max_layer_bytes`].
    #[error("layer {layer} has {payload_bytes} bytes; the limit is {max_bytes}")]
    PayloadTooLarge {
        /// The layer index.
        layer: usize,
        /// The size of its payload.
        payload_bytes: usize,
        /// The largest size that its segments hold.
        max_bytes: usize,
    },
    /// The switch-point mask names a layer that does not exist.
    #[error("switch_mask {0:#04x} has a bit above layer 4")]
    SwitchMask(u8),
    /// The publication time does not fit the header.
    #[error("publication_time {0} ms does not fit 40 bits")]
    PublicationTime(u64),
}

/// Returns the stored size of the largest payload of `layer`: about 67 kB for each of its stripes.
pub fn get_max_layer_bytes<S: StreamCrypto>(layout: &Layout, layer: usize) -> usize {
    BlockSizes::new::<S>(layout).get_max_payload_bytes() * layout.get_stripes(layer).len()
}

/// Divides each layer's payload evenly among its stripes, and signs them with one signature.
///
/// Returns one segment per stripe, in stripe order. Any payload may be empty. The caller must
/// never sign two contents under one chunk number and epoch.
pub fn sign_chunk<S: StreamCrypto>(
    signing_key: &SigningKey,
    header: &ChunkHeader,
    payloads: &[impl AsRef<[u8]>; LAYER_COUNT],
) -> Result<Vec<Arc<Segment>>, ChunkError> {
    if header.switch_mask > ALL_SWITCH_POINTS {
        return Err(ChunkError::SwitchMask(header.switch_mask));
    }
    if header.publication_time > MAX_PUBLICATION_TIME {
        return Err(ChunkError::PublicationTime(header.publication_time.as_millis()));
    }
    let mut shares = Vec::with_capacity(header.layout.get_stripe_count());
    for (layer, payload) in payloads.iter().map(AsRef::as_ref).enumerate() {
        let max_bytes = get_max_layer_bytes::<S>(&header.layout, layer);
        if payload.len() > max_bytes {
            let payload_bytes = payload.len();
            return Err(ChunkError::PayloadTooLarge { layer, payload_bytes, max_bytes });
        }
        let share_count = header.layout.get_stripes(layer).len();
        let get_offset = |share| payload.len() * share / share_count;
        shares.extend(
            (0..share_count).map(|share| &payload[get_offset(share)..get_offset(share + 1)]),
        );
    }

    let leaves: Vec<_> = (shares.iter().enumerate())
        .map(|(stripe, share)| merkle::hash_leaf::<S>(header, stripe, share))
        .collect();
    let tree = MerkleTree::new::<S>(&leaves);
    let message = merkle::build_signed_message(header, &tree.get_root());
    let signature = S::sign_message(signing_key, &message);

    let segments = shares.into_iter().enumerate().map(|(stripe, share)| {
        let path: Vec<_> = tree.get_path(stripe).copied().collect();
        let bytes = [header.encode().as_slice(), &signature, path.as_flattened(), share].concat();
        let segment = Segment::parse::<S>(header.chunk, stripe, bytes.into());
        Arc::new(segment.expect("the header and the payload sizes were validated"))
    });
    Ok(segments.collect())
}
