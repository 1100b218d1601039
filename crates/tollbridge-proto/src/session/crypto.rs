//! The cryptographic operations that sessions need.

use super::{HEADER_BYTES, PublicKey, SecretKey, TAG_BYTES};
use crate::stream::Signature;

/// Bytes that Noise IK adds to its first payload: two public keys and two tags.
pub const INITIATION_OVERHEAD_BYTES: usize = 96;
/// Bytes that Noise IK adds to its second payload: one public key and one tag.
pub const RESPONSE_OVERHEAD_BYTES: usize = 48;

/// A message authentication code, truncated to 128 bits.
pub type Mac = [u8; 16];

/// The cryptography of sessions: a handshake shaped like Noise IK, an AEAD and a MAC.
///
/// Each `message` is exactly as long as its `payload` plus [`INITIATION_OVERHEAD_BYTES`] or
/// [`RESPONSE_OVERHEAD_BYTES`]. Each `seed` is fresh randomness for one ephemeral key.
pub trait SessionCrypto {
    /// The local static key pair and the prologue.
    type Identity: Send + Sync;
    /// A handshake that has written its initiation.
    type Initiator: Send;
    /// A handshake that has read an initiation.
    type Responder: Send;
    /// The keys of both directions that one handshake yields.
    type TransportKeys: Send;

    /// Returns the public key of `secret_key`.
    fn derive_public_key(secret_key: &SecretKey) -> PublicKey;

    /// Returns the secret that the two static keys share, or `None` if `remote_key` is invalid.
    fn derive_shared_secret(secret_key: &SecretKey, remote_key: &PublicKey) -> Option<[u8; 32]>;

    /// Signs `message`, which must start with a label that is unique to its purpose.
    fn sign_with_session_key(secret_key: &SecretKey, message: &[u8]) -> Signature;

    /// Returns whether the holder of `key` has signed `message`.
    fn verify_session_signature(key: &PublicKey, message: &[u8], signature: &Signature) -> bool;

    /// Prepares handshakes that succeed only with peers that use the same `prologue`.
    fn create_identity(secret_key: &SecretKey, prologue: &[u8]) -> Self::Identity;

    /// Writes an initiation to `message`. Returns `None` if `remote_key` is invalid.
    fn write_initiation(
        identity: &Self::Identity,
        remote_key: &PublicKey,
        seed: [u8; 32],
        payload: &[u8],
        message: &mut [u8],
    ) -> Option<Self::Initiator>;

    /// Decrypts an authentic initiation into `payload`, and returns the initiator's key.
    fn read_initiation(
        identity: &Self::Identity,
        seed: [u8; 32],
        message: &[u8],
        payload: &mut [u8],
    ) -> Option<(Self::Responder, PublicKey)>;

    /// Writes a response to `message`.
    fn write_response(
        responder: Self::Responder,
        payload: &[u8],
        message: &mut [u8],
    ) -> Option<Self::TransportKeys>;

    /// Decrypts an authentic response into `payload`. After a failure, `initiator` is unchanged.
    fn read_response(
        initiator: &mut Self::Initiator,
        message: &[u8],
        payload: &mut [u8],
    ) -> Option<Self::TransportKeys>;

    /// Encrypts `body` in place and returns its tag. `header` is the nonce, and must not repeat.
    fn seal_packet(
        keys: &Self::TransportKeys,
        header: [u8; HEADER_BYTES],
        body: &mut [u8],
    ) -> [u8; TAG_BYTES];

    /// Decrypts `body` in place, and returns whether `header`, `body` and `tag` are authentic.
    fn open_packet(
        keys: &Self::TransportKeys,
        header: [u8; HEADER_BYTES],
        body: &mut [u8],
        tag: [u8; TAG_BYTES],
    ) -> bool;

    /// Returns the MAC of the concatenation of `parts`.
    fn compute_mac(key: &[u8], parts: &[&[u8]]) -> Mac;
}
