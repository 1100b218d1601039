//! The link classes of a generated audience.

use std::ops::RangeInclusive;

use super::random::{Random, round_decimals};
use crate::scenario::{ClientShares, LinkClass, NatShares};

/// The first classes of an audience are one per access technology.
pub const TECHNOLOGY_COUNT: usize = 4;
const METERED_PROBABILITY: f64 = 0.5;
const METERED_WEIGHT: [f64; 2] = [0.05, 0.25];
const OPEN_SHARE: [f64; 2] = [0.1, 0.3];

/// The ranges from which the values of one class are drawn.
struct Technology {
    name: &'static str,
    /// The share before the shares are normalized.
    weight: [f64; 2],
    downlink_kbps: [f64; 2],
    uplink_kbps: [f64; 2],
    delay_ms: [f64; 2],
    max_jitter_ms: f64,
    max_loss: f64,
    queue_ms: RangeInclusive<u32>,
    /// Empty for a link without a token bucket.
    burst_bytes: &'static [u32],
    min_change_factor: [f64; 2],
    symmetric_share: [f64; 2],
    has_open_viewers: bool,
}

const TECHNOLOGIES: [Technology; TECHNOLOGY_COUNT] = [
    Technology {
        name: "fiber",
        weight: [0.03, 0.2],
        downlink_kbps: [50_000.0, 200_000.0],
        uplink_kbps: [10_000.0, 50_000.0],
        delay_ms: [1.0, 6.0],
        max_jitter_ms: 1.0,
        max_loss: 0.0005,
        queue_ms: 20..=60,
        burst_bytes: &[],
        min_change_factor: [0.8, 0.95],
        symmetric_share: [0.03, 0.25],
        has_open_viewers: true,
    },
    Technology {
        name: "cable",
        weight: [0.1, 0.35],
        downlink_kbps: [20_000.0, 200_000.0],
        uplink_kbps: [1500.0, 10_000.0],
        delay_ms: [5.0, 15.0],
        max_jitter_ms: 5.0,
        max_loss: 0.002,
        queue_ms: 100..=300,
        burst_bytes: &[0, 30_000, 60_000],
        min_change_factor: [0.5, 0.8],
        symmetric_share: [0.05, 0.15],
        has_open_viewers: true,
    },
    Technology {
        name: "dsl",
        weight: [0.15, 0.5],
        downlink_kbps: [1500.0, 25_000.0],
        uplink_kbps: [290.0, 2500.0],
        delay_ms: [8.0, 30.0],
        max_jitter_ms: 5.0,
        max_loss: 0.005,
        queue_ms: 150..=600,
        burst_bytes: &[],
        min_change_factor: [0.7, 0.9],
        symmetric_share: [0.05, 0.15],
        has_open_viewers: true,
    },
    Technology {
        name: "4g",
        weight: [0.1, 0.5],
        downlink_kbps: [4000.0, 45_000.0],
        uplink_kbps: [800.0, 6000.0],
        delay_ms: [15.0, 50.0],
        max_jitter_ms: 20.0,
        max_loss: 0.01,
        queue_ms: 200..=400,
        burst_bytes: &[],
        min_change_factor: [0.25, 0.5],
        symmetric_share: [0.3, 0.6],
        has_open_viewers: false,
    },
];

/// Returns one class per technology and, for half of the seeds, 4G viewers that do not relay.
pub fn draw_classes(random: &mut Random) -> Vec<LinkClass> {
    let mut classes: Vec<_> = TECHNOLOGIES.iter().map(|ranges| ranges.draw_class(random)).collect();
    if random.draw_unit() < METERED_PROBABILITY {
        let share = random.draw_uniform(METERED_WEIGHT);
        let mobile_class = classes[TECHNOLOGY_COUNT - 1].clone();
        classes.push(LinkClass { name: "metered".into(), share, relay: false, ..mobile_class });
    }
    normalize_shares(&mut classes);
    classes
}

/// Scales the shares to three decimals that sum to 1. The last class takes the rounding error.
pub fn normalize_shares(classes: &mut [LinkClass]) {
    let weight_sum: f64 = classes.iter().map(|class| class.share).sum();
    let [other_classes @ .., last_class] = classes else { return };
    last_class.share = 1.0;
    for class in other_classes {
        class.share = round_decimals(class.share / weight_sum, 3);
        last_class.share = round_decimals(last_class.share - class.share, 3);
    }
}

impl Technology {
    fn draw_class(&self, random: &mut Random) -> LinkClass {
        let mut draw_share = |range| round_decimals(random.draw_uniform(range), 2);
        let symmetric = draw_share(self.symmetric_share);
        let open = if self.has_open_viewers { draw_share(OPEN_SHARE) } else { 0.0 };
        let share = random.draw_uniform(self.weight);
        let [min_uplink_kbps, max_uplink_kbps] = self.uplink_kbps;
        let max_uplink_kbps = (max_uplink_kbps * random.draw_uniform([0.5, 1.0])).round_ties_even();
        LinkClass {
            name: self.name.into(),
            share,
            downlink_kbps: self.downlink_kbps.into(),
            uplink_kbps: [min_uplink_kbps, max_uplink_kbps].into(),
            delay_ms: self.delay_ms.into(),
            jitter_ms: (self.max_jitter_ms * random.draw_uniform([0.3, 1.0])).ceil(),
            loss: round_decimals(self.max_loss * random.draw_uniform([0.2, 1.0]), 5),
            queue_ms: Some(random.draw_integer(self.queue_ms.clone()).into()),
            buffer_bytes: None,
            loss_burst_packets: 1.0,
            reorder: 0.0,
            traces: Vec::new(),
            burst_bytes: match self.burst_bytes {
                [] => 0,
                depths => random.choose_item(depths),
            },
            change_interval_s: Some([5.0, 10.0].into()),
            change_factor: Some(
                [round_decimals(random.draw_uniform(self.min_change_factor), 2), 1.0].into(),
            ),
            nat: NatShares { open, cone: round_decimals(1.0 - open - symmetric, 2), symmetric },
            relay: true,
            client: ClientShares::default(),
            open_browser_share: 1.0,
            declining_share: 0.0,
        }
    }
}
