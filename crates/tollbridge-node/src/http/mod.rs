//! The HTTP interface. `docs/http-api.md` specifies it.

mod assets;
mod connections;
mod control;
mod credential;
mod guard;
mod handover;
mod limits;
mod metrics;
mod overview;
mod readers;
mod streams;
mod tokens;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Request};
use axum::routing::{delete, get, post};
use axum::{Extension, Router, middleware};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tollbridge_proto::{Phase, Role};

use crate::NodeHandle;
use crate::limits::LimitsController;
use crate::monitor::MonitorReceiver;
#[cfg(feature = "public")]
pub(crate) use assets::PlayerPage;
use connections::{Activity, Connection, ConnectionTable};
pub(crate) use control::check_health;
pub use credential::ControlCredential;

const LISTEN_QUEUE_LENGTH: u32 = 1024;
/// Bounds a request's head, and what is buffered for a response beyond its current chunk.
const MAX_BUFFER_BYTES: usize = 32 << 10;
const MAX_BODY_BYTES: usize = 1 << 10;
/// The kernel's send buffer, which would otherwise grow to hold many seconds of stale media.
const SEND_BUFFER_BYTES: u32 = 256 << 10;
/// Time for a request's head to arrive, and then for its body. It also closes idle connections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for which a viewer's page can still learn from `/status` that the broadcast has ended.
const END_LINGER_TIME: Duration = Duration::from_secs(3);
/// The route that answers only when a viewer stops, to which [`REQUEST_TIMEOUT`] does not apply.
const EXIT_PATH: &str = "/exit";
/// Time for clients to read the rest of their responses after the node has stopped.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
pub(crate) const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const SLOT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// The other end of a connection. Every request has it as an extension.
#[derive(Clone)]
struct Client {
    address: SocketAddr,
    is_on_this_host: bool,
    connection: Arc<Connection>,
}

/// Binds a listener inside the current runtime. Accepted connections inherit its options.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    // Frees the slot of a reader whose host vanishes while there is nothing to send.
    socket2::SockRef::from(&socket)
        .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.bind(address)?;
    socket.listen(LISTEN_QUEUE_LENGTH)
}

/// Serves requests until `node` has stopped and the open responses have ended.
pub(crate) async fn serve_connections(
    listener: TcpListener,
    node: NodeHandle,
    host_names: Vec<String>,
    credential: Option<ControlCredential>,
    limits_controller: LimitsController,
    monitor: MonitorReceiver,
) {
    let table = Arc::new(ConnectionTable::default());
    let router =
        build_router(node.clone(), host_names, credential, limits_controller, table.clone())
            .layer(Extension(monitor));
    let shutdown = GracefulShutdown::new();
    tokio::select! {
        () = accept_connections(listener, router, table, &shutdown) => {}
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

async fn accept_connections(
    listener: TcpListener,
    router: Router,
    table: Arc<ConnectionTable>,
    shutdown: &GracefulShutdown,
) {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES);
    loop {
        let (stream, client) = match accept_client(&listener, &table).await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let (client_address, connection) = (client.address, client.connection.clone());
        let router = TowerToHyperService::new(router.clone());
        let service = service_fn(move |mut request: Request<_>| {
            client.connection.set_activity(Activity::Requested(Instant::now()));
            request.extensions_mut().insert(client.clone());
            router.call(request)
        });
        let serving = shutdown.watch(builder.serve_connection(TokioIo::new(stream), service));
        let table = table.clone();
        tokio::spawn(async move {
            tokio::select! {
                result = serving => if let Err(error) = result {
                    tracing::debug!(%error, %client_address, "HTTP connection failed");
                },
                () = connection.wait_for_eviction() => {
                    tracing::debug!(%client_address, "closed a stalled HTTP connection for a new one");
                }
            }
            table.remove_connection(&connection);
        });
    }
}

async fn accept_client(
    listener: &TcpListener,
    table: &ConnectionTable,
) -> io::Result<(TcpStream, Client)> {
    let (stream, address) = listener.accept().await?;
    // A client of one of this host's own addresses gets that address as its source.
    let is_on_this_host =
        address.ip().to_canonical().is_loopback() || address.ip() == stream.local_addr()?.ip();
    loop {
        match table.insert_connection(Instant::now()) {
            Some(connection) => {
                return Ok((stream, Client { address, is_on_this_host, connection }));
            }
            None => sleep(SLOT_RETRY_INTERVAL).await,
        }
    }
}

fn build_router(
    node: NodeHandle,
    host_names: Vec<String>,
    credential: Option<ControlCredential>,
    limits_controller: LimitsController,
    table: Arc<ConnectionTable>,
) -> Router {
    let track_reader = middleware::from_fn_with_state(table, readers::track_reader);
    let router = Router::new()
        .route("/status", get(control::get_status))
        .route("/health", get(control::get_health))
        .route("/metrics", get(metrics::get_metrics))
        .fallback(get(assets::get_asset));
    let router = match node.get_role() {
        Role::Viewer => router
            .route("/chunks", get(streams::get_chunks).route_layer(track_reader.clone()))
            .route("/live.mp4", get(streams::get_mp4).route_layer(track_reader.clone()))
            .route("/live.webm", get(streams::get_webm).route_layer(track_reader))
            .route(EXIT_PATH, get(control::get_exit))
            .route("/limits", get(limits::get_limits).patch(limits::patch_limits))
            .route("/limits/count", delete(limits::delete_count))
            .layer(Extension(limits_controller)),
        Role::Publisher { .. } => router
            .route("/end", post(handover::post_end))
            .route("/takeover", post(handover::post_takeover)),
        Role::Origin | Role::Relay => router
            .route("/limits", get(limits::get_limits).patch(limits::patch_server_limits))
            .layer(Extension(limits_controller)),
    };
    let require_credential =
        middleware::from_fn_with_state(credential, credential::require_credential);
    let post_revoke =
        post(tokens::post_revoke).layer(DefaultBodyLimit::max(tokens::MAX_BODY_BYTES));
    let router = match node.get_role() {
        Role::Viewer => router,
        Role::Relay => router.layer(require_credential),
        Role::Origin | Role::Publisher { .. } => router
            .route("/overview", get(overview::get_overview))
            .route("/history", get(overview::get_history))
            .route("/tokens/revoke", post_revoke)
            .layer(require_credential),
    };
    router
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(Arc::from(host_names), guard::guard_request))
        .with_state(node)
}
