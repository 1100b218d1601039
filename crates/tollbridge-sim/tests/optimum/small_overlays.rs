//! Regression floors for the played rate of ten viewers without NATs, on constant, lossless links.
//!
//! The floors are not targets. `--show-output` prints the rate ratios.

use std::ops::Range;

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::Scenario;
use tollbridge_proto::CHUNK_DURATION;

use crate::measurement::measure_scenario;
use crate::solver::{LAYER_WEIGHTS, solve_optimum};

const VIEWER_COUNT: usize = 10;
/// From 30 s after the last join.
const SCORED_SECONDS: Range<u32> = 35..55;

/// The ranges that the links are drawn from, in kbit/s.
struct Links {
    origin_uplink: u32,
    uplink: [u32; 2],
    downlink: [u32; 2],
}

const AMPLE_UPLINK: Links =
    Links { origin_uplink: 10_000, uplink: [8_000, 20_000], downlink: [1_000, 20_000] };
const SCARCE_UPLINK: Links =
    Links { origin_uplink: 6_000, uplink: [300, 6_000], downlink: [20_000, 20_000] };
const SCARCE_LINKS: Links =
    Links { origin_uplink: 6_000, uplink: [500, 5_000], downlink: [600, 10_000] };

/// Known issue: on about one seed in four, the played rate is up to 7 % below the optimum.
#[test]
fn played_rate_is_near_the_optimum_with_ample_uplink() {
    compare_with_optimum(&Vec::from_iter(1..=48), &AMPLE_UPLINK, 1.0);
}

#[test]
fn played_rate_is_within_10_percent_of_the_optimum_with_ample_uplink() {
    compare_with_optimum(&SEEDS, &AMPLE_UPLINK, 0.9);
}

#[test]
fn played_rate_is_near_the_optimum_with_scarce_uplink() {
    compare_with_optimum(&SEEDS, &SCARCE_UPLINK, 0.80);
}

#[test]
fn played_rate_is_near_the_optimum_with_scarce_uplink_and_downlink() {
    compare_with_optimum(&SEEDS, &SCARCE_LINKS, 0.81);
}

/// Requires the base layer for every viewer, and `min_rate_ratio` of the optimum's total rate.
fn compare_with_optimum(seeds: &[u64], links: &Links, min_rate_ratio: f64) {
    check_seeds(seeds, |seed, checks| {
        let scenario = build_scenario(links, seed);
        let measurement = measure_scenario(&scenario, SCORED_SECONDS);
        assert_eq!(measurement.nodes.len(), 1 + VIEWER_COUNT);
        let layer_kbps = scenario.layer_kbps.map(f64::from);
        let played = measurement.rates;
        let best = solve_optimum(&measurement.nodes, &layer_kbps, LAYER_WEIGHTS).rates;
        checks.check_value("rate ratio", played.sum_rates() / best.sum_rates(), min_rate_ratio..);
        let missing_viewer_count = (played.0[0] - best.0[0]).abs() / layer_kbps[0];
        let chunk_count = SCORED_SECONDS.len() as f64 / CHUNK_DURATION.as_secs_f64();
        let skip_count = (missing_viewer_count * chunk_count).round() as u32;
        checks.check_value("skipped chunks", skip_count, ..=0);
    });
}

fn build_scenario(links: &Links, seed: u64) -> Scenario {
    let Links { origin_uplink, uplink, downlink } = links;
    let text = format!(
        r#"
        name = "optimum"
        seed = {seed}
        duration_s = 60
        viewers = {VIEWER_COUNT}
        layer_kbps = [300, 700, 1400, 2600, 4500]
        core_delay_ms = [2, 15]

        [origins]
        count = 1
        uplink_kbps = {origin_uplink}

        [[class]]
        name = "static"
        share = 1.0
        downlink_kbps = {downlink:?}
        uplink_kbps = {uplink:?}
        delay_ms = [5, 15]
        jitter_ms = 0
        loss = 0.0
        queue_ms = 150

        [[event]]
        at_s = 0
        action = "join"
        fraction = 1.0
        over_s = 5
        "#
    );
    Scenario::parse_text(&text).expect("the scenario is valid")
}
