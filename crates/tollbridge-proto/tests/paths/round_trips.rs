//! Round trips of seconds, as behind an upload that fills a deep buffer.

use tollbridge_proto::{Duration, LAYER_COUNT, Phase, Role};

use crate::network::{Network, PUBLISHER_ROLE};

#[test]
fn viewer_joins_within_eight_round_trips_of_up_to_2500_ms() {
    for delay_ms in [900, 1_600, 2_500] {
        for origin_count in [1, 4] {
            let mut network = Network::new(origin_count, 3);
            network.add_node(PUBLISHER_ROLE);
            network.run_for(5_000);
            let viewer = network.add_node(Role::Viewer);
            network.nodes[viewer].uplink_delay = Duration::from_millis(delay_ms);
            network.run_for(8 * delay_ms);
            network.nodes[viewer].outcomes.clear();
            network.run_for(20_000);
            let played_count = network.nodes[viewer].outcomes.iter().flatten().count();
            assert!(
                played_count >= 99,
                "delay_ms={delay_ms}, origin_count={origin_count}: {played_count} of 100 chunks"
            );
        }
    }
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
