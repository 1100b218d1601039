//! The viewer's output, as JSON Lines and as WebM.

use std::convert::Infallible;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tollbridge_media::chunk_line::{PayloadEncoding, format_played_line, format_skip_line};
use tollbridge_media::{WebmMuxer, check_payload_version};
use tollbridge_proto::stream::join_layer;

use crate::{ChunkReader, ChunkReport, NodeHandle};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ChunksQuery {
    #[serde(default)]
    payload: PayloadEncoding,
}

pub(super) async fn get_chunks(
    State(node): State<NodeHandle>,
    Query(query): Query<ChunksQuery>,
) -> Response {
    let encode_report = move |report| format_line(&report, query.payload).into_bytes();
    stream_reports(node.read_chunks(), "application/x-ndjson", encode_report)
}

pub(super) async fn get_video(State(node): State<NodeHandle>) -> Response {
    let last_played = node.read_playout_log(|log| log.find_last_played().cloned());
    let base_payload = last_played.map(|played| join_layer(&played.segments, 0));
    let base_payload = base_payload.filter(|payload| !payload.is_empty());
    if let Some(Err(error)) = base_payload.map(|payload| check_payload_version(&payload)) {
        return (StatusCode::UNSUPPORTED_MEDIA_TYPE, format!("{error}\n")).into_response();
    }
    let mut muxer = WebmMuxer::default();
    stream_reports(
        node.read_chunks_from_keyframe(),
        tollbridge_media::CONTENT_TYPE,
        move |report| {
            // The muxer treats a chunk that it refuses, or that has no layers, as a skip.
            muxer.push_chunk(report.get_chunk(), &report.join_layers()).unwrap_or_default()
        },
    )
}

/// Returns a response that encodes a report only when the connection can take more bytes.
fn stream_reports(
    reader: ChunkReader,
    content_type: &'static str,
    encode_report: impl FnMut(ChunkReport) -> Vec<u8> + Send + 'static,
) -> Response {
    let frames =
        futures_util::stream::unfold((reader, encode_report), |(mut reader, mut encode)| async {
            let bytes = encode(reader.read_chunk().await?);
            Some((Ok::<_, Infallible>(bytes), (reader, encode)))
        });
    ([(header::CONTENT_TYPE, content_type)], Body::from_stream(frames)).into_response()
}

fn format_line(report: &ChunkReport, encoding: PayloadEncoding) -> String {
    match report {
        ChunkReport::Played(played) => format_played_line(played, encoding),
        ChunkReport::Skipped { chunk, reason } => format_skip_line(*chunk, reason),
        ChunkReport::Overrun { chunk } => format_skip_line(*chunk, "slow_reader"),
    }
}
