//! The open breaks of promises 3 and 4. Each scenario makes one kind frequent, so that it shows on
//! several seeds whatever the course of a run.

use crate::failures::{Failure, assert_no_failure};
use crate::gates::evaluate_gates;

#[track_caller]
fn assert_scenario_gates(name: &str) {
    assert_no_failure(&evaluate_gates(&format!("scenarios/known-issues/{name}.toml")).1);
}

fn evaluate_mean_metric(scenario_name: &str, metric_name: &str) -> f64 {
    let (report, _) = evaluate_gates(&format!("scenarios/known-issues/{scenario_name}.toml"));
    let values = crate::gates::list_metric_values(&report, metric_name);
    values.iter().sum::<f64>() / values.len() as f64
}

/// Known issue: viewers behind symmetric NATs compete with the others for the origin's slots.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_in_a_partition_without_open_viewers() {
    assert_scenario_gates("partition-without-open-viewers");
}

#[test]
fn promise_3_holds_after_a_parent_crash_during_an_upload() {
    assert_scenario_gates("parent-crash-during-upload");
}

#[test]
fn promise_4_holds_during_an_upload() {
    assert_scenario_gates("steady-upload");
}

/// Known issue: a request for a repair spends the playout delay in the upload's queue.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_on_a_lossy_link_during_an_upload() {
    assert_scenario_gates("lossy-link-during-upload");
}

/// Known issue: both base subscriptions end at once, and a new bid spends 3 s in the upload's queue.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_after_an_origin_crash_during_an_upload() {
    assert_scenario_gates("origin-crash-during-upload");
}

/// Known issue: the pause of the enhancements spends 3 s in the upload's queue.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_when_the_downlink_slows_during_an_upload() {
    assert_scenario_gates("downlink-drop-during-upload");
}

#[test]
fn varying_delay_costs_under_5_percent_of_the_steady_rate() {
    let efficiency = evaluate_mean_metric("long-delay-episodes", "steady_efficiency");
    assert!(efficiency > 0.95, "steady_efficiency {efficiency}");
}

#[test]
fn own_queue_of_a_full_downlink_costs_under_one_chunk_in_1000() {
    let skip_ratio = evaluate_mean_metric("full-minimum-downlinks", "base_skip_ratio");
    assert!(skip_ratio < 0.001, "base_skip_ratio {skip_ratio}");
}

/// Known issue: a segment that is lost deep in a tree leaves no time for a delayed request.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_with_varying_delay() {
    assert_scenario_gates("long-delay-episodes");
}

#[test]
fn collapse_with_varying_delay_costs_under_7_percent_of_the_chunks() {
    let skip_ratio = evaluate_mean_metric("collapse-during-delay-episodes", "base_skip_ratio");
    assert!(skip_ratio < 0.07, "base_skip_ratio {skip_ratio}");
}

/// Known issue: the downlink's queue, the added delay and the timeouts sum to over 3 s.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_after_a_collapse_with_varying_delay() {
    assert_scenario_gates("collapse-during-delay-episodes");
}

#[test]
fn promise_3_holds_after_a_collapse_with_an_address_change() {
    assert_scenario_gates("link-collapse-with-address-change");
}

/// Known issue: the base layer stays absent although the downlink has recovered.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_in_an_uplink_outage_after_a_collapse() {
    assert_scenario_gates("uplink-outage");
}

/// Known issue: the download's queue exceeds the playout delay.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_during_a_download_behind_a_deep_buffer() {
    assert_scenario_gates("download-behind-deep-buffer");
}

/// Known issue: a queue below the playout delay costs layers too.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_during_a_download_behind_a_2_s_buffer() {
    assert_scenario_gates("download-behind-2-s-buffer");
}

#[test]
fn promise_3_holds_after_a_dip_below_the_minimum_downlink() {
    let (_, failures) = evaluate_gates("scenarios/known-issues/dip-below-minimum-downlink.toml");
    let is_promise_3 = |failure: &Failure| failure.summary.ends_with("promise 3");
    assert_no_failure(&failures.into_iter().filter(is_promise_3).collect::<Vec<_>>());
}

#[test]
fn own_queue_on_cellular_links_rarely_breaks_promise_3() {
    let count = evaluate_mean_metric("cellular-links", "base_gap_violation_count");
    assert!(count < 1.5, "{count} violators per run");
}

/// Known issue: fading links with deep buffers lose the base layer for over 3 s.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_on_cellular_links() {
    assert_scenario_gates("cellular-links");
}

/// Known issue: the scenario has no uplink to spare for a wrong estimate.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_with_uplinks_below_one_stripe() {
    assert_scenario_gates("uplinks-below-one-stripe");
}

/// Known issue: a viewer that is one layer below its fair layer has no margin.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_with_scarce_uplink() {
    assert_scenario_gates("scarce-uplinks");
}

/// Known issue: single viewers fall two layers below their fair layer without any fault.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_on_lossy_narrow_downlinks() {
    assert_scenario_gates("lossy-narrow-downlinks");
}

/// Known issue: a stripe's lag leaves too little time for repairs.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_on_distant_narrow_downlinks() {
    assert_scenario_gates("distant-narrow-downlinks");
}

#[test]
fn promise_4_holds_on_narrow_downlinks_with_the_shortest_playout_delay() {
    assert_scenario_gates("short-playout-delay");
}

/// Known issue: the trial of a layer fills the queue, which drops all layers alike.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_on_downlinks_near_a_layer_rate() {
    assert_scenario_gates("downlinks-near-a-layer-rate");
}

/// Known issue: WebRTC's overhead leaves no rate to catch up with.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_for_browsers_on_minimum_links() {
    assert_scenario_gates("browsers-on-minimum-links");
}

/// Known issue: SCTP's congestion window limits a lossy connection.
#[test]
#[should_panic(expected = " x promise 4")]
fn promise_4_holds_for_browsers_on_lossy_links() {
    assert_scenario_gates("browsers-on-lossy-links");
}

/// Known issue: DTLS and SCTP saturate the origin's event loop.
#[test]
#[should_panic(expected = " x promise 3")]
fn promise_3_holds_if_most_viewers_are_browsers() {
    assert_scenario_gates("browsers-on-a-saturated-origin");
}
