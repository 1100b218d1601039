//! Stream hashes and signatures, replaced by XXH3 checksums.

use std::cell::RefCell;
use std::sync::Arc;

use tollbridge_proto::stream::{
    DIGEST_BYTES, Digest, HashDomain, MAX_STRIPE_COUNT, Segment, Signature, SigningKey,
    StreamCrypto, VerifyingKey,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SimulatedSuite;

/// Number of consecutive chunks that the segment cache holds.
const CACHED_CHUNK_COUNT: usize = 64;

thread_local! {
    /// The segments that this thread's peers share, direct-mapped by chunk and stripe. One cache
    /// per thread keeps the reference counts from being contended.
    static SEGMENT_CACHE: RefCell<Vec<Option<Arc<Segment>>>> =
        RefCell::new(vec![None; CACHED_CHUNK_COUNT * MAX_STRIPE_COUNT]);
}

impl StreamCrypto for SimulatedSuite {
    const PAYLOAD_SCALE: usize = 32;

    fn compute_hash(domain: HashDomain, parts: &[&[u8]]) -> Digest {
        compute_checksum::<DIGEST_BYTES>(domain as u64, parts)
    }

    fn derive_verifying_key(signing_key: &SigningKey) -> VerifyingKey {
        VerifyingKey(signing_key.0)
    }

    fn sign_message(signing_key: &SigningKey, message: &[u8]) -> Signature {
        compute_checksum(0, &[&signing_key.0, message])
    }

    fn verify_signature(
        verifying_key: &VerifyingKey,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        *signature == Self::sign_message(&SigningKey(verifying_key.0), message)
    }

    fn share_segment(segment: Segment) -> Arc<Segment> {
        let row = segment.get_chunk() as usize % CACHED_CHUNK_COUNT;
        let index = row * MAX_STRIPE_COUNT + segment.get_stripe();
        SEGMENT_CACHE.with_borrow_mut(|cache| match &mut cache[index] {
            Some(cached) if **cached == segment => Arc::clone(cached),
            entry => Arc::clone(entry.insert(Arc::new(segment))),
        })
    }
}

/// Returns the chained 64-bit checksum of `parts`, repeated to fill `SIZE` bytes.
pub(super) fn compute_checksum<const SIZE: usize>(seed: u64, parts: &[&[u8]]) -> [u8; SIZE] {
    let checksum = parts.iter().fold(seed, |state, part| xxh3_64_with_seed(part, state));
    let bytes = checksum.to_le_bytes();
    std::array::from_fn(|index| bytes[index % bytes.len()])
}

#[cfg(test)]
mod tests {
    use tollbridge_proto::stream::{Block, InsertOutcome, Layout, SegmentStore, SyntheticSource};
    use tollbridge_proto::{Duration, Instant};

    use super::*;

    const SIGNING_KEY: SigningKey = SigningKey([1; 32]);

    #[test]
    fn any_flipped_byte_fails_verification() {
        let segment = generate_segment(1);
        for flipped_index in 0..segment.get_block_count() {
            for offset in 0..segment.get_block(flipped_index).len() {
                let outcome = receive_segment(&segment, |index, bytes| {
                    if index == flipped_index {
                        bytes[offset] ^= 1;
                    }
                });
                assert_eq!(outcome, InsertOutcome::Corrupt { sole_source: Some(0) });
            }
        }
    }

    #[test]
    fn peers_share_a_segment_only_if_it_is_equal() {
        let received = [1, 1, 2].map(|seed| {
            let segment = generate_segment(seed);
            match receive_segment(&segment, |_, _| {}) {
                InsertOutcome::Complete(received) if received == segment => received,
                outcome => panic!("expected {segment:?}, got {outcome:?}"),
            }
        });
        assert!(Arc::ptr_eq(&received[0], &received[1]));
    }

    fn generate_segment(seed: u64) -> Arc<Segment> {
        let source = SyntheticSource::<SimulatedSuite>::new(seed, Duration::from_secs(1), 1.0);
        let header = source.build_header(0, Layout::default());
        source.generate_segments(&SIGNING_KEY, &header).unwrap().swap_remove(5)
    }

    /// Passes each block through `modify_block` to a new store, and returns the last outcome.
    fn receive_segment(
        segment: &Segment,
        modify_block: impl Fn(usize, &mut [u8]),
    ) -> InsertOutcome {
        let mut store =
            SegmentStore::<SimulatedSuite>::new(SimulatedSuite::derive_verifying_key(&SIGNING_KEY));
        store.set_window(0, 0);
        segment.iterate_blocks().fold(InsertOutcome::Pending, |_, block| {
            let mut bytes = block.bytes.to_vec();
            modify_block(block.index, &mut bytes);
            store.insert_block(Instant::ZERO, 0, Block { bytes: &bytes, ..block })
        })
    }
}
