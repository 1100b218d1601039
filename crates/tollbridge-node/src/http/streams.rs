//! The viewer's output, as JSON Lines and as WebM.

use std::convert::Infallible;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;
use sha2::{Digest, Sha256};
use tollbridge_media::{WebmMuxer, check_payload_version};
use tollbridge_proto::PlayedChunk;
use tollbridge_proto::stream::{iter_layer_parts, join_layer};

use crate::{ChunkReader, ChunkReport, NodeHandle};

const MAX_DIGEST_LINE_BYTES: usize = 512;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ChunksQuery {
    #[serde(default)]
    payload: PayloadEncoding,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PayloadEncoding {
    #[default]
    Base64,
    Sha256,
}

pub(super) async fn get_chunks(
    State(node): State<NodeHandle>,
    Query(query): Query<ChunksQuery>,
) -> Response {
    let encode_report = move |report| format_line(&report, query.payload).into_bytes();
    stream_reports(node.read_chunks(), "application/x-ndjson", encode_report)
}

pub(super) async fn get_video(State(node): State<NodeHandle>) -> Response {
    let last_played = node.borrow_playout_log().find_last_played().cloned();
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
    let skip = match report {
        ChunkReport::Played(played) => {
            // Neither encoding needs escaping, so the payload is not scanned and copied again.
            let (chunk, epoch) = (played.chunk, played.get_reported_epoch());
            let mut line = format!(r#"{{"chunk":{chunk},"epoch":{epoch},"#);
            if chunk != played.get_signed_chunk() {
                let (chunk, epoch) = (played.get_signed_chunk(), played.get_epoch().number);
                line += &format!(r#""signed":{{"chunk":{chunk},"epoch":{epoch}}},"#);
            }
            line += r#""layers":["#;
            line.reserve(encoding.get_line_capacity(played));
            for layer in 0..played.layer_count {
                line += if layer == 0 { "\"" } else { ",\"" };
                encoding.append_layer(played, layer, &mut line);
                line += "\"";
            }
            let received_ms = played.base_received_stream_time.as_millis();
            return line + &format!("],\"base_received_ms\":{received_ms}}}\n");
        }
        ChunkReport::Skipped { reason, .. } => json!(reason),
        ChunkReport::Overrun { .. } => json!("slow_reader"),
    };
    format!("{}\n", json!({ "chunk": report.get_chunk(), "skip": skip }))
}

impl PayloadEncoding {
    /// Returns an upper bound, which saves growing a line of 150 kB by doubling.
    fn get_line_capacity(self, played: &PlayedChunk) -> usize {
        let payload_bytes: usize = played.segments.iter().map(|s| s.get_payload().len()).sum();
        match self {
            Self::Base64 => MAX_DIGEST_LINE_BYTES + payload_bytes * 4 / 3,
            Self::Sha256 => MAX_DIGEST_LINE_BYTES,
        }
    }

    fn append_layer(self, played: &PlayedChunk, layer: usize, line: &mut String) {
        match self {
            Self::Base64 => {
                base64_simd::STANDARD.encode_append(join_layer(&played.segments, layer), line)
            }
            Self::Sha256 => {
                let parts = iter_layer_parts(&played.segments, layer);
                *line += &hex::encode(parts.fold(Sha256::new(), Digest::chain_update).finalize());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;
    use tollbridge_proto::stream::{Layout, SigningKey, SyntheticSource};
    use tollbridge_proto::{Duration, Instant, StandardSuite};

    use super::*;

    #[test]
    fn renumbered_line_has_another_epoch_and_names_the_signed_identity() {
        let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_secs(1), 1.0);
        let header = source.build_header(5, Layout::default());
        let segments = source.generate_segments(&SigningKey([1; 32]), &header).unwrap();
        for (chunk, epoch, signed) in
            [(5, 0, Value::Null), (905, 900, json!({"chunk": 5, "epoch": 0}))]
        {
            let report = ChunkReport::Played(PlayedChunk {
                chunk,
                layer_count: 1,
                segments: segments.clone(),
                base_received_at: Instant::ZERO,
                base_received_stream_time: Duration::ZERO,
            });
            let line: Value =
                serde_json::from_str(&format_line(&report, PayloadEncoding::Sha256)).unwrap();
            assert_eq!([&line["chunk"], &line["epoch"]], [chunk, epoch]);
            assert_eq!(line["signed"], signed);
        }
    }
}
