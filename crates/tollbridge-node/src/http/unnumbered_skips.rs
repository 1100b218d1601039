//! The skips of a viewer that no origin has ever answered, which knows no chunk number.

use axum::body::{Body, Bytes};
use axum::response::Response;
use futures_util::StreamExt;
use tollbridge_proto::{CHUNK_DURATION, Phase};

use crate::NodeHandle;

const LINE: &str = "{\"skip\":\"disconnected\"}\n";

/// Adds a line to `response` for each chunk period in which `node` reaches no origin, until it
/// reports its first chunk.
pub(super) fn add_unnumbered_skips(node: NodeHandle, response: Response) -> Response {
    response.map(|body| {
        let frames = futures_util::stream::unfold(
            (body.into_data_stream(), node),
            |(mut frames, node)| async {
                loop {
                    match tokio::time::timeout(CHUNK_DURATION.into(), frames.next()).await {
                        Ok(frame) => return Some((frame?, (frames, node))),
                        Err(_) if is_unanswered(&node).await => {
                            return Some((Ok(Bytes::from_static(LINE.as_bytes())), (frames, node)));
                        }
                        Err(_) => {}
                    }
                }
            },
        );
        Body::from_stream(frames)
    })
}

async fn is_unanswered(node: &NodeHandle) -> bool {
    let status = node.get_status().await;
    let reported_count = status.counters.played_chunk_count + status.counters.skipped_chunk_count;
    status.phase == Phase::Unreachable && reported_count == 0
}
