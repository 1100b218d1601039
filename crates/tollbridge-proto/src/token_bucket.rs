//! A rate limit with a burst, kept as one timestamp (the generic cell rate algorithm).

use crate::{Duration, Instant};

/// A bucket that fills by one token per `interval`. It starts full.
#[derive(Debug, Clone, Copy)]
pub struct TokenBucket {
    interval: Duration,
    /// When the bucket is full again.
    full_at: Instant,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub const fn new(interval: Duration) -> Self {
        Self { interval, full_at: Instant::ZERO }
    }

    /// Returns whether a bucket of `capacity` tokens has one left. Callers that share a bucket may
    /// pass different capacities, which reserves the difference for the larger one.
    pub fn has_token(&self, now: Instant, capacity: usize) -> bool {
        self.full_at.max(now) + self.interval <= now + self.interval * capacity as u64
    }

    /// Takes a token if [`Self::has_token`], and returns whether it did.
    pub fn take_token(&mut self, now: Instant, capacity: usize) -> bool {
        let has_token = self.has_token(now, capacity);
        if has_token {
            self.full_at = self.full_at.max(now) + self.interval;
        }
        has_token
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_followed_by_the_sustained_rate_and_a_larger_capacity_has_a_reserve() {
        let mut bucket = TokenBucket::new(Duration::from_millis(100));
        let mut count_tokens = |millis, capacity| {
            (0..10)
                .filter(|_| bucket.take_token(Instant::from_test_millis(millis), capacity))
                .count()
        };
        assert_eq!(count_tokens(0, 0), 0);
        assert_eq!(count_tokens(0, 3), 3);
        assert_eq!(count_tokens(0, 5), 2);
        assert_eq!(count_tokens(199, 5), 1);
        assert_eq!(count_tokens(60_000, 5), 5);
    }
}
