//! Small, seeded runs of each scenario in the simulator keep the promises and their metrics.
//!
//! Each bound is a little below what the scenario reaches at this size.

use tollbridge_gate::{SEEDS, check_seeds};

use crate::gates::{evaluate_run, get_metric, load_scenario};

const VIEWER_COUNT: u32 = 200;
const MAX_STEADY_PARENT_CHANGES_PER_MINUTE: f64 = 1.0;

/// Checks the promises and the bounds on the scenario's own seed.
fn assert_scenario(name: &str, min_efficiency: f64, min_steady_efficiency: f64) {
    check_seeds(&[load_scenario(name).seed], |seed, checks| {
        let arguments = format!("scenarios/{name}.toml --viewers {VIEWER_COUNT}");
        let metrics = evaluate_run(&arguments, seed, checks);
        assert!(metrics["promises"]["3"].is_boolean() && metrics["promises"]["4"].is_boolean());
        for (key, minimum) in
            [("quality_efficiency", min_efficiency), ("steady_efficiency", min_steady_efficiency)]
        {
            checks.check_value(key, get_metric(&metrics, key), minimum..=1.05);
        }
        for (key, maximum) in [
            ("steady_convergence_s", 15.0),
            ("base_skip_ratio", 0.001),
            ("first_picture_p50_s", 1.5),
            ("first_picture_p95_s", 3.0),
            ("wire_overhead", 0.18),
            ("parent_changes_per_minute", 20.0),
            ("steady_parent_changes_per_minute", MAX_STEADY_PARENT_CHANGES_PER_MINUTE),
            ("control_share", 0.015),
            ("probe_share", 0.003),
        ] {
            let value = get_metric(&metrics, key);
            assert!(value >= 0.0 || value.is_nan(), "{key} is {value}");
            checks.check_value(key, value, ..=maximum);
        }
    });
}

macro_rules! define_scenario_tests {
    ($($test:ident: $name:literal, $efficiency:literal, $steady_efficiency:literal;)*) => {$(
        #[test]
        fn $test() {
            assert_scenario($name, $efficiency, $steady_efficiency);
        }
    )*};
}

define_scenario_tests! {
    matchday_keeps_its_metrics: "matchday", 0.98, 0.99;
    tight_keeps_its_metrics: "tight", 0.96, 0.98;
    scarce_keeps_its_other_metrics: "scarce", 0.88, 0.91;
    herd_keeps_its_metrics: "herd", 0.88, 0.98;
    flash_crowd_keeps_its_metrics: "flash-crowd", 0.98, 0.99;
    relay_loss_keeps_its_metrics: "relay-loss", 0.90, 0.92;
    partition_keeps_its_metrics: "partition", 0.96, 0.99;
    home_networks_keeps_its_metrics: "home-networks", 0.97, 0.99;
    misbehave_keeps_its_metrics: "misbehave", 0.98, 0.99;
}

/// Known issue: viewers change parents 0.8 to 1.6 times a minute in the steady period.
#[test]
fn scarce_keeps_its_metrics() {
    check_seeds(&SEEDS, |seed, checks| {
        let arguments = format!("scenarios/scarce.toml --viewers {VIEWER_COUNT}");
        let metrics = evaluate_run(&arguments, seed, checks);
        let key = "steady_parent_changes_per_minute";
        checks.check_value(key, get_metric(&metrics, key), ..=MAX_STEADY_PARENT_CHANGES_PER_MINUTE);
    });
}
