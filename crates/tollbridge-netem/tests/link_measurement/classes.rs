//! The link classes of the scenarios, and the stream's stripes.

use fastrand::Rng;
use tollbridge_netem::LinkSettings;
use tollbridge_proto::{Bitrate, Duration};

/// The number of stripes up to each layer.
pub const LAYER_STRIPE_COUNTS: [usize; 5] = [1, 3, 6, 10, 16];
const LAYER_KBPS: [u64; 5] = [300, 700, 1_400, 2_600, 4_500];
const WIRE_FACTOR: f64 = 1.085;

#[derive(Debug, Clone, Copy)]
pub struct Class {
    pub uplink_kbps: (u64, u64),
    pub downlink_kbps: (u64, u64),
    pub delay_ms: u64,
    pub jitter_ms: u64,
    pub loss: f64,
    pub queue_ms: u64,
    pub burst_bytes: u32,
    /// The least factor to which a changing link falls.
    pub min_factor: f64,
}

pub const FIBER: Class = Class {
    uplink_kbps: (20_000, 50_000),
    downlink_kbps: (100_000, 200_000),
    delay_ms: 4,
    jitter_ms: 1,
    loss: 0.0002,
    queue_ms: 40,
    burst_bytes: 0,
    min_factor: 0.8,
};
pub const CABLE: Class = Class {
    uplink_kbps: (2_000, 10_000),
    downlink_kbps: (20_000, 200_000),
    delay_ms: 10,
    jitter_ms: 3,
    loss: 0.001,
    queue_ms: 200,
    burst_bytes: 30_000,
    min_factor: 0.6,
};
pub const DSL: Class = Class {
    uplink_kbps: (400, 2_000),
    downlink_kbps: (1_500, 25_000),
    delay_ms: 16,
    jitter_ms: 3,
    loss: 0.002,
    queue_ms: 250,
    burst_bytes: 0,
    min_factor: 0.7,
};
pub const MOBILE: Class = Class {
    uplink_kbps: (600, 5_000),
    downlink_kbps: (3_000, 40_000),
    delay_ms: 27,
    jitter_ms: 12,
    loss: 0.005,
    queue_ms: 300,
    burst_bytes: 0,
    min_factor: 0.35,
};
pub const ORIGIN: Class = Class {
    uplink_kbps: (1_000_000, 1_000_000),
    downlink_kbps: (10_000_000, 10_000_000),
    delay_ms: 1,
    jitter_ms: 0,
    loss: 0.0,
    queue_ms: 50,
    burst_bytes: 0,
    min_factor: 1.0,
};

impl Class {
    /// Draws a class with the shares of a typical audience.
    pub fn draw_viewer(rng: &mut Rng) -> Self {
        match rng.u8(..100) {
            0..10 => FIBER,
            10..38 => CABLE,
            38..73 => DSL,
            _ => MOBILE,
        }
    }

    /// Draws a class with the shares of a typical audience's uplink.
    pub fn draw_parent(rng: &mut Rng) -> Self {
        match rng.u8(..100) {
            0..40 => FIBER,
            40..77 => CABLE,
            77..86 => DSL,
            _ => MOBILE,
        }
    }

    /// Draws the settings of an uplink and a downlink.
    pub fn draw_links(&self, rng: &mut Rng) -> (LinkSettings, LinkSettings) {
        let mut draw_link = |(min_kbps, max_kbps): (u64, u64)| LinkSettings {
            nominal_rate: Bitrate::from_kbps(min_kbps)
                .scale_by((max_kbps as f64 / min_kbps as f64).powf(rng.f64())),
            queue_time: Duration::from_millis(self.queue_ms),
            burst_bytes: self.burst_bytes,
            delay: Duration::from_millis(self.delay_ms),
            jitter: Duration::from_millis(self.jitter_ms),
            loss: self.loss,
            ..LinkSettings::default()
        };
        (draw_link(self.uplink_kbps), draw_link(self.downlink_kbps))
    }
}

/// Returns the wire rate of the first `layer_count` layers.
pub fn get_layer_rate(layer_count: usize) -> Bitrate {
    Bitrate::from_kbps(layer_count.checked_sub(1).map_or(0, |layer| LAYER_KBPS[layer]))
        .scale_by(WIRE_FACTOR)
}

pub fn get_stripe_rate(stripe: usize) -> Bitrate {
    let layer = LAYER_STRIPE_COUNTS.partition_point(|&count| count <= stripe);
    let first_stripe = layer.checked_sub(1).map_or(0, |below| LAYER_STRIPE_COUNTS[below]);
    (get_layer_rate(layer + 1) - get_layer_rate(layer))
        / (LAYER_STRIPE_COUNTS[layer] - first_stripe) as u64
}

/// Returns the number of layers that the score expects a downlink of `capacity` to hold.
pub fn count_expected_layers(capacity: Bitrate) -> usize {
    LAYER_KBPS.partition_point(|&kbps| kbps * 11 / 10 + 20 <= capacity.as_kbps()).max(1)
}

/// How a link's capacity varies, as factors of its nominal rate.
#[derive(Debug, Clone, Copy)]
pub enum Schedule {
    Constant,
    /// A new factor from the class's range every 5 to 10 s.
    Redrawn,
    /// 1 and this factor in turn, every 8 s.
    Alternating(f64),
}

impl Schedule {
    /// Returns the times of the changes within `duration`, each with its factor.
    pub fn draw_changes(
        self,
        class: &Class,
        duration: Duration,
        rng: &mut Rng,
    ) -> Vec<(Duration, f64)> {
        let mut changes = Vec::new();
        let mut time = Duration::ZERO;
        loop {
            let (interval_ms, factor) = match self {
                Self::Constant => return changes,
                Self::Redrawn => (
                    rng.u64(5_000..10_000),
                    class.min_factor + (1.0 - class.min_factor) * rng.f64(),
                ),
                Self::Alternating(factor) => {
                    (rng.u64(7_500..8_500), if changes.len() % 2 == 0 { factor } else { 1.0 })
                }
            };
            time += Duration::from_millis(interval_ms);
            if time >= duration {
                return changes;
            }
            changes.push((time, factor));
        }
    }
}
