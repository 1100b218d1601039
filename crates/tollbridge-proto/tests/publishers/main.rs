//! Broadcasts with several publishers, wrong clocks and early viewers, in virtual time.

mod busy_origins;
mod ends;
mod invariants;
mod network;
mod node;
mod run;
mod schedule;
mod source_ends;
mod split_schedules;
mod takeovers;
mod uplink;

use std::collections::BTreeSet;

use network::{Network, ORIGINS, PLAYOUT_DELAY_S, PRIMARY, STANDBY, Topology, VIEWERS};
use node::Line;
use tollbridge_proto::stream::Layout;
use tollbridge_proto::{Bitrate, Instant, LAYER_COUNT, Phase, ViewerLimits};
use tollbridge_sim::SimulatedSuite;

/// The longest time from a fault or a heal to the first chunk that plays after it.
const RECOVERY_S: f64 = 3.0;
const DAY_S: u64 = 86_400;

/// Returns a network in which every viewer plays the primary publisher's chunks.
fn start_broadcast() -> Network {
    let mut network = Network::default();
    network.start_origins();
    network.start_publisher(PRIMARY, DAY_S);
    network.start_viewers();
    assert_recovery(&mut network, PRIMARY);
    network
}

/// The same with a standby whose own clock reads `stream_time_s`.
fn start_broadcast_with_standby(stream_time_s: u64) -> Network {
    let mut network = start_broadcast();
    network.start_publisher(STANDBY, stream_time_s);
    assert_playback(&mut network, PRIMARY);
    assert_eq!([PRIMARY, STANDBY].map(|i| network.get_phase(i)), [Phase::Live, Phase::Standby]);
    network
}

/// Asserts that every viewer plays each chunk that `publisher` signs from [`RECOVERY_S`] on.
#[track_caller]
fn assert_recovery(network: &mut Network, publisher: usize) {
    network.run_for(RECOVERY_S + PLAYOUT_DELAY_S);
    assert_playback(network, publisher);
}

/// Asserts that for 20 s every viewer plays only chunks of `publisher`, and in the end all layers.
#[track_caller]
fn assert_playback(network: &mut Network, publisher: usize) {
    let start_s = network.get_time_s();
    network.run_for(20.0);
    for viewer in VIEWERS {
        let lines = &network.nodes[&viewer].lines;
        let recent: Vec<_> = lines.iter().filter(|line| line.time_s > start_s).collect();
        let is_played = |line: &&Line| line.played.is_some_and(|(signer, _)| signer == publisher);
        assert!(recent.len() >= 99 && recent.iter().all(is_played), "{viewer}: {recent:?}");
        assert_eq!(recent[recent.len() - 1].played, Some((publisher, LAYER_COUNT)), "{viewer}");
    }
}

/// Asserts that each viewer has renumbered its chunks `expected_count` times.
#[track_caller]
fn assert_renumbering_count(network: &Network, expected_count: usize) {
    for viewer in VIEWERS {
        let renumberings = network.nodes[&viewer].list_renumberings();
        assert_eq!(renumberings.len(), expected_count, "viewer {viewer}");
    }
}

#[test]
fn standby_with_any_clock_takes_over_from_a_crash_and_keeps_the_stream() {
    for stream_time_s in [0, DAY_S + 26, 365 * DAY_S] {
        let mut network = start_broadcast_with_standby(stream_time_s);
        network.nodes.remove(&PRIMARY);
        assert_recovery(&mut network, STANDBY);
        network.start_publisher(PRIMARY, DAY_S);
        assert_playback(&mut network, STANDBY);
        assert_eq!(network.get_phase(PRIMARY), Phase::Standby);
        assert_renumbering_count(&network, 0);
    }
}

#[test]
fn paused_publisher_stands_by_when_it_wakes() {
    for pause_s in [1.4, 3.0, 20.0] {
        let mut network = start_broadcast_with_standby(0);
        network.get_node(PRIMARY).socket_buffer = Some(Vec::new());
        network.run_for(pause_s);
        network.resume_node(PRIMARY);
        network.run_for(RECOVERY_S + PLAYOUT_DELAY_S - pause_s);
        assert_playback(&mut network, STANDBY);
        assert_eq!(network.get_phase(PRIMARY), Phase::Standby);
        assert_renumbering_count(&network, 0);
    }
}

#[test]
fn split_gives_two_epochs_and_converges_after_the_heal_without_a_ban() {
    let mut network = start_broadcast_with_standby(0);
    network.cuts.extend([(PRIMARY, ORIGINS.start), (STANDBY, ORIGINS.start + 1)]);
    network.run_for(20.0);
    assert_eq!([PRIMARY, STANDBY].map(|index| network.get_phase(index)), [Phase::Live; 2]);
    network.cuts.clear();
    assert_recovery(&mut network, STANDBY);
    assert_eq!(network.get_phase(PRIMARY), Phase::Standby);
    assert_renumbering_count(&network, 0);
    for (index, node) in &network.nodes {
        assert_eq!(
            node.peer.get_status(Instant::ZERO).counters.corrupt_segment_count,
            0,
            "{index}"
        );
    }
}

#[test]
fn viewer_leaves_the_parent_of_another_epoch_in_a_lasting_split() {
    let viewer = VIEWERS.start;
    let count_parents = |network: &Network<SimulatedSuite>| {
        let stripes = network.get_status(viewer).stripes;
        stripes.iter().map(|stripe| stripe.parent).collect::<BTreeSet<_>>().len()
    };
    for seed in 0..8 {
        // At first, neither origin has the uplink for all layers.
        let topology = Topology {
            viewers: viewer..viewer + 1,
            origin_upload: Some(Bitrate::from_kbps(2_900)),
            layout: Layout::default(),
            ..Topology::default()
        };
        let mut network = Network::<SimulatedSuite>::new(topology, seed);
        network.start_origins();
        network.start_publisher(PRIMARY, DAY_S);
        network.start_viewers();
        network.run_for(3.0);
        network.start_publisher(STANDBY, 0);
        // The viewer meets the second origin when it changes its primary one.
        while count_parents(&network) < 2 {
            assert!(network.get_time_s() < 600.0, "seed {seed}: the viewer has only one parent");
            network.run_for(10.0);
        }
        let now = network.now;
        ORIGINS.for_each(|i| network.get_node(i).peer.set_limits(now, ViewerLimits::default()));
        network.cuts.extend([(PRIMARY, ORIGINS.start), (STANDBY, ORIGINS.start + 1)]);
        network.run_for(40.0);
        // From 12 s after the split, of which 3 s are the playout delay, promise 4 holds.
        let recent: Vec<_> = network.nodes[&viewer].lines.iter().rev().take(140).collect();
        let is_full = |line: &&Line| line.played.is_some_and(|(_, count)| count >= LAYER_COUNT - 1);
        assert!(recent.iter().all(is_full), "seed {seed}: {recent:?}");
        let has_all_layers =
            |line: &&Line| line.played.is_some_and(|(_, count)| count == LAYER_COUNT);
        assert!(recent[..50].iter().all(has_all_layers), "seed {seed}: {recent:?}");
        assert_eq!(count_parents(&network), 1, "seed {seed}");
    }
}

#[test]
fn viewers_play_every_layer_of_one_epoch_in_a_lasting_split() {
    for seed in 0..8 {
        let topology =
            Topology { origin_upload: None, layout: Layout::default(), ..Topology::default() };
        let mut network = Network::<SimulatedSuite>::new(topology, seed);
        network.start_origins();
        network.start_publisher(PRIMARY, DAY_S);
        network.start_viewers();
        // Without relays, each stripe has either origin as its parent.
        let (now, limits) = (network.now, ViewerLimits { relay: false, ..ViewerLimits::default() });
        VIEWERS.for_each(|viewer| network.get_node(viewer).peer.set_limits(now, limits));
        network.run_for(3.0);
        network.start_publisher(STANDBY, 0);
        network.run_for(15.0);
        network.cuts.extend([(PRIMARY, ORIGINS.start), (STANDBY, ORIGINS.start + 1)]);
        network.run_for(50.0);
        for viewer in VIEWERS {
            let recent: Vec<_> = network.nodes[&viewer].lines.iter().rev().take(100).collect();
            let is_full =
                |line: &&&Line| line.played.is_some_and(|(_, count)| count >= LAYER_COUNT - 1);
            assert!(
                recent.iter().filter(is_full).count() >= 95,
                "seed {seed}, viewer {viewer}: {recent:?}"
            );
        }
    }
}

#[test]
fn standby_that_restarts_with_an_origin_in_a_split_does_not_reset_the_clock() {
    for seed in 0..8 {
        let mut network: Network = Network::new(Topology::default(), seed);
        network.start_origins();
        network.start_publisher(PRIMARY, DAY_S);
        network.start_viewers();
        network.run_for(8.0);
        let origin = ORIGINS.start + 1;
        network.cuts.extend([(PRIMARY, origin), (STANDBY, ORIGINS.start)]);
        network.cuts.extend(VIEWERS.map(|viewer| (origin, viewer)));
        network.start_origin(origin);
        network.start_publisher(STANDBY, 0);
        network.run_for(5.0);
        assert_eq!(network.get_phase(STANDBY), Phase::Live);
        network.cuts.clear();
        assert_recovery(&mut network, PRIMARY);
        assert_renumbering_count(&network, 0);
    }
}

/// Known issue: a timeline that continues from the viewers' clocks is younger than the other side's.
#[test]
#[should_panic(expected = "the viewer has renumbered")]
fn restored_timeline_survives_a_split_in_which_every_server_restarts() {
    let mut network = start_broadcast();
    let origin = ORIGINS.start + 1;
    source_ends::split_nodes(&mut network, &[STANDBY, origin], VIEWERS.end);
    network.start_origin(origin);
    network.start_publisher(STANDBY, 0);
    network.run_for(10.0);
    network.start_origin(ORIGINS.start);
    network.start_publisher(PRIMARY, 2 * DAY_S);
    assert_recovery(&mut network, PRIMARY);
    assert_renumbering_count(&network, 0);
    network.cuts.clear();
    network.run_for(15.0);
    let renumberings = network.nodes[&VIEWERS.start].list_renumberings();
    assert!(renumberings.is_empty(), "the viewer has renumbered");
}

#[test]
fn publishers_that_start_in_a_split_converge_on_one_clock() {
    let mut network = Network::default();
    network.cuts.extend([(PRIMARY, ORIGINS.start), (STANDBY, ORIGINS.start + 1)]);
    network.start_origins();
    network.start_publisher(PRIMARY, DAY_S);
    network.start_publisher(STANDBY, 2 * DAY_S);
    network.start_viewers();
    network.run_for(20.0);
    network.cuts.clear();
    network.run_for(RECOVERY_S + PLAYOUT_DELAY_S);
    let winner = if network.get_phase(PRIMARY) == Phase::Live { PRIMARY } else { STANDBY };
    assert_playback(&mut network, winner);
}

#[test]
fn restart_of_every_origin_keeps_the_publisher_and_the_clock() {
    for outage_s in [0.0, 10.3] {
        let mut network = start_broadcast_with_standby(0);
        network.nodes.retain(|index, _| !ORIGINS.contains(index));
        network.run_for(outage_s);
        network.start_origins();
        assert_recovery(&mut network, PRIMARY);
        assert_renumbering_count(&network, 0);
    }
}

#[test]
fn viewers_follow_a_new_clock_after_every_origin_and_publisher_restarts() {
    let clock_errors_s = [0, -60, -3_600, 365 * DAY_S as i64];
    for (clock_error_s, is_paused) in
        clock_errors_s.into_iter().flat_map(|s| [(s, false), (s, true)])
    {
        let mut network = start_broadcast();
        network.nodes.retain(|index, _| VIEWERS.contains(index));
        network.run_for(10.0);
        network.start_origins();
        let stream_time_s = DAY_S + network.get_time_s() as u64;
        network.start_publisher(PRIMARY, stream_time_s.saturating_add_signed(clock_error_s));
        // Only viewers that run before the timeline is settled can restore the clock.
        if is_paused {
            VIEWERS.for_each(|index| network.get_node(index).socket_buffer = Some(Vec::new()));
            network.run_for(3.0);
            VIEWERS.for_each(|index| network.resume_node(index));
        }
        assert_recovery(&mut network, PRIMARY);
        assert_renumbering_count(&network, usize::from(is_paused && clock_error_s != 0));
        assert!(VIEWERS.into_iter().all(|viewer| network.nodes[&viewer].lines.len() < 400));
    }
}

#[test]
fn origin_with_the_clock_of_an_earlier_broadcast_disturbs_no_viewer() {
    let mut network = start_broadcast();
    network.get_node(PRIMARY).is_ending = true;
    network.run_for(10.0);
    let stale_origin = network.nodes.remove(&ORIGINS.start);
    network.start_origins();
    network.nodes.extend(stale_origin.map(|origin| (ORIGINS.start, origin)));
    network.cuts.insert((PRIMARY, ORIGINS.start));
    network.start_publisher(PRIMARY, 5);
    network.start_viewers();
    network.run_for(2.0);
    assert_recovery(&mut network, PRIMARY);
    network.cuts.clear();
    assert_playback(&mut network, PRIMARY);
    assert_renumbering_count(&network, 0);
}

#[test]
fn viewers_that_join_after_an_end_wait_for_the_next_broadcast() {
    for delay_s in [0.5, 20.0] {
        let mut network = start_broadcast_with_standby(0);
        network.get_node(PRIMARY).is_ending = true;
        network.run_for(delay_s);
        assert_eq!(network.get_phase(STANDBY), Phase::Ended);
        assert_eq!(network.nodes[&VIEWERS.start].has_ended, delay_s > PLAYOUT_DELAY_S);
        network.start_viewers();
        network.run_for(10.0);
        for viewer in VIEWERS {
            assert_eq!(network.get_phase(viewer), Phase::Waiting);
            assert!(network.nodes[&viewer].lines.is_empty());
        }
        network.start_publisher(PRIMARY, 0);
        assert_recovery(&mut network, PRIMARY);
    }
}

#[test]
fn nodes_tell_silent_origins_from_a_broadcast_that_has_not_started() {
    let mut network = Network::default();
    network.start_publisher(PRIMARY, 0);
    network.start_viewers();
    network.run_for(6.0);
    assert_eq!([PRIMARY, VIEWERS.start].map(|i| network.get_phase(i)), [Phase::Unreachable; 2]);
    network.nodes.remove(&PRIMARY);
    network.start_origins();
    network.run_for(2.0);
    for _ in 0..100 {
        network.run_for(0.2);
        assert_eq!(network.get_phase(VIEWERS.start), Phase::Waiting);
    }
}
