//! The NAT test, and the candidates of both address families.

use tollbridge_proto::transport::{IceNatTest, Reachability};

use super::driver::{create_driver, create_listener};
use super::*;

const ORIGINS: [(u8, &str); 2] = [(1, "192.0.2.1:7400"), (2, "192.0.2.2:7400")];

/// Each candidate is an address, a port and a type.
fn format_offer(candidates: &[&str]) -> String {
    let lines = candidates.iter().map(|candidate| format!("a=candidate:0 1 udp 9 {candidate}\r\n"));
    let fingerprint = ["AB"; 32].join(":");
    format!("a=fingerprint:sha-256 {fingerprint}\r\na=ice-ufrag:abcd\r\na=ice-pwd:secret\r\n")
        + &String::from_iter(lines)
}

#[test]
fn two_mapped_ports_show_a_symmetric_nat() {
    for (second, expected) in [
        ("198.51.100.7 5001 typ srflx", Reachability::Symmetric),
        ("198.51.100.7 5001 typ srflx raddr 10.0.1.2 rport 5001", Reachability::Cone),
        ("198.51.100.7 5001 typ host", Reachability::Cone),
    ] {
        let host = RecordingHost::default();
        let mut driver = create_driver(&host, create_listener(&ORIGINS));
        driver.handle_offer(
            get_time(0),
            1,
            &format_offer(&["198.51.100.7 5000 typ srflx", second]),
        );
        assert_eq!(driver.connections.nat_test.get_reachability(), expected);
    }
}

#[test]
fn candidate_pair_shows_an_open_filter_only_while_the_candidates_are_withheld() {
    let duration_ms = IceNatTest::FILTER_TEST_DURATION.as_millis();
    for (pair_ms, expected) in [(1, Reachability::Open), (duration_ms, Reachability::Cone)] {
        let host = RecordingHost::default();
        let mut driver = create_driver(&host, create_listener(&ORIGINS));
        driver.connections.handle_remote_ticket(get_time(0), get_locator(1), create_ticket("aaaa"));
        driver.handle_offer(get_time(0), 1, &format_offer(&["198.51.100.7 5000 typ srflx"]));
        assert_eq!(host.candidates.take().len(), 1, "a test needs the public address");

        let table = &mut driver.connections;
        table.handle_remote_ticket(get_time(0), get_locator(2), create_ticket("bbbb"));
        table.handle_local_ticket(get_time(0), 2, create_ticket("cccc"));
        assert_eq!((host.answers.take().len(), host.candidates.take().len()), (2, 0));
        table.handle_timeout(get_time(pair_ms));
        table.handle_candidate_pair(2);
        assert_eq!(table.nat_test.get_reachability(), expected);
        table.handle_timeout(get_time(duration_ms));
        assert_eq!(host.candidates.take().len(), 1);
    }
}

#[test]
fn stun_servers_and_tickets_have_both_address_families() {
    let (host, now) = (RecordingHost::default(), get_time(0));
    let origins = [ORIGINS[0], ORIGINS[1], (3, "192.0.2.3:7400"), (3, "[2001:db8::3]:7400")];
    let mut driver = create_driver(&host, create_listener(&origins));
    driver.handle_timeout(now);
    let expected: [SocketAddr; 3] = [3, 0, 1].map(|index| origins[index].1.parse().unwrap());
    assert_eq!(host.stun_addresses.take()[..3], expected);

    let ipv4 = (5000..5004).map(|port| format!("198.51.100.7 {port} typ srflx"));
    let candidates = Vec::from_iter(ipv4.chain(["2001:db8::7 6000 typ srflx".into()]));
    driver.handle_offer(
        now,
        1,
        &format_offer(&Vec::from_iter(candidates.iter().map(|own| &**own))),
    );
    driver.connections.dial_locator(now, get_locator(2), Route::Viewer);
    let (_, ticket) = driver.connections.poll_signals(now).next().unwrap();
    assert_eq!(Vec::from_iter(ticket.candidates.iter().map(SocketAddr::port)), [6000, 5000, 5001]);
}
