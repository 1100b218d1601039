//! The handlers of the resources, with their cache headers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tollbridge_proto::http::{CachePolicy, ResourceName};

use super::responses::Answer;
use super::{Media, access, lock_mutex};
use crate::public::Rejection;
use crate::read_clock;

/// No viewer can play an older segment, and a cache needs no more than this of the stream.
const IMMUTABLE_CACHING: &str = "public, max-age=30, immutable";
/// Without any lifetime, a cache would send the requests that it has collapsed to the origin in turn.
const BRIEF_CACHING: &str = "public, max-age=1";

pub(super) async fn get_without_key(
    State(media): State<Arc<Media>>,
    Path(name): Path<String>,
) -> Result<Response, Rejection> {
    let name = parse_name(&name)?;
    if name.has_media() && media.node.get_token_verifier().is_some() {
        let cause = "the stream requires a key from /media/access/";
        return Err(Rejection::new(StatusCode::UNAUTHORIZED, cause));
    }
    serve_resource(&media, name).await
}

pub(super) async fn get_with_key(
    State(media): State<Arc<Media>>,
    Path((key, name)): Path<(String, String)>,
) -> Result<Response, Rejection> {
    let name = parse_name(&name)?;
    access::check_key(&media, &key, &name)?;
    serve_resource(&media, name).await
}

fn parse_name(text: &str) -> Result<ResourceName, Rejection> {
    text.parse().map_err(|error| Rejection::new(StatusCode::NOT_FOUND, error))
}

async fn serve_resource(media: &Media, name: ResourceName) -> Result<Response, Rejection> {
    // A cache would share this origin's stall with the whole audience. After a 404 it asks another.
    if !matches!(name, ResourceName::Segments(_)) && media.is_cut_off.load(Ordering::Relaxed) {
        return Err(Rejection::new(StatusCode::NOT_FOUND, "this origin is cut off from the feed"));
    }
    let mut answers =
        lock_mutex(&media.responses).look_up(read_clock(), &lock_mutex(&media.catalog), name);
    if *answers.borrow() == Answer::Pending {
        media.new_request.notify_one();
    }
    let answer = answers.wait_for(|answer| *answer != Answer::Pending).await.map(|own| own.clone());
    let Ok(Answer::Ready(body)) = answer else {
        let cause = "this origin does not hold the resource, and does not expect it within 2 s";
        return Err(Rejection::new(StatusCode::NOT_FOUND, cause));
    };
    let caching = match name.get_cache_policy() {
        CachePolicy::Immutable => IMMUTABLE_CACHING,
        CachePolicy::OneSecond => BRIEF_CACHING,
        CachePolicy::NoStore => "no-store",
    };
    let headers =
        [(header::CONTENT_TYPE, "application/octet-stream"), (header::CACHE_CONTROL, caching)];
    let length = [(header::CONTENT_LENGTH, body.len())];
    let body = (media.pacer.pace_body(read_clock(), &name, body))
        .ok_or_else(|| Rejection::from_unavailable("the origin has no uplink to spare for HTTP"))?;
    Ok((headers, length, body).into_response())
}
