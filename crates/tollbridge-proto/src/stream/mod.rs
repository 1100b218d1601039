//! Chunks, layers, stripes and their signatures.

/// The cryptography of the stream.
pub trait StreamCrypto {
    /// Number of bytes on the wire that one stored payload byte stands for; 1 outside a simulator.
    const PAYLOAD_SCALE: usize;
}

impl StreamCrypto for crate::StandardSuite {
    const PAYLOAD_SCALE: usize = 1;
}

/// An Ed25519 public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifyingKey(pub [u8; 32]);

/// One stripe's verified share of one chunk.
#[derive(Debug)]
pub struct Segment;
