//! Detects a path that throttles RTP, from the byte counts in the receiver's confirmations.

use crate::{Duration, Instant};

/// A confirmation has one of this many levels.
pub(super) const LEVEL_COUNT: u8 = 32;
const WINDOW: Duration = Duration::from_secs(1);
/// A window with fewer bytes gives no verdict. The base layer alone has four times as many.
const MIN_WINDOW_BYTES: u64 = 8_000;
/// Congestion also loses half of the bytes now and then, so the first suspension is short.
const MIN_SUSPENSION: Duration = Duration::from_secs(2);
const MAX_SUSPENSION: Duration = Duration::from_secs(600);

/// Returns the bytes that a confirmation of `level` stands for: 16, 24, 32, 48 and so on, to 768 KiB.
pub(super) fn get_level_bytes(level: u8) -> u64 {
    (16 + 8 * u64::from(level % 2)) << (level / 2)
}

/// Returns the highest level that stands for at most `byte_count`, or else the lowest.
pub(super) fn find_level(byte_count: u64) -> u8 {
    (0..LEVEL_COUNT).rfind(|&level| get_level_bytes(level) <= byte_count).unwrap_or(0)
}

/// Compares the bytes that one end sends over RTP with those that the remote end confirms.
#[derive(Debug, Clone, Default)]
pub(super) struct LossMonitor {
    /// `None` while the sender does not use RTP.
    window_start: Option<Instant>,
    sent_bytes: u64,
    previous_sent_bytes: u64,
    confirmed_bytes: u64,
    /// The last suspension. Each window without loss halves it.
    suspension: Duration,
}

impl LossMonitor {
    pub fn record_confirmation(&mut self, level: u8) {
        self.confirmed_bytes += get_level_bytes(level);
    }

    /// Discards the current window, when the sender leaves RTP.
    pub fn discard_window(&mut self) {
        (self.window_start, self.sent_bytes, self.confirmed_bytes) = (None, 0, 0);
    }

    /// Records an RTP payload. If under half of a window's bytes have arrived, returns the time for
    /// which to suspend RTP.
    pub fn record_payload(&mut self, now: Instant, payload_bytes: usize) -> Option<Duration> {
        if now - *self.window_start.get_or_insert(now) >= WINDOW {
            // Confirmations lag by a round trip, so only a rate that two windows share is expected.
            let expected_bytes = self.sent_bytes.min(self.previous_sent_bytes);
            let is_lossy = 2 * self.confirmed_bytes < expected_bytes;
            self.previous_sent_bytes = self.sent_bytes;
            self.discard_window();
            if expected_bytes >= MIN_WINDOW_BYTES && is_lossy {
                self.suspension = (self.suspension * 4).clamp(MIN_SUSPENSION, MAX_SUSPENSION);
                return Some(self.suspension);
            } else if expected_bytes >= MIN_WINDOW_BYTES {
                self.suspension = self.suspension / 2;
            }
            self.window_start = Some(now);
        }
        self.sent_bytes += payload_bytes as u64;
        None
    }
}
