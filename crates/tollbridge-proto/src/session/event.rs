//! What the session layer reports to its caller.

use serde::{Deserialize, Serialize};

use super::SessionId;
use crate::Duration;

/// A change in the state of a session.
///
/// After `ConnectFailed`, `Busy`, `Unauthorized` or `Closed`, the session is unusable and its key is
/// unknown to `find`, but its `id` stays reserved until the caller passes it to `close`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SessionEvent {
    /// The session can carry data.
    Established {
        /// The session.
        id: SessionId,
        /// Whether `id` came from `connect`. If so, the caller must send at once, because the first
        /// packet confirms the handshake. Both sides of a simultaneous open see `true`.
        is_initiator: bool,
    },
    /// The remote peer restarted, or closed the session and opened another. `id` now refers to
    /// the new session, in which the remote peer has no state from the old one.
    Replaced {
        /// The session.
        id: SessionId,
    },
    /// The remote peer has proved that it is at a new locator.
    Moved {
        /// The session.
        id: SessionId,
    },
    /// The remote peer has proved an address of the other family.
    AlternateProved {
        /// The session.
        id: SessionId,
    },
    /// `connect` got no valid response in time, or the responder has no valid token.
    ConnectFailed {
        /// The session.
        id: SessionId,
    },
    /// The remote peer has no capacity for a handshake.
    Busy {
        /// The session.
        id: SessionId,
        /// The time after which a new handshake is likely to be accepted.
        retry_after: Duration,
    },
    /// The remote peer refused the session. Only an origin's refusal shows that the token is bad.
    Unauthorized {
        /// The session.
        id: SessionId,
    },
    /// An established session ended.
    Closed {
        /// The session.
        id: SessionId,
        /// The cause.
        reason: CloseReason,
    },
}

impl SessionEvent {
    /// Returns the session that the event concerns.
    pub fn get_id(self) -> SessionId {
        match self {
            Self::Established { id, .. }
            | Self::Replaced { id }
            | Self::Moved { id }
            | Self::AlternateProved { id }
            | Self::ConnectFailed { id }
            | Self::Busy { id, .. }
            | Self::Unauthorized { id }
            | Self::Closed { id, .. } => id,
        }
    }
}

/// Totals of a responder since its start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandshakeCounters {
    /// Initiations that got a key exchange.
    pub key_exchange_count: u64,
    /// Initiations and probes that were told to return later.
    pub refused_count: u64,
}

/// Why an established session ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CloseReason {
    /// The remote peer closed the session or restarted, and sent a stateless reset.
    Reset,
    /// The remote peer's token expired.
    TokenExpired,
    /// The keys expired before a new handshake completed.
    RekeyFailed,
    /// The table was full, and the remote address had more sessions than that of a new peer.
    Evicted,
}

/// Why a datagram was dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DropReason {
    /// The packet type is unknown, or the length is wrong for the type.
    #[error("unknown packet type or invalid length")]
    Malformed,
    /// A MAC or an authentication tag is wrong.
    #[error("authentication failed")]
    AuthenticationFailed,
    /// The packet was received before, or is older than the replay window.
    #[error("duplicate packet or counter below the replay window")]
    Replayed,
    /// The packet refers to a session or a handshake that does not exist, or no longer does.
    #[error("unknown session")]
    UnknownSession,
    /// The remote peer has no valid token, or the time to check it against is unknown.
    #[error("viewer token is invalid or cannot be checked")]
    Unauthorized,
    /// The remote peer speaks another wire version.
    #[error("the remote peer speaks another wire version")]
    VersionMismatch,
    /// A limit in [`SessionLimits`](super::SessionLimits) is reached.
    #[error("session capacity or initiation rate limit reached")]
    Overloaded,
}

impl DropReason {
    /// Returns whether no correct peer of this stream can have sent the datagram.
    pub fn is_malformed(self) -> bool {
        matches!(self, Self::Malformed | Self::AuthenticationFailed)
    }
}
