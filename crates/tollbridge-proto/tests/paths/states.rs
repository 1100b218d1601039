//! The phases, skip reasons and reports of a viewer without a picture.

use tollbridge_proto::{Bitrate, Phase, Role, SkipReason};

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

#[test]
fn refused_viewer_reports_no_capacity_through_a_short_loss_of_its_origin() {
    let mut network = start_broadcast(3);
    network.nodes[ORIGIN].peer.set_fixed_budget(Some(Bitrate::ZERO));
    network.nodes[VIEWER].peer.set_fixed_budget(Some(Bitrate::ZERO));
    network.run_for(1_000);
    let viewer = network.add_node(Role::Viewer);
    network.run_for(10_000);
    for step in 0..60 {
        network.nodes[viewer].blocked_sender = (step < 28).then_some(ORIGIN);
        assert_eq!(network.get_phase(viewer), Phase::NoCapacity, "step={step}");
        network.run_for(100);
    }
}

/// Returns the phase of a viewer, 20 s after its start behind an IPv4 path with `mtu_bytes`.
fn join_with_mtu(mtu_bytes: usize) -> Phase {
    let mut network = start_broadcast(3);
    let viewer = network.add_node(Role::Viewer);
    network.nodes[viewer].max_datagram_bytes = mtu_bytes - 28;
    network.run_for(20_000);
    network.get_phase(viewer)
}

#[test]
fn viewer_plays_behind_a_path_mtu_of_1_128() {
    assert_eq!(join_with_mtu(1_128), Phase::Live);
}

#[test]
fn viewer_behind_a_smaller_path_mtu_plays_or_names_the_cause() {
    for mtu_bytes in [576, 1_000, 1_100] {
        assert_eq!(join_with_mtu(mtu_bytes), Phase::MtuTooSmall, "mtu_bytes={mtu_bytes}");
    }
}

#[test]
fn viewer_names_a_falling_path_mtu_until_full_blocks_arrive_again() {
    let mut network = start_broadcast(3);
    network.nodes[VIEWER].max_datagram_bytes = 972;
    network.run_for(12_000);
    for step in 0..300 {
        assert_eq!(network.get_phase(VIEWER), Phase::MtuTooSmall, "step={step}");
        network.run_for(200);
    }
    network.nodes[VIEWER].max_datagram_bytes = usize::MAX;
    network.run_for(8_000);
    assert_eq!(network.get_phase(VIEWER), Phase::Live);
}

#[test]
fn base_layer_returns_within_1200_ms_when_the_feed_returns_at_one_of_ten() {
    const ORIGIN_COUNT: usize = 10;
    let mut network = Network::new(ORIGIN_COUNT, 3);
    let [publisher, viewer] = [PUBLISHER_ROLE, Role::Viewer].map(|role| network.add_node(role));
    network.run_for(10_000);
    for fed_index in 0..ORIGIN_COUNT {
        let origins = &mut network.nodes[..ORIGIN_COUNT];
        origins.iter_mut().for_each(|origin| origin.blocked_sender = Some(publisher));
        network.run_for(20_000);
        network.nodes[fed_index].blocked_sender = None;
        let has_feed = (0..500).any(|_| {
            network.run_for(10);
            network.get_phase(fed_index) == Phase::Live
        });
        assert!(has_feed, "fed_index={fed_index}");
        network.run_for(1_200);
        let base_age_ms = network.get_status(viewer).base_age_ms;
        assert!(base_age_ms < Some(1_200), "fed_index={fed_index}: {base_age_ms:?}");
    }
}

#[test]
fn viewer_that_a_neighbour_supplies_is_not_disconnected() {
    let mut network = start_broadcast(3);
    let viewer = network.add_node(Role::Viewer);
    network.run_for(15_000);
    network.nodes[viewer].blocked_sender = Some(ORIGIN);
    network.run_for(8_000);
    network.nodes[viewer].outcomes.clear();
    // The next chunks arrive before these are due.
    network.skip_chunks(5);
    network.run_for(6_000);
    let outcomes = &network.nodes[viewer].outcomes;
    let mut reasons: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    reasons.dedup();
    assert_eq!(reasons, [SkipReason::Late]);
}

#[test]
fn viewer_that_is_refused_after_an_outage_reports_no_capacity_for_later_chunks() {
    let mut network = start_broadcast(3);
    // The old process can neither send nor receive without an address.
    let locators = std::mem::take(&mut network.nodes[ORIGIN].locators);
    network.run_for(4_000);
    let origin = network.add_node_with_key(Role::Origin, ORIGIN);
    network.nodes[origin].locators = locators;
    network.nodes[origin].peer.set_fixed_budget(Some(Bitrate::ZERO));
    network.run_for(3_000);
    assert!(!network.nodes[VIEWER].outcomes.contains(&Err(SkipReason::NoCapacity)));
    network.run_for(4_000);
    assert_eq!(network.nodes[VIEWER].outcomes.last(), Some(&Err(SkipReason::NoCapacity)));
}

#[test]
fn viewer_that_loses_its_slot_reports_no_capacity_from_its_first_skip() {
    let mut network = start_broadcast(3);
    network.nodes[ORIGIN].peer.set_fixed_budget(Some(Bitrate::ZERO));
    network.run_for(10_000);
    let outcomes = &network.nodes[VIEWER].outcomes;
    let mut reasons: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    reasons.dedup();
    assert_eq!(reasons, [SkipReason::NoCapacity]);
}
