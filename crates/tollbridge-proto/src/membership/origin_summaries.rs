//! What a viewer's neighbours know of the origins.

use smallvec::SmallVec;

use crate::audience::SamplingInterval;
use crate::session::SessionId;
use crate::wire::OriginSummary;
use crate::{Duration, Instant};

/// The most hops from a detached viewer to one with an origin.
const MAX_DISTANCE: u8 = 4;
/// A summary outlasts the loss of the next one, on a dormant connection too.
const SUMMARY_LIFETIME: Duration = Duration::from_millis(3_500);
/// A report of a stall outlasts a throttled origin's ping interval, and [`MAX_DISTANCE`] hops.
const STALL_LIFETIME: Duration = Duration::from_secs(10);
/// The summaries that are kept. A relay with more neighbours keeps those of the oldest.
const CAPACITY: usize = 64;
/// The oldest neighbours, which share a viewer's own token checks.
const OLD_ROUTE_COUNT: usize = 8;
/// A neighbour with this many more chunks shows that the feed has continued without the viewer.
const MIN_LEAD_CHUNK_COUNT: u32 = 3;

/// The conclusions from the current summaries.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RelayedState {
    /// The neighbours that lead to an origin.
    pub route_count: usize,
    /// The hops to a viewer with an origin, or the maximum of the type.
    pub distance: u8,
    /// Whether a neighbour has chunks well beyond the viewer's newest.
    pub is_behind: bool,
    /// When an origin last reported a stall, unless a neighbour's chunks contradict that.
    pub stalled_at: Option<Instant>,
    /// The least that a neighbour has from its own origin.
    pub sampling_interval: Option<SamplingInterval>,
    /// Whether an origin has told a neighbour of the end.
    pub has_ended: bool,
}

/// The last summary of each neighbour.
///
/// Only a stall and a distance are passed on, and no summary cancels another's stall. One viewer
/// can therefore send only its own neighbours to the origins, and not the audience.
#[derive(Debug, Default)]
pub struct OriginSummaries {
    /// Each with its sender and its arrival time, in the order of the senders' first summaries.
    entries: Vec<(SessionId, Instant, OriginSummary)>,
}

impl OriginSummaries {
    pub fn set_summary(&mut self, now: Instant, id: SessionId, summary: OriginSummary) {
        if let Some(entry) = self.entries.iter_mut().find(|(other, ..)| *other == id) {
            *entry = (id, now, summary);
            return;
        }
        if self.entries.len() == CAPACITY {
            self.entries.retain(|&(_, received_at, _)| now - received_at < SUMMARY_LIFETIME);
        }
        if self.entries.len() < CAPACITY {
            self.entries.push((id, now, summary));
        }
    }

    pub fn remove_neighbour(&mut self, id: SessionId) {
        self.entries.retain(|&(other, ..)| other != id);
    }

    /// Returns the conclusions for a viewer that holds `newest_chunk`.
    pub fn compute_state(&self, now: Instant, newest_chunk: u32) -> RelayedState {
        let mut state = RelayedState { distance: u8::MAX, ..RelayedState::default() };
        for &(_, received_at, summary) in self.iter_current(now) {
            if summary.distance < MAX_DISTANCE {
                state.route_count += 1;
                state.distance = state.distance.min(summary.distance + 1);
            }
            if summary.distance == 0 {
                let interval = summary.sampling_interval;
                state.sampling_interval =
                    Some(state.sampling_interval.map_or(interval, |other| other.min(interval)));
            }
            state.is_behind |=
                summary.newest_chunk.saturating_sub(newest_chunk) >= MIN_LEAD_CHUNK_COUNT;
            let stall_age = summary.stall_age_ms.map(|age_ms| Duration::from_millis(age_ms.into()));
            state.stalled_at = state.stalled_at.max(stall_age.map(|age| received_at - age));
            state.has_ended |= summary.has_ended;
        }
        state.stalled_at.take_if(|time| state.is_behind || now - *time >= STALL_LIFETIME);
        state
    }

    /// Returns one of the `count` neighbours that are nearest to an origin, and of those the oldest.
    pub fn select_route(
        &self,
        now: Instant,
        count: usize,
        random: &mut fastrand::Rng,
    ) -> Option<SessionId> {
        let mut routes: SmallVec<[_; CAPACITY]> = self.iter_routes(now).collect();
        routes.sort_by_key(|&(_, distance)| distance);
        routes.truncate(count);
        random.choice(routes.iter()).map(|&(id, _)| id)
    }

    /// Returns one of the oldest neighbours with a route. A new one gains nothing by a false distance.
    pub fn select_old_route(&self, now: Instant, random: &mut fastrand::Rng) -> Option<SessionId> {
        let routes: SmallVec<[_; OLD_ROUTE_COUNT]> =
            self.iter_routes(now).take(OLD_ROUTE_COUNT).collect();
        random.choice(routes.iter()).map(|&(id, _)| id)
    }

    /// Returns the neighbours that lead to an origin, each with its distance, oldest first.
    fn iter_routes(&self, now: Instant) -> impl Iterator<Item = (SessionId, u8)> {
        let routes = self.iter_current(now).map(|&(id, _, summary)| (id, summary.distance));
        routes.filter(|&(_, distance)| distance < MAX_DISTANCE)
    }

    fn iter_current(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = &(SessionId, Instant, OriginSummary)> {
        self.entries.iter().filter(move |(_, received_at, _)| now - *received_at < SUMMARY_LIFETIME)
    }
}
