//! The JSON line of one chunk, for `GET /chunks` and a page's `tollbridge-chunk` events.

use serde::{Deserialize, Serialize};
use serde_json::json;
use sha2::{Digest, Sha256};
use tollbridge_proto::PlayedChunk;
use tollbridge_proto::stream::{iter_layer_parts, join_layer};

const MAX_DIGEST_LINE_BYTES: usize = 512;

/// How a line shows each layer.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PayloadEncoding {
    /// The payload in Base64.
    #[default]
    Base64,
    /// The payload's SHA-256 digest in hexadecimal digits.
    Sha256,
}

/// Returns the line of a `chunk` that was skipped for `reason`.
pub fn format_skip_line(chunk: u32, reason: impl Serialize) -> String {
    format!("{}\n", json!({ "chunk": chunk, "skip": reason }))
}

/// Returns the line of a `played` chunk.
pub fn format_played_line(played: &PlayedChunk, encoding: PayloadEncoding) -> String {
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
    line + &format!("],\"base_received_ms\":{received_ms}}}\n")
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
            let played = PlayedChunk {
                chunk,
                layer_count: 1,
                segments: segments.clone(),
                base_received_at: Instant::ZERO,
                base_received_stream_time: Duration::ZERO,
            };
            let line: Value =
                serde_json::from_str(&format_played_line(&played, PayloadEncoding::Sha256))
                    .unwrap();
            assert_eq!([&line["chunk"], &line["epoch"]], [chunk, epoch]);
            assert_eq!(line["signed"], signed);
        }
    }
}
