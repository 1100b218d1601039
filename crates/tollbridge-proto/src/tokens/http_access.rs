//! Access to the segments of a stream with tokens over cacheable HTTP.
//!
//! A segment's URL holds a key, which is the same for all viewers and changes with the chunk number.
//! A cache thus shares the bodies, and a URL opens only a few seconds of the stream. A viewer gets
//! the next keys from any origin, which checks its token, its claim and the revocations each time.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use super::DeviceId;
use crate::Duration;
use crate::session::{SecretKey, TokenId, ViewerToken, verify_statement};
use crate::stream::{Digest, HashDomain, StreamCrypto, Timeline, VerifyingKey};

/// The consecutive chunks that have one key.
const PERIOD_CHUNK_COUNT: u32 = 20;
/// The periods of a grant after the current one. A refused viewer's keys end within 12 s, and open
/// `start` for 3 s more.
const FUTURE_PERIOD_COUNT: u32 = 2;

/// What the keys are derived from. Every publisher derives it from the feed key, and only servers
/// receive it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessSecret(Digest);

/// The part of a URL that opens the chunks of one period.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey(pub Digest);

/// The keys of consecutive periods.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessGrant {
    /// The clock on which the chunks are numbered.
    pub timeline: Timeline,
    /// The chunk that was being published.
    pub live_chunk: u32,
    first_period: u32,
    keys: Vec<AccessKey>,
}

/// A device's proof that it holds a token. Unlike the token, it opens no session and claims the token
/// for no other device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessProof {
    /// The same device as in the viewer's sessions.
    pub device: DeviceId,
    /// The time since the viewer's start.
    pub age_ms: u32,
    credential: Vec<u8>,
}

impl AccessSecret {
    pub(crate) fn derive<S: StreamCrypto>(feed_key: &SecretKey) -> Self {
        Self(S::compute_hash(HashDomain::Seed, &[b"tollbridge access secret", &feed_key.0]))
    }

    /// Returns the key of `chunk` on `timeline`.
    pub fn derive_key<S: StreamCrypto>(&self, timeline: Timeline, chunk: u32) -> AccessKey {
        let [timeline, period] = [timeline.0, chunk / PERIOD_CHUNK_COUNT].map(u32::to_le_bytes);
        AccessKey(S::compute_hash(HashDomain::Seed, &[&self.0, &timeline, &period]))
    }

    /// Returns the keys from `first_chunk` to some seconds after `live_chunk`.
    pub fn create_grant<S: StreamCrypto>(
        &self,
        timeline: Timeline,
        first_chunk: u32,
        live_chunk: u32,
    ) -> AccessGrant {
        let first_period = first_chunk / PERIOD_CHUNK_COUNT;
        let periods = first_period..=live_chunk / PERIOD_CHUNK_COUNT + FUTURE_PERIOD_COUNT;
        let keys = periods.map(|period| {
            self.derive_key::<S>(timeline, period.saturating_mul(PERIOD_CHUNK_COUNT))
        });
        AccessGrant { timeline, live_chunk, first_period, keys: keys.collect() }
    }
}

/// Omits the secret, so that it cannot reach a log.
impl fmt::Debug for AccessSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AccessSecret(..)")
    }
}

impl fmt::Display for AccessKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&URL_SAFE_NO_PAD.encode(self.0))
    }
}

impl AccessGrant {
    /// Returns the key of `chunk`, if the grant covers it.
    pub fn find_key(&self, chunk: u32) -> Option<AccessKey> {
        let index = (chunk / PERIOD_CHUNK_COUNT).checked_sub(self.first_period)?;
        self.keys.get(index as usize).copied()
    }

    /// Returns the body of a response.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("encoding into a vector does not fail")
    }

    /// Reverses [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

impl AccessProof {
    pub(crate) fn new<S: StreamCrypto>(token: &ViewerToken, device: DeviceId, age_ms: u32) -> Self {
        Self { device, age_ms, credential: token.sign_statement::<S>(&encode_statement(device)) }
    }

    /// Returns the token and its expiry, if `token_key` has issued it for the stream `stream_key`.
    pub fn verify_token<S: StreamCrypto>(
        &self,
        token_key: &VerifyingKey,
        stream_key: &VerifyingKey,
    ) -> Option<(TokenId, Duration)> {
        let statement = encode_statement(self.device);
        verify_statement::<S>(&self.credential, token_key, stream_key, &statement)
    }
}

/// Writes the value of an `Authorization` header.
impl fmt::Display for AccessProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        write!(formatter, "Bearer {}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for AccessProof {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = text.strip_prefix("Bearer ").and_then(|text| URL_SAFE_NO_PAD.decode(text).ok());
        (bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()))
            .ok_or("Authorization: expected \"Bearer\" and a viewer's proof of its token")
    }
}

fn encode_statement(device: DeviceId) -> Vec<u8> {
    [b"tollbridge http access", &device.0[..]].concat()
}
