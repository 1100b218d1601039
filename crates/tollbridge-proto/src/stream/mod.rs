//! Chunks, layers, stripes and their signatures.

mod crypto;

pub use crypto::{
    DIGEST_BYTES, Digest, HashDomain, SIGNATURE_BYTES, Signature, SigningKey, StreamCrypto,
    VerifyingKey,
};

/// One stripe's verified share of one chunk.
#[derive(Debug)]
pub struct Segment;
