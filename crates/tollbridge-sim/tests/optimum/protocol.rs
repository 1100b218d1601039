//! The running protocol against the optimum, on full meshes with constant, lossless links.
//!
//! The efficiency limits detect regressions; they are not targets. `--show-output` prints the
//! efficiencies, and the receivers of each layer. An efficiency can exceed 1, because the optimum
//! is charged [`WIRE_COST`] and [`CONTROL_KBPS`], and the protocol needs a little less.

use tollbridge_netem::Scenario;
use tollbridge_netem::records::{PeerRole, RunRecords};
use tollbridge_proto::LAYER_COUNT;
use tollbridge_sim::{Options, Simulation};

use crate::solver::{Node, Overlay};

const VIEWER_COUNT: usize = 10;
/// The chunks of seconds 35 to 55, which are due at least 30 s after the last join.
const SCORED_CHUNKS: std::ops::Range<usize> = 175..275;
/// A payload rate `r` costs `WIRE_COST * r + CONTROL_KBPS` on a link, as in the fair share.
const WIRE_COST: f64 = 1.10;
const CONTROL_KBPS: f64 = 20.0;

/// The ranges that the links are drawn from, in kbit/s.
struct Links {
    origin_uplink: u32,
    uplink: [u32; 2],
    downlink: [u32; 2],
}

#[test]
fn played_rate_is_near_the_optimum_with_ample_uplink() {
    let links = Links { origin_uplink: 10_000, uplink: [8_000, 20_000], downlink: [1_000, 20_000] };
    compare_with_optimum(&links, 1.0);
}

#[test]
fn played_rate_is_near_the_optimum_with_scarce_uplink() {
    let links = Links { origin_uplink: 6_000, uplink: [300, 6_000], downlink: [20_000, 20_000] };
    compare_with_optimum(&links, 0.80);
}

#[test]
fn played_rate_is_near_the_optimum_with_scarce_uplink_and_downlink() {
    let links = Links { origin_uplink: 6_000, uplink: [500, 5_000], downlink: [600, 10_000] };
    compare_with_optimum(&links, 0.81);
}

/// Requires the base layer for everyone, and `min_efficiency` of the optimum's total rate.
fn compare_with_optimum(links: &Links, min_efficiency: f64) {
    let efficiencies = [1, 2].map(|seed| {
        let options = Options { thread_count: 1, ..Options::default() };
        let simulation = Simulation::new(&build_scenario(links, seed), options);
        let records = simulation.and_then(Simulation::run_to_end).expect("the scenario is valid");
        let optimum = build_overlay(&records).solve_optimum();
        let counts = count_receivers(&records);
        let rates = records.run.layer_kbps;
        let played_rate = counts[0] * rates[0]
            + (1..LAYER_COUNT)
                .map(|layer| counts[layer] * (rates[layer] - rates[layer - 1]))
                .sum::<f64>();
        let efficiency = played_rate / optimum.total_rate;
        println!(
            "seed {seed}: {efficiency:.3}; receivers {counts:.2?}, optimum {:.2?}",
            optimum.receiver_counts
        );
        assert!(
            (counts[0] - optimum.receiver_counts[0]).abs() < 1e-4,
            "seed {seed}: the base layer was skipped"
        );
        efficiency
    });
    assert!(
        efficiencies.iter().all(|&efficiency| efficiency >= min_efficiency),
        "efficiencies are {efficiencies:.3?}, expected at least {min_efficiency}"
    );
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

/// Returns the run's true capacities as payload rates. The timeline has one row per static peer.
fn build_overlay(records: &RunRecords) -> Overlay {
    let convert_to_payload = |kbps: f64| (kbps - CONTROL_KBPS) / WIRE_COST;
    let nodes = records.timeline.iter().map(|row| {
        let uplink = convert_to_payload(row.uplink_kbps);
        match row.role {
            PeerRole::Origin => Node::Origin { uplink },
            PeerRole::Viewer => {
                Node::Viewer { uplink, downlink: convert_to_payload(row.downlink_kbps) }
            }
        }
    });
    assert_eq!(nodes.len(), 1 + VIEWER_COUNT);
    Overlay::connect_all(nodes.collect(), &records.run.layer_kbps)
}

/// Returns, for each layer, the mean number of viewers that play it in [`SCORED_CHUNKS`].
fn count_receivers(records: &RunRecords) -> [f64; LAYER_COUNT] {
    std::array::from_fn(|layer| {
        let digits = records
            .playback
            .iter()
            .flat_map(|row| (row.first_chunk as usize..).zip(row.layers.bytes()));
        let played = digits.filter(|&(chunk, digit)| {
            SCORED_CHUNKS.contains(&chunk) && usize::from(digit - b'0') > layer
        });
        played.count() as f64 / SCORED_CHUNKS.len() as f64
    })
}
