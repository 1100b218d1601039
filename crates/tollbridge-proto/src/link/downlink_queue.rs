//! The queue on a viewer's own downlink, as failure detection needs it.

use super::Link;
use crate::{Bitrate, Duration, Instant};

/// A longer queue delays and drops packets enough to resemble a failing parent.
const BUSY_DELAY: Duration = Duration::from_millis(250);
/// A queue stands if it stays above this delay for this duration.
const STANDING_DELAY: Duration = Duration::from_millis(200);
const STANDING_DURATION: Duration = Duration::from_millis(1_500);
/// A link with a queue delivers packets at least this often.
const MAX_ARRIVAL_GAP: Duration = Duration::from_millis(150);
/// A link was idle if a packet follows the last by its time at this rate, and the margin.
const MIN_RATE: Bitrate = Bitrate::from_kbps(150);
const IDLE_MARGIN: Duration = Duration::from_millis(40);
/// An idle link overrules the estimator for this long.
const IDLE_REFUTATION_DURATION: Duration = Duration::from_millis(200);
/// A queue that is not seen for a moment is assumed to drain by this share of the elapsed time.
const DRAIN_SHARE: f64 = 0.5;
/// After a collapse the queue is full at once, but its delay shows only as the old packets leave.
/// For this long, it is assumed to be at least [`COLLAPSE_DELAY`].
const COLLAPSE_DURATION: Duration = Duration::from_millis(1_800);
const COLLAPSE_DELAY: Duration = Duration::from_millis(1_200);
/// A round trip within this of the fastest one has met no long queue.
const PROMPT_MARGIN: Duration = Duration::from_millis(100);
/// Such a round trip overrules the estimator for this long.
const REFUTATION_DURATION: Duration = Duration::from_secs(1);

/// Combines the estimator's one-way delays with round trips to an origin.
///
/// With one parent, that parent's queue or clock resembles a queue on the downlink. A prompt
/// answer from an origin tells them apart.
#[derive(Debug, Clone)]
pub struct DownlinkQueue {
    delay: Duration,
    arrived_at: Instant,
    /// When the newest segment that has arrived was published.
    published_at: Instant,
    min_round_trip: Duration,
    refuted_until: Instant,
    collapse_end: Instant,
    /// When the queue was last shorter than [`STANDING_DELAY`].
    short_at: Instant,
    /// Whether the last evidence showed a long queue.
    is_suspected: bool,
}

impl Default for DownlinkQueue {
    fn default() -> Self {
        Self {
            delay: Duration::ZERO,
            arrived_at: Instant::ZERO,
            published_at: Instant::ZERO,
            min_round_trip: Duration::MAX,
            refuted_until: Instant::ZERO,
            collapse_end: Instant::ZERO,
            short_at: Instant::ZERO,
            is_suspected: false,
        }
    }
}

impl DownlinkQueue {
    /// Records that a packet has arrived. If the link was idle before it, there is no queue, however
    /// late the neighbours' packets are.
    pub fn record_arrival(&mut self, now: Instant, wire_bytes: usize) {
        let gap = now - std::mem::replace(&mut self.arrived_at, now);
        if gap > IDLE_MARGIN + MIN_RATE.get_transfer_time(wire_bytes as u64) {
            self.refute_queue(now, IDLE_REFUTATION_DURATION);
        }
    }

    /// Records that a segment has arrived `lag` after its publication. No queue is longer than the
    /// age of such a segment, whatever times the neighbours put on their packets.
    pub fn record_segment(&mut self, now: Instant, lag: Duration) {
        self.published_at = self.published_at.max(now - lag);
    }

    /// Records a round trip to an origin.
    pub fn record_round_trip(&mut self, now: Instant, round_trip: Duration, link: &Link) {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        self.is_suspected = round_trip >= self.min_round_trip + PROMPT_MARGIN;
        if !self.is_suspected && self.is_busy(now, link) {
            self.refute_queue(now, REFUTATION_DURATION);
        }
        // The baselines of one-way delays absorb part of a queue that grows slowly.
        if link.get_downlink_queue_delay(now) > PROMPT_MARGIN {
            let excess = round_trip - self.min_round_trip - link.get_uplink_queue_delay();
            self.delay = self.delay.max(excess);
        }
    }

    /// Records that the estimator has seen the capacity collapse.
    pub fn record_collapse(&mut self, now: Instant) {
        self.collapse_end = now + COLLAPSE_DURATION;
        self.delay = self.delay.max(COLLAPSE_DELAY);
        self.is_suspected = true;
        self.refuted_until = Instant::ZERO;
    }

    /// Follows the estimator. Call it every [`Link::UPDATE_INTERVAL`].
    pub fn update(&mut self, now: Instant, link: &Link) {
        // A partition can cut a burst so that it resembles a collapse, but silence follows it.
        if now - self.arrived_at > MAX_ARRIVAL_GAP {
            self.refute_queue(now, IDLE_REFUTATION_DURATION);
        }
        let drained = self.delay - Link::UPDATE_INTERVAL.scale_by(DRAIN_SHARE);
        let is_empty = now < self.refuted_until;
        self.delay =
            if is_empty { Duration::ZERO } else { drained.max(link.get_downlink_queue_delay(now)) };
        self.delay = self.delay.min(now - self.published_at);
        if now < self.collapse_end {
            self.delay = self.delay.max(COLLAPSE_DELAY);
        }
        if self.delay < STANDING_DELAY {
            self.short_at = now;
        }
    }

    /// Returns whether the queue does not drain between keyframes, so that every repair is slow.
    pub fn is_standing(&self, now: Instant) -> bool {
        now - self.short_at > STANDING_DURATION
    }

    /// Returns the time that a packet waits in the queue.
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns the part of `round_trip`, to an origin, that neither the distance nor this queue
    /// explains.
    pub fn get_unexplained_delay(&self, round_trip: Duration) -> Duration {
        round_trip - self.min_round_trip - self.delay
    }

    /// Returns whether the downlink, not a parent, explains what is late or missing.
    pub fn is_busy(&self, now: Instant, link: &Link) -> bool {
        self.delay > BUSY_DELAY || (link.is_downlink_congested(now) && now >= self.refuted_until)
    }

    /// Returns whether no round trip has come back promptly since the last sign of a long queue.
    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    fn refute_queue(&mut self, now: Instant, duration: Duration) {
        self.delay = Duration::ZERO;
        self.refuted_until = self.refuted_until.max(now + duration);
        self.collapse_end = now;
    }
}
