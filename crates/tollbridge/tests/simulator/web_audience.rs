//! What browsers need from the core. Each scenario makes one kind of failure frequent.

use crate::gates::{assert_gates, assert_gates_and_summary, compute_mean};

#[test]
fn browsers_that_an_origin_leaves_to_the_relays_have_a_first_picture_in_time() {
    assert_gates_and_summary("scenarios/rushes/browser-joins.toml", |runs, checks| {
        let delay_s = compute_mean(runs, "first_picture_p95_s");
        checks.check_value("mean first_picture_p95_s", delay_s, ..3.6);
    });
}

/// Known issue: about one in 100 of these viewers takes its queue for another flow's.
#[test]
fn data_channels_keep_the_base_layer_when_their_downlinks_collapse() {
    assert_gates("scenarios/known-issues/data-channel-collapses.toml");
}

/// Known issue: after a run of losses, the windows of several parents are too small at once.
#[test]
fn data_channels_on_lossy_links_request_no_more_than_the_windows_pass() {
    let path = "scenarios/known-issues/data-channels-on-lossy-links.toml";
    assert_gates_and_summary(path, |runs, checks| {
        let efficiency = compute_mean(runs, "quality_efficiency");
        checks.check_value("mean quality_efficiency", efficiency, 0.93..);
    });
}
