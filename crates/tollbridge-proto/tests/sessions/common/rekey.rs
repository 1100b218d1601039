//! Key replacement, which the caller must not notice.

use std::collections::BTreeSet;

use tollbridge_proto::Duration;
use tollbridge_proto::session::{CloseReason, DropReason, SessionEvent};

use super::network::Network;

fn exchange_packets(network: &mut Network, packet_count: usize, interval_millis: u64) {
    for _ in 0..packet_count {
        network.send(0, 1, b"forward");
        network.send(1, 0, b"reverse");
        network.run_for_millis(interval_millis);
    }
    network.run_for_millis(1_000);
}

fn count_epochs(network: &Network) -> usize {
    let source = network.nodes[0].address;
    let packets = network.log.iter().filter(|sent| sent.source == source && sent.bytes[0] >= 0x80);
    packets.map(|sent| &sent.bytes[..4]).collect::<BTreeSet<_>>().len()
}

#[test]
fn rekey_loses_no_packet_and_reports_no_event() {
    let mut network = Network::create_connected_pair();
    network.jitter = Duration::from_millis(300);
    exchange_packets(&mut network, 30_000, 20);
    assert_eq!(count_epochs(&network), 5);
    for node in &network.nodes {
        assert_eq!((node.received.len(), &node.events[..]), (30_000, &[][..]));
    }
}

#[test]
fn session_survives_rekeys_under_loss() {
    for interval_millis in [200, 20_000] {
        let mut network = Network::create_connected_pair();
        network.loss_ratio = 0.3;
        network.duplicate_ratio = 0.1;
        network.jitter = Duration::from_millis(100);
        exchange_packets(&mut network, 7_200_000 / interval_millis as usize, interval_millis);
        assert!(count_epochs(&network) > 45);
        assert!(network.nodes.iter().all(|node| node.events.is_empty()));
    }
}

#[test]
fn rekey_survives_outage_after_response() {
    let mut network = Network::create_connected_pair();
    while network.log.len() < 2 {
        network.run_for_millis(10);
    }
    network.loss_ratio = 1.0;
    network.run_for_millis(20_000);
    network.loss_ratio = 0.0;
    network.run_for_millis(1_000);
    assert!(network.nodes.iter().all(|node| node.events.is_empty()));
    network.assert_connectivity();
}

#[test]
fn previous_keys_are_discarded() {
    let mut network = Network::create_connected_pair();
    let delayed = network.seal(0, network.get_id(0, 1), b"delayed");
    network.run_for_millis(145_000);
    network.clear_records();
    network.deliver(delayed);
    network.run_for_millis(100);
    assert_eq!(network.nodes[1].drops, [DropReason::UnknownSession]);
    network.assert_connectivity();
}

#[test]
fn session_closes_when_keys_expire() {
    let mut network = Network::create_connected_pair();
    let ids = [network.get_id(0, 1), network.get_id(1, 0)];
    network.loss_ratio = 1.0;
    network.run_for_millis(179_000);
    assert!(network.nodes.iter().all(|node| node.events.is_empty()));
    network.run_for_millis(1_000);
    for (node, id) in network.nodes.iter().zip(ids) {
        assert_eq!(node.events, [SessionEvent::Closed { id, reason: CloseReason::RekeyFailed }]);
    }
}

#[test]
fn rekey_with_restarted_peer_reports_replacement() {
    let mut network = Network::create_connected_pair();
    network.restart_node(1);
    network.run_for_millis(145_000);
    assert_eq!(network.nodes[0].events, [SessionEvent::Replaced { id: network.get_id(0, 1) }]);
    network.assert_connectivity();
}
