//! The latency and the rate of a viewer's HTTP transfers.

use crate::{Bitrate, Duration, Instant};

/// The latency that is assumed before the first response.
const INITIAL_LATENCY: Duration = Duration::from_millis(200);
/// The share by which the least latency rises toward each longer one, so that it follows a new route.
const LATENCY_GAIN: f64 = 0.002;
/// A response is expected to start at this multiple of the least latency, for jitter and slow start.
const LATENCY_FACTOR: f64 = 1.5;
/// The weight of a transfer halves after this long, and so does the longest duration after the other.
const RATE_HALF_LIFE: Duration = Duration::from_millis(1_500);
const DURATION_HALF_LIFE: Duration = Duration::from_secs(10);
/// No transfer counts as shorter.
const MIN_BUSY_TIME: Duration = Duration::from_millis(5);
/// Without a transfer for this long, the rate is unknown again.
const RATE_LIFETIME: Duration = Duration::from_secs(5);

/// Divides the bytes of recent responses by the time in which any of them was arriving.
#[derive(Debug, Default)]
pub struct ThroughputMeter {
    /// The least time from a request to the end of its response.
    latency: Option<Duration>,
    completed_at: Option<Instant>,
    /// Decayed sums.
    bytes: f64,
    busy_s: f64,
    /// The longest recent time from a request for media to its end, and when it had that value.
    max_duration: (Instant, Duration),
}

impl ThroughputMeter {
    pub fn has_latency(&self) -> bool {
        self.latency.is_some()
    }

    pub fn get_latency(&self) -> Duration {
        self.latency.unwrap_or(INITIAL_LATENCY)
    }

    /// Returns the rate, if media has been fetched recently.
    pub fn get_rate(&self, now: Instant) -> Option<Bitrate> {
        self.completed_at.filter(|&completed_at| now - completed_at < RATE_LIFETIME)?;
        Some(Bitrate::from_bps((self.bytes * 8.0 / self.busy_s) as u64))
    }

    /// Returns the time that a request for media may take, by the slowest recent one.
    pub fn get_max_duration(&self, now: Instant) -> Duration {
        let (measured_at, duration) = self.max_duration;
        duration
            .scale_by(compute_decay(now - measured_at, DURATION_HALF_LIFE))
            .max(self.get_latency())
    }

    /// Records a response that has taken `duration`, including any wait at the server.
    pub fn record_latency(&mut self, duration: Duration) {
        let latency = self.latency.unwrap_or(duration);
        self.latency = Some(duration.min(latency + (duration - latency).scale_by(LATENCY_GAIN)));
    }

    /// Records that a request for media has lasted `duration`, even if it has no response.
    pub fn record_duration(&mut self, now: Instant, duration: Duration) {
        self.max_duration = (now, self.get_max_duration(now).max(duration));
    }

    /// Records a response of `bytes` to a request of `sent_at`.
    pub fn record_transfer(&mut self, now: Instant, sent_at: Instant, bytes: u64) {
        self.record_duration(now, now - sent_at);
        let previous = self.completed_at.replace(now).unwrap_or(sent_at);
        let busy_time = now - previous.max(sent_at + self.get_latency().scale_by(LATENCY_FACTOR));
        let decay = compute_decay(now - previous, RATE_HALF_LIFE);
        self.bytes = self.bytes * decay + bytes as f64;
        self.busy_s = self.busy_s * decay + busy_time.max(MIN_BUSY_TIME).as_secs_f64();
    }
}

fn compute_decay(elapsed: Duration, half_life: Duration) -> f64 {
    (-elapsed.as_secs_f64() / half_life.as_secs_f64()).exp2()
}
