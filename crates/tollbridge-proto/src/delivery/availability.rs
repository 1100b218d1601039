//! How soon after their publication a peer holds the segments of each stripe.

use crate::parameters::Deadlines;
use crate::stream::MAX_STRIPE_COUNT;
use crate::{CHUNK_DURATION, Duration};

#[derive(Debug, Clone, Copy, Default)]
struct StripeLag {
    /// About the ninth decile of the age at which segments are verified.
    lag: Duration,
    newest_chunk: Option<u32>,
    /// The chunk with which the feed has last returned.
    first_chunk: Option<u32>,
}

/// The lag of each stripe.
#[derive(Debug, Default)]
pub struct Availability([StripeLag; MAX_STRIPE_COUNT]);

impl Availability {
    /// Records a verified segment. `age` is present if it came the way that the next ones will.
    pub fn record_segment(&mut self, stripe: usize, chunk: u32, age: Option<Duration>) {
        let entry = &mut self.0[stripe];
        entry.newest_chunk = entry.newest_chunk.max(Some(chunk));
        if let Some(age) = age {
            // It rises faster than it falls, so that it covers keyframes and repairs. The rise is
            // bounded, so that the backlog of one failure upstream moves no subtree.
            let rise = (age - entry.lag).min(CHUNK_DURATION) / 3;
            entry.lag = entry.lag + rise - (entry.lag - age) / 16;
        }
    }

    /// Records the `age` of a base segment that was requested for lack of a parent. The lag is then
    /// a low quantile, since neighbours need the early segments while they can still pass them on.
    pub fn record_pulled_base_age(&mut self, age: Duration) {
        let lag = &mut self.0[0].lag;
        *lag = *lag + (age - *lag).min(CHUNK_DURATION) / 8 - (*lag - age) / 4;
    }

    /// Lets no stripe count as stalled for the chunks before `first_chunk`, which do not exist.
    pub fn expect_chunk(&mut self, first_chunk: u32) {
        self.0.iter_mut().for_each(|entry| entry.first_chunk = Some(first_chunk));
    }

    /// Restarts the estimate for a new parent.
    pub fn reset_lag(&mut self, stripe: usize, lag: Duration) {
        self.0[stripe].lag = lag;
    }

    /// Returns the age at which a segment of `stripe` is expected.
    pub fn get_expected_lag(&self, stripe: usize) -> Duration {
        self.0[stripe].lag
    }

    pub fn get_newest_chunk(&self, stripe: usize) -> Option<u32> {
        self.0[stripe].newest_chunk
    }

    /// Returns the lag to advertise, which grows while the stripe is stalled, or `None` once no
    /// useful segment of it is held.
    pub fn get_lag(&self, stripe: usize, deadlines: &Deadlines) -> Option<Duration> {
        let entry = &self.0[stripe];
        let next_chunk = entry.newest_chunk.map(|chunk| chunk.saturating_add(1));
        let stall = deadlines.get_age(next_chunk.max(entry.first_chunk)?);
        Some(entry.lag.max(stall)).filter(|lag| *lag < deadlines.playout_delay)
    }
}
