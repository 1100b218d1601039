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
    /// The origins. An origin with an IPv4 and an IPv6 address has one entry for each. One whose
    /// address is not known has an entry with the unspecified IP address, which is never dialled.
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
    /// An operator's server that receives like a viewer and supplies like an origin. Its `token` is a
    /// [`RelayCredential`](crate::session::RelayCredential).
    Relay,
    /// Receives, relays and plays.
    Viewer,
}

impl Role {
    /// Returns whether the peer is a server that any viewer can dial: an origin or a relay.
    pub fn is_open_server(self) -> bool {
        matches!(self, Self::Origin | Self::Relay)
    }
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
    /// The viewer's token, for a stream that requires one, or a relay's credential.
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
    /// Whether a viewer exchanges packets only with the operator's servers, which then give its
    /// address to no other viewer. It relays nothing.
    pub is_servers_only: bool,
    /// The highest rate to send at.
    pub max_upload: Option<Bitrate>,
    /// The number of layers to receive at most, from 1 to [`LAYER_COUNT`].
    pub max_layer_count: usize,
    /// The peer stops relaying once it has used this many bytes.
    pub upload_quota_bytes: Option<u64>,
    /// The used bytes less those sent since the start: the count of earlier runs, or a negative
    /// number after a reset of the count.
    pub quota_offset_bytes: i64,
}

impl ViewerLimits {
    /// Returns the bytes that count against the quota, after `sent_bytes` since the start.
    pub fn get_quota_used_bytes(&self, sent_bytes: u64) -> u64 {
        sent_bytes.saturating_add_signed(self.quota_offset_bytes)
    }

    /// Returns whether the limits let the peer relay, after `sent_bytes` since the start.
    pub fn is_relaying_allowed(&self, sent_bytes: u64) -> bool {
        let used_bytes = self.get_quota_used_bytes(sent_bytes);
        self.relay
            && !self.is_servers_only
            && self.upload_quota_bytes.is_none_or(|quota| used_bytes < quota)
    }
}

impl Default for ViewerLimits {
    fn default() -> Self {
        Self {
            relay: true,
            is_servers_only: false,
            max_upload: None,
            max_layer_count: LAYER_COUNT,
            upload_quota_bytes: None,
            quota_offset_bytes: 0,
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
    /// Leaves move chunks of a stripe to secondary parents. Without it, only whole stripes are granted.
    pub masks: bool,
    /// In a large audience, viewers that need no origin end their session with it.
    pub detachment: bool,
}

impl Default for Mechanisms {
    fn default() -> Self {
        Self { prices: true, push: true, pull: true, window: true, masks: true, detachment: true }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_counts_the_offset_and_the_bytes_since_the_start() {
        for (quota_offset_bytes, last_allowed_bytes) in [(0, 99), (60, 39), (-500, 599)] {
            let upload_quota_bytes = Some(100);
            let limits =
                ViewerLimits { upload_quota_bytes, quota_offset_bytes, ..ViewerLimits::default() };
            assert!(limits.is_relaying_allowed(last_allowed_bytes), "{limits:?}");
            assert!(!limits.is_relaying_allowed(last_allowed_bytes + 1), "{limits:?}");
        }
    }
}
