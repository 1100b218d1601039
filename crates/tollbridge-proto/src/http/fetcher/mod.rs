//! A viewer's use of HTTP: the holder that has every segment, at the operator's price.
//!
//! The [`Fetcher`] takes a [`FetchInput`] and responses, and returns commands and verified values.

mod layer_selector;
mod limits;
mod planner;
mod requests;
mod responses;
mod scheduling;
mod state_tracker;
#[cfg(test)]
mod tests;
mod throughput;

use self::layer_selector::LayerSelector;
use self::requests::{Request, RequestTable};
use self::state_tracker::StateTracker;
use self::throughput::ThroughputMeter;
use super::{HttpCommand, HttpCounters, HttpSource, HttpSources};
use crate::delivery::{OverlayState, StreamState};
use crate::parameters::BASE_LATE_TIMEOUT;
use crate::stream::Segment;
use crate::wire::StripeSet;
use crate::{Bitrate, Duration, Instant, Suite};

/// The time that a native viewer gives its first session.
const SESSION_TIMEOUT: Duration = Duration::from_secs(1);

/// The viewer at one moment.
pub struct FetchInput<'a, S: Suite> {
    pub now: Instant,
    pub stream: &'a StreamState<S>,
    /// Whether no session can carry media.
    pub is_isolated: bool,
    /// Whether the viewer has sessions, and knows from them that the feed has not run for a while.
    pub is_awaiting_feed: bool,
    /// Earlier chunks are of no use.
    pub first_chunk: u32,
    /// The user's limit.
    pub max_layer_count: usize,
    /// The layers that the player can continue without a switch point.
    pub decodable_layer_count: usize,
    pub overlay: OverlayState,
    /// The stripes that have children.
    pub relayed_stripes: StripeSet,
    /// The uplink that is not granted.
    pub spare_uplink: Bitrate,
}

/// Decides what to fetch and when, and verifies the responses.
pub struct Fetcher {
    sources: HttpSources,
    started_at: Instant,
    /// When the base layer last had a parent, or needed none.
    base_supplied_at: Option<Instant>,
    /// When a base segment was last requested from an origin.
    origin_used_at: Option<Instant>,
    requests: RequestTable,
    states: StateTracker,
    layers: LayerSelector,
    meter: ThroughputMeter,
    sourced_stripes: StripeSet,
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
            base_supplied_at: None,
            origin_used_at: None,
            requests: RequestTable::default(),
            states: StateTracker::default(),
            layers: LayerSelector::default(),
            meter: ThroughputMeter::default(),
            sourced_stripes: StripeSet::EMPTY,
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

    pub fn get_terms(&self) -> Option<super::HttpTerms> {
        self.states.get_terms()
    }

    pub fn get_counters(&self) -> HttpCounters {
        self.counters
    }

    /// Returns the number of layers that HTTP completes in a shortage, or else 0.
    pub fn get_layer_count(&self) -> usize {
        self.layers.get_layer_count().unwrap_or(0)
    }

    /// Returns the stripes without a parent that the viewer fetches early, and offers to its neighbours.
    pub fn get_sourced_stripes(&self) -> StripeSet {
        self.sourced_stripes
    }

    /// Returns whether a state has shown a stopped feed within `duration`.
    pub fn has_feed_stalled_within(&self, now: Instant, duration: Duration) -> bool {
        self.states.has_stalled_within(now, duration)
    }

    /// Cancels all requests and supplies no layer, until the next update.
    pub fn stop_fetching(&mut self) {
        self.requests.cancel_requests(|_| true);
        (self.layers, self.sourced_stripes) = Default::default();
    }

    /// Expires requests, adapts the layers, and sends the requests that are due. Call it at each
    /// tick, and after each response.
    pub fn update_requests<S: Suite>(&mut self, input: &FetchInput<'_, S>) {
        let now = input.now;
        self.expire_requests(now);
        if input.overlay.supplied_stripes.contains(0) || input.is_awaiting_feed {
            self.base_supplied_at = Some(now);
        }
        let was_sourced = std::mem::take(&mut self.sourced_stripes);
        let usable = self.list_usable_sources(input);
        if !usable.has_cdn && !usable.has_origin {
            self.layers = LayerSelector::default();
        }
        let Some([source, state_source]) = self.requests.select_sources(now, usable) else {
            return;
        };
        // A dormant viewer has deadlines without a clock.
        let deadlines = input.stream.get_clock().get_time(now).and(input.stream.get_deadlines(now));
        let limits = self.compute_limits(input, source);
        self.layers.update_layers(now, limits);
        tracing::debug!(
            layer_count = self.get_layer_count(),
            ?limits,
            kbps = self.meter.get_rate(now).map(Bitrate::as_kbps),
            latency_ms = self.meter.get_latency().as_millis(),
            "fetcher"
        );
        if source == HttpSource::Cdn && self.requests.get_failure_count(source) == 0 {
            self.sourced_stripes = self.select_sourced_stripes(input, was_sourced);
        }
        if !std::mem::replace(&mut self.has_requested_start, true) && deadlines.is_none() {
            self.request_start(now, source);
        }
        self.request_state(input, state_source, deadlines);
        if let Some(deadlines) = deadlines.filter(|_| limits.allowed_count > 0) {
            self.request_base(input, source, deadlines);
            // Without a shortage, HTTP only repairs the layers that play, unless the downlink is the cause.
            let repaired_count = (input.decodable_layer_count.min(limits.allowed_count))
                .min(input.overlay.carried_layer_count);
            let layer_count = self.layers.get_layer_count().unwrap_or(repaired_count);
            self.request_enhancements(input, source, deadlines, layer_count);
        }
    }

    /// Returns the sources that the viewer may use. Origins serve only one that the overlay does not.
    fn list_usable_sources<S: Suite>(&self, input: &FetchInput<'_, S>) -> HttpSources {
        let (now, stream) = (input.now, input.stream);
        if !self.sources.is_immediate && now - self.started_at < SESSION_TIMEOUT {
            return HttpSources::default();
        }
        let lacks_parent = match self.base_supplied_at {
            None if self.sources.is_immediate => true,
            time => now - time.unwrap_or(self.started_at) > stream.get_horizon(),
        };
        // A pause of the feed also stops the base layer, and must not send an audience to the origins.
        let is_cut_off = stream.get_base_layer(now).is_silent()
            && !input.is_awaiting_feed
            && (input.overlay.silence > BASE_LATE_TIMEOUT || stream.is_behind_feed(now));
        let has_needed_origin =
            self.origin_used_at.is_some_and(|time| now - time < stream.get_horizon() / 2);
        let has_origin = self.sources.has_origin
            && (input.is_isolated || lacks_parent || is_cut_off || has_needed_origin);
        let is_unpaid = self.states.get_terms().is_some_and(|terms| terms.cdn_layer_count == 0);
        let has_cdn = self.sources.has_cdn && !(has_origin && is_unpaid);
        HttpSources { has_cdn, has_origin, ..self.sources }
    }
}
