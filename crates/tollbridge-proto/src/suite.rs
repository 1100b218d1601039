//! The choice of cryptography.

use crate::session::SessionCrypto;
use crate::stream::StreamCrypto;

/// The cryptography of a peer. The simulator substitutes a cheap one with the same wire sizes.
pub trait Suite: SessionCrypto + StreamCrypto + Send + 'static {}

impl<S: SessionCrypto + StreamCrypto + Send + 'static> Suite for S {}

/// Noise IK sessions, SHA-256 hashes and Ed25519 signatures.
#[derive(Debug, Clone, Copy)]
pub struct StandardSuite;
