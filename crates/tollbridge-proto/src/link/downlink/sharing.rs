//! Divides a downlink among flows that do not yield to loss, as several viewers on one link.
//!
//! A download backs off within a round trip of a loss, and takes what a viewer yields. So loss that
//! lasts behind a queue shows such flows, as does a queue that drains and returns with the probes.
//! Each viewer then keeps the same number of bytes in the queue, which gives equal rates.

use super::super::path::Arrival;
use crate::{Bitrate, Duration, Instant};

/// The loss that no download sustains.
const MIN_LOST_SHARE: f32 = 0.04;
/// The weight of one update in the packet counts.
const COUNT_GAIN: f32 = 0.3;
/// The time for which the loss must last, beyond the round trip of a download's reaction. The counts
/// remember the overflow at its start for most of a second.
const MIN_LOSS_DURATION: Duration = Duration::from_millis(2_200);
/// A shorter queue is that of single bursts.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The bytes that one viewer may keep in the queue.
const MAX_QUEUED_BYTES: u64 = 12_000;
/// A viewer yields once it has received this much in excess of that, so the fastest yields first.
const YIELD_BYTES: u64 = 130_000;
/// A download refills the queue within this time after its start has overflowed it.
const MIN_DRAINED_DURATION: Duration = Duration::from_secs(3);
/// A queue that outlasts the yielding by this time belongs to a flow that takes what is free.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(8);
/// Beside any other flow, a viewer keeps two thirds of the link beyond the first of these delays, and
/// one third beyond the second, since a full queue leaves no time to repair the base layer.
const LONG_QUEUE_DELAYS: [Duration; 2] = [Duration::from_millis(400), Duration::from_millis(900)];

/// The downlink at one update.
#[derive(Debug, Clone, Copy)]
pub struct QueueState {
    pub delay: Duration,
    /// Whether other flows have a part in the queue.
    pub has_other_flows: bool,
    /// Whether plateaus of delay recur, which resemble such flows.
    pub has_plateaus: bool,
    pub capacity: Bitrate,
    /// Whether the viewer has had to yield a part of the link recently.
    pub is_capped: bool,
}

#[derive(Debug, Clone, Default)]
pub struct SharingDetector {
    /// Decayed counts of the packets.
    received_count: f32,
    lost_count: f32,
    /// The recent time with loss behind a queue, less that without.
    loss_duration: Duration,
    updated_at: Instant,
    /// While the link is known to be shared, when the viewer last had no reason to yield.
    within_share_at: Option<Instant>,
    /// The longest delay since then.
    peak_delay: Duration,
    /// When the queue was last short, or lossy.
    drained_at: Instant,
    /// When it was last long.
    queued_at: Instant,
    has_drained_under_cap: bool,
}

impl SharingDetector {
    pub fn is_shared(&self) -> bool {
        self.within_share_at.is_some()
    }

    pub fn handle_arrival(&mut self, arrival: &Arrival) {
        self.received_count += 1.0;
        self.lost_count += f32::from(arrival.lost_count) - f32::from(arrival.is_reordered);
    }

    /// Returns whether the viewer's `rate` exceeds its share.
    pub fn detect_excess(&mut self, now: Instant, rate: Bitrate, queue: QueueState) -> bool {
        let long_count = LONG_QUEUE_DELAYS.iter().filter(|&&limit| queue.delay > limit).count();
        self.classify_flows(now, queue, queue.has_other_flows && long_count > 0);
        let third_count = if queue.is_capped { 1 } else { 3 - long_count as u64 };
        if queue.has_other_flows && long_count > 0 && rate > queue.capacity * third_count / 3 {
            return true;
        }
        let Some(within_share_at) = &mut self.within_share_at else { return false };
        self.peak_delay = self.peak_delay.max(queue.delay);
        let is_draining = queue.delay + MIN_QUEUE_DELAY < self.peak_delay;
        let is_excess = rate.get_transfer_bytes(now - *within_share_at) >= YIELD_BYTES;
        if is_excess || is_draining || rate.get_transfer_bytes(queue.delay) <= MAX_QUEUED_BYTES {
            (*within_share_at, self.peak_delay) = (now, queue.delay);
        }
        is_excess
    }

    /// Decides whether the other flows are viewers.
    fn classify_flows(&mut self, now: Instant, queue: QueueState, is_long: bool) {
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).min(MIN_QUEUE_DELAY * 2);
        let is_queued = queue.delay >= MIN_QUEUE_DELAY;
        let is_lossy = self.lost_count > MIN_LOST_SHARE * (self.lost_count + self.received_count);
        self.received_count *= 1.0 - COUNT_GAIN;
        self.lost_count *= 1.0 - COUNT_GAIN;
        self.loss_duration = match is_queued && is_lossy && queue.has_other_flows {
            true => self.loss_duration + elapsed,
            false => self.loss_duration - elapsed,
        };
        if is_long {
            self.queued_at = now;
        }
        if !is_queued {
            self.drained_at = now;
            self.has_drained_under_cap =
                queue.is_capped && now >= self.queued_at + MIN_DRAINED_DURATION;
            self.within_share_at.take_if(|_| !queue.is_capped);
        } else if self.loss_duration >= MIN_LOSS_DURATION + queue.delay
            || (is_long && !queue.has_plateaus && std::mem::take(&mut self.has_drained_under_cap))
        {
            self.within_share_at.get_or_insert(now - MIN_LOSS_DURATION);
            (self.drained_at, self.loss_duration) = (now, Duration::ZERO);
        } else if now > self.drained_at + MAX_YIELD_DURATION {
            self.within_share_at = None;
        }
    }
}
