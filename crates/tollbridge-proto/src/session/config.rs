//! The configuration of the session layer.

use super::{PublicKey, SecretKey, ViewerToken};
use crate::stream::VerifyingKey;
use crate::{PeerConfig, Role};

/// The most threads that a node gives to key exchanges. Its event loop admits no more joins.
pub const MAX_WORKER_COUNT: u32 = 4;

/// The configuration of [`Sessions`](super::Sessions).
#[derive(Debug, Clone)]
pub struct SessionConfig {
    /// The local static key.
    pub secret_key: SecretKey,
    /// Identifies the stream. Peers with different values cannot complete a handshake.
    pub stream_key: VerifyingKey,
    /// If present, a remote peer needs a token signed by this key or an entry in `exempt_keys`.
    pub token_key: Option<VerifyingKey>,
    /// The local token, for a stream that requires one.
    pub token: Option<ViewerToken>,
    /// Remote keys that need no token.
    pub exempt_keys: Vec<PublicKey>,
    /// A remote key that several nodes hold at once. Each of them gets a session of its own.
    pub shared_key: Option<PublicKey>,
    /// Bounds on memory and handshake work.
    pub limits: SessionLimits,
}

impl From<&PeerConfig> for SessionConfig {
    fn from(config: &PeerConfig) -> Self {
        let descriptor = &config.descriptor;
        let origin_keys = descriptor.origins.iter().map(|origin| origin.key);
        Self {
            secret_key: config.secret_key.clone(),
            stream_key: descriptor.verifying_key,
            token_key: descriptor.token_key,
            token: config.token.clone(),
            exempt_keys: origin_keys.chain([descriptor.feed_key]).collect(),
            shared_key: Some(descriptor.feed_key),
            limits: match config.role {
                Role::Origin | Role::Relay => SessionLimits::ORIGIN,
                Role::Viewer | Role::Publisher { .. } => SessionLimits::VIEWER,
            },
        }
    }
}

/// Bounds on the memory and the handshake work of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SessionLimits {
    /// Largest number of sessions, including unconfirmed ones. Remote peers cannot take the last
    /// sixteenth, which is reserved for `connect` and the publishers.
    pub capacity: usize,
    /// Initiations per second and thread beyond which an initiator must prove its address with a cookie.
    pub cookie_threshold: u32,
    /// Initiations per second and thread beyond which all further ones are refused.
    pub max_initiation_rate: u32,
}

impl SessionLimits {
    /// The limits of a viewer or the publisher. The rate takes about 15 % of a core.
    pub const VIEWER: Self =
        Self { capacity: 1_024, cookie_threshold: 200, max_initiation_rate: 500 };
    /// The limits of an origin. The rate takes about 75 % of a core, and the capacity exceeds the
    /// sessions that one event loop can serve.
    pub const ORIGIN: Self =
        Self { capacity: 500_000, cookie_threshold: 1_500, max_initiation_rate: 2_500 };
}

/// How a node answers the initiation of a handshake.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InboundPolicy {
    /// Completes the handshake. This is the initial policy.
    Accept,
    /// Refuses a new session, which ends the retransmissions and so spares the downlink.
    Refuse,
}
