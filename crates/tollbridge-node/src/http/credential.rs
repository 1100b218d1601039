//! The credential of a request that changes a server.

use std::fmt;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use tollbridge_proto::session::{RelayCredential, SecretKey};

const DERIVATION_LABEL: &str = "tollbridge control credential 1";
const REFUSAL_TEXT: &str = "a change needs the Authorization header that `tollbridge credential \
    KEY_FILE` prints for this origin's key, this relay's credential file, or a publisher's feed.key\n";

/// A bearer token that proves access to a server's secret key, and does not reveal that key.
#[derive(Clone)]
pub struct ControlCredential(String);

impl ControlCredential {
    /// Returns the credential of an origin's key or of the feed key.
    pub fn derive_from_key(key: &SecretKey) -> Self {
        Self::derive_from_secret(&key.0)
    }

    /// Returns the credential of the relay servers that have `credential`.
    pub fn derive_for_relay(credential: &RelayCredential) -> Self {
        Self::derive_from_secret(credential.to_string().as_bytes())
    }

    fn derive_from_secret(secret: &[u8]) -> Self {
        Self(hex::encode(Sha256::new_with_prefix(DERIVATION_LABEL).chain_update(secret).finalize()))
    }

    /// Returns the value of the `Authorization` header.
    pub fn format_header_value(&self) -> String {
        format!("Bearer {}", self.0)
    }

    fn matches_request(&self, request: &Request) -> bool {
        let value = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        value.and_then(|value| value.split_once(' ')).is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && token.trim().as_bytes().ct_eq(self.0.as_bytes()).into()
        })
    }
}

impl fmt::Debug for ControlCredential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ControlCredential(..)")
    }
}

/// Refuses each change that lacks `credential`, and so every change if that is `None`.
pub(super) async fn require_credential(
    State(credential): State<Option<ControlCredential>>,
    request: Request,
    next: Next,
) -> Response {
    if request.method().is_safe() || credential.is_some_and(|own| own.matches_request(&request)) {
        return next.run(request).await;
    }
    let challenge = [(WWW_AUTHENTICATE, "Bearer realm=\"tollbridge\"")];
    (StatusCode::UNAUTHORIZED, challenge, REFUSAL_TEXT).into_response()
}
