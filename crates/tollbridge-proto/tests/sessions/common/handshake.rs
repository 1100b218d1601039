//! Opening, replacing and limiting sessions.

use tollbridge_proto::session::{
    CloseReason, DropReason, InboundPolicy, SessionConfig, SessionEvent, SessionLimits,
};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::{Duration, Instant};

use super::network::{Datagram, GREETING, Network, create_address, create_config};

fn create_limited_config(number: usize, limits: SessionLimits) -> SessionConfig {
    SessionConfig { limits, ..create_config(number) }
}

#[test]
fn handshake_takes_one_round_trip_and_has_documented_wire_format() {
    let mut network = Network::create_pair();
    let id = network.connect(0, 1);
    assert_eq!(network.connect(0, 1), id);
    network.run_for_millis(40);
    assert_eq!(network.nodes[0].events, [SessionEvent::Established { id, is_initiator: true }]);
    assert_eq!(network.nodes[1].sessions.find(&network.get_contact(0).key), None);

    network.run_for_millis(20);
    let id = network.get_id(1, 0);
    assert_eq!(network.nodes[1].events, [SessionEvent::Established { id, is_initiator: false }]);
    assert_eq!(network.nodes[1].sessions.get_contact(id), Some(network.get_contact(0)));
    assert_eq!(network.list_sizes(), [158, 94, GREETING.len() + 24]);
    assert_eq!([network.log[0].bytes[0], network.log[1].bytes[0]], [1, 2]);
    network.assert_connectivity();
}

#[test]
fn equal_seeds_give_equal_wire_bytes() {
    let [first, second] = [(); 2].map(|()| {
        let mut network = Network::create_pair();
        network.connect(0, 1);
        network.run_for_millis(400_000);
        network.log.into_iter().map(|sent| (sent.sent_at, sent.bytes)).collect::<Vec<_>>()
    });
    assert_eq!(first, second);
}

#[test]
fn connect_retransmits_and_then_fails() {
    let mut network = Network::create_pair();
    network.loss_ratio = 1.0;
    let id = network.connect(0, 1);
    network.run_for_millis(1_499);
    let times: Vec<_> = network.log.iter().map(|sent| sent.sent_at.as_micros() / 1_000).collect();
    assert_eq!(times, [0, 150, 400, 800]);
    assert_eq!(network.nodes[0].events, []);
    network.run_for_millis(1);
    assert_eq!(network.nodes[0].events, [SessionEvent::ConnectFailed { id }]);
    assert_eq!(network.nodes[0].sessions.poll_timeout(), Instant::NEVER);
}

#[test]
fn connect_without_retransmissions_sends_one_initiation_and_then_fails() {
    let mut network = Network::create_pair();
    network.loss_ratio = 1.0;
    let id = network.connect(0, 1);
    network.nodes[0].sessions.set_retransmission(id, false);
    network.run_for_millis(1_500);
    assert_eq!(network.log.len(), 1);
    assert_eq!(network.nodes[0].events, [SessionEvent::ConnectFailed { id }]);
}

#[test]
fn id_is_reused_only_after_close() {
    let mut network = Network::create_pair();
    network.loss_ratio = 1.0;
    let failed_id = network.connect(0, 1);
    network.run_for_millis(2_000);
    let second_id = network.connect(0, 1);
    assert_eq!([failed_id.get_index(), second_id.get_index()], [0, 1]);
    network.nodes[0].sessions.close(second_id);
    network.nodes[0].sessions.close(failed_id);
    network.nodes[0].sessions.close(failed_id);
    assert_eq!(network.nodes[0].sessions.get_session_count(), 0);
    assert_eq!(network.connect(0, 1), failed_id);
}

#[test]
fn close_forgets_only_its_own_unpolled_event() {
    let mut network = Network::new([0, 1, 2].map(create_config));
    let ids = [1, 2].map(|remote| network.connect(0, remote));
    let sessions = &mut network.nodes[0].sessions;
    sessions.handle_timeout(network.now + Duration::from_secs(2));
    sessions.close(ids[0]);
    assert_eq!(sessions.poll_event(), Some(SessionEvent::ConnectFailed { id: ids[1] }));
    assert_eq!(sessions.poll_event(), None);
}

#[test]
fn retransmitted_initiation_gets_the_same_response() {
    let mut network = Network::create_pair();
    network.delay = Duration::from_millis(300);
    network.connect(0, 1);
    network.run_for_millis(2_000);
    let responses: Vec<_> = network.log.iter().filter(|sent| sent.bytes[0] == 2).collect();
    assert_eq!(responses.len(), 3);
    for (transmission, response) in (0..).zip(&responses) {
        assert_eq!(response.bytes.split_last(), Some((&transmission, &responses[0].bytes[..93])));
    }
    assert_eq!(network.nodes[1].events.len(), 1);
    network.assert_connectivity();
}

#[test]
fn other_stream_gets_no_reply() {
    let other = SessionConfig { stream_key: VerifyingKey([8; 32]), ..create_config(0) };
    let mut network = Network::new([other, create_config(1)]);
    network.connect(0, 1);
    network.run_for_millis(2_000);
    assert_eq!(network.nodes[1].drops, [DropReason::AuthenticationFailed; 4]);
    assert_eq!(network.count_bytes_to(create_address(0)), 0);
}

#[test]
fn connect_refuses_local_key() {
    assert_eq!(Network::create_pair().try_connect(0, 0), None);
}

#[test]
fn simultaneous_open_yields_one_session() {
    for seed in 0..200 {
        let mut network = Network::create_pair();
        network.random.seed(seed);
        network.jitter = Duration::from_millis(seed % 5 * 60);
        network.duplicate_ratio = 0.2;
        let first = seed as usize % 2;
        network.connect(first, 1 - first);
        network.run_for_millis(seed / 4);
        network.connect(1 - first, first);
        network.run_for_millis(10_000);
        for node in &network.nodes {
            let is_expected =
                matches!(node.events[..], [SessionEvent::Established { is_initiator: true, .. }]);
            assert!(is_expected, "seed {seed}: {:?}", node.events);
            assert_eq!(node.sessions.get_session_count(), 1);
        }
        let last_sent_at = network.log.last().unwrap().sent_at;
        assert!(network.now - last_sent_at > Duration::from_secs(3), "seed {seed}: not idle");
        network.duplicate_ratio = 0.0;
        network.assert_connectivity();
    }
}

#[test]
fn simultaneous_open_succeeds_if_one_address_is_wrong() {
    for first in [0, 1] {
        let mut network = Network::create_pair();
        let mut contact = network.get_contact(1 - first);
        contact.locator = create_address(9);
        network.nodes[first].sessions.connect(network.now, contact);
        network.connect(1 - first, first);
        network.run_for_millis(3_000);
        network.assert_connectivity();
    }
}

#[test]
fn restarted_initiator_replaces_session_after_confirmation() {
    let mut network = Network::create_connected_pair();
    let id = network.get_id(1, 0);
    network.restart_node(0);
    network.connect(0, 1);
    network.run_for_millis(59);
    assert_eq!(network.nodes[1].events, []);
    network.run_for_millis(1);
    assert_eq!(network.nodes[1].events, [SessionEvent::Replaced { id }]);
    network.assert_connectivity();
}

#[test]
fn restarted_or_closed_peer_resets_session_in_one_round_trip() {
    for (lost, is_restart) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut network = Network::create_connected_pair();
        let (id, lost_id) = (network.get_id(1 - lost, lost), network.get_id(lost, 1 - lost));
        if is_restart {
            network.restart_node(lost);
        } else {
            network.nodes[lost].sessions.close(lost_id);
        }
        (0..20).for_each(|_| network.send(1 - lost, lost, b""));
        network.run_for_millis(40);
        let expected = SessionEvent::Closed { id, reason: CloseReason::Reset };
        assert_eq!(network.nodes[1 - lost].events, [expected]);
        assert_eq!(network.count_bytes_to(create_address(1 - lost)), 9, "one reset per burst");
    }
}

#[test]
fn reset_obtained_from_another_address_is_ignored() {
    let mut network = Network::create_connected_pair();
    let datagram = network.seal(0, network.get_id(0, 1), b"");
    network.restart_node(1);
    network.deliver(Datagram { source: create_address(9), ..datagram });
    let reset = network.log.pop().unwrap();
    assert_eq!(reset.bytes[0], 4);
    network.deliver(Datagram { destination: create_address(0), ..reset });
    assert_eq!(network.nodes[0].drops, [DropReason::UnknownSession]);
    assert_eq!(network.nodes[0].events, []);
}

#[test]
fn replayed_handshake_does_not_change_session() {
    let mut network = Network::create_pair();
    network.connect(0, 1);
    network.run_for_millis(100);
    let first_handshake = network.log.clone();
    network.clear_records();
    network.deliver(first_handshake[0].clone());
    assert_eq!(network.nodes[1].drops, [DropReason::Replayed]);

    network.restart_node(0);
    network.connect(0, 1);
    network.run_for_millis(100);
    network.clear_records();
    for number in 0..10 {
        for datagram in &first_handshake {
            network.deliver(Datagram { source: create_address(number), ..datagram.clone() });
        }
    }
    assert!(network.nodes[1].received.is_empty());
    network.run_for_millis(10_000);
    assert!(network.nodes.iter().all(|node| node.events.is_empty()));
    network.assert_connectivity();
}

#[test]
fn unconfirmed_handshake_expires_without_event() {
    let mut network = Network::create_pair();
    network.connect(0, 1);
    network.loss_ratio = 1.0;
    network.run_for_millis(5_000);
    assert_eq!(network.nodes[1].sessions.get_session_count(), 1);
    network.run_for_millis(20);
    assert_eq!(network.nodes[1].sessions.get_session_count(), 0);
    assert_eq!(network.nodes[1].events, []);
}

#[test]
fn cookie_costs_one_round_trip_and_is_bound_to_address() {
    let limits = SessionLimits { cookie_threshold: 0, ..SessionLimits::VIEWER };
    let mut network = Network::new([create_config(0), create_limited_config(1, limits)]);
    let id = network.connect(0, 1);
    network.run_for_millis(40);
    assert_eq!(network.nodes[1].sessions.get_session_count(), 0);
    network.run_for_millis(40);
    assert!(network.nodes[0].sessions.is_established(id));
    assert_eq!(network.list_sizes()[..4], [158, 37, 158, 94]);

    let with_cookie = network.log[2].clone();
    network.deliver(Datagram { source: create_address(9), ..with_cookie });
    assert_eq!(network.log.last().unwrap().bytes[0], 3);
}

#[test]
fn initiation_rate_is_limited() {
    let limits = SessionLimits { capacity: 100, cookie_threshold: 2, max_initiation_rate: 5 };
    let mut network = Network::new((0..9).map(|number| create_limited_config(number, limits)));
    (1..9).for_each(|number| _ = network.connect(number, 0));
    network.run_for_millis(140);
    assert_eq!(network.nodes[0].events.len(), 5);
    assert_eq!(network.nodes[0].drops, [DropReason::Overloaded; 3]);
}

#[test]
fn full_table_keeps_reserve_for_connect() {
    let limits = SessionLimits { capacity: 16, ..SessionLimits::VIEWER };
    let mut network = Network::new((0..20).map(|number| create_limited_config(number, limits)));
    for number in 1..18 {
        network.nodes[number].address = ([203, 0, 113, number as u8], 7_000).into();
        network.connect(number, 0);
    }
    network.run_for_millis(2_000);
    assert_eq!(network.nodes[0].events.len(), 15);
    assert_eq!(network.connect(0, 18).get_index(), 15);
    assert_eq!(network.try_connect(0, 19), None);
}

#[test]
fn keys_of_one_host_leave_a_session_for_another_host() {
    check_session_beside_hosts(1);
}

#[test]
fn keys_of_a_few_hosts_leave_a_session_for_another_host() {
    check_session_beside_hosts(4);
}

fn check_session_beside_hosts(host_count: usize) {
    let limits = SessionLimits { capacity: 16, ..SessionLimits::VIEWER };
    let mut network = Network::new((0..18).map(|number| create_limited_config(number, limits)));
    for number in 1..17 {
        let host = 1 + (number % host_count) as u8;
        network.nodes[number].address = ([203, 0, 113, host], 7_000 + number as u16).into();
        network.connect(number, 0);
    }
    network.run_for_millis(1_000);
    let id = network.connect(17, 0);
    network.run_for_millis(1_000);
    assert!(
        network.nodes[17].sessions.is_established(id),
        "{host_count} hosts have filled the table"
    );
    let is_eviction = |event: &&SessionEvent| {
        matches!(event, SessionEvent::Closed { reason: CloseReason::Evicted, .. })
    };
    let eviction_count = network.nodes[0].events.iter().filter(is_eviction).count();
    assert_eq!(eviction_count, usize::from(host_count > 1));
}

#[test]
fn refusing_responder_ends_the_retransmissions_and_keeps_no_state() {
    let mut network = Network::create_pair();
    network.nodes[1].sessions.set_inbound_policy(InboundPolicy::Refuse);
    let id = network.connect(0, 1);
    network.run_for_millis(2_000);

    assert_eq!(network.nodes[0].events, [SessionEvent::Unauthorized { id }]);
    assert_eq!(network.nodes[1].sessions.get_session_count(), 0);
    assert_eq!(network.list_sizes().len(), 2);
}

#[test]
fn refusing_peers_still_rekey_their_session() {
    let mut network = Network::create_connected_pair();
    for node in &mut network.nodes {
        node.sessions.set_inbound_policy(InboundPolicy::Refuse);
    }
    network.run_for_millis(200_000);

    assert!(network.nodes.iter().all(|node| node.events.is_empty()));
    network.assert_connectivity();
}
