//! Failures of the publisher and of origins, changes of the layout, and the end of a broadcast.

use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;
use tollbridge_proto::{Duration, Phase, SkipReason};
use tollbridge_sim::Options;

use crate::harness::{
    AllLayersRun, BaseLayerRun, Line, PLAYOUT_DELAY_S, build_audience, build_join, build_options,
    load_audience,
};

const EVENT_S: f64 = 15.0;

#[test]
fn publisher_outage_is_a_run_of_explicit_skips_that_leaves_the_trees_intact() {
    let restart_s = EVENT_S + 10.0;
    let mut run = AllLayersRun::new(&build_audience(100, 40.0), build_options());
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
    assert!(peak_session_count <= 4 * viewers.len() as u64, "{peak_session_count} origin sessions");
    let added_bid_count = count_bids(&run) - bid_count;
    assert!(added_bid_count <= subscription_count / 4, "{added_bid_count} bids");
    let moves = base_parents.iter().zip(list_base_parents(&run)).filter(|(old, new)| *old != new);
    let move_count = moves.count();
    assert!(move_count <= viewers.len() / 10, "{move_count} viewers changed their base parent");

    run.play_until(restart_s + 6.0);
    for &link in &viewers {
        let log = run.get_log(link);
        let outcomes: Vec<_> = log.iter_lines(&(EVENT_S..restart_s)).map(|l| l.outcome).collect();
        assert_eq!(outcomes, [Err(SkipReason::NoFeed); 50], "{link:?}");
    }
    run.assert_no_skip(&viewers, 10.0..EVENT_S - 0.2);
    run.assert_no_skip(&viewers, restart_s + 1.0..restart_s + 6.0);
}

#[test]
fn origin_that_alone_loses_its_feed_costs_no_skip() {
    let mut scenario = build_audience(150, 40.0);
    scenario.origins.count = 3;
    let mut run = BaseLayerRun::new(&scenario, build_options());
    run.run_until(EVENT_S);
    let origins = run.list_links(PeerRole::Origin).into_iter();
    let origin = origins.max_by_key(|&link| run.get_status(link).child_count).unwrap();
    run.set_feed_blocked(origin, true);
    run.run_until(EVENT_S + 10.0);
    assert_eq!(run.get_status(origin).phase, Phase::Stalled);
    assert_eq!(run.get_status(origin).child_count, 0);

    run.set_feed_blocked(origin, false);
    run.play_until(EVENT_S + 15.0);
    assert_eq!(run.get_status(origin).phase, Phase::Live);
    run.assert_no_skip(&run.list_links(PeerRole::Viewer), EVENT_S - 3.0..EVENT_S + 15.0);
}

#[test]
fn loss_of_nine_origins_keeps_the_base_layer() {
    let mut run = AllLayersRun::new(&build_audience(150, 40.0), build_options());
    run.run_until(EVENT_S);
    run.simulation.apply_operation(&run.list_links(PeerRole::Origin)[1..], Operation::Crash);
    run.play_until(EVENT_S + 12.0);
    let viewers = run.list_links(PeerRole::Viewer);
    for &link in &viewers {
        let gap_s = run.get_log(link).find_longest_gap_s(&(EVENT_S - 1.0..EVENT_S + 12.0));
        assert!(gap_s <= 3.0, "{link:?} has a gap of {gap_s} s");
    }
    run.assert_no_skip(&viewers, EVENT_S + 3.0..EVENT_S + 12.0);
}

#[test]
fn broadcast_ends_at_playing_and_paused_viewers_and_later_ones_wait_for_the_next() {
    let mut scenario = build_audience(100, 40.0);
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
    let present = run.list_links(PeerRole::Viewer);
    run.run_until(EVENT_S);
    run.simulation.end_broadcast();

    run.play_until(EVENT_S);
    assert!(playing.iter().all(|&link| run.get_log(link).has_ended));
    run.assert_no_skip(playing, 10.0..EVENT_S + 0.1);
    run.run_until(EVENT_S + 14.0);
    let mut waiting = run.list_links(PeerRole::Viewer);
    waiting.retain(|link| !run.get_log(*link).has_ended);
    assert!(waiting.len() >= 20, "{} viewers wait", waiting.len());
    assert!(waiting.iter().all(|&link| run.get_status(link).phase == Phase::Waiting));
    for link in present {
        let log = run.get_log(link);
        assert!(log.has_ended, "{link:?}");
        // A viewer that wakes reports the time of its pause before an origin can tell it the end.
        let is_pause = |line: &Line| {
            paused.contains(&link)
                && line.outcome.is_err()
                && line.get_publication_s() + PLAYOUT_DELAY_S < wake_s + 1.0
        };
        assert!(log.iter_lines(&(EVENT_S + 0.1..f64::MAX)).all(is_pause), "{link:?}");
    }
    assert_eq!(run.get_status(LinkId(0)).phase, Phase::Ended);

    run.simulation.start_publisher_with_clock(Duration::ZERO);
    run.play_until(EVENT_S + 21.0);
    run.assert_no_skip(&waiting, EVENT_S + 17.0..EVENT_S + 21.0);
}

#[test]
fn layout_change_causes_no_skip() {
    let text = include_str!("../../../../scenarios/rate-mismatch.toml");
    let scenario = load_audience(text, 40, 80.0);
    let mut run =
        AllLayersRun::new(&scenario, Options { adapt_layer_rates: true, ..build_options() });
    run.play_until(75.0);
    let viewers = run.list_links(PeerRole::Viewer);
    for &link in &viewers {
        assert_ne!(run.get_status(link).layer_kbps, scenario.layer_kbps, "{link:?}");
    }
    run.assert_no_skip(&viewers, 55.0..75.0);
}
