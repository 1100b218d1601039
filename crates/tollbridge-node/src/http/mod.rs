//! The HTTP interface. `docs/http-api.md` specifies it.

mod assets;
mod control;
mod guard;
mod limits;
mod metrics;
mod streams;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post};
use axum::{Extension, Router, middleware};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tollbridge_proto::{Phase, Role};

use crate::{NodeHandle, ServiceConfig};

/// Open connections. Further clients wait in the listen queue, which has the same length.
const MAX_CONNECTION_COUNT: usize = 64;
/// Bounds a request's head, and what is buffered for a response beyond its current chunk.
const MAX_BUFFER_BYTES: usize = 32 << 10;
const MAX_BODY_BYTES: usize = 1 << 10;
/// The kernel's send buffer, which would otherwise grow to hold many seconds of stale media.
const SEND_BUFFER_BYTES: u32 = 256 << 10;
/// Time for a request's head to arrive, and then for its body. It also closes idle connections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for which a viewer's page can still learn from `/status` that the broadcast has ended.
const END_LINGER_TIME: Duration = Duration::from_secs(3);
/// Time for clients to read the rest of their responses after the node has stopped.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Binds a listener inside the current runtime. Accepted connections inherit its options.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTION_COUNT as u32)
}

/// Serves requests until `node` has stopped and the open responses have ended.
pub(crate) async fn serve_connections(
    listener: TcpListener,
    node: NodeHandle,
    config: ServiceConfig,
) {
    let router = build_router(node.clone(), config);
    let shutdown = GracefulShutdown::new();
    tokio::select! {
        () = accept_connections(listener, router, &shutdown) => {}
        () = wait_for_shutdown(&node) => {}
    }
    if timeout(SHUTDOWN_TIMEOUT, shutdown.shutdown()).await.is_err() {
        tracing::debug!("closed HTTP connections whose clients were not reading");
    }
}

async fn wait_for_shutdown(node: &NodeHandle) {
    node.wait_until_stopped().await;
    if node.get_role() == Role::Viewer && node.get_status().await.phase == Phase::Ended {
        sleep(END_LINGER_TIME).await;
    }
}

async fn accept_connections(listener: TcpListener, router: Router, shutdown: &GracefulShutdown) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES);
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (stream, client_address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let service = TowerToHyperService::new(router.clone().layer(Extension(client_address)));
        let connection = shutdown.watch(builder.serve_connection(TokioIo::new(stream), service));
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%error, %client_address, "HTTP connection failed");
            }
            drop(permit);
        });
    }
}

fn build_router(node: NodeHandle, config: ServiceConfig) -> Router {
    let host_names = config.http_host_names;
    let router = Router::new()
        .route("/status", get(control::get_status))
        .route("/health", get(control::get_health))
        .route("/metrics", get(metrics::get_metrics))
        .fallback(get(assets::get_asset));
    let router = match node.get_role() {
        Role::Viewer => router
            .route("/chunks", get(streams::get_chunks))
            .route("/live.webm", get(streams::get_video))
            .route("/limits", get(limits::get_limits).patch(limits::patch_limits))
            .layer(Extension(limits::SharedStore::new(config.limits_store.into()))),
        Role::Publisher { .. } => router.route("/end", post(control::post_end)),
        Role::Origin => router,
    };
    router
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(Arc::from(host_names), guard::guard_request))
        .with_state(node)
}
