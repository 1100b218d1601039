//! The stream as H.264 and AAC over HLS, at an origin. `docs/hls.md` specifies it.

mod access;
mod audience;
mod clients;
mod collector;
mod isolation;
mod pacer;
mod part;
mod playlist;
mod remux_playlist;
mod remux_routes;
#[cfg(test)]
mod remux_tests;
mod routes;
#[cfg(test)]
mod tests;
mod transcoder;
mod window;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::Router;
use axum::routing::get;
pub(crate) use pacer::{SMOOTHING_TIME, add_packet_headers};
use tollbridge_media::transcode_protocol::VideoFormat;

use crate::NodeHandle;
use crate::public::{FilePacer, MediaPacer};

/// One variant stream that is transcoded from VP9 layers.
struct Rendition {
    name: &'static str,
    /// The layers that it is made from.
    layer_count: usize,
    format: VideoFormat,
}

/// In descending order of rate.
const RENDITIONS: [Rendition; 2] = [
    Rendition {
        name: "720p",
        layer_count: 5,
        format: VideoFormat { width: 1280, height: 720, max_kbps: 3_500 },
    },
    Rendition {
        name: "360p",
        layer_count: 3,
        format: VideoFormat { width: 640, height: 360, max_kbps: 700 },
    },
];

/// What the collector and the request handlers share.
struct Hls {
    node: NodeHandle,
    transcoder: transcoder::Transcoder,
    client_changes: clients::ChangeLimiter,
    /// The segments over HTTP, and then the listener's files, get what HLS leaves of the uplink.
    media_pacer: Arc<MediaPacer>,
    file_pacer: Arc<FilePacer>,
    state: Mutex<HlsState>,
    /// Signals each change of the live playlist's end. The collector sends without the lock of `state`.
    updates: tokio::sync::watch::Sender<()>,
}

#[derive(Default)]
struct HlsState {
    window: window::SegmentWindow,
    isolation: isolation::IsolationDetector,
    pacer: pacer::Pacer,
    audience: audience::Audience,
}

impl Hls {
    fn lock_state(&self) -> MutexGuard<'_, HlsState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the routes under `/hls/`, and starts to collect chunks in the current runtime.
pub(crate) fn build_router(
    node: NodeHandle,
    media_pacer: Arc<MediaPacer>,
    file_pacer: Arc<FilePacer>,
) -> Router {
    let transcoder = transcoder::Transcoder::new();
    let client_changes = clients::create_change_limiter();
    let hls = Arc::new(Hls {
        node,
        transcoder,
        client_changes,
        media_pacer,
        file_pacer,
        state: Mutex::default(),
        updates: Default::default(),
    });
    tokio::spawn(collector::collect_chunks(hls.clone()));
    Router::new()
        .route("/hls/live.m3u8", get(routes::get_multivariant_playlist))
        .route("/hls/{rendition}/index.m3u8", get(routes::get_media_playlist))
        .route("/hls/{rendition}/{name}", get(routes::get_segment))
        .with_state(hls)
}
