//! Whether the end of a publisher's source, or of its duration, ends the broadcast.

use std::ops::Range;

use tollbridge_proto::{EndState, Phase, Suite};

use crate::network::{Network, ORIGINS, PRIMARY, STANDBY, Topology};
use crate::start_broadcast_with_standby;

const THREE_ORIGINS: Range<usize> = 2..5;
const SLATE: usize = 2;
/// The first origin of a network with a slate.
const FIRST_ORIGIN: usize = 3;

fn start_broadcast_with_three_origins() -> Network {
    let topology = Topology { origins: THREE_ORIGINS, viewers: 5..11, ..Topology::default() };
    let mut network = Network::new(topology, 0);
    network.start_origins();
    network.start_publisher(PRIMARY, 0);
    network.start_viewers();
    network.run_for(5.0);
    network.start_publisher(STANDBY, 0);
    network.run_for(10.0);
    network
}

/// Returns a network with `origin_count` origins and a slate, which is live unless `has_primary`.
fn start_broadcast_with_slate(origin_count: usize, has_primary: bool) -> Network {
    let origins = FIRST_ORIGIN..FIRST_ORIGIN + origin_count;
    let viewers = origins.end..origins.end + 2;
    let mut network = Network::new(Topology { origins, viewers, ..Topology::default() }, 0);
    network.start_origins();
    network.start_viewers();
    if has_primary {
        network.start_publisher(PRIMARY, 0);
        network.run_for(5.0);
    }
    network.start_publisher(SLATE, 0);
    network.get_node(SLATE).source.priority = 0;
    network.run_for(5.0);
    network
}

/// Pauses or stops the primary publisher, and lets the slate take over.
fn interrupt_primary(network: &mut Network, is_paused: bool) {
    match is_paused {
        true => network.get_node(PRIMARY).socket_buffer = Some(Vec::new()),
        false => _ = network.nodes.remove(&PRIMARY),
    }
    network.run_for(5.0);
    assert_eq!(network.get_phase(SLATE), Phase::Live);
}

/// Resumes or starts the primary publisher, unless it runs.
fn restore_primary(network: &mut Network) {
    match network.nodes.contains_key(&PRIMARY) {
        true => network.resume_node(PRIMARY),
        false => network.start_publisher(PRIMARY, 0),
    }
}

/// Cuts the nodes of `side` off from every other node below `node_count`.
pub fn split_nodes<S: Suite>(network: &mut Network<S>, side: &[usize], node_count: usize) {
    for other in (0..node_count).filter(|other| !side.contains(other)) {
        network.cuts.extend(side.iter().map(|&own| (own.min(other), own.max(other))));
    }
}

/// Runs for `duration_s` with the source of `publisher` at its end. Its process exits as a standby
/// when a signer would.
pub fn run_until_exit<S: Suite>(network: &mut Network<S>, publisher: usize, duration_s: f64) {
    let end_s = network.get_time_s() + duration_s;
    while network.get_time_s() < end_s {
        if let Some(node) = network.nodes.get_mut(&publisher) {
            node.is_ending = true;
            let state = node.peer.get_signing_state(network.now).expect("it is a publisher");
            if state.end == EndState::None && (state.is_rival_live || state.is_standby) {
                network.nodes.remove(&publisher);
            }
        }
        network.run_for(0.2);
    }
}

/// Ends the source of `publisher`, heals every partition, and returns whether the viewers have ended.
#[track_caller]
fn end_source(network: &mut Network, publisher: usize) -> bool {
    network.run_for(8.0);
    network.get_node(publisher).is_ending = true;
    network.run_for(3.0);
    network.cuts.clear();
    network.one_way_cuts.clear();
    network.run_for(10.0);
    let viewers = network.topology.viewers.clone();
    let states: Vec<_> = viewers.map(|viewer| network.nodes[&viewer].has_ended).collect();
    assert!(!states.contains(&!states[0]), "only some viewers have ended: {states:?}");
    states[0]
}

/// Known issue: the standby cannot tell this from the split of
/// `source_of_a_standby_does_not_end_the_broadcast_in_a_split_of_the_origins`.
#[test]
#[should_panic(expected = "the broadcast has not ended")]
fn source_of_a_former_standby_ends_the_broadcast_with_one_of_two_origins() {
    let mut network = start_broadcast_with_standby(0);
    network.nodes.retain(|index, _| ![PRIMARY, ORIGINS.start].contains(index));
    assert!(end_source(&mut network, STANDBY), "the broadcast has not ended");
}

#[test]
fn deferred_end_completes_when_the_origin_returns_or_on_request() {
    for (has_three_origins, is_requested) in
        [false, true].into_iter().flat_map(|a| [(a, false), (a, true)])
    {
        let mut network = match has_three_origins {
            true => start_broadcast_with_three_origins(),
            false => start_broadcast_with_standby(0),
        };
        network.nodes.retain(|index, _| ![PRIMARY, ORIGINS.start].contains(index));
        assert!(!end_source(&mut network, STANDBY));
        let now = network.now;
        let state = network.get_node(STANDBY).peer.get_signing_state(now).unwrap();
        assert!(state.is_owner_hidden && !state.is_standby, "the standby would exit: {state:?}");
        match is_requested {
            true => network.get_node(STANDBY).request_end(now, 0).unwrap(),
            false => network.start_origin(ORIGINS.start),
        }
        assert!(end_source(&mut network, STANDBY), "the broadcast has not ended");
    }
}

#[test]
fn source_of_a_standby_does_not_end_the_broadcast_at_an_origin_that_the_owner_lacked() {
    for is_origin_down in [false, true] {
        let mut network = start_broadcast_with_standby(0);
        network.cuts.insert((PRIMARY, ORIGINS.start));
        network.nodes.retain(|&index, _| index != ORIGINS.start || !is_origin_down);
        network.run_for(8.0);
        split_nodes(&mut network, &[STANDBY, ORIGINS.start], ORIGINS.end);
        if is_origin_down {
            network.start_origin(ORIGINS.start);
        }
        assert!(!end_source(&mut network, STANDBY), "the broadcast has ended");
    }
}

#[test]
fn source_of_a_later_publisher_ends_the_broadcast_if_an_origin_stopped_after_the_previous_one() {
    let mut network = crate::start_broadcast();
    network.nodes.remove(&PRIMARY);
    network.run_for(10.0);
    network.nodes.remove(&ORIGINS.start);
    network.run_for(5.0);
    network.start_publisher(STANDBY, 0);
    assert!(end_source(&mut network, STANDBY), "the broadcast has not ended");
}

#[test]
fn source_of_a_former_standby_ends_the_broadcast_after_a_publisher_and_an_origin_fail_in_turn() {
    for [first, second] in [[PRIMARY, ORIGINS.start], [ORIGINS.start, PRIMARY]] {
        let mut network = start_broadcast_with_standby(0);
        network.nodes.remove(&first);
        network.run_for(2.0);
        network.nodes.remove(&second);
        assert!(end_source(&mut network, STANDBY), "node {first} failed first");
    }
}

#[test]
fn source_of_a_standby_ends_the_broadcast_beside_an_origin_without_a_feed() {
    let mut network = start_broadcast_with_standby(0);
    network.cuts.insert((STANDBY, ORIGINS.start));
    network.nodes.remove(&PRIMARY);
    assert!(end_source(&mut network, STANDBY), "the broadcast has not ended");
}

#[test]
fn source_of_a_restarted_publisher_ends_the_broadcast_beside_a_standby_without_a_feed() {
    let mut network = start_broadcast_with_standby(0);
    network.start_publisher(PRIMARY, 0);
    [PRIMARY, STANDBY].into_iter().for_each(|i| network.get_node(i).source.has_chunk = false);
    assert!(end_source(&mut network, PRIMARY), "the broadcast has not ended");
}

#[test]
fn of_two_restarted_publishers_without_a_feed_only_the_last_signer_ends_the_broadcast() {
    for publisher in [PRIMARY, STANDBY] {
        let mut network = start_broadcast_with_standby(0);
        for index in [PRIMARY, STANDBY] {
            network.start_publisher(index, 0);
            network.get_node(index).source.has_chunk = false;
        }
        assert_eq!(end_source(&mut network, publisher), publisher == PRIMARY);
    }
}

#[test]
fn source_of_a_publisher_that_restarts_without_its_origin_ends_the_broadcast() {
    let mut network = start_broadcast_with_standby(0);
    network.nodes.retain(|index, _| ![PRIMARY, ORIGINS.start].contains(index));
    network.run_for(5.0);
    network.start_publisher(PRIMARY, 0);
    network.get_node(PRIMARY).source.priority = 200;
    network.run_for(5.0);
    assert!(end_source(&mut network, PRIMARY), "the broadcast has not ended");
}

#[test]
fn source_of_a_standby_that_restarts_in_a_split_does_not_end_the_broadcast() {
    for is_origin_restarted in [false, true] {
        let mut network = start_broadcast_with_standby(0);
        network.cuts.extend([(PRIMARY, ORIGINS.start), (STANDBY, ORIGINS.start + 1)]);
        network.start_publisher(STANDBY, 0);
        if is_origin_restarted {
            network.start_origin(ORIGINS.start);
        }
        assert!(!end_source(&mut network, STANDBY), "the broadcast has ended");
    }
}

#[test]
fn source_of_a_standby_does_not_end_the_broadcast_in_a_split_of_the_origins() {
    let restarts: [fn(&mut Network); 3] = [
        |_| {},
        |network| network.start_publisher(STANDBY, 0),
        |network| network.start_origin(ORIGINS.start),
    ];
    for (index, restart_node) in restarts.into_iter().enumerate() {
        for one_way_s in [0.0, 3.0] {
            let mut network = start_broadcast_with_standby(0);
            network.one_way_cuts.insert((ORIGINS.start, PRIMARY));
            network.run_for(one_way_s);
            split_nodes(&mut network, &[STANDBY, ORIGINS.start], ORIGINS.end);
            network.run_for(3.0);
            restart_node(&mut network);
            assert!(!end_source(&mut network, STANDBY), "restart {index} after {one_way_s} s");
        }
    }
}

#[test]
fn in_a_split_only_the_source_of_the_earlier_publisher_ends_the_broadcast() {
    for publisher in [PRIMARY, STANDBY] {
        let mut network = start_broadcast_with_three_origins();
        network.cuts.insert((STANDBY, THREE_ORIGINS.start));
        network.cuts.extend(THREE_ORIGINS.skip(1).map(|origin| (PRIMARY, origin)));
        network.run_for(5.0);
        assert_eq!([PRIMARY, STANDBY].map(|index| network.get_phase(index)), [Phase::Live; 2]);
        assert_eq!(end_source(&mut network, publisher), publisher == PRIMARY);
    }
}

/// Known issue: the standby cannot tell this from the next test's split of the same nodes.
#[test]
#[should_panic(expected = "the broadcast has not ended")]
fn source_of_a_former_standby_ends_the_broadcast_with_two_of_three_origins() {
    let mut network = start_broadcast_with_three_origins();
    network.nodes.retain(|index, _| ![PRIMARY, THREE_ORIGINS.start].contains(index));
    assert!(end_source(&mut network, STANDBY), "the broadcast has not ended");
}

#[test]
fn source_of_a_standby_with_most_origins_does_not_end_the_broadcast_in_a_split_of_the_origins() {
    let mut network = start_broadcast_with_three_origins();
    split_nodes(&mut network, &[PRIMARY, THREE_ORIGINS.start], THREE_ORIGINS.end);
    assert!(!end_source(&mut network, STANDBY), "the broadcast has ended");
}

/// Known issue: the standby cannot tell this from a first start with one origin down.
#[test]
#[should_panic(expected = "the broadcast has ended")]
fn source_of_a_standby_whose_whole_side_has_restarted_does_not_end_the_broadcast() {
    let mut network = start_broadcast_with_standby(0);
    split_nodes(&mut network, &[STANDBY, ORIGINS.start], ORIGINS.end);
    network.start_origin(ORIGINS.start);
    network.start_publisher(STANDBY, 0);
    assert!(!end_source(&mut network, STANDBY), "the broadcast has ended");
}

#[test]
fn source_of_a_standby_ends_the_broadcast_long_after_an_origin_was_lost_in_a_restart_of_all() {
    let mut network = start_broadcast_with_three_origins();
    network.nodes.remove(&THREE_ORIGINS.start);
    THREE_ORIGINS.skip(1).for_each(|origin| network.start_origin(origin));
    network.run_for(10.0);
    assert_eq!(network.get_phase(PRIMARY), Phase::Live);
    network.nodes.remove(&PRIMARY);
    assert!(end_source(&mut network, STANDBY), "the broadcast has not ended");
}

/// Known issue: the publisher cannot tell this from the split of
/// `source_of_a_standby_does_not_end_the_broadcast_on_the_side_of_a_slate`.
#[test]
#[should_panic(expected = "the broadcast has not ended")]
fn source_ends_the_broadcast_after_an_origin_was_lost_under_a_slate() {
    let mut network = start_feed_after_an_origin_was_lost_under_a_slate();
    assert!(end_source(&mut network, PRIMARY), "the broadcast has not ended");
}

#[test]
fn end_that_waits_for_an_origin_lost_under_a_slate_completes_at_its_return_or_on_request() {
    for is_requested in [false, true] {
        let mut network = start_feed_after_an_origin_was_lost_under_a_slate();
        network.run_for(8.0);
        run_until_exit(&mut network, PRIMARY, 13.0);
        let now = network.now;
        match is_requested {
            true => network.get_node(PRIMARY).request_end(now, 0).unwrap(),
            false => network.start_origin(ORIGINS.start),
        }
        run_until_exit(&mut network, PRIMARY, 10.0);
        for viewer in network.topology.viewers.clone() {
            assert!(network.nodes[&viewer].has_ended, "viewer {viewer}, {is_requested}");
        }
    }
}

fn start_feed_after_an_origin_was_lost_under_a_slate() -> Network {
    let mut network = Network::default();
    network.start_origins();
    network.start_publisher(STANDBY, 0);
    network.get_node(STANDBY).source.priority = 0;
    network.start_viewers();
    network.run_for(5.0);
    network.nodes.remove(&ORIGINS.start);
    network.run_for(10.0);
    network.start_publisher(PRIMARY, 0);
    network
}

#[test]
fn source_ends_the_broadcast_after_one_of_three_origins_was_lost_under_a_slate() {
    let mut network = start_broadcast_with_slate(3, false);
    network.nodes.remove(&FIRST_ORIGIN);
    network.run_for(10.0);
    network.start_publisher(PRIMARY, 0);
    assert!(end_source(&mut network, PRIMARY), "the broadcast has not ended");
}

#[test]
fn source_of_a_selected_publisher_ends_the_broadcast_without_the_hidden_origin() {
    let mut network = start_broadcast_with_slate(2, false);
    network.nodes.remove(&FIRST_ORIGIN);
    network.start_publisher(PRIMARY, 0);
    assert!(!end_source(&mut network, PRIMARY), "the broadcast has ended");
    network.start_publisher(STANDBY, 0);
    network.run_for(5.0);
    let now = network.now;
    network.get_node(STANDBY).request_takeover(now).unwrap();
    assert!(end_source(&mut network, STANDBY), "the broadcast has not ended");
}

#[test]
fn source_of_a_standby_does_not_end_the_broadcast_on_the_side_of_a_slate() {
    for (origin_count, has_primary) in [(2, false), (2, true), (3, true)] {
        let mut network = start_broadcast_with_slate(origin_count, has_primary);
        if has_primary {
            interrupt_primary(&mut network, true);
        }
        split_nodes(&mut network, &[PRIMARY, FIRST_ORIGIN], FIRST_ORIGIN + origin_count);
        restore_primary(&mut network);
        network.run_for(5.0);
        network.start_publisher(STANDBY, 0);
        assert!(!end_source(&mut network, STANDBY), "{origin_count} origins, {has_primary}");
    }
}

#[test]
fn source_of_a_standby_does_not_end_the_broadcast_if_only_a_slate_remembers_the_split() {
    for origin_count in [2, 3] {
        let mut network = start_broadcast_with_slate(origin_count, true);
        let origins = network.topology.origins.clone();
        split_nodes(&mut network, &[PRIMARY, FIRST_ORIGIN], origins.end);
        network.run_for(5.0);
        origins.skip(1).for_each(|origin| network.start_origin(origin));
        network.run_for(5.0);
        network.start_publisher(STANDBY, 0);
        assert!(!end_source(&mut network, STANDBY), "{origin_count} origins");
    }
}

#[test]
fn source_of_a_slate_does_not_end_the_broadcast_in_a_split() {
    for (origin_count, has_primary) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut network = start_broadcast_with_slate(origin_count, has_primary);
        if has_primary {
            interrupt_primary(&mut network, true);
        }
        split_nodes(&mut network, &[PRIMARY, FIRST_ORIGIN], FIRST_ORIGIN + origin_count);
        restore_primary(&mut network);
        assert!(!end_source(&mut network, SLATE), "{origin_count} origins, {has_primary}");
    }
}

#[test]
fn source_of_the_owner_ends_the_broadcast_after_a_slate_has_crashed_with_an_origin() {
    for (is_paused, delay_s) in [(false, 0.0), (false, 3.0), (true, 0.0), (true, 3.0)] {
        let mut network = start_broadcast_with_slate(3, true);
        interrupt_primary(&mut network, is_paused);
        network.nodes.retain(|index, _| ![SLATE, FIRST_ORIGIN].contains(index));
        network.run_for(delay_s);
        restore_primary(&mut network);
        assert!(end_source(&mut network, PRIMARY), "{is_paused}, after {delay_s} s");
    }
}

#[test]
fn deferred_end_outlasts_a_slate_unless_the_operator_selects_that() {
    for (is_slate_selected, is_requested) in [(false, false), (false, true), (true, false)] {
        let mut network = start_broadcast_with_slate(2, true);
        network.start_publisher(STANDBY, 0);
        network.run_for(5.0);
        network.nodes.retain(|index, _| ![PRIMARY, FIRST_ORIGIN].contains(index));
        network.run_for(5.0);
        run_until_exit(&mut network, STANDBY, 10.0);
        assert_eq!([STANDBY, SLATE].map(|i| network.get_phase(i)), [Phase::Stalled, Phase::Live]);
        let now = network.now;
        if is_slate_selected {
            network.get_node(SLATE).request_takeover(now).unwrap();
        }
        match is_requested {
            true => network.get_node(STANDBY).request_end(now, 0).unwrap(),
            false => network.start_origin(FIRST_ORIGIN),
        }
        run_until_exit(&mut network, STANDBY, 10.0);
        let viewer = network.topology.viewers.start;
        assert_eq!(network.nodes[&viewer].has_ended, !is_slate_selected);
        assert_eq!(network.get_phase(SLATE) == Phase::Ended, !is_slate_selected);
    }
}

#[test]
fn deferred_end_is_cancelled_if_the_owner_returns_without_a_feed() {
    for has_slate in [false, true] {
        let mut network = start_broadcast_with_slate(2, true);
        network.nodes.retain(|&index, _| index != SLATE || has_slate);
        network.start_publisher(STANDBY, 0);
        network.run_for(5.0);
        split_nodes(&mut network, &[PRIMARY, FIRST_ORIGIN], FIRST_ORIGIN + 2);
        network.run_for(5.0);
        network.get_node(PRIMARY).source.has_chunk = false;
        run_until_exit(&mut network, STANDBY, 5.0);
        network.cuts.clear();
        run_until_exit(&mut network, STANDBY, 10.0);
        assert!(network.last_chunk_times.is_empty(), "the broadcast has ended");
        assert!(!network.nodes.contains_key(&STANDBY), "the standby still waits");
    }
}

#[test]
fn deferred_end_is_cancelled_if_the_owner_has_signed_in_the_split_and_stopped() {
    for (is_slate_with_owner, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut network = start_broadcast_with_slate(3, true);
        network.start_publisher(STANDBY, 0);
        network.run_for(5.0);
        let side = [STANDBY, FIRST_ORIGIN, SLATE];
        split_nodes(&mut network, &side[..3 - usize::from(is_slate_with_owner)], FIRST_ORIGIN + 3);
        network.run_for(5.0);
        run_until_exit(&mut network, STANDBY, 5.0);
        network.nodes.remove(&PRIMARY);
        if is_restarted {
            network.start_publisher(PRIMARY, 0);
            network.get_node(PRIMARY).source.has_chunk = false;
        }
        run_until_exit(&mut network, STANDBY, 5.0);
        network.cuts.clear();
        run_until_exit(&mut network, STANDBY, 10.0);
        assert!(network.last_chunk_times.is_empty(), "the broadcast has ended");
        assert!(!network.nodes.contains_key(&STANDBY), "the standby still waits");
    }
}

#[test]
fn deferred_end_of_a_slate_completes_beside_an_owner_without_a_feed() {
    let mut network = start_broadcast_with_slate(3, true);
    network.get_node(PRIMARY).source.has_chunk = false;
    network.run_for(5.0);
    network.nodes.remove(&FIRST_ORIGIN);
    network.run_for(5.0);
    run_until_exit(&mut network, SLATE, 5.0);
    assert!(network.last_chunk_times.is_empty(), "the slate has not waited");
    network.start_origin(FIRST_ORIGIN);
    run_until_exit(&mut network, SLATE, 10.0);
    assert!(network.nodes[&network.topology.viewers.start].has_ended, "the end is lost");
}
