//! Bounds the bytes that are in flight toward a viewer.

use crate::delivery::BaseLayer;
use crate::parameters::BASE_MISS_TIMEOUT;
use crate::{Bitrate, Duration};

/// The window grows while the downlink's queue is below half of this, and shrinks above it.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Two segments, which keep the slowest link busy.
const MIN_WINDOW_BYTES: u64 = 10_000;
/// The time that the answers to a full window may spend in queues, at the holder or in the downlink.
const MAX_ANSWER_QUEUE_DELAY: Duration = Duration::from_millis(75);
/// The updates for which an overload closes the window.
const OVERLOAD_UPDATE_COUNT: u8 = 6;
/// The share of its rate at which the base layer is requested while no answer arrives. More would
/// refill a collapsed downlink with segments out of order.
const RETRY_RATE_SHARE: f64 = 0.3;

/// Limits requests by the queue that the viewer causes in the downlink. Yielding to another flow's
/// queue would not shorten it, so that one only lengthens the round trip.
#[derive(Debug, Default)]
pub struct ReceiveWindow {
    /// The viewer's own part of the delay in the downlink.
    queue_delay: Duration,
    cross_traffic_delay: Duration,
    /// The part of the window beyond [`MIN_WINDOW_BYTES`].
    extra_bytes: u64,
    /// The bytes that keep the downlink busy for a round trip, once it has a capacity.
    max_bytes: Option<u64>,
    /// The updates for which the window stays closed, until the queue of an overload shows.
    closed_update_count: u8,
}

impl ReceiveWindow {
    /// Returns the delay in the downlink, as of the last update.
    pub fn get_queue_delay(&self) -> Duration {
        self.queue_delay + self.cross_traffic_delay
    }

    /// Returns the part of that delay which the viewer's own packets cause.
    pub fn get_own_queue_delay(&self) -> Duration {
        self.queue_delay
    }

    /// Returns whether another flow sustains a queue in the downlink.
    pub fn has_cross_traffic(&self) -> bool {
        self.cross_traffic_delay > Duration::ZERO
    }

    /// Records that a request for `bytes` has been answered in full.
    pub fn record_completion(&mut self, bytes: u64) {
        if self.queue_delay < TARGET_QUEUE_DELAY / 2 {
            self.extra_bytes += bytes;
        }
    }

    /// Adapts the window to the downlink's `queue_delay`, which includes `cross_traffic_delay`.
    /// `headroom` is the rate that pushes leave.
    /// `round_trip` must exclude queues, or a queue would widen the window that causes it.
    pub fn update(
        &mut self,
        (queue_delay, cross_traffic_delay): (Duration, Duration),
        (capacity, headroom): (Bitrate, Bitrate),
        round_trip: Duration,
    ) {
        let (queue_delay, round_trip) =
            (queue_delay - cross_traffic_delay, round_trip + cross_traffic_delay);
        self.max_bytes = Some(capacity.get_transfer_bytes(round_trip + MAX_ANSWER_QUEUE_DELAY));
        (self.queue_delay, self.cross_traffic_delay) = (queue_delay, cross_traffic_delay);
        self.closed_update_count = self.closed_update_count.saturating_sub(1);
        if self.has_cross_traffic() && !self.is_queued() {
            self.closed_update_count = 0;
        }
        let max_bytes = headroom.get_transfer_bytes(round_trip + MAX_ANSWER_QUEUE_DELAY);
        let divisor = if queue_delay > TARGET_QUEUE_DELAY { 2 } else { 1 };
        self.extra_bytes = (self.extra_bytes / divisor).min(max_bytes);
    }

    /// Returns whether the downlink's queue exceeds its target.
    pub fn is_queued(&self) -> bool {
        self.queue_delay > TARGET_QUEUE_DELAY
    }

    /// Returns whether the queue is so long that no answer is worth asking for.
    pub fn is_closed(&self) -> bool {
        self.queue_delay > TARGET_QUEUE_DELAY * 4 || self.closed_update_count > 0
    }

    /// Records that the downlink has turned out to be slower than the pushes.
    pub fn record_overload(&mut self) {
        self.closed_update_count = OVERLOAD_UPDATE_COUNT;
    }

    /// Returns the bytes of whole segments that may be requested and unanswered, unless the window
    /// is closed.
    pub fn get_limit(&self) -> Option<u64> {
        let min_bytes = if self.queue_delay > TARGET_QUEUE_DELAY { 0 } else { MIN_WINDOW_BYTES };
        (!self.is_closed())
            .then_some((min_bytes + self.extra_bytes).min(self.max_bytes.unwrap_or(u64::MAX)))
    }
}

/// Returns the bytes of a `base` layer of `rate` that may be requested and unanswered while
/// nobody pushes it.
///
/// The limit grows with the gap and with `answer_lag`. A full queue drops answers, and shows
/// that only when it has drained, so further requests must not wait for the earlier ones.
pub fn compute_base_window_bytes(
    base: BaseLayer,
    rate: Bitrate,
    answer_lag: Duration,
    is_window_closed: bool,
) -> u64 {
    let gap = if base.is_recovering() { base.age - BASE_MISS_TIMEOUT } else { Duration::ZERO };
    let min_bytes = if is_window_closed { 0 } else { MIN_WINDOW_BYTES };
    min_bytes + rate.scale_by(RETRY_RATE_SHARE).get_transfer_bytes(gap.max(answer_lag))
}
