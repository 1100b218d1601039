//! The solver on overlays whose optimum follows from a short argument.

use tollbridge_netem::records::NatKind::{self, Cone, Open, Symmetric};
use tollbridge_netem::records::convert_to_link_kbps;

use crate::solver::{LAYER_WEIGHTS, Node, solve_optimum};

const LAYER_KBPS: [f64; 5] = [300.0, 700.0, 1_400.0, 2_600.0, 4_500.0];
const TOLERANCE: f64 = 1e-3;

/// The rates are payload rates.
fn create_node(nat: NatKind, uplink_kbps: f64, downlink_kbps: f64) -> Node {
    let [uplink_kbps, downlink_kbps] = [uplink_kbps, downlink_kbps].map(convert_to_link_kbps);
    Node { nat, uplink_kbps, downlink_kbps }
}

#[track_caller]
fn assert_optimum(nodes: &[Node], expected_rates: [f64; 5], expected_duals: &[f64]) {
    let optimum = solve_optimum(nodes, &LAYER_KBPS, LAYER_WEIGHTS);
    assert_close(&optimum.rates.0, &expected_rates);
    assert_close(&optimum.duals, expected_duals);
}

#[track_caller]
fn assert_close(values: &[f64], expected: &[f64]) {
    let is_close = values.iter().zip(expected).all(|(a, b)| (a - b).abs() < TOLERANCE);
    assert!(is_close && values.len() == expected.len(), "{values:?}, expected {expected:?}");
}

#[test]
fn lower_layers_fill_first_and_the_marginal_layer_sets_the_price() {
    let viewer = create_node(Cone, 50.0, 1e4);
    let nodes = [create_node(Open, 3_000.0, 0.0), viewer, viewer, viewer];
    assert_optimum(&nodes, [900.0, 1_200.0, 1_050.0, 0.0, 0.0], &[3.0; 4]);
}

#[test]
fn downlink_holds_only_whole_layers_and_spare_uplink_is_free() {
    let nodes = [create_node(Open, 1e4, 0.0), create_node(Open, 100.0, 1_399.0)];
    assert_optimum(&nodes, [300.0, 400.0, 0.0, 0.0, 0.0], &[0.0; 2]);
}

/// The origin gives the symmetric viewer 500. The cone viewers share their own 3,200, and nobody
/// can use the symmetric viewer's uplink.
#[test]
fn nat_rule_separates_the_prices() {
    let cone = create_node(Cone, 1_600.0, 1e4);
    let nodes = [create_node(Open, 500.0, 0.0), cone, cone, create_node(Symmetric, 1e4, 1e4)];
    assert_optimum(&nodes, [900.0, 1_000.0, 1_400.0, 400.0, 0.0], &[4.0, 2.0, 2.0, 0.0]);
}

#[test]
fn fair_optimum_has_the_highest_total_rate_and_does_not_depend_on_the_weights() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..50 {
        let max_uplinks_kbps = [(); 3].map(|()| 8_000.0 * rng.f64());
        let draw_node = |_| {
            let index = rng.usize(..3);
            let uplink_kbps = max_uplinks_kbps[index] * rng.f64();
            create_node([Open, Cone, Symmetric][index], uplink_kbps, 8_000.0 * rng.f64())
        };
        let nodes: Vec<_> = (0..30).map(draw_node).collect();
        let [fair, steep, flat] = [LAYER_WEIGHTS, [1e4, 1e3, 1e2, 1e1, 1.0], [1.0; 5]]
            .map(|weights| solve_optimum(&nodes, &LAYER_KBPS, weights).rates);
        assert_close(&fair.0, &steep.0);
        assert_close(&[fair.sum_rates()], &[flat.sum_rates()]);
    }
}
