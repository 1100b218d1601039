//! The request handlers, with their cache headers.

use std::io;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use tollbridge_media::{VideoCodec, is_video_payload};
use tollbridge_proto::Duration;

use super::access::{AccessQuery, claim_token};
use super::clients::derive_device;
use super::pacer::MAX_PRIORITY_DELAY;
use super::playlist::{format_media_playlist, format_multivariant_playlist, format_playlist_state};
use super::remux_routes::{IMMUTABLE_CACHING, ReloadQuery, find_layer, load_file};
use super::window::{MediaSegment, START_SEGMENT_COUNT};
use super::{Hls, HlsState, RENDITIONS, remux_playlist};
use crate::public::{PublicClient, Rejection};
use crate::read_clock;

const PLAYLIST_TYPE: &str = "application/vnd.apple.mpegurl";
/// For a playlist that belongs to one token.
const PRIVATE_CACHING: &str = "private, no-store";
/// The unit in which a segment is paced.
const PART_BYTES: usize = 16 << 10;
/// A part may leave this early, which covers the resolution of the timer.
const MAX_BURST: Duration = Duration::from_millis(2);

/// A variant stream.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    /// An H.264 layer, which is remuxed.
    Layer(usize),
    /// An index of [`RENDITIONS`], which is transcoded from VP9.
    Rendition(usize),
}

pub(super) async fn get_multivariant_playlist(
    State(hls): State<Arc<Hls>>,
    Query(query): Query<AccessQuery>,
) -> Result<Response, Rejection> {
    let player_query = query.create_player_query(&hls.node).await?;
    list_playable_segments(&hls)?;
    let caching = if player_query.is_some() { PRIVATE_CACHING } else { "public, max-age=60" };
    let query = player_query.unwrap_or_default();
    let (codec, listing) = {
        let window = &hls.lock_state().window;
        (window.get_codec(), window.build_listing())
    };
    let newest_part = listing.iter_parts().max_by_key(|part| !part.is_gap());
    let text = match newest_part.filter(|_| codec == VideoCodec::H264) {
        Some(part) => remux_playlist::format_multivariant_playlist(part, &query),
        None => format_multivariant_playlist(&query),
    };
    Ok(build_response(PLAYLIST_TYPE, caching, text))
}

pub(super) async fn get_media_playlist(
    State(hls): State<Arc<Hls>>,
    Path(rendition): Path<String>,
    Query(query): Query<AccessQuery>,
    Query(reload): Query<ReloadQuery>,
    Extension(client): Extension<PublicClient>,
    headers: HeaderMap,
) -> Result<Response, Rejection> {
    let variant = find_variant(&rendition)?;
    let claim = query.check_player(&hls.node).await?;
    if matches!(variant, Variant::Layer(_)) {
        list_playable_segments(&hls)?;
        reload.wait_for_playlist(&hls).await?;
    }
    let text = format_playlist(&hls, variant, &query)?;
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
    hls.lock_state().audience.record_viewer(viewer);
    if let Variant::Rendition(rendition) = variant
        && hls.lock_state().audience.record_rendition(read_clock(), rendition)
    {
        for segment in hls.lock_state().window.iter_newest_segments(START_SEGMENT_COUNT + 1) {
            drop(hls.transcoder.start_job(segment, rendition, true));
        }
    }
    let caching = match (device, reload.is_blocking()) {
        (Some(_), _) => PRIVATE_CACHING,
        // Its URL names the part that it waits for, so a later answer would be no better.
        (None, true) => "public, max-age=6",
        (None, false) => "public, max-age=1",
    };
    Ok(build_response(PLAYLIST_TYPE, caching, text))
}

pub(super) async fn get_segment(
    State(hls): State<Arc<Hls>>,
    Path((rendition, name)): Path<(String, String)>,
) -> Result<Response, Rejection> {
    let variant = find_variant(&rendition)?;
    let (content_type, (pieces, caching)) = match variant {
        Variant::Layer(layer) => ("video/mp4", load_file(&hls, layer, &name).await?),
        Variant::Rendition(rendition) => {
            let bytes = transcode_segment(&hls, rendition, &name).await?;
            ("video/mp2t", (vec![bytes], IMMUTABLE_CACHING))
        }
    };
    let is_lowest =
        [Variant::Layer(0), Variant::Rendition(RENDITIONS.len() - 1)].contains(&variant);
    let byte_count = pieces.iter().map(Bytes::len).sum();
    check_admission(hls.lock_state().pacer.admit_segment(read_clock(), byte_count, is_lowest))?;
    let body = pace_body(Reservation { hls, byte_count }, pieces);
    Ok(build_response(content_type, caching, ([(header::CONTENT_LENGTH, byte_count)], body)))
}

async fn transcode_segment(hls: &Hls, rendition: usize, name: &str) -> Result<Bytes, Rejection> {
    let segment = hls.lock_state().window.find_segment(name).ok_or_else(|| {
        Rejection::new(StatusCode::NOT_FOUND, "the segment is a gap, or is not in the playlist")
    })?;
    (hls.transcoder.start_job(segment, rendition, false).await.ok().flatten()).ok_or_else(|| {
        Rejection::from_unavailable("encoding failed; the origin's log has the cause")
    })
}

fn find_variant(name: &str) -> Result<Variant, Rejection> {
    let rendition = RENDITIONS.iter().position(|rendition| rendition.name == name);
    (find_layer(name).map(Variant::Layer).or(rendition.map(Variant::Rendition)))
        .ok_or_else(reject_variant)
}

fn reject_variant() -> Rejection {
    Rejection::new(StatusCode::NOT_FOUND, "/hls/live.m3u8 lists no such rendition")
}

fn format_playlist(hls: &Hls, variant: Variant, query: &AccessQuery) -> Result<String, Rejection> {
    let (segments, is_ended) = list_playable_segments(hls)?;
    let (codec, listing) = {
        let window = &hls.lock_state().window;
        (window.get_codec(), window.build_listing())
    };
    Ok(match (variant, codec) {
        _ if query.is_probe() => format_playlist_state(is_ended),
        (Variant::Layer(layer), VideoCodec::H264) => {
            remux_playlist::format_media_playlist(&listing, layer, &query.format_player_query())
        }
        (Variant::Rendition(_), VideoCodec::Vp9) => format_media_playlist(&segments, is_ended),
        _ => return Err(reject_variant()),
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

fn pace_body(mut reservation: Reservation, pieces: Vec<Bytes>) -> Body {
    let split_piece = |bytes: Bytes| {
        let offsets = (0..bytes.len()).step_by(PART_BYTES);
        offsets.map(move |offset| bytes.slice(offset..bytes.len().min(offset + PART_BYTES)))
    };
    Body::from_stream(stream::iter(pieces.into_iter().flat_map(split_piece)).then(move |part| {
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
