//! Answers the requests for H.264 layers, which are remuxed without a transcoder.

use std::time::Duration;

use axum::body::Bytes;
use axum::http::StatusCode;
use serde::Deserialize;
use tollbridge_media::build_initialization_segment;
use tollbridge_media::h264::is_valid_height;
use tollbridge_proto::LAYER_COUNT;

use super::Hls;
use super::part::{PART_CHUNK_COUNT, build_blank_media};
use super::remux_playlist::format_variant_name;
use super::window::{SEGMENT_CHUNK_COUNT, SegmentWindow};
use crate::public::Rejection;

/// Three target durations, after which a blocked request must fail.
const BLOCKING_TIMEOUT: Duration = Duration::from_secs(6);
/// A request may wait for a segment that is at most this far beyond the last listed one.
const MAX_SEGMENT_LEAD: u64 = 2;
pub(super) const IMMUTABLE_CACHING: &str = "public, max-age=600, immutable";
/// A part's name does not cover its own chunks, and players need it only near the live edge.
const PART_CACHING: &str = "public, max-age=10";

/// The delivery directives of a request for a media playlist.
#[derive(Deserialize)]
pub(super) struct ReloadQuery {
    #[serde(rename = "_HLS_msn")]
    segment_number: Option<u32>,
    #[serde(rename = "_HLS_part")]
    part_index: Option<u32>,
}

impl ReloadQuery {
    pub fn is_blocking(&self) -> bool {
        self.segment_number.is_some()
    }

    /// Waits until the playlist has the requested segment or part, or has ended.
    pub async fn wait_for_playlist(&self, hls: &Hls) -> Result<(), Rejection> {
        let reject = |cause| Err(Rejection::new(StatusCode::BAD_REQUEST, cause));
        let number = match (self.segment_number, self.part_index) {
            (None, None) => return Ok(()),
            (None, Some(_)) => return reject("_HLS_part requires _HLS_msn"),
            (Some(number), _) => u64::from(number),
        };
        let [segment_length, part_length] = [SEGMENT_CHUNK_COUNT, PART_CHUNK_COUNT].map(u64::from);
        let Some([segment_end, _]) = hls.lock_state().window.get_live_ends() else { return Ok(()) };
        if number >= u64::from(segment_end) / segment_length + MAX_SEGMENT_LEAD {
            return reject("_HLS_msn is more than two segments beyond the playlist");
        }
        // An index beyond the segment's last part stands for the first part of the next one.
        let required_end = number * segment_length
            + self.part_index.map_or(segment_length, |index| {
                (u64::from(index) * part_length).min(segment_length) + part_length
            });
        let is_ready = |window: &SegmentWindow| {
            let ends = window.get_live_ends();
            ends.is_none_or(|ends| {
                u64::from(ends[usize::from(self.part_index.is_some())]) >= required_end
            })
        };
        match wait_until(hls, is_ready).await {
            true => Ok(()),
            false => Err(Rejection::from_unavailable("the playlist has not advanced to _HLS_msn")),
        }
    }
}

/// Returns the layer of the variant stream `name`.
pub(super) fn find_layer(name: &str) -> Option<usize> {
    (0..LAYER_COUNT).find(|&layer| format_variant_name(layer) == name)
}

/// Returns the pieces and the `Cache-Control` of the file `name` of `layer`. It waits for the part
/// that the playlist announces.
pub(super) async fn load_file(
    hls: &Hls,
    layer: usize,
    name: &str,
) -> Result<(Vec<Bytes>, &'static str), Rejection> {
    let not_found = || Rejection::new(StatusCode::NOT_FOUND, "the playlist lists no such media");
    if let Some(text) = name.strip_prefix("init").and_then(|rest| rest.strip_suffix(".mp4")) {
        let height = text.parse().ok().filter(|&height| is_valid_height(height));
        let bytes = build_initialization_segment(height.ok_or_else(not_found)?);
        return Ok((vec![bytes.map_err(Rejection::from_unavailable)?.into()], IMMUTABLE_CACHING));
    }
    if name.starts_with("part") {
        wait_until(hls, |window| window.get_next_part_name().is_none_or(|next| next != name)).await;
        let part = hls.lock_state().window.find_part(name).ok_or_else(not_found)?;
        return Ok((vec![part.get_media(layer)], PART_CACHING));
    }
    let segment = hls.lock_state().window.find_remuxed_segment(name).ok_or_else(not_found)?;
    let pieces = match segment.has_parts() {
        true => segment.parts.iter().map(|part| part.get_media(layer)).collect(),
        // A player of the first edition ignores `EXT-X-GAP`.
        false => vec![build_blank_media(segment.chunks.clone())],
    };
    Ok((pieces, IMMUTABLE_CACHING))
}

/// Returns whether the window has satisfied `condition` within [`BLOCKING_TIMEOUT`].
async fn wait_until(hls: &Hls, condition: impl Fn(&SegmentWindow) -> bool) -> bool {
    let mut updates = hls.updates.subscribe();
    let update = updates.wait_for(|()| condition(&hls.lock_state().window));
    tokio::time::timeout(BLOCKING_TIMEOUT, update).await.is_ok_and(|result| result.is_ok())
}
