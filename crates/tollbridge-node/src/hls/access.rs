//! Admits HLS players by their tokens.
//!
//! The multivariant playlist gives each player a claim in the query of its media playlists. Each
//! request for one of those repeats the claim, so an origin keeps no session and any other can take over.

use axum::http::StatusCode;
use serde::Deserialize;
use tollbridge_proto::StandardSuite;
use tollbridge_proto::session::{TokenId, ViewerToken};
use tollbridge_proto::tokens::{Claim, DeviceId, Refusal};

use super::Hls;
use super::clients::claim_for_client;
use crate::public::{Rejection, access_ledger, check_revocation};
use crate::{NodeHandle, generate_random_bytes, read_unix_time};

/// Another origin's clock may be this far ahead. The ledger would count a later claim as a new one
/// whenever it has no record of the device.
const MAX_CLAIM_LEAD_MS: u64 = 30_000;

/// The query of a playlist's URL. A stream without tokens ignores it.
#[derive(Deserialize)]
pub(super) struct AccessQuery {
    token: Option<String>,
    claim: Option<String>,
    /// Asks only for the state of a media playlist, beside the player that loads it.
    probe: Option<String>,
}

impl AccessQuery {
    pub fn is_probe(&self) -> bool {
        self.probe.is_some()
    }

    /// Returns the query for the media playlists of a player, or `None` on an open stream. It
    /// displaces no device, since link previews and probes also load the multivariant playlist.
    pub async fn create_player_query(
        &self,
        node: &NodeHandle,
    ) -> Result<Option<String>, Rejection> {
        let Some(token) = self.verify_token(node)? else { return Ok(None) };
        let id = token.get_id::<StandardSuite>();
        check_revocation(node, id).await?;
        let random = generate_random_bytes().map_err(Rejection::from_unavailable)?;
        let device = DeviceId(std::array::from_fn(|index| random[index]));
        let new_claim = Claim { time_ms: read_unix_time().as_millis(), device };
        let Claim { time_ms, device } = self.claim.as_deref().map_or(Ok(new_claim), parse_claim)?;
        Ok(Some(format!("?token={token}&claim={time_ms}-{}", hex::encode(device.0))))
    }

    /// Returns the query with which the player of a media playlist loads another one.
    pub fn format_player_query(&self) -> String {
        let is_plain =
            |text: &str| text.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'"');
        match (&self.token, &self.claim) {
            // A stream without tokens has verified neither.
            (Some(token), Some(claim)) if is_plain(token) && is_plain(claim) => {
                format!("?token={token}&claim={claim}")
            }
            _ => String::new(),
        }
    }

    /// Returns the claim of a player with a valid token, or `None` on an open stream.
    pub async fn check_player(
        &self,
        node: &NodeHandle,
    ) -> Result<Option<(TokenId, Claim)>, Rejection> {
        let Some(token) = self.verify_token(node)? else { return Ok(None) };
        let claim = parse_claim(self.claim.as_deref().unwrap_or_default())?;
        let id = token.get_id::<StandardSuite>();
        check_revocation(node, id).await?;
        Ok(Some((id, claim)))
    }

    fn verify_token(&self, node: &NodeHandle) -> Result<Option<ViewerToken>, Rejection> {
        let Some(verifier) = node.get_token_verifier() else { return Ok(None) };
        let reject = |cause: &str| Rejection::new(StatusCode::UNAUTHORIZED, cause);
        let text = self.token.as_ref().ok_or_else(|| reject("the stream requires ?token=TOKEN"))?;
        let token = verifier.parse_token(text).map_err(|cause| reject(&cause))?;
        match read_unix_time() < token.get_expiry() {
            true => Ok(Some(token)),
            false => Err(reject("the viewer token has expired")),
        }
    }
}

/// Records `claim` for the client `device`. A probe replaces no other client of that claim.
pub(super) async fn claim_token(
    hls: &Hls,
    (id, claim): (TokenId, Claim),
    device: DeviceId,
    is_probe: bool,
) -> Result<(), Rejection> {
    let try_claim = |may_replace| {
        access_ledger(&hls.node, move |ledger| {
            claim_for_client(ledger, id, Claim { device, ..claim }, may_replace)
        })
    };
    if try_claim(false).await? || is_probe {
        return Ok(());
    }
    match hls.client_changes.check_key(&[id.0, claim.device.0]) {
        Ok(()) => try_claim(true).await.map(drop),
        Err(_) => Err(Rejection::new(StatusCode::CONFLICT, Refusal::Displaced)),
    }
}

fn parse_claim(text: &str) -> Result<Claim, Rejection> {
    let claim = text.split_once('-').and_then(|(time_ms, device)| {
        let device = DeviceId(hex::FromHex::from_hex(device).ok()?);
        Some(Claim { time_ms: time_ms.parse().ok()?, device })
    });
    let max_time_ms = read_unix_time().as_millis() + MAX_CLAIM_LEAD_MS;
    claim.filter(|claim| claim.time_ms <= max_time_ms).ok_or_else(|| {
        Rejection::new(StatusCode::BAD_REQUEST, "claim: expected the value in /hls/live.m3u8")
    })
}
