//! Detects a downlink that is continuously busy and delivers less than the subscribed rate.

use std::collections::VecDeque;

use super::super::path::Arrival;
use super::Timing;
use crate::{Bitrate, Duration, Instant};

/// A packet that waited less than this, plus noise, ends a run.
const MIN_WAIT: Duration = Duration::from_millis(10);
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHECKPOINT_COUNT: usize = 32;
/// The shortest span that measures the rate.
const MIN_SPAN: Duration = Duration::from_millis(65);
/// A queue this long is congestion, and is shed for any deficit. A keyframe builds a shorter one.
const LONG_DELAY: Duration = Duration::from_millis(160);
/// A queue this long is shed if the rate is below `COLLAPSE_SHARE` of the subscribed rate.
const SHORT_DELAY: Duration = Duration::from_millis(70);
const COLLAPSE_SHARE: f64 = 0.75;
/// With one parent, whose own uplink may be the cause, only a queue this long counts.
const SINGLE_PATH_DELAY: Duration = Duration::from_millis(220);

/// Media from one path alone for this long means that there is one parent.
const SINGLE_PATH_DURATION: Duration = Duration::from_millis(600);
/// A punctual packet from another neighbour shows for this long that a single parent's delay is its
/// own.
const REFUTATION_DURATION: Duration = Duration::from_secs(2);

/// The current run of arrivals that all waited in a queue.
#[derive(Debug, Clone, Default)]
pub struct OverloadDetector {
    checkpoints: VecDeque<Checkpoint>,
    bytes: u64,
    /// The longest gap since the last checkpoint, with the bytes of the packet that ended it.
    longest_gap: (Duration, u32),
    path_id: u16,
    /// The delay of the last media packet, and of a recent packet on another path.
    delay: Duration,
    other_delay: Option<Duration>,
    /// The path of the last media packet, in a run or not, and when it last differed.
    last_path_id: u16,
    path_switch_time: Instant,
    /// The delay of one path counts alone: it is the only parent, or its burst has kept every
    /// punctual packet off the link for longer than a chunk period.
    accepts_single_path: bool,
    refutation_end: Instant,
}

/// A point within a run.
#[derive(Debug, Clone, Copy)]
struct Checkpoint {
    time: Instant,
    bytes: u64,
    /// The longest gap between the previous checkpoint and this one.
    longest_gap: (Duration, u32),
}

impl OverloadDetector {
    /// Returns the capacity if this arrival shows that it is below `subscribed`.
    pub fn handle_arrival(
        &mut self,
        now: Instant,
        arrival: &Arrival,
        timing: Timing,
        subscribed: Bitrate,
    ) -> Option<Bitrate> {
        if arrival.is_media
            && std::mem::replace(&mut self.last_path_id, arrival.path_id) != arrival.path_id
        {
            self.path_switch_time = now;
        }
        let is_run_long =
            self.checkpoints.front().is_some_and(|start| now >= start.time + SINGLE_PATH_DELAY);
        let has_single_parent = now > self.path_switch_time + SINGLE_PATH_DURATION;
        self.accepts_single_path = (is_run_long || has_single_parent) && now >= self.refutation_end;
        // The baseline of a new neighbour contains the queue, so its packets cannot refute a long
        // one.
        if timing.excess <= timing.gap + MIN_WAIT + timing.jitter {
            if arrival.is_path_new && self.has_long_queue() && timing.gap <= SHORT_DELAY {
                self.bytes += u64::from(arrival.wire_bytes);
            } else {
                if arrival.path_id != self.path_id
                    && self.delay >= LONG_DELAY
                    && !arrival.is_path_new
                {
                    self.refutation_end = now + REFUTATION_DURATION;
                }
                self.checkpoints.clear();
                (self.path_id, self.delay, self.other_delay) = (0, Duration::ZERO, None);
            }
            return None;
        }
        self.bytes += u64::from(arrival.wire_bytes);
        // A child's padding can fill a collapsed link before any further block arrives.
        if arrival.is_media || (is_run_long && timing.excess > self.delay) {
            if self.path_id != 0 && self.path_id != arrival.path_id {
                self.other_delay = Some(self.delay);
            }
            (self.path_id, self.delay) = (arrival.path_id, timing.excess);
        } else if self.path_id != 0 && self.path_id != arrival.path_id {
            // On a collapsed link, one parent's burst lasts for hundreds of milliseconds.
            self.other_delay = self.other_delay.max(Some(timing.excess.min(self.delay)));
        }
        if timing.ends_outage {
            self.checkpoints.clear();
        }
        self.longest_gap = self.longest_gap.max((timing.gap, arrival.wire_bytes));
        if self.checkpoints.back().is_some_and(|last| now < last.time + CHECKPOINT_INTERVAL) {
            return None;
        }
        if self.checkpoints.len() == MAX_CHECKPOINT_COUNT {
            self.checkpoints.pop_front();
        }
        let longest_gap = std::mem::take(&mut self.longest_gap);
        self.checkpoints.push_back(Checkpoint { time: now, bytes: self.bytes, longest_gap });
        let max_rate = if self.has_long_queue() {
            subscribed
        } else if self.other_delay.is_some() && self.delay >= SHORT_DELAY {
            subscribed.scale_by(COLLAPSE_SHARE)
        } else {
            return None;
        };
        self.find_deficit(now, timing.jitter, max_rate)
    }

    pub fn has_long_queue(&self) -> bool {
        self.get_queue_delay()
            >= if self.other_delay.is_some() { LONG_DELAY } else { SINGLE_PATH_DELAY }
    }

    /// Returns the delay that the packets of two neighbours had in common.
    pub fn get_queue_delay(&self) -> Duration {
        let only_delay = if self.accepts_single_path { self.delay } else { Duration::ZERO };
        self.other_delay.map_or(only_delay, |other_delay| other_delay.min(self.delay))
    }

    /// Returns the rate of the span up to `now` whose rate is most certainly below `max_rate`.
    ///
    /// Each span is measured without its longest gap. That changes nothing on a slow link, which
    /// delivers steadily, and removes a short outage of a fast one.
    fn find_deficit(&self, now: Instant, jitter: Duration, max_rate: Bitrate) -> Option<Bitrate> {
        let timing_error = Duration::from_millis(3) + jitter * 2;
        let mut longest_gap = (Duration::ZERO, 0);
        (self.checkpoints.iter().rev())
            .map(|start| {
                let (gap, gap_bytes) = longest_gap;
                longest_gap = longest_gap.max(start.longest_gap);
                (
                    now - start.time - gap,
                    (self.bytes - start.bytes).saturating_sub(gap_bytes.into()),
                )
            })
            .filter(|&(span, _)| span >= MIN_SPAN)
            .map(|(span, bytes)| {
                (
                    Bitrate::from_transfer(bytes, span - timing_error),
                    Bitrate::from_transfer(bytes, span),
                )
            })
            .min()
            .and_then(|(upper_bound, rate)| (upper_bound < max_rate).then_some(rate))
    }
}
