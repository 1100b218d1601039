//! What describes one direction of a link: its fixed settings, and the mode that events change.

use serde::{Deserialize, Serialize};
use tollbridge_proto::{Bitrate, Duration};

/// The rate of a link that limits nothing: 1 Tbit/s.
pub const UNLIMITED_RATE: Bitrate = Bitrate::from_kbps(1_000_000_000);
/// A queue without a fixed size holds at most this much at the current rate.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(1500);
const PARTS_PER_UNIT: f64 = 1e6;

/// The fixed properties of one direction of an access link.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LinkSettings {
    /// The rate that sizes the queue.
    pub nominal_rate: Bitrate,
    /// Size of the queue at the nominal rate.
    pub queue_time: Duration,
    /// Size of the queue at any rate, in place of `queue_time`.
    pub buffer_bytes: Option<u32>,
    /// Depth of the token bucket; 0 serializes every packet.
    pub burst_bytes: u32,
    /// Fixed delay after the queue.
    pub delay: Duration,
    /// The largest extra delay after the queue. Order is preserved.
    pub jitter: Duration,
    /// Probability that a packet is lost after the queue.
    pub loss: f64,
    /// Mean length of a run of lost packets. With 1, losses are independent.
    pub loss_burst_packets: f64,
    /// Probability that a packet is held for up to 10 ms, during which later ones pass it.
    pub reorder: f64,
}

impl Default for LinkSettings {
    /// Returns a link without a rate limit, delay or loss.
    fn default() -> Self {
        Self {
            nominal_rate: UNLIMITED_RATE,
            queue_time: MAX_QUEUE_TIME,
            buffer_bytes: None,
            burst_bytes: 0,
            delay: Duration::ZERO,
            jitter: Duration::ZERO,
            loss: 0.0,
            loss_burst_packets: 1.0,
            reorder: 0.0,
        }
    }
}

impl LinkSettings {
    /// Returns the size of the queue while the link runs at `rate`.
    pub(super) fn get_queue_limit_bytes(&self, rate: Bitrate) -> u64 {
        let nominal_bytes = self.nominal_rate.get_transfer_bytes(self.queue_time);
        let timed_bytes = nominal_bytes.min(rate.get_transfer_bytes(MAX_QUEUE_TIME));
        self.buffer_bytes.map_or(timed_bytes, u64::from)
    }
}

/// How one direction of a link provides its capacity. By default, it does so at a constant rate and
/// to its peer alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkMode {
    /// The link follows its trace, multiplied by this many millionths. With 0 it does not.
    trace_parts: u32,
    has_cross_traffic: bool,
}

impl LinkMode {
    /// With a `trace_factor`, the link follows its trace times that factor. With
    /// `has_cross_traffic`, a bulk flow shares its queue.
    pub fn new(trace_factor: Option<f64>, has_cross_traffic: bool) -> Self {
        let convert_factor = |factor: f64| ((factor * PARTS_PER_UNIT).round() as u32).max(1);
        Self { trace_parts: trace_factor.map_or(0, convert_factor), has_cross_traffic }
    }

    /// Returns the mode that [`to_bits`](Self::to_bits) has encoded.
    pub fn from_bits(bits: u64) -> Self {
        Self { trace_parts: (bits >> 1) as u32, has_cross_traffic: bits & 1 == 1 }
    }

    /// Returns the mode as an integer, for shared memory. The default is 0.
    pub fn to_bits(self) -> u64 {
        u64::from(self.trace_parts) << 1 | u64::from(self.has_cross_traffic)
    }

    /// Returns whether a bulk flow shares the queue.
    pub fn has_cross_traffic(self) -> bool {
        self.has_cross_traffic
    }

    pub(super) fn get_trace_factor(self) -> Option<f64> {
        (self.trace_parts > 0).then(|| f64::from(self.trace_parts) / PARTS_PER_UNIT)
    }
}
