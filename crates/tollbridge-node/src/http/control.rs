//! Status, health and the end of the broadcast.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use tollbridge_proto::{Phase, Role, SigningPermission, SkipReason, Status};

use crate::NodeHandle;
use crate::limits::LimitSet;

/// The age of the newest base segment above which the feed counts as stalled: ten chunks.
const MAX_BASE_AGE_MS: u64 = 2_000;

#[derive(Serialize)]
pub(super) struct StatusBody {
    role: &'static str,
    version: &'static str,
    playout_delay_ms: u64,
    skip_reason: Option<SkipReason>,
    limits: LimitSet,
    #[serde(flatten)]
    status: Status,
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
    match check_health(&node.get_status().await, node.is_picture_frozen()) {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

pub(super) async fn post_end(State(node): State<NodeHandle>) -> (StatusCode, &'static str) {
    let state = node.get_signing_state(false).await;
    if state.is_ok_and(|(_, state)| state.permission == SigningPermission::Denied) {
        return (
            StatusCode::CONFLICT,
            "this publisher does not sign: it stands by, or no origin answers\n",
        );
    }
    node.request_end();
    (StatusCode::ACCEPTED, "the broadcast ends after the buffered input\n")
}

/// Returns why the node does not carry a moving picture, unless it does, stands by with one, or the
/// broadcast has ended.
pub(super) fn check_health(status: &Status, is_picture_frozen: bool) -> Result<(), String> {
    match (status.phase, status.base_age_ms) {
        (Phase::Live | Phase::Standby, _) if is_picture_frozen => {
            Err("the picture is frozen: the feed continues without new pictures".into())
        }
        (Phase::Ended | Phase::Standby, _) => Ok(()),
        (Phase::Unreachable, _) => Err("no origin answers".into()),
        (Phase::Waiting, _) => Err("the broadcast has not started yet".into()),
        (Phase::Draining, _) => Err("draining".into()),
        (Phase::Unauthorized, _) => Err("an origin refused the viewer token".into()),
        (Phase::NoCapacity, _) => Err("the origins and relays have no uplink to spare".into()),
        (Phase::Stalled, None) => Err("the broadcast is interrupted: no chunk is arriving".into()),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn health_depends_on_the_phase_before_the_age_of_the_newest_chunk() {
        for (phase, base_age_ms, expected) in [
            (Phase::Live, Some(2_000), Ok(())),
            (Phase::Live, Some(2_001), Err("the feed has stalled: no chunk for 2001 ms")),
            (Phase::Joining, None, Err("no chunk has arrived yet")),
            (Phase::Unreachable, Some(0), Err("no origin answers")),
            (Phase::Waiting, Some(0), Err("the broadcast has not started yet")),
            (Phase::Standby, None, Ok(())),
            (Phase::Ended, Some(60_000), Ok(())),
        ] {
            let status = Status { phase, base_age_ms, ..Status::default() };
            assert_eq!(check_health(&status, false), expected.map_err(String::from), "{phase:?}");
        }
    }
}
