//! Remembers when a transport's congestion window has last held a connection's datagrams.

use crate::{Duration, Instant};

/// For this long after a stall, a connection gets bursts of [`SHORT_BURST_BLOCK_COUNT`] blocks.
const SHORT_BURST_DURATION: Duration = Duration::from_secs(2);
const SHORT_BURST_BLOCK_COUNT: usize = 2;
/// For this long after a stall, the window may hold the next packet too.
const HOLD_DURATION: Duration = Duration::from_millis(300);

/// The stalls of one connection. It is stalled while its transport reports buffered bytes.
#[derive(Debug, Clone, Copy, Default)]
pub struct WindowMonitor {
    /// The end of the last stall, which is [`Instant::NEVER`] while it lasts.
    stall_end: Option<Instant>,
}

impl WindowMonitor {
    pub fn record_state(&mut self, now: Instant, is_stalled: bool) {
        self.stall_end = match is_stalled {
            true => Some(Instant::NEVER),
            false => self.stall_end.map(|end| end.min(now)),
        };
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_end == Some(Instant::NEVER)
    }

    /// Returns whether the window may hold a packet that is stamped at `now`.
    pub fn may_hold_packet(&self, now: Instant) -> bool {
        self.has_stalled_within(now, HOLD_DURATION)
    }

    /// Returns the blocks that may leave between two reports of the send buffer. The rest of a longer
    /// burst would wait there, and then leave in addition to what the pacer has released.
    pub fn get_max_burst(&self, now: Instant) -> Option<usize> {
        self.has_stalled_within(now, SHORT_BURST_DURATION).then_some(SHORT_BURST_BLOCK_COUNT)
    }

    fn has_stalled_within(&self, now: Instant, duration: Duration) -> bool {
        self.stall_end.is_some_and(|end| now - end < duration)
    }
}
