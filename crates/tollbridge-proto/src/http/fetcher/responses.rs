//! Verifies responses, and charges their failures to the server.

use std::sync::Arc;

use super::Fetcher;
use super::requests::Request;
use crate::delivery::StreamState;
use crate::feed::Pong;
use crate::http::body::parse_body;
use crate::http::{HttpFailure, HttpSource, HttpState, RequestId, ResourceName, count_wire_bytes};
use crate::session::PublicKey;
use crate::stream::{InsertOutcome, Segment};
use crate::{Duration, Instant, Suite};

/// A base segment that has arrived within this time outweighs an origin's report of an earlier stall.
const MAX_BASE_AGE: Duration = Duration::from_secs(1);

/// What a response has delivered.
#[derive(Debug, Default)]
pub struct Delivery {
    /// The segments that were verified and newly stored.
    pub segments: Vec<Arc<Segment>>,
    /// The origin's state, as the answer to a ping.
    pub pong: Option<Pong>,
}

impl Fetcher {
    /// Verifies the answer to the request `id`, and stores its segments in `stream`.
    pub fn handle_response<S: Suite>(
        &mut self,
        now: Instant,
        (id, response): (RequestId, Result<&[u8], HttpFailure>),
        stream: &mut StreamState<S>,
        is_origin: impl Fn(&PublicKey) -> bool,
    ) -> Delivery {
        let mut delivery = Delivery::default();
        let Some(request) = self.requests.take_request(id) else { return delivery };
        let body = match response {
            Ok(body) => body,
            Err(failure) => {
                self.handle_failure(now, &request, failure);
                return delivery;
            }
        };
        let wire_bytes = count_wire_bytes::<S>(&request.name, body);
        *match request.source {
            HttpSource::Cdn => &mut self.counters.cdn_bytes,
            HttpSource::Origin => &mut self.counters.origin_bytes,
        } += wire_bytes as u64;
        self.meter.record_latency(now - request.sent_at);
        if !request.name.has_media() {
            let key = stream.get_store().get_verifying_key();
            let state = HttpState::verify_body::<S>(&request.name, body, key, is_origin);
            delivery.pong = self.handle_state(now, &request, state, stream);
            return delivery;
        }
        self.meter.record_transfer(now, request.sent_at, wire_bytes as u64);
        self.cancel_overtaken_requests(now, &request);
        match parse_body::<S>(&request.name, body) {
            Some(segments) if stream.get_clock().get_time(now).is_none() => {
                self.start = Some((request, segments));
            }
            Some(segments) => {
                delivery.segments = self.store_segments(now, &request, segments, stream)
            }
            None => self.handle_failure(now, &request, HttpFailure::Failed),
        }
        delivery
    }

    /// Stores the answer to `start` once `stream` has a clock, and returns its new segments.
    pub fn store_start_segments<S: Suite>(
        &mut self,
        now: Instant,
        stream: &mut StreamState<S>,
    ) -> Vec<Arc<Segment>> {
        let start = self.start.take_if(|_| stream.get_clock().get_time(now).is_some());
        start.map_or_else(Vec::new, |(request, segments)| {
            self.store_segments(now, &request, segments, stream)
        })
    }

    fn store_segments<S: Suite>(
        &mut self,
        now: Instant,
        request: &Request,
        segments: Vec<Segment>,
        stream: &mut StreamState<S>,
    ) -> Vec<Arc<Segment>> {
        let mut stored = Vec::new();
        for segment in segments {
            match stream.insert_fetched_segment(now, segment) {
                InsertOutcome::Complete(segment) => stored.push(segment),
                InsertOutcome::Corrupt { .. } => {
                    self.handle_failure(now, request, HttpFailure::Failed);
                    return stored;
                }
                _ => {}
            }
        }
        self.requests.record_success(request);
        // The store refuses another timeline, and would do so again.
        if let Some(range) = request.name.get_range().filter(|_| stored.is_empty()) {
            self.requests.record_absence(now, *range);
        }
        stored
    }

    fn handle_state<S: Suite>(
        &mut self,
        now: Instant,
        request: &Request,
        state: Option<HttpState>,
        stream: &StreamState<S>,
    ) -> Option<Pong> {
        if state.as_ref().is_some_and(|state| is_outdated_stall(now, &state.pong, stream)) {
            self.requests.change_server(request.source);
            return None;
        }
        let (own_clock, is_authentic) = (stream.get_clock().get_report(now), state.is_some());
        let pong = state.and_then(|state| self.states.accept_state(now, request, state, own_clock));
        match &pong {
            // The viewer has waited for a first clock, which it must now confirm.
            None if is_authentic && own_clock.is_none() => {}
            None => self.handle_failure(now, request, HttpFailure::Failed),
            Some(pong) => {
                self.requests.record_success(request);
                let may_lack_feed_alone = pong.newest_chunk > 0
                    || stream.get_store().get_newest_header().is_some()
                    || pong.other_feeds.iter().any(|other| other.has_feed);
                if pong.is_feed_stalled && !pong.has_ended && may_lack_feed_alone {
                    self.requests.change_server(request.source);
                }
            }
        }
        pong
    }

    pub(super) fn handle_failure(&mut self, now: Instant, request: &Request, failure: HttpFailure) {
        let retry_after = match (failure, request.name) {
            (HttpFailure::NotFound, ResourceName::Segments(range)) => {
                return self.requests.record_absence(now, range);
            }
            (HttpFailure::Unavailable { retry_after }, _) => retry_after,
            _ => Duration::ZERO,
        };
        self.counters.failure_count += 1;
        self.requests.record_failure(now, request, retry_after);
    }
}

/// Returns whether the origin of `pong` has stalled before chunks that still reach the viewer.
fn is_outdated_stall<S: Suite>(now: Instant, pong: &Pong, stream: &StreamState<S>) -> bool {
    let newest_header = stream.get_store().get_newest_header();
    pong.is_feed_stalled
        && !pong.has_ended
        && stream.get_base_age(now) < MAX_BASE_AGE
        && newest_header.is_some_and(|header| header.chunk > pong.newest_chunk)
}
