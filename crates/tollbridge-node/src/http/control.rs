//! Status, health and the user's limits.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Deserializer, Serialize};
use tollbridge_proto::{Bitrate, LAYER_COUNT, Phase, Role, SkipReason, Status, ViewerLimits};

use crate::NodeHandle;

/// The age of the newest base segment above which the feed counts as stalled: ten chunks.
const MAX_BASE_AGE_MS: u64 = 2_000;

#[derive(Serialize)]
pub(super) struct StatusBody {
    role: &'static str,
    version: &'static str,
    playout_delay_ms: u64,
    skip_reason: Option<SkipReason>,
    limits: LimitsBody,
    #[serde(flatten)]
    status: Status,
}

#[derive(Serialize)]
pub(super) struct LimitsBody {
    relay: bool,
    max_upload_kbps: Option<u64>,
    max_layer: usize,
    upload_quota_bytes: Option<u64>,
}

/// A JSON merge patch: an absent field keeps its limit, and `null` removes it.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct LimitsPatch {
    #[serde(deserialize_with = "deserialize_present")]
    relay: Option<bool>,
    #[serde(deserialize_with = "deserialize_present")]
    max_upload_kbps: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_present")]
    max_layer: Option<Option<usize>>,
    #[serde(deserialize_with = "deserialize_present")]
    upload_quota_bytes: Option<Option<u64>>,
}

pub(super) async fn get_status(State(node): State<NodeHandle>) -> Json<StatusBody> {
    let (status, limits) = node.get_status_and_limits().await;
    Json(StatusBody {
        role: get_role_name(node.get_role()),
        version: env!("CARGO_PKG_VERSION"),
        playout_delay_ms: node.get_playout_delay().as_millis(),
        skip_reason: node.borrow_playout_log().get_skip_reason(),
        limits: limits.into(),
        status,
    })
}

pub(super) async fn get_health(State(node): State<NodeHandle>) -> (StatusCode, String) {
    match check_health(&node.get_status().await) {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

pub(super) async fn get_limits(State(node): State<NodeHandle>) -> Json<LimitsBody> {
    Json(node.get_limits().await.into())
}

pub(super) async fn patch_limits(
    State(node): State<NodeHandle>,
    Json(patch): Json<LimitsPatch>,
) -> Result<Json<LimitsBody>, (StatusCode, String)> {
    patch.validate_fields().map_err(|reason| (StatusCode::UNPROCESSABLE_ENTITY, reason + "\n"))?;
    let limits = (node.update_limits(move |limits| patch.apply_to(limits)).await)
        .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")))?;
    Ok(Json(limits.into()))
}

pub(super) async fn post_end(State(node): State<NodeHandle>) -> (StatusCode, &'static str) {
    node.request_end();
    (StatusCode::ACCEPTED, "the next chunk ends the broadcast\n")
}

/// Returns why the node does not carry the stream, unless it does or the broadcast has ended.
pub(super) fn check_health(status: &Status) -> Result<(), String> {
    match (status.phase, status.base_age_ms) {
        (Phase::Ended, _) => Ok(()),
        (Phase::Draining, _) => Err("draining".into()),
        (Phase::Unauthorized, _) => Err("an origin refused the viewer token".into()),
        (_, None) => Err("no chunk has arrived yet".into()),
        (_, Some(0..=MAX_BASE_AGE_MS)) => Ok(()),
        (_, Some(age_ms)) => Err(format!("the feed has stalled: no chunk for {age_ms} ms")),
    }
}

pub(super) fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Publisher { .. } => "publisher",
        Role::Origin => "origin",
        Role::Viewer => "viewer",
    }
}

impl LimitsPatch {
    fn validate_fields(&self) -> Result<(), String> {
        if let Some(Some(layer @ LAYER_COUNT..)) = self.max_layer {
            return Err(format!("max_layer: expected 0 to {}, found {layer}", LAYER_COUNT - 1));
        }
        if self.max_upload_kbps == Some(Some(0)) {
            return Err("max_upload_kbps: expected at least 1; to stop relaying, set relay".into());
        }
        Ok(())
    }

    fn apply_to(&self, limits: &mut ViewerLimits) {
        limits.relay = self.relay.unwrap_or(limits.relay);
        limits.upload_quota_bytes = self.upload_quota_bytes.unwrap_or(limits.upload_quota_bytes);
        if let Some(kbps) = self.max_upload_kbps {
            limits.max_upload = kbps.map(Bitrate::from_kbps);
        }
        if let Some(layer) = self.max_layer {
            limits.max_layer_count = layer.map_or(LAYER_COUNT, |layer| layer + 1);
        }
    }
}

impl From<ViewerLimits> for LimitsBody {
    fn from(limits: ViewerLimits) -> Self {
        Self {
            relay: limits.relay,
            max_upload_kbps: limits.max_upload.map(Bitrate::as_kbps),
            max_layer: limits.max_layer_count.saturating_sub(1),
            upload_quota_bytes: limits.upload_quota_bytes,
        }
    }
}

/// Distinguishes a field that is `null` from one that is absent.
fn deserialize_present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}
