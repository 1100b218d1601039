//! Sessions over connections that have certificates.

use tollbridge_proto::Locator;
use tollbridge_proto::session::{
    BOUND_TYPE, CloseReason, DropReason, OVERHEAD_BYTES, Sender, SessionEvent,
};
use tollbridge_proto::transport::{Fingerprints, TransportId};

use super::network::{Datagram, Network, create_address};

/// The local and the remote certificate that nodes 0 and 1 see on a direct connection.
const DIRECT: [[u8; 2]; 2] = [[1, 2], [2, 1]];

fn create_locator(number: usize) -> Locator {
    Locator::new(TransportId::WEBRTC, create_address(number).get_address())
}

fn set_fingerprints(network: &mut Network, local: usize, certificates: Option<[u8; 2]>) {
    let locator = network.nodes[1 - local].address;
    let fingerprints = certificates
        .map(|[local, remote]| Fingerprints { local: [local; 32], remote: [remote; 32] });
    network.nodes[local].sessions.set_fingerprints(locator, fingerprints);
}

fn create_network(certificates: [[u8; 2]; 2]) -> Network {
    let mut network = Network::create_pair();
    (0..2).for_each(|number| network.nodes[number].address = create_locator(number));
    (0..2).for_each(|number| set_fingerprints(&mut network, number, Some(certificates[number])));
    network.connect(0, 1);
    network.run_for_millis(100);
    network
}

/// Exchanges data for `count` round trips, and returns the overhead of each node's next packet.
fn exchange_data(network: &mut Network, count: usize) -> [usize; 2] {
    for _ in 0..count {
        network.send(0, 1, b"data");
        network.send(1, 0, b"data");
        (0..2).for_each(|number| network.drain_node(number));
        network.run_for_millis(50);
    }
    [0, 1].map(|local| {
        let id = network.get_id(local, 1 - local);
        let expected = network.nodes[local].sessions.get_overhead_bytes(id);
        assert_eq!(network.seal(local, id, b"").bytes.len(), expected);
        expected
    })
}

fn create_bound_network() -> Network {
    let mut network = create_network(DIRECT);
    assert_eq!(exchange_data(&mut network, 1), [1, 1]);
    network.clear_records();
    network
}

fn forge_bound_packet(network: &mut Network, source: Locator) {
    let (sent_at, destination) = (network.now, network.nodes[1].address);
    network.deliver(Datagram { sent_at, source, destination, bytes: vec![BOUND_TYPE, 7] });
}

#[test]
fn bound_session_adds_one_byte_across_rekeys() {
    let mut network = create_bound_network();
    network.assert_connectivity();
    let Datagram { source, bytes, .. } = &network.log[0];
    let sender = network.nodes[1].sessions.identify_sender(*source, bytes);
    assert_eq!(sender, Sender::Session(network.get_id(1, 0)));
    network.run_for_millis(400_000);
    assert_eq!(exchange_data(&mut network, 0), [1, 1]);
    network.assert_connectivity();
    assert!(network.nodes.iter().all(|node| node.events.is_empty() && node.drops.is_empty()));
}

#[test]
fn session_stays_sealed_unless_both_ends_see_the_same_two_distinct_certificates() {
    // The second interceptor has the key of node 1, as anyone has that of a native node.
    for certificates in [[[1, 8], [2, 9]], [[1, 2], [2, 9]], [[1, 2], [1, 2]], [[2, 2], [2, 2]]] {
        let mut network = create_network(certificates);
        assert_eq!(exchange_data(&mut network, 200), [OVERHEAD_BYTES; 2], "{certificates:?}");
        assert!(network.log.len() < 420, "{} datagrams", network.log.len());
        network.clear_records();
        forge_bound_packet(&mut network, create_locator(0));
        assert_eq!(network.nodes[1].drops, [DropReason::UnknownSession]);
        network.assert_connectivity();
    }
}

#[test]
fn bound_packet_counts_only_on_the_verified_connection() {
    let mut network = create_bound_network();
    for source in [create_address(0), create_locator(2)] {
        forge_bound_packet(&mut network, source);
        let sender = network.nodes[1].sessions.identify_sender(source, &[BOUND_TYPE, 7]);
        assert_eq!(sender, Sender::Unknown);
    }
    assert!(network.log.is_empty());

    set_fingerprints(&mut network, 1, None);
    set_fingerprints(&mut network, 1, Some(DIRECT[1]));
    forge_bound_packet(&mut network, create_locator(0));
    assert_eq!(network.nodes[1].drops, [DropReason::UnknownSession; 3]);
    assert_eq!(exchange_data(&mut network, 0)[1], OVERHEAD_BYTES);
    assert_eq!(exchange_data(&mut network, 10), [1, 1]);
}

#[test]
fn queued_offer_does_not_reach_the_next_connection() {
    let mut network = create_network(DIRECT);
    network.seal(1, network.get_id(1, 0), b"data");
    network.clear_records();
    set_fingerprints(&mut network, 1, Some([2, 9]));
    network.drain_node(1);
    assert!(network.log.is_empty());
}

#[test]
fn binding_completes_under_loss_and_reordering_without_refusing_data() {
    for seed in 0..16 {
        let mut network = create_network([[1, 1]; 2]);
        (0..2).for_each(|number| set_fingerprints(&mut network, number, Some(DIRECT[number])));
        network.random = fastrand::Rng::with_seed(seed);
        (network.loss_ratio, network.jitter) = (0.2, network.delay * 4);
        assert_eq!(exchange_data(&mut network, 2000), [1, 1], "seed {seed}");
        assert!(network.nodes.iter().all(|node| node.drops.is_empty()), "seed {seed}");
    }
}

#[test]
fn closed_session_is_reset_after_one_answer_to_its_bound_packets() {
    let mut network = create_bound_network();
    let ids = [network.get_id(0, 1), network.get_id(1, 0)];
    network.nodes[1].sessions.close(ids[1]);
    (0..10).for_each(|_| network.send(0, 1, b"data"));
    network.run_for_millis(50);
    assert_eq!(network.count_bytes_to(create_locator(0)), 1);
    network.send(0, 1, b"data");
    network.run_for_millis(50);
    let reason = CloseReason::Reset;
    assert_eq!(network.nodes[0].events, [SessionEvent::Closed { id: ids[0], reason }]);
    assert!(network.nodes[1].received.is_empty());
}

#[test]
fn new_session_on_the_same_connection_binds_again() {
    let mut network = create_bound_network();
    let id = network.get_id(0, 1);
    network.nodes[0].sessions.close(id);
    network.connect(0, 1);
    network.run_for_millis(70);
    assert_eq!(exchange_data(&mut network, 0), [OVERHEAD_BYTES; 2]);
    assert_eq!(exchange_data(&mut network, 2), [1, 1]);
    network.assert_connectivity();
}

#[test]
fn bound_session_follows_its_connection_to_another_locator() {
    let mut network = create_bound_network();
    set_fingerprints(&mut network, 1, None);
    network.nodes[0].address = create_locator(5);
    set_fingerprints(&mut network, 1, Some(DIRECT[1]));
    assert_eq!(exchange_data(&mut network, 20), [1, 1]);
    network.assert_connectivity();
}
