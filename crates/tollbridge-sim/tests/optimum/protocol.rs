//! The played rate and the order of the prices against the optimum's, in audiences with NATs.
//!
//! Each test checks the [`TARGETS`], and regression floors below the protocol's lowest scores. Known
//! issue: the rate is over 5 % below the optimum unless all uplinks have one price.

use std::collections::BTreeMap;

use tollbridge_gate::{Checks, SEEDS, check_seeds};

use crate::audiences::{
    Audience, BALANCED, SCARCE_OPEN_UPLINK, SCORED_SECONDS, SURPLUS_SYMMETRIC_UPLINK,
};
use crate::measurement::{Measurement, measure_scenario};
use crate::solver::{LAYER_WEIGHTS, Optimum, solve_optimum};

/// The lower limit of each score.
struct Limits {
    /// Of the optimum's total rate.
    rate_ratio: f64,
    /// Of the optimum's weighted value, which a protocol loses if it gives some viewers high layers
    /// at the cost of others' low layers.
    value_ratio: f64,
    /// Of the optimum's base-layer rate.
    base_layer_ratio: f64,
    /// Of the pairs of uplinks with different duals, the share whose prices have the same order. A
    /// tie counts half, so prices without information give 0.5.
    concordance: f64,
}

const TARGETS: Limits =
    Limits { rate_ratio: 0.95, value_ratio: 0.95, base_layer_ratio: 0.9999, concordance: 0.9 };
const BASE_LAYER_FLOOR: f64 = 0.999;

#[test]
fn scores_stay_above_regression_floors_in_a_balanced_audience() {
    let floors = Limits {
        rate_ratio: 0.92,
        value_ratio: 0.945,
        base_layer_ratio: BASE_LAYER_FLOOR,
        ..TARGETS
    };
    assert_scores(&BALANCED, &floors);
}

#[test]
fn scores_stay_above_regression_floors_with_scarce_open_uplink() {
    let floors = Limits {
        rate_ratio: 0.83,
        value_ratio: 0.92,
        base_layer_ratio: BASE_LAYER_FLOOR,
        ..TARGETS
    };
    assert_scores(&SCARCE_OPEN_UPLINK, &floors);
}

#[test]
fn scores_stay_above_regression_floors_with_surplus_symmetric_uplink() {
    let floors = Limits {
        rate_ratio: 0.76,
        value_ratio: 0.845,
        base_layer_ratio: BASE_LAYER_FLOOR,
        ..TARGETS
    };
    assert_scores(&SURPLUS_SYMMETRIC_UPLINK, &floors);
}

fn assert_scores(audience: &Audience, floors: &Limits) {
    check_seeds(&SEEDS, |seed, checks| check_scores(audience, seed, floors, checks));
}

fn check_scores(audience: &Audience, seed: u64, floors: &Limits, checks: &mut Checks) {
    let scenario = audience.build_scenario(seed);
    let measurement = measure_scenario(&scenario, SCORED_SECONDS);
    let optimum =
        solve_optimum(&measurement.nodes, &scenario.layer_kbps.map(f64::from), LAYER_WEIGHTS);
    let (played, best) = (measurement.rates, optimum.rates);
    for (kind, limits) in [("floor", floors), ("target", &TARGETS)] {
        let mut check_score = |name: &str, score: f64, minimum: f64| {
            checks.check_value(
                &format!("{}: {kind} of the {name}", audience.name),
                score,
                minimum..,
            );
        };
        check_score("rate ratio", played.sum_rates() / best.sum_rates(), limits.rate_ratio);
        check_score(
            "value ratio",
            played.compute_value() / best.compute_value(),
            limits.value_ratio,
        );
        check_score("base-layer ratio", played.0[0] / best.0[0], limits.base_layer_ratio);
    }

    let prices_by_dual = group_prices_by_dual(&measurement, &optimum);
    assert_eq!(prices_by_dual.len(), audience.dual_count, "duals: {:?}", prices_by_dual.keys());
    assert!(prices_by_dual.keys().any(|&dual| dual > 0), "uplink is not scarce");
    for (&dual, prices) in &prices_by_dual {
        for (&lower_dual, lower_prices) in prices_by_dual.range(..dual) {
            let name = format!("concordance of duals {lower_dual} and {dual}");
            let concordance = compute_concordance(lower_prices, prices);
            checks.check_value(&name, concordance, TARGETS.concordance..);
        }
    }
}

/// A dual is 0 or the weight of a layer, so it is an integer.
fn group_prices_by_dual(measurement: &Measurement, optimum: &Optimum) -> BTreeMap<u32, Vec<f64>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for &(peer, price) in &measurement.viewer_prices {
        groups.entry(optimum.duals[peer].round() as u32).or_default().push(price);
    }
    groups
}

fn compute_concordance(lower_prices: &[f64], higher_prices: &[f64]) -> f64 {
    let pairs = lower_prices
        .iter()
        .flat_map(|lower| higher_prices.iter().map(move |higher| (lower, higher)));
    let score: f64 = pairs
        .map(|(lower, higher)| f64::from(lower < higher).midpoint(f64::from(lower <= higher)))
        .sum();
    score / (lower_prices.len() * higher_prices.len()) as f64
}
