use std::net::{Ipv4Addr, SocketAddr};

use proptest::collection::vec;
use proptest::prelude::*;

use super::CHANNEL;
use crate::transport::{Locator, Reachability, ReachabilityTester};
use crate::{Duration, Instant};

const START: Instant = Instant::from_test_millis(0);

fn create_address(host: u32, port: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(0x0a00_0000 + host), port).into()
}

fn record_observation(
    tester: &mut ReachabilityTester,
    observer: u8,
    address: SocketAddr,
    is_origin: bool,
) {
    tester.record_observation([observer; 32], address.into(), is_origin);
}

/// Returns the result after the observers have reported their ports, as `(observer, port)`.
fn classify_mapping(observations: impl IntoIterator<Item = (u8, u16)>) -> Reachability {
    let mut tester = ReachabilityTester::default();
    for (observer, port) in observations {
        record_observation(&mut tester, observer, create_address(0, port), false);
    }
    tester.get_reachability(START)
}

/// Creates a tester that a stranger has dialled back at [`START`].
fn create_open_tester() -> ReachabilityTester {
    let mut tester = ReachabilityTester::default();
    record_observation(&mut tester, 0, create_address(0, 5_000), true);
    assert!(tester.poll_test(START));
    tester.record_inbound_session(START, create_address(1, 5_000).into());
    assert_eq!(tester.get_reachability(START), Reachability::Open);
    tester
}

#[test]
fn open_result_lasts_while_tests_confirm_it_and_expires_without() {
    let mut tester = create_open_tester();
    for second in 1..2_000 {
        let now = START + Duration::from_secs(second.into());
        if tester.poll_test(now) && second < 1_000 {
            tester.record_inbound_session(now, create_address(second + 1, 5_000).into());
        }
        assert!(second > 1_000 || tester.get_reachability(now) == Reachability::Open);
        assert!(second < 1_600 || tester.get_reachability(now) == Reachability::Cone);
    }
}

#[test]
fn only_an_origin_voids_the_result_by_a_new_address() {
    let mut tester = create_open_tester();
    record_observation(&mut tester, 1, create_address(9, 5_000), false);
    assert_eq!(tester.get_reachability(START), Reachability::Open);
    record_observation(&mut tester, 2, create_address(9, 5_000), true);
    assert_eq!(tester.get_reachability(START), Reachability::Cone);
    assert!(tester.poll_test(START));
}

#[test]
fn observation_in_the_other_address_family_keeps_the_result() {
    let mut tester = create_open_tester();
    record_observation(&mut tester, 1, "[2001:db8::1]:5000".parse().unwrap(), true);
    assert_eq!(tester.get_reachability(START), Reachability::Open);
}

#[test]
fn dial_back_over_ipv6_says_nothing_about_the_ipv4_nat() {
    let mut tester = ReachabilityTester::default();
    record_observation(&mut tester, 0, "[2001:db8::1]:5000".parse().unwrap(), true);
    tester.poll_test(START);
    tester
        .record_inbound_session(START, "[2001:db8::2]:5000".parse::<SocketAddr>().unwrap().into());
    assert_eq!(tester.get_reachability(START), Reachability::Open);
    record_observation(&mut tester, 1, create_address(0, 5_000), true);
    assert_eq!(tester.get_reachability(START), Reachability::Cone);
}

#[test]
fn result_for_ipv6_does_not_postpone_the_test_of_ipv4() {
    let stranger: SocketAddr = "[2001:db8::2]:5000".parse().unwrap();
    for is_dial_back_first in [true, false] {
        let mut tester = ReachabilityTester::default();
        record_observation(&mut tester, 0, "[2001:db8::1]:5000".parse().unwrap(), true);
        tester.poll_test(START);
        for is_dial_back in [is_dial_back_first, !is_dial_back_first] {
            match is_dial_back {
                true => tester.record_inbound_session(START, stranger.into()),
                false => record_observation(&mut tester, 0, create_address(0, 5_000), true),
            }
        }
        assert!(tester.poll_test(START + Duration::from_secs(2)), "{is_dial_back_first}");
    }
}

#[test]
fn session_outside_a_test_proves_nothing() {
    let (mut tester, later) = (ReachabilityTester::default(), START + Duration::from_secs(10));
    tester.poll_test(START);
    tester.record_inbound_session(later, create_address(1, 5_000).into());
    assert_eq!(tester.get_reachability(later), Reachability::Cone);
}

/// Address-dependent filtering (RFC 4787, section 5) admits every port of a contacted host.
#[test]
fn other_port_of_a_contacted_host_proves_nothing() {
    let mut tester = ReachabilityTester::default();
    tester.record_contact(START, create_address(1, 5_000).into());
    tester.poll_test(START);
    tester.record_inbound_session(START, create_address(1, 5_001).into());
    assert_eq!(tester.get_reachability(START), Reachability::Cone);
}

#[test]
fn failed_connections_alternate_the_guess_until_two_observers_have_voted() {
    let mut tester = ReachabilityTester::default();
    let list_guesses = |tester: &mut ReachabilityTester| {
        [(); 8].map(|()| {
            tester.record_failed_connection();
            tester.get_reachability(START)
        })
    };
    let guesses = list_guesses(&mut tester);
    assert!(guesses.contains(&Reachability::Cone) && guesses.contains(&Reachability::Symmetric));
    (0..2).for_each(|observer| {
        record_observation(&mut tester, observer, create_address(0, 5_000), false)
    });
    assert_eq!(list_guesses(&mut tester), [Reachability::Cone; 8]);
}

proptest! {
    #[test]
    fn cone_nat_never_tests_open(
        contact_count in prop_oneof![1..300_u32, 1..20_000_u32],
        interval_micros in prop_oneof![0..50_000_u64, 0..3_000_000_u64],
        returning in vec(any::<prop::sample::Index>(), 1..10),
    ) {
        let mut tester = ReachabilityTester::default();
        let get_contact_time = |host: u32| START + Duration::from_micros(interval_micros) * host.into();
        (0..contact_count).for_each(|host| tester.record_contact(get_contact_time(host), create_address(host, 5_000).into()));
        let now = get_contact_time(contact_count);
        let admitted: Vec<_> = (0..contact_count).filter(|&host| now - get_contact_time(host) < Duration::from_secs(300)).collect();
        prop_assert!(tester.poll_test(now));
        for host in returning.iter().map(|index| *index.get(&admitted)).chain([admitted[0]]) {
            tester.record_inbound_session(now, create_address(host, 5_000).into());
        }
        prop_assert_eq!(tester.get_reachability(now), Reachability::Cone);
    }

    #[test]
    fn open_peer_tests_open_among_many_contacts(contact_count in 0..2_000_u32) {
        let mut tester = ReachabilityTester::default();
        (0..contact_count).for_each(|host| tester.record_contact(START, create_address(host, 5_000).into()));
        tester.poll_test(START);
        tester.record_inbound_session(START, create_address(contact_count, 5_000).into());
        prop_assert_eq!(tester.get_reachability(START), Reachability::Open);
    }

    #[test]
    fn port_per_observer_is_symmetric_even_if_observers_repeat(observers in vec(0..6_u8, 0..20)) {
        let observations = [0, 1].into_iter().chain(observers).map(|observer| (observer, 5_000 + u16::from(observer)));
        prop_assert_eq!(classify_mapping(observations), Reachability::Symmetric);
    }

    #[test]
    fn one_false_observer_does_not_make_a_cone_symmetric(false_ports in vec(any::<u16>(), 1..10)) {
        let observations = [(0, 5_000), (1, 5_000)].into_iter().chain(false_ports.into_iter().map(|port| (2, port)));
        prop_assert_eq!(classify_mapping(observations), Reachability::Cone);
    }
}

#[test]
fn connections_of_another_transport_show_nothing_about_the_nat() {
    let mut tester = ReachabilityTester::default();
    assert!(tester.poll_test(START));
    for number in 1..4u8 {
        let locator = Locator::new(CHANNEL, ([192, 0, 2, 1], 5_000 + u16::from(number)).into());
        tester.record_observation([number; 32], locator, true);
        tester.record_inbound_session(START, locator);
    }
    assert_eq!(tester.get_reachability(START), Reachability::Cone);
}

#[test]
fn failed_connections_do_not_make_a_peer_without_udp_symmetric() {
    let mut tester = ReachabilityTester::default();
    let locator = super::parse_locator("192.0.2.1:4000").convert_to(super::CHANNEL).unwrap();
    tester.record_observation([0; 32], locator, true);
    for _ in 0..4 {
        tester.record_failed_connection();
        assert_eq!(tester.get_reachability(Instant::ZERO), Reachability::Cone);
    }
}
