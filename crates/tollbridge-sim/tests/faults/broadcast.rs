//! Failures of the publisher and of origins, changes of the layout, and the end of a broadcast.

use tollbridge_gate::{Checks, SEEDS, check_seeds};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::{NatShares, Operation};
use tollbridge_netem::{LinkId, Scenario};
use tollbridge_proto::{Duration, Phase, SkipReason};
use tollbridge_sim::Options;

use crate::harness::{
    AllLayersRun, BaseLayerRun, PLAYOUT_DELAY_S, PROMISED_GAP_S, build_audience, build_join,
    build_options, check_links, load_audience,
};
use crate::logged_peer::{BlockedSources, Line};

const EVENT_S: f64 = 15.0;

#[test]
fn publisher_outage_is_a_run_of_explicit_skips_that_leaves_the_trees_intact() {
    check_seeds(&SEEDS, check_publisher_outage);
}

fn check_publisher_outage(seed: u64, checks: &mut Checks) {
    let restart_s = EVENT_S + 10.0;
    let mut run = AllLayersRun::new(&build_audience(seed, 100, 40.0), build_options());
    run.run_until(EVENT_S);
    let (viewers, origins) = (run.list_links(PeerRole::Viewer), run.list_links(PeerRole::Origin));
    let list_base_parents = |run: &AllLayersRun| -> Vec<_> {
        viewers.iter().map(|&link| run.find_parent(link, 0)).collect()
    };
    let base_parents = list_base_parents(&run);
    let count_bids = |run: &AllLayersRun| run.sum_statuses(&viewers, |s| s.counters.bid_count);
    let bid_count = count_bids(&run);
    let subscription_count = run.sum_statuses(&viewers, |s| s.stripes.len() as u64);

    run.simulation.crash_publisher();
    let mut peak_session_count = 0;
    for step in 1..=50 {
        run.run_until(EVENT_S + f64::from(step) * 0.2);
        let session_count = run.sum_statuses(&origins, |status| status.neighbour_count as u64);
        peak_session_count = peak_session_count.max(session_count);
    }
    run.simulation.start_publisher_with_clock(Duration::from_secs(365 * 86_400));
    run.run_until(restart_s + 2.0);

    // In a stampede, each viewer would dial all ten origins and bid for each of its stripes.
    checks.check_value("origin sessions", peak_session_count, ..=4 * viewers.len() as u64);
    let bid_share = (count_bids(&run) - bid_count) as f64 / subscription_count as f64;
    checks.check_value("bids per subscription", bid_share, ..=0.25);
    let moves = base_parents.iter().zip(list_base_parents(&run)).filter(|(old, new)| *old != new);
    checks.check_value("viewers with a new base parent", moves.count(), ..=10);

    run.play_until(restart_s + 6.0);
    check_links(checks, "the outage is 50 NoFeed skips", &viewers, |link| {
        let log = run.get_log(link);
        let expected = [Err(SkipReason::NoFeed); 50];
        log.iter_lines(&(EVENT_S..restart_s)).map(|line| line.outcome).eq(expected)
    });
    checks.require_latest_check();
    run.check_no_skip(checks, &viewers, 10.0..EVENT_S - 0.2);
    run.check_no_skip(checks, &viewers, restart_s + 1.0..restart_s + 6.0);
}

#[test]
fn origin_that_alone_loses_its_feed_costs_no_skip() {
    check_seeds(&SEEDS, |seed, checks| check_feed_loss(build_audience(seed, 150, 40.0), checks, 1));
}

/// No viewer is open, so those behind symmetric NATs can be children of origins only.
#[test]
fn origin_with_many_children_that_alone_loses_its_feed_costs_no_skip() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_audience(seed, 150, 40.0);
        let nat = NatShares { open: 0.0, cone: 0.75, symmetric: 0.25 };
        scenario.classes.iter_mut().for_each(|class| class.nat = nat);
        check_feed_loss(scenario, checks, 8);
    });
}

/// Cuts the one of three origins that has the most children off from the publisher.
fn check_feed_loss(mut scenario: Scenario, checks: &mut Checks, min_child_count: usize) {
    scenario.origins.count = 3;
    let mut run = BaseLayerRun::new(&scenario, build_options());
    run.run_until(EVENT_S);
    let origins = run.list_links(PeerRole::Origin).into_iter();
    let origin = origins.max_by_key(|&link| run.get_status(link).child_count).unwrap();
    let child_count = run.get_status(origin).child_count;
    checks.check_value("precondition: children", child_count, min_child_count..);
    run.block_sources(origin, BlockedSources::Only(LinkId::PUBLISHER));
    run.run_until(EVENT_S + 10.0);
    assert_eq!(run.get_status(origin).phase, Phase::Stalled);
    checks.check_value("children without a feed", run.get_status(origin).child_count, ..=0);

    run.block_sources(origin, BlockedSources::None);
    run.play_until(EVENT_S + 15.0);
    assert_eq!(run.get_status(origin).phase, Phase::Live);
    run.check_no_skip(checks, &run.list_links(PeerRole::Viewer), EVENT_S - 3.0..EVENT_S + 15.0);
}

#[test]
fn loss_of_nine_origins_keeps_the_base_layer() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = AllLayersRun::new(&build_audience(seed, 150, 40.0), build_options());
        run.run_until(EVENT_S);
        run.simulation.apply_operation(&run.list_links(PeerRole::Origin)[1..], Operation::Crash);
        run.play_until(EVENT_S + 12.0);
        let viewers = run.list_links(PeerRole::Viewer);
        run.check_gaps(checks, &viewers, EVENT_S - 1.0..EVENT_S + 12.0, PROMISED_GAP_S);
        run.check_no_skip(checks, &viewers, EVENT_S + 3.0..EVENT_S + 12.0);
    });
}

#[test]
fn broadcast_ends_at_playing_and_paused_viewers_and_later_ones_wait_for_the_next() {
    check_seeds(&SEEDS, check_broadcast_end);
}

fn check_broadcast_end(seed: u64, checks: &mut Checks) {
    let mut scenario = build_audience(seed, 100, 40.0);
    scenario.events = vec![
        build_join(0.0, 0.7, 5.0),
        build_join(EVENT_S - 1.0, 0.2, 5.0),
        build_join(EVENT_S + 10.0, 0.1, 1.0),
    ];
    let mut run = BaseLayerRun::new(&scenario, build_options());
    run.run_until(EVENT_S - 1.0);
    let early_viewers = run.list_links(PeerRole::Viewer);
    let (paused, playing) = early_viewers.split_at(5);
    let duration_s = 8.0;
    let wake_s = EVENT_S - 1.0 + duration_s;
    run.simulation.apply_operation(paused, Operation::Pause { duration_s });
    // These viewers have time to learn the clock before the end.
    run.run_until(EVENT_S - 0.5);
    let present = [paused, &run.list_links(PeerRole::Viewer)].concat();
    run.run_until(EVENT_S);
    run.simulation.end_broadcast();

    run.play_until(EVENT_S);
    check_links(checks, "ends on time", playing, |link| run.get_log(link).has_ended);
    run.check_no_skip(checks, playing, 10.0..EVENT_S + 0.1);
    run.run_until(EVENT_S + 14.0);
    let mut waiting = run.list_links(PeerRole::Viewer);
    waiting.retain(|link| !run.get_log(*link).has_ended);
    checks.check_value("waiting viewers", waiting.len(), 20..);
    check_links(checks, "phase is Waiting", &waiting, |link| {
        run.get_status(link).phase == Phase::Waiting
    });
    check_links(checks, "has ended", &present, |link| run.get_log(link).has_ended);
    check_links(checks, "reports no chunk after the end", &present, |link| {
        // A viewer that wakes reports the time of its pause before an origin can tell it the end.
        let is_pause = |line: &Line| {
            paused.contains(&link)
                && line.outcome.is_err()
                && line.get_publication_s() + PLAYOUT_DELAY_S < wake_s + 1.0
        };
        run.get_log(link).iter_lines(&(EVENT_S + 0.1..f64::MAX)).all(is_pause)
    });
    checks.require_latest_check();
    assert_eq!(run.get_status(LinkId(0)).phase, Phase::Ended);

    run.simulation.start_publisher_with_clock(Duration::ZERO);
    run.play_until(EVENT_S + 21.0);
    run.check_no_skip(checks, &waiting, EVENT_S + 17.0..EVENT_S + 21.0);
}

#[test]
fn layout_change_causes_no_skip() {
    // The last seed is the scenario's own.
    check_seeds(&[1, 2, 3, 4, 5, 6, 7, 15], |seed, checks| {
        let text = include_str!("../../../../scenarios/rate-mismatch.toml");
        let scenario = load_audience(text, seed, 40, 80.0);
        let mut run =
            AllLayersRun::new(&scenario, Options { adapt_layer_rates: true, ..build_options() });
        run.play_until(75.0);
        let viewers = run.list_links(PeerRole::Viewer);
        check_links(checks, "has a new layout", &viewers, |link| {
            run.get_status(link).layer_kbps != scenario.layer_kbps
        });
        run.check_no_skip(checks, &viewers, 55.0..75.0);
    });
}
