//! `GET /limits` and `PATCH /limits`.

use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::Mutex;
use tollbridge_proto::{Bitrate, ViewerLimits};

use crate::limits::{LimitSet, LimitsPatch, LimitsStore};
use crate::quantity::{InvalidQuantity, parse_rate, parse_size};
use crate::{NodeHandle, NodeStopped};

/// The lock also makes patches reach the node and the file in the same order.
pub(super) type SharedStore = Arc<Mutex<Option<LimitsStore>>>;

#[derive(Serialize)]
pub(super) struct PatchResponse {
    #[serde(flatten)]
    limits: LimitSet,
    #[serde(skip_serializing_if = "Option::is_none")]
    save_error: Option<String>,
}

/// A JSON merge patch: an absent field keeps its limit, and `null` removes it.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct PatchFields {
    #[serde(deserialize_with = "deserialize_present")]
    relay: Option<bool>,
    #[serde(deserialize_with = "deserialize_present")]
    max_upload: Option<Option<String>>,
    #[serde(deserialize_with = "deserialize_present")]
    max_upload_kbps: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_present")]
    max_layer: Option<Option<usize>>,
    #[serde(deserialize_with = "deserialize_present")]
    upload_quota: Option<Option<String>>,
    #[serde(deserialize_with = "deserialize_present")]
    upload_quota_bytes: Option<Option<u64>>,
}

/// The fields in a JSON object. A derived `Deserialize` would also take them from an array.
pub(super) struct PatchRequest(PatchFields);

pub(super) async fn get_limits(State(node): State<NodeHandle>) -> Json<LimitSet> {
    Json(node.get_limits().await.into())
}

pub(super) async fn patch_limits(
    State(node): State<NodeHandle>,
    Extension(store): Extension<SharedStore>,
    Json(PatchRequest(fields)): Json<PatchRequest>,
) -> Result<Json<PatchResponse>, (StatusCode, String)> {
    let patch =
        fields.build_patch().map_err(|reason| (StatusCode::UNPROCESSABLE_ENTITY, reason + "\n"))?;
    let mut store = store.lock_owned().await;
    // The task completes even if the client disconnects, so the node and the file stay in step.
    let task = tokio::task::spawn_blocking(move || apply_patch(&node, store.as_mut(), patch));
    match task.await {
        Ok(Ok(response)) => Ok(Json(response)),
        Ok(Err(error)) => Err((StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n"))),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, format!("{error}\n"))),
    }
}

/// A limit applies even if it cannot be saved: a full disk must not keep a viewer relaying.
fn apply_patch(
    node: &NodeHandle,
    store: Option<&mut LimitsStore>,
    patch: LimitsPatch,
) -> Result<PatchResponse, NodeStopped> {
    let update = move |limits: &mut ViewerLimits| {
        *limits = LimitSet::from(*limits).apply_patch(patch).into();
    };
    let limits = pollster::block_on(node.update_limits(update))?.into();
    let save_error = store.and_then(|store| store.save_patch(patch).err());
    if let Some(error) = &save_error {
        tracing::warn!(%error, "cannot save the limits, so a restart will lose this change");
    }
    Ok(PatchResponse { limits, save_error: save_error.map(|error| error.to_string()) })
}

impl PatchFields {
    fn build_patch(self) -> Result<LimitsPatch, String> {
        let patch = LimitsPatch {
            relay: self.relay.map(Some),
            max_upload_kbps: merge_forms(
                ("max_upload", self.max_upload),
                ("max_upload_kbps", self.max_upload_kbps),
                |text| parse_rate(text).map(Bitrate::as_kbps),
            )?,
            max_layer: self.max_layer,
            upload_quota_bytes: merge_forms(
                ("upload_quota", self.upload_quota),
                ("upload_quota_bytes", self.upload_quota_bytes),
                parse_size,
            )?,
        };
        LimitSet::default().apply_patch(patch).validate_fields().map(|()| patch)
    }
}

/// Returns the change of a limit that has one key for text and one for a number.
fn merge_forms(
    (text_key, text): (&str, Option<Option<String>>),
    (number_key, number): (&str, Option<Option<u64>>),
    parse_text: fn(&str) -> Result<u64, InvalidQuantity>,
) -> Result<Option<Option<u64>>, String> {
    match (text, number) {
        (None, _) => Ok(number),
        (Some(text), None) => (text.as_deref().map(parse_text).transpose().map(Some))
            .map_err(|error| format!("{text_key}: {error}")),
        (Some(_), Some(_)) => Err(format!("{text_key}: {number_key} sets the same limit")),
    }
}

impl<'de> Deserialize<'de> for PatchRequest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor)
    }
}

struct ObjectVisitor;

impl<'de> Visitor<'de> for ObjectVisitor {
    type Value = PatchRequest;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<PatchRequest, A::Error> {
        PatchFields::deserialize(MapAccessDeserializer::new(map)).map(PatchRequest)
    }
}

/// Distinguishes a field that is `null` from one that is absent.
fn deserialize_present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}
