//! Sends the requests that are due, and cancels those that time out.

use super::planner::Planner;
use super::requests::Request;
use super::state_tracker::StateNeed;
use super::{FetchInput, Fetcher};
use crate::http::{HttpFailure, HttpSource, ResourceName, SegmentRange};
use crate::parameters::{Deadlines, get_stripe_wire_rate};
use crate::stream::{HashDomain, Layout};
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant, Suite};

/// With the request for the state, these fit the six connections of a browser over HTTP/1.1.
const MAX_MEDIA_REQUEST_COUNT: usize = 5;
/// Two requests carry the base layer only while a response takes less than 0.8 s, so a viewer without
/// another path also uses the connections that the enhancements leave.
const MAX_BASE_REQUEST_COUNT: usize = 2;
const MAX_ENHANCEMENT_REQUEST_COUNT: usize = 3;
/// The time beyond its expected duration after which a request has failed. It covers the 500 ms for
/// which nginx may hold a collapsed request. It doubles after a failure, and for a new connection.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(700);
/// A longer recent transfer does not extend the timeouts, so that a second attempt has time.
const MAX_EXPECTED_DURATION: Duration = Duration::from_millis(800);
/// Requests that are this much later than the latency wait behind each other in the downlink.
const BACKLOG_DELAY: Duration = Duration::from_millis(600);
/// The unused budget that a viewer may spend at once.
const BUDGET_BURST: Duration = Duration::from_secs(4);

impl Fetcher {
    pub(super) fn request_start(&mut self, now: Instant, source: HttpSource) {
        self.send_request(now, source, ResourceName::Start, self.compute_timeout(now, source));
    }

    pub(super) fn request_state<S: Suite>(
        &mut self,
        input: &FetchInput<'_, S>,
        source: HttpSource,
        deadlines: Option<Deadlines>,
    ) {
        let now = input.now;
        if self.count_requests(|request| !request.name.has_media()) > 0 {
            return;
        }
        let lead = self.meter.get_max_duration(now) + CHUNK_DURATION;
        let lacks_chunks = |deadlines| {
            !self.states.is_feed_live(now + lead)
                && self.create_planner(input, deadlines).lacks_state(lead)
        };
        let needs_terms = input.overlay.has_unmet_need
            || self.states.get_terms().is_none()
            || self.count_requests(|_| true) > 0;
        let need = match deadlines {
            _ if input.is_awaiting_feed => StateNeed::Terms,
            Some(_) if input.is_isolated => StateNeed::Everything,
            Some(deadlines) if lacks_chunks(deadlines) => StateNeed::Chunks,
            Some(_) if needs_terms => StateNeed::Terms,
            Some(_) => return,
            None => StateNeed::Everything,
        };
        let derive_nonce = || {
            let parts = [b"nonce", &self.seed[..], &now.as_micros().to_le_bytes()];
            u128::from_le_bytes(S::compute_hash(HashDomain::Seed, &parts)) as u64
        };
        let stream_time = input.stream.get_clock().get_time(now);
        if let Some((name, wait)) = self.states.poll_request(now, need, stream_time, derive_nonce) {
            self.send_request(now, source, name, wait + self.compute_timeout(now, source));
        }
    }

    pub(super) fn request_base<S: Suite>(
        &mut self,
        input: &FetchInput<'_, S>,
        source: HttpSource,
        deadlines: Deadlines,
    ) {
        while self.count_requests(|request| request.name == ResourceName::Start) == 0
            && (self.count_requests(Request::is_base) < MAX_BASE_REQUEST_COUNT
                || (input.is_isolated && self.has_free_connection()))
            && let Some(range) = self.create_planner(input, deadlines).plan_base()
        {
            let timeout = self.compute_timeout(input.now, source);
            self.origin_used_at = (source == HttpSource::Origin).then_some(input.now);
            self.send_request(input.now, source, ResourceName::Segments(range), timeout);
        }
    }

    pub(super) fn request_enhancements<S: Suite>(
        &mut self,
        input: &FetchInput<'_, S>,
        source: HttpSource,
        deadlines: Deadlines,
        layer_count: usize,
    ) {
        let now = input.now;
        while self.count_requests(Request::is_enhancement) < MAX_ENHANCEMENT_REQUEST_COUNT
            && self.has_free_connection()
            && self.budget_spent_until <= now
            && let Some(range) = self.create_planner(input, deadlines).plan_enhancement(layer_count)
        {
            if let Some(budget) = self.get_budget(source) {
                if budget == Bitrate::ZERO {
                    return;
                }
                let bytes = estimate_bytes(&input.stream.get_layout(), &range);
                self.budget_spent_until = self.budget_spent_until.max(now - BUDGET_BURST)
                    + budget.get_transfer_time(bytes);
            }
            let timeout = deadlines.get_slack(range.first_chunk);
            self.send_request(now, source, ResourceName::Segments(range), timeout);
        }
    }

    /// Cancels the requests that have timed out, and the enhancements that delay the base layer.
    pub(super) fn expire_requests(&mut self, now: Instant) {
        let is_late = |is_counted: fn(&Request) -> bool| {
            self.count_requests(|request| is_counted(request) && self.is_late(now, request)) > 0
        };
        let is_congested = is_late(Request::is_base) && is_late(Request::is_enhancement);
        let expired = self.requests.cancel_requests(|request| {
            request.expires_at <= now || (is_congested && request.is_enhancement())
        });
        for request in expired {
            if request.is_enhancement() {
                self.meter.record_duration(now, now - request.sent_at);
                let max_count =
                    if is_congested { 1 } else { self.get_layer_count().saturating_sub(1) };
                self.layers.drop_layers(now, max_count);
            } else {
                self.handle_failure(now, &request, HttpFailure::Failed);
            }
        }
    }

    /// Cancels the enhancements that were requested long before the enhancement `answered`. The
    /// downlink cannot be their cause, so they are requested again.
    pub(super) fn cancel_overtaken_requests(&mut self, now: Instant, answered: &Request) {
        let overtaken = self.requests.cancel_requests(|request| {
            answered.is_enhancement()
                && request.is_enhancement()
                && answered.sent_at - request.sent_at > TIMEOUT_MARGIN
        });
        overtaken.iter().for_each(|request| self.handle_failure(now, request, HttpFailure::Failed));
    }

    /// Returns whether enhancements are requested faster than they arrive.
    pub(super) fn has_backlog(&self, now: Instant) -> bool {
        self.count_requests(Request::is_enhancement) > 1
            && self.count_requests(|request| request.is_enhancement() && self.is_late(now, request))
                > 0
    }

    fn has_free_connection(&self) -> bool {
        self.count_requests(|request| request.name.has_media()) < MAX_MEDIA_REQUEST_COUNT
    }

    fn is_late(&self, now: Instant, request: &Request) -> bool {
        now - request.sent_at > self.meter.get_latency() + BACKLOG_DELAY
    }

    fn count_requests(&self, is_counted: impl Fn(&Request) -> bool) -> usize {
        self.requests.iter_requests().filter(|request| is_counted(request)).count()
    }

    fn compute_timeout(&self, now: Instant, source: HttpSource) -> Duration {
        let is_uncertain = self.requests.get_failure_count(source) > 0 || !self.meter.has_latency();
        let expected = self.meter.get_max_duration(now).min(MAX_EXPECTED_DURATION);
        expected.max(self.meter.get_latency()) + TIMEOUT_MARGIN * (1 + u64::from(is_uncertain))
    }

    fn send_request(
        &mut self,
        now: Instant,
        source: HttpSource,
        name: ResourceName,
        timeout: Duration,
    ) {
        self.counters.request_count += 1;
        self.requests.send_request(now, source, name, timeout);
    }

    fn create_planner<'a, S: Suite>(
        &'a self,
        input: &'a FetchInput<'a, S>,
        deadlines: Deadlines,
    ) -> Planner<'a, S> {
        Planner {
            input,
            deadlines,
            requests: &self.requests,
            sourced_stripes: self.sourced_stripes,
            runs: self.states.get_runs(),
            is_feed_live: self.states.is_feed_live(input.now),
            latency: self.meter.get_latency(),
            max_duration: self.meter.get_max_duration(input.now),
        }
    }
}

fn estimate_bytes(layout: &Layout, range: &SegmentRange) -> u64 {
    let stripes = range.part.get_stripes(layout);
    let rate: Bitrate = stripes.map(|stripe| get_stripe_wire_rate(layout, stripe)).sum();
    rate.get_transfer_bytes(CHUNK_DURATION * range.chunk_count.into())
}
