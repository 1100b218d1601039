//! Detects the overflow of a downlink whose queue is too short to show as delay.

use super::super::path::Arrival;
use crate::{Bitrate, Duration, Instant};

const WINDOW: Duration = Duration::from_millis(600);
const MIN_LOST_COUNT: u32 = 10;
/// An overflow loses at least one packet per this many received.
const MAX_RECEIVED_PER_LOSS: u32 = 12;

/// The losses of the current window.
#[derive(Debug, Clone)]
pub struct LossDetector {
    window_start: Instant,
    bytes: u64,
    received_count: u32,
    lost_count: u32,
    /// One bit per path identifier, modulo 64.
    paths: u64,
    lossy_paths: u64,
}

impl LossDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            window_start: now,
            bytes: 0,
            received_count: 0,
            lost_count: 0,
            paths: 0,
            lossy_paths: 0,
        }
    }

    pub fn handle_arrival(&mut self, arrival: &Arrival) {
        self.bytes += u64::from(arrival.wire_bytes);
        self.lost_count = self.lost_count.saturating_sub(arrival.is_reordered.into());
        if arrival.is_media {
            let path = 1 << (arrival.path_id % 64);
            self.paths |= path;
            self.received_count += 1;
            if arrival.lost_count > 0 {
                // One parent's outage or false sequence number counts as one lost segment at most.
                self.lost_count += u32::from(arrival.lost_count.min(8));
                self.lossy_paths |= path;
            }
        }
    }

    /// At the end of a window, returns the received rate if many parents lost many packets.
    pub fn detect_overflow(&mut self, now: Instant) -> Option<Bitrate> {
        if now < self.window_start + WINDOW {
            return None;
        }
        let window = std::mem::replace(self, Self::new(now));
        let is_overflow = window.lost_count
            >= MIN_LOST_COUNT.max(window.received_count / MAX_RECEIVED_PER_LOSS)
            && window.lossy_paths.count_ones() >= (window.paths.count_ones() / 3 + 1).max(2);
        is_overflow.then(|| Bitrate::from_transfer(window.bytes, now - window.window_start))
    }
}
