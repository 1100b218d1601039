//! `GET /health`, for a load balancer.
//!
//! It fails only if another origin would serve a fan better. Before the broadcast and during an
//! outage of the whole feed it passes, since the page must load then too.

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;

use crate::NodeHandle;

pub(super) fn build_router(node: NodeHandle) -> Router {
    Router::new().route("/health", get(get_health)).with_state(node)
}

async fn get_health(State(node): State<NodeHandle>) -> (StatusCode, &'static str) {
    match node.access_peer(|peer, now| (peer.is_draining(), peer.is_cut_off(now))).await {
        Ok((false, false)) => (StatusCode::OK, "ok\n"),
        Ok((false, true)) => {
            (StatusCode::SERVICE_UNAVAILABLE, "this origin has no feed, and another may have it\n")
        }
        Ok((true, _)) | Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "draining\n"),
    }
}
