//! A signed update of a stream's origins and revoked relay credentials.
//!
//! Each update states everything, so only the one with the highest number matters.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::session::{PublicKey, TokenId};
use crate::stream::{SigningKey, StreamCrypto, VerifyingKey};

/// The largest encoding of an update, with its signature.
pub const MAX_UPDATE_BYTES: usize = 24 << 10;
const SIGNATURE_LABEL: &[u8] = b"tollbridge stream update 1";
const TEXT_PREFIX: &str = "tbu1_";

/// The operator's servers from one time on.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamUpdate {
    /// Exceeds the number of every earlier update. A descriptor without any has the number 0.
    pub number: u64,
    /// One entry for each address of each origin.
    pub origins: Vec<UpdatedOrigin>,
    /// The credentials that no relay server may use.
    pub revoked_relays: Vec<TokenId>,
}

/// One address of one origin.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdatedOrigin {
    /// The origin's public session key.
    pub key: PublicKey,
    /// `HOST:PORT`, as in the descriptor.
    pub address: String,
    /// What that resolved to when the update was signed, for pages, which have no DNS.
    pub resolved: Vec<SocketAddr>,
}

/// An update whose signature has been verified. Clones are cheap, and `Display` writes its text.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedUpdate(Arc<(StreamUpdate, Vec<u8>)>);

/// Why an update cannot be signed or used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    /// The text has no prefix, or is not base64url, or its content is malformed.
    #[error("the update is incomplete or mistyped")]
    Malformed,
    /// The signature is wrong.
    #[error("the update is incomplete, or was not signed with this stream's signing key")]
    NotAuthentic,
    /// The encoding has this many bytes.
    #[error("the update has {0} bytes, expected at most {MAX_UPDATE_BYTES}")]
    TooLarge(usize),
}

impl StreamUpdate {
    /// Returns whether `key` is that of an origin.
    pub fn has_origin(&self, key: &PublicKey) -> bool {
        self.origins.iter().any(|origin| origin.key == *key)
    }

    /// Signs the update for the stream of `signing_key`.
    pub fn sign<S: StreamCrypto>(
        self,
        signing_key: &SigningKey,
    ) -> Result<SignedUpdate, UpdateError> {
        let mut bytes = postcard::to_stdvec(&self).expect("every field has a known length");
        bytes.extend(S::sign_message(signing_key, &[SIGNATURE_LABEL, &bytes].concat()));
        match bytes.len() {
            ..=MAX_UPDATE_BYTES => Ok(SignedUpdate(Arc::new((self, bytes)))),
            byte_count => Err(UpdateError::TooLarge(byte_count)),
        }
    }
}

impl SignedUpdate {
    /// Reads the text that `Display` has written, and verifies it for the stream `stream_key`.
    pub fn parse_text<S: StreamCrypto>(
        text: &str,
        stream_key: &VerifyingKey,
    ) -> Result<Self, UpdateError> {
        let encoded = text.trim().strip_prefix(TEXT_PREFIX).ok_or(UpdateError::Malformed)?;
        let bytes = URL_SAFE_NO_PAD.decode(encoded).map_err(|_| UpdateError::Malformed)?;
        Self::verify_bytes::<S>(bytes, stream_key)
    }

    /// Returns what the update states.
    pub fn get_content(&self) -> &StreamUpdate {
        &self.0.0
    }

    pub(crate) fn verify_bytes<S: StreamCrypto>(
        bytes: Vec<u8>,
        stream_key: &VerifyingKey,
    ) -> Result<Self, UpdateError> {
        if bytes.len() > MAX_UPDATE_BYTES {
            return Err(UpdateError::TooLarge(bytes.len()));
        }
        let (content, signature) = bytes.split_last_chunk().ok_or(UpdateError::Malformed)?;
        if !S::verify_signature(stream_key, &[SIGNATURE_LABEL, content].concat(), signature) {
            return Err(UpdateError::NotAuthentic);
        }
        let update = postcard::from_bytes(content).map_err(|_| UpdateError::Malformed)?;
        Ok(Self(Arc::new((update, bytes))))
    }

    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.0.1
    }
}

impl fmt::Display for SignedUpdate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", URL_SAFE_NO_PAD.encode(self.get_bytes()))
    }
}
