//! Admits the readers of a stream, and logs those that fall behind.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};
use tracing::Instrument;

use super::Client;
use super::connections::{Activity, Connection, ConnectionTable, MAX_READER_COUNT};

/// The lag from which a reader is logged. The playout log discards chunks at about this age.
const SLOW_READER_LAG: Duration = Duration::from_secs(2);
const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A reader's slot, which is held for as long as its response body exists.
struct ReaderSlot {
    connection: Arc<Connection>,
    logging_task: AbortHandle,
}

/// Gives the request a reader's slot, and records whether the client keeps up with the response.
pub(super) async fn track_reader(
    State(table): State<Arc<ConnectionTable>>,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Response {
    let user_agent = request.headers().get(header::USER_AGENT).and_then(|v| v.to_str().ok());
    let span = tracing::warn_span!(
        "reader", client_address = %client.address, path = request.uri().path(), user_agent
    );
    let response = next.run(request).await;
    if !response.status().is_success() {
        return response;
    }
    if !table.admit_reader(Instant::now(), &client.connection) {
        let reason = format!("{MAX_READER_COUNT} other clients are reading the stream\n");
        return (StatusCode::SERVICE_UNAVAILABLE, [(header::RETRY_AFTER, "1")], reason)
            .into_response();
    }
    let logging_task = tokio::spawn(log_lag(client.connection.clone()).instrument(span));
    let slot =
        ReaderSlot { connection: client.connection, logging_task: logging_task.abort_handle() };
    response.map(|body| {
        let mut frames = body.into_data_stream();
        Body::from_stream(futures_util::stream::poll_fn(move |context| {
            let poll = frames.poll_next_unpin(context);
            slot.record_poll(&poll);
            poll
        }))
    })
}

impl ReaderSlot {
    /// The server polls a body only while it can buffer more, so a reader has caught up exactly
    /// when a poll finds nothing.
    fn record_poll<T>(&self, poll: &Poll<T>) {
        if poll.is_pending() {
            self.connection.set_activity(Activity::Reading);
        } else if self.connection.get_activity() == Activity::Reading {
            self.connection.set_activity(Activity::Lagging(Instant::now()));
        }
    }
}

impl Drop for ReaderSlot {
    fn drop(&mut self) {
        self.logging_task.abort();
        self.connection.set_activity(Activity::Requested(Instant::now()));
    }
}

async fn log_lag(connection: Arc<Connection>) {
    let mut was_slow = false;
    loop {
        sleep(LAG_CHECK_INTERVAL).await;
        let is_slow = matches!(
            connection.get_activity(),
            Activity::Lagging(since) if since.elapsed() >= SLOW_READER_LAG
        );
        match (std::mem::replace(&mut was_slow, is_slow), is_slow) {
            (false, true) => tracing::warn!("slow reader: this client will miss chunks"),
            (true, false) => tracing::info!("the slow reader has caught up"),
            _ => {}
        }
    }
}
