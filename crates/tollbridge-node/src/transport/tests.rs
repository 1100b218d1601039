//! A viewer's core joins a real origin over each transport, on loopback.

use std::net::SocketAddr;

use str0m::config::DtlsVersion;
use tollbridge_proto::transport::{Carrier, Ticket};
use tollbridge_proto::{Bitrate, Duration, MAX_DATAGRAM_BYTES, PeerConfig, Phase, Role};

use tollbridge_webrtc::stun::{self, Password};

use super::test_client::TestClient;
use super::*;
use crate::test_config::{ORIGIN_KEY, build_config};
use crate::{Node, UdpSocket, read_clock};

const LARGEST_DATAGRAM: [u8; MAX_DATAGRAM_BYTES] = [9; _];

fn create_origin() -> (Node, SocketAddr) {
    create_limited_origin(None)
}

fn create_limited_origin(max_upload: Option<Bitrate>) -> (Node, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.get_local_address();
    let mut config =
        PeerConfig { role: Role::Origin, secret_key: ORIGIN_KEY, ..build_config(address.into()) };
    config.limits.max_upload = max_upload;
    (Node::new(config, socket).unwrap(), address)
}

/// `exchange_datagrams` sends the viewer's datagrams, and returns those that have arrived.
fn assert_viewer_joins(
    (mut origin, address): (Node, SocketAddr),
    transport: TransportProperties,
    mut exchange_datagrams: impl FnMut(Vec<Vec<u8>>) -> Vec<Vec<u8>>,
) {
    let config = build_config(Locator::new(transport.id, address));
    let mut viewer = Peer::<StandardSuite>::new(config, [3; 32], read_clock());
    viewer.set_transports(&[transport]);
    let deadline = read_clock() + Duration::from_secs(30);
    while viewer.get_status(read_clock()).phase != Phase::Waiting {
        let now = read_clock();
        assert!(now < deadline, "the viewer has no session with the origin");
        viewer.handle_timeout(now);
        let outgoing = std::iter::from_fn(|| {
            let mut datagram = Vec::new();
            viewer.poll_transmit(now, &mut datagram).map(|_| datagram)
        });
        for mut datagram in exchange_datagrams(outgoing.collect()) {
            viewer.handle_datagram(now, Locator::new(transport.id, address), &mut datagram);
        }
        origin.get_handle().wake_loop();
        origin.run_once().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
}

/// Exchanges datagrams of two sizes with `origin` until both directions use `expected`.
fn wait_for_carrier(origin: &mut Node, client: &mut TestClient, expected: Carrier) {
    let deadline = read_clock() + Duration::from_secs(30);
    // The origin answers a session's packet without a session with a short reset.
    let datagrams = vec![LARGEST_DATAGRAM.to_vec(), vec![0xff; 40]];
    // Of the two, only the largest is malformed, so this counter shows its arrival.
    let count_arrivals = |origin: &Node| origin.get_status().counters.dropped_datagram_count;
    let initial_count = count_arrivals(origin);
    loop {
        assert!(read_clock() < deadline, "the carrier is not {expected:?}: {:?}", client.selector);
        origin.send_raw_datagram(client.get_locator(), &LARGEST_DATAGRAM);
        let has_answer =
            client.exchange_datagrams(datagrams.clone()).contains(&LARGEST_DATAGRAM.to_vec());
        let carriers = [client.selector.get_send_carrier(), client.selector.get_receive_carrier()];
        if has_answer && count_arrivals(origin) > initial_count && carriers == [expected; 2] {
            return;
        }
        origin.get_handle().wake_loop();
        origin.run_once().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}

#[test]
fn largest_datagram_passes_the_minimum_ipv6_mtu_in_one_packet() {
    const MAX_UDP_PAYLOAD_BYTES: usize = 1_280 - 40 - 8;
    let (mut origin, address) = create_origin();
    for version in [DtlsVersion::Dtls12, DtlsVersion::Dtls13] {
        for carrier in [Carrier::Channel, Carrier::Rtp] {
            let mut client = TestClient::connect(address, version, carrier == Carrier::Rtp);
            wait_for_carrier(&mut origin, &mut client, carrier);
            let (bytes, expected) =
                (client.max_packet_bytes, LARGEST_DATAGRAM.len()..=MAX_UDP_PAYLOAD_BYTES);
            assert!(expected.contains(&bytes), "{bytes} is not in {expected:?}");
        }
    }
}

#[test]
fn viewer_joins_over_a_data_channel_without_a_signal() {
    let (origin, address) = create_origin();
    let mut client = TestClient::connect(address, DtlsVersion::Auto, false);
    assert_viewer_joins((origin, address), TransportProperties::WEBRTC, |datagrams| {
        client.exchange_datagrams(datagrams)
    });
}

#[test]
fn viewer_with_an_audio_section_joins_over_rtp() {
    let (origin, address) = create_origin();
    let mut client = TestClient::connect(address, DtlsVersion::Auto, true);
    assert_viewer_joins((origin, address), TransportProperties::WEBRTC, |datagrams| {
        client.exchange_datagrams(datagrams)
    });
    assert_eq!(client.selector.get_receive_carrier(), Carrier::Rtp);
}

#[test]
fn connection_uses_the_channel_while_rtp_is_lost() {
    let (mut origin, address) = create_origin();
    let mut client = TestClient::connect(address, DtlsVersion::Auto, true);
    for expected in [Carrier::Rtp, Carrier::Channel, Carrier::Rtp] {
        client.loses_rtp = expected == Carrier::Channel;
        wait_for_carrier(&mut origin, &mut client, expected);
    }
}

/// Returns the origin's first answer to `requests`, and their source.
fn request_address(requests: &[&[u8]]) -> (Vec<u8>, SocketAddr) {
    let (mut origin, address) = create_origin();
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    requests.iter().for_each(|request| _ = socket.send_to(request, address).unwrap());
    (0..2).for_each(|_| _ = origin.run_once().unwrap());
    let mut answer = [0; 100];
    let length = socket.recv(&mut answer).unwrap();
    (answer[..length].to_vec(), socket.local_addr().unwrap())
}

#[test]
fn stun_answer_has_the_masked_source_address() {
    let [mut indication, request] = [[1; 12], [2; 12]].map(stun::encode_request);
    indication[1] = 0x11;
    let (answer, source) = request_address(&[&indication, &request]);
    let answer = stun::Message::parse(&answer).unwrap();
    assert_eq!((answer.transaction_id, answer.mapped_address), ([2; 12], Some(source)));
}

#[test]
#[should_panic(expected = "the STUN answer is larger than its request")]
fn stun_answer_is_no_larger_than_its_request() {
    // A binding request needs no attribute.
    let request = stun::encode_request([0; 12]);
    let answer_bytes = request_address(&[&request]).0.len();
    assert!(
        answer_bytes <= request.len(),
        "the STUN answer is larger than its request of {} bytes: {answer_bytes}",
        request.len()
    );
}

#[test]
fn answers_to_connectivity_checks_stay_within_the_upload_limit() {
    let max_upload = Bitrate::from_kbps(10);
    let (mut origin, address) = create_limited_origin(Some(max_upload));
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    let (started_at, mut received_bytes) = (read_clock(), 0);
    while read_clock() - started_at < Duration::from_secs(20) {
        for _ in 0..10 {
            let (id, password) =
                (stun::generate_transaction_id(), Password::new(Ticket::ORIGIN_PASSWORD));
            let check = stun::encode_check(id, ("abcdefgh", "local"), &password, true);
            socket.send_to(&check, address).unwrap();
        }
        origin.run_once().unwrap();
        while let Ok(length) = socket.recv(&mut [0; 2_000]) {
            received_bytes += length as u64;
        }
        let duration = read_clock() - started_at + Duration::from_secs(5);
        let max_bytes = max_upload.get_transfer_bytes(duration);
        assert!(received_bytes <= max_bytes, "WebRTC's own packets exceed the upload limit");
    }
}
