//! What a busy origin tells a viewer that it does not admit: when to return, and the stream time.
//!
//! Only the echo of a nonce or of `mac1` protects a refusal. Its clock therefore numbers skips, and
//! never sets the stream clock.

use super::budget::MAX_RETRY_DELAY;
use super::{Mac, PublicKey, Sessions};
use crate::stream::Timeline;
use crate::{Duration, Instant, Suite};

/// A reading of the clock of a live feed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FeedTime {
    /// The clock's identifier.
    pub timeline: Timeline,
    /// The time since the publication of chunk 0.
    pub stream_time: Duration,
}

impl FeedTime {
    /// Returns the reading after `elapsed`.
    #[must_use]
    pub fn add_elapsed_time(self, elapsed: Duration) -> Self {
        Self { stream_time: self.stream_time + elapsed, ..self }
    }

    /// Encodes `time` in the size of a cookie: the timeline, 4 bytes that are 1 if it is present,
    /// and the stream time in microseconds.
    pub(super) fn encode(time: Option<Self>) -> Mac {
        let encode_fields = |Self { timeline, stream_time }| {
            u128::from(timeline.0) << 96 | 1 << 64 | u128::from(stream_time.as_micros())
        };
        time.map_or(0, encode_fields).to_be_bytes()
    }

    pub(super) fn decode(bytes: Mac) -> Option<Self> {
        let word = u128::from_be_bytes(bytes);
        ((word >> 64) as u32 == 1).then(|| Self {
            timeline: Timeline((word >> 96) as u32),
            stream_time: Duration::from_micros(word as u64),
        })
    }
}

/// An origin's answer that it has no capacity for a handshake.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OriginRefusal {
    /// When it arrived.
    pub received_at: Instant,
    /// When to return.
    pub retry_at: Instant,
    /// The origin's clock when it answered, if it has a live feed.
    pub feed_time: Option<FeedTime>,
}

/// Both directions of refusals.
#[derive(Debug, Default)]
pub(super) struct Refusals {
    /// The local node's clock for its own refusals, and when it was read.
    own_time: Option<(Instant, FeedTime)>,
    received: Option<OriginRefusal>,
}

impl Refusals {
    pub fn get_own_time(&self, now: Instant) -> Option<FeedTime> {
        self.own_time.map(|(read_at, time)| time.add_elapsed_time(now - read_at))
    }
}

impl<S: Suite> Sessions<S> {
    /// Sets the clock that this node's refusals carry, as it reads at `now`.
    pub fn set_feed_time(&mut self, now: Instant, time: Option<FeedTime>) {
        self.refusals.own_time = time.map(|time| (now, time));
    }

    /// Returns the latest refusal by an origin, once.
    pub fn take_origin_refusal(&mut self) -> Option<OriginRefusal> {
        self.refusals.received.take()
    }

    /// Records a refusal by the node with `key`, and returns the time to wait for it.
    pub(super) fn record_refusal(
        &mut self,
        now: Instant,
        key: &PublicKey,
        retry_after: Duration,
        feed_time: Option<FeedTime>,
    ) -> Duration {
        let retry_after = retry_after.min(MAX_RETRY_DELAY);
        if self.access.is_exempt(key) {
            let retry_at = now + retry_after;
            self.refusals.received = Some(OriginRefusal { received_at: now, retry_at, feed_time });
        }
        retry_after
    }
}
