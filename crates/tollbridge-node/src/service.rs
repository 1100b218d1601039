//! The thread that serves HTTP and handles signals for a node.

use std::io;
use std::net::SocketAddr;
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tollbridge_proto::Phase;
use tollbridge_proto::tokens::Refusal;

use crate::files::wait_for_save;
use crate::limits::{LimitsController, LimitsStore};
use crate::monitor::{ServerNames, start_monitor};
use crate::{ControlCredential, NodeHandle, http};

const PHASE_POLL_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const SMALL_MTU_MESSAGE: &str =
    "large packets do not arrive: the path MTU is probably below 1,128 bytes (1,148 over IPv6)";

/// What a [`Service`] does.
#[derive(Debug, Default)]
pub struct ServiceConfig {
    /// Where to serve the HTTP interface, if anywhere. Port 0 selects a free port.
    pub http_address: Option<SocketAddr>,
    /// Host names that HTTP requests may use, besides `localhost` and IP addresses.
    pub http_host_names: Vec<String>,
    /// What a request needs to change an origin or a publisher. With `None`, no request can.
    pub control_credential: Option<ControlCredential>,
    /// Where a viewer saves the limits that `PATCH /limits` sets and its quota's count, if anywhere.
    pub limits_store: Option<LimitsStore>,
    /// The names of the origins, and of this publisher.
    pub server_names: ServerNames,
    /// Whether SIGTERM and SIGINT drain the node. The handlers stay for the life of the process.
    pub drain_on_signal: bool,
}

/// A background thread that serves a node's HTTP interface, so that no player can delay relaying.
#[derive(Debug)]
pub struct Service {
    http_address: Option<SocketAddr>,
    thread: JoinHandle<()>,
}

impl Service {
    /// Binds the listener, installs the signal handlers and starts the thread.
    pub fn start(node: NodeHandle, config: ServiceConfig) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _context = runtime.enter();
        let listener = config.http_address.map(http::bind_listener).transpose()?;
        let http_address = listener.as_ref().map(TcpListener::local_addr).transpose()?;
        let http_port = http_address.map_or(0, |address| address.port());
        let monitor = start_monitor(&node, config.server_names, http_port)?;
        if config.drain_on_signal {
            for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
                let (mut signals, node) = (signal(kind)?, node.clone());
                runtime.spawn(async move {
                    signals.recv().await;
                    tracing::info!(signal = kind.as_raw_value(), "draining");
                    node.start_drain().await;
                });
            }
        }
        let thread = std::thread::Builder::new().name("service".into()).spawn(move || {
            runtime.spawn(log_phase_changes(node.clone()));
            let mut save_tasks = JoinSet::new();
            if let Some(store) = node.get_revocation_store().get() {
                save_tasks
                    .spawn_on(store.clone().save_until_stopped(node.clone()), runtime.handle());
            }
            let limits = LimitsController::new(node.clone(), config.limits_store);
            save_tasks.spawn_on(limits.clone().save_count_until_stopped(), runtime.handle());
            match listener {
                Some(listener) => runtime.block_on(http::serve_connections(
                    listener,
                    node,
                    config.http_host_names,
                    config.control_credential,
                    limits,
                    monitor,
                )),
                None => runtime.block_on(node.wait_until_stopped()),
            }
            if let Err(error) =
                runtime.block_on(wait_for_save(save_tasks.join_all().map(|_| Ok(()))))
            {
                tracing::error!(%error, "exiting with unsaved state");
            }
            // Dropping the runtime would wait for a write that hangs.
            runtime.shutdown_background();
        })?;
        Ok(Self { http_address, thread })
    }

    /// Returns the address of the HTTP listener.
    pub fn get_http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    /// Blocks until the node has stopped or been dropped, and the open responses have ended.
    pub fn wait_until_finished(self) {
        if let Err(panic) = self.thread.join() {
            std::panic::resume_unwind(panic);
        }
    }
}

async fn log_phase_changes(node: NodeHandle) {
    let mut logged_phase = Phase::Joining;
    while tracing::enabled!(tracing::Level::WARN) {
        tokio::time::sleep(PHASE_POLL_INTERVAL).await;
        let phase = node.get_status().await.phase;
        if std::mem::replace(&mut logged_phase, phase) == phase {
            continue;
        }
        match phase {
            Phase::Joining | Phase::Draining => {}
            Phase::Unreachable => tracing::warn!("no origin answers"),
            Phase::Waiting => tracing::info!("the broadcast has not started yet"),
            Phase::Standby => tracing::info!("standing by: the origins follow another publisher"),
            Phase::Live => tracing::info!("the stream is live"),
            Phase::Ended => tracing::info!("the broadcast has ended"),
            Phase::Stalled => tracing::warn!("no media is arriving"),
            Phase::NoCapacity => tracing::warn!("the origins and relays have no uplink to spare"),
            Phase::MtuTooSmall => tracing::warn!("{SMALL_MTU_MESSAGE}"),
            Phase::Displaced => tracing::warn!("{}; restart to watch here", Refusal::Displaced),
            Phase::Revoked => tracing::warn!("{}", Refusal::Revoked),
            Phase::Unauthorized => tracing::warn!("an origin refused the viewer token"),
        }
    }
}
