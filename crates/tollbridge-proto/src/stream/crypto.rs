//! Hashes and signatures.

use std::fmt;
use std::sync::Arc;

use ed25519_dalek::Signer;
use sha2::{Digest as _, Sha256};

use super::Segment;
use crate::StandardSuite;

/// Size of a [`Digest`].
pub const DIGEST_BYTES: usize = 16;
/// Size of a [`Signature`].
pub const SIGNATURE_BYTES: usize = 64;

/// A hash, truncated to 128 bits.
pub type Digest = [u8; DIGEST_BYTES];
/// An Ed25519 signature.
pub type Signature = [u8; SIGNATURE_BYTES];

/// An Ed25519 public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifyingKey(pub [u8; 32]);

/// An Ed25519 secret key: 32 random bytes.
#[derive(Clone)]
pub struct SigningKey(pub [u8; 32]);

/// Omits the key, so that it cannot reach a log.
impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SigningKey(..)")
    }
}

/// The first byte of a hash input, which keeps a leaf from being presented as an inner node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum HashDomain {
    /// A segment.
    Leaf = 0,
    /// Two nodes of a Merkle tree.
    Node = 1,
    /// A secret seed, from which an unrelated one is derived.
    Seed = 2,
}

/// The cryptography of the stream.
pub trait StreamCrypto {
    /// Number of bytes on the wire that one stored payload byte stands for; 1 outside a simulator.
    const PAYLOAD_SCALE: usize;

    /// Returns the hash of `domain` followed by `parts`.
    fn compute_hash(domain: HashDomain, parts: &[&[u8]]) -> Digest;

    /// Returns the public key of `signing_key`.
    fn derive_verifying_key(signing_key: &SigningKey) -> VerifyingKey;

    /// Signs `message`, which must start with a label that is unique to its purpose.
    fn sign_message(signing_key: &SigningKey, message: &[u8]) -> Signature;

    /// Returns whether `signature` is the signature of `message` under `verifying_key`.
    fn verify_signature(
        verifying_key: &VerifyingKey,
        message: &[u8],
        signature: &Signature,
    ) -> bool;

    /// Moves a verified segment to the heap. A simulator may return an equal segment instead, so
    /// that its peers share one copy.
    fn share_segment(segment: Segment) -> Arc<Segment> {
        Arc::new(segment)
    }
}

impl StreamCrypto for StandardSuite {
    const PAYLOAD_SCALE: usize = 1;

    fn compute_hash(domain: HashDomain, parts: &[&[u8]]) -> Digest {
        let mut hasher = Sha256::new_with_prefix([domain as u8]);
        for part in parts {
            hasher.update(part);
        }
        let hash = hasher.finalize();
        std::array::from_fn(|index| hash[index])
    }

    fn derive_verifying_key(signing_key: &SigningKey) -> VerifyingKey {
        let key = ed25519_dalek::SigningKey::from_bytes(&signing_key.0);
        VerifyingKey(key.verifying_key().to_bytes())
    }

    fn sign_message(signing_key: &SigningKey, message: &[u8]) -> Signature {
        ed25519_dalek::SigningKey::from_bytes(&signing_key.0).sign(message).to_bytes()
    }

    fn verify_signature(
        verifying_key: &VerifyingKey,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(signature);
        ed25519_dalek::VerifyingKey::from_bytes(&verifying_key.0)
            .is_ok_and(|key| key.verify_strict(message, &signature).is_ok())
    }
}
