//! The viewer's output, as JSON Lines and as WebM or MP4.

use std::convert::Infallible;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tollbridge_media::chunk_line::{PayloadEncoding, format_played_line, format_skip_line};
use tollbridge_media::{StreamMuxer, VideoCodec};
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
    let encode_report = move |report| Some(format_line(&report, query.payload).into_bytes());
    stream_reports(node.read_chunks(), "application/x-ndjson", encode_report)
}

pub(super) async fn get_webm(State(node): State<NodeHandle>) -> Response {
    stream_video(&node, VideoCodec::Vp9, "video/webm")
}

pub(super) async fn get_mp4(State(node): State<NodeHandle>) -> Response {
    stream_video(&node, VideoCodec::H264, "video/mp4")
}

fn stream_video(node: &NodeHandle, codec: VideoCodec, content_type: &'static str) -> Response {
    let find_mismatch = move |base_payload: &[u8]| {
        codec.check_payload(base_payload).err().filter(|_| !base_payload.is_empty())
    };
    let last_played = node.read_playout_log(|log| log.find_last_played().cloned());
    let base_payload = last_played.map(|played| join_layer(&played.segments, 0));
    if let Some(error) = base_payload.and_then(|payload| find_mismatch(&payload)) {
        return (StatusCode::UNSUPPORTED_MEDIA_TYPE, format!("{error}\n")).into_response();
    }
    let mut muxer = StreamMuxer::default();
    stream_reports(node.read_chunks_from_keyframe(), content_type, move |report| {
        let layers = report.join_layers();
        // The status has been sent, so the response ends, and the next request gets 415.
        if layers.first().and_then(|base| find_mismatch(base)).is_some() {
            return None;
        }
        // The muxer treats a chunk that it refuses, or that has no layers, as a skip.
        Some(muxer.push_chunk(report.get_chunk(), &layers).unwrap_or_default())
    })
}

/// Returns a response that encodes a report only when the connection can take more bytes. It ends
/// when `encode_report` returns `None`.
fn stream_reports(
    reader: ChunkReader,
    content_type: &'static str,
    encode_report: impl FnMut(ChunkReport) -> Option<Vec<u8>> + Send + 'static,
) -> Response {
    let frames =
        futures_util::stream::unfold((reader, encode_report), |(mut reader, mut encode)| async {
            let bytes = encode(reader.read_chunk().await?)?;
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
