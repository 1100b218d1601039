//! Keeps one doubtful measurement from costing more than one layer.

use crate::link::Link;
use crate::{Bitrate, Duration, Instant};

/// The received rate is averaged over this many updates, which exceeds a chunk period.
const UPDATE_COUNT: usize = 3;
/// A capacity below this share of the load is a collapse, which is acted on at once.
const COLLAPSE_SHARE: f64 = 0.3;
/// Above this capacity, a collapse must also show a long queue. One slow parent imitates it at the
/// end of a busy period.
const THIN_CAPACITY: Bitrate = Bitrate::from_kbps(520);
/// Any other first cut keeps this share of the load.
const FIRST_CUT_SHARE: f64 = 0.6;
/// For this long after the load has fallen, a further cut needs a fallen received rate too.
const SETTLING_DURATION: Duration = Duration::from_secs(2);
/// The received rate varies by this factor on a link that holds its load.
const RECEIVED_RATE_FACTOR: f64 = 1.25;

/// Two parents that are late together resemble a slow downlink for a moment, above all while an
/// old queue drains. The mean received rate is slower to react, but cannot be imitated.
#[derive(Debug, Clone, Default)]
pub struct PlausibilityCheck {
    /// The bytes of the last updates, and last, of the present one.
    received_bytes: [u64; UPDATE_COUNT + 1],
    subscribed: Bitrate,
    settling_end: Instant,
}

impl PlausibilityCheck {
    pub fn record_packet(&mut self, wire_bytes: u32) {
        self.received_bytes[UPDATE_COUNT] += u64::from(wire_bytes);
    }

    pub fn update(&mut self, now: Instant, subscribed: Bitrate) {
        self.received_bytes.rotate_left(1);
        self.received_bytes[UPDATE_COUNT] = 0;
        if std::mem::replace(&mut self.subscribed, subscribed).scale_by(0.75) > subscribed {
            self.settling_end = now + SETTLING_DURATION;
        }
    }

    /// Returns the capacity to act on when `measured` suggests an overload, or `None` to wait.
    pub fn bound_capacity(
        &self,
        now: Instant,
        measured: Bitrate,
        has_long_queue: bool,
    ) -> Option<Bitrate> {
        if measured < self.subscribed.scale_by(COLLAPSE_SHARE)
            && (has_long_queue || measured < THIN_CAPACITY)
        {
            return Some(measured);
        }
        let floor = if now < self.settling_end {
            let bytes = self.received_bytes[..UPDATE_COUNT].iter().sum();
            let duration = Link::UPDATE_INTERVAL * UPDATE_COUNT as u64;
            Bitrate::from_transfer(bytes, duration).scale_by(RECEIVED_RATE_FACTOR)
        } else {
            self.subscribed.scale_by(FIRST_CUT_SHARE)
        };
        (floor < self.subscribed).then_some(measured.max(floor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_rate_without_a_long_queue_costs_one_layer_unless_the_link_is_thin() {
        let mut check = PlausibilityCheck::default();
        check.update(Instant::ZERO, Bitrate::from_kbps(3_000));
        let bound_kbps = |measured_kbps, has_long_queue| {
            let measured = Bitrate::from_kbps(measured_kbps);
            check.bound_capacity(Instant::ZERO, measured, has_long_queue).map(Bitrate::as_kbps)
        };
        assert_eq!(bound_kbps(786, false), Some(1_800));
        assert_eq!(bound_kbps(786, true), Some(786));
        assert_eq!(bound_kbps(400, false), Some(400));
    }
}
