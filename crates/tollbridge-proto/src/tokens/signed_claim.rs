//! A claim that a relay can pass on to its origin, and cannot forge.

use serde::{Deserialize, Serialize};

use super::{Claim, TokenUse};
use crate::session::{TokenId, ViewerToken, verify_statement};
use crate::stream::{StreamCrypto, VerifyingKey};

/// A [`Claim`] with the signature of its token's holder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedClaim {
    /// The claimed token.
    pub token: TokenId,
    /// The claim.
    pub claim: Claim,
    /// The token's certificate and the signature, as in a handshake.
    pub credential: Vec<u8>,
}

/// The keys that a [`SignedClaim`] is verified against.
#[derive(Debug, Clone, Copy)]
pub struct ClaimVerifier {
    pub token_key: VerifyingKey,
    pub stream_key: VerifyingKey,
}

impl SignedClaim {
    /// Signs `claim` with `token`.
    pub fn new<S: StreamCrypto>(token: &ViewerToken, claim: Claim) -> Self {
        let credential = token.sign_statement::<S>(&encode_claim(claim));
        Self { token: token.get_id::<S>(), claim, credential }
    }

    pub(crate) fn get_token_use(&self) -> TokenUse {
        (self.token, self.claim.device)
    }
}

impl ClaimVerifier {
    pub fn is_authentic<S: StreamCrypto>(&self, signed: &SignedClaim) -> bool {
        let statement = encode_claim(signed.claim);
        verify_statement::<S>(&signed.credential, &self.token_key, &self.stream_key, &statement)
            .is_some_and(|(token, _)| token == signed.token)
    }
}

fn encode_claim(claim: Claim) -> Vec<u8> {
    [&b"tollbridge token claim 1"[..], &claim.time_ms.to_be_bytes(), &claim.device.0].concat()
}
