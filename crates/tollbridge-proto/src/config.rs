//! What a peer is told at its start. No field describes the capacity of a link.

use crate::session::{Contact, PublicKey, SecretKey, ViewerToken};
use crate::stream::VerifyingKey;
use crate::{Bitrate, Duration, LAYER_COUNT};

/// The public description of one stream, which every node of that stream holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StreamDescriptor {
    /// Verifies the publisher's chunk signatures, and identifies the stream.
    pub verifying_key: VerifyingKey,
    /// The session key of every publisher. Origins take their feed and clock only from this key.
    pub feed_key: PublicKey,
    /// The origins. An origin with an IPv4 and an IPv6 address has one entry for each.
    pub origins: Vec<Contact>,
    /// Time from the publication of a chunk to its playout.
    pub playout_delay: Duration,
    /// Verifies viewer tokens. If present, a viewer without a valid token gets no session.
    pub token_key: Option<VerifyingKey>,
}

/// The part that a peer plays in the overlay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Connects to every origin, and feeds it unless another publisher does.
    Publisher {
        /// The stream clock at the start. It is used only if no origin has a clock.
        stream_time: Duration,
    },
    /// Seeds stripes and introduces viewers to each other.
    Origin,
    /// Receives, relays and plays.
    Viewer,
}

/// The configuration of one peer.
#[derive(Debug, Clone)]
pub struct PeerConfig {
    /// The part that the peer plays.
    pub role: Role,
    /// The stream to carry.
    pub descriptor: StreamDescriptor,
    /// The session key. A viewer uses a new random key at each start.
    pub secret_key: SecretKey,
    /// The viewer's token, for a stream that requires one.
    pub token: Option<ViewerToken>,
    /// The user's limits.
    pub limits: ViewerLimits,
    /// The mechanisms in use.
    pub mechanisms: Mechanisms,
}

/// Limits that the user sets, at the start or while playing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ViewerLimits {
    /// Whether the peer relays media at all.
    pub relay: bool,
    /// The highest rate to send at.
    pub max_upload: Option<Bitrate>,
    /// The number of layers to receive at most, from 1 to [`LAYER_COUNT`].
    pub max_layer_count: usize,
    /// The peer stops relaying once it has sent this many bytes.
    pub upload_quota_bytes: Option<u64>,
}

impl Default for ViewerLimits {
    fn default() -> Self {
        Self {
            relay: true,
            max_upload: None,
            max_layer_count: LAYER_COUNT,
            upload_quota_bytes: None,
        }
    }
}

/// Switches that measure what each mechanism gains. All are on by default, and in production.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mechanisms {
    /// Uplink prices decide where a viewer bids, and which bids a relay accepts.
    pub prices: bool,
    /// Viewers subscribe to stripes. Without it, they request every segment.
    pub push: bool,
    /// Viewers request segments from any holder. Without it, they ask only their parents.
    pub pull: bool,
    /// The receive window limits requests and withdraws credit.
    pub window: bool,
}

impl Default for Mechanisms {
    fn default() -> Self {
        Self { prices: true, push: true, pull: true, window: true }
    }
}
