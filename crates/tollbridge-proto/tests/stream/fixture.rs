//! Keys, chunks and stores for the tests.

use std::cell::Cell;
use std::sync::Arc;

use tollbridge_proto::stream::{
    ChunkHeader, Digest, HashDomain, InsertOutcome, Layout, Segment, SegmentStore, Signature,
    SigningKey, StreamCrypto, SyntheticSource, VerifyingKey,
};
use tollbridge_proto::{Duration, Instant, StandardSuite};

pub const SIGNING_KEY: SigningKey = SigningKey([7; 32]);
pub const NOW: Instant = Instant::from_micros(1_000_000);

thread_local! {
    /// Number of signatures that [`ScaledSuite`] has verified on this thread.
    pub static VERIFICATION_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// The standard cryptography with the simulator's payload scale.
pub struct ScaledSuite;

impl StreamCrypto for ScaledSuite {
    const PAYLOAD_SCALE: usize = 32;

    fn compute_hash(domain: HashDomain, parts: &[&[u8]]) -> Digest {
        StandardSuite::compute_hash(domain, parts)
    }

    fn derive_verifying_key(signing_key: &SigningKey) -> VerifyingKey {
        StandardSuite::derive_verifying_key(signing_key)
    }

    fn sign_message(signing_key: &SigningKey, message: &[u8]) -> Signature {
        StandardSuite::sign_message(signing_key, message)
    }

    fn verify_signature(key: &VerifyingKey, message: &[u8], signature: &Signature) -> bool {
        VERIFICATION_COUNT.set(VERIFICATION_COUNT.get() + 1);
        StandardSuite::verify_signature(key, message, signature)
    }
}

pub fn create_source<S: StreamCrypto>() -> SyntheticSource<S> {
    SyntheticSource::new(1, Duration::from_secs(1), 1.0)
}

pub fn create_header(chunk: u32) -> ChunkHeader {
    create_source::<StandardSuite>().build_header(chunk, Layout::default())
}

pub fn generate_chunk<S: StreamCrypto>(header: &ChunkHeader) -> Vec<Arc<Segment>> {
    create_source::<S>().generate_segments(&SIGNING_KEY, header).expect("the chunk is valid")
}

/// Returns a store whose window is chunks 0 to 99.
pub fn create_store<S: StreamCrypto>() -> SegmentStore<S> {
    let mut store = SegmentStore::new(S::derive_verifying_key(&SIGNING_KEY));
    store.set_window(0, 99);
    store
}

/// Inserts the blocks in `mask`, and returns the last outcome.
pub fn insert_blocks<S: StreamCrypto>(
    store: &mut SegmentStore<S>,
    source: u32,
    segment: &Segment,
    mask: u64,
) -> InsertOutcome {
    let blocks = segment.iterate_blocks().filter(|block| mask >> block.index & 1 == 1);
    blocks.fold(InsertOutcome::Pending, |_, block| store.insert_block(NOW, source, block))
}
