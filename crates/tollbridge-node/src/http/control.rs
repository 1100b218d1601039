//! Status and health.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use tollbridge_media::{FeedFault, IngestStatus};
use tollbridge_proto::tokens::Refusal;
use tollbridge_proto::{FeedSummary, LAYER_COUNT, Phase, Role, SkipReason, Status};

use crate::NodeHandle;
use crate::limits::LimitSet;
use crate::playout::PlayoutLog;

/// The age of the newest base segment above which the feed counts as stalled: ten chunks.
const MAX_BASE_AGE_MS: u64 = 2_000;

#[derive(Serialize)]
pub(super) struct StatusBody {
    role: &'static str,
    version: &'static str,
    playout_delay_ms: u64,
    ingest_delay_ms: Option<u16>,
    skip_reason: Option<SkipReason>,
    limits: LimitSet,
    #[serde(skip_serializing_if = "Option::is_none")]
    ingest: Option<IngestStatus>,
    #[serde(flatten)]
    status: Status,
}

pub(super) async fn get_status(State(node): State<NodeHandle>) -> Json<StatusBody> {
    let (status, limits) = node.get_status_and_limits().await;
    Json(StatusBody {
        role: get_role_name(node.get_role()),
        version: env!("CARGO_PKG_VERSION"),
        playout_delay_ms: node.get_playout_delay().as_millis(),
        ingest_delay_ms: node.read_playout_log(PlayoutLog::get_ingest_delay_ms),
        skip_reason: node.read_playout_log(PlayoutLog::get_skip_reason),
        limits: limits.into(),
        ingest: node.get_ingest_status(),
        status,
    })
}

/// Answers when the viewer stops. The result has no body, which a frozen tab would not receive.
pub(super) async fn get_exit(State(node): State<NodeHandle>) -> StatusCode {
    node.wait_until_stopped().await;
    match node.get_status().await.phase {
        Phase::Ended => StatusCode::NO_CONTENT,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

pub(super) async fn get_health(State(node): State<NodeHandle>) -> (StatusCode, String) {
    let fault = node.get_ingest_status().and_then(|ingest| ingest.fault);
    match check_health(node.get_role(), &node.get_status().await, fault) {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

/// Returns why the node does not carry a moving picture, unless it does, stands by with one, or the
/// broadcast has ended. Only a publisher knows the `fault` of a faulty input.
pub(crate) fn check_health(
    role: Role,
    status: &Status,
    fault: Option<FeedFault>,
) -> Result<(), String> {
    if let (Phase::Live | Phase::Standby, Some(feed)) = (status.phase, &status.feed) {
        check_feed(feed, fault)?;
    }
    match (status.phase, status.base_age_ms) {
        (Phase::Ended | Phase::Standby, _) => Ok(()),
        (Phase::Unreachable, _) => Err("no origin answers".into()),
        (Phase::Waiting, _) => Err("the broadcast has not started yet".into()),
        (Phase::Draining, _) => Err("draining".into()),
        (Phase::Displaced, _) => Err(Refusal::Displaced.to_string()),
        (Phase::Revoked, _) => Err(Refusal::Revoked.to_string()),
        (Phase::Unauthorized, _) if role == Role::Relay => {
            Err("an origin refused the relay's credential".into())
        }
        (Phase::Unauthorized, _) => Err("an origin refused the viewer token".into()),
        (Phase::NoCapacity, _) => Err("the origins and relays have no uplink to spare".into()),
        (Phase::MtuTooSmall, _) => Err(crate::service::SMALL_MTU_MESSAGE.into()),
        (Phase::Stalled, None) => Err("the broadcast is interrupted: no chunk is arriving".into()),
        // A publisher's newest chunk is its own, so only the phase shows whether it has arrived.
        (Phase::Stalled, Some(0..=MAX_BASE_AGE_MS)) if matches!(role, Role::Publisher { .. }) => {
            status.feed.as_ref().map_or(Ok(()), |feed| check_feed(feed, fault))?;
            Err("the feed has stalled: no chunk of this publisher reaches an origin".into())
        }
        (_, None) => Err("no chunk has arrived yet".into()),
        (_, Some(0..=MAX_BASE_AGE_MS)) => Ok(()),
        (_, Some(age_ms)) => Err(format!("the feed has stalled: no chunk for {age_ms} ms")),
    }
}

fn check_feed(feed: &FeedSummary, fault: Option<FeedFault>) -> Result<(), String> {
    match feed.delivered_layer_count {
        _ if feed.is_picture_frozen => {
            Err("the picture is frozen: the feed continues without new pictures".into())
        }
        _ if feed.is_input_faulty => Err(fault.map_or_else(
            || "the publisher's input has lost its sound or is damaged".into(),
            |fault| fault.to_string(),
        )),
        LAYER_COUNT.. => Ok(()),
        count => {
            Err(format!("the publisher's uplink carries only {count} of {LAYER_COUNT} layers"))
        }
    }
}

pub(super) fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Publisher { .. } => "publisher",
        Role::Origin => "origin",
        Role::Relay => "relay",
        Role::Viewer => "viewer",
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;
    use std::time::Duration;

    use futures_util::FutureExt;
    use tokio::sync::{mpsc, watch};

    use super::*;
    use crate::test_config::build_config;

    #[test]
    fn status_does_not_deadlock_with_writes_to_the_playout_log() {
        let (log, receiver) = watch::channel(PlayoutLog::default());
        let config = build_config(std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into());
        let wake_sender = UnixDatagram::unbound().unwrap();
        let node = NodeHandle::new(&config, mpsc::channel(1).0, wake_sender, receiver);
        std::thread::spawn(move || {
            while !log.is_closed() {
                log.send_modify(|_| ());
            }
        });
        let (completion_sender, completion) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for _ in 0..100_000 {
                assert!(get_status(State(node.clone())).now_or_never().is_some());
            }
            completion_sender.send(()).unwrap();
        });
        completion.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn faulty_feed_fails_the_health_check_until_the_end() {
        let healthy = FeedSummary { delivered_layer_count: 5, ..FeedSummary::default() };
        for (feed, expected) in [
            (healthy, None),
            (FeedSummary { is_picture_frozen: true, ..healthy }, Some("the picture is frozen")),
            (FeedSummary { is_input_faulty: true, ..healthy }, Some("is damaged")),
            (FeedSummary { delivered_layer_count: 2, ..healthy }, Some("only 2 of 5 layers")),
        ] {
            for (phase, expected) in
                [(Phase::Live, expected), (Phase::Standby, expected), (Phase::Ended, None)]
            {
                let status =
                    Status { phase, base_age_ms: Some(0), feed: Some(feed), ..Status::default() };
                let reason = check_health(Role::Origin, &status, None).err();
                assert_eq!(reason.is_some(), expected.is_some(), "{phase:?}: {feed:?}");
                assert!(reason.zip(expected).is_none_or(|(reason, text)| reason.contains(text)));
            }
        }
    }

    #[test]
    fn stalled_publisher_is_unhealthy_although_it_signs_chunks() {
        let publisher = Role::Publisher { stream_time: tollbridge_proto::Duration::ZERO };
        for (delivered_layer_count, expected) in [(0, "only 0 of 5 layers"), (5, "has stalled")] {
            let feed = Some(FeedSummary { delivered_layer_count, ..FeedSummary::default() });
            let status =
                Status { phase: Phase::Stalled, base_age_ms: Some(0), feed, ..Status::default() };
            assert!(check_health(publisher, &status, None).unwrap_err().contains(expected));
            assert_eq!(check_health(Role::Origin, &status, None), Ok(()));
        }
    }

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
            assert_eq!(
                check_health(Role::Origin, &status, None),
                expected.map_err(String::from),
                "{phase:?}"
            );
        }
    }
}
