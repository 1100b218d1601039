//! When a viewer of a large audience ends its session with the origins, and when it returns.

use super::RelayedState;
use crate::audience::{SamplingInterval, SamplingRank};
use crate::token_bucket::TokenBucket;
use crate::{Duration, Instant};

/// A viewer detaches after it has needed no origin for this long.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(3);
/// The neighbours with a route to an origin that a viewer needs to detach. With two less it returns.
const MIN_ROUTE_COUNT: usize = 3;
/// The most hops to a viewer with an origin at which a viewer detaches.
const MAX_INITIAL_DISTANCE: u8 = 2;
/// The time that neighbours get to replace a missing base layer, if one of them holds it.
const LOCAL_FAILURE_DELAY: Duration = Duration::from_millis(600);
/// If none does, the failure may concern the whole audience. Viewers then return after one to two
/// times this delay, which lets the report of a stall arrive first.
const SHARED_FAILURE_DELAY: Duration = Duration::from_millis(1_100);
/// The mean time between two visits of a viewer that needs no origin, and of one that lacks several
/// layers. Times the sampling interval, it makes their rate at an origin independent of the audience.
const VISIT_INTERVAL: Duration = Duration::from_secs(120);
const SHORTAGE_VISIT_INTERVAL: Duration = Duration::from_secs(20);
/// Bounds the first of those products, and so the drift that neighbours' clocks may correct.
const MAX_VISIT_INTERVAL: Duration = Duration::from_secs(1_200);
/// The sustained interval, and the burst, of the visits that other viewers can cause.
const REQUESTED_VISIT_INTERVAL: Duration = Duration::from_secs(20);
const REQUESTED_VISIT_BURST: usize = 2;
/// Scarce relays are this many times as likely as other viewers to stay, so that origins can offer them.
/// All of them stay up to 260,000 viewers per origin.
const SCARCE_RELAY_WEIGHT: u32 = 32;

/// The state of a viewer at one tick.
#[derive(Debug, Clone, Copy, Default)]
pub struct DetachmentInput {
    /// Whether the viewer needs an origin whatever its neighbours do, as its supplier for example.
    pub needs_origin: bool,
    /// Whether it is an open relay with a neighbour behind a symmetric NAT. Such viewers reach no other
    /// relay, and seldom have a neighbour that could offer them one.
    pub is_scarce_relay: bool,
    /// Whether it lacks base segments or a parent for them, before the last chunk.
    pub is_base_missing: bool,
    /// Whether the neighbours report a stall of the feed that explains that.
    pub is_feed_stalled: bool,
    /// Whether it has lost contact with most of its neighbours.
    pub is_isolated: bool,
    /// Whether its downlink holds several layers for which it finds no supplier.
    pub lacks_layers: bool,
    pub relayed: RelayedState,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    /// The viewer keeps an origin, and has needed none since this time.
    Attached(Instant),
    Detached,
    /// The viewer looks for an origin, for as long as it needs one.
    Returning,
}

/// Decides whether a viewer has a primary origin.
#[derive(Debug)]
pub struct Detachment {
    state: State,
    /// `None` until an origin has answered.
    sampling: Option<(SamplingRank, SamplingInterval)>,
    answered_at: Instant,
    /// From 0 to 1. It spreads the returns of viewers that an event has hit together.
    jitter: f64,
    /// Since when the base layer is missing, without a stall that explains it.
    missing_since: Option<Instant>,
    is_isolated: bool,
    is_visit_requested: bool,
    /// Whether the viewer looks for an origin until one answers.
    is_visit_due: bool,
    requested_visits: TokenBucket,
    random: fastrand::Rng,
}

impl Detachment {
    pub fn new(random: fastrand::Rng) -> Self {
        Self {
            state: State::Attached(Instant::NEVER),
            sampling: None,
            answered_at: Instant::ZERO,
            jitter: 0.0,
            missing_since: None,
            is_isolated: false,
            is_visit_requested: false,
            is_visit_due: false,
            requested_visits: TokenBucket::new(REQUESTED_VISIT_INTERVAL),
            random,
        }
    }

    pub fn is_detached(&self) -> bool {
        self.state == State::Detached
    }

    /// Returns whether the viewer has detached, and no origin has answered since.
    pub fn has_detached(&self) -> bool {
        !matches!(self.state, State::Attached(_))
    }

    /// See [`DetachmentInput::is_isolated`].
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Returns the interval of the last answer.
    pub fn get_sampling_interval(&self) -> SamplingInterval {
        self.sampling.map_or(SamplingInterval::ALL, |(_, interval)| interval)
    }

    /// Returns the longest time that the viewer stays detached.
    pub fn get_max_absence(&self) -> Duration {
        match self.is_sampled(self.get_sampling_interval()) {
            true => Duration::ZERO,
            false => self.scale_visit_interval(VISIT_INTERVAL).scale_by(1.5),
        }
    }

    /// Records the `interval` in an origin's answer to the viewer with `rank`.
    pub fn record_answer(&mut self, now: Instant, rank: SamplingRank, interval: SamplingInterval) {
        (self.sampling, self.answered_at) = (Some((rank, interval)), now);
        if self.has_detached() {
            self.state = State::Attached(now);
        }
        (self.is_visit_requested, self.is_visit_due) = (false, false);
    }

    /// Makes a detached viewer ask an origin about what another viewer has claimed. An attached one
    /// stays for longer.
    pub fn request_visit(&mut self) {
        self.is_visit_requested = true;
    }

    /// Takes the step of one tick.
    pub fn update_state(&mut self, now: Instant, input: &DetachmentInput) {
        let is_unexplained = input.is_base_missing && !input.is_feed_stalled;
        self.missing_since = is_unexplained.then(|| self.missing_since.unwrap_or(now));
        self.is_isolated = input.is_isolated;
        let previous = self.state;
        self.state = match previous {
            State::Attached(_) if !self.may_detach(input) => State::Attached(now),
            State::Attached(since) if now - since < MIN_STABLE_DURATION => {
                State::Attached(since.min(now))
            }
            State::Attached(_) => {
                self.jitter = self.random.f64();
                State::Detached
            }
            State::Detached | State::Returning => {
                self.schedule_visit(now, input);
                if self.must_return(now, input) { State::Returning } else { State::Detached }
            }
        };
        if self.has_detached() && self.state != previous {
            tracing::debug!(state = ?self.state, self.is_visit_due, ?input, "detachment");
        }
    }

    fn may_detach(&self, input: &DetachmentInput) -> bool {
        let has_need =
            self.needs_origin(input) || self.missing_since.is_some() || self.is_visit_requested;
        !has_need
            && !self.is_sampled(self.get_sampling_interval())
            && input.relayed.route_count >= MIN_ROUTE_COUNT
            && input.relayed.distance <= MAX_INITIAL_DISTANCE
    }

    fn schedule_visit(&mut self, now: Instant, input: &DetachmentInput) {
        let RelayedState { sampling_interval, has_ended, .. } = input.relayed;
        self.is_visit_requested |= (has_ended && input.is_base_missing)
            || sampling_interval.is_some_and(|interval| self.is_sampled(interval));
        let interval = if input.lacks_layers { SHORTAGE_VISIT_INTERVAL } else { VISIT_INTERVAL };
        let absence = self.scale_visit_interval(interval).scale_by(0.5 + self.jitter);
        self.is_visit_due = self.is_visit_due
            || now - self.answered_at >= absence
            || (self.is_visit_requested
                && self.requested_visits.take_token(now, REQUESTED_VISIT_BURST));
    }

    fn must_return(&self, now: Instant, input: &DetachmentInput) -> bool {
        let delay = match input.relayed.is_behind {
            true => LOCAL_FAILURE_DELAY,
            false => SHARED_FAILURE_DELAY.scale_by(1.0 + self.jitter),
        };
        self.is_visit_due
            || self.needs_origin(input)
            || input.is_isolated
            || input.relayed.route_count <= MIN_ROUTE_COUNT - 2
            || self.missing_since.is_some_and(|since| now - since >= delay)
    }

    fn needs_origin(&self, input: &DetachmentInput) -> bool {
        let factor = self.get_sampling_interval().get_factor().div_ceil(SCARCE_RELAY_WEIGHT);
        input.needs_origin || (input.is_scarce_relay && self.is_sampled((factor as u16).into()))
    }

    fn is_sampled(&self, interval: SamplingInterval) -> bool {
        self.sampling.is_none_or(|(rank, _)| interval.contains(rank))
    }

    fn scale_visit_interval(&self, interval: Duration) -> Duration {
        (interval * self.get_sampling_interval().get_factor().into()).min(MAX_VISIT_INTERVAL)
    }
}
