//! `GET /ws`: one datagram per binary message.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use futures_util::{SinkExt, StreamExt};
use governor::{Quota, RateLimiter};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tollbridge_proto::transport::TransportId;
use tollbridge_proto::{Locator, MAX_DATAGRAM_BYTES};

use super::PublicClient;
use super::admission::{Admission, MAX_CLIENT_WEBSOCKET_COUNT};
use crate::transport::{WebSocketEvent, WebSocketQueue, WebSocketTransport};
use crate::{DatagramSocket, Node, NodeHandle, read_clock};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const SEND_QUEUE_LENGTH: usize = 128;
const READ_BUFFER_BYTES: usize = 4 << 10;
/// A client that sends more messages per second is disconnected. A viewer sends only control.
const MESSAGE_RATE: NonZeroU32 = NonZeroU32::new(1_000).unwrap();

struct Gateway {
    node: NodeHandle,
    admission: Arc<Admission>,
    events: mpsc::Sender<WebSocketEvent>,
    /// Takes the place of the port in a locator, since a proxy hides the client's.
    next_number: AtomicU16,
}

pub(super) fn build_router<S: DatagramSocket>(
    node: &mut Node<S>,
    admission: Arc<Admission>,
) -> Router {
    let (transport, events) = WebSocketTransport::new();
    node.add_transport(transport);
    let gateway =
        Gateway { node: node.get_handle(), admission, events, next_number: AtomicU16::new(1) };
    Router::new().route("/ws", get(upgrade_connection)).with_state(Arc::new(gateway))
}

async fn upgrade_connection(
    State(gateway): State<Arc<Gateway>>,
    Extension(client): Extension<PublicClient>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let Some(slot) = gateway.admission.admit_websocket(client.ip) else {
        let reason = format!("over {MAX_CLIENT_WEBSOCKET_COUNT} WebSockets from one address\n");
        return (StatusCode::SERVICE_UNAVAILABLE, [(header::RETRY_AFTER, "2")], reason)
            .into_response();
    };
    upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(MAX_DATAGRAM_BYTES)
        .max_message_size(MAX_DATAGRAM_BYTES)
        .on_upgrade(move |socket| async move {
            forward_datagrams(gateway, client, socket).await;
            drop(slot);
        })
}

/// Sending an event fails only after the node has stopped, which ends this thread too.
async fn forward_datagrams(gateway: Arc<Gateway>, client: PublicClient, socket: WebSocket) {
    let number = gateway.next_number.fetch_add(1, Ordering::Relaxed);
    let locator = Locator::new(TransportId::WEBSOCKET, SocketAddr::new(client.ip, number));
    let (datagrams, mut outgoing) = mpsc::channel(SEND_QUEUE_LENGTH);
    let byte_count = Arc::new(AtomicUsize::new(0));
    let queue = WebSocketQueue { datagrams, byte_count: byte_count.clone() };
    let _ = gateway.events.send(WebSocketEvent::Opened(locator, queue)).await;
    let (mut sink, mut messages) = socket.split();
    let reading = async {
        let limiter = RateLimiter::direct(Quota::per_second(MESSAGE_RATE));
        while let Ok(Some(Ok(message))) = timeout(IDLE_TIMEOUT, messages.next()).await
            && limiter.check().is_ok()
        {
            if let Message::Binary(datagram) = message {
                let event = WebSocketEvent::Received(locator, read_clock(), datagram.to_vec());
                let _ = gateway.events.send(event).await;
                gateway.node.wake_loop();
            }
        }
    };
    let writing = async {
        while let Some(datagram) = outgoing.recv().await {
            byte_count.fetch_sub(datagram.len(), Ordering::Relaxed);
            sink.feed(Message::binary(datagram)).await?;
            if outgoing.is_empty() {
                sink.flush().await?;
            }
        }
        Ok::<_, axum::Error>(())
    };
    tokio::select! {
        () = reading => {}
        _ = writing => {}
    }
    let _ = gateway.events.send(WebSocketEvent::Closed(locator)).await;
}
