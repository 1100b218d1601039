//! Viewers that wait for the first chunk.

use tollbridge_proto::{Bitrate, LAYER_COUNT, Phase, Role, ViewerLimits};

use crate::network::{Network, PUBLISHER_ROLE};

const ORIGIN: usize = 0;
const RELAY: usize = 1;
const LEAF: usize = 2;

/// Returns a network without a publisher, in which [`RELAY`] holds the origin's only slot.
fn start_waiting_viewers(leaf_limits: ViewerLimits) -> Network {
    let mut network = Network::new(1, 6);
    network.nodes[ORIGIN].peer.set_fixed_budget(Some(Bitrate::from_kbps(400)));
    network.add_node(Role::Viewer);
    network.run_for(5_000);
    network.add_node(Role::Viewer);
    network.nodes[LEAF].peer.set_limits(network.now, leaf_limits);
    network.run_for(15_000);
    network
}

#[test]
fn chunks_that_a_parent_pushes_play_only_once_an_origin_has_confirmed_their_clock() {
    let mut network = start_waiting_viewers(ViewerLimits::default());
    assert_eq!(network.get_status(RELAY).child_count, 1);
    network.nodes[LEAF].blocked_sender = Some(ORIGIN);
    network.add_node(PUBLISHER_ROLE);
    network.run_for(8_000);
    let status = network.get_status(LEAF);
    assert!(status.base_age_ms.is_some_and(|age_ms| age_ms < 400), "{status:?}");
    assert_eq!((status.stream_time_ms, &network.nodes[LEAF].outcomes), (None, &Vec::new()));
    assert!(network.nodes[LEAF].peer.find_start_segment().is_none());

    network.nodes[LEAF].blocked_sender = None;
    network.run_for(6_000);
    assert_eq!(network.get_phase(LEAF), Phase::Live);
}

#[test]
fn segments_of_another_timeline_are_discarded_when_an_origin_tells_the_clock() {
    let mut network = start_waiting_viewers(ViewerLimits::default());
    network.nodes[LEAF].blocked_sender = Some(ORIGIN);
    let publisher = network.add_node(PUBLISHER_ROLE);
    network.run_for(1_000);
    assert!(network.get_status(LEAF).base_age_ms.is_some());
    // New servers, of which only the leaf hears, start another timeline and sign from its chunk 11 on.
    let locators = std::mem::take(&mut network.nodes[ORIGIN].locators);
    [RELAY, publisher].into_iter().for_each(|index| network.nodes[index].locators.clear());
    let origin = network.add_node_with_key(Role::Origin, ORIGIN);
    network.nodes[origin].locators = locators;
    network.skip_chunks(5);
    network.add_node(PUBLISHER_ROLE);
    network.run_for(5_000);
    assert!(network.get_status(LEAF).stream_time_ms.is_some());
    // The old chunks would be due from 6 s on, and the first new keyframe at 9 s.
    network.run_for(3_500);
    assert_eq!(network.nodes[LEAF].outcomes, []);
}

#[test]
fn viewer_that_does_not_relay_waits_on_under_2_mb_an_hour_in_each_direction() {
    let mut network = start_waiting_viewers(ViewerLimits { relay: false, ..Default::default() });
    network.run_for(580_000);
    let status = network.get_status(LEAF);
    assert_eq!((status.phase, status.stripes.len()), (Phase::Waiting, 1));
    let (sent, received_bytes) = (status.counters.sent, status.counters.received_bytes);
    assert_eq!(sent.probe, 0);
    assert!(sent.get_total().max(received_bytes) * 6 < 2_000_000, "{sent:?}, {received_bytes}");
}

#[test]
fn viewer_that_declines_to_share_meets_no_viewer_while_it_waits() {
    let limits = ViewerLimits { relay: false, is_servers_only: true, ..Default::default() };
    let network = start_waiting_viewers(limits);
    assert_eq!([RELAY, LEAF].map(|index| network.get_status(index).neighbour_count), [1, 1]);
}

#[test]
fn viewer_that_consents_late_in_a_wait_finds_parents_for_every_layer() {
    let limits = ViewerLimits { relay: false, is_servers_only: true, ..Default::default() };
    let mut network = start_waiting_viewers(limits);
    network.nodes[ORIGIN].peer.set_fixed_budget(Some(Bitrate::from_kbps(20_000)));
    network.run_for(300_000);
    assert_eq!(network.get_status(LEAF).target_layer_count, 1);
    network.nodes[LEAF].peer.set_limits(network.now, ViewerLimits::default());
    network.run_for(5_000);
    let status = network.get_status(LEAF);
    assert_eq!((status.target_layer_count, status.neighbour_count), (LAYER_COUNT, 2));
}
