//! Admits one device per viewer token, and none for a revoked token.
//!
//! Each device claims its token at the origins, and the latest claim holds it. Origins exchange
//! claims and revocations with each other and with the publishers.
//! A relay asks its primary origin about its neighbours, and passes on the claims that it lacks.
//! A detached relay asks through its neighbours, and visits an origin before it refuses anybody.
//! Only a known later claim, a revocation or a withheld claim refuses a device, so no outage does.

mod check_forwarder;
mod http_access;
mod ledger;
mod neighbour_checker;
mod replicator;
mod signed_claim;
mod suspects;
mod synchronization;
#[cfg(test)]
mod tests;

pub(crate) use check_forwarder::CheckForwarder;
pub use http_access::{AccessGrant, AccessKey, AccessProof, AccessSecret};
pub use ledger::{Admission, TokenLedger, TokenStatus};
pub(crate) use neighbour_checker::{NeighbourChecker, UnclaimedAction};
pub(crate) use replicator::Replicator;
use serde::{Deserialize, Serialize};
pub(crate) use signed_claim::ClaimVerifier;
pub use signed_claim::SignedClaim;
use smallvec::SmallVec;
pub(crate) use suspects::Suspects;
pub(crate) use synchronization::Synchronization;

use crate::session::{CREDENTIAL_BYTES, PublicKey, TokenId};

/// The latest claims that are kept for each token.
const MAX_CLAIM_COUNT: usize = 8;
/// The devices in one [`TokenMessage::Check`].
const MAX_CHECKED_COUNT: usize = 32;
/// The queries in one [`LedgerUpdate`], which a mask answers.
const MAX_QUERY_COUNT: usize = u64::BITS as usize;

/// Identifies one run of a viewer, or one HLS player.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeviceId(pub [u8; 8]);

impl From<&PublicKey> for DeviceId {
    fn from(session_key: &PublicKey) -> Self {
        Self(std::array::from_fn(|index| session_key.0[index]))
    }
}

/// A device, and the token that it has presented.
pub type TokenUse = (TokenId, DeviceId);

/// A device's claim to a token. The greatest one holds the token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// The Unix time of the device's start, by the clock of the first origin that answered it.
    pub time_ms: u64,
    /// The claimant.
    pub device: DeviceId,
}

/// The claims to one token, in descending order.
pub type Claims = SmallVec<[Claim; 1]>;

/// Why a device with an authentic token is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Another device has a later claim.
    #[error("the viewer token is now in use on another device")]
    Displaced,
    /// The operator has revoked the token.
    #[error("the viewer token has been revoked")]
    Revoked,
}

/// A part of a [`TokenLedger`]. Merging is idempotent and commutative.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerUpdate {
    /// Counts the sender's updates in this session.
    pub sequence: u32,
    /// Revoked tokens.
    pub revocations: Vec<TokenId>,
    /// Whether the sender has further revocations that the receiver may lack.
    pub has_more_revocations: bool,
    /// Tokens in use at the sender, whose revocation it may lack.
    pub queries: Vec<TokenId>,
    /// Tokens with their claims.
    pub records: Vec<(TokenId, Claims)>,
    /// Sent once in a session, by a server that has it.
    pub access_secret: Option<AccessSecret>,
}

/// A message of a stream with tokens. The order of the variants is their code on the wire.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenMessage {
    /// From an origin that has no claim of the receiver, or from a viewer whose origin has none.
    ClaimRequest,
    /// A viewer's claim to the token of its session.
    Claim {
        /// As in [`Claim`].
        time_ms: u64,
        /// The time since the viewer's start.
        age_ms: u32,
    },
    /// From an origin, which then closes the session.
    Refusal(Refusal),
    /// Asks an origin, or a viewer that is nearer to one, about the devices of other viewers.
    Check(Vec<TokenUse>),
    /// Those of a [`Self::Check`] that the origin does not admit, if there are any. From a viewer it
    /// is only a hint.
    CheckAnswer {
        /// The displaced and revoked ones.
        refused: Vec<TokenUse>,
        /// Those of which it has no claim.
        unclaimed: Vec<TokenUse>,
    },
    /// Between two servers, repeated until it is acknowledged.
    Update(LedgerUpdate),
    /// Acknowledges an update.
    Acknowledgement {
        /// The update's sequence number.
        sequence: u32,
        /// The checksum of the sender's revocations, after the update.
        checksum: u64,
        /// Bit `i` is set if the token of the update's query `i` is revoked.
        revoked_mask: u64,
    },
    /// Answers a viewer's [`Self::ClaimRequest`]. That viewer passes it on to its origin.
    SignedClaim(SignedClaim),
}

impl TokenMessage {
    /// Checks the lengths of the lists.
    pub(crate) fn is_valid(&self) -> bool {
        match self {
            Self::Check(uses) => uses.len() <= MAX_CHECKED_COUNT,
            Self::CheckAnswer { refused, unclaimed } => {
                refused.len() + unclaimed.len() <= MAX_CHECKED_COUNT
            }
            Self::SignedClaim(signed) => signed.credential.len() == CREDENTIAL_BYTES,
            Self::Update(update) => {
                update.queries.len() <= MAX_QUERY_COUNT
                    && (update.records.iter())
                        .all(|(_, claims)| (1..=MAX_CLAIM_COUNT).contains(&claims.len()))
            }
            _ => true,
        }
    }
}
