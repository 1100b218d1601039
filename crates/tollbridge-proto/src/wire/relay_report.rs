//! What a relay server tells each origin once a second.

use serde::{Deserialize, Serialize};

use crate::session::CREDENTIAL_BYTES;

/// A relay's proof of its credential, and its load.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayReport {
    /// Binds the credential to the relay's session key.
    #[serde(with = "serde_bytes")]
    pub proof: Vec<u8>,
    /// Whether the receiver is the one origin that adds the relay to the audience's totals.
    pub is_primary: bool,
    /// Whether any peer's handshake has reached the relay.
    pub has_been_dialled: bool,
    pub load: RelayLoad,
}

/// The state of a relay's uplink.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayLoad {
    /// The layers that it receives.
    pub layer_count: u8,
    /// The neighbours that hold a subscription.
    pub viewer_count: u32,
    /// The uplink that it may grant.
    pub budget_kbps: u32,
    /// The uplink that it has granted.
    pub granted_kbps: u32,
    /// The measured rate of its media and repair packets.
    pub media_kbps: u32,
    /// The measured rate of all its packets.
    pub sent_kbps: u32,
    /// Whether it hands its children over before it exits.
    pub is_draining: bool,
}

impl RelayReport {
    pub(super) fn is_valid(&self) -> bool {
        self.proof.len() == CREDENTIAL_BYTES
    }
}
