//! Detects episodes of delay that the peer's own traffic has not caused.
//!
//! A queue of the peer's own packets grows while the link delivers them. Delay that arises during a
//! gap in the arrivals comes from a stall of the network, a radio or a host.

use super::super::path::Arrival;
use crate::{Duration, Instant};

/// The least rise of the delay within one gap that is a stall. A packet takes 25 ms at 400 kbit/s.
const MIN_STALL: Duration = Duration::from_millis(35);
/// A packet with less delay than this is punctual.
pub const MAX_PUNCTUAL_DELAY: Duration = Duration::from_millis(25);
/// Episodes recur while this number of them have ended within `HISTORY_DURATION`.
const RECURRING_EPISODE_COUNT: usize = 2;
pub const HISTORY_DURATION: Duration = Duration::from_secs(60);
/// The time after a stall for which its delay may last. Later, a queue sustains it.
pub const MAX_EPISODE_DURATION: Duration = Duration::from_millis(700);
/// Packets that stay late for this long show a standing queue in the link.
const MAX_LATE_DURATION: Duration = Duration::from_millis(1_500);

/// The current episode, and the history of those that have ended.
#[derive(Debug, Clone, Default)]
pub struct EpisodeDetector {
    /// The delay of the previous packet, beyond its sender's prediction.
    previous_excess: Duration,
    /// The part of the current delay that arose during gaps.
    stall_delay: Duration,
    /// When the first packet after the first of those gaps arrived.
    started_at: Instant,
    punctual_at: Instant,
    /// The path of the first late packet, if the link had no queue before it.
    first_path_id: Option<u16>,
    /// Whether the stall has delayed another path too. One path may have a queue of its own.
    is_shared: bool,
    /// When the last episodes leave the history, the oldest first.
    expiry_times: [Instant; RECURRING_EPISODE_COUNT],
}

impl EpisodeDetector {
    /// Records a packet that arrived `gap` after the previous one.
    pub fn handle_arrival(&mut self, now: Instant, arrival: &Arrival, gap: Duration) {
        let excess = arrival.delay - arrival.sender_delay;
        let previous_excess = std::mem::replace(&mut self.previous_excess, excess);
        if excess < MAX_PUNCTUAL_DELAY {
            (self.first_path_id, self.punctual_at) = (None, now);
            if std::mem::take(&mut self.is_shared) {
                self.expiry_times[0] = now + HISTORY_DURATION;
                self.expiry_times.rotate_left(1);
            }
        }
        if now - gap > self.punctual_at + MAX_LATE_DURATION {
            self.clear_history();
        }
        let rise = (excess - previous_excess).min(gap);
        if rise >= MIN_STALL {
            if self.started_at <= self.punctual_at {
                self.started_at = now - previous_excess;
            }
            self.stall_delay += rise;
            if previous_excess < MAX_PUNCTUAL_DELAY {
                self.first_path_id = Some(arrival.path_id);
            }
        }
        self.stall_delay = self.stall_delay.min(arrival.delay);
        if now > self.started_at + MAX_EPISODE_DURATION {
            self.stall_delay = Duration::ZERO;
        }
        if self.first_path_id.take_if(|path_id| *path_id != arrival.path_id).is_some() {
            self.is_shared = excess - gap >= MIN_STALL;
        }
    }

    /// Forgets all episodes, since the link has proved to be the bottleneck.
    pub fn clear_history(&mut self) {
        (self.expiry_times, self.is_shared) = Default::default();
    }

    /// Returns whether episodes recur, so that a new delay is likely to end by itself.
    pub fn is_recurring(&self, now: Instant) -> bool {
        now < self.expiry_times[0]
    }

    /// Returns the part of the last packet's delay that a recurring episode explains.
    pub fn get_delay(&self, now: Instant) -> Duration {
        if self.is_recurring(now) { self.stall_delay } else { Duration::ZERO }
    }
}
