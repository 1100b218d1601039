//! The model of an uplink: a token bucket in front of a first-in first-out queue.
//!
//! The *backlog* is the content of a plain queue of the same rate. The bucket hides its first
//! `depth` bytes, so a link that serializes every packet is the case `depth = 0`.

use crate::{Bitrate, Duration};

/// One value of the model's parameters.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Model {
    /// Bytes per millisecond.
    pub rate: f32,
    /// Bytes. A negative depth stands for a constant extra delay, such as mean jitter.
    pub depth: f32,
}

impl Model {
    /// Returns what is left of `backlog` after `elapsed_ms`.
    pub fn drain(self, backlog: f32, elapsed_ms: f32) -> f32 {
        (backlog - self.rate * elapsed_ms).max(0.0)
    }

    /// Returns the delay of the packet that raised the backlog to `backlog`.
    pub fn predict_delay_ms(self, backlog: f32) -> f32 {
        ((backlog - self.depth) / self.rate).max(0.0)
    }
}

pub fn convert_to_millis(duration: Duration) -> f32 {
    duration.as_micros() as f32 * 1e-3
}

/// Returns zero for a negative `millis`.
pub fn convert_to_duration(millis: f32) -> Duration {
    Duration::from_micros((millis * 1e3) as u64)
}

pub fn convert_to_bytes_per_ms(rate: Bitrate) -> f32 {
    rate.as_bps() as f32 / 8e3
}

/// Returns zero for a negative `bytes_per_ms`.
pub fn convert_to_bitrate(bytes_per_ms: f32) -> Bitrate {
    Bitrate::from_bps((bytes_per_ms * 8e3) as u64)
}
