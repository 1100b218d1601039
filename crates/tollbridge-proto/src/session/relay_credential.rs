//! The credential of a relay server. It has the form of a viewer token, with a label of its own and
//! the stream's signing key as its issuer, so neither passes for the other.

use std::fmt;
use std::str::FromStr;

use super::token::{ENCODED_CHARACTER_COUNT, encode_binding, verify_chain};
use super::{ParseTokenError, PublicKey, TokenId, ViewerToken};
use crate::Duration;
use crate::stream::{SigningKey, StreamCrypto, VerifyingKey};

const TEXT_PREFIX: &str = "tbr1_";
const CERTIFICATE_LABEL: &[u8] = b"tollbridge relay certificate 1";

/// A signed, expiring permission for any number of processes to relay one stream as the operator's
/// servers. `Display` writes the whole secret, and `FromStr` reads it.
#[derive(Debug, Clone)]
pub struct RelayCredential(ViewerToken);

/// Why a text is not a [`RelayCredential`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ParseCredentialError {
    /// The prefix is absent.
    #[error("relay credential does not start with \"{TEXT_PREFIX}\"")]
    MissingPrefix,
    /// The text has this wrong number of characters after the prefix.
    #[error(
        "relay credential has {0} characters after \"{TEXT_PREFIX}\", expected {ENCODED_CHARACTER_COUNT}"
    )]
    InvalidLength(usize),
    /// The text after the prefix is not base64url.
    #[error("relay credential is not valid base64url")]
    InvalidEncoding,
}

impl RelayCredential {
    /// Issues a credential for the stream of `signing_key`, valid until `expiry` after the Unix epoch.
    /// `holder_seed` must be secret, random and new for each credential.
    pub fn issue<S: StreamCrypto>(
        signing_key: &SigningKey,
        expiry: Duration,
        holder_seed: [u8; 32],
    ) -> Self {
        let (issuer, stream_key) =
            ((CERTIFICATE_LABEL, signing_key), S::derive_verifying_key(signing_key));
        Self(ViewerToken::certify::<S>(issuer, &stream_key, expiry, holder_seed))
    }

    /// Returns the time since the Unix epoch at which the credential expires.
    pub fn get_expiry(&self) -> Duration {
        self.0.get_expiry()
    }

    /// Returns the public identifier by which the credential is listed and revoked.
    pub fn get_id<S: StreamCrypto>(&self) -> TokenId {
        self.0.get_id::<S>()
    }

    /// Returns whether the signing key of the stream `stream_key` has issued the credential.
    pub fn is_authentic<S: StreamCrypto>(&self, stream_key: &VerifyingKey) -> bool {
        self.0.is_certified::<S>((CERTIFICATE_LABEL, stream_key), stream_key)
    }

    /// Returns the value for [`PeerConfig::token`](crate::PeerConfig::token).
    pub fn into_token(self) -> ViewerToken {
        self.0
    }
}

/// Returns the identifier and the expiry of the credential that `proof` binds to `session_key`.
pub(crate) fn verify_relay_proof<S: StreamCrypto>(
    proof: &[u8],
    stream_key: &VerifyingKey,
    session_key: &PublicKey,
) -> Option<(TokenId, Duration)> {
    let statement = encode_binding(session_key);
    verify_chain::<S>(proof, (CERTIFICATE_LABEL, stream_key), stream_key, &statement)
}

impl fmt::Display for RelayCredential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", *self.0.encode_text())
    }
}

/// Ignores a byte order mark and surrounding whitespace.
impl FromStr for RelayCredential {
    type Err = ParseCredentialError;

    fn from_str(text: &str) -> Result<Self, ParseCredentialError> {
        ViewerToken::parse_text(TEXT_PREFIX, text).map(Self).map_err(|error| match error {
            ParseTokenError::MissingPrefix => ParseCredentialError::MissingPrefix,
            ParseTokenError::InvalidLength(count) => ParseCredentialError::InvalidLength(count),
            ParseTokenError::InvalidEncoding => ParseCredentialError::InvalidEncoding,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StandardSuite;
    use crate::session::token::verify_credential;

    #[test]
    fn proof_is_valid_only_for_its_stream_its_session_key_and_its_label() {
        let (signing_key, expiry) = (SigningKey([1; 32]), Duration::from_secs(1_800_000_000));
        let stream_key = StandardSuite::derive_verifying_key(&signing_key);
        let credential = RelayCredential::issue::<StandardSuite>(&signing_key, expiry, [2; 32]);
        let (id, session_key) = (credential.get_id::<StandardSuite>(), PublicKey([3; 32]));
        let proof = credential.into_token().create_credential::<StandardSuite>(&session_key);
        let verify_proof = verify_relay_proof::<StandardSuite>;

        assert_eq!(verify_proof(&proof, &stream_key, &session_key), Some((id, expiry)));
        assert_eq!(verify_proof(&proof, &stream_key, &PublicKey([4; 32])), None);
        let other_key = StandardSuite::derive_verifying_key(&SigningKey([5; 32]));
        assert_eq!(verify_proof(&proof, &other_key, &session_key), None);
        // Even an issuer that uses one key for both purposes keeps them apart.
        let as_token =
            verify_credential::<StandardSuite>(&proof, &stream_key, &stream_key, &session_key);
        assert_eq!(as_token, None);
        let token = ViewerToken::issue::<StandardSuite>(&signing_key, &stream_key, expiry, [2; 32]);
        let proof = token.create_credential::<StandardSuite>(&session_key);
        assert_eq!(verify_proof(&proof, &stream_key, &session_key), None);
    }
}
