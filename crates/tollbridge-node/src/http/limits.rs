//! `GET /limits`, `PATCH /limits` and `DELETE /limits/count`.

use std::error::Error;
use std::fmt;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::{
    AppliedChange, LimitSet, LimitsController, LimitsPatch, validate_upload_limit,
};
use crate::quantity::{parse_rate, parse_size};
use crate::{NodeHandle, NodeStopped};

type ChangeResult = Result<Json<ChangeResponse>, (StatusCode, String)>;

#[derive(Serialize)]
pub(super) struct ChangeResponse {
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
    Extension(controller): Extension<LimitsController>,
    Json(PatchRequest(fields)): Json<PatchRequest>,
) -> ChangeResult {
    let patch =
        fields.build_patch().map_err(|reason| (StatusCode::UNPROCESSABLE_ENTITY, reason + "\n"))?;
    build_response(controller.apply_patch(patch).await)
}

/// An origin or a relay server has only the limit of its rate.
pub(super) async fn patch_server_limits(
    controller: Extension<LimitsController>,
    Json(PatchRequest(fields)): Json<PatchRequest>,
) -> ChangeResult {
    let PatchFields {
        relay: None,
        max_layer: None,
        upload_quota: None,
        upload_quota_bytes: None,
        ..
    } = fields
    else {
        let reason = "a server takes only max_upload and max_upload_kbps\n";
        return Err((StatusCode::UNPROCESSABLE_ENTITY, reason.into()));
    };
    let response = patch_limits(controller, Json(PatchRequest(fields))).await?;
    tracing::info!(max_upload_kbps = response.limits.max_upload_kbps, "set the upload limit");
    Ok(response)
}

pub(super) async fn delete_count(
    Extension(controller): Extension<LimitsController>,
) -> ChangeResult {
    build_response(controller.reset_count().await)
}

fn build_response(result: Result<AppliedChange, NodeStopped>) -> ChangeResult {
    let AppliedChange { limits, save_error } =
        result.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")))?;
    Ok(Json(ChangeResponse { limits, save_error: save_error.map(|error| error.to_string()) }))
}

impl PatchFields {
    fn build_patch(self) -> Result<LimitsPatch, String> {
        let patch = LimitsPatch {
            relay: self.relay.map(Some),
            max_upload_kbps: merge_forms(
                ("max_upload", self.max_upload),
                ("max_upload_kbps", self.max_upload_kbps),
                |text| Ok(validate_upload_limit(parse_rate(text)?.as_kbps())?),
            )?,
            max_layer: self.max_layer,
            upload_quota_bytes: merge_forms(
                ("upload_quota", self.upload_quota),
                ("upload_quota_bytes", self.upload_quota_bytes),
                |text| Ok(parse_size(text)?),
            )?,
        };
        LimitSet::default().apply_patch(patch).validate_fields().map(|()| patch)
    }
}

/// Returns the change of a limit that has one key for text and one for a number.
fn merge_forms(
    (text_key, text): (&str, Option<Option<String>>),
    (number_key, number): (&str, Option<Option<u64>>),
    parse_text: fn(&str) -> Result<u64, Box<dyn Error>>,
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
