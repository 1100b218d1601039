//! The operator's requests to a publisher: the end of the broadcast, and a takeover.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use tokio::time::{sleep, timeout};
use tollbridge_proto::{EndState, Instant, Peer, RequestError, StandardSuite};

use crate::{NodeHandle, NodeStopped};

/// The time for an origin to confirm a request. The server's own timeout is longer.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

type Response = (StatusCode, String);
type Request = fn(&mut Peer<StandardSuite>, Instant) -> Result<(), RequestError>;
type Condition = fn(&Peer<StandardSuite>, Instant) -> Result<bool, RequestError>;

pub(super) async fn post_end(State(node): State<NodeHandle>) -> Response {
    let is_confirmed: Condition = |peer, now| Ok(get_end_state(peer, now) == EndState::Confirmed);
    let observer = node.clone();
    // A task of its own stops the source even if the client disconnects.
    let task = tokio::spawn(timeout(CONFIRMATION_TIMEOUT, async move {
        submit_request(&node, Peer::request_end).await?;
        tracing::info!("ending the broadcast on request");
        node.request_end();
        wait_until(&node, is_confirmed).await?;
        Ok((StatusCode::ACCEPTED, "the broadcast ends after the buffered input\n".into()))
    }));
    match task.await {
        Ok(Ok(Ok(response) | Err(response))) => response,
        Ok(Err(_)) | Err(_) => {
            let cause = match observer.access_peer(|peer, now| get_end_state(peer, now)).await {
                Ok(EndState::Received) => "no origin has written the end to its disk yet",
                _ => "no origin has confirmed the end yet",
            };
            (StatusCode::GATEWAY_TIMEOUT, format!("{cause}: this publisher repeats it for 30 s\n"))
        }
    }
}

pub(super) async fn post_takeover(State(node): State<NodeHandle>) -> Response {
    let takeover = async {
        submit_request(&node, Peer::request_takeover).await?;
        wait_until(&node, Peer::check_takeover).await?;
        Ok((StatusCode::OK, "this publisher is live\n".into()))
    };
    match timeout(CONFIRMATION_TIMEOUT, takeover).await {
        Ok(Ok(response) | Err(response)) => response,
        Err(_) => {
            let text = "no origin follows this publisher yet: it takes over as soon as it can\n";
            (StatusCode::GATEWAY_TIMEOUT, text.into())
        }
    }
}

/// Passes `request` to the peer. One that has just started gets time for the origins' answers.
async fn submit_request(node: &NodeHandle, request: Request) -> Result<(), Response> {
    loop {
        match node.access_peer(request).await.map_err(build_stopped_response)? {
            Ok(()) => return Ok(()),
            Err(RequestError::Joining) => sleep(POLL_INTERVAL).await,
            Err(error) => return Err(build_refusal(error)),
        }
    }
}

async fn wait_until(node: &NodeHandle, condition: Condition) -> Result<(), Response> {
    let check_condition = move |peer: &mut _, now| condition(peer, now).map_err(build_refusal);
    while !node.access_peer(check_condition).await.map_err(build_stopped_response)?? {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn get_end_state(peer: &Peer<StandardSuite>, now: Instant) -> EndState {
    peer.get_signing_state(now).map_or(EndState::None, |state| state.end)
}

fn build_refusal(error: RequestError) -> Response {
    (StatusCode::CONFLICT, format!("{error}\n"))
}

fn build_stopped_response(error: NodeStopped) -> Response {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n"))
}
