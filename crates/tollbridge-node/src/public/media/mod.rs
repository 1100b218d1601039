//! The signed segments and the stream's state below `/media/`, for a cache or a viewer.
//!
//! The event loop only copies references into a [`Catalog`]. Requests wait, and their bodies are built
//! and paced, on the listener's thread.

mod access;
mod pacer;
mod responses;
mod routes;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::Router;
use axum::routing::get;
pub(crate) use pacer::MediaPacer;
use tokio::sync::Notify;
use tokio::time::{Duration, sleep};
use tollbridge_proto::StandardSuite;
use tollbridge_proto::http::{Catalog, HttpTerms};
use tollbridge_proto::http_client::{ACCESS_PATH, KEY_PATH, MEDIA_PATH};
use tollbridge_proto::tokens::AccessSecret;

use super::CdnConfig;
use crate::{DatagramSocket, Node, NodeHandle, NodeStopped, read_clock};

/// The intervals of the catalog's updates while a request waits, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

/// What the updates and the request handlers share.
struct Media {
    node: NodeHandle,
    /// The event loop never waits for this lock.
    catalog: Mutex<Catalog<StandardSuite>>,
    responses: Mutex<responses::ResponseTable>,
    /// Absent on an open stream, and until a server has sent it.
    access_secret: Mutex<Option<AccessSecret>>,
    is_cut_off: AtomicBool,
    pacer: Arc<MediaPacer>,
    /// Signals a request that has started to wait.
    new_request: Notify,
}

/// Returns the routes, and starts the updates in the current runtime.
pub(super) fn build_router<S: DatagramSocket>(
    node: &mut Node<S>,
    cdn: Option<&CdnConfig>,
    pacer: Arc<MediaPacer>,
) -> Router {
    let media = Arc::new(Media {
        node: node.get_handle(),
        catalog: Mutex::new(node.get_peer_mut().create_catalog().expect("the node is an origin")),
        responses: Mutex::default(),
        access_secret: Mutex::default(),
        is_cut_off: AtomicBool::default(),
        pacer,
        new_request: Notify::new(),
    });
    let no_cdn_terms = HttpTerms { cdn_layer_count: 0, ..HttpTerms::default() };
    let terms = cdn.map_or(no_cdn_terms, CdnConfig::build_terms);
    node.get_peer_mut().set_http_terms(terms);
    if let Some(cdn) = cdn {
        node.get_peer_mut().set_cdn_urls(&cdn.join_urls());
    }
    tokio::spawn(update_catalog(media.clone(), terms));
    Router::new()
        .route(&format!("/{MEDIA_PATH}{ACCESS_PATH}{{device}}"), get(access::get_grant))
        .route(&format!("/{MEDIA_PATH}{KEY_PATH}{{key}}/{{*name}}"), get(routes::get_with_key))
        .route(&format!("/{MEDIA_PATH}{{*name}}"), get(routes::get_without_key))
        .with_state(media)
}

/// Runs until the node stops.
async fn update_catalog(media: Arc<Media>, terms: HttpTerms) -> Result<(), NodeStopped> {
    loop {
        let terms = HttpTerms { origin_layer_count: media.pacer.get_layer_count(), ..terms };
        media.node.set_http_status(media.pacer.get_status());
        let shared = media.clone();
        let update = media.node.access_peer(move |peer, now| {
            peer.set_http_terms(terms);
            shared.is_cut_off.store(peer.is_cut_off(now), Ordering::Relaxed);
            let is_updated =
                shared.catalog.try_lock().map(|mut own| peer.update_catalog(now, &mut own)).is_ok();
            (is_updated, peer.get_token_ledger_mut().and_then(|ledger| ledger.get_access_secret()))
        });
        let (is_updated, access_secret) = update.await?;
        *lock_mutex(&media.access_secret) = access_secret;
        let has_waiting = lock_mutex(&media.responses)
            .complete_requests(read_clock(), &lock_mutex(&media.catalog));
        sleep(BUSY_INTERVAL).await;
        if is_updated && !has_waiting {
            let idle_time = IDLE_INTERVAL - BUSY_INTERVAL;
            let _ = tokio::time::timeout(idle_time, media.new_request.notified()).await;
        }
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
