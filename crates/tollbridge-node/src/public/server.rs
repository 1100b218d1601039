//! Accepts the public listener's connections, and serves HTTP on each.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::PublicClient;
use super::admission::Admission;
use crate::http::ACCEPT_RETRY_INTERVAL;

/// Bounds a request's head.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// Time for the TLS handshake, and for each request's head. It also closes idle connections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel closes a connection whose client has accepted no data for this long.
#[cfg(target_os = "linux")]
const SEND_TIMEOUT: Duration = Duration::from_secs(20);
/// The unsent bytes in the kernel, which would otherwise leave in a burst after the pacer.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;
const REFUSAL: &[u8] = b"HTTP/1.1 503 Service Unavailable\r\nretry-after: 2\r\n\
    connection: close\r\ncontent-length: 21\r\n\r\ntoo many connections\n";

/// Binds a listener inside the current runtime. Accepted connections inherit its options.
pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = crate::http::bind_listener(address)?;
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(&listener);
        socket.set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    }
    Ok(listener)
}

pub(super) async fn accept_connections(
    listener: TcpListener,
    tls: Option<watch::Receiver<TlsAcceptor>>,
    admission: Arc<Admission>,
    router: Router,
) {
    loop {
        let accepted = listener.accept().await;
        let Ok((stream, address)) = accepted
            .inspect_err(|error| tracing::warn!(%error, "cannot accept a public connection"))
        else {
            sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let ip = address.ip().to_canonical();
        let Some(slot) = admission.admit_connection(ip) else {
            if tls.is_none() {
                // The client may have disconnected. Over TLS, a reason would cost a handshake.
                let _ = stream.into_std().and_then(|mut stream| stream.write_all(REFUSAL));
            }
            continue;
        };
        let client = PublicClient { ip };
        let acceptor = tls.as_ref().map(|acceptor| acceptor.borrow().clone());
        let serving = serve_connection(stream, acceptor, client, router.clone());
        tokio::spawn(async move {
            if let Err(error) = serving.await {
                tracing::debug!(%error, %address, "public connection failed");
            }
            drop(slot);
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    client: PublicClient,
    router: Router,
) -> io::Result<()> {
    match acceptor {
        Some(acceptor) => {
            let stream = timeout(REQUEST_TIMEOUT, acceptor.accept(stream)).await??;
            serve_requests(stream, client, router).await
        }
        None => serve_requests(stream, client, router).await,
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    client: PublicClient,
    router: Router,
) -> io::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(client.clone());
        router.call(request)
    });
    let serving = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    serving.await.map_err(io::Error::other)
}
