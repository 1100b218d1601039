//! What an origin tells the viewers that ask over HTTP, and signs so that no cache can change it.

use serde::{Deserialize, Serialize};

use super::ResourceName;
use crate::feed::Pong;
use crate::session::{PublicKey, SecretKey};
use crate::stream::{Signature, VerifyingKey};
use crate::{Duration, LAYER_COUNT, Suite};

/// What the operator lets each viewer fetch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpTerms {
    /// The paid quality: the layers that the CDN may supply. With 0, viewers fetch no media from it.
    pub cdn_layer_count: u8,
    /// The mean rate of enhancements that one viewer may fetch from the CDN. `u16::MAX` is no limit.
    pub cdn_budget_kbps: u16,
    /// The layers that a viewer without another path may fetch from the origins.
    pub origin_layer_count: u8,
}

impl Default for HttpTerms {
    fn default() -> Self {
        let layer_count = LAYER_COUNT as u8;
        Self {
            cdn_layer_count: layer_count,
            cdn_budget_kbps: u16::MAX,
            origin_layer_count: layer_count,
        }
    }
}

/// Consecutive chunks of one epoch, whose base segments an origin holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochRun {
    pub epoch: u64,
    pub first_chunk: u32,
    pub last_chunk: u32,
}

/// The state of the stream at one origin.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpState {
    /// The stream, since an origin's key may serve several.
    pub(crate) stream_key: [u8; 32],
    pub(crate) pong: Pong,
    pub(crate) terms: HttpTerms,
    /// In the order of the chunks.
    pub(crate) runs: Vec<EpochRun>,
    /// The most layers that a recent chunk has, which a publisher's uplink may limit.
    pub(crate) delivered_layer_count: u8,
}

impl HttpState {
    /// Returns the state with its clock `elapsed` later.
    pub(super) fn add_elapsed_time(&self, elapsed: Duration) -> Self {
        let mut state = self.clone();
        if let Some(clock) = &mut state.pong.clock {
            clock.stream_time += elapsed;
            clock.feed_age += elapsed;
            clock.age += elapsed;
        }
        state
    }

    /// Returns the body of `name`: the origin's public key, the signature, and the state.
    pub(super) fn sign_body<S: Suite>(
        &self,
        (secret_key, public_key): (&SecretKey, &PublicKey),
        name: &ResourceName,
    ) -> Vec<u8> {
        let encoded = postcard::to_extend(self, Vec::new()).expect("a vector has no size limit");
        let signature = S::sign_with_session_key(secret_key, &build_message(name, &encoded));
        [&public_key.0[..], &signature, &encoded].concat()
    }

    /// Returns the state in `body`, if an origin of the stream has signed it for `name`.
    pub fn verify_body<S: Suite>(
        name: &ResourceName,
        body: &[u8],
        stream_key: &VerifyingKey,
        is_origin: impl Fn(&PublicKey) -> bool,
    ) -> Option<Self> {
        let (key, rest) = body.split_first_chunk()?;
        let (signature, encoded): (&Signature, _) = rest.split_first_chunk()?;
        let key = PublicKey(*key);
        let is_authentic = is_origin(&key)
            && S::verify_session_signature(&key, &build_message(name, encoded), signature);
        let state: Self = is_authentic.then(|| postcard::from_bytes(encoded).ok())??;
        (state.stream_key == stream_key.0).then_some(state)
    }
}

fn build_message(name: &ResourceName, encoded: &[u8]) -> Vec<u8> {
    [format!("tollbridge http state {name}\n").as_bytes(), encoded].concat()
}
