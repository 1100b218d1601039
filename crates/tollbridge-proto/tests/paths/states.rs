//! The phases, skip reasons and reports of a viewer without a picture.

use tollbridge_proto::{Phase, Role, SkipReason};

use crate::network::{Network, PUBLISHER_ROLE};

const ORIGIN: usize = 0;
const PUBLISHER: usize = 1;
const VIEWER: usize = 2;

fn start_broadcast(playout_delay_s: u64) -> Network {
    let mut network = Network::new(1, playout_delay_s);
    network.add_node(PUBLISHER_ROLE);
    network.add_node(Role::Viewer);
    network.run_for(15_000);
    assert_eq!(network.get_phase(VIEWER), Phase::Live);
    network
}

#[test]
fn viewer_that_loses_its_network_in_a_feed_outage_reports_disconnected() {
    let mut network = start_broadcast(3);
    network.nodes[ORIGIN].blocked_sender = Some(PUBLISHER);
    network.run_for(5_000);
    assert_eq!(network.nodes[VIEWER].outcomes.last(), Some(&Err(SkipReason::NoFeed)));
    network.nodes[VIEWER].blocked_sender = Some(ORIGIN);
    network.run_for(6_000);
    assert_eq!(network.nodes[VIEWER].outcomes.last(), Some(&Err(SkipReason::Disconnected)));
}

#[test]
fn viewer_without_an_origin_is_unreachable_by_its_first_skip() {
    let mut network = start_broadcast(10);
    network.nodes[VIEWER].blocked_sender = Some(ORIGIN);
    network.run_for(10_600);
    assert_eq!(network.nodes[VIEWER].outcomes.last(), Some(&Err(SkipReason::Disconnected)));
    assert_eq!(network.get_phase(VIEWER), Phase::Unreachable);
}

#[test]
fn path_that_drops_blocks_is_no_lack_of_capacity() {
    let mut network = start_broadcast(3);
    network.nodes[VIEWER].max_datagram_bytes = 600;
    for _ in 0..200 {
        network.run_for(100);
        assert_ne!(network.get_phase(VIEWER), Phase::NoCapacity);
    }
    let outcomes = &network.nodes[VIEWER].outcomes;
    assert_eq!(outcomes[outcomes.len() - 80..], [Err(SkipReason::Late); 80]);
}

#[test]
fn viewer_that_waits_for_the_broadcast_reports_no_skip() {
    let mut network = Network::new(1, 3);
    let viewer = network.add_node(Role::Viewer);
    for second in 0..40 {
        if second == 20 {
            network.add_node(PUBLISHER_ROLE);
        }
        network.run_for(1_000);
        assert_eq!(network.get_status(viewer).audience.recent_skip_count, 0, "second={second}");
    }
    assert_eq!(network.get_phase(viewer), Phase::Live);
}

#[test]
fn viewer_that_cannot_start_during_the_broadcast_reports_skips() {
    let mut network = start_broadcast(3);
    let viewer = network.add_node(Role::Viewer);
    network.nodes[viewer].max_datagram_bytes = 600;
    network.run_for(15_000);
    assert!(network.get_status(viewer).audience.recent_skip_count >= 50);
}
