//! The same connections on the event loop, on shards with a socket of their own, and on shards
//! behind the event loop's socket.

use std::net::UdpSocket as ClientSocket;

use str0m::config::DtlsVersion;
use tollbridge_proto::transport::Carrier;
use tollbridge_webrtc::stun;

use super::*;
use crate::queue_thread::select_thread;
use crate::test_config::{STREAM_KEY, build_config};
use crate::transport::Transports;
use crate::transport::test_client::TestClient;
use crate::{DatagramBatch, UdpSocket, read_clock, sleep_until};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Each is a number of shards, and whether other threads may use the socket.
const LAYOUTS: [(usize, bool); 4] = [(0, true), (1, true), (3, true), (3, false)];

struct TestSocket {
    socket: UdpSocket,
    is_shared: bool,
}

/// An event loop that returns each datagram to its sender.
struct EchoServer {
    socket: TestSocket,
    transports: Transports,
    peer: Peer<StandardSuite>,
    address: SocketAddr,
}

impl DatagramSocket for TestSocket {
    fn receive(
        &mut self,
        now: Instant,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        self.socket.receive(now, handle_datagram)
    }

    fn send(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        self.socket.send(now, batch);
    }

    fn as_udp_socket(&mut self) -> Option<&mut UdpSocket> {
        self.is_shared.then_some(&mut self.socket)
    }

    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

impl EchoServer {
    /// It is bound to all addresses, and is dialled at one that the kernel would not reply from.
    fn start((shard_count, is_shared): (usize, bool)) -> Self {
        let mut socket =
            TestSocket { socket: UdpSocket::bind(([0; 4], 0).into()).unwrap(), is_shared };
        socket.socket.retain_reply_addresses();
        let address = SocketAddr::from(([127, 0, 0, 2], socket.socket.get_local_address().port()));
        let mut peer = Peer::new(build_config(address.into()), [3; 32], read_clock());
        let mut transport = NativeTransport::new(STREAM_KEY, true, None);
        transport.start_shards(&mut socket, shard_count).unwrap();
        let mut transports = Transports::default();
        transports.add_transport(transport, &mut peer);
        Self { socket, transports, peer, address }
    }

    /// Runs one iteration, and returns the arrival time of each datagram.
    fn run_once(&mut self) -> Vec<Instant> {
        sleep_until(read_clock() + Duration::from_millis(2));
        let (Self { socket, transports, peer, .. }, now) = (self, read_clock());
        let mut datagrams = Vec::new();
        let mut record_datagram = |arrival, source, datagram: &mut [u8]| {
            datagrams.push((arrival, source, datagram.to_vec()));
        };
        transports.receive_datagrams(socket, now, &mut record_datagram).unwrap();
        transports.update_connections(socket, now, peer);
        for (_, source, datagram) in &datagrams {
            transports.send_datagram(socket, now, *source, datagram);
        }
        transports.flush_datagrams(socket, now);
        datagrams.into_iter().map(|(arrival, ..)| arrival).collect()
    }

    /// Returns a client with the carrier of `has_rtp` in both directions.
    fn connect_client(&mut self, has_rtp: bool) -> TestClient {
        let mut client = TestClient::connect(self.address, DtlsVersion::Auto, has_rtp);
        let expected = if has_rtp { Carrier::Rtp } else { Carrier::Channel };
        let deadline = read_clock() + TIMEOUT;
        while client.exchange_datagrams(vec![vec![0xff; 10]]).is_empty()
            || client.selector.get_receive_carrier() != expected
            || client.selector.get_send_carrier() != expected
        {
            assert!(read_clock() < deadline, "the client has not connected");
            self.run_once();
        }
        client
    }

    /// Returns the answer to `packet` from `socket`.
    fn request_answer(&mut self, socket: &ClientSocket, packet: &[u8]) -> Vec<u8> {
        let (mut answer, deadline) = ([0; 1_500], read_clock() + TIMEOUT);
        socket.set_nonblocking(true).unwrap();
        socket.send_to(packet, self.address).unwrap();
        loop {
            assert!(read_clock() < deadline, "the packet has no answer");
            self.run_once();
            if let Ok((length, source)) = socket.recv_from(&mut answer) {
                assert_eq!(source, self.address);
                return answer[..length].to_vec();
            }
        }
    }
}

#[test]
fn each_client_gets_its_own_datagrams_in_order() {
    for layout in LAYOUTS {
        let mut server = EchoServer::start(layout);
        let mut clients: Vec<_> = (0..6).map(|index| server.connect_client(index < 3)).collect();
        let build_datagrams =
            |index: usize| Vec::from_iter((0..3).map(|number| vec![0xf0 + index as u8, number]));
        let mut received = vec![Vec::new(); clients.len()];
        let (deadline, mut is_first) = (read_clock() + TIMEOUT, true);
        while received.iter().any(|datagrams| datagrams.len() < 3) {
            assert!(read_clock() < deadline, "{layout:?}: {received:?}");
            for (index, client) in clients.iter_mut().enumerate() {
                let datagrams = if is_first { build_datagrams(index) } else { Vec::new() };
                let echoes = client.exchange_datagrams(datagrams);
                received[index].extend(echoes.into_iter().filter(|echo| echo.len() == 2));
            }
            is_first = false;
            server.run_once();
        }
        assert_eq!(received, Vec::from_iter((0..6).map(build_datagrams)), "{layout:?}");
    }
}

#[test]
fn check_from_an_address_of_another_shard_reaches_its_connection() {
    for layout @ (shard_count, _) in LAYOUTS.into_iter().filter(|layout| layout.0 > 1) {
        let mut server = EchoServer::start(layout);
        let mut sockets = std::iter::repeat_with(|| ClientSocket::bind("127.0.0.1:0").unwrap());
        let find_shard = |own: &ClientSocket| select_thread(own.local_addr().unwrap(), shard_count);
        let first = sockets.next().unwrap();
        let second = sockets.find(|other| find_shard(other) != find_shard(&first)).unwrap();
        let check = stun::encode_check([1; 12], ("aaaaaaaa", "cccc"), &ORIGIN_PASSWORD, true);
        for socket in [first, second] {
            let answer = server.request_answer(&socket, &check);
            assert_eq!(Message::parse(&answer).unwrap().mapped_address, socket.local_addr().ok());
        }
    }
}

#[test]
fn datagram_keeps_its_arrival_time_on_the_way_through_a_shard() {
    for layout in LAYOUTS {
        let mut server = EchoServer::start(layout);
        let mut client = server.connect_client(true);
        // The kernel enables timestamps asynchronously for the first socket that asks.
        (0..100).for_each(|_| _ = server.run_once());
        let started_at = read_clock();
        client.exchange_datagrams(vec![vec![0xff]]);
        let sent_at = read_clock();
        sleep_until(sent_at + Duration::from_millis(200));
        let mut arrivals = (0..10_000).flat_map(|_| server.run_once());
        let arrival = arrivals.find(|&time| time + Duration::from_millis(1) >= started_at).unwrap();
        assert!(arrival - sent_at < Duration::from_millis(100), "{layout:?}");
    }
}

#[test]
fn shard_drops_what_a_stalled_event_loop_cannot_take_and_recovers() {
    let mut server = EchoServer::start((3, true));
    let mut client = server.connect_client(true);
    let deadline = read_clock() + TIMEOUT;
    while server.transports.get_shard_load().dropped_count == 0 {
        assert!(read_clock() < deadline, "the queue to the event loop has no bound");
        client.exchange_datagrams(vec![vec![0xfe; 1_000]; 3]);
    }
    let socket = ClientSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT.into())).unwrap();
    socket.send_to(&stun::encode_request([1; 12]), server.address).unwrap();
    socket.recv(&mut [0; 100]).expect("a shard answers without the event loop");

    while !client.exchange_datagrams(vec![vec![0xfd]]).contains(&vec![0xfd]) {
        assert!(read_clock() < deadline, "the connection has not recovered");
        server.run_once();
    }
}

#[test]
fn connection_limit_follows_the_shards_and_the_memory() {
    for (shard_count, memory_gib, expected_count) in [
        (0, Some(4), 32_768),
        (4, Some(8), 131_072),
        (4, Some(3), 65_536),
        (8, None, 262_144),
        (1, Some(0), 2_048),
    ] {
        let memory_bytes = memory_gib.map(|gib: u64| gib << 30);
        let (capacity, accept_interval) = compute_server_limits(shard_count, memory_bytes);
        assert_eq!(capacity, expected_count);
        assert!(SETUP_TIMEOUT.as_micros() / accept_interval.as_micros() < capacity as u64);
    }
}

#[test]
fn first_checks_leave_room_for_the_datagrams_of_connections() {
    let mut server = EchoServer::start((3, true));
    let mut client = server.connect_client(true);
    let check = stun::encode_check([1; 12], ("aaaaaaaa", "cccc"), &ORIGIN_PASSWORD, true);
    let sockets = [(); 50].map(|()| ClientSocket::bind("127.0.0.1:0").unwrap());
    // Each shard gets about twice what its queue to the stalled event loop holds.
    for _ in 0..400 {
        sockets.iter().for_each(|socket| _ = socket.send_to(&check, server.address).unwrap());
        sleep_until(read_clock() + Duration::from_millis(2));
    }
    sleep_until(read_clock() + Duration::from_millis(300));
    client.exchange_datagrams(vec![vec![0xfd]]);
    sleep_until(read_clock() + Duration::from_millis(300));

    let deadline = read_clock() + TIMEOUT;
    while !client.exchange_datagrams(Vec::new()).contains(&vec![0xfd]) {
        assert!(read_clock() < deadline, "the checks have displaced the datagram");
        server.run_once();
    }
}
