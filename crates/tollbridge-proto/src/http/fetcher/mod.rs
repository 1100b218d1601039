//! A viewer's use of HTTP: the holder that has every segment, at the operator's price.
//!
//! The [`Fetcher`] takes a [`FetchInput`] and responses, and returns commands and verified values.

mod layer_selector;
mod planner;
mod requests;
mod state_tracker;
mod throughput;

use std::sync::Arc;

use self::layer_selector::{LayerLimits, LayerSelector};
use self::planner::Planner;
use self::requests::{Request, RequestTable};
use self::state_tracker::{StateNeed, StateTracker};
use self::throughput::ThroughputMeter;
use super::body::parse_body;
use super::{
    HttpCommand, HttpCounters, HttpFailure, HttpSource, HttpSources, HttpState, RequestId,
    ResourceName, SegmentRange, count_wire_bytes,
};
use crate::delivery::StreamState;
use crate::feed::Pong;
use crate::parameters::{Deadlines, count_fitting_layers, get_stripe_wire_rate};
use crate::session::PublicKey;
use crate::stream::{HashDomain, InsertOutcome, Layout, Segment};
use crate::wire::StripeSet;
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant, LAYER_COUNT, Suite};

/// The time that a native viewer gives its first session.
const SESSION_TIMEOUT: Duration = Duration::from_secs(1);
/// With the request for the state, these fit the six connections of a browser over HTTP/1.1.
const MAX_BASE_REQUEST_COUNT: usize = 2;
const MAX_ENHANCEMENT_REQUEST_COUNT: usize = 3;
/// The time beyond its expected duration after which a request has failed. It doubles with each
/// failure in a row, up to four times, since the viewer's own link may be the cause.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(700);
/// A base request that is this much later than the latency competes with enhancements.
const MAX_BASE_DELAY: Duration = Duration::from_millis(500);
/// The shares of the measured rate that a new layer and the current ones may need.
const UPGRADE_SHARE: f64 = 0.8;
const SUSTAINABLE_SHARE: f64 = 1.0;
/// The unused budget that a viewer may spend at once.
const BUDGET_BURST: Duration = Duration::from_secs(4);

/// The viewer at one moment.
pub struct FetchInput<'a, S: Suite> {
    pub now: Instant,
    pub stream: &'a StreamState<S>,
    /// Whether no session can carry media.
    pub is_isolated: bool,
    /// Earlier chunks are of no use.
    pub first_chunk: u32,
    /// The user's limit.
    pub max_layer_count: usize,
    /// The layers that the player can continue without a switch point.
    pub decodable_layer_count: usize,
    /// The stripes that a working parent pushes.
    pub pushed_stripes: StripeSet,
    /// The stripes that have children.
    pub relayed_stripes: StripeSet,
    /// The stripes that the viewer offers to its neighbours without having a parent.
    pub sourced_stripes: StripeSet,
    /// The rate to which the downlink's estimate lets the subscriptions rise.
    pub downlink_limit: Bitrate,
    /// The layers that the downlink carries at present, if the overlay has found it full.
    pub unpaused_layer_count: Option<usize>,
}

/// What a response has delivered.
#[derive(Debug, Default)]
pub struct Delivery {
    /// The segments that were verified and newly stored.
    pub segments: Vec<Arc<Segment>>,
    /// The origin's state, as the answer to a ping.
    pub pong: Option<Pong>,
}

/// Decides what to fetch and when, and verifies the responses.
pub struct Fetcher {
    sources: HttpSources,
    started_at: Instant,
    /// When a parent last pushed the base layer.
    base_pushed_at: Option<Instant>,
    requests: RequestTable,
    states: StateTracker,
    layers: LayerSelector,
    meter: ThroughputMeter,
    /// The time up to which the budget for enhancements has been spent.
    budget_spent_until: Instant,
    has_requested_start: bool,
    /// The answer to `start`, until the viewer has a clock.
    start: Option<(Request, Vec<Segment>)>,
    counters: HttpCounters,
    /// Nonces are hashes of this secret and the time, so that no cache can fetch one in advance.
    seed: [u8; 32],
}

impl Fetcher {
    pub fn new(now: Instant, seed: [u8; 32]) -> Self {
        Self {
            sources: HttpSources::default(),
            started_at: now,
            base_pushed_at: None,
            requests: RequestTable::default(),
            states: StateTracker::default(),
            layers: LayerSelector::default(),
            meter: ThroughputMeter::default(),
            budget_spent_until: now,
            has_requested_start: false,
            start: None,
            counters: HttpCounters::default(),
            seed,
        }
    }

    pub fn set_sources(&mut self, sources: HttpSources) {
        self.sources = sources;
    }

    pub fn has_sources(&self) -> bool {
        self.sources.has_cdn || self.sources.has_origin
    }

    pub fn poll_command(&mut self) -> Option<HttpCommand> {
        self.requests.poll_command()
    }

    pub fn get_counters(&self) -> HttpCounters {
        self.counters
    }

    /// Returns the number of layers whose missing segments are fetched.
    pub fn get_layer_count(&self) -> usize {
        self.layers.get_layer_count()
    }

    /// Returns whether a state has shown a stopped feed within `duration`.
    pub fn has_feed_stalled_within(&self, now: Instant, duration: Duration) -> bool {
        self.states.has_stalled_within(now, duration)
    }

    /// Cancels all requests, when their chunks no longer count.
    pub fn cancel_requests(&mut self) {
        self.requests.cancel_requests(|_| true);
    }

    /// Expires requests, adapts the layers, and sends the requests that are due. Call it at each
    /// tick, and after each response.
    pub fn update<S: Suite>(&mut self, input: &FetchInput<'_, S>) {
        let now = input.now;
        self.expire_requests(now);
        if !self.sources.is_immediate && now - self.started_at < SESSION_TIMEOUT {
            return;
        }
        if input.pushed_stripes.contains(0) {
            self.base_pushed_at = Some(now);
        }
        let is_unserved = match self.base_pushed_at {
            None if self.sources.is_immediate => true,
            time => now - time.unwrap_or(self.started_at) > input.stream.get_horizon(),
        };
        let has_origin = self.sources.has_origin && (input.is_isolated || is_unserved);
        let has_cdn = self.sources.has_cdn
            && !(has_origin && self.states.get_terms().is_some_and(|t| t.cdn_layer_count == 0));
        let Some(source) = self.requests.select_source(now, has_cdn, has_origin) else {
            if !has_cdn && !has_origin {
                self.layers = LayerSelector::default();
            }
            return;
        };
        let deadlines = input.stream.get_deadlines(now);
        if !std::mem::replace(&mut self.has_requested_start, true) && deadlines.is_none() {
            self.send_request(now, source, ResourceName::Start, TIMEOUT_MARGIN);
        }
        let limits = self.compute_limits(input, source);
        self.layers.update_layers(now, limits);
        self.request_state(input, source, deadlines, limits);
        if let Some(deadlines) = deadlines.filter(|_| limits.allowed_count > 0) {
            self.request_segments(input, source, deadlines);
        }
    }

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
        self.meter.record_transfer(now, request.sent_at, wire_bytes);
        match parse_body::<S>(&request.name, body) {
            Some(segments) if stream.get_deadlines(now).is_none() => {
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
        let start = self.start.take_if(|_| !stream.get_store().get_window().is_empty());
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
        stored
    }

    fn handle_state<S: Suite>(
        &mut self,
        now: Instant,
        request: &Request,
        state: Option<HttpState>,
        stream: &StreamState<S>,
    ) -> Option<Pong> {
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

    fn handle_failure(&mut self, now: Instant, request: &Request, failure: HttpFailure) {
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

    /// Cancels the requests that have timed out, and the enhancements that delay the base layer.
    fn expire_requests(&mut self, now: Instant) {
        let max_base_duration = self.meter.get_latency() + MAX_BASE_DELAY;
        let is_base_late = (self.requests.iter_requests())
            .any(|request| request.is_base() && now - request.sent_at > max_base_duration);
        let expired = self.requests.cancel_requests(|request| {
            request.expires_at <= now || (is_base_late && request.is_enhancement())
        });
        for request in expired {
            if request.is_enhancement() {
                let layer_count = if is_base_late { 1 } else { self.get_layer_count() - 1 };
                self.layers.drop_layers(now, layer_count);
            } else {
                self.handle_failure(now, &request, HttpFailure::Failed);
            }
        }
    }

    fn compute_limits<S: Suite>(
        &self,
        input: &FetchInput<'_, S>,
        source: HttpSource,
    ) -> LayerLimits {
        let layout = input.stream.get_layout();
        let paid_count = self.states.get_terms().map_or(1, |terms| match source {
            HttpSource::Cdn => terms.cdn_layer_count.into(),
            HttpSource::Origin if !input.is_isolated => 1,
            HttpSource::Origin => usize::from(terms.origin_layer_count).max(1),
        });
        let max_count = input.max_layer_count.min(self.states.get_delivered_layer_count());
        let get_missing_rate = |count| sum_missing_rate(&layout, count, input.pushed_stripes);
        let count_layers = |share: f64| {
            let rate = self.meter.get_rate().map(|rate| rate.scale_by(share));
            let fits = |&count: &usize| {
                rate.is_none_or(|rate| get_missing_rate(count) <= rate)
                    && (self.get_budget(source)).is_none_or(|budget| {
                        get_missing_rate(count) - get_missing_rate(1) <= budget
                    })
            };
            (2..=LAYER_COUNT).rfind(fits).unwrap_or(1)
        };
        // The downlink's estimate needs the overlay's media.
        let downlink_count = match input.pushed_stripes.is_empty() {
            true => LAYER_COUNT,
            false => count_fitting_layers(&layout, input.downlink_limit),
        };
        let unpaused_count = input.unpaused_layer_count.unwrap_or(LAYER_COUNT);
        LayerLimits {
            allowed_count: paid_count.min(max_count.max(1)),
            overlay_count: (1..=LAYER_COUNT)
                .take_while(|&count| get_missing_rate(count) == Bitrate::ZERO)
                .count(),
            upgrade_count: count_layers(UPGRADE_SHARE).min(downlink_count).min(unpaused_count),
            sustainable_count: count_layers(SUSTAINABLE_SHARE).min(unpaused_count),
        }
    }

    fn get_budget(&self, source: HttpSource) -> Option<Bitrate> {
        let kbps = self.states.get_terms()?.cdn_budget_kbps;
        (source == HttpSource::Cdn && kbps < u16::MAX).then(|| Bitrate::from_kbps(kbps.into()))
    }

    fn request_state<S: Suite>(
        &mut self,
        input: &FetchInput<'_, S>,
        source: HttpSource,
        deadlines: Option<Deadlines>,
        limits: LayerLimits,
    ) {
        if self.requests.iter_requests().any(|request| !request.name.has_media()) {
            return;
        }
        let lead = self.meter.get_latency() + CHUNK_DURATION;
        let need = match deadlines {
            Some(_) if input.is_isolated => StateNeed::Everything,
            Some(deadlines) if self.create_planner(input, deadlines).lacks_state(lead) => {
                StateNeed::Chunks
            }
            Some(_) if limits.overlay_count < limits.upgrade_count.min(input.max_layer_count) => {
                StateNeed::Terms
            }
            Some(_) if self.states.get_terms().is_none() => StateNeed::Terms,
            Some(_) => return,
            None => StateNeed::Everything,
        };
        let derive_nonce = || {
            let parts = [b"nonce", &self.seed[..], &input.now.as_micros().to_le_bytes()];
            u128::from_le_bytes(S::compute_hash(HashDomain::Seed, &parts)) as u64
        };
        let stream_time = deadlines.map(|deadlines| deadlines.stream_time);
        if let Some((name, wait)) =
            self.states.poll_request(input.now, need, stream_time, derive_nonce)
        {
            self.send_request(input.now, source, name, wait + TIMEOUT_MARGIN);
        }
    }

    fn request_segments<S: Suite>(
        &mut self,
        input: &FetchInput<'_, S>,
        source: HttpSource,
        deadlines: Deadlines,
    ) {
        let (now, layout) = (input.now, input.stream.get_layout());
        let count_requests = |requests: &RequestTable, is_counted: fn(&Request) -> bool| {
            requests.iter_requests().filter(|request| is_counted(request)).count()
        };
        while count_requests(&self.requests, |request| request.name == ResourceName::Start) == 0
            && count_requests(&self.requests, Request::is_base) < MAX_BASE_REQUEST_COUNT
            && let Some(range) = self.create_planner(input, deadlines).plan_base()
        {
            self.send_request(now, source, ResourceName::Segments(range), Duration::ZERO);
        }
        while count_requests(&self.requests, Request::is_enhancement)
            < MAX_ENHANCEMENT_REQUEST_COUNT
            && self.budget_spent_until <= now
            && let Some(range) =
                self.create_planner(input, deadlines).plan_enhancement(self.get_layer_count())
        {
            if let Some(budget) = self.get_budget(source) {
                let cost = budget.get_transfer_time(estimate_bytes(&layout, &range));
                self.budget_spent_until = self.budget_spent_until.max(now - BUDGET_BURST) + cost;
            }
            let timeout = deadlines.get_slack(range.first_chunk);
            self.counters.request_count += 1;
            self.requests.send_request(now, source, ResourceName::Segments(range), timeout);
        }
    }

    /// Sends a request that fails if it takes `wait` longer than usual.
    fn send_request(
        &mut self,
        now: Instant,
        source: HttpSource,
        name: ResourceName,
        wait: Duration,
    ) {
        let margin = TIMEOUT_MARGIN * (1 << self.requests.get_failure_count(source).min(2));
        self.counters.request_count += 1;
        self.requests.send_request(now, source, name, wait + self.meter.get_latency() + margin);
    }

    fn create_planner<'a, S: Suite>(
        &'a self,
        input: &'a FetchInput<'a, S>,
        deadlines: Deadlines,
    ) -> Planner<'a, S> {
        let layout = input.stream.get_layout();
        let rate = sum_missing_rate(&layout, self.get_layer_count(), input.pushed_stripes);
        let latency = self.meter.get_latency();
        let bytes = rate.get_transfer_bytes(CHUNK_DURATION * 4);
        Planner {
            input,
            deadlines,
            requests: &self.requests,
            runs: self.states.get_runs(),
            may_extrapolate: input.is_isolated && self.states.is_feed_live(input.now),
            latency,
            transfer_duration: self.meter.predict_duration(bytes) - latency,
        }
    }
}

/// Returns the rate of the stripes of `layer_count` layers that are not among `pushed_stripes`.
fn sum_missing_rate(layout: &Layout, layer_count: usize, pushed_stripes: StripeSet) -> Bitrate {
    let stripes = StripeSet::from_layers(layout, layer_count) - pushed_stripes;
    stripes.iter().map(|stripe| get_stripe_wire_rate(layout, stripe)).sum()
}

fn estimate_bytes(layout: &Layout, range: &SegmentRange) -> u64 {
    let stripes = range.part.get_stripes(layout);
    let rate: Bitrate = stripes.map(|stripe| get_stripe_wire_rate(layout, stripe)).sum();
    rate.get_transfer_bytes(CHUNK_DURATION * range.chunk_count.into())
}
