//! Data packets, replays and address changes.

use proptest::prelude::*;
use tollbridge_proto::Duration;
use tollbridge_proto::session::{CloseReason, DropReason, HEADER_BYTES, SessionEvent};

use super::network::{Datagram, Network, create_address};

#[test]
fn seal_keeps_earlier_bytes_and_does_not_reallocate() {
    let mut network = Network::create_connected_pair();
    let id = network.get_id(0, 1);
    let mut buffer = Vec::with_capacity(3 + 24 + 4);
    buffer.extend([&b"abc"[..], &[0; HEADER_BYTES], b"data"].concat());
    let destination = network.nodes[0].sessions.seal(network.now, id, &mut buffer, 3);
    assert_eq!(destination, Some(create_address(1)));
    assert_eq!((buffer.len(), buffer.capacity()), (31, 31));
    let receiver = &mut network.nodes[1].sessions;
    let opened = receiver.handle_datagram(network.now, create_address(0), &mut buffer[3..]);
    assert_eq!(opened.unwrap().unwrap().1, b"data");

    network.nodes[0].sessions.close(id);
    assert_eq!(network.nodes[0].sessions.seal(network.now, id, &mut buffer, 3), None);
    assert_eq!(buffer, b"abc");
}

#[test]
fn reordered_and_duplicated_packets_arrive_once() {
    let mut network = Network::create_connected_pair();
    network.jitter = Duration::from_millis(150);
    network.duplicate_ratio = 0.5;
    let expected: Vec<_> = (0..2_000_u32).map(u32::to_be_bytes).collect();
    for plaintext in &expected {
        network.send(0, 1, plaintext);
        network.run_for_millis(1);
    }
    network.run_for_millis(200);
    let received = &mut network.nodes[1].received;
    assert!(!received.is_sorted());
    received.sort();
    assert_eq!(*received, expected);
}

#[test]
fn forged_counter_does_not_advance_window() {
    let mut network = Network::create_connected_pair();
    let datagram = network.seal(0, network.get_id(0, 1), b"data");
    let mut forged = datagram.clone();
    forged.bytes[4] = 0x7f;
    network.deliver(forged);
    network.deliver(datagram);
    assert_eq!(network.nodes[1].drops, [DropReason::AuthenticationFailed]);
    assert_eq!(network.nodes[1].received, [b"data"]);
}

#[test]
fn address_change_is_followed_after_one_round_trip() {
    let mut network = Network::create_connected_pair();
    let id = network.get_id(1, 0);
    let delayed = network.seal(0, network.get_id(0, 1), b"from the old address");
    network.nodes[0].address = create_address(5);
    network.send(0, 1, b"from the new address");
    network.run_for_millis(59);
    assert_eq!(network.nodes[1].received.len(), 1);
    assert_eq!(network.nodes[1].sessions.get_contact(id).unwrap().locator, create_address(0));
    network.run_for_millis(1);
    assert_eq!(network.nodes[1].sessions.get_contact(id).unwrap().locator, create_address(5));

    network.deliver(delayed);
    network.assert_connectivity();
    assert_eq!(network.count_bytes_to(create_address(0)), 0);

    network.restart_node(1);
    let id = network.get_id(0, 1);
    network.send(0, 1, b"");
    network.run_for_millis(40);
    assert_eq!(network.nodes[0].events, [SessionEvent::Closed { id, reason: CloseReason::Reset }]);
}

#[test]
fn each_new_address_is_reported_as_one_challenge() {
    let mut network = Network::create_connected_pair();
    for number in [5, 6] {
        network.nodes[0].address = create_address(number);
        // The other side gets no echo reply, so it repeats its challenge.
        let challengers = [(); 2].map(|()| {
            network.send(0, 1, &[0; 100]);
            network.run_for_millis(30);
            network.loss_ratio = 1.0;
            network.run_for_millis(200);
            network.loss_ratio = 0.0;
            network.nodes[0].sessions.take_challenger()
        });
        assert_eq!(challengers, [Some(network.get_id(0, 1)), None]);
    }
}

#[test]
fn address_change_survives_loss() {
    let mut network = Network::create_connected_pair();
    network.loss_ratio = 0.3;
    for number in 5..25 {
        network.nodes[0].address = create_address(number);
        for _ in 0..60 {
            network.send(0, 1, b"feedback");
            network.run_for_millis(50);
        }
        let contact = network.nodes[1].sessions.get_contact(network.get_id(1, 0));
        assert_eq!(contact, Some(network.get_contact(0)));
    }
}

#[test]
fn spoofed_source_is_not_followed_and_gets_no_more_bytes_than_it_sent() {
    let mut network = Network::create_connected_pair();
    let spoofed = create_address(9);
    for packet_count in 1..50 {
        let datagram = network.seal(0, network.get_id(0, 1), b"");
        network.deliver(Datagram { source: spoofed, ..datagram });
        network.send(1, 0, &[0; 1_000]);
        assert!(network.count_bytes_to(spoofed) <= packet_count * 24);
        network.run_for_millis(200);
    }
    assert!(network.count_bytes_to(spoofed) > 0);
    network.assert_connectivity();
}

#[test]
fn punch_is_ignored() {
    let mut network = Network::create_pair();
    network.nodes[0].sessions.send_punch(network.now, create_address(1));
    let mut buffer = Vec::new();
    let destination = network.nodes[0].sessions.poll_transmit(network.now, &mut buffer);
    assert_eq!((destination, &buffer[..]), (Some(create_address(1)), &[5][..]));
    let receiver = &mut network.nodes[1].sessions;
    assert_eq!(receiver.handle_datagram(network.now, create_address(0), &mut buffer), Ok(None));
    assert_eq!(receiver.poll_transmit(network.now, &mut buffer), None);
}

proptest! {
    #[test]
    fn arbitrary_datagram_is_dropped_without_amplification(
        packet_type in prop_oneof![0..5_u8, 6..=u8::MAX],
        size in prop_oneof![prop::sample::select(vec![0, 9, 23, 24, 28, 37, 93, 94, 157, 158]), 0..1_500_usize],
        mut bytes in prop::collection::vec(any::<u8>(), 1_500),
    ) {
        bytes[0] = packet_type;
        bytes.truncate(size);
        let mut network = Network::create_connected_pair();
        let (source, destination) = (create_address(9), create_address(1));
        network.deliver(Datagram { sent_at: network.now, source, destination, bytes });
        prop_assert_eq!(network.nodes[1].drops.len(), 1);
        prop_assert!(network.count_bytes_to(source) <= size);
        network.assert_connectivity();
    }
}
