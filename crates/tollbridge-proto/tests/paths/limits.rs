//! The user's limits at a relay with children.

use tollbridge_proto::{Bitrate, LAYER_COUNT, Role, ViewerLimits};

use crate::network::{Network, PUBLISHER_ROLE};

const ORIGIN: usize = 0;
const RELAY: usize = 2;

/// Returns a network in which four viewers get every layer from [`RELAY`], and those viewers.
fn start_relay() -> (Network, [usize; 4]) {
    let mut network = Network::new(1, 3);
    let max_upload = Some(Bitrate::from_kbps(1_600));
    set_limits(&mut network, ORIGIN, ViewerLimits { max_upload, ..ViewerLimits::default() });
    network.add_node(PUBLISHER_ROLE);
    network.add_node(Role::Viewer);
    network.run_for(10_000);
    let children = [(); 4].map(|()| network.add_node(Role::Viewer));
    for child in children {
        set_limits(&mut network, child, ViewerLimits { relay: false, ..ViewerLimits::default() });
    }
    network.run_for(40_000);
    let top_stripe = network.get_status(RELAY).stripes.pop().unwrap();
    assert!(top_stripe.layer == LAYER_COUNT - 1 && top_stripe.subtree_size >= 3, "{top_stripe:?}");
    (network, children)
}

fn set_limits(network: &mut Network, index: usize, limits: ViewerLimits) {
    network.nodes[index].peer.set_limits(network.now, limits);
}

#[test]
fn relay_receives_no_layer_above_a_lowered_limit_after_the_handover() {
    for max_layer_count in [1, 2] {
        let (mut network, _) = start_relay();
        let limits = ViewerLimits { max_layer_count, ..ViewerLimits::default() };
        set_limits(&mut network, RELAY, limits);
        network.run_for(2_500);
        let start_bytes = network.get_status(RELAY).counters.received_bytes;
        network.run_for(8_000);
        let status = network.get_status(RELAY);
        assert_eq!(status.stripes.last().unwrap().layer, max_layer_count - 1);
        // Each layer has 200 kbit/s.
        let rate_kbps = (status.counters.received_bytes - start_bytes) / 1_000;
        assert!(rate_kbps < 200 * (max_layer_count as u64 + 1), "rate_kbps={rate_kbps}");
    }
}

#[test]
fn children_of_a_relay_that_lowers_its_layer_limit_keep_every_layer() {
    let (mut network, children) = start_relay();
    set_limits(&mut network, ORIGIN, ViewerLimits::default());
    network.nodes[ORIGIN].peer.set_fixed_budget(Some(Bitrate::from_kbps(20_000)));
    network.run_for(5_000);
    assert!(network.get_status(RELAY).stripes.last().unwrap().subtree_size >= 3);
    set_limits(&mut network, RELAY, ViewerLimits { max_layer_count: 1, ..ViewerLimits::default() });
    network.run_for(1_000);
    let status = network.get_status(RELAY);
    assert_eq!(status.stripes.len(), 1, "the children have not moved");
    network.run_for(9_000);
    for child in children {
        let outcomes = &network.nodes[child].outcomes;
        assert_eq!(outcomes[outcomes.len() - 50..], [Ok(LAYER_COUNT); 50], "child={child}");
    }
}

#[test]
fn handover_ends_within_the_upload_quota() {
    let (mut network, _) = start_relay();
    let start_bytes = network.get_status(RELAY).quota_used_bytes;
    let upload_quota_bytes = Some(start_bytes + 3_000_000);
    set_limits(&mut network, RELAY, ViewerLimits { upload_quota_bytes, ..ViewerLimits::default() });
    network.run_for(12_000);
    // Control traffic continues after the quota.
    let sent_bytes = network.get_status(RELAY).quota_used_bytes - start_bytes;
    assert!((2_900_000..3_100_000).contains(&sent_bytes), "sent_bytes={sent_bytes}");
}
