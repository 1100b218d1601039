//! `GET /stream.json`.

use std::str::FromStr;

use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use tollbridge_proto::session::Contact;
use tollbridge_proto::{ManifestOrigin, StreamManifest};

use super::PublicConfig;
use crate::NodeHandle;
use crate::transport::Certificate;

/// The base URL of a public listener, as fans reach it. It ends with a slash.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ListenerUrl(String);

impl FromStr for ListenerUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text.trim().parse::<Uri>().ok())
            .filter(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
            .filter(|uri| uri.query().is_none())
            .map(|uri| Self(format!("{}/", uri.to_string().trim_end_matches('/'))))
            .ok_or("expected an HTTP or HTTPS URL without a query, such as https://a.example/")
    }
}

pub(super) fn build_router(node: NodeHandle, config: &PublicConfig) -> Router {
    let keys = node.get_public_keys();
    let manifest = StreamManifest {
        version: StreamManifest::VERSION,
        verifying_key: keys.verifying_key.0,
        feed_key: keys.feed_key.0,
        token_key: keys.token_key.map(|key| key.0),
        playout_delay_ms: node.get_playout_delay().as_millis() as u32,
        origins: config
            .sole_origin_address
            .map(|address| ManifestOrigin { key: keys.session_key.0, address })
            .into_iter()
            .collect(),
        fingerprint: Certificate::derive(keys.verifying_key).get_fingerprint(),
        websocket_key: keys.session_key.0,
        listener_urls: config.listener_urls.iter().map(|url| url.0.clone()).collect(),
    };
    Router::new().route("/stream.json", get(get_manifest)).with_state((node, manifest))
}

async fn get_manifest(
    State((node, manifest)): State<(NodeHandle, StreamManifest)>,
) -> Result<Json<StreamManifest>, StatusCode> {
    if !manifest.origins.is_empty() {
        return Ok(Json(manifest));
    }
    let build_origin = |contact: &Contact| ManifestOrigin {
        key: contact.key.0,
        address: contact.locator.get_address(),
    };
    let origins =
        node.access_peer(move |peer, _| peer.get_origins().iter().map(build_origin).collect());
    let origins = origins.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(Json(StreamManifest { origins, ..manifest }))
}
