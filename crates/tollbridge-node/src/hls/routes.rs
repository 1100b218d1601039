//! The request handlers, with their cache headers.

use std::io;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use tollbridge_media::is_video_payload;
use tollbridge_proto::Duration;

use super::access::{AccessQuery, claim_token};
use super::clients::derive_device;
use super::pacer::MAX_PRIORITY_DELAY;
use super::playlist::{format_media_playlist, format_multivariant_playlist, format_playlist_state};
use super::window::{MediaSegment, START_SEGMENT_COUNT};
use super::{Hls, HlsState, RENDITIONS};
use crate::public::{PublicClient, Rejection};
use crate::read_clock;

const PLAYLIST_TYPE: &str = "application/vnd.apple.mpegurl";
/// For a playlist that belongs to one token.
const PRIVATE_CACHING: &str = "private, no-store";
/// The unit in which a segment is paced.
const PART_BYTES: usize = 16 << 10;
/// A part may leave this early, which covers the resolution of the timer.
const MAX_BURST: Duration = Duration::from_millis(2);

pub(super) async fn get_multivariant_playlist(
    State(hls): State<Arc<Hls>>,
    Query(query): Query<AccessQuery>,
) -> Result<Response, Rejection> {
    let player_query = query.create_player_query(&hls.node).await?;
    list_playable_segments(&hls)?;
    let caching = if player_query.is_some() { PRIVATE_CACHING } else { "public, max-age=60" };
    let text = format_multivariant_playlist(&player_query.unwrap_or_default());
    Ok(build_response(PLAYLIST_TYPE, caching, text))
}

pub(super) async fn get_media_playlist(
    State(hls): State<Arc<Hls>>,
    Path(rendition): Path<String>,
    Query(query): Query<AccessQuery>,
    Extension(client): Extension<PublicClient>,
    headers: HeaderMap,
) -> Result<Response, Rejection> {
    let rendition = find_rendition(&rendition)?;
    let claim = query.check_player(&hls.node).await?;
    let (segments, is_ended) = list_playable_segments(&hls)?;
    let text = match query.is_probe() {
        true => format_playlist_state(is_ended),
        false => format_media_playlist(&segments, is_ended),
    };
    // A playlist does not wait behind segments, but its bytes delay later ones.
    check_admission(hls.lock_state().pacer.admit_response(
        read_clock(),
        text.len(),
        MAX_PRIORITY_DELAY,
    ))?;
    hls.lock_state().pacer.schedule_part(read_clock(), text.len());
    // A refused request must not displace the device that plays.
    if let Some(claim) = claim {
        let device = derive_device(claim.1.device, client.ip, &headers);
        claim_token(&hls, claim, device, query.is_probe()).await?;
    }
    let device = claim.map(|(_, claim)| claim.device);

    let viewer = device.map(|device| device.0).ok_or((client.ip, headers.get(header::USER_AGENT)));
    if hls.lock_state().audience.record_request(read_clock(), viewer, rendition) {
        for segment in hls.lock_state().window.iter_newest_segments(START_SEGMENT_COUNT + 1) {
            drop(hls.transcoder.start_job(segment, rendition, true));
        }
    }
    let caching = if device.is_some() { PRIVATE_CACHING } else { "public, max-age=1" };
    Ok(build_response(PLAYLIST_TYPE, caching, text))
}

pub(super) async fn get_segment(
    State(hls): State<Arc<Hls>>,
    Path((rendition, name)): Path<(String, String)>,
) -> Result<Response, Rejection> {
    let rendition = find_rendition(&rendition)?;
    let segment = hls.lock_state().window.find_segment(&name).ok_or_else(|| {
        Rejection::new(StatusCode::NOT_FOUND, "the segment is a gap, or is not in the playlist")
    })?;
    let bytes = (hls.transcoder.start_job(segment, rendition, false).await.ok().flatten())
        .ok_or_else(|| {
            Rejection::from_unavailable("encoding failed; the origin's log has the cause")
        })?;
    let is_lowest = rendition == RENDITIONS.len() - 1;
    check_admission(hls.lock_state().pacer.admit_segment(read_clock(), bytes.len(), is_lowest))?;
    let body = ([(header::CONTENT_LENGTH, bytes.len())], pace_body(hls, bytes));
    Ok(build_response("video/mp2t", "public, max-age=600, immutable", body))
}

fn find_rendition(name: &str) -> Result<usize, Rejection> {
    (RENDITIONS.iter().position(|rendition| rendition.name == name)).ok_or_else(|| {
        Rejection::new(StatusCode::NOT_FOUND, "/hls/live.m3u8 lists no such rendition")
    })
}

/// Returns the playlist's entries, and whether it has ended.
fn list_playable_segments(hls: &Hls) -> Result<(Vec<Arc<MediaSegment>>, bool), Rejection> {
    let HlsState { window, isolation, .. } = &*hls.lock_state();
    let (segments, is_ended) = (window.list_segments(), window.is_ended());
    if isolation.is_isolated() {
        return Err(Rejection::from_unavailable("this origin has no feed; use another"));
    }
    if !is_ended && segments.len() < START_SEGMENT_COUNT {
        return Err(Rejection::from_unavailable(match window.is_live() {
            true => "the origin is collecting its first segments",
            false => "the broadcast has not started yet",
        }));
    }
    match segments.iter().rev().find_map(|segment| segment.input.first()) {
        Some(keyframe) if !is_video_payload(keyframe[0].get_payload()) => {
            Err(Rejection::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "the stream carries no video"))
        }
        _ => Ok((segments, is_ended)),
    }
}

fn check_admission(is_admitted: bool) -> Result<(), Rejection> {
    match is_admitted {
        true => Ok(()),
        false => Err(Rejection::from_unavailable("the origin has no uplink to spare for HLS")),
    }
}

/// The admitted bytes of a response that are not sent yet. A HEAD request or a closed connection
/// drops the body, which returns their time to the pacer.
struct Reservation {
    hls: Arc<Hls>,
    byte_count: usize,
}

impl Reservation {
    fn schedule_part(&mut self, byte_count: usize) -> Option<Duration> {
        self.byte_count -= byte_count;
        self.hls.lock_state().pacer.schedule_part(read_clock(), byte_count)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.hls.lock_state().pacer.cancel_bytes(self.byte_count);
    }
}

fn pace_body(hls: Arc<Hls>, bytes: Bytes) -> Body {
    let mut reservation = Reservation { hls, byte_count: bytes.len() };
    Body::from_stream(stream::iter((0..bytes.len()).step_by(PART_BYTES)).then(move |offset| {
        let part = bytes.slice(offset..bytes.len().min(offset + PART_BYTES));
        let delay = reservation.schedule_part(part.len());
        async move {
            let delay = delay.ok_or_else(|| io::Error::other("the overlay needs the uplink"))?;
            if delay > MAX_BURST {
                tokio::time::sleep(std::time::Duration::from_micros(
                    (delay - MAX_BURST).as_micros(),
                ))
                .await;
            }
            Ok::<_, io::Error>(part)
        }
    }))
}

fn build_response(content_type: &str, caching: &str, body: impl IntoResponse) -> Response {
    ([(header::CONTENT_TYPE, content_type), (header::CACHE_CONTROL, caching)], body).into_response()
}
