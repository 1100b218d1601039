//! An origin's listener for fans. It shares no route, socket or thread with the dashboard.

mod admission;
mod cdn;
mod file_pacer;
mod guard;
mod health;
mod manifest;
mod media;
mod rejection;
mod server;
mod tls;
mod watch;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

pub use admission::ProxyNetwork;
use axum::{Router, middleware};
pub use cdn::CdnConfig;
pub(crate) use file_pacer::{FilePacer, HEAD_BYTES};
pub use guard::PublicClient;
pub(crate) use guard::parse_forwarded_ip;
pub(crate) use media::MediaPacer;
pub(crate) use rejection::{Rejection, access_ledger, check_revocation};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use tls::TlsFiles;
use tollbridge_proto::{Role, RtpPlatform};

use crate::{DatagramSocket, ListenerUrl, Node};
use admission::Admission;

/// The descriptors that public connections leave to the HTTP interface's 128 connections, the state
/// files, the HLS encoders' pipes and name resolution.
const RESERVED_DESCRIPTOR_COUNT: u64 = 512;

/// Where and how a [`PublicListener`] serves.
#[derive(Debug)]
pub struct PublicConfig {
    /// The TCP address. Port 0 selects a free port.
    pub address: SocketAddr,
    /// With them, the listener serves HTTPS only.
    pub tls_files: Option<TlsFiles>,
    /// The public listeners of the stream's origins, to which a page turns when this one fails.
    pub listener_urls: Vec<ListenerUrl>,
    /// The cache from which viewers fetch what the overlay does not supply in time.
    pub cdn: Option<CdnConfig>,
    /// The platforms on which pages use RTP, besides desktop Chromium and Firefox.
    pub rtp_platforms: Vec<RtpPlatform>,
    /// The reverse proxies whose `X-Forwarded-For` names the client, besides those on loopback.
    pub proxies: Vec<ProxyNetwork>,
    /// The largest number of open connections.
    pub max_connection_count: usize,
    /// With it, pages know only this origin, at this UDP address in place of the descriptor's.
    pub sole_origin_address: Option<SocketAddr>,
    /// Whether the operator has the fans' consent to share, so that `/watch` does not ask for it.
    pub has_sharing_consent: bool,
    /// Further routes, which get the same limits and response headers.
    pub routes: Router,
}

impl PublicConfig {
    /// The default of `max_connection_count`.
    pub const DEFAULT_CONNECTION_COUNT: usize = 8_192;

    /// Returns the configuration for plain HTTP on `address`.
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            tls_files: None,
            listener_urls: Vec::new(),
            cdn: None,
            rtp_platforms: Vec::new(),
            proxies: Vec::new(),
            max_connection_count: Self::DEFAULT_CONNECTION_COUNT,
            sole_origin_address: None,
            has_sharing_consent: false,
            routes: Router::new(),
        }
    }
}

/// A background thread that serves fans' browsers until its origin has stopped.
#[derive(Debug)]
pub struct PublicListener {
    address: SocketAddr,
    has_tls: bool,
}

impl PublicListener {
    /// Binds the listener for the origin `node` and starts the thread. It raises the process's soft
    /// limit on open files to the hard limit, which also bounds the number of connections.
    pub fn start<S: DatagramSocket>(node: &mut Node<S>, config: PublicConfig) -> io::Result<Self> {
        if node.get_handle().get_role() != Role::Origin {
            return Err(io::Error::other("only an origin has a public listener"));
        }
        let file_limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _context = runtime.enter();
        let tls = config.tls_files.clone().map(tls::watch_files).transpose()?;
        let listener = server::bind_listener(config.address)?;
        let started = Self { address: listener.local_addr()?, has_tls: tls.is_some() };
        let connection_count =
            limit_connection_count(config.max_connection_count, file_limit.maximum);
        let admission = Admission::start(connection_count, config.proxies.clone());
        let router = build_router(node, config, admission.clone());
        let handle = node.get_handle();
        std::thread::Builder::new().name("public".into()).spawn(move || {
            runtime.spawn(server::accept_connections(listener, tls, admission, router));
            runtime.block_on(handle.wait_until_stopped());
        })?;
        Ok(started)
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the base URL at the bound address. It ends with a slash.
    pub fn get_url(&self) -> String {
        format!("{}://{}/", if self.has_tls { "https" } else { "http" }, self.address)
    }
}

/// Returns the connections that fit `file_limit`, of which at most half is reserved.
fn limit_connection_count(configured_count: usize, file_limit: Option<u64>) -> usize {
    let file_limit = file_limit.unwrap_or(u64::MAX);
    let connection_count = file_limit - RESERVED_DESCRIPTOR_COUNT.min(file_limit / 2);
    if connection_count >= configured_count as u64 {
        return configured_count;
    }
    tracing::warn!(file_limit, connection_count, "RLIMIT_NOFILE limits the public connections");
    connection_count as usize
}

fn build_router<S: DatagramSocket>(
    node: &mut Node<S>,
    config: PublicConfig,
    admission: Arc<Admission>,
) -> Router {
    let (media_pacer, file_pacer) = (Arc::<MediaPacer>::default(), Arc::<FilePacer>::default());
    Router::new()
        .merge(manifest::build_router(node.get_handle(), &config))
        .merge(health::build_router(node.get_handle()))
        .merge(media::build_router(node, config.cdn.as_ref(), media_pacer.clone()))
        .merge(crate::hls::build_router(node.get_handle(), media_pacer, file_pacer.clone()))
        .merge(config.routes)
        .merge(watch::build_router(config.has_sharing_consent).with_state(file_pacer))
        .layer(middleware::from_fn_with_state(admission, guard::guard_request))
}
