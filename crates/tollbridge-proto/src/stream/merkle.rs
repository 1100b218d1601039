//! The Merkle tree over the segments of one chunk. Zero digests pad it to a power of two.

use super::{ChunkHeader, DIGEST_BYTES, Digest, HashDomain, StreamCrypto};

const SIGNATURE_LABEL: &[u8; 16] = b"tollbridge chunk";

/// A complete binary tree in an array: the root is node 1, and node `n` has children `2n`,
/// `2n + 1`.
pub(super) struct MerkleTree {
    nodes: Vec<Digest>,
}

impl MerkleTree {
    pub fn new<S: StreamCrypto>(leaves: &[Digest]) -> Self {
        let width = leaves.len().next_power_of_two();
        let mut nodes = vec![Digest::default(); 2 * width];
        nodes[width..][..leaves.len()].copy_from_slice(leaves);
        for node in (1..width).rev() {
            nodes[node] = hash_node::<S>(&nodes[2 * node], &nodes[2 * node + 1]);
        }
        Self { nodes }
    }

    pub fn get_root(&self) -> Digest {
        self.nodes[1]
    }

    /// Returns the siblings on the way from leaf `stripe` to the root.
    pub fn get_path(&self, stripe: usize) -> impl Iterator<Item = &Digest> {
        let width = self.nodes.len() / 2;
        (0..width.ilog2()).map(move |level| &self.nodes[((width + stripe) >> level) ^ 1])
    }
}

/// Returns the size of a path in a tree of `stripe_count` leaves.
pub(super) const fn get_path_bytes(stripe_count: usize) -> usize {
    stripe_count.next_power_of_two().ilog2() as usize * DIGEST_BYTES
}

/// Hashes a segment's payload with its header and position, so that it is valid nowhere else.
pub(super) fn hash_leaf<S: StreamCrypto>(
    header: &ChunkHeader,
    stripe: usize,
    payload: &[u8],
) -> Digest {
    let [chunk_0, chunk_1, chunk_2, chunk_3] = header.chunk.to_le_bytes();
    let position = [chunk_0, chunk_1, chunk_2, chunk_3, stripe as u8];
    S::compute_hash(HashDomain::Leaf, &[&position, &header.encode(), payload])
}

/// Returns the root that `path` leads to from `leaf` at index `stripe`.
pub(super) fn fold_path<S: StreamCrypto>(leaf: Digest, stripe: usize, path: &[u8]) -> Digest {
    path.as_chunks().0.iter().enumerate().fold(leaf, |node, (level, sibling)| {
        if stripe >> level & 1 == 0 {
            hash_node::<S>(&node, sibling)
        } else {
            hash_node::<S>(sibling, &node)
        }
    })
}

/// Returns the message that the publisher signs for a chunk.
pub(super) fn build_signed_message(header: &ChunkHeader, root: &Digest) -> Vec<u8> {
    [SIGNATURE_LABEL.as_slice(), &header.chunk.to_le_bytes(), &header.encode(), root].concat()
}

fn hash_node<S: StreamCrypto>(left: &Digest, right: &Digest) -> Digest {
    S::compute_hash(HashDomain::Node, &[[*left, *right].as_flattened()])
}
