//! The revocation of viewer tokens.

use axum::extract::State;
use axum::http::StatusCode;
use tollbridge_proto::StandardSuite;

use crate::NodeHandle;
use crate::files::wait_for_save;

/// Holds 100 tokens, whose signatures take about 10 ms to verify.
pub(super) const MAX_BODY_BYTES: usize = 16 << 10;

/// Revokes the tokens in `body`, one per line, or none of them if a line is invalid.
pub(super) async fn post_revoke(
    State(node): State<NodeHandle>,
    body: String,
) -> Result<String, (StatusCode, String)> {
    let verifier = (node.get_token_verifier())
        .ok_or((StatusCode::CONFLICT, "the stream requires no token\n".into()))?;
    let lines = (1..).zip(body.lines()).filter(|(_, line)| !line.trim().is_empty());
    let parse_line = |(line_number, line)| match verifier.parse_token(line) {
        Ok(token) => Ok(token.get_id::<StandardSuite>()),
        Err(cause) => Err((StatusCode::BAD_REQUEST, format!("line {line_number}: {cause}\n"))),
    };
    let tokens = lines.map(parse_line).collect::<Result<Vec<_>, _>>()?;
    let token_count = tokens.len();
    if token_count == 0 {
        return Err((StatusCode::BAD_REQUEST, "expected one viewer token per line\n".into()));
    }
    let revocation = node.access_peer(move |peer, _| {
        if let Some(ledger) = peer.get_token_ledger_mut() {
            tokens.into_iter().for_each(|token| ledger.revoke_token(token));
        }
    });
    revocation.await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")))?;
    tracing::info!(token_count, "revoked viewer tokens");
    if let Some(store) = node.get_revocation_store().get()
        && let Err(error) = wait_for_save(store.save_revocations(&node)).await
    {
        let message = format!("the revocation applies, but is not saved: {error}\n");
        return Err((StatusCode::INTERNAL_SERVER_ERROR, message));
    }
    Ok(format!("revoked tokens: {token_count}\n"))
}
