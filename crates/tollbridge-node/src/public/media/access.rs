//! Grants the keys of a stream with tokens, and checks the key in a URL.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;
use tollbridge_proto::http::ResourceName;
use tollbridge_proto::stream::get_chunk_at;
use tollbridge_proto::tokens::{AccessProof, Claim};
use tollbridge_proto::{Duration, StandardSuite};

use super::{Media, lock_mutex};
use crate::public::{Rejection, access_ledger, check_revocation};
use crate::{read_clock, read_unix_time};

/// `start` also opens with the key of a chunk this far from the live one.
const START_KEY_TOLERANCE: u32 = 15;
/// A grant also covers the chunks that have been due for this long.
const GRANT_HISTORY: Duration = Duration::from_secs(3);

/// Claims the token for the device, as a session does, and answers with the next keys.
pub(super) async fn get_grant(
    State(media): State<Arc<Media>>,
    headers: HeaderMap,
) -> Result<Response, Rejection> {
    let verifier = (media.node.get_token_verifier())
        .ok_or_else(|| Rejection::new(StatusCode::NOT_FOUND, "the stream requires no token"))?;
    let reject = |cause: &str| Rejection::new(StatusCode::UNAUTHORIZED, cause);
    let text = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let proof: AccessProof = text.unwrap_or_default().parse().map_err(reject)?;
    let (token, expiry) = (verifier.verify_proof(&proof))
        .ok_or_else(|| reject("viewer token was not issued for this stream"))?;
    let unix_time = read_unix_time();
    if unix_time >= expiry {
        return Err(reject("the viewer token has expired"));
    }
    check_revocation(&media.node, token).await?;
    let started_at = unix_time - Duration::from_millis(proof.age_ms.into());
    let claim = Claim { time_ms: started_at.as_millis(), device: proof.device };
    access_ledger(&media.node, move |ledger| {
        ledger.claim_token(unix_time, token, ledger.order_claim(token, claim, started_at))
    })
    .await?;

    let clock = lock_mutex(&media.catalog).get_clock(read_clock());
    let Some((secret, (timeline, live_chunk))) = lock_mutex(&media.access_secret).zip(clock) else {
        return Ok(StatusCode::NO_CONTENT.into_response());
    };
    let history = get_chunk_at(media.node.get_playout_delay() + GRANT_HISTORY);
    let grant = secret.create_grant::<StandardSuite>(
        timeline,
        live_chunk.saturating_sub(history),
        live_chunk,
    );
    Ok(grant.encode().into_response())
}

pub(super) fn check_key(media: &Media, key: &str, name: &ResourceName) -> Result<(), Rejection> {
    if media.node.get_token_verifier().is_none() || !name.has_media() {
        return Err(Rejection::new(StatusCode::NOT_FOUND, "the resource has no key"));
    }
    let clock = lock_mutex(&media.catalog).get_clock(read_clock());
    let (secret, (timeline, live_chunk)) = (lock_mutex(&media.access_secret).zip(clock))
        .ok_or_else(|| Rejection::new(StatusCode::NOT_FOUND, "this origin has no feed"))?;
    let chunks = match name.get_chunk() {
        Some(chunk) => vec![chunk],
        None => vec![
            live_chunk.saturating_sub(START_KEY_TOLERANCE),
            live_chunk,
            live_chunk.saturating_add(START_KEY_TOLERANCE),
        ],
    };
    let is_valid = chunks.into_iter().any(|chunk| {
        let expected = secret.derive_key::<StandardSuite>(timeline, chunk).to_string();
        expected.as_bytes().ct_eq(key.as_bytes()).into()
    });
    match is_valid {
        true => Ok(()),
        false => Err(Rejection::new(StatusCode::FORBIDDEN, "the key does not open this resource")),
    }
}
