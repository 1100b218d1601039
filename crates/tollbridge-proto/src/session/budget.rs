//! Decides, before any public-key operation, which initiations get a key exchange.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::IpAddr;

use super::{Mac, SessionLimits};
use crate::token_bucket::TokenBucket;
use crate::transport::get_client_network;
use crate::{Duration, Instant, Locator};

/// Initiations that one thread accepts at once: under 100 ms of its time.
const MAX_BURST_COUNT: u32 = 256;
/// An address without an admission in the current interval may exceed the burst by this fraction.
const NEW_CLIENT_BURST_DIVISOR: usize = 16;
const CLIENT_INTERVAL: Duration = Duration::from_secs(1);
/// While a key exchange has been pending for this long, the workers are behind.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The publishers' own initiations per second. It bounds the cost of replayed ones.
const FEED_RATE: u32 = 20;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The same while the existing sessions' packets wait, which a free worker does not end.
const MIN_OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);
const MIN_FULL_TABLE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A refused initiator may turn to another node and leave its slot unused, so later slots restart
/// from the earliest. The delays of 100,000 refused viewers fit below it.
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);

/// An initiation's `mac1` and source, which its retransmissions share.
pub(super) type InitiationKey = (Mac, Locator);

/// What the `mac2` of an initiation proves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Proof {
    None,
    /// The sender receives at its source address.
    Address,
    /// The sender holds the feed key.
    Feed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Accept,
    RequireCookie,
    Refuse { retry_after: Duration },
}

struct RateLimit {
    bucket: TokenBucket,
    interval: Duration,
    burst_count: usize,
}

impl RateLimit {
    /// `rate` is per second, before it is multiplied by `scale`.
    fn new(rate: u32, scale: f64) -> Self {
        let interval = Duration::from_secs_f64(1.0 / (f64::from(rate.max(1)) * scale));
        let burst_count = (f64::from(rate.min(MAX_BURST_COUNT)) * scale).ceil() as usize;
        Self { bucket: TokenBucket::new(interval), interval, burst_count }
    }

    fn has_token(&self, now: Instant) -> bool {
        self.bucket.has_token(now, self.burst_count)
    }

    fn take_token(&mut self, now: Instant) -> bool {
        self.bucket.take_token(now, self.burst_count)
    }
}

/// One IP address, which many viewers may share, can have the whole rate, but a new one goes first.
pub(super) struct HandshakeBudget {
    initiations: RateLimit,
    unproven_initiations: RateLimit,
    feed_initiations: RateLimit,
    /// The admitted initiations whose key exchange is not complete.
    admission_times: HashMap<InitiationKey, Instant>,
    pending: BTreeSet<(Instant, InitiationKey)>,
    is_overloaded: bool,
    /// The client networks with an admission in the interval that ends at `clients_expire_at`.
    recent_clients: HashSet<IpAddr>,
    clients_expire_at: Instant,
    /// The time at which the last refused initiator is to return.
    retry_at: Instant,
}

impl HandshakeBudget {
    /// `scale` multiplies the rates of `limits`.
    pub fn new(limits: SessionLimits, scale: f64) -> Self {
        Self {
            initiations: RateLimit::new(limits.max_initiation_rate, scale),
            unproven_initiations: RateLimit::new(limits.cookie_threshold, scale),
            feed_initiations: RateLimit::new(FEED_RATE, 1.0),
            admission_times: HashMap::new(),
            pending: BTreeSet::new(),
            is_overloaded: false,
            recent_clients: HashSet::new(),
            clients_expire_at: Instant::ZERO,
            retry_at: Instant::ZERO,
        }
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    pub fn is_pending(&self, key: &InitiationKey) -> bool {
        self.admission_times.contains_key(key)
    }

    /// Returns whether an initiation with [`Proof::Address`] would be accepted.
    pub fn has_capacity(&self, now: Instant) -> bool {
        self.has_free_worker(now) && self.initiations.has_token(now)
    }

    fn has_free_worker(&self, now: Instant) -> bool {
        let is_behind = self.pending.first().is_some_and(|(at, _)| now - *at > MAX_QUEUE_DELAY);
        !self.is_overloaded && !is_behind
    }

    /// Charges a transport's own handshake as one initiation without a cookie, if there is capacity for it.
    pub fn admit_transport_handshake(&mut self, now: Instant) -> bool {
        self.has_capacity(now)
            && self.unproven_initiations.take_token(now)
            && self.initiations.take_token(now)
    }

    /// An accepted initiation is pending until [`complete_initiation`](Self::complete_initiation).
    pub fn admit_initiation(
        &mut self,
        now: Instant,
        key: InitiationKey,
        proof: Proof,
    ) -> Admission {
        if proof != Proof::Feed || !self.feed_initiations.take_token(now) {
            if now >= self.clients_expire_at {
                (self.recent_clients, self.clients_expire_at) =
                    (HashSet::new(), now + CLIENT_INTERVAL);
            }
            let client = get_client_network(key.1.get_address().ip());
            let mut burst_count = self.initiations.burst_count;
            if !self.recent_clients.contains(&client) {
                burst_count += burst_count / NEW_CLIENT_BURST_DIVISOR;
            }
            if !self.has_free_worker(now) || !self.initiations.bucket.has_token(now, burst_count) {
                return Admission::Refuse { retry_after: self.assign_retry_delay(now) };
            }
            if proof != Proof::Address && !self.unproven_initiations.take_token(now) {
                return Admission::RequireCookie;
            }
            self.initiations.bucket.take_token(now, burst_count);
            self.recent_clients.insert(client);
        }
        self.admission_times.insert(key, now);
        self.pending.insert((now, key));
        Admission::Accept
    }

    pub fn complete_initiation(&mut self, key: InitiationKey) {
        if let Some(admitted_at) = self.admission_times.remove(&key) {
            self.pending.remove(&(admitted_at, key));
        }
    }

    /// Returns when one refused initiator is to return. Consecutive ones return at the rate at
    /// which they can be admitted.
    pub fn assign_retry_delay(&mut self, now: Instant) -> Duration {
        let min_delay = if self.is_overloaded { MIN_OVERLOAD_RETRY_DELAY } else { MIN_RETRY_DELAY };
        let delay = self.retry_at + self.initiations.interval - now;
        let delay = if delay > MAX_RETRY_DELAY { min_delay } else { delay.max(min_delay) };
        self.retry_at = now + delay;
        delay
    }

    /// The same for a full table, in which a session must end first.
    pub fn assign_full_table_delay(&mut self, now: Instant) -> Duration {
        self.assign_retry_delay(now).max(MIN_FULL_TABLE_RETRY_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant::from_micros(10_000_000);
    const LIMITS: SessionLimits =
        SessionLimits { capacity: 100, cookie_threshold: 500, max_initiation_rate: 1_000 };

    fn create_key(number: u64) -> InitiationKey {
        (u128::from(number).to_be_bytes(), ([192, 0, 2, 1], 1).into())
    }

    /// Offers each of `proofs` every 20 µs for 4 s, and returns the accepted count of each.
    fn count_accepted<const N: usize>(thread_count: u32, proofs: [Proof; N]) -> [u32; N] {
        let mut budget = HandshakeBudget::new(LIMITS, thread_count.into());
        let mut counts = [0; N];
        for step in 0..200_000 {
            let now = NOW + Duration::from_micros(20 * step);
            for (count, proof) in counts.iter_mut().zip(proofs) {
                let admission = budget.admit_initiation(now, create_key(step), proof);
                *count += u32::from(admission == Admission::Accept);
                budget.complete_initiation(create_key(step));
            }
        }
        counts
    }

    #[test]
    fn accepted_count_is_the_rate_and_the_burst_of_each_thread() {
        assert_eq!(count_accepted(1, [Proof::Address]), [4_000 + 255]);
        assert_eq!(count_accepted(2, [Proof::Address]), [8_000 + 511]);
    }

    #[test]
    fn flood_without_cookies_leaves_the_rest_of_the_rate_to_proven_addresses() {
        let [unproven_count, proven_count] = count_accepted(1, [Proof::None, Proof::Address]);
        assert!(unproven_count <= 2_256 && proven_count >= 1_900, "{proven_count}");
    }

    #[test]
    fn flood_of_transport_handshakes_leaves_the_rest_of_the_rate_to_proven_addresses() {
        let mut budget = HandshakeBudget::new(LIMITS, 1.0);
        let is_accepted = |&step: &u64| {
            let now = NOW + Duration::from_micros(20 * step);
            budget.admit_transport_handshake(now);
            let admission = budget.admit_initiation(now, create_key(step), Proof::Address);
            budget.complete_initiation(create_key(step));
            admission == Admission::Accept
        };
        let proven_count = (0..200_000).filter(is_accepted).count();
        assert!(proven_count >= 1_900, "{proven_count}");
    }

    #[test]
    fn flood_of_one_address_leaves_an_admission_for_another() {
        let mut budget = HandshakeBudget::new(LIMITS, 1.0);
        let mut is_accepted =
            |key| budget.admit_initiation(NOW, key, Proof::Address) == Admission::Accept;
        assert!(!(0..1_000).all(|number| is_accepted(create_key(number))));
        assert!(is_accepted(([0; 16], ([192, 0, 2, 2], 1).into())));
    }

    #[test]
    fn feed_bypasses_an_overload_at_a_bounded_rate() {
        let mut budget = HandshakeBudget::new(LIMITS, 1.0);
        budget.set_overloaded(true);
        let admission = budget.admit_initiation(NOW, create_key(0), Proof::Address);
        assert_eq!(admission, Admission::Refuse { retry_after: MIN_OVERLOAD_RETRY_DELAY });
        let accepted = (0..100).filter(|&number| {
            budget.admit_initiation(NOW, create_key(number), Proof::Feed) == Admission::Accept
        });
        assert_eq!(accepted.count(), FEED_RATE as usize);
    }

    #[test]
    fn slow_workers_stop_admission_until_they_catch_up() {
        let mut budget = HandshakeBudget::new(LIMITS, 1.0);
        budget.admit_initiation(NOW, create_key(0), Proof::None);
        assert!(budget.has_capacity(NOW + MAX_QUEUE_DELAY));
        assert!(!budget.has_capacity(NOW + MAX_QUEUE_DELAY * 2));
        budget.complete_initiation(create_key(0));
        assert!(budget.has_capacity(NOW + MAX_QUEUE_DELAY * 2));
    }

    #[test]
    fn retry_delays_are_spaced_at_the_admission_rate_and_bounded() {
        let mut budget = HandshakeBudget::new(LIMITS, 1.0);
        let delays: Vec<_> =
            (0..40_000).map(|_| budget.assign_retry_delay(NOW).as_millis()).collect();
        assert_eq!(delays, (50..=16_000).cycle().take(40_000).collect::<Vec<_>>());
    }
}
