//! The promises and the quality on generated audiences and on the hardest known ones.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::Scenario;
use tollbridge_netem::scenario::{Event, EventKind};
use tollbridge_node::files::Descriptor;

use crate::gates::{
    PROMISE_4_KEY, assert_gates, assert_gates_and_summary, compute_mean, evaluate_run, get_metric,
    load_scenario, write_scenario,
};

const SMALL_VIEWER_COUNT: u32 = 200;
/// A regression scenario with more viewers runs as a small audience, which bounds its cost.
const MAX_REGRESSION_VIEWER_COUNT: u32 = 500;
/// The audience and the duration of a steady period that is appended to a scenario.
const STEADY_VIEWER_COUNT: u32 = 100;
const STEADY_DURATION_S: f64 = 40.0;
const MIN_QUALITY_EFFICIENCY: f64 = 0.85;
const MIN_STEADY_EFFICIENCY: f64 = 0.90;
/// A regression floor, far below the efficiency on the standard links.
const MIN_REAL_LINKS_EFFICIENCY: f64 = 0.75;
const LONG_CORE_DELAY_MS: f64 = 150.0;
/// The share of a regression scenario's viewers, over all seeds, that may break promise 4.
const MAX_PROMISE_4_VIOLATOR_SHARE: f64 = 0.01;

/// Adds a small audience, with the origin uplink per viewer of the full one.
fn add_small_audience(arguments: &str) -> String {
    format!("{arguments} --viewers {SMALL_VIEWER_COUNT} --no-origin-floor")
}

#[test]
fn generated_audiences_keep_the_gates_and_their_quality() {
    check_seeds(&SEEDS, |seed, checks| {
        let metrics = evaluate_run("--viewers 400 --no-origin-floor", seed, checks);
        for (key, minimum) in [
            ("quality_efficiency", MIN_QUALITY_EFFICIENCY),
            ("steady_efficiency", MIN_STEADY_EFFICIENCY),
        ] {
            checks.check_value(key, get_metric(&metrics, key), minimum..);
        }
    });
}

/// Known issue: cross traffic fills some buffers beyond the playout delay.
#[test]
fn real_links_keep_the_gates() {
    assert_gates_and_summary("--real-links --viewers 100 --no-origin-floor", |runs, checks| {
        let efficiency = compute_mean(runs, "quality_efficiency");
        checks.check_value("mean quality_efficiency", efficiency, MIN_REAL_LINKS_EFFICIENCY..);
    });
}

#[test]
fn gates_hold_on_slow_steady_downlinks_at_full_size() {
    assert_gates("scenarios/regressions/slow-steady-downlinks.toml");
}

#[test]
fn gates_hold_with_misbehaving_peers() {
    assert_gates(&add_small_audience("--misbehaving"));
}

#[test]
fn gates_hold_on_narrow_downlinks() {
    assert_gates("scenarios/narrow-downlinks.toml");
}

#[test]
fn gates_hold_for_joins_behind_deep_mobile_queues() {
    assert_gates("scenarios/deep-mobile-joins.toml");
}

#[test]
fn gates_hold_with_near_base_scarcity() {
    assert_gates(&add_small_audience("--near-base"));
}

#[test]
fn gates_hold_with_distant_viewers() {
    assert_gates(&add_small_audience("--distant"));
}

#[test]
fn gates_hold_with_shortest_playout_delay() {
    let delay_ms = Descriptor::PLAYOUT_DELAY_RANGE_MS.start();
    assert_gates(&add_small_audience(&format!("--playout-delay-ms {delay_ms}")));
}

#[test]
fn gates_hold_with_longest_playout_delay() {
    let delay_ms = Descriptor::PLAYOUT_DELAY_RANGE_MS.end();
    assert_gates(&add_small_audience(&format!("--playout-delay-ms {delay_ms}")));
}

#[test]
fn gates_hold_with_long_core_delay() {
    let core_delay_ms = [LONG_CORE_DELAY_MS; 2].into();
    let file = write_scenario(&Scenario { core_delay_ms, ..load_scenario("matchday") });
    assert_gates(&add_small_audience(&file.path().display().to_string()));
}

/// Checks the scenario `name`, which has no steady period, with one appended.
fn assert_gates_with_steady_period(name: &str) {
    let mut scenario = load_scenario(name);
    let kind = EventKind::Steady { duration_s: STEADY_DURATION_S };
    scenario.events.push(Event { at_s: scenario.duration_s, kind });
    scenario.duration_s += STEADY_DURATION_S;
    let file = write_scenario(&scenario);
    let path = file.path().display();
    assert_gates(&format!("{path} --viewers {STEADY_VIEWER_COUNT} --no-origin-floor"));
}

macro_rules! define_steady_period_tests {
    ($($test:ident: $name:literal,)*) => {$(
        #[test]
        fn $test() {
            assert_gates_with_steady_period($name);
        }
    )*};
}

define_steady_period_tests! {
    promise_4_holds_after_deep_mobile_joins: "deep-mobile-joins",
    promise_4_holds_after_a_correlated_uplink_drop: "regressions/correlated-uplink-drop",
    promise_4_holds_after_a_nat_misclassification_at_the_join: "regressions/nat-misclassification-join",
    promise_4_holds_after_a_nat_misclassification_at_a_resume: "regressions/nat-misclassification-resume",
    promise_4_holds_after_slow_changing_links: "regressions/slow-changing-links",
    promise_4_holds_after_a_partition: "regressions/partition-stale-offers",
}

fn assert_regression_gates(name: &str) {
    let path = format!("scenarios/regressions/{name}.toml");
    let (viewer_count, arguments) = match load_scenario(&format!("regressions/{name}")).viewers {
        viewer_count @ ..=MAX_REGRESSION_VIEWER_COUNT => (viewer_count, path),
        _ => (SMALL_VIEWER_COUNT, add_small_audience(&path)),
    };
    assert_gates_and_summary(&arguments, |runs, checks| {
        let violator_count: u64 = runs.iter().filter_map(|run| run[PROMISE_4_KEY].as_u64()).sum();
        let share = violator_count as f64 / (f64::from(viewer_count) * runs.len() as f64);
        checks.check_value("share that breaks promise 4", share, ..=MAX_PROMISE_4_VIOLATOR_SHARE);
    });
}

macro_rules! define_regression_tests {
    ($($test:ident: $name:literal,)*) => {
        $(
            #[test]
            fn $test() {
                assert_regression_gates($name);
            }
        )*

        #[test]
        fn every_regression_scenario_has_a_test() {
            let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/regressions");
            for entry in std::fs::read_dir(directory).unwrap() {
                let name = entry.unwrap().file_name();
                assert!([$(concat!($name, ".toml")),*].contains(&name.to_str().unwrap()), "{name:?}");
            }
        }
    };
}

define_regression_tests! {
    correlated_uplink_drop_keeps_the_gates: "correlated-uplink-drop",
    few_open_relays_keeps_the_gates: "few-open-relays",
    long_round_trip_keeps_the_gates: "long-round-trip",
    marginal_steady_downlinks_keeps_the_gates: "marginal-steady-downlinks",
    nat_misclassification_join_keeps_the_gates: "nat-misclassification-join",
    nat_misclassification_resume_keeps_the_gates: "nat-misclassification-resume",
    nat_misclassification_upgrade_keeps_the_gates: "nat-misclassification-upgrade",
    open_relay_undetected_keeps_the_gates: "open-relay-undetected",
    origin_stripe_starvation_keeps_the_gates: "origin-stripe-starvation",
    partition_stale_offers_keeps_the_gates: "partition-stale-offers",
    slow_changing_links_keeps_the_gates: "slow-changing-links",
    slow_steady_downlinks_keeps_the_gates: "slow-steady-downlinks",
    wire_rate_rounding_keeps_the_gates: "wire-rate-rounding",
}
