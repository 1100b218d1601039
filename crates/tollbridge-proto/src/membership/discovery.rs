//! When a viewer asks for further suppliers, whom it asks, and how many offers it follows.

use smallvec::SmallVec;

use crate::allocation::Supplier;
use crate::session::SessionId;
use crate::throttle::Throttle;
use crate::token_bucket::TokenBucket;
use crate::wire::Reachability;
use crate::{Duration, Instant};

/// The share of the queries that go to the primary origin, whose sample of the audience is widest.
const ORIGIN_QUERY_SHARE: f32 = 0.25;
/// The weight of an open neighbour's budget for an open viewer that lacks an enhancement. Only such
/// a neighbour knows the relays behind symmetric NATs, whose uplink no other viewer can use.
const OPEN_NEIGHBOUR_WEIGHT: f32 = 10.0;
/// The queries that a viewer may send to origins at once, and the interval at which it regains one.
/// An origin with 4,000 viewers therefore gets at most 2,700 queries a second over time.
const ORIGIN_QUERY_BURST: usize = 12;
const ORIGIN_QUERY_INTERVAL: Duration = Duration::from_millis(1_500);
/// The interval between queries while the base layer lacks a parent. For another layer it doubles.
const BASE_QUERY_INTERVAL: Duration = Duration::from_millis(400);
/// The interval between queries while every stripe has a parent.
const IDLE_QUERY_INTERVAL: Duration = Duration::from_millis(2_500);
/// An offer with spare uplink shortens the wait for the next query by this factor.
const VACANCY_INTERVAL_FACTOR: f64 = 0.3;
/// After this many queries without an offer, nobody may hold the stripe that a viewer lacks.
const MAX_UNANSWERED_QUERY_COUNT: u32 = 4;

/// A dormant viewer's intervals grow by their own length in this time, since each query may cost two
/// connections.
const DORMANT_GROWTH_DURATION: Duration = Duration::from_secs(8);
const MAX_DORMANT_FACTOR: f64 = 40.0;

/// How much a viewer needs further suppliers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// It lacks a parent for the base layer, or neighbours to pull it from.
    Base,
    /// It lacks a parent for another stripe, or suppliers for its next layer.
    Enhancement,
    /// It only looks for cheaper parents.
    None,
}

/// The schedule of a viewer's queries.
#[derive(Debug)]
pub struct Discovery {
    queried_at: Instant,
    /// Spreads the queries of viewers that an event has hit together.
    interval_factor: f64,
    /// The neighbours that were queried last, each with the offers that may still be followed.
    pending: SmallVec<[(SessionId, u8); 2]>,
    /// The queries since the last offer that was followed.
    unanswered_count: u32,
    origin_queries: TokenBucket,
    origin_queried_at: Option<Instant>,
    throttle: Throttle,
    dormant_since: Option<Instant>,
    random: fastrand::Rng,
}

impl Discovery {
    pub fn new(random: fastrand::Rng) -> Self {
        Self {
            queried_at: Instant::ZERO,
            interval_factor: 1.0,
            pending: SmallVec::new(),
            unanswered_count: 0,
            origin_queries: TokenBucket::new(ORIGIN_QUERY_INTERVAL),
            origin_queried_at: None,
            throttle: Throttle::NONE,
            dormant_since: None,
            random,
        }
    }

    pub fn set_throttle(&mut self, throttle: Throttle) {
        self.throttle = throttle;
    }

    /// The whole audience resumes at once, so its queries wait for their intervals.
    pub fn set_dormant(&mut self, now: Instant, is_dormant: bool) {
        self.queried_at = now;
        self.dormant_since = is_dormant.then_some(now);
    }

    /// Returns the neighbour to query, if a query is due. A large relay knows most suppliers.
    pub fn poll_query(
        &mut self,
        now: Instant,
        (urgency, prefers_open): (Urgency, bool),
        primary_origin: Option<SessionId>,
        suppliers: &[Supplier<'_>],
    ) -> Option<SessionId> {
        let interval = match urgency {
            Urgency::Base => BASE_QUERY_INTERVAL,
            Urgency::Enhancement => BASE_QUERY_INTERVAL * 2,
            Urgency::None => IDLE_QUERY_INTERVAL,
        };
        let dormant_s = self.dormant_since.map_or(0.0, |since| (now - since).as_secs_f64());
        let factor =
            (1.0 + dormant_s / DORMANT_GROWTH_DURATION.as_secs_f64()).min(MAX_DORMANT_FACTOR);
        if now < self.queried_at + interval.scale_by(self.interval_factor * factor) {
            return None;
        }
        self.interval_factor = 0.5 + self.random.f64();
        let origin_share = ORIGIN_QUERY_SHARE.max(2.0 / suppliers.len() as f32);
        let origin = primary_origin.filter(|_| self.random.f32() < origin_share);
        // The least of exponential variables picks each supplier in proportion to its weight.
        let viewers = suppliers.iter().filter(|supplier| Some(supplier.id) != primary_origin);
        let drawn = viewers.map(|supplier| {
            let is_open = supplier.advertisement.reachability == Reachability::Open;
            let weight = (supplier.advertisement.budget_kbps as f32).clamp(1.0, 20_000.0)
                * if prefers_open && is_open { OPEN_NEIGHBOUR_WEIGHT } else { 1.0 };
            (-self.random.f32().ln() / weight, supplier.id)
        });
        let sampled = drawn.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, id)| id);
        let origin = if sampled.is_some() { origin } else { primary_origin };
        origin.filter(|_| self.take_origin_query(now, urgency)).or(sampled)
    }

    /// Returns whether the viewer may query an origin now. Half of the burst is for the base layer.
    /// A throttle puts a least interval between any two queries.
    pub fn take_origin_query(&mut self, now: Instant, urgency: Urgency) -> bool {
        let (capacity, min_interval) = match urgency {
            Urgency::Base => (
                ORIGIN_QUERY_BURST,
                self.throttle.to_urgent().get_extension(BASE_QUERY_INTERVAL / 2),
            ),
            Urgency::Enhancement | Urgency::None => {
                (ORIGIN_QUERY_BURST / 2, self.throttle.get_extension(BASE_QUERY_INTERVAL))
            }
        };
        let is_allowed = self.origin_queried_at.is_none_or(|time| now - time >= min_interval)
            && self.origin_queries.take_token(now, capacity);
        self.origin_queried_at = is_allowed.then_some(now).or(self.origin_queried_at);
        is_allowed
    }

    /// Returns whether the next query should name a stripe that the viewer has. That is every second
    /// one, once several have yielded no offer.
    pub fn needs_other_stripe(&self) -> bool {
        self.unanswered_count >= MAX_UNANSWERED_QUERY_COUNT
            && self.unanswered_count.is_multiple_of(2)
    }

    /// Records a query to `id`, and returns the number of offers to ask for.
    pub fn record_query(&mut self, now: Instant, id: SessionId, urgency: Urgency) -> u8 {
        let follow_count = match urgency {
            Urgency::Base | Urgency::Enhancement => 2,
            Urgency::None => 1,
        };
        self.queried_at = now;
        self.unanswered_count = self.unanswered_count.wrapping_add(1);
        self.pending.truncate(1);
        self.pending.insert(0, (id, follow_count));
        // One offer may be of a neighbour that the viewer has already.
        follow_count + 1
    }

    /// Returns whether to connect to a stranger that `id` offers.
    pub fn accept_offer(&mut self, id: SessionId, is_vacant: bool) -> bool {
        let entry = self.pending.iter_mut().find(|(other, count)| *other == id && *count > 0);
        let is_accepted = entry.map(|(_, count)| *count -= 1).is_some();
        self.unanswered_count = if is_accepted { 0 } else { self.unanswered_count };
        if is_accepted && is_vacant {
            self.interval_factor = self.interval_factor.min(VACANCY_INTERVAL_FACTOR);
        }
        is_accepted
    }
}
