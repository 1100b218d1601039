//! The CPU time that a browser's Worker takes to send, and the page's limiter that acts on it.

use tollbridge_proto::transport::CpuLimiter;
use tollbridge_proto::{Bitrate, Duration, Instant};

/// The Worker's time per datagram. A Chromium on four cores that relays 50 Mbit/s spends about a
/// quarter of its time in timeouts; see `journal/page-rtp.md`.
const SEND_TIME: Duration = Duration::from_micros(45);

/// The time delays no packet. It only sets the upload limit.
pub struct WorkerCpu {
    limiter: CpuLimiter,
    /// The time for the datagrams since the last tick.
    busy_time: Duration,
}

impl WorkerCpu {
    pub fn new(now: Instant) -> Self {
        Self { limiter: CpuLimiter::new(now), busy_time: Duration::ZERO }
    }

    pub fn record_datagram(&mut self, wire_bytes: usize) {
        self.limiter.record_sent_bytes(wire_bytes);
        self.busy_time += SEND_TIME;
    }

    /// Returns whether the limit has changed.
    pub fn run_tick(&mut self, now: Instant) -> bool {
        let previous_limit = self.get_max_upload();
        self.limiter.record_timeout(now - std::mem::take(&mut self.busy_time), now);
        self.get_max_upload() != previous_limit
    }

    pub fn get_max_upload(&self) -> Option<Bitrate> {
        self.limiter.get_max_upload()
    }
}
