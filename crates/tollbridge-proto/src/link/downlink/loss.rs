//! Detects the overflow of a downlink whose queue is too short to show as delay.

use super::super::path::Arrival;
use crate::{Bitrate, Duration, Instant};

const WINDOW: Duration = Duration::from_millis(800);
const MIN_LOST_COUNT: u32 = 8;
/// The number of counters that paths share.
const BUCKET_COUNT: usize = 16;

/// The losses of the current window.
#[derive(Debug, Clone, Default)]
pub struct LossDetector {
    window_start: Instant,
    bytes: u64,
    received_count: u32,
    /// Lost packets by path identifier.
    lost_counts: [u16; BUCKET_COUNT],
}

/// What a downlink delivered and lost in one window.
#[derive(Debug, Clone, Copy)]
pub struct LossSample {
    pub received_rate: Bitrate,
    pub lost_share: f64,
}

impl LossDetector {
    pub fn handle_arrival(&mut self, arrival: &Arrival) {
        self.bytes += u64::from(arrival.wire_bytes);
        if arrival.is_media {
            self.received_count = self.received_count.saturating_add(1);
            let count = &mut self.lost_counts[usize::from(arrival.path_id) % BUCKET_COUNT];
            *count = count
                .saturating_add(arrival.lost_count.into())
                .saturating_sub(arrival.is_reordered.into());
        }
    }

    /// At the end of a window, returns its losses if several parents had many.
    pub fn take_sample(&mut self, now: Instant) -> Option<LossSample> {
        if now < self.window_start + WINDOW {
            return None;
        }
        let mut window = std::mem::replace(self, Self { window_start: now, ..Self::default() });
        // A parent's own overflow or false sequence numbers are capped by the other paths' counts.
        window.lost_counts.sort_unstable();
        let max_count = window.lost_counts[BUCKET_COUNT - 3]
            .max(window.lost_counts[BUCKET_COUNT - 2] / 4)
            .saturating_mul(2);
        let lost_count: u32 =
            window.lost_counts.iter().map(|&count| u32::from(count.min(max_count))).sum();
        (lost_count >= MIN_LOST_COUNT).then(|| LossSample {
            received_rate: Bitrate::from_transfer(window.bytes, now - window.window_start),
            lost_share: f64::from(lost_count)
                / (f64::from(lost_count) + f64::from(window.received_count)),
        })
    }
}
