//! Spaces the blocks for each receiver that has stated a maximum rate.

use std::collections::BTreeSet;

use crate::connection::SessionMap;
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant};

/// A rate ends unless the receiver repeats it within this time, which spans four renewals of a bid.
const RATE_TIMEOUT: Duration = Duration::from_secs(3);
/// A burst may leave this early, so that a late timer does not lower the rate.
const TIMER_TOLERANCE: Duration = Duration::from_millis(5);

#[derive(Debug, Clone, Copy)]
struct RateLimit {
    rate: Bitrate,
    expires_at: Instant,
    /// When the bytes that were sent have passed a link of `rate`.
    idle_at: Instant,
}

/// The rate limits of the receivers, and the receivers that wait for theirs.
#[derive(Debug, Default)]
pub struct ReceiverPacer {
    limits: SessionMap<Option<RateLimit>>,
    /// The throttled receivers, by the time of their next burst.
    throttled: BTreeSet<(Instant, SessionId)>,
}

impl ReceiverPacer {
    pub fn set_rate(&mut self, now: Instant, id: SessionId, rate: Bitrate) {
        let limit = self.limits.get_mut(id);
        let idle_at = limit.map_or(now, |limit| limit.idle_at);
        *limit = Some(RateLimit { rate, expires_at: now + RATE_TIMEOUT, idle_at });
    }

    pub fn is_paced(&self, id: SessionId) -> bool {
        self.limits.get(id).is_some_and(Option::is_some)
    }

    pub fn record_packet(&mut self, now: Instant, id: SessionId, wire_bytes: u64) {
        if !self.is_paced(id) {
            return;
        }
        let limit = self.limits.get_mut(id);
        limit.take_if(|limit| now >= limit.expires_at);
        if let Some(limit) = limit {
            limit.idle_at = limit.idle_at.max(now) + limit.rate.get_transfer_time(wire_bytes);
        }
    }

    /// Returns whether the next burst to `id` must wait. [`Self::poll_receiver`] then returns `id`
    /// when it may leave.
    pub fn throttle_receiver(&mut self, now: Instant, id: SessionId) -> bool {
        let Some(Some(limit)) = self.limits.get(id) else { return false };
        let send_at = limit.idle_at - TIMER_TOLERANCE;
        if now < send_at {
            self.throttled.insert((send_at, id));
        }
        now < send_at
    }

    /// Returns a throttled receiver whose next burst may leave.
    pub fn poll_receiver(&mut self, now: Instant) -> Option<SessionId> {
        self.throttled.first().filter(|(send_at, _)| *send_at <= now)?;
        self.throttled.pop_first().map(|(_, id)| id)
    }

    pub fn poll_timeout(&self) -> Instant {
        self.throttled.first().map_or(Instant::NEVER, |(send_at, _)| *send_at)
    }

    pub fn iter_throttled_receivers(&self) -> impl Iterator<Item = SessionId> {
        self.throttled.iter().map(|(_, id)| *id)
    }

    pub fn remove_receiver(&mut self, id: SessionId) {
        self.limits.remove(id);
        self.throttled.retain(|(_, other)| *other != id);
    }
}
