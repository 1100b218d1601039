//! A viewer that exits, lowers its limits or is suspended.

use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;
use tollbridge_proto::{Bitrate, Phase, SkipReason, ViewerLimits};

use crate::harness::{AllLayersRun, BaseLayerRun, PLAYOUT_DELAY_S, build_audience, build_options};

const EVENT_S: f64 = 15.0;
/// The shortest gap that the run records count.
const MAX_GAP_S: f64 = 0.5;

/// Applies `start_handover` to the busiest relay, and asserts that no child of it sees a gap.
fn check_handover(
    start_handover: impl FnOnce(&mut BaseLayerRun, LinkId),
) -> (BaseLayerRun, LinkId) {
    let mut scenario = build_audience(300, 30.0);
    // A repair after a lost packet would be a gap too.
    scenario.classes.iter_mut().for_each(|class| class.loss = 0.0);
    let mut run = BaseLayerRun::new(&scenario, build_options());
    run.run_until(EVENT_S);
    let relay = run.find_busiest_relay();
    let mut children = run.list_links(PeerRole::Viewer);
    children.retain(|&link| run.find_parent(link, 0) == Some(relay));
    assert!(children.len() >= 10, "the relay has only {} children", children.len());

    start_handover(&mut run, relay);
    let interval_s = EVENT_S..EVENT_S + 4.0;
    run.play_until(interval_s.end);
    for &child in &children {
        let gap_s = run.get_log(child).find_longest_gap_s(&interval_s);
        assert!(gap_s <= MAX_GAP_S, "{child:?} has a gap of {gap_s} s");
    }
    run.assert_no_skip(&run.list_links(PeerRole::Viewer), interval_s);
    (run, relay)
}

#[test]
fn relay_that_exits_hands_its_children_over_without_a_gap() {
    check_handover(|run, relay| {
        run.simulation.apply_operation(&[relay], Operation::Leave);
        run.run_until(EVENT_S + 3.0);
        assert!(run.simulation.get_status(relay).is_none(), "the drain takes over 3 s");
    });
}

#[test]
fn relay_that_stops_relaying_hands_its_children_over_without_a_gap() {
    let limits = ViewerLimits { relay: false, max_layer_count: 1, ..ViewerLimits::default() };
    let (run, relay) = check_handover(|run, relay| run.simulation.set_limits(relay, limits));
    assert_eq!(run.get_status(relay).child_count, 0);
}

#[test]
fn lower_upload_limit_hands_only_the_excess_children_over() {
    let max_upload = Some(Bitrate::from_kbps(1_000));
    let limits = ViewerLimits { max_upload, max_layer_count: 1, ..ViewerLimits::default() };
    let (run, relay) = check_handover(|run, relay| run.simulation.set_limits(relay, limits));
    let granted_kbps = run.get_status(relay).granted_kbps;
    assert!((1..=1_000).contains(&granted_kbps), "granted_kbps is {granted_kbps}");
}

#[test]
fn viewers_that_wake_after_five_minutes_are_live_within_3_s() {
    let wake_s = EVENT_S + 300.0;
    let mut scenario = build_audience(12, wake_s + 10.0);
    scenario.layer_kbps = [300, 400, 500, 600, 700];
    let mut run = AllLayersRun::new(&scenario, build_options());
    run.run_until(EVENT_S);
    let mut paused_viewers = run.list_links(PeerRole::Viewer);
    paused_viewers.truncate(8);
    run.simulation.apply_operation(&paused_viewers, Operation::Pause { duration_s: 300.0 });

    run.run_until(wake_s + 3.0);
    for &link in &paused_viewers {
        assert_eq!(run.get_status(link).phase, Phase::Live, "{link:?}");
        let log = run.get_log(link);
        let pause_s = EVENT_S..wake_s - PLAYOUT_DELAY_S - 1.0;
        assert!(log.iter_lines(&pause_s).all(|line| line.outcome == Err(SkipReason::Suspended)));
    }
    // A keyframe is published at `wake_s - 1`, and is due 2 s after the wake.
    run.play_until(wake_s + 5.0);
    run.assert_no_skip(&paused_viewers, wake_s - 1.0..wake_s + 5.0);
}
