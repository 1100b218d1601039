//! A viewer that exits, lowers its limits or is suspended.
//!
//! While only one origin runs, the relay joins with viewers that do not relay yet, and that prefer it
//! to the origin's price. Then the other nine origins start, and everyone else joins.

use std::collections::BTreeMap;

use tollbridge_gate::{Checks, SEEDS, check_seeds};
use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;
use tollbridge_proto::{Bitrate, Instant, Phase, SkipReason, ViewerLimits};

use crate::harness::{
    AllLayersRun, BaseLayerRun, PLAYOUT_DELAY_S, build_audience, build_join, build_options,
    check_links,
};
use crate::logged_peer::BlockedSources;

const VIEWER_COUNT: u32 = 150;
const MIN_CHILD_COUNT: usize = 10;
/// The relay and 24 others.
const EARLY_FRACTION: f64 = 1.0 / 6.0;
/// The early viewers that never relay, and so gain too little from a move to leave the relay.
const LEAF_COUNT: usize = 16;
const EARLY_JOIN_S: f64 = 0.5;
const ORIGIN_START_S: f64 = 15.0;
const LATE_JOIN_S: f64 = ORIGIN_START_S + 3.0;
const HANDOVER_S: f64 = LATE_JOIN_S + 15.0;
const OBSERVED_S: f64 = 4.0;
/// The shortest gap that the run records count.
const MAX_GAP_S: f64 = 0.5;
const MAX_DRAIN_S: f64 = 3.0;
/// One sample per 5 ms of the drain, which is less than the round trip of a bid.
const SAMPLE_COUNT: u32 = 600;
/// Half of the time for which a relay continues to serve its children.
const ISOLATION_S: f64 = 1.0;
const LOWER_UPLOAD_KBPS: u64 = 1_000;

/// What the user of the relay does.
#[derive(Clone, Copy)]
enum Trigger {
    Exit,
    StopRelaying,
    LowerUploadLimit,
}

/// Runs until [`HANDOVER_S`], applies `trigger`, and returns the run, the relay and its children.
/// `core_delay_ms` replaces the scenario's.
fn start_handover(
    seed: u64,
    checks: &mut Checks,
    trigger: Trigger,
    core_delay_ms: Option<[f64; 2]>,
) -> (BaseLayerRun, LinkId, Vec<LinkId>) {
    let mut scenario = build_audience(seed, VIEWER_COUNT, HANDOVER_S + 10.0);
    scenario.core_delay_ms = core_delay_ms.map_or(scenario.core_delay_ms, Into::into);
    // A repair after a lost packet would be a gap too.
    scenario.classes.iter_mut().for_each(|class| class.loss = 0.0);
    scenario.events = vec![
        build_join(EARLY_JOIN_S, EARLY_FRACTION, 0.0),
        build_join(LATE_JOIN_S, 1.0 - EARLY_FRACTION, 5.0),
    ];
    let mut run = BaseLayerRun::new(&scenario, build_options());
    run.run_until(0.001);
    let restart = Operation::Restart { duration_s: ORIGIN_START_S };
    run.simulation.apply_operation(&run.list_links(PeerRole::Origin)[1..], restart);

    run.run_until(EARLY_JOIN_S + 0.001);
    let mut early_viewers = run.list_links(PeerRole::Viewer);
    let last_early_viewer = *early_viewers.iter().max().unwrap();
    early_viewers.sort_by_key(|&link| run.simulation.get_state(link).unwrap().uplink);
    let relay = early_viewers.pop().unwrap();
    run.set_links(&[relay], scenario.duration_s, Some(20_000.0), None);
    // Below a later viewer, the relay would have a lag for which its children leave it.
    run.block_sources(relay, BlockedSources::ViewersAfter(last_early_viewer));
    run.set_relaying(&early_viewers, false);
    run.run_until(ORIGIN_START_S);
    run.set_relaying(&early_viewers[LEAF_COUNT..], true);
    run.run_until(HANDOVER_S);

    let children = apply_trigger(&mut run, checks, relay, trigger);
    (run, relay, children)
}

/// Applies `trigger` to `relay`, and returns its children.
fn apply_trigger(
    run: &mut BaseLayerRun,
    checks: &mut Checks,
    relay: LinkId,
    trigger: Trigger,
) -> Vec<LinkId> {
    let mut children = run.list_links(PeerRole::Viewer);
    children.retain(|&link| run.find_parent(link, 0) == Some(relay));
    checks.check_value("precondition: children", children.len(), MIN_CHILD_COUNT..);
    match trigger {
        Trigger::Exit => run.simulation.apply_operation(&[relay], Operation::Leave),
        Trigger::StopRelaying => run.set_relaying(&[relay], false),
        Trigger::LowerUploadLimit => {
            let max_upload = Some(Bitrate::from_kbps(LOWER_UPLOAD_KBPS));
            let limits = ViewerLimits { max_upload, max_layer_count: 1, ..ViewerLimits::default() };
            run.simulation.set_limits(relay, limits);
        }
    }
    children
}

/// Requires that each child keeps the relay until it has another parent, that no child has a gap
/// above [`MAX_GAP_S`], and that no viewer skips.
fn check_handover(seeds: &[u64], trigger: Trigger, core_delay_ms: Option<[f64; 2]>) {
    check_seeds(seeds, |seed, checks| {
        let (mut run, relay, children) = start_handover(seed, checks, trigger, core_delay_ms);
        check_drain(&mut run, checks, relay, &children, trigger);
    });
}

/// The same for the busiest relay of an unconstrained overlay, whose children relay too.
fn check_busiest_relay(trigger: Trigger) {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_audience(seed, 300, 30.0);
        scenario.classes.iter_mut().for_each(|class| class.loss = 0.0);
        let mut run = BaseLayerRun::new(&scenario, build_options());
        run.run_until(15.0);
        let viewers = run.list_links(PeerRole::Viewer).into_iter();
        let relay = viewers.max_by_key(|&link| run.get_status(link).child_count).unwrap();
        let children = apply_trigger(&mut run, checks, relay, trigger);
        check_drain(&mut run, checks, relay, &children, trigger);
    });
}

/// Checks the [`OBSERVED_S`] after `trigger`, which has just been applied to `relay`.
fn check_drain(
    run: &mut BaseLayerRun,
    checks: &mut Checks,
    relay: LinkId,
    children: &[LinkId],
    trigger: Trigger,
) {
    let handover_s = (run.simulation.get_time() - Instant::ZERO).as_secs_f64();
    // For each child, the first state in which the relay is not its parent.
    let mut next_parents = BTreeMap::from_iter(children.iter().map(|&link| (link, Some(relay))));
    for index in 1..=SAMPLE_COUNT {
        run.run_until(handover_s + MAX_DRAIN_S * f64::from(index) / f64::from(SAMPLE_COUNT));
        for (&link, parent) in next_parents.iter_mut().filter(|(_, p)| **p == Some(relay)) {
            *parent = run.find_parent(link, 0);
        }
    }
    check_links(checks, "keeps the relay until its next grant", children, |link| {
        next_parents[&link].is_some()
    });
    if let Trigger::Exit = trigger {
        assert!(run.simulation.get_status(relay).is_none(), "the drain takes over 3 s");
    }

    let interval_s = handover_s..handover_s + OBSERVED_S;
    run.play_until(interval_s.end);
    run.check_gaps(checks, children, interval_s.clone(), MAX_GAP_S);
    run.check_no_skip(checks, &run.list_links(PeerRole::Viewer), interval_s);
    match trigger {
        Trigger::Exit => {}
        Trigger::StopRelaying => {
            checks.check_value("remaining children", run.get_status(relay).child_count, ..=0);
        }
        Trigger::LowerUploadLimit => {
            let granted_kbps = run.get_status(relay).granted_kbps;
            checks.check_value("granted_kbps", granted_kbps, 1..=LOWER_UPLOAD_KBPS);
        }
    }
}

/// Lets the children receive only from the relay, and requires that their base layer continues.
fn check_isolated_children(trigger: Trigger) {
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, relay, children) = start_handover(seed, checks, trigger, None);
        children.iter().for_each(|&link| run.block_sources(link, BlockedSources::AllExcept(relay)));
        run.run_until(HANDOVER_S + ISOLATION_S);
        let ages_s = children.iter().map(|&link| {
            let age_ms = run.get_status(link).base_age_ms.unwrap();
            (format!("link {}", link.0), age_ms as f64 / 1e3)
        });
        checks.check_each("time since the last base segment in s", ages_s, ..=MAX_GAP_S);
    });
}

#[test]
fn relay_that_exits_hands_its_children_over_without_a_gap() {
    check_handover(&SEEDS, Trigger::Exit, None);
}

#[test]
fn relay_that_exits_serves_its_children_while_no_other_supplier_answers() {
    check_isolated_children(Trigger::Exit);
}

#[test]
fn relay_that_stops_relaying_hands_its_children_over_without_a_gap() {
    check_handover(&SEEDS, Trigger::StopRelaying, None);
}

#[test]
fn relay_that_stops_relaying_serves_its_children_while_no_other_supplier_answers() {
    check_isolated_children(Trigger::StopRelaying);
}

#[test]
fn lower_upload_limit_hands_only_the_excess_children_over() {
    check_handover(&SEEDS, Trigger::LowerUploadLimit, None);
}

#[test]
fn busiest_relay_exits_without_a_gap() {
    check_busiest_relay(Trigger::Exit);
}

#[test]
fn busiest_relay_stops_relaying_without_a_gap() {
    check_busiest_relay(Trigger::StopRelaying);
}

#[test]
fn busiest_relay_lowers_its_upload_limit_without_a_gap() {
    check_busiest_relay(Trigger::LowerUploadLimit);
}

/// Known issue: the new parent's hop adds lag.
#[test]
fn lower_upload_limit_leaves_no_gap_on_long_paths() {
    check_handover(&Vec::from_iter(1..=16), Trigger::LowerUploadLimit, Some([2.0, 150.0]));
}

#[test]
fn viewers_that_wake_after_five_minutes_are_live_within_3_s() {
    check_seeds(&SEEDS, |seed, checks| {
        let (pause_s, duration_s) = (15.0, 300.0);
        let wake_s = pause_s + duration_s;
        let mut scenario = build_audience(seed, 12, wake_s + 10.0);
        scenario.layer_kbps = [300, 400, 500, 600, 700];
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.run_until(pause_s);
        let mut paused_viewers = run.list_links(PeerRole::Viewer);
        paused_viewers.truncate(8);
        run.simulation.apply_operation(&paused_viewers, Operation::Pause { duration_s });

        run.run_until(wake_s + 3.0);
        check_links(checks, "phase is Live", &paused_viewers, |link| {
            run.get_status(link).phase == Phase::Live
        });
        check_links(checks, "the pause is Suspended skips", &paused_viewers, |link| {
            let interval_s = pause_s..wake_s - PLAYOUT_DELAY_S - 1.0;
            let log = run.get_log(link);
            log.iter_lines(&interval_s).all(|line| line.outcome == Err(SkipReason::Suspended))
        });
        checks.require_latest_check();
        // A keyframe is published at `wake_s - 1`, and is due 2 s after the wake.
        run.play_until(wake_s + 5.0);
        run.check_no_skip(checks, &paused_viewers, wake_s - 1.0..wake_s + 5.0);
    });
}
