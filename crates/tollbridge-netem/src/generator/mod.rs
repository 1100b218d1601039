//! Draws a scenario from a seed: layer rates, keyframe size, link classes, NATs and three faults.
//!
//! `docs/evaluation.md` states the distribution. Published figures name their seeds, so the order
//! of the draws is part of the interface.

mod classes;
mod derby;
mod events;
mod match_faults;
mod random;
mod real_links;
mod traces;
mod variants;
mod web_audience;

use tollbridge_proto::LAYER_COUNT;
use tollbridge_proto::session::MAX_WORKER_COUNT;

use crate::Scenario;
use crate::scenario::Origins;
use random::{Random, round_decimals};
pub use traces::generate_traces;
pub use variants::Variants;
pub use web_audience::WebAudience;

const VIEWER_COUNT: u32 = 40_000;
const ORIGINS: Origins = Origins {
    count: 10,
    uplink_kbps: 1_000_000.0,
    cpu_factor: 1.0,
    handshake_workers: MAX_WORKER_COUNT,
};
const PLAYOUT_DELAY_MS: u64 = 3000;
const DEFAULT_LAYER_KBPS: [u32; LAYER_COUNT] = [300, 700, 1400, 2600, 4500];
const DEFAULT_LAYER_PROBABILITY: f64 = 0.4;

/// Returns the scenario of `seed`. `variants` add to it, and change none of its draws.
pub fn generate_scenario(seed: u32, variants: Variants) -> Scenario {
    let mut random = Random::new(&[seed]);
    let mut scenario = Scenario {
        name: format!("generated-{seed}"),
        seed: seed.into(),
        duration_s: events::STEADY_START_S + events::STEADY_DURATION_S,
        viewers: VIEWER_COUNT,
        layer_kbps: draw_layer_rates(&mut random),
        keyframe_interval_s: random.choose_item([1.0, 2.0]),
        keyframe_factor: round_decimals(random.draw_uniform([1.3, 3.0]), 1),
        chunk_sizes: None,
        playout_delay_ms: PLAYOUT_DELAY_MS,
        core_delay_ms: [2.0, random.draw_integer(10..=30).into()].into(),
        origins: ORIGINS,
        classes: classes::draw_classes(&mut random),
        delay_episodes: Vec::new(),
        cdn: None,
        events: events::draw_events(&mut random),
    };
    variants.apply_to(&mut scenario, seed);
    scenario
}

/// Returns the default rates, or log-uniform middle rates with steps that a publisher may choose.
fn draw_layer_rates(random: &mut Random) -> [u32; LAYER_COUNT] {
    let mut rates = DEFAULT_LAYER_KBPS;
    if random.draw_unit() < DEFAULT_LAYER_PROBABILITY {
        return rates;
    }
    let [base_kbps, .., top_kbps] = rates.map(f64::from);
    loop {
        let middle_rates = &mut rates[1..LAYER_COUNT - 1];
        middle_rates.fill_with(|| {
            let kbps = base_kbps * (top_kbps / base_kbps).powf(random.draw_unit());
            10 * (kbps / 10.0).round_ties_even() as u32
        });
        middle_rates.sort_unstable();
        if rates.map(f64::from).is_sorted_by(|&lower, &upper| {
            ((1.2 * lower).max(lower + 100.0)..=3.0 * lower).contains(&upper)
        }) {
            return rates;
        }
    }
}
