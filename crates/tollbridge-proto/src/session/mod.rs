//! Authenticated, encrypted sessions over one UDP socket.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// The cryptography of sessions.
pub trait SessionCrypto {
    /// Returns the public key of `secret_key`.
    fn derive_public_key(secret_key: &SecretKey) -> PublicKey;
}

impl SessionCrypto for crate::StandardSuite {
    fn derive_public_key(_secret_key: &SecretKey) -> PublicKey {
        unimplemented!()
    }
}

/// A peer's X25519 public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// A peer's X25519 secret key.
#[derive(Debug, Clone)]
pub struct SecretKey(pub [u8; 32]);

/// What is needed to connect to a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The peer's session key.
    pub key: PublicKey,
    /// The peer's public address.
    pub address: SocketAddr,
}

/// A signed, expiring permission to watch one stream.
#[derive(Debug, Clone)]
pub struct ViewerToken;
