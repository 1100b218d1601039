//! Checks the tokens that HTTP requests carry as text.

use tollbridge_proto::session::ViewerToken;
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::{StandardSuite, StreamDescriptor};

/// The public keys of a stream with tokens.
#[derive(Debug, Clone, Copy)]
pub(crate) struct TokenVerifier {
    token_key: VerifyingKey,
    stream_key: VerifyingKey,
}

impl TokenVerifier {
    /// Returns `None` if the stream requires no token.
    pub(crate) fn new(descriptor: &StreamDescriptor) -> Option<Self> {
        Some(Self { token_key: descriptor.token_key?, stream_key: descriptor.verifying_key })
    }

    /// Returns the token of `proof` and its expiry, if it was issued for this stream.
    #[cfg(feature = "public")]
    pub(crate) fn verify_proof(
        &self,
        proof: &tollbridge_proto::tokens::AccessProof,
    ) -> Option<(tollbridge_proto::session::TokenId, tollbridge_proto::Duration)> {
        proof.verify_token::<StandardSuite>(&self.token_key, &self.stream_key)
    }

    /// Returns the token in `text` if it was issued for this stream, even if it has expired. An
    /// error does not quote `text`.
    pub(crate) fn parse_token(&self, text: &str) -> Result<ViewerToken, String> {
        let token = text.parse::<ViewerToken>().map_err(|error| error.to_string())?;
        match token.is_authentic::<StandardSuite>(&self.token_key, &self.stream_key) {
            true => Ok(token),
            false => Err("viewer token was not issued for this stream".into()),
        }
    }
}
