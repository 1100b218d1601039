//! The solver on overlays whose optimum follows from a short argument.

use crate::solver::{Node, Overlay};

const RATES: [f64; 5] = [300.0, 700.0, 1_400.0, 2_600.0, 4_500.0];

/// Returns one origin, node 0, and viewers with unlimited downlinks.
fn create_nodes(origin_uplink: f64, viewer_uplinks: &[f64]) -> Vec<Node> {
    let viewers =
        viewer_uplinks.iter().map(|&uplink| Node::Viewer { uplink, downlink: f64::INFINITY });
    [Node::Origin { uplink: origin_uplink }].into_iter().chain(viewers).collect()
}

#[track_caller]
fn assert_receiver_counts(overlay: &Overlay, expected: &[f64]) {
    let counts = overlay.solve_optimum().receiver_counts;
    assert_eq!(counts.len(), expected.len());
    let is_equal =
        counts.iter().zip(expected).all(|(count, expected)| (count - expected).abs() < 1e-4);
    assert!(is_equal, "receiver_counts are {counts:?}, expected {expected:?}");
}

#[test]
fn origin_alone_fills_lower_layers_first() {
    let overlay = Overlay::connect_all(create_nodes(3_150.0, &[0.0; 3]), &RATES);
    assert_receiver_counts(&overlay, &[3.0, 3.0, 1.5, 0.0, 0.0]);
}

#[test]
fn viewer_relays_only_the_layers_that_its_downlink_holds() {
    let mut nodes = create_nodes(1_100.0, &[0.0, 0.0]);
    nodes.push(Node::Viewer { uplink: 1e5, downlink: 699.0 });
    // The origin sends the base layer once, and has 800 left for two copies of layer 1.
    assert_receiver_counts(&Overlay::connect_all(nodes, &RATES), &[3.0, 2.0, 0.0, 0.0, 0.0]);
}

#[test]
fn cycle_of_strong_relays_cannot_multiply_what_enters_it() {
    let edges = vec![(0, 1), (1, 2), (2, 3), (3, 1), (2, 1)];
    let overlay =
        Overlay { nodes: create_nodes(500.0, &[1e5; 3]), edges, cumulative_rates: RATES.to_vec() };
    assert_receiver_counts(&overlay, &[3.0, 1.5, 0.0, 0.0, 0.0]);
}

#[test]
fn lower_layer_is_routed_so_that_it_leaves_the_most_for_higher_layers() {
    // Only origin 0 reaches viewer 3, so origin 1 must carry the base layer of viewer 2.
    // Nothing reaches viewer 4, so its uplink is of no use.
    let nodes = vec![
        Node::Origin { uplink: 700.0 },
        Node::Origin { uplink: 300.0 },
        Node::Viewer { uplink: 0.0, downlink: 400.0 },
        Node::Viewer { uplink: 0.0, downlink: 1e4 },
        Node::Viewer { uplink: 1e4, downlink: 1e4 },
    ];
    let edges = vec![(0, 2), (1, 2), (0, 3), (4, 3)];
    let overlay = Overlay { nodes, edges, cumulative_rates: RATES.to_vec() };
    assert_receiver_counts(&overlay, &[2.0, 1.0, 0.0, 0.0, 0.0]);
}

/// On a full mesh, every viewer gets the lower of the origin's uplink and the mean supply.
#[test]
fn full_mesh_reaches_the_fluid_bound() {
    let mut rng = fastrand::Rng::with_seed(1);
    for viewer_count in [2, 3, 4, 5, 6, 8] {
        let origin_uplink = 300.0 + 6_000.0 * rng.f64();
        let uplinks: Vec<_> = (0..viewer_count).map(|_| 10_000.0 * rng.f64().powi(2)).collect();
        let mean_supply = (origin_uplink + uplinks.iter().sum::<f64>()) / f64::from(viewer_count);
        let expected = mean_supply.min(origin_uplink).min(RATES[4]) * f64::from(viewer_count);
        let optimum =
            Overlay::connect_all(create_nodes(origin_uplink, &uplinks), &RATES).solve_optimum();
        assert!((optimum.total_rate - expected).abs() < 0.1, "{optimum:?}, expected {expected}");
    }
}
