//! The open breaks of promises 3 and 4. Each scenario makes one kind frequent, so that it shows on
//! several seeds whatever the course of a run.

use std::ops::RangeTo;

use crate::gates::{
    PROMISE_3_KEY, assert_gates, assert_gates_and_summary, compute_mean, get_metric,
};

fn get_scenario_path(name: &str) -> String {
    format!("scenarios/known-issues/{name}.toml")
}

#[track_caller]
fn assert_scenario_gates(name: &str) {
    assert_gates(&get_scenario_path(name));
}

/// Also checks the mean of the metric `key` over the seeds.
#[track_caller]
fn assert_scenario_gates_and_mean(name: &str, key: &str, limits: RangeTo<f64>) {
    assert_gates_and_summary(&get_scenario_path(name), |runs, checks| {
        checks.check_value(&format!("mean {key}"), compute_mean(runs, key), limits);
    });
}

/// Known issue: viewers behind symmetric NATs compete with the others for the origin's slots.
#[test]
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
fn promise_4_holds_on_a_lossy_link_during_an_upload() {
    assert_scenario_gates("lossy-link-during-upload");
}

/// Known issue: both base subscriptions end at once, and a new bid spends 3 s in the upload's queue.
#[test]
fn promise_3_holds_after_an_origin_crash_during_an_upload() {
    assert_scenario_gates("origin-crash-during-upload");
}

/// Known issue: the pause of the enhancements spends 3 s in the upload's queue.
#[test]
fn promise_3_holds_when_the_downlink_slows_during_an_upload() {
    assert_scenario_gates("downlink-drop-during-upload");
}

#[test]
fn own_queue_of_a_full_downlink_costs_under_one_chunk_in_1000() {
    assert_scenario_gates_and_mean("full-minimum-downlinks", "base_skip_ratio", ..0.001);
}

/// Known issue: a segment that is lost deep in a tree leaves no time for a delayed request.
#[test]
fn promise_4_holds_with_varying_delay() {
    assert_gates_and_summary(&get_scenario_path("long-delay-episodes"), |runs, checks| {
        let efficiency = compute_mean(runs, "steady_efficiency");
        checks.check_value("mean steady_efficiency", efficiency, 0.95_f64.next_up()..);
    });
}

/// Known issue: the downlink's queue, the added delay and the timeouts sum to over 3 s.
#[test]
fn promise_3_holds_after_a_collapse_with_varying_delay() {
    assert_scenario_gates_and_mean("collapse-during-delay-episodes", "base_skip_ratio", ..0.07);
}

#[test]
fn promise_3_holds_after_a_collapse_with_an_address_change() {
    assert_scenario_gates("link-collapse-with-address-change");
}

/// Known issue: the base layer stays absent although the downlink has recovered.
#[test]
fn promise_3_holds_in_an_uplink_outage_after_a_collapse() {
    assert_scenario_gates("uplink-outage");
}

/// Known issue: the download's queue exceeds the playout delay.
#[test]
fn promise_3_holds_during_a_download_behind_a_deep_buffer() {
    assert_scenario_gates("download-behind-deep-buffer");
}

/// Known issue: a queue below the playout delay costs layers too.
#[test]
fn promise_4_holds_during_a_download_behind_a_2_s_buffer() {
    assert_scenario_gates("download-behind-2-s-buffer");
}

#[test]
fn promise_3_holds_after_a_dip_below_the_minimum_downlink() {
    assert_scenario_gates("dip-below-minimum-downlink");
}

/// Known issue: fading links with deep buffers lose the base layer for over 3 s.
#[test]
fn promise_3_holds_on_cellular_links() {
    assert_scenario_gates_and_mean("cellular-links", PROMISE_3_KEY, ..1.5);
}

/// Known issue: the scenario has no uplink to spare for a wrong estimate.
#[test]
fn promise_3_holds_with_uplinks_below_one_stripe() {
    assert_scenario_gates("uplinks-below-one-stripe");
}

/// Known issue: a viewer that is one layer below its fair layer has no margin.
#[test]
fn promise_4_holds_with_scarce_uplink() {
    assert_scenario_gates("scarce-uplinks");
}

/// Known issue: single viewers fall two layers below their fair layer without any fault.
#[test]
fn promise_4_holds_on_lossy_narrow_downlinks() {
    assert_scenario_gates("lossy-narrow-downlinks");
}

/// Known issue: a stripe's lag leaves too little time for repairs.
#[test]
fn promise_4_holds_on_distant_narrow_downlinks() {
    assert_scenario_gates("distant-narrow-downlinks");
}

#[test]
fn promise_4_holds_on_narrow_downlinks_with_the_shortest_playout_delay() {
    assert_scenario_gates("short-playout-delay");
}

/// Known issue: the trial of a layer fills the queue, which drops all layers alike.
#[test]
fn promise_4_holds_on_downlinks_near_a_layer_rate() {
    assert_scenario_gates("downlinks-near-a-layer-rate");
}

/// Known issue: WebRTC's overhead leaves no rate to catch up with.
#[test]
fn promise_3_holds_for_browsers_on_minimum_links() {
    assert_scenario_gates("browsers-on-minimum-links");
}

/// Known issue: SCTP's acknowledgements and the control traffic fill the uplink.
#[test]
fn promise_4_holds_for_data_channels_on_narrow_uplinks() {
    assert_scenario_gates("data-channels-on-narrow-uplinks");
}

#[test]
fn promise_4_holds_for_browsers_on_lossy_links() {
    assert_scenario_gates("browsers-on-lossy-links");
}

#[test]
fn promise_3_holds_if_most_viewers_are_browsers() {
    assert_gates_and_summary(
        &get_scenario_path("browsers-on-a-saturated-origin"),
        |runs, checks| {
            let passing_count =
                runs.iter().filter(|run| get_metric(run, PROMISE_3_KEY) == 0.0).count();
            checks.check_value("runs that keep promise 3", passing_count, runs.len() / 2 + 1..);
        },
    );
}
