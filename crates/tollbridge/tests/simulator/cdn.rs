//! HTTP as a holder: what a CDN supplies, what it costs, and what its faults break.

use serde_json::Value;
use tollbridge_gate::{Checks, SEEDS, check_seeds};
use tollbridge_netem::Scenario;
use tollbridge_netem::scenario::{Cdn, CdnFault, CdnFaultMode, Event, EventKind, HttpOnly};

use crate::gates::{evaluate_run, get_metric, load_scenario, write_scenario};
use crate::support::run_to_text;

const MAX_NO_PICTURE_RATIO: f64 = 0.001;
const MAX_CDN_OVER_SHORTFALL: f64 = 1.25;
const MAX_AMPLE_CDN_SHARE: f64 = 0.01;

/// Runs `scenario` against the gates, and returns its metrics with those of the CDN.
fn evaluate_scenario(scenario: &Scenario, seed: u64, checks: &mut Checks) -> (Value, Value) {
    let file = write_scenario(scenario);
    let metrics = evaluate_run(&file.path().display().to_string(), seed, checks);
    let cdn = metrics["cdn"].clone();
    (metrics, cdn)
}

/// Returns 60 viewers of `matchday`, with a CDN, whose uplinks are scaled by `uplink_factor`.
fn build_matchday(uplink_factor: f64, origin_kbps: f64, duration_s: f64) -> Scenario {
    let mut scenario = load_scenario("matchday");
    (scenario.viewers, scenario.duration_s, scenario.cdn) = (60, duration_s, Some(Cdn::default()));
    (scenario.origins.count, scenario.origins.uplink_kbps) = (2, origin_kbps);
    for range in scenario.classes.iter_mut().map(|class| &mut class.uplink_kbps) {
        let scale_rate = |kbps: f64| (kbps * uplink_factor).max(kbps.min(600.0));
        *range = [scale_rate(range.minimum), scale_rate(range.maximum)].into();
    }
    let join = EventKind::Join { fraction: 1.0, over_s: 5.0 };
    scenario.events = vec![Event { at_s: 0.0, kind: join }];
    scenario
}

fn build_fault(at_s: f64, mode: CdnFaultMode, share: f64, delay_ms: f64) -> CdnFault {
    CdnFault { at_s, duration_s: 1_000.0, mode, share, delay_ms }
}

/// Returns 30 viewers on the office's links.
fn build_office(until_s: Option<f64>, faults: Vec<CdnFault>) -> Scenario {
    let mut scenario = load_scenario("cdn");
    scenario.classes.retain(|class| class.name == "office");
    (scenario.classes[0].share, scenario.viewers) = (1.0, 30);
    let http_only = Some(HttpOnly { class: "office".into(), until_s });
    Scenario { cdn: Some(Cdn { http_only, faults, ..Cdn::default() }), ..scenario }
}

fn check_picture(metrics: &Value, checks: &mut Checks) {
    let ratio = get_metric(metrics, "no_picture_ratio");
    checks.check_value("no_picture_ratio", ratio, ..=MAX_NO_PICTURE_RATIO);
}

fn check_cdn_metric(
    cdn: &Value,
    key: &str,
    limits: std::ops::RangeInclusive<f64>,
    checks: &mut Checks,
) {
    checks.check_value(key, get_metric(cdn, key), limits);
}

#[test]
fn audience_with_a_tenth_of_the_uplink_keeps_its_picture() {
    check_seeds(&SEEDS, |seed, checks| {
        let (metrics, cdn) = evaluate_scenario(&load_scenario("cdn"), seed, checks);
        check_cdn_metric(&cdn, "cdn_share", 0.8..=1.0, checks);
        check_picture(&metrics, checks);
        check_cdn_metric(&cdn, "cdn_over_shortfall", 0.0..=MAX_CDN_OVER_SHORTFALL, checks);
        check_cdn_metric(&cdn, "paid_efficiency", 0.7..=1.0, checks);
    });
}

#[test]
fn ample_uplink_takes_under_1_percent_from_the_cdn() {
    check_seeds(&SEEDS, |seed, checks| {
        let (_, cdn) = evaluate_scenario(&build_matchday(1.0, 25_000.0, 35.0), seed, checks);
        check_cdn_metric(&cdn, "cdn_share", 0.0..=MAX_AMPLE_CDN_SHARE, checks);
    });
}

/// The origins cannot send one copy of the top layers. Without relaying, the CDN would send 45 %.
#[test]
fn viewers_relay_the_layers_that_only_the_cdn_has() {
    check_seeds(&SEEDS, |seed, checks| {
        let (_, cdn) = evaluate_scenario(&build_matchday(2.0, 1_500.0, 35.0), seed, checks);
        check_cdn_metric(&cdn, "cdn_share", 0.0..=0.15, checks);
        check_cdn_metric(&cdn, "paid_efficiency", 0.9..=1.0, checks);
    });
}

#[test]
fn loss_of_the_cdn_breaks_no_promise_where_the_overlay_carries_the_base_layer() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_matchday(0.25, 8_000.0, 65.0);
        let faults = vec![build_fault(22.0, CdnFaultMode::Silent, 1.0, 0.0)];
        scenario.cdn = Some(Cdn { faults, ..Cdn::default() });
        scenario.events.push(Event { at_s: 22.0, kind: EventKind::Steady { duration_s: 43.0 } });
        let (metrics, cdn) = evaluate_scenario(&scenario, seed, checks);
        check_cdn_metric(&cdn, "cdn_share", 0.05..=1.0, checks);
        let is_steady_scored = u8::from(metrics["steady_violator_count"].is_u64());
        checks.check_value("precondition: promise 4 is scored", is_steady_scored, 1..);
    });
}

/// The gates compare every played layer with the published one.
#[test]
fn wrong_stale_and_slow_answers_are_never_played() {
    let faults = vec![
        build_fault(0.0, CdnFaultMode::Corrupt, 0.05, 0.0),
        build_fault(0.0, CdnFaultMode::Stale, 0.05, 5_000.0),
        build_fault(0.0, CdnFaultMode::Slow, 0.05, 500.0),
    ];
    check_seeds(&SEEDS, |seed, checks| {
        let (metrics, cdn) = evaluate_scenario(&build_office(None, faults.clone()), seed, checks);
        check_picture(&metrics, checks);
        check_cdn_metric(&cdn, "paid_efficiency", 0.9..=1.0, checks);
    });
}

#[test]
fn viewer_with_only_http_joins_the_overlay_without_a_skip() {
    let mut scenario = build_office(Some(15.0), Vec::new());
    scenario.origins.uplink_kbps = 150_000.0;
    check_seeds(&SEEDS, |seed, checks| {
        let (metrics, cdn) = evaluate_scenario(&scenario, seed, checks);
        checks.check_value("no_picture_ratio", get_metric(&metrics, "no_picture_ratio"), ..=0.0);
        check_cdn_metric(&cdn, "cdn_share", 0.05..=0.4, checks);
    });
}

#[test]
fn records_with_a_cdn_do_not_depend_on_the_thread_count() {
    let file = write_scenario(&Scenario { duration_s: 14.0, ..load_scenario("cdn") });
    let [first, second] = [1, 3].map(|thread_count| {
        let directory = tempfile::tempdir().expect("a directory can be created");
        let (scenario, output) = (file.path().display(), directory.path().display());
        run_to_text(&format!("simulate {scenario} --threads {thread_count} --output {output}"));
        ["playback.csv", "cdn_traffic.csv", "traffic.csv"]
            .map(|name| std::fs::read(directory.path().join(name)).expect("the record exists"))
    });
    assert_eq!(first, second);
}
