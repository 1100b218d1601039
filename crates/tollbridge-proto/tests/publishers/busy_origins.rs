//! Origins whose event loop is the limit: the viewers that they refuse, and those that they throttle.

use std::ops::Range;

use tollbridge_proto::{Duration, LAYER_COUNT, Phase, SkipReason, ViewerLimits};

use crate::network::{Network, ORIGINS, PRIMARY, VIEWERS};
use crate::{DAY_S, assert_playback, assert_recovery, start_broadcast};

const NEWCOMER: usize = VIEWERS.start;

fn set_overloaded(network: &mut Network, is_overloaded: bool) {
    ORIGINS.for_each(|origin| network.get_node(origin).peer.set_overloaded(is_overloaded));
}

/// Runs for `duration_s`, in which the event loops of `origins` work for the shares `loads` of the
/// time: in all, and on sending.
fn run_with_load(network: &mut Network, origins: Range<usize>, duration_s: u32, loads: [f64; 2]) {
    let step = Duration::from_millis(100);
    for _ in 0..duration_s * 10 {
        let [busy_time, send_time] = loads.map(|load| step.scale_by(load));
        origins
            .clone()
            .for_each(|i| network.get_node(i).peer.record_busy_time(busy_time, send_time));
        network.run_for(step.as_secs_f64());
    }
}

fn count_origin_datagrams(network: &Network, viewer: usize) -> u64 {
    ORIGINS.filter_map(|origin| network.datagram_counts.get(&(viewer, origin))).sum()
}

/// Returns a broadcast whose origins have refused [`NEWCOMER`] for 12 s, since its start.
fn start_refused_newcomer() -> Network {
    let mut network = start_broadcast();
    set_overloaded(&mut network, true);
    network.start_viewer(NEWCOMER);
    network.run_for(12.0);
    network
}

#[test]
fn refused_viewer_reports_skips_under_the_signed_numbers_and_then_plays() {
    let mut network = start_refused_newcomer();
    assert_eq!(network.get_phase(NEWCOMER), Phase::NoCapacity);
    assert_eq!(network.get_status(NEWCOMER).stream_time_ms, None);
    let [skips, others] = [NEWCOMER, NEWCOMER + 1].map(|viewer| &network.nodes[&viewer].lines);
    assert!(skips.len() >= 33, "{skips:?}");
    for skip in skips {
        assert_eq!(skip.skip_reason, Some(SkipReason::NoCapacity));
        let played = others.iter().find(|line| line.chunk == skip.chunk).expect("the chunk exists");
        assert!((skip.time_s - played.time_s).abs() < 0.15, "{skip:?} and {played:?}");
    }
    set_overloaded(&mut network, false);
    assert_recovery(&mut network, PRIMARY);
    let lines = &network.nodes[&NEWCOMER].lines;
    assert!(lines.iter().all(|line| line.signed_chunk.is_none_or(|signed| signed == line.chunk)));
}

#[test]
fn viewer_that_is_refused_before_the_broadcast_reports_no_skip() {
    let mut network = Network::default();
    network.start_origins();
    network.start_publisher(PRIMARY, DAY_S);
    network.get_node(PRIMARY).source.has_chunk = false;
    set_overloaded(&mut network, true);
    network.start_viewer(NEWCOMER);
    network.run_for(12.0);
    assert_eq!(network.get_phase(NEWCOMER), Phase::NoCapacity);
    assert!(network.nodes[&NEWCOMER].lines.is_empty());
}

#[test]
fn refused_viewer_keeps_consecutive_numbers_if_another_timeline_admits_it() {
    for stream_time_s in [0, 2 * DAY_S] {
        let mut network = start_refused_newcomer();
        network.nodes.retain(|&index, _| index == NEWCOMER);
        network.start_origins();
        set_overloaded(&mut network, true);
        network.start_publisher(PRIMARY, stream_time_s);
        network.run_for(5.0);
        set_overloaded(&mut network, false);
        network.run_for(8.0);
        let lines = &network.nodes[&NEWCOMER].lines;
        assert!(lines.len() <= 102, "{} lines in 20 s", lines.len());
        assert!(lines.last().is_some_and(|line| line.played.is_some()), "{stream_time_s} s");
    }
}

#[test]
fn busy_origins_throttle_waiting_viewers_which_keep_their_sessions_and_recover() {
    let mut network = Network::default();
    network.start_origins();
    network.start_viewers();
    let mut count_datagrams = |duration_s, load| {
        run_with_load(&mut network, ORIGINS, 30, [load, 0.0]);
        network.datagram_counts.clear();
        for _ in 0..duration_s {
            run_with_load(&mut network, ORIGINS, 1, [load, 0.0]);
            assert!(VIEWERS.into_iter().all(|viewer| network.get_phase(viewer) == Phase::Waiting));
        }
        VIEWERS.map(|viewer| count_origin_datagrams(&network, viewer)).collect::<Vec<_>>()
    };
    let counts = [0.7, 1.0, 0.3].map(|load| count_datagrams(60, load));
    let [idle, busy, _] = counts.each_ref().map(|own| own.iter().sum::<u64>());
    assert!(busy * 10 < idle * 9, "datagrams of each viewer in 60 s: {counts:?}");
    // A child of an origin also renews its subscriptions there.
    let [idle, busy, recovered] = counts.map(|own| own.into_iter().min().unwrap());
    // Pings are 2 s apart. Under a throttle they are 4 s apart, and carry fewer of the reports.
    let is_expected = idle <= 40 && busy * 5 < idle * 4 && recovered * 5 > idle * 4;
    assert!(is_expected, "{idle}, {busy} and {recovered} datagrams in 60 s");
}

#[test]
fn throttled_viewers_play_every_layer_and_survive_the_loss_of_their_origin() {
    let mut network = start_broadcast();
    run_with_load(&mut network, ORIGINS, 20, [1.0, 0.1]);
    assert_eq!(network.get_status(ORIGINS.start).throttle_factor, Some(64.0));
    network.nodes.remove(&ORIGINS.start);
    run_with_load(&mut network, ORIGINS.start + 1..ORIGINS.end, 10, [1.0, 0.1]);
    assert_playback(&mut network, PRIMARY);
    for viewer in VIEWERS {
        let skip_count = network.nodes[&viewer].lines.iter().filter(|l| l.played.is_none()).count();
        assert!(skip_count <= 15, "viewer {viewer} has skipped {skip_count} chunks");
    }
}

#[test]
fn throttled_relay_that_opens_its_stripes_sends_its_origins_only_pings() {
    let mut network = start_broadcast();
    run_with_load(&mut network, ORIGINS, 12, [1.0, 0.1]);
    network.datagram_counts.clear();
    run_with_load(&mut network, ORIGINS, 4, [1.0, 0.1]);
    // It is no child of an origin. The others keep their layers, so it need not become one.
    let viewer = VIEWERS.min_by_key(|&viewer| count_origin_datagrams(&network, viewer)).unwrap();
    let mut run_with_limit = |max_layer_count| {
        let (now, limits) =
            (network.now, ViewerLimits { max_layer_count, ..ViewerLimits::default() });
        network.get_node(viewer).peer.set_limits(now, limits);
        network.datagram_counts.clear();
        run_with_load(&mut network, ORIGINS, 12, [1.0, 0.1]);
        assert_eq!(network.get_status(viewer).played_layer_count, max_layer_count);
        count_origin_datagrams(&network, viewer)
    };
    run_with_limit(1);
    let datagram_count = run_with_limit(LAYER_COUNT);
    assert!(datagram_count <= 3, "{datagram_count} datagrams in 12 s");
}

#[test]
fn overload_lowers_the_budget_if_sending_causes_it_and_otherwise_throttles() {
    for (send_load, is_lowered) in [(0.1, false), (0.6, true)] {
        // It has no viewers, since the packets of children would count as the load of media.
        let mut network = Network::default();
        network.start_origins();
        network.start_publisher(PRIMARY, DAY_S);
        network.run_for(10.0);
        let origin = ORIGINS.start;
        let initial_kbps = network.get_status(origin).budget_kbps;
        run_with_load(&mut network, ORIGINS, 1, [1.0, send_load]);
        set_overloaded(&mut network, true);
        run_with_load(&mut network, ORIGINS, 3, [1.0, send_load]);
        let budget_kbps = network.get_status(origin).budget_kbps;
        assert_eq!(budget_kbps < initial_kbps / 2, is_lowered, "{budget_kbps} of {initial_kbps}");
        assert_eq!(network.get_status(origin).throttle_factor == Some(1.0), is_lowered);
    }
}
