//! Stream hashes and signatures, replaced by XXH3 checksums.

use tollbridge_proto::stream::{
    DIGEST_BYTES, Digest, HashDomain, Signature, SigningKey, StreamCrypto, VerifyingKey,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SimulatedSuite;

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
}

/// Returns the chained 64-bit checksum of `parts`, repeated to fill `SIZE` bytes.
fn compute_checksum<const SIZE: usize>(seed: u64, parts: &[&[u8]]) -> [u8; SIZE] {
    let checksum = parts.iter().fold(seed, |state, part| xxh3_64_with_seed(part, state));
    let bytes = checksum.to_le_bytes();
    std::array::from_fn(|index| bytes[index % bytes.len()])
}
