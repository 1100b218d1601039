//! A viewer's core joins a real origin over each transport, on loopback.

use std::net::SocketAddr;

use str0m::config::Fingerprint;
use str0m::{Candidate, IceCreds, Rtc};
use tollbridge_proto::transport::{Ticket, TransportId};
use tollbridge_proto::{Bitrate, Duration, PeerConfig, Phase, Role};

use super::data_channel::{ChannelOutput, DataChannel, get_local_address};
use super::*;
use crate::test_config::{ORIGIN_KEY, STREAM_KEY, build_config};
use crate::{Node, PublicConfig, PublicListener, UdpSocket, read_clock};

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

fn get_origin_credentials() -> IceCreds {
    IceCreds { ufrag: "abcdefgh".into(), pass: Ticket::ORIGIN_PASSWORD.into() }
}

/// Returns the browser's end of a connection to the origin at `address`.
fn create_client(address: SocketAddr) -> Rtc {
    let mut rtc = Rtc::new(std::time::Instant::now());
    rtc.add_local_candidate(Candidate::host(get_local_address(true), "udp").unwrap());
    rtc.add_remote_candidate(Candidate::host(address, "udp").unwrap());
    let bytes = Certificate::derive(STREAM_KEY).get_fingerprint().to_vec();
    let mut api = rtc.direct_api();
    api.set_remote_fingerprint(Fingerprint { hash_func: "sha-256".into(), bytes });
    api.set_remote_ice_credentials(get_origin_credentials());
    rtc
}

#[test]
fn largest_datagram_passes_the_minimum_ipv6_mtu_in_one_packet() {
    const MAX_UDP_PAYLOAD_BYTES: usize = 1_280 - 40 - 8;
    let address = "192.0.2.1:7400".parse().unwrap();
    let mut client = create_client(address);
    let remote = client.direct_api().local_ice_credentials();
    let certificate = Certificate::derive(STREAM_KEY);
    let mut channels = [
        DataChannel::accept(read_clock(), certificate, get_origin_credentials(), remote).unwrap(),
        DataChannel::start(read_clock(), client, true).unwrap(),
    ];
    channels[0].queue_datagram(vec![7; tollbridge_proto::MAX_DATAGRAM_BYTES]);
    let (mut outputs, mut max_packet_bytes) = (<[ChannelOutput; 2]>::default(), 0);
    let deadline = read_clock() + Duration::from_secs(30);
    while outputs[1].datagrams.is_empty() {
        assert!(read_clock() < deadline, "the datagram has not arrived");
        for (sender, receiver) in [(0, 1), (1, 0)] {
            channels[sender].poll_output(read_clock(), &mut outputs[sender]);
            for (_, packet, _) in std::mem::take(&mut outputs[sender].packets) {
                max_packet_bytes = packet.len().max(max_packet_bytes);
                channels[receiver].handle_packet(address, &packet);
                channels[receiver].poll_output(read_clock(), &mut outputs[receiver]);
            }
        }
    }
    let expected = outputs[1].datagrams[0].len()..=MAX_UDP_PAYLOAD_BYTES;
    assert!(expected.contains(&max_packet_bytes), "{max_packet_bytes} is not in {expected:?}");
}

#[test]
fn viewer_joins_over_a_data_channel_without_a_signal() {
    let (origin, address) = create_origin();
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    let mut channel = DataChannel::start(read_clock(), create_client(address), true).unwrap();
    assert_viewer_joins((origin, address), TransportProperties::WEBRTC, |datagrams| {
        let (mut output, mut buffer) = (ChannelOutput::default(), [0; 2_000]);
        datagrams.into_iter().for_each(|datagram| channel.queue_datagram(datagram));
        channel.poll_output(read_clock(), &mut output);
        while let Ok(length) = socket.recv(&mut buffer) {
            channel.handle_packet(address, &buffer[..length]);
            channel.poll_output(read_clock(), &mut output);
        }
        for (_, packet, _) in output.packets {
            socket.send_to(&packet, address).unwrap();
        }
        output.datagrams
    });
}

#[test]
fn viewer_joins_over_a_websocket() {
    let (mut origin, address) = create_origin();
    let config = PublicConfig::new("127.0.0.1:0".parse().unwrap());
    let public_address = PublicListener::start(&mut origin, config).unwrap().get_address();
    let stream = std::net::TcpStream::connect(public_address).unwrap();
    let (mut socket, response) =
        tungstenite::client(format!("ws://{public_address}/ws"), stream).unwrap();
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    socket.get_ref().set_nonblocking(true).unwrap();
    assert_viewer_joins((origin, address), TransportProperties::WEBSOCKET, |datagrams| {
        datagrams.into_iter().for_each(|datagram| socket.send(datagram.into()).unwrap());
        std::iter::from_fn(|| Some(socket.read().ok()?.into_data().to_vec())).collect()
    });
}

#[test]
fn websockets_are_limited_by_the_address_that_a_proxy_forwards() {
    let (mut origin, _) = create_origin();
    let config = PublicConfig::new("127.0.0.1:0".parse().unwrap());
    let address = PublicListener::start(&mut origin, config).unwrap().get_address();
    let open_socket = |client_ip: &str| {
        let request =
            tungstenite::ClientRequestBuilder::new(format!("ws://{address}/ws").parse().unwrap())
                .with_header("x-forwarded-for", client_ip);
        tungstenite::client(request, std::net::TcpStream::connect(address).unwrap()).ok()
    };
    let sockets: Vec<_> = (0..300).map_while(|_| open_socket("192.0.2.1")).collect();
    assert_eq!(sockets.len(), 256);
    assert!(open_socket("192.0.2.2").is_some());
}

#[test]
fn mtu_probe_is_answered_only_over_webrtc() {
    use tollbridge_proto::session::{MTU_ANSWER, MTU_PROBE};

    let (now, address) = (read_clock(), "192.0.2.1:7400".parse().unwrap());
    for (transport, expected_count) in [(TransportId::WEBRTC, 1), (TransportId::UDP, 0)] {
        let source = Locator::new(transport, address);
        let config =
            PeerConfig { role: Role::Origin, secret_key: ORIGIN_KEY, ..build_config(source) };
        let mut origin = Peer::<StandardSuite>::new(config, [3; 32], now);
        origin.handle_datagram(now, source, &mut MTU_PROBE.to_vec());
        let sent = std::iter::from_fn(|| {
            let mut datagram = Vec::new();
            origin.poll_transmit(now, &mut datagram).map(|_| datagram)
        });
        assert_eq!(sent.filter(|datagram| *datagram == MTU_ANSWER).count(), expected_count);
    }
}

#[test]
fn stun_answer_has_the_masked_source_address() {
    let mut request = [&[0, 0x11, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat();
    let source = "192.0.2.1:32853".parse().unwrap();
    assert_eq!(stun::encode_answer(&request, source), None);
    request[1] = 1;
    let answer = stun::encode_answer(&request, source).unwrap();
    assert!(is_stun(&request) && answer.starts_with(&[1, 1, 0, 12]));
    assert_eq!(answer[20..], [0, 0x20, 0, 8, 0, 1, 0xa1, 0x47, 0xe1, 0x12, 0xa6, 0x43]);
}

#[test]
#[should_panic(expected = "the STUN answer is larger than its request")]
fn stun_answer_is_no_larger_than_its_request() {
    // A binding request needs no attribute.
    let request = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat();
    let answer_bytes = ["192.0.2.1:32853", "[2001:db8::1]:32853"].map(|source| {
        stun::encode_answer(&request, source.parse().unwrap()).map_or(0, |answer| answer.len())
    });
    assert!(
        answer_bytes.iter().all(|&bytes| bytes <= request.len()),
        "the STUN answer is larger than its request of {} bytes: {answer_bytes:?}",
        request.len()
    );
}

#[test]
fn connectivity_check_is_accepted_by_the_remote_agent_only() {
    let (local, remote) = (IceCreds::new(), IceCreds::new());
    let certificate = Certificate::derive(STREAM_KEY);
    let mut channel =
        DataChannel::accept(read_clock(), certificate, remote.clone(), local.clone()).unwrap();
    let other = IceCreds { pass: local.pass, ..remote.clone() };
    let source = "192.0.2.1:32853".parse().unwrap();
    for (credentials, expected) in [(other, false), (remote, true)] {
        let check = stun::encode_check(&local.ufrag, &credentials).unwrap();
        assert_eq!(channel.handle_packet(source, &check), expected);
    }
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
            let check = stun::encode_check("local", &get_origin_credentials()).unwrap();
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
