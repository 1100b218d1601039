//! The two loads under which an origin must keep serving: control traffic, and handshakes.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tollbridge_node::files::{Descriptor, read_key_file};
use tollbridge_node::{
    DatagramBatch, DatagramSocket, Node, Service, ServiceConfig, UdpSocket, create_viewer_config,
    read_clock, sleep_until,
};
use tollbridge_proto::link::Stamp;
use tollbridge_proto::session::{HEADER_BYTES, SecretKey, SessionConfig, SessionId, Sessions};
use tollbridge_proto::wire::Message;
use tollbridge_proto::{
    Duration, Instant, PeerConfig, Phase, Role, StandardSuite, Status, StreamDescriptor,
};

use crate::harness::{NodeProcess, Stream, wait_until};

/// Longer than the playout delay, so that a viewer cannot play it from its buffer.
const OBSERVED_CHUNK_COUNT: u64 = 30;
const FLOOD_SESSION_COUNT: u16 = 300;
/// The flood's sessions exist only inside [`FloodedSocket`], under this documentation address.
const FLOOD_IP: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
/// What the reply to one of the flood's packets costs the event loop.
const FLOOD_REPLY_TIME: Duration = Duration::from_micros(500);
/// Each round of the storm sends these distinct initiations ten times in one second.
const STORM_INITIATION_COUNT: usize = 2_000;

/// A real socket on which, once it floods, a costly packet of each of many sessions precedes every
/// read and every real datagram. However fast the origin is, its control traffic never ends.
struct FloodedSocket {
    socket: UdpSocket,
    /// By port.
    sessions: Vec<(Sessions<StandardSuite>, SessionId)>,
    handshake_packets: VecDeque<(SocketAddr, Vec<u8>)>,
    plaintext: Vec<u8>,
}

/// Sets its flag when it is dropped, so that a failed assertion also ends a load's thread.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl FloodedSocket {
    fn start_flood(&mut self, descriptor: &StreamDescriptor) {
        // The stamp asks for a report, so that each packet causes a reply.
        self.plaintext =
            [[0; HEADER_BYTES].as_slice(), &Stamp::from_bytes([0, 0, 0, 1]).to_bytes()].concat();
        while self.plaintext.len() < 1_000 {
            Message::Ping { sent_at: Duration::ZERO }.encode(&mut self.plaintext);
        }
        for port in 0..FLOOD_SESSION_COUNT {
            let (mut sessions, mut initiation) = (create_sessions(descriptor), Vec::new());
            let id = sessions.connect(read_clock(), descriptor.origins[0]).unwrap();
            sessions.poll_transmit(read_clock(), &mut initiation);
            self.sessions.push((sessions, id));
            self.handshake_packets.push_back(((FLOOD_IP, port).into(), initiation));
        }
    }
}

impl DatagramSocket for FloodedSocket {
    fn receive(
        &mut self,
        now: Instant,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        if let Some((source, mut initiation)) = self.handshake_packets.pop_front() {
            handle_datagram(now, source, &mut initiation);
            return self.socket.receive(now, handle_datagram);
        }
        let mut deliver_flood =
            |handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8])| {
                for (port, (sessions, id)) in (0..).zip(&mut self.sessions) {
                    let mut packet = self.plaintext.clone();
                    if sessions.seal(now, *id, &mut packet, 0).is_some() {
                        handle_datagram(now, (FLOOD_IP, port).into(), &mut packet);
                    }
                }
            };
        deliver_flood(handle_datagram);
        self.socket.receive(now, &mut |arrival, source, datagram| {
            deliver_flood(handle_datagram);
            handle_datagram(arrival, source, datagram);
        })
    }

    fn send(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        if batch.destination.ip() != FLOOD_IP {
            return self.socket.send(now, batch);
        }
        let (sessions, id) = &mut self.sessions[usize::from(batch.destination.port())];
        if !sessions.is_established(*id) {
            _ = sessions.handle_datagram(now, batch.destination, &mut batch.contents.to_vec());
        }
        let sent_at = read_clock() + FLOOD_REPLY_TIME;
        while read_clock() < sent_at {}
    }

    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        self.socket.get_readiness_fd()
    }

    fn poll_timeout(&self) -> Instant {
        match (self.sessions.is_empty(), self.handshake_packets.is_empty()) {
            (true, _) => self.socket.poll_timeout(),
            (false, false) => read_clock() + Duration::from_millis(1),
            (false, true) => Instant::ZERO,
        }
    }
}

fn load_descriptor(stream: &Stream) -> StreamDescriptor {
    let descriptor = Descriptor::load(stream.get_path("stream.toml").to_str().unwrap()).unwrap();
    descriptor.resolve_origins().unwrap()
}

fn create_sessions(descriptor: &StreamDescriptor) -> Sessions<StandardSuite> {
    let config = create_viewer_config(descriptor.clone()).unwrap();
    Sessions::new(SessionConfig::from(&config), config.secret_key.0, read_clock())
}

fn start_playing_viewer(stream: &Stream) -> NodeProcess {
    let viewer = stream.start_viewer("");
    viewer.wait_for_status("the viewer plays", |status| status.played_layer_count > 0);
    viewer
}

fn assert_playing_without_skips(viewer: &NodeProcess) {
    let count_chunks =
        |status: &Status| status.counters.played_chunk_count + status.counters.skipped_chunk_count;
    let first = viewer.get_status();
    viewer.wait_for_status("the observed chunks are due", |status| {
        count_chunks(status) >= count_chunks(&first) + OBSERVED_CHUNK_COUNT
    });
    assert_eq!(
        viewer.get_status().counters.skipped_chunk_count,
        first.counters.skipped_chunk_count
    );
}

/// Starts an origin that has one core, whatever the host has.
fn start_origin_on_one_core(stream: &Stream) -> NodeProcess {
    let (all_cores, mut one_core) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
    let origin = stream.start_origin(0, "");
    sched_setaffinity(None, &all_cores).unwrap();
    origin
}

/// Sends 20,000 initiations a second, with cookies: five times what a core computes.
fn run_handshake_storm(descriptor: &StreamDescriptor, is_stopped: &AtomicBool) {
    let origin = descriptor.origins[0];
    let mut socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let mut sessions = create_sessions(descriptor);
    let send_datagram = |socket: &mut UdpSocket, contents: &[u8]| {
        let batch = DatagramBatch {
            destination: origin.locator.get_address(),
            contents,
            datagram_bytes: contents.len(),
        };
        socket.send(read_clock(), batch);
    };
    // A version probe may precede the datagram.
    let take_datagram = |sessions: &mut Sessions<_>| {
        let datagrams = std::iter::from_fn(|| {
            let mut datagram = Vec::new();
            sessions.poll_transmit(read_clock(), &mut datagram).map(|_| datagram)
        });
        datagrams.last().unwrap()
    };
    while !is_stopped.load(Ordering::Relaxed) {
        sessions.send_probe(read_clock(), origin);
        let probe = take_datagram(&mut sessions);
        send_datagram(&mut socket, &probe);
        let create_initiation = |sessions: &mut Sessions<_>| {
            let id = sessions.connect(read_clock(), origin).unwrap();
            sessions.close(id);
            take_datagram(sessions)
        };
        let initiations: Vec<_> =
            (0..STORM_INITIATION_COUNT).map(|_| create_initiation(&mut sessions)).collect();
        let started_at = read_clock();
        for (index, group) in (1..=1_000).zip(initiations.chunks(20).cycle()) {
            group.iter().for_each(|initiation| send_datagram(&mut socket, initiation));
            let mut handle_reply =
                |now, source, reply: &mut [u8]| _ = sessions.handle_datagram(now, source, reply);
            socket.receive(read_clock(), &mut handle_reply).unwrap();
            sleep_until(started_at + Duration::from_millis(index));
        }
    }
}

#[test]
fn feed_and_media_keep_their_share_under_endless_control_traffic() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let descriptor = load_descriptor(&stream);
    let config = PeerConfig {
        role: Role::Origin,
        secret_key: SecretKey(read_key_file(&stream.get_path("origin-0.key")).unwrap()),
        ..create_viewer_config(descriptor.clone()).unwrap()
    };
    let socket = FloodedSocket {
        socket: UdpSocket::bind(descriptor.origins[0].locator.get_address()).unwrap(),
        sessions: Vec::new(),
        handshake_packets: VecDeque::new(),
        plaintext: Vec::new(),
    };
    let mut node = Node::new(config, socket).unwrap();
    let http_address = Some((Ipv4Addr::LOCALHOST, 0).into());
    let service =
        Service::start(node.get_handle(), ServiceConfig { http_address, ..Default::default() })
            .unwrap();
    let status_url = format!("http://{}/status", service.get_http_address().unwrap());
    let get_status = || -> Status {
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        serde_json::from_reader(agent.get(&status_url).call().unwrap().into_body().into_reader())
            .unwrap()
    };
    let (is_flooded, is_stopped) = (AtomicBool::new(false), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) && node.run_once().unwrap() {
                if is_flooded.swap(false, Ordering::Relaxed) {
                    node.get_socket_mut().start_flood(&descriptor);
                }
            }
        });
        let _publisher = stream.start_publisher("");
        let viewer = start_playing_viewer(&stream);

        is_flooded.store(true, Ordering::Relaxed);
        wait_until("the origin sheds control packets", || {
            get_status().load.shed_datagram_count > 0
        });
        assert_playing_without_skips(&viewer);
        let status = get_status();
        assert!(status.neighbour_count > usize::from(FLOOD_SESSION_COUNT) / 2, "{status:?}");
    });
}

#[test]
fn origin_on_one_core_serves_through_a_handshake_storm_and_restarts_in_it() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let descriptor = load_descriptor(&stream);
    let origin = start_origin_on_one_core(&stream);
    let _publisher = stream.start_publisher("");
    let viewer = start_playing_viewer(&stream);
    let wait_for_refusals = |origin: &NodeProcess| {
        origin.wait_for_status("initiations are refused", |status| {
            status.load.handshakes.refused_count > 5_000
        });
    };

    let is_stopped = AtomicBool::new(false);
    let origin = std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        scope.spawn(|| run_handshake_storm(&descriptor, &is_stopped));
        wait_for_refusals(&origin);
        assert_playing_without_skips(&viewer);

        drop(origin);
        let origin = start_origin_on_one_core(&stream);
        wait_for_refusals(&origin);
        origin.wait_for_status("the feed returns", |status| status.phase == Phase::Live);
        origin
    });
    let played_count = viewer.get_status().counters.played_chunk_count;
    viewer.wait_for_status("the viewer plays again", |status| {
        status.counters.played_chunk_count > played_count + OBSERVED_CHUNK_COUNT / 2
    });

    let (_, metrics) = origin.get_text("/metrics");
    for name in [
        "refused_handshakes_total",
        "key_exchanges_total",
        "loop_busy_seconds_total",
        "worker_busy_seconds_total",
    ] {
        let value =
            metrics.lines().find_map(|line| line.strip_prefix(&format!("tollbridge_{name} ")));
        assert!(value.unwrap().parse::<f64>().unwrap() > 0.0, "{name}");
    }
    assert!(metrics.contains("\ntollbridge_workers 1\n"));
}
