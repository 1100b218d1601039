//! Routes between a viewer's fetcher and its stream, receiver, relay and playback.

use std::sync::Arc;

use super::Viewer;
use crate::connection::{Connection, Endpoint, PeerKind};
use crate::delivery::StreamState;
use crate::http::fetcher::FetchInput;
use crate::http::{HttpFailure, RequestId};
use crate::stream::Segment;
use crate::wire::{Pong, StripeSet};
use crate::{Instant, Suite};

impl Viewer {
    /// Lets the fetcher send the requests that are due.
    pub(super) fn update_fetcher<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
    ) {
        if !self.fetcher.has_sources() {
            return;
        }
        if self.playback.is_ended() {
            self.relay.sourced_stripes = StripeSet::EMPTY;
            return self.fetcher.stop_fetching();
        }
        let is_isolated = is_isolated(endpoint, now);
        let downlink = endpoint.get_downlink_estimate(now);
        let is_relayed = |&stripe: &usize| self.relay.allocator.get_subtree_size(stripe) > 1;
        self.fetcher.update_requests(&FetchInput {
            now,
            stream,
            is_isolated,
            is_awaiting_feed: stream.is_dormant() && !is_isolated,
            first_chunk: self.receiver.get_first_chunk().unwrap_or(0),
            max_layer_count: self.playback.get_max_layer_count(),
            decodable_layer_count: self.playback.get_decodable_layer_count(),
            overlay: self.receiver.get_overlay_state(&downlink),
            relayed_stripes: (0..stream.get_layout().get_stripe_count())
                .filter(is_relayed)
                .collect(),
            spare_uplink: self.relay.get_spare(),
        });
        self.relay.sourced_stripes = self.fetcher.get_sourced_stripes();
        endpoint.get_counters_mut().http = self.fetcher.get_counters();
    }

    pub fn handle_http_response<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        response: (RequestId, Result<&[u8], HttpFailure>),
    ) {
        let is_origin = |key: &_| endpoint.get_directory().classify_key(key) == PeerKind::Origin;
        let delivery = self.fetcher.handle_response(now, response, stream, is_origin);
        if let Some(pong) = delivery.pong
            && (is_isolated(endpoint, now) || stream.get_clock().get_time(now).is_none())
        {
            self.handle_http_state(endpoint, stream, now, &pong);
        }
        self.pass_fetched_segments(endpoint, stream, now, &delivery.segments);
        self.store_start_segments(endpoint, stream, now);
        self.update_fetcher(endpoint, stream, now);
    }

    /// Stores the segments that have arrived before the clock.
    pub(super) fn store_start_segments<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
    ) {
        let segments = self.fetcher.store_start_segments(now, stream);
        self.pass_fetched_segments(endpoint, stream, now, &segments);
    }

    fn handle_http_state<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        pong: &Pong,
    ) {
        let sent_at = Instant::ZERO + pong.ping_sent_at;
        let is_current = pong
            .clock
            .is_some_and(|report| stream.get_clock_mut().record_report(now, sent_at, &report));
        self.follow_pong(endpoint, stream, now, pong, is_current);
    }

    fn pass_fetched_segments<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        segments: &[Arc<Segment>],
    ) {
        for segment in segments {
            let (chunk, stripe) = (segment.get_chunk(), segment.get_stripe());
            self.receiver.record_fetched_segment(now, segment);
            let age = (stream.get_deadlines(now).map(|deadlines| deadlines.get_age(chunk)))
                .filter(|_| self.fetcher.get_sourced_stripes().contains(stripe));
            self.relay.availability.record_segment(stripe, chunk, age);
            self.relay.forward_segment(segment);
        }
        if !segments.is_empty() && !self.playback.has_started() {
            self.play_due_chunks(endpoint, stream, now);
        }
    }
}

/// Returns whether no session can carry media.
fn is_isolated<S: Suite>(endpoint: &Endpoint<S>, now: Instant) -> bool {
    !endpoint.get_connections().iter().any(Connection::is_responsive)
        || endpoint.get_link().is_mtu_too_small(now)
}
