//! When a viewer asks for the stream's state, and which answers it accepts.

use super::requests::Request;
use crate::clock::ClockReport;
use crate::feed::Pong;
use crate::http::catalog::MAX_LEAD;
use crate::http::{EpochRun, HttpState, HttpTerms, ResourceName};
use crate::stream::{get_chunk_at, get_chunk_time};
use crate::{Duration, Instant};

/// A viewer without another path waits for the state of each such chunk.
const LONG_POLL_CHUNK_COUNT: u32 = 5;
/// Other viewers ask for the state of the last such chunk, so that a cache can share the answer.
const POLL_CHUNK_COUNT: u32 = 2;
/// The least interval between requests while the feed is live, and otherwise.
const LIVE_INTERVAL: Duration = Duration::from_millis(400);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Older terms are requested again before they are relied on.
const TERMS_LIFETIME: Duration = Duration::from_secs(20);
/// A cache that counts whole seconds keeps a state for up to 2 s.
const MAX_CACHE_AGE: Duration = Duration::from_secs(2);
/// A state that is older on the viewer's clock is stale.
const MAX_STATE_AGE: Duration = Duration::from_secs(3);
/// A longer round trip includes the set-up of a connection, which precedes the clock's reading.
const MAX_CLOCK_ROUND_TRIP: Duration = Duration::from_millis(100);

/// Why the viewer needs the state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StateNeed {
    /// It would use the terms.
    Terms,
    /// It does not know whether a missing chunk exists.
    Chunks,
    /// It has no other source of the clock and the feed's state.
    Everything,
}

#[derive(Debug, Default)]
pub struct StateTracker {
    /// The last accepted state, and when it arrived.
    state: Option<(Instant, HttpState)>,
    requested_at: Option<Instant>,
    /// The chunk of the last answered request.
    answered_chunk: u32,
    /// Whether the last state had a clock other than the viewer's.
    has_other_clock: bool,
    /// When a state last showed that the feed had stopped.
    stalled_at: Option<Instant>,
}

impl StateTracker {
    pub fn get_terms(&self) -> Option<HttpTerms> {
        self.state.as_ref().map(|(_, state)| state.terms)
    }

    pub fn get_delivered_layer_count(&self) -> usize {
        self.state.as_ref().map_or(1, |(_, state)| state.delivered_layer_count.into())
    }

    pub fn get_runs(&self) -> &[EpochRun] {
        self.state.as_ref().map_or(&[], |(_, state)| &state.runs)
    }

    /// Returns whether a recent state shows a live feed.
    pub fn is_feed_live(&self, now: Instant) -> bool {
        self.state.as_ref().is_some_and(|(received_at, state)| {
            now - *received_at < MAX_CACHE_AGE && !state.pong.is_feed_stalled
        })
    }

    /// Returns whether a state has shown a stopped feed within `duration`.
    pub fn has_stalled_within(&self, now: Instant, duration: Duration) -> bool {
        self.stalled_at.is_some_and(|stalled_at| now - stalled_at < duration)
    }

    /// Returns the name to request now, and for how long the origin may wait. `stream_time` is the
    /// viewer's.
    pub fn poll_request(
        &mut self,
        now: Instant,
        need: StateNeed,
        stream_time: Option<Duration>,
        derive_nonce: impl FnOnce() -> u64,
    ) -> Option<(ResourceName, Duration)> {
        let is_confirming = need == StateNeed::Everything
            && (self.has_other_clock || (stream_time.is_none() && self.state.is_none()));
        let is_stalled = self.state.as_ref().is_some_and(|(_, state)| state.pong.is_feed_stalled);
        let interval = match (need, &self.state) {
            (StateNeed::Terms, Some((received_at, _))) if now - *received_at < TERMS_LIFETIME => {
                return None;
            }
            (StateNeed::Everything, _) if stream_time.is_some() || is_confirming => LIVE_INTERVAL,
            (StateNeed::Chunks, _) if !is_stalled => LIVE_INTERVAL,
            _ => IDLE_INTERVAL,
        };
        if self.requested_at.is_some_and(|requested_at| now - requested_at < interval) {
            return None;
        }
        self.requested_at = Some(now);
        if is_confirming {
            return Some((ResourceName::Clock { nonce: derive_nonce() }, Duration::ZERO));
        }
        let Some(stream_time) = stream_time else {
            return Some((ResourceName::State { chunk: 0 }, Duration::ZERO));
        };
        let live_chunk = get_chunk_at(stream_time);
        let chunk = match need {
            StateNeed::Everything => {
                // The viewer's clock lags, so the last answer may be for a chunk that is not yet live.
                let answered = self.answered_chunk.min(live_chunk.saturating_add(2));
                (live_chunk.max(answered) / LONG_POLL_CHUNK_COUNT)
                    .saturating_add(1)
                    .saturating_mul(LONG_POLL_CHUNK_COUNT)
            }
            StateNeed::Terms | StateNeed::Chunks => live_chunk - live_chunk % POLL_CHUNK_COUNT,
        };
        Some((ResourceName::State { chunk }, (get_chunk_time(chunk) - stream_time).min(MAX_LEAD)))
    }

    /// Takes the authentic `state` that answers `request`. Returns it as the answer to a ping, whose
    /// time makes the clock's reading a lower bound, or `None` if only a new request can confirm it.
    ///
    /// A cache may have kept or replayed any state without a nonce. Such a state can only advance
    /// the viewer's clock `own`.
    pub fn accept_state(
        &mut self,
        now: Instant,
        request: &Request,
        state: HttpState,
        own: Option<ClockReport>,
    ) -> Option<Pong> {
        let sent_at = match (request.name, state.pong.clock) {
            (ResourceName::Clock { .. }, _) => {
                Some(request.sent_at.max(now - MAX_CLOCK_ROUND_TRIP))
            }
            (_, None) => Some(request.sent_at - MAX_CACHE_AGE),
            (_, Some(report)) => (own.filter(|own| own.timeline == report.timeline))
                .map(|own| own.stream_time - report.stream_time)
                .filter(|&age| age <= MAX_STATE_AGE)
                .map(|age| now - age),
        };
        self.has_other_clock = sent_at.is_none();
        let pong = Pong { ping_sent_at: sent_at? - Instant::ZERO, ..state.pong.clone() };
        if let ResourceName::State { chunk } = request.name {
            self.answered_chunk = chunk;
        }
        self.stalled_at = pong.is_feed_stalled.then_some(now).or(self.stalled_at);
        self.state = Some((now, state));
        Some(pong)
    }
}
