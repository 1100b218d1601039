//! Round trips of seconds, as behind an upload that fills a deep buffer.

use tollbridge_proto::{Duration, Role};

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
