//! Refusals, probes, key exchanges on workers, and the initiator's bounds.

use tollbridge_proto::Duration;
use tollbridge_proto::session::{
    DropReason, MAX_INITIATION_AGE, ProbeAnswer, Sender, SessionConfig, SessionEvent, SessionLimits,
};

use super::network::{Network, create_config, create_sessions};

const ROUND_TRIP: Duration = Duration::from_millis(40);
const ORIGIN: usize = 0;
const PUBLISHER: usize = 1;
const VIEWER: usize = 2;

fn create_broadcast(viewer_count: usize, limits: SessionLimits) -> Network {
    let get_key =
        |number| create_sessions(create_config(number), Default::default()).get_local_key();
    Network::new((0..VIEWER + viewer_count).map(|number| SessionConfig {
        exempt_keys: vec![get_key(ORIGIN), get_key(PUBLISHER)],
        shared_key: Some(get_key(PUBLISHER)),
        limits,
        ..create_config(number)
    }))
}

/// Runs up to `count` jobs of the origin, and returns the number that ran.
fn run_jobs(network: &mut Network, count: usize) -> usize {
    let (now, origin) = (network.now, &mut network.nodes[ORIGIN].sessions);
    let run_job = || {
        let result = origin.poll_key_exchange()?.run(now);
        Some(origin.handle_key_exchange(now, result))
    };
    let job_count = std::iter::from_fn(run_job).take(count).count();
    network.drain_node(ORIGIN);
    job_count
}

fn probe_origin(network: &mut Network) -> Option<ProbeAnswer> {
    let contact = network.get_contact(ORIGIN);
    network.nodes[VIEWER].sessions.send_probe(network.now, contact);
    network.drain_node(VIEWER);
    network.run_for_millis(ROUND_TRIP.as_millis());
    network.nodes[VIEWER].sessions.poll_probe_answer()
}

fn count_key_exchanges(network: &Network) -> u64 {
    network.nodes[ORIGIN].sessions.get_handshake_counters().key_exchange_count
}

#[test]
fn refused_viewers_that_return_when_told_are_all_admitted() {
    let limits = SessionLimits { capacity: 100, cookie_threshold: 10, max_initiation_rate: 10 };
    let mut network = create_broadcast(25, limits);
    (VIEWER..VIEWER + 25).for_each(|number| _ = network.connect(number, ORIGIN));
    network.run_for_millis(ROUND_TRIP.as_millis());
    assert_eq!(network.nodes[ORIGIN].sessions.get_session_count(), 10);

    let refused_at = network.now;
    for number in VIEWER + 10..VIEWER + 25 {
        let [SessionEvent::Busy { id, retry_after }] = network.nodes[number].events[..] else {
            panic!("viewer {number} has the events {:?}", network.nodes[number].events);
        };
        network.nodes[number].sessions.close(id);
        network.run_for_millis((refused_at + retry_after - network.now).as_millis());
        network.connect(number, ORIGIN);
    }
    network.run_for_millis(100);
    assert_eq!(network.nodes[ORIGIN].events.len(), 25);
    let counters = network.nodes[ORIGIN].sessions.get_handshake_counters();
    assert_eq!((counters.key_exchange_count, counters.refused_count), (25, 15));
}

#[test]
fn overloaded_origin_admits_only_the_publisher() {
    let mut network = create_broadcast(1, SessionLimits::ORIGIN);
    network.nodes[ORIGIN].sessions.set_overloaded(true);
    let ids = [VIEWER, PUBLISHER].map(|number| network.connect(number, ORIGIN));
    let identify_sender = |index: usize| {
        network.nodes[ORIGIN]
            .sessions
            .identify_sender(network.log[index].source, &network.log[index].bytes)
    };
    assert_eq!([0, 1].map(identify_sender), [Sender::Unknown, Sender::Publisher]);

    network.run_for_millis(2_000);
    assert!(matches!(network.nodes[VIEWER].events[..], [SessionEvent::Busy { .. }]));
    assert!(network.nodes[PUBLISHER].sessions.is_established(ids[1]));
    assert_eq!(count_key_exchanges(&network), 1);
    let sender = network.nodes[ORIGIN]
        .sessions
        .identify_sender(network.log[4].source, &network.log[4].bytes);
    assert_eq!(sender, Sender::Session(network.nodes[ORIGIN].events[0].get_id()));
}

#[test]
fn refused_rekey_keeps_the_session_and_succeeds_later() {
    let mut network = Network::create_connected_pair();
    network.nodes.iter_mut().for_each(|node| node.sessions.set_overloaded(true));
    network.run_for_millis(170_000);
    assert!(network.nodes[1].drops.contains(&DropReason::Overloaded));
    network.nodes[1].sessions.set_overloaded(false);
    network.run_for_millis(30_000);
    assert!(network.nodes.iter().all(|node| node.events.is_empty()));
    network.assert_connectivity();
}

#[test]
fn retransmission_of_a_pending_initiation_adds_no_job() {
    let mut network = create_broadcast(1, SessionLimits::ORIGIN);
    network.nodes[ORIGIN].sessions.set_worker_count(1);
    let id = network.connect(VIEWER, ORIGIN);
    network.run_for_millis(190);
    assert_eq!(network.list_sizes(), [158, 158]);
    assert_eq!(run_jobs(&mut network, usize::MAX), 2);
    network.run_for_millis(40);
    assert!(network.nodes[VIEWER].sessions.is_established(id));
    assert_eq!(network.nodes[ORIGIN].events.len(), 1);
}

#[test]
fn stale_job_is_refused_without_a_key_exchange_unless_it_is_the_publishers() {
    let mut network = create_broadcast(1, SessionLimits::ORIGIN);
    network.nodes[ORIGIN].sessions.set_worker_count(1);
    let ids = [VIEWER, PUBLISHER].map(|number| network.connect(number, ORIGIN));
    network.run_for_millis(MAX_INITIATION_AGE.as_millis() + 30);
    run_jobs(&mut network, usize::MAX);
    network.run_for_millis(40);
    assert!(matches!(network.nodes[VIEWER].events[..], [SessionEvent::Busy { .. }]));
    assert!(network.nodes[PUBLISHER].sessions.is_established(ids[1]));
    assert_eq!(count_key_exchanges(&network), 1);
}

#[test]
fn response_for_a_session_that_closed_meanwhile_is_not_given_to_its_successor() {
    let mut network = create_broadcast(2, SessionLimits::ORIGIN);
    network.nodes[ORIGIN].sessions.set_worker_count(1);
    network.connect(VIEWER, ORIGIN);
    network.loss_ratio = 1.0;
    let id = network.connect(ORIGIN, VIEWER);
    network.run_for_millis(20);
    assert_eq!(run_jobs(&mut network, 1), 1);
    network.nodes[ORIGIN].sessions.close(id);
    assert_eq!(network.connect(ORIGIN, VIEWER + 1), id);
    network.clear_records();
    assert_eq!(run_jobs(&mut network, usize::MAX), 1);
    assert!(network.log.is_empty());
}

#[test]
fn queued_response_expires() {
    let mut network = create_broadcast(1, SessionLimits::ORIGIN);
    network.connect(VIEWER, ORIGIN);
    let (now, origin) = (network.now, &mut network.nodes[ORIGIN].sessions);
    for (millis, expected) in [(499, true), (500, false)] {
        let mut initiation = network.log[0].clone();
        origin.handle_datagram(now, initiation.source, &mut initiation.bytes).unwrap();
        let destination =
            origin.poll_transmit(now + Duration::from_millis(millis), &mut Vec::new());
        assert_eq!(destination.is_some(), expected);
    }
}

#[test]
fn probe_leaves_no_state_has_one_answer_and_saves_the_cookie_round_trip() {
    let limits = SessionLimits { cookie_threshold: 0, ..SessionLimits::ORIGIN };
    let mut network = create_broadcast(1, limits);
    network.duplicate_ratio = 1.0;
    let contact = network.get_contact(ORIGIN);
    let expected =
        ProbeAnswer { contact, round_trip: ROUND_TRIP, retry_after: None, has_feed: false };
    assert_eq!(probe_origin(&mut network), Some(expected));
    assert_eq!(network.nodes[VIEWER].sessions.poll_probe_answer(), None);
    assert_eq!(network.list_sizes(), [28; 3]);
    assert_eq!(network.nodes[ORIGIN].sessions.get_session_count(), 0);
    assert_eq!(count_key_exchanges(&network), 0);

    let id = network.connect(VIEWER, ORIGIN);
    network.run_for_millis(ROUND_TRIP.as_millis());
    assert!(network.nodes[VIEWER].sessions.is_established(id));
}

#[test]
fn probe_reports_an_overload_and_gets_no_answer_from_another_key() {
    let mut network = create_broadcast(1, SessionLimits::ORIGIN);
    network.nodes[ORIGIN].sessions.set_overloaded(true);
    assert_eq!(probe_origin(&mut network).unwrap().retry_after, Some(Duration::from_millis(500)));

    let mut probe = network.log[0].clone();
    probe.destination = network.nodes[PUBLISHER].address;
    network.deliver(probe);
    assert_eq!(network.nodes[PUBLISHER].drops, [DropReason::AuthenticationFailed]);
    assert_eq!(network.log.len(), 2);
}

#[test]
fn viewer_retransmits_to_silent_origins_once_a_second_and_the_publisher_always() {
    for (number, expected_count) in [(VIEWER, 6 + 29), (PUBLISHER, 3 * 20)] {
        let mut network = create_broadcast(1, SessionLimits::ORIGIN);
        network.loss_ratio = 1.0;
        for _ in 0..20 {
            network.connect(number, ORIGIN);
            network.run_for_millis(1_500);
        }
        let initiations = network.log.iter().filter(|sent| sent.bytes.len() == 158);
        assert_eq!(initiations.filter(|sent| sent.bytes[157] > 0).count(), expected_count);
    }
}

#[test]
fn round_trip_excludes_lost_transmissions_and_survives_needless_ones() {
    for (delay_millis, loss_millis) in [(20, 0), (20, 300), (250, 0), (250, 100)] {
        let mut network = Network::create_pair();
        network.delay = Duration::from_millis(delay_millis);
        network.loss_ratio = f64::from(loss_millis > 0);
        let id = network.connect(0, 1);
        network.run_for_millis(loss_millis);
        network.loss_ratio = 0.0;
        network.run_for_millis(1_200);
        assert_eq!(network.nodes[0].sessions.get_handshake_round_trip(id), Some(network.delay * 2));
        assert_eq!(network.nodes[1].sessions.get_handshake_round_trip(network.get_id(1, 0)), None);
    }
}
