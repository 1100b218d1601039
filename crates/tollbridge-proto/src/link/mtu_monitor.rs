//! Detects a path that delivers small packets and drops every full block.

use crate::{Duration, Instant};

/// The packets are counted in windows of this length.
const WINDOW: Duration = Duration::from_secs(5);
/// A window shows a small MTU if it has no full block and lacks this many packets.
const MIN_LOST_COUNT: u32 = 20;

#[derive(Debug, Clone, Default)]
pub(super) struct MtuMonitor {
    window_end: Instant,
    received_count: u32,
    lost_count: u32,
    has_full_block: bool,
    /// The last window's result counts until this time.
    too_small_until: Instant,
}

impl MtuMonitor {
    /// Records a packet that follows `lost_count` missing ones of its path.
    pub fn record_packet(&mut self, now: Instant, lost_count: u8) {
        if now >= self.window_end {
            // Random loss among control packets stays below a third.
            let is_too_small = !self.has_full_block
                && self.lost_count >= MIN_LOST_COUNT.max(self.received_count / 2);
            let too_small_until =
                if is_too_small { self.window_end + WINDOW * 2 } else { Instant::ZERO };
            *self = Self { window_end: now + WINDOW, too_small_until, ..Self::default() };
        }
        self.received_count += 1;
        self.lost_count += u32::from(lost_count);
    }

    pub fn record_full_block(&mut self) {
        (self.has_full_block, self.too_small_until) = (true, Instant::ZERO);
    }

    pub fn is_too_small(&self, now: Instant) -> bool {
        now < self.too_small_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_heavy_loss_without_a_full_block_shows_a_small_mtu() {
        for (loss_interval, has_full_blocks, expected) in
            [(1, false, true), (1, true, false), (4, false, false)]
        {
            let mut monitor = MtuMonitor::default();
            for index in 0..240 {
                let now = Instant::from_test_millis(index * 50);
                monitor.record_packet(now, u8::from(index % loss_interval == 0));
                if has_full_blocks && index % 60 == 0 {
                    monitor.record_full_block();
                }
            }
            let is_too_small = monitor.is_too_small(Instant::from_test_millis(12_000));
            assert_eq!(is_too_small, expected, "{loss_interval}, {has_full_blocks}");
        }
    }
}
