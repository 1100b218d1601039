//! Viewers whose own link collapses.

use std::collections::BTreeSet;

use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;

use crate::harness::{AllLayersRun, build_audience, build_options};

const EVENT_S: f64 = 15.0;
const COLLAPSE_DURATION_S: f64 = 9.0;
const RELAY_COUNT: usize = 20;
/// One in this many viewers has both a collapsed link and a crashed base parent.
const DOUBLE_FAULT_STRIDE: usize = 4;
/// Promise 3 allows a gap of 3 s, and 3 s of skips in any 10 s.
const MAX_GAP_S: f64 = 3.0;
const MAX_SKIP_COUNT: usize = 15;

/// Pins the links of the busiest relays within a second, and asserts promise 3 for every viewer.
fn check_collapse(uplink_kbps: Option<f64>, downlink_kbps: Option<f64>) {
    let mut run = AllLayersRun::new(&build_audience(200, 30.0), build_options());
    run.run_until(EVENT_S);
    let mut viewers = run.list_links(PeerRole::Viewer);
    viewers.sort_by_cached_key(|&link| std::cmp::Reverse(run.get_status(link).child_count));
    let operation =
        Operation::SetLink { duration_s: COLLAPSE_DURATION_S, uplink_kbps, downlink_kbps };
    // The last relays to collapse have just received the bids of the first ones' children.
    for (index, &relay) in (0..).zip(&viewers[..RELAY_COUNT]) {
        run.run_until(EVENT_S + 0.05 * f64::from(index));
        run.simulation.apply_operation(&[relay], operation);
    }
    assert_base_recovery(&mut run, &viewers);
}

/// Pins the links of some viewers as their base parents crash, and asserts promise 3 for them.
fn check_double_fault(seed: u64, uplink_kbps: Option<f64>, downlink_kbps: Option<f64>) {
    let mut scenario = build_audience(200, 30.0);
    scenario.seed = seed;
    let mut run = AllLayersRun::new(&scenario, build_options());
    run.run_until(EVENT_S);
    let viewers = run.list_links(PeerRole::Viewer);
    let (mut children, parents): (Vec<_>, BTreeSet<_>) = (viewers.iter())
        .filter_map(|&link| Some((link, run.find_parent(link, 0)?)))
        .filter(|(_, parent)| viewers.contains(parent))
        .step_by(DOUBLE_FAULT_STRIDE)
        .unzip();
    children.retain(|link| !parents.contains(link));
    assert!(!children.is_empty(), "no viewer has a relay as its base parent with seed {seed}");
    let operation =
        Operation::SetLink { duration_s: COLLAPSE_DURATION_S, uplink_kbps, downlink_kbps };
    run.simulation.apply_operation(&children, operation);
    run.simulation.apply_operation(&Vec::from_iter(parents), Operation::Crash);
    assert_base_recovery(&mut run, &children);
}

/// Runs until the collapse has been played, and asserts promise 3 for each of `viewers`.
fn assert_base_recovery(run: &mut AllLayersRun, viewers: &[LinkId]) {
    let interval_s = EVENT_S - 1.0..EVENT_S + COLLAPSE_DURATION_S;
    run.play_until(interval_s.end);
    for &link in viewers {
        let log = run.get_log(link);
        let gap_s = log.find_longest_gap_s(&interval_s);
        let skip_count = log.count_unplayed_chunks(&interval_s);
        assert!(gap_s <= MAX_GAP_S, "{link:?} has a gap of {gap_s} s");
        assert!(skip_count <= MAX_SKIP_COUNT, "{link:?} skips {skip_count} chunks");
    }
}

#[test]
fn base_layer_returns_within_3_s_when_the_downlinks_of_large_relays_collapse() {
    check_collapse(None, Some(400.0));
}

#[test]
fn base_layer_returns_within_3_s_when_the_uplinks_of_large_relays_collapse() {
    check_collapse(Some(100.0), None);
}

#[test]
fn base_layer_returns_within_3_s_when_the_parent_crashes_as_the_uplink_collapses() {
    for seed in 1..=2 {
        check_double_fault(seed, Some(50.0), None);
    }
}

#[test]
fn base_layer_returns_within_3_s_when_the_parent_crashes_as_the_downlink_collapses() {
    for seed in 1..=2 {
        check_double_fault(seed, None, Some(400.0));
    }
}
