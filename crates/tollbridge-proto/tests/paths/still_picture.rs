//! Chunks that leave most of their layers' rates unused, and so measure no link.

use tollbridge_proto::stream::Layout;
use tollbridge_proto::{Duration, LAYER_COUNT, Role};

use crate::network::{Network, PUBLISHER_ROLE};

#[test]
fn sole_origin_whose_first_measurements_are_noisy_serves_every_layer_of_a_still_picture() {
    let layer_counts = (1..=16).map(|seed| {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut network = Network::new(1, 3);
        (network.layout, network.max_payload_bytes) = (Layout::default(), 200);
        let [viewer, publisher] = [Role::Viewer, PUBLISHER_ROLE].map(|role| network.add_node(role));
        for _ in 0..200 {
            for index in [0, publisher, viewer] {
                network.nodes[index].uplink_delay = Duration::from_millis(10 * random.u64(..=2));
            }
            network.run_for(10);
        }
        network.nodes.iter_mut().for_each(|node| node.uplink_delay = Duration::ZERO);
        network.run_for(28_000);
        network.nodes[viewer].outcomes.last().copied()
    });
    assert_eq!(Vec::from_iter(layer_counts), [Some(Ok(LAYER_COUNT)); 16]);
}
