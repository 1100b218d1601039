//! The utilization of an origin's event loop, and whether its children cause it.

use crate::Duration;

/// The time constant of all values.
const SMOOTHING_TIME: Duration = Duration::from_millis(500);
/// Answers to control messages take up to about 15 % of the busy time, and a backlog of media two thirds.
const MIN_MEDIA_SEND_SHARE: f64 = 0.25;
/// Many children of a low rate cost more by their acknowledgements and renewals than by their media.
const MIN_CHILD_PACKET_SHARE: f64 = 0.5;
/// Control messages yield this share of the time to sending, which carries about 1 Gbit/s. Further
/// sending throttles nobody, since queries are what moves an origin's children to other suppliers.
const PROTECTED_SEND_LOAD: f64 = 0.3;

/// An amount per second.
#[derive(Debug, Default)]
struct SmoothedRate {
    /// The amount since the last update.
    pending: f64,
    rate: f64,
}

impl SmoothedRate {
    fn update_rate(&mut self, elapsed: Duration) {
        let amount = self.rate * SMOOTHING_TIME.as_secs_f64() + std::mem::take(&mut self.pending);
        self.rate = amount / (SMOOTHING_TIME + elapsed).as_secs_f64();
    }
}

/// The shares of the time for which the driver's thread works and sends, and the packets that it handles.
#[derive(Debug, Default)]
pub struct LoopLoad {
    busy: SmoothedRate,
    sending: SmoothedRate,
    viewer_packets: SmoothedRate,
    child_packets: SmoothedRate,
}

impl LoopLoad {
    /// Adds `busy_time`, of which `send_time` was sending.
    pub fn record_work(&mut self, busy_time: Duration, send_time: Duration) {
        self.busy.pending += busy_time.as_secs_f64();
        self.sending.pending += send_time.as_secs_f64();
    }

    /// Counts a packet of a viewer's session.
    pub fn record_packet(&mut self, is_child: bool) {
        self.viewer_packets.pending += 1.0;
        self.child_packets.pending += f64::from(is_child);
    }

    /// Takes the step for `elapsed`.
    pub fn update_load(&mut self, elapsed: Duration) {
        for value in [&mut self.busy, &mut self.sending] {
            value.update_rate(elapsed);
            value.rate = value.rate.min(1.0);
        }
        self.viewer_packets.update_rate(elapsed);
        self.child_packets.update_rate(elapsed);
    }

    /// Returns the load without the sending beyond [`PROTECTED_SEND_LOAD`].
    pub fn get_control_load(&self) -> f64 {
        self.busy.rate - (self.sending.rate - PROTECTED_SEND_LOAD).max(0.0)
    }

    /// Returns whether fewer children would relieve the event loop.
    pub fn is_media_bound(&self) -> bool {
        self.sending.rate >= self.busy.rate * MIN_MEDIA_SEND_SHARE
            || self.child_packets.rate > self.viewer_packets.rate * MIN_CHILD_PACKET_SHARE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_is_media_if_sending_or_the_packets_of_children_dominate() {
        for (send_ms, child_count, expected) in [(10, 10, false), (40, 10, true), (10, 70, true)] {
            let mut load = LoopLoad::default();
            for _ in 0..30 {
                load.record_work(Duration::from_millis(100), Duration::from_millis(send_ms));
                (0..100).for_each(|index| load.record_packet(index < child_count));
                load.update_load(Duration::from_millis(100));
            }
            assert_eq!(load.is_media_bound(), expected, "{send_ms} ms, {child_count} packets");
        }
    }
}
