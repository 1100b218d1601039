//! Distinguishes a queue that another flow sustains in the downlink from one of this peer's packets.
//!
//! A queue of the peer's own packets delivers them at the link's rate, however they entered it.
//! Only another flow's packets can carry a gap at the queue's entry through to its exit.

use super::super::path::Arrival;
use crate::{Bitrate, Duration, Instant};

/// A packet with less delay than this ends the queue, and all evidence about it.
const MIN_WAIT: Duration = Duration::from_millis(20);
/// The time constant of the sums.
const DECAY_DURATION: Duration = Duration::from_secs(1);
/// A younger queue counts as this old, so that one gap is no evidence.
const MIN_DURATION: Duration = Duration::from_millis(400);
/// Other flows are detected at this share, and dominate down to a quarter of it. Without one,
/// 99 % of the measurements on a cellular link stay below 0.12.
const DETECTION_SHARE: f64 = 0.2;
/// The acknowledgements and checks of data channels, which the peer does not see, take up to this rate.
const MAX_CHANNEL_CONTROL_RATE: Bitrate = Bitrate::from_kbps(150);

/// Measures a lower bound on the share of a queued downlink that other flows use.
#[derive(Debug, Clone, Default)]
pub struct CrossTrafficDetector {
    /// When the last packet entered the queue.
    entered_at: Instant,
    /// Whether a congestion window may have held that packet, so that it entered later.
    was_held: bool,
    /// Whether a packet of the current queue came over a data channel.
    has_channel: bool,
    /// Decayed sums over the current queue: its duration, the peer's bytes, and the time that the
    /// link has spent on other flows.
    duration_s: f64,
    bytes: f64,
    cross_traffic_s: f64,
    /// The first path that has waited in it, and whether another one has.
    first_path_id: Option<u16>,
    has_other_path: bool,
    is_detected: bool,
    is_dominant: bool,
}

/// The use of a downlink whose queue other flows sustain.
#[derive(Debug, Clone, Copy)]
pub struct CrossTraffic {
    /// A lower bound on their share of the link.
    pub share: f64,
    /// The rate that the peer receives beside them.
    pub received_rate: Bitrate,
}

impl CrossTrafficDetector {
    /// Records a packet that left the queue `exit_gap` after the previous one.
    pub fn handle_arrival(&mut self, now: Instant, arrival: &Arrival, exit_gap: Duration) {
        let (wait, wire_bytes) = (arrival.delay - arrival.sender_delay, arrival.wire_bytes);
        let entry_gap = now - wait - std::mem::replace(&mut self.entered_at, now - wait);
        let was_held = std::mem::replace(&mut self.was_held, arrival.may_be_held);
        let is_gap_known = !was_held && !arrival.may_be_held;
        if wait < MIN_WAIT {
            // A sender that overestimates its own delay hides the queue, and does not end it.
            if arrival.delay < MIN_WAIT {
                *self = Self {
                    entered_at: self.entered_at,
                    was_held: self.was_held,
                    ..Self::default()
                };
            }
            return;
        }
        self.has_other_path |=
            *self.first_path_id.get_or_insert(arrival.path_id) != arrival.path_id;
        self.has_channel |= arrival.is_acknowledged;
        let decay = (-exit_gap.as_secs_f64() / DECAY_DURATION.as_secs_f64()).exp();
        self.duration_s = self.duration_s * decay + exit_gap.as_secs_f64();
        self.bytes = self.bytes * decay + f64::from(wire_bytes);
        self.cross_traffic_s *= decay;
        // Without other flows, this is the expected exit gap, even on a link that delivers in bursts.
        let service_s = self.duration_s * f64::from(wire_bytes) / self.bytes;
        if is_gap_known && entry_gap.as_secs_f64() > 2.0 * service_s {
            // Before this packet entered the queue, the link may have been idle.
            self.cross_traffic_s += entry_gap.min(exit_gap).min(wait).as_secs_f64() - service_s;
        }
        let min_share = if self.is_dominant { DETECTION_SHARE / 4.0 } else { DETECTION_SHARE };
        self.is_dominant =
            self.get_share() > min_share && (self.is_dominant || !self.may_be_channel_control());
        self.is_detected |= self.is_dominant;
    }

    /// Returns whether two paths have waited since the last punctual packet. One may be late itself.
    pub fn is_queued(&self) -> bool {
        self.has_other_path
    }

    /// Returns whether other flows have dominated the current queue at any time.
    pub fn is_detected(&self) -> bool {
        self.is_detected
    }

    /// Returns the measurement while other flows dominate the queue.
    pub fn get_dominant_traffic(&self) -> Option<CrossTraffic> {
        self.is_dominant.then(|| CrossTraffic {
            share: self.get_share(),
            received_rate: self.get_received_rate(),
        })
    }

    /// Returns whether the peer's own data channels explain the other traffic.
    fn may_be_channel_control(&self) -> bool {
        let share = self.get_share();
        self.has_channel
            && self.get_received_rate().scale_by(share)
                < MAX_CHANNEL_CONTROL_RATE.scale_by(1.0 - share)
    }

    fn get_received_rate(&self) -> Bitrate {
        Bitrate::from_transfer(self.bytes as u64, Duration::from_secs_f64(self.duration_s))
    }

    fn get_share(&self) -> f64 {
        self.cross_traffic_s / self.duration_s.max(MIN_DURATION.as_secs_f64())
    }
}
