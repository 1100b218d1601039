//! Viewer tokens.
//!
//! A token is a secret holder key and a certificate for its public half. A handshake reveals only
//! the certificate and the holder's signature of one session key, which is useless with any other.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use super::PublicKey;
use super::access::Authorization;
use super::packet::take_array;
use crate::Duration;
use crate::stream::{Signature, SigningKey, StreamCrypto, VerifyingKey};

const TEXT_PREFIX: &str = "tbt1_";
const CERTIFICATE_LABEL: &[u8] = b"tollbridge token certificate 1";
/// The holder key, the expiry and the issuer's signature, in base64.
pub(super) const ENCODED_CHARACTER_COUNT: usize = ((32 + 8 + 64) * 4_usize).div_ceil(3);

/// A signed, expiring permission to watch one stream.
///
/// `Display` writes the whole secret token, and `FromStr` reads it. `Debug` shows only the expiry.
#[derive(Clone)]
pub struct ViewerToken {
    holder_key: SigningKey,
    expiry_seconds: u64,
    issuer_signature: Signature,
}

/// The public identifier of a token: the start of its holder's public key, which the issuer draws.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 8]);

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", u64::from_be_bytes(self.0))
    }
}

/// Reads the 16 hexadecimal digits that `Display` writes.
impl FromStr for TokenId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_valid = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u64::from_str_radix(text, 16).ok().filter(|_| is_valid);
        number.map(|number| Self(number.to_be_bytes())).ok_or("expected 16 hexadecimal digits")
    }
}

impl From<VerifyingKey> for TokenId {
    fn from(holder_key: VerifyingKey) -> Self {
        Self(std::array::from_fn(|index| holder_key.0[index]))
    }
}

/// Why a text is not a [`ViewerToken`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ParseTokenError {
    /// The prefix is absent.
    #[error("viewer token does not start with \"{TEXT_PREFIX}\"")]
    MissingPrefix,
    /// The text has this wrong number of characters after the prefix.
    #[error(
        "viewer token has {0} characters after \"{TEXT_PREFIX}\", expected {ENCODED_CHARACTER_COUNT}"
    )]
    InvalidLength(usize),
    /// The text after the prefix is not base64url.
    #[error("viewer token is not valid base64url")]
    InvalidEncoding,
}

impl ViewerToken {
    /// Issues a token for the stream `stream_key`, valid until `expiry` after the Unix epoch,
    /// rounded down to seconds. `holder_seed` must be secret, random and new for each token.
    pub fn issue<S: StreamCrypto>(
        token_signing_key: &SigningKey,
        stream_key: &VerifyingKey,
        expiry: Duration,
        holder_seed: [u8; 32],
    ) -> Self {
        Self::certify::<S>((CERTIFICATE_LABEL, token_signing_key), stream_key, expiry, holder_seed)
    }

    /// Issues a token whose certificate starts with `label`.
    pub(super) fn certify<S: StreamCrypto>(
        (label, issuer_key): (&[u8], &SigningKey),
        stream_key: &VerifyingKey,
        expiry: Duration,
        holder_seed: [u8; 32],
    ) -> Self {
        let holder_key = SigningKey(holder_seed);
        let expiry_seconds = expiry.as_millis() / 1_000;
        let certificate = encode_certificate(
            label,
            stream_key,
            &S::derive_verifying_key(&holder_key),
            expiry_seconds,
        );
        let issuer_signature = S::sign_message(issuer_key, &certificate);
        Self { holder_key, expiry_seconds, issuer_signature }
    }

    /// Returns the time since the Unix epoch at which the token expires.
    pub fn get_expiry(&self) -> Duration {
        Duration::from_secs(self.expiry_seconds)
    }

    /// Returns the identifier by which the token is claimed and revoked.
    pub fn get_id<S: StreamCrypto>(&self) -> TokenId {
        S::derive_verifying_key(&self.holder_key).into()
    }

    /// Returns whether `token_key` has issued the token for the stream `stream_key`.
    pub fn is_authentic<S: StreamCrypto>(
        &self,
        token_key: &VerifyingKey,
        stream_key: &VerifyingKey,
    ) -> bool {
        self.is_certified::<S>((CERTIFICATE_LABEL, token_key), stream_key)
    }

    /// Returns whether `issuer_key` has signed the certificate with `label`.
    pub(super) fn is_certified<S: StreamCrypto>(
        &self,
        (label, issuer_key): (&[u8], &VerifyingKey),
        stream_key: &VerifyingKey,
    ) -> bool {
        let holder_key = S::derive_verifying_key(&self.holder_key);
        let certificate = encode_certificate(label, stream_key, &holder_key, self.expiry_seconds);
        S::verify_signature(issuer_key, &certificate, &self.issuer_signature)
    }

    /// Returns the secret text that follows the prefix.
    pub(super) fn encode_text(&self) -> Zeroizing<String> {
        let expiry = self.expiry_seconds.to_be_bytes();
        let bytes =
            Zeroizing::new([&self.holder_key.0[..], &expiry, &self.issuer_signature].concat());
        Zeroizing::new(URL_SAFE_NO_PAD.encode(&*bytes))
    }

    /// Reads `prefix` and the text that follows it.
    pub(super) fn parse_text(prefix: &str, text: &str) -> Result<Self, ParseTokenError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let encoded = text.strip_prefix(prefix).ok_or(ParseTokenError::MissingPrefix)?;
        let character_count = encoded.chars().count();
        if character_count != ENCODED_CHARACTER_COUNT {
            return Err(ParseTokenError::InvalidLength(character_count));
        }
        decode_token(encoded).ok_or(ParseTokenError::InvalidEncoding)
    }

    /// Returns the public proof that the owner of `session_key` holds this token.
    pub(crate) fn create_credential<S: StreamCrypto>(&self, session_key: &PublicKey) -> Vec<u8> {
        self.sign_statement::<S>(&encode_binding(session_key))
    }

    /// Returns the certificate and the holder's signature of `statement`, which starts with a label.
    pub(crate) fn sign_statement<S: StreamCrypto>(&self, statement: &[u8]) -> Vec<u8> {
        [
            &S::derive_verifying_key(&self.holder_key).0[..],
            &self.expiry_seconds.to_be_bytes(),
            &self.issuer_signature,
            &S::sign_message(&self.holder_key, statement),
        ]
        .concat()
    }
}

/// Returns the token of `credential` if it is authentic for the three keys.
pub(super) fn verify_credential<S: StreamCrypto>(
    credential: &[u8],
    token_key: &VerifyingKey,
    stream_key: &VerifyingKey,
    session_key: &PublicKey,
) -> Option<Authorization> {
    let (token, expiry) =
        verify_statement::<S>(credential, token_key, stream_key, &encode_binding(session_key))?;
    Some(Authorization { token: Some(token), relay: None, expiry })
}

/// Returns the token and its expiry if `credential` is an authentic holder's signature of `statement`.
pub(crate) fn verify_statement<S: StreamCrypto>(
    credential: &[u8],
    token_key: &VerifyingKey,
    stream_key: &VerifyingKey,
    statement: &[u8],
) -> Option<(TokenId, Duration)> {
    verify_chain::<S>(credential, (CERTIFICATE_LABEL, token_key), stream_key, statement)
}

/// Like [`verify_statement`], for a certificate with `label` from `issuer_key`.
pub(super) fn verify_chain<S: StreamCrypto>(
    mut credential: &[u8],
    (label, issuer_key): (&[u8], &VerifyingKey),
    stream_key: &VerifyingKey,
    statement: &[u8],
) -> Option<(TokenId, Duration)> {
    let holder_key = VerifyingKey(take_array(&mut credential)?);
    let expiry_seconds = u64::from_be_bytes(take_array(&mut credential)?);
    let issuer_signature = take_array(&mut credential)?;
    let holder_signature = take_array(&mut credential)?;
    let certificate = encode_certificate(label, stream_key, &holder_key, expiry_seconds);
    let is_authentic = S::verify_signature(issuer_key, &certificate, &issuer_signature)
        && S::verify_signature(&holder_key, statement, &holder_signature);
    is_authentic.then_some((holder_key.into(), Duration::from_secs(expiry_seconds)))
}

fn encode_certificate(
    label: &[u8],
    stream_key: &VerifyingKey,
    holder_key: &VerifyingKey,
    expiry_seconds: u64,
) -> Vec<u8> {
    [label, &stream_key.0, &holder_key.0, &expiry_seconds.to_be_bytes()].concat()
}

pub(super) fn encode_binding(session_key: &PublicKey) -> Vec<u8> {
    [&b"tollbridge token binding 1"[..], &session_key.0].concat()
}

impl Drop for ViewerToken {
    fn drop(&mut self) {
        self.holder_key.0.zeroize();
    }
}

impl fmt::Debug for ViewerToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("ViewerToken");
        fields.field("expiry_seconds", &self.expiry_seconds).finish_non_exhaustive()
    }
}

impl fmt::Display for ViewerToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", *self.encode_text())
    }
}

/// Ignores a byte order mark and surrounding whitespace.
impl FromStr for ViewerToken {
    type Err = ParseTokenError;

    fn from_str(text: &str) -> Result<Self, ParseTokenError> {
        Self::parse_text(TEXT_PREFIX, text)
    }
}

fn decode_token(encoded: &str) -> Option<ViewerToken> {
    let bytes = Zeroizing::new(URL_SAFE_NO_PAD.decode(encoded).ok()?);
    let mut rest = bytes.as_slice();
    Some(ViewerToken {
        holder_key: SigningKey(take_array(&mut rest)?),
        expiry_seconds: u64::from_be_bytes(take_array(&mut rest)?),
        issuer_signature: take_array(&mut rest)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StandardSuite;
    use crate::session::access::CREDENTIAL_BYTES;

    #[test]
    fn credential_is_valid_only_unaltered_and_with_its_session_key() {
        let (issuer_key, stream_key) = (SigningKey([1; 32]), VerifyingKey([2; 32]));
        let token_key = StandardSuite::derive_verifying_key(&issuer_key);
        let expiry = Duration::from_secs(1_800_000_000);
        let token = ViewerToken::issue::<StandardSuite>(&issuer_key, &stream_key, expiry, [3; 32]);
        let session_key = PublicKey([4; 32]);
        let credential = token.create_credential::<StandardSuite>(&session_key);
        let verify_for_key = |credential: &[u8], key| {
            verify_credential::<StandardSuite>(credential, &token_key, &stream_key, &key)
        };

        assert_eq!(credential.len(), CREDENTIAL_BYTES);
        let expected =
            Authorization { token: Some(token.get_id::<StandardSuite>()), relay: None, expiry };
        assert_eq!(verify_for_key(&credential, session_key), Some(expected));
        assert_eq!(verify_for_key(&credential, PublicKey([5; 32])), None);
        for offset in 0..CREDENTIAL_BYTES {
            let mut altered = credential.clone();
            altered[offset] ^= 1;
            assert_eq!(verify_for_key(&altered, session_key), None, "offset {offset}");
        }
    }
}
