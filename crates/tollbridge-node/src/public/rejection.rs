//! The public listener's error responses, and the checks of a token that cause some of them.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tollbridge_proto::session::TokenId;
use tollbridge_proto::tokens::{Refusal, TokenLedger};

use crate::NodeHandle;

const QUERY_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(50);

/// An error response, which no cache stores.
pub(crate) struct Rejection(StatusCode, String);

impl Rejection {
    pub fn new(status: StatusCode, cause: impl ToString) -> Self {
        Self(status, cause.to_string())
    }

    pub fn from_unavailable(cause: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, cause)
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        let retry_header = self.0.is_server_error().then_some([(header::RETRY_AFTER, "2")]);
        (self.0, retry_header, self.1 + "\n").into_response()
    }
}

/// Waits for the other servers' answer if this origin lacks part of their revocations.
pub(crate) async fn check_revocation(node: &NodeHandle, id: TokenId) -> Result<(), Rejection> {
    let query_token = || node.access_peer(move |peer, now| peer.query_token(now, id));
    while query_token().await.map_err(Rejection::from_unavailable)? {
        tokio::time::sleep(QUERY_POLL_INTERVAL).await;
    }
    access_ledger(node, move |ledger| ledger.check_revocation(id)).await
}

pub(crate) async fn access_ledger<T: Default + Send + 'static>(
    node: &NodeHandle,
    access: impl FnOnce(&mut TokenLedger) -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Rejection> {
    let result =
        node.access_peer(|peer, _| peer.get_token_ledger_mut().map_or(Ok(T::default()), access));
    let result = result.await.map_err(Rejection::from_unavailable)?;
    result.map_err(|refusal| match refusal {
        Refusal::Displaced => Rejection::new(StatusCode::CONFLICT, refusal),
        Refusal::Revoked => Rejection::new(StatusCode::FORBIDDEN, refusal),
    })
}
