//! Takeovers from a publisher that is still live.

use tollbridge_proto::audience::LayerRateController;
use tollbridge_proto::stream::Layout;
use tollbridge_proto::{Duration, Phase, RequestError};
use tollbridge_sim::SimulatedSuite;

use crate::network::{Network, ORIGINS, PRIMARY, STANDBY, Topology, VIEWERS};
use crate::{assert_playback, assert_recovery, start_broadcast_with_standby};

#[track_caller]
fn assert_no_skip(network: &Network) {
    for viewer in VIEWERS {
        let skips: Vec<_> =
            network.nodes[&viewer].lines.iter().filter(|line| line.played.is_none()).collect();
        assert!(skips.is_empty(), "viewer {viewer}: {skips:?}");
    }
}

fn count_takeovers(network: &Network, index: usize) -> u64 {
    network.get_status(index).feed.expect("the node has a feed").takeover_count
}

#[test]
fn frozen_publisher_yields_without_a_skip_and_does_not_return_without_priority() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(PRIMARY).source.is_picture_frozen = true;
    network.run_for(0.6);
    assert!(network.get_status(ORIGINS.start).feed.unwrap().is_picture_frozen);
    assert_recovery(&mut network, STANDBY);
    network.get_node(PRIMARY).source.is_picture_frozen = false;
    assert_playback(&mut network, STANDBY);
    assert_eq!([PRIMARY, STANDBY, ORIGINS.start].map(|i| count_takeovers(&network, i)), [0, 1, 1]);
    assert_no_skip(&network);
}

#[test]
fn publisher_signs_on_while_the_standby_is_frozen_too() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(PRIMARY).source.is_picture_frozen = true;
    network.run_for(0.6);
    network.get_node(STANDBY).source.is_picture_frozen = true;
    assert_playback(&mut network, PRIMARY);
    let now = network.now;
    network.get_node(PRIMARY).source.is_picture_frozen = false;
    network.run_for(1.0);
    assert_eq!(network.get_node(STANDBY).peer.request_takeover(now), Err(RequestError::Unhealthy));
}

#[test]
fn preferred_publisher_with_a_flapping_feed_fails_back_ever_more_rarely() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(PRIMARY).source.priority = 200;
    for _ in 0..8 {
        for (is_frozen, duration_s) in [(true, 3.0), (false, 25.0)] {
            network.get_node(PRIMARY).source.is_picture_frozen = is_frozen;
            network.run_for(duration_s);
        }
    }
    assert_eq!(
        count_takeovers(&network, PRIMARY),
        2,
        "after 10 s and after 20 s, and not after 40 s"
    );
    network.run_for(15.0);
    assert_recovery(&mut network, PRIMARY);
    assert_no_skip(&network);
}

#[test]
fn operator_selects_a_publisher_over_any_priority() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(STANDBY).source.priority = 0;
    for publisher in [STANDBY, PRIMARY, STANDBY] {
        let now = network.now;
        assert_eq!(network.get_node(publisher).peer.request_takeover(now), Ok(()));
        network.run_for(1.0);
        assert_eq!(network.get_phase(publisher), Phase::Live);
        assert_recovery(&mut network, publisher);
    }
    assert_no_skip(&network);
}

const SLATE: usize = 2;

/// Returns a network in which the primary publisher signs, and a standby and a slate run.
fn start_with_slate(seed: u64) -> Network<SimulatedSuite> {
    let topology = Topology { origins: 3..5, viewers: 5..6, ..Topology::default() };
    let mut network = Network::new(topology, seed);
    network.start_origins();
    network.start_viewers();
    for index in [PRIMARY, STANDBY, SLATE] {
        network.start_publisher(index, 0);
        network.get_node(index).source.priority = if index == SLATE { 0 } else { 100 };
        network.run_for(2.0 + 0.03 * seed as f64);
    }
    network
}

/// Requests a takeover, and runs until `POST /takeover` would answer 200.
#[track_caller]
fn select_publisher(network: &mut Network<SimulatedSuite>, index: usize) {
    let (now, deadline_s) = (network.now, network.get_time_s() + 4.0);
    assert_eq!(network.get_node(index).request_takeover(now), Ok(()));
    while network.nodes[&index].check_takeover(network.now) != Ok(true) {
        assert!(network.get_time_s() < deadline_s, "publisher {index} has not taken over");
        network.run_for(0.01);
    }
}

fn has_signed(network: &Network<SimulatedSuite>, index: usize) -> bool {
    network.publishers_by_epoch.values().any(|(publisher, _)| *publisher == index)
}

#[test]
fn slate_signs_nothing_after_a_crash_while_a_standby_is_healthy() {
    for seed in 0..16 {
        let mut network = start_with_slate(seed);
        network.nodes.remove(&PRIMARY);
        network.run_for(1.6);
        assert_eq!(network.get_phase(STANDBY), Phase::Live, "seed {seed}");
        network.run_for(5.0);
        assert!(!has_signed(&network, SLATE), "seed {seed}");
        network.nodes.remove(&STANDBY);
        network.run_for(1.6);
        assert_eq!(network.get_phase(SLATE), Phase::Live, "seed {seed}");
    }
}

#[test]
fn short_outage_of_every_origin_causes_no_takeover() {
    for seed in 0..16 {
        let mut network = start_with_slate(seed);
        network.cuts.extend((0..3).flat_map(|publisher| [(publisher, 3), (publisher, 4)]));
        network.run_for(0.7 + 0.05 * seed as f64);
        network.cuts.clear();
        network.run_for(4.0);
        assert!(!has_signed(&network, STANDBY) && !has_signed(&network, SLATE), "seed {seed}");
    }
}

#[test]
fn feed_replaces_a_slate_although_it_lacks_an_origin() {
    let mut network = start_with_slate(0);
    network.nodes.remove(&STANDBY);
    network.cuts.insert((PRIMARY, 4));
    for (has_chunk, expected) in [(false, SLATE), (true, PRIMARY)] {
        network.get_node(PRIMARY).source.has_chunk = has_chunk;
        network.run_for(3.0);
        assert_eq!(network.get_phase(expected), Phase::Live);
    }
}

#[test]
fn superseded_selection_does_not_return_when_its_successor_restarts() {
    for seed in 0..8 {
        let mut network = start_with_slate(seed);
        network.nodes.remove(&STANDBY);
        for index in [SLATE, PRIMARY] {
            select_publisher(&mut network, index);
            network.run_for(2.0);
        }
        network.nodes.remove(&PRIMARY);
        network.run_for(2.0);
        network.start_publisher(PRIMARY, 0);
        network.run_for(15.0);
        assert_eq!(network.get_phase(PRIMARY), Phase::Live, "seed {seed}");
    }
}

#[test]
fn selection_right_after_another_wins_whatever_the_wall_clocks_say() {
    for seed in 0..8 {
        let mut network = start_with_slate(seed);
        network.get_node(STANDBY).unix_offset = Some(Duration::from_secs(1_000_000));
        select_publisher(&mut network, STANDBY);
        select_publisher(&mut network, SLATE);
        let now = network.now;
        assert_eq!(network.get_node(STANDBY).request_takeover(now), Ok(()));
        network.run_for(0.02);
        select_publisher(&mut network, PRIMARY);
        network.run_for(15.0);
        assert_eq!(network.get_phase(PRIMARY), Phase::Live, "seed {seed}");
        assert_eq!(
            network.nodes[&STANDBY].check_takeover(network.now),
            Err(RequestError::Superseded)
        );
    }
}

#[test]
fn publisher_that_was_selected_earlier_and_cut_off_does_not_revert_a_selection() {
    let mut network = start_with_slate(0);
    network.nodes.retain(|index, _| ![STANDBY, SLATE].contains(index));
    network.get_node(PRIMARY).source.priority = 200;
    select_publisher(&mut network, PRIMARY);
    network.cuts.extend([(PRIMARY, 3), (PRIMARY, 4)]);
    network.run_for(2.0);
    network.start_publisher(STANDBY, 0);
    network.run_for(2.0);
    select_publisher(&mut network, STANDBY);
    network.cuts.clear();
    network.run_for(25.0);
    assert_eq!(network.get_phase(STANDBY), Phase::Live);
}

#[test]
fn operator_switches_do_not_lengthen_the_failback_delay() {
    let mut network = start_with_slate(0);
    for index in [STANDBY, PRIMARY].repeat(3) {
        select_publisher(&mut network, index);
        network.run_for(2.0);
    }
    for (has_chunk, duration_s, expected) in [(false, 3.0, STANDBY), (true, 11.5, PRIMARY)] {
        network.get_node(PRIMARY).source.has_chunk = has_chunk;
        network.run_for(duration_s);
        assert_eq!(network.get_phase(expected), Phase::Live);
    }
}

#[test]
fn new_standby_without_a_feed_is_never_a_standby_and_refuses_a_takeover() {
    let mut network = start_with_slate(0);
    network.start_publisher(STANDBY, 0);
    network.get_node(STANDBY).source.has_chunk = false;
    for (phase, error) in
        [(Phase::Joining, RequestError::Joining), (Phase::Stalled, RequestError::NoFeed)]
    {
        network.run_for(1.2);
        let now = network.now;
        assert_eq!(network.get_node(STANDBY).request_takeover(now), Err(error));
        assert_eq!(network.get_phase(STANDBY), phase);
    }
}

#[test]
fn standby_adopts_the_middle_rates_of_the_live_publisher() {
    let network = start_with_slate(0);
    let state = network.nodes[&STANDBY].peer.get_signing_state(network.now).unwrap();
    for (top_kbps, expected) in [(300, Some(network.topology.layout)), (400, None)] {
        let layout = Layout::new([100, 120, 140, 160, top_kbps]).unwrap();
        let mut controller = LayerRateController::new(layout, network.now);
        assert_eq!(controller.follow_layout(network.now, state.live_layout), expected);
        assert_eq!(controller.follow_layout(network.now, state.live_layout), None);
    }
}

#[test]
fn healed_split_keeps_the_feed_on_air_and_not_the_slate() {
    for seed in 0..8 {
        let mut network = start_with_slate(seed);
        network.cuts.extend([(PRIMARY, 4), (STANDBY, 4), (SLATE, 3), (3, 4), (4, 5)]);
        network.run_for(5.0 + 0.03 * seed as f64);
        assert_eq!(network.get_phase(SLATE), Phase::Live);
        let epoch = network.get_status(PRIMARY).feed.unwrap().epoch;
        network.cuts.clear();
        network.run_for(3.0);
        let epochs =
            [PRIMARY, SLATE, 3, 4].map(|index| network.get_status(index).feed.unwrap().epoch);
        assert_eq!(epochs, [epoch, None, epoch, epoch], "seed {seed}");
    }
}

#[test]
fn publisher_whose_clock_has_stood_still_does_not_rewind_the_stream() {
    for pause_s in [3.0, 15.0] {
        let mut network = crate::start_broadcast();
        network
            .nodes
            .range_mut(ORIGINS.start..)
            .for_each(|(_, node)| node.clock.0 += Duration::from_secs_f64(pause_s));
        let time_ms = network.get_status(ORIGINS.start).stream_time_ms.unwrap();
        network.run_for(3.0);
        assert!(network.get_status(ORIGINS.start).stream_time_ms.unwrap() >= time_ms + 2_900);
        assert_recovery(&mut network, PRIMARY);
    }
}

/// Runs the network for `pause_s` without the nodes `indices`, whose clocks omit that time.
fn pause_host(network: &mut Network, indices: &[usize], pause_s: f64) {
    let paused: Vec<_> =
        indices.iter().filter_map(|index| network.nodes.remove_entry(index)).collect();
    let stopped_at = network.now;
    network.run_for(pause_s);
    let pause = std::mem::replace(&mut network.now, stopped_at) - stopped_at;
    network.nodes.values_mut().for_each(|node| node.clock.0 += pause);
    network.nodes.extend(paused);
}

/// Asserts that each viewer reports chunks in each of the next 8 s, and then plays `publisher`'s.
#[track_caller]
fn assert_reports_continue(network: &mut Network, publisher: usize) {
    for second in 0..9 {
        VIEWERS.for_each(|viewer| network.get_node(viewer).lines.clear());
        network.run_for(1.0);
        for lines in VIEWERS.map(|viewer| &network.nodes[&viewer].lines) {
            let is_played =
                lines.iter().all(|line| line.played.is_some_and(|(signer, _)| signer == publisher));
            assert!(lines.len() >= 4 && (second < 8 || is_played), "second {second}: {lines:?}");
        }
    }
}

#[test]
fn paused_host_with_the_publisher_and_an_origin_does_not_rewind_the_stream() {
    for (pause_s, signer) in [(3.0, PRIMARY), (15.0, PRIMARY), (3.0, STANDBY), (15.0, STANDBY)] {
        let mut network = start_broadcast_with_standby(0);
        network.nodes.retain(|&index, _| index != STANDBY || signer == STANDBY);
        network.get_node(PRIMARY).source.priority = 200;
        network.run_for(1.0);
        pause_host(&mut network, &[PRIMARY, ORIGINS.start], pause_s);
        assert_reports_continue(&mut network, signer);
        for line in VIEWERS.flat_map(|viewer| &network.nodes[&viewer].lines) {
            assert_eq!(line.signed_chunk, Some(line.chunk), "after {pause_s} s");
        }
    }
}

#[test]
fn viewers_renumber_after_a_pause_of_every_server() {
    for pause_s in [2.5, 15.0] {
        let mut network = crate::start_broadcast();
        pause_host(&mut network, &[PRIMARY, ORIGINS.start, ORIGINS.start + 1], pause_s);
        assert_reports_continue(&mut network, PRIMARY);
    }
}

#[test]
fn origin_that_pauses_between_two_broadcasts_does_not_delay_the_next() {
    for (pause_s, origin) in [1.5, 25.0].into_iter().flat_map(|s| ORIGINS.map(move |i| (s, i))) {
        let mut network = crate::start_broadcast();
        network.get_node(PRIMARY).is_ending = true;
        network.run_for(10.0);
        network.nodes.retain(|index, _| ORIGINS.contains(index));
        pause_host(&mut network, &[origin], pause_s);
        network.start_viewers();
        network.run_for(5.0);
        network.start_publisher(PRIMARY, 0);
        network.get_node(PRIMARY).source.has_chunk = false;
        network.run_for(1.0);
        for _ in 0..300 {
            let time_ms = network.get_status(PRIMARY).stream_time_ms.unwrap();
            network.run_for(0.01);
            let latest_ms = ORIGINS.filter_map(|i| network.get_status(i).stream_time_ms).max();
            assert!(latest_ms < Some(time_ms + 100), "origin {origin} for {pause_s} s");
        }
        network.get_node(PRIMARY).source.has_chunk = true;
        assert_recovery(&mut network, PRIMARY);
    }
}
