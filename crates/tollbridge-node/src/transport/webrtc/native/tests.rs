use tollbridge_webrtc::stun::{self, generate_transaction_id};

use super::*;
use crate::test_config::{STREAM_KEY, build_config};
use crate::transport::webrtc::directory::GUARANTEED_CONNECTION_COUNT;
use crate::{DatagramBatch, read_clock};

fn create_peer(now: Instant) -> Peer<StandardSuite> {
    Peer::new(build_config(([192, 0, 2, 99], 1000).into()), [3; 32], now)
}

/// Offers a browser's ticket from `address`, and returns whether it has a connection afterwards.
fn offer_ticket(
    transport: &mut NativeTransport,
    now: Instant,
    peer: &mut Peer<StandardSuite>,
    address: SocketAddr,
) -> bool {
    let locator = Locator::new(TransportId::WEBRTC, address);
    let ticket =
        Ticket { is_ice_lite: false, ..Ticket::for_origin("abcd".into(), [0; 32], address) };
    transport.handle_ticket(now, peer, locator, ticket);
    transport.directory.lock().get_entry(locator).is_some()
}

/// Receives nothing, and discards what it sends.
struct NullSocket;

impl DatagramSocket for NullSocket {
    fn receive(
        &mut self,
        _: Instant,
        _: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        Ok(())
    }

    fn send(&mut self, _: Instant, _: DatagramBatch<'_>) {}

    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

fn deliver_check(
    transport: &mut NativeTransport,
    peer: &mut Peer<StandardSuite>,
    source: SocketAddr,
    check: &[u8],
) {
    transport.handle_packet(read_clock(), source, &mut check.to_vec(), &mut |_, _, _| {});
    transport.update_connections(&mut NullSocket, read_clock(), peer);
}

fn encode_check(local_ufrag: &str, password: &str) -> Vec<u8> {
    let (id, password) = (generate_transaction_id(), Password::new(password));
    stun::encode_check(id, (local_ufrag, "cccccccc"), &password, true)
}

#[test]
fn one_client_address_holds_at_most_a_fifth_of_the_connections() {
    let mut now = read_clock();
    let (mut peer, mut transport) =
        (create_peer(now), NativeTransport::new(STREAM_KEY, false, None));
    let mut count_admitted = |format_address: fn(usize) -> String| {
        let is_admitted = |&index: &usize| {
            now += Duration::from_secs(1);
            offer_ticket(&mut transport, now, &mut peer, format_address(index).parse().unwrap())
        };
        (1..=MAX_VIEWER_CONNECTION_COUNT).filter(is_admitted).count()
    };
    assert_eq!(count_admitted(|index| format!("192.0.2.1:{index}")), 52);
    assert_eq!(count_admitted(|index| format!("[2001:db8::{index}]:1000")), 41);
    // New addresses get the free connections, and then all but four of each address above.
    assert_eq!(count_admitted(|index| format!("[2001:db8:{index}::1]:1000")), 163 + 48 + 37);
    assert_eq!(transport.directory.lock().get_connection_count(), MAX_VIEWER_CONNECTION_COUNT);
    let largest_count = transport.directory.lock().list_client_counts().into_iter().max();
    assert_eq!(largest_count, Some(GUARANTEED_CONNECTION_COUNT));
    transport.update_connections(&mut NullSocket, now + SETUP_TIMEOUT, &mut peer);
    assert!(transport.directory.lock().list_client_counts().is_empty());
}

#[test]
fn idle_connections_of_a_few_addresses_leave_room_for_a_new_client() {
    let mut now = read_clock();
    let (mut peer, mut transport) =
        (create_peer(now), NativeTransport::new(STREAM_KEY, false, None));
    let mut connect_client = |host, port| {
        now += Duration::from_millis(5);
        offer_ticket(&mut transport, now, &mut peer, ([192, 0, 2, host], port).into())
    };
    for host in 1..=24 {
        (1000..2000).all(|port| connect_client(host, port));
    }
    assert!(connect_client(25, 1000), "idle connections have filled the table");
}

#[test]
fn check_from_the_address_of_another_connection_does_not_take_it() {
    let [first, second]: [SocketAddr; 2] =
        ["192.0.2.1:1000", "192.0.2.2:1000"].map(|text| text.parse().unwrap());
    let now = read_clock();
    let (mut peer, mut transport) =
        (create_peer(now), NativeTransport::new(STREAM_KEY, true, None));
    let checks = [(first, "aaaaaaaa"), (second, "bbbbbbbb")].map(|(source, ufrag)| {
        let check = encode_check(ufrag, Ticket::ORIGIN_PASSWORD);
        deliver_check(&mut transport, &mut peer, source, &check);
        check
    });
    deliver_check(&mut transport, &mut peer, first, &checks[1]);
    for source in [first, second] {
        let expected = Locator::new(TransportId::WEBRTC, source);
        assert_eq!(transport.directory.lock().find_by_address(source), Some(expected));
    }
}

#[test]
fn connectivity_check_is_accepted_only_with_the_password() {
    let (now, source) = (read_clock(), "192.0.2.1:32853".parse().unwrap());
    let mut peer = create_peer(now);
    let mut viewer = NativeTransport::new(STREAM_KEY, false, None);
    assert!(offer_ticket(&mut viewer, now, &mut peer, source));
    let locator = Locator::new(TransportId::WEBRTC, source);
    let local = viewer.directory.lock().get_entry(locator).unwrap().local.clone();
    for (password, expected) in [(Ticket::ORIGIN_PASSWORD, None), (&local.password, Some(locator))]
    {
        deliver_check(&mut viewer, &mut peer, source, &encode_check(&local.ufrag, password));
        assert_eq!(viewer.directory.lock().find_by_address(source), expected);
    }

    let mut origin = NativeTransport::new(STREAM_KEY, true, None);
    for (password, expected_count) in [(&*local.password, 0), (Ticket::ORIGIN_PASSWORD, 1)] {
        deliver_check(&mut origin, &mut peer, source, &encode_check("aaaaaaaa", password));
        assert_eq!(origin.directory.lock().get_connection_count(), expected_count);
    }
}
