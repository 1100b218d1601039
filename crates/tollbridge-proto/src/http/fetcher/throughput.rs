//! The latency and the rate of a viewer's HTTP transfers.

use crate::{Bitrate, Duration, Instant};

/// The latency that is assumed before the first response.
const INITIAL_LATENCY: Duration = Duration::from_millis(200);
/// The share by which the least latency rises toward each longer one, so that it follows a new route.
const LATENCY_GAIN: f64 = 0.002;
/// The weight of a transfer halves after this long.
const HALF_LIFE: Duration = Duration::from_millis(1_000);
/// No transfer counts as shorter, since the latency varies by about this much.
const MIN_BUSY_TIME: Duration = Duration::from_millis(5);

/// Divides the bytes of recent responses by the time in which any of them was arriving.
#[derive(Debug, Default)]
pub struct ThroughputMeter {
    /// The least time from a request to the end of its response.
    latency: Option<Duration>,
    completed_at: Option<Instant>,
    /// Decayed sums.
    bytes: f64,
    busy_s: f64,
}

impl ThroughputMeter {
    pub fn get_latency(&self) -> Duration {
        self.latency.unwrap_or(INITIAL_LATENCY)
    }

    /// Returns the rate, once media has been fetched.
    pub fn get_rate(&self) -> Option<Bitrate> {
        (self.busy_s > 0.0).then(|| Bitrate::from_bps((self.bytes * 8.0 / self.busy_s) as u64))
    }

    /// Returns the expected time from a request to the end of a response of `bytes`.
    pub fn predict_duration(&self, bytes: u64) -> Duration {
        self.get_latency() + self.get_rate().map_or(Duration::ZERO, |r| r.get_transfer_time(bytes))
    }

    /// Records a response that has taken `duration`, including any wait at the server.
    pub fn record_latency(&mut self, duration: Duration) {
        let latency = self.latency.unwrap_or(duration);
        self.latency = Some(duration.min(latency + (duration - latency).scale_by(LATENCY_GAIN)));
    }

    /// Records a response of `bytes` to a request of `sent_at`.
    pub fn record_transfer(&mut self, now: Instant, sent_at: Instant, bytes: usize) {
        let previous = self.completed_at.replace(now).unwrap_or(sent_at);
        let busy_time = now - previous.max(sent_at + self.get_latency());
        let decay = 0.5_f64.powf((now - previous).as_secs_f64() / HALF_LIFE.as_secs_f64());
        self.bytes = self.bytes * decay + bytes as f64;
        self.busy_s = self.busy_s * decay + busy_time.max(MIN_BUSY_TIME).as_secs_f64();
    }
}
