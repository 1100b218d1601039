//! Round trips of seconds, as behind an upload that fills a deep buffer.

use tollbridge_proto::{Duration, LAYER_COUNT, Phase, Role};

use crate::network::{Network, PUBLISHER_ROLE};

/// Starts a viewer whose uplink has `delay_ms`, and returns the chunks that it plays of 100, from
/// eight round trips later.
fn join_delayed_viewer(origin_count: usize, delay_ms: u64) -> usize {
    let mut network = Network::new(origin_count, 3);
    network.add_node(PUBLISHER_ROLE);
    network.run_for(5_000);
    let viewer = network.add_node(Role::Viewer);
    network.nodes[viewer].uplink_delay = Duration::from_millis(delay_ms);
    network.run_for(8 * delay_ms);
    network.nodes[viewer].outcomes.clear();
    network.run_for(20_000);
    network.nodes[viewer].outcomes.iter().flatten().count()
}

#[test]
fn viewer_joins_within_eight_round_trips_of_up_to_2500_ms() {
    for delay_ms in [900, 1_600, 2_500] {
        for origin_count in [1, 4] {
            let played_count = join_delayed_viewer(origin_count, delay_ms);
            assert!(
                played_count >= 99,
                "delay_ms={delay_ms}, origin_count={origin_count}: {played_count} of 100 chunks"
            );
        }
    }
}

/// Known issue: at a sole origin, the viewer connects and plays nothing.
#[test]
#[should_panic(expected = "the viewer does not play")]
fn viewer_joins_behind_an_uplink_queue_of_over_3_s() {
    let played_counts = [3_000, 3_500, 4_000].map(|delay_ms| join_delayed_viewer(1, delay_ms));
    let has_played = played_counts.iter().all(|&count| count >= 99);
    assert!(has_played, "the viewer does not play: {played_counts:?} of 100 chunks");
}

/// Returns the publisher's phase and the viewer's last outcome, 40 s after the publisher's uplink
/// has gained `delay_ms` at the time `start_ms`.
fn delay_publisher(start_ms: u64, delay_ms: u64) -> (Phase, Option<usize>) {
    let mut network = Network::new(3, 3);
    let [publisher, viewer] = [PUBLISHER_ROLE, Role::Viewer].map(|role| network.add_node(role));
    network.run_for(start_ms);
    network.nodes[publisher].uplink_delay = Duration::from_millis(delay_ms);
    network.run_for(40_000);
    let layer_count = network.nodes[viewer].outcomes.last().and_then(|outcome| outcome.ok());
    (network.get_phase(publisher), layer_count)
}

#[test]
fn publisher_whose_chunks_arrive_stays_live_behind_a_round_trip_of_2_s() {
    for delay_ms in [1_600, 2_000] {
        let expected = (Phase::Live, Some(LAYER_COUNT));
        assert_eq!(delay_publisher(10_000, delay_ms), expected, "delay_ms={delay_ms}");
    }
}

/// Known issue: an answer that is over 1.5 s old permits no new epoch.
#[test]
#[should_panic(expected = "the publisher does not start")]
fn publisher_starts_behind_a_round_trip_of_2_s() {
    let expected = (Phase::Live, Some(LAYER_COUNT));
    assert_eq!(delay_publisher(0, 2_000), expected, "the publisher does not start");
}

/// Restarts the origin of a viewer whose uplink has gained `delay_ms`, and returns the chunks that
/// it plays of 100, from ten round trips later.
fn restart_origin_of_delayed_viewer(delay_ms: u64) -> usize {
    let mut network = Network::new(1, 3);
    let [_, viewer] = [PUBLISHER_ROLE, Role::Viewer].map(|role| network.add_node(role));
    network.run_for(10_000);
    for step in 1..=20 {
        network.nodes[viewer].uplink_delay = Duration::from_millis(delay_ms * step / 20);
        network.run_for(200);
    }
    network.run_for(20_000);
    // The old process can neither send nor receive without an address.
    let locators = std::mem::take(&mut network.nodes[0].locators);
    let origin = network.add_node_with_key(Role::Origin, 0);
    network.nodes[origin].locators = locators;
    network.run_for(10 * delay_ms);
    network.nodes[viewer].outcomes.clear();
    network.run_for(20_000);
    network.nodes[viewer].outcomes.iter().flatten().count()
}

#[test]
fn viewer_behind_a_long_uplink_queue_keeps_its_session_with_a_restarted_origin() {
    for delay_ms in [1_200, 1_800, 2_400] {
        assert!(restart_origin_of_delayed_viewer(delay_ms) > 0, "delay_ms={delay_ms}");
    }
}

#[test]
fn restarted_origin_grants_its_only_slot_to_a_viewer_behind_a_long_uplink_queue() {
    for delay_ms in [1_200, 1_800, 2_400] {
        let played_count = restart_origin_of_delayed_viewer(delay_ms);
        assert!(played_count >= 99, "delay_ms={delay_ms}: {played_count} of 100 chunks");
    }
}
