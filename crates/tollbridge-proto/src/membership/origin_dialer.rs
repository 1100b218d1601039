//! Bounds what a viewer's search for an origin costs the origins.
//!
//! A probe costs an origin two MACs, and a handshake a key exchange. A viewer therefore dials only
//! at its join, at its return, and after an origin has answered a probe.

use smallvec::SmallVec;

use crate::throttle::Throttle;
use crate::token_bucket::TokenBucket;
use crate::{Duration, Instant};

/// The sustained interval between probes, and the time for which a dial is expected to take.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// The sustained interval between the extra probes to origins that are reported to have the feed.
const REPORTED_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The origins that an urgent search probes per call.
const URGENT_PROBE_COUNT: usize = 4;
/// The sustained interval between dials: 40,000 viewers then cause each of ten origins 1,000
/// handshakes a second, half of what it admits.
const DIAL_INTERVAL: Duration = Duration::from_secs(4);
/// The dials that a viewer may make in a burst. The last two are reserved for one without an origin
/// that has the feed.
const DIAL_BURST: usize = 6;
/// A viewer without an origin dials two, which takes the nearer one and shows its NAT's mapping.
const PARALLEL_DIAL_COUNT: usize = 2;
/// The duration of a search for the feed over a transport with a set-up: one round of ten origins.
const MAX_SETUP_SEARCH_DURATION: Duration = Duration::from_secs(4);
/// A viewer that this many origins have told to wait also delays its attempts at the others, by half
/// of the last retry delay and up to this time. Otherwise ten origins would get ten times the retries.
const MIN_REFUSAL_COUNT: usize = 3;
const MAX_REFUSED_INTERVAL: Duration = Duration::from_millis(2_500);
/// A join without any answer cannot tell an outage from an overload. After this time its interval
/// grows in proportion to its duration, up to this factor.
const UNANSWERED_JOIN_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_UNANSWERED_JOIN_FACTOR: f64 = 5.0;

/// Why a viewer looks for an origin.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OriginSearch {
    /// Its primary origin answers, and is due for replacement.
    Replacement,
    /// It has none.
    Normal,
    /// Either of those, and it lacks the base layer.
    Urgent,
    /// It lacks the base layer, and its primary origin answers that it has no feed.
    Feed,
}

/// An attempt to reach the origin with this index in the descriptor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Attempt {
    Probe(usize),
    Dial(usize),
}

/// The schedule of probes and dials, which visits the origins in turn.
#[derive(Debug)]
pub struct OriginDialer {
    next_index: usize,
    /// The origins that the next attempts dial without a probe.
    direct_dial_count: usize,
    /// Until then, the transport is opening the join's connections.
    setup_ends_at: Instant,
    /// Whether a probe costs a connection of the transport.
    has_setup: bool,
    /// An attempt takes two tokens, and a skipped turn one. That bounds the rate at which a search
    /// probes a single origin.
    turns: TokenBucket,
    reported_probes: TokenBucket,
    /// Selects the next of the origins that are reported to have the feed.
    reported_index: usize,
    dials: TokenBucket,
    /// The dials that may still be in progress.
    pending_dials: TokenBucket,
    /// Those of them whose origin has the feed. No other dial delays one of these.
    pending_feed_dials: TokenBucket,
    /// The origins that have refused, each with the time that it has named for the next attempt.
    refusals: SmallVec<[(usize, Instant); 2]>,
    /// `None` until an origin has admitted the viewer.
    throttle: Option<Throttle>,
    /// The first attempt since the last refusal.
    unanswered_since: Option<Instant>,
    attempted_at: Instant,
    /// The retry time in the last refusal.
    last_retry_at: Instant,
}

impl OriginDialer {
    /// Creates a dialer whose first origin is `first_index`, modulo their number.
    pub fn new(first_index: usize) -> Self {
        Self {
            next_index: first_index,
            direct_dial_count: PARALLEL_DIAL_COUNT,
            setup_ends_at: Instant::ZERO,
            has_setup: false,
            turns: TokenBucket::new(PROBE_INTERVAL / 2),
            reported_probes: TokenBucket::new(REPORTED_PROBE_INTERVAL),
            reported_index: first_index,
            dials: TokenBucket::new(DIAL_INTERVAL),
            pending_dials: TokenBucket::new(PROBE_INTERVAL),
            pending_feed_dials: TokenBucket::new(PROBE_INTERVAL),
            refusals: SmallVec::new(),
            throttle: None,
            unanswered_since: None,
            attempted_at: Instant::ZERO,
            last_retry_at: Instant::ZERO,
        }
    }

    pub fn set_throttle(&mut self, throttle: Throttle) {
        self.throttle = Some(throttle);
    }

    /// Makes the next attempt of a returning viewer a dial, unless a partition may hide most origins.
    pub fn prepare_return(&mut self, is_isolated: bool) {
        self.direct_dial_count = usize::from(!is_isolated);
    }

    /// Returns the attempts to make now. An urgent search may first probe every origin twice. A
    /// search for the feed spends the turns of `skipped_indices` without a probe.
    pub fn poll_attempts(
        &mut self,
        now: Instant,
        search: OriginSearch,
        origin_count: usize,
        skipped_indices: &[usize],
    ) -> SmallVec<[Attempt; URGENT_PROBE_COUNT]> {
        self.refusals.retain(|(_, retry_at)| now < *retry_at);
        let backoff = self.get_backoff(now, search);
        if now < self.setup_ends_at || now - self.attempted_at < backoff {
            return SmallVec::new();
        }
        let is_join = origin_count > 0 && self.direct_dial_count > 0;
        let (max_count, burst) = match search {
            _ if is_join => (std::mem::take(&mut self.direct_dial_count), PARALLEL_DIAL_COUNT),
            // A join's own dials get their time before the search widens. The second round
            // replaces a lost probe, which would wait for all other origins' turns.
            OriginSearch::Urgent if self.pending_dials.has_token(now, 1) => {
                (URGENT_PROBE_COUNT, origin_count + origin_count.saturating_sub(1))
            }
            OriginSearch::Feed if self.has_setup => (1, PARALLEL_DIAL_COUNT),
            // The whole audience does this when the publisher fails, so it is one slower round.
            OriginSearch::Feed if self.pending_feed_dials.has_token(now, 1) => {
                (PARALLEL_DIAL_COUNT, origin_count)
            }
            _ => (1, 1),
        };
        let max_count = if backoff > Duration::ZERO { 1 } else { max_count };
        let stride = if search == OriginSearch::Feed { compute_stride(origin_count) } else { 1 };
        let is_feed_round = search == OriginSearch::Feed && !self.has_setup;
        let mut attempts = SmallVec::new();
        for _ in 0..origin_count {
            if attempts.len() == max_count
                || !self.dials.has_token(now, get_dial_burst(search))
                || !self.turns.has_token(now, 2 * burst - 1)
            {
                break;
            }
            let index = self.next_index % origin_count;
            self.next_index = index + stride;
            if self.is_refused(now, index) {
                continue;
            }
            self.turns.take_token(now, 2 * burst);
            if !(is_feed_round && skipped_indices.contains(&index)) {
                self.turns.take_token(now, 2 * burst);
                let is_dial = is_join && self.take_dial(now, search, false);
                attempts.push(if is_dial { Attempt::Dial(index) } else { Attempt::Probe(index) });
            }
        }
        if !attempts.is_empty() {
            self.attempted_at = now;
            self.unanswered_since.get_or_insert(now);
        }
        attempts
    }

    /// Returns the least interval between two attempts that the origins' load permits.
    fn get_backoff(&self, now: Instant, search: OriginSearch) -> Duration {
        let refused_interval = match self.refusals.len() >= MIN_REFUSAL_COUNT {
            true => ((self.last_retry_at - self.attempted_at) / 2).min(MAX_REFUSED_INTERVAL),
            false => Duration::ZERO,
        };
        self.select_throttle(now, search).get_extension(PROBE_INTERVAL).max(refused_interval)
    }

    fn select_throttle(&self, now: Instant, search: OriginSearch) -> Throttle {
        match (self.throttle, search) {
            (Some(throttle), OriginSearch::Urgent) => throttle.to_urgent(),
            (Some(throttle), _) => throttle,
            (None, _) => {
                let silence = self.unanswered_since.map_or(Duration::ZERO, |since| now - since);
                let factor = silence.as_secs_f64() / UNANSWERED_JOIN_TIMEOUT.as_secs_f64();
                Throttle::from_factor(factor.min(MAX_UNANSWERED_JOIN_FACTOR))
            }
        }
    }

    /// Returns a probe to the next of `fed_indices`, which are reported to have the feed, if it is due.
    pub fn poll_reported_probe(&mut self, now: Instant, fed_indices: &[usize]) -> Option<Attempt> {
        let position = self.reported_index.checked_rem(fed_indices.len())?;
        let mut indices = fed_indices[position..].iter().chain(&fed_indices[..position]).copied();
        let index = indices.find(|&index| !self.is_refused(now, index))?;
        let is_due = self.dials.has_token(now, DIAL_BURST)
            && self.pending_feed_dials.has_token(now, 1)
            && self.reported_probes.take_token(now, PARALLEL_DIAL_COUNT);
        self.reported_index += usize::from(is_due);
        is_due.then_some(Attempt::Probe(index))
    }

    /// Makes no attempt for `setup_time`. Over a transport with a set-up, a probe costs a connection.
    pub fn allow_setup(&mut self, now: Instant, setup_time: Duration) {
        (self.setup_ends_at, self.has_setup) = (now + setup_time, setup_time > Duration::ZERO);
    }

    /// Returns whether a search for the feed that has lasted `duration` continues. It does not keep
    /// a transport's connections to all origins open while the audience waits for a broadcast.
    pub fn is_feed_search_allowed(&self, duration: Duration) -> bool {
        !self.has_setup || duration < MAX_SETUP_SEARCH_DURATION
    }

    /// Returns whether to dial an origin that has answered a probe.
    pub fn take_dial(&mut self, now: Instant, search: OriginSearch, has_feed: bool) -> bool {
        let max_count = match search {
            OriginSearch::Replacement | OriginSearch::Feed => 1,
            OriginSearch::Normal | OriginSearch::Urgent => PARALLEL_DIAL_COUNT,
        };
        let pending = if has_feed { &mut self.pending_feed_dials } else { &mut self.pending_dials };
        let is_allowed = self.dials.has_token(now, get_dial_burst(search) - usize::from(!has_feed))
            && pending.take_token(now, max_count)
            && self.dials.take_token(now, DIAL_BURST);
        if is_allowed && has_feed {
            self.pending_dials.take_token(now, max_count);
        }
        is_allowed
    }

    /// Records that the origin `index` is busy, and must get no attempt before `retry_at`.
    pub fn record_refusal(&mut self, index: usize, retry_at: Instant) {
        self.refusals.retain(|(other, _)| *other != index);
        self.refusals.push((index, retry_at));
        (self.last_retry_at, self.unanswered_since) = (retry_at, None);
    }

    fn is_refused(&self, now: Instant, index: usize) -> bool {
        self.refusals.iter().any(|&(other, retry_at)| other == index && now < retry_at)
    }
}

fn get_dial_burst(search: OriginSearch) -> usize {
    match search {
        OriginSearch::Replacement => DIAL_BURST - PARALLEL_DIAL_COUNT,
        OriginSearch::Normal | OriginSearch::Urgent | OriginSearch::Feed => DIAL_BURST,
    }
}

/// Returns a step of about a third of `origin_count` that visits every index. Origins that are
/// adjacent in the descriptor tend to share a site, and so a path to the publisher.
fn compute_stride(origin_count: usize) -> usize {
    let is_coprime = |stride: &usize| {
        (1..origin_count).all(|step| !(step * stride).is_multiple_of(origin_count))
    };
    (origin_count / 3..origin_count).find(is_coprime).unwrap_or(1)
}
