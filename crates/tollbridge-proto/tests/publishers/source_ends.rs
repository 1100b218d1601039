//! Whether the end of a publisher's source, or of its duration, ends the broadcast.

use std::ops::Range;

use tollbridge_proto::Phase;

use crate::network::{Network, ORIGINS, PRIMARY, STANDBY, Topology};
use crate::start_broadcast_with_standby;

const THREE_ORIGINS: Range<usize> = 2..5;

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

/// Cuts the nodes of `side` off from every other node below `node_count`.
fn split_nodes(network: &mut Network, side: &[usize], node_count: usize) {
    for other in (0..node_count).filter(|other| !side.contains(other)) {
        network.cuts.extend(side.iter().map(|&own| (own.min(other), own.max(other))));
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

#[test]
fn source_ends_the_broadcast_after_an_origin_was_lost_under_a_slate() {
    let mut network = Network::default();
    network.start_origins();
    network.start_publisher(STANDBY, 0);
    network.get_node(STANDBY).source.priority = 0;
    network.start_viewers();
    network.run_for(5.0);
    network.nodes.remove(&ORIGINS.start);
    network.run_for(10.0);
    network.start_publisher(PRIMARY, 0);
    assert!(end_source(&mut network, PRIMARY), "the broadcast has not ended");
}
