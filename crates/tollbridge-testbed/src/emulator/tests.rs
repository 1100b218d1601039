//! Two emulated sockets on loopback. The tests supply the time, so load does not affect them.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU16, Ordering};

use tollbridge_netem::records::{NatKind, PeerRole, PeerState};
use tollbridge_netem::{LinkMode, LinkSettings, Placement, Scenario, TrueState};
use tollbridge_proto::Bitrate;

use super::*;
use crate::swarm::HostSet;

const TICK: Duration = Duration::from_millis(4);
const ACCESS_DELAY: Duration = Duration::from_millis(10);
const WIRE_BYTES: usize = 1_000;
const FAST_RATE: Bitrate = Bitrate::from_kbps(1_000_000);

struct Endpoint {
    socket: EmulatedSocket,
    state: TrueState,
    /// The arrival time and source of each datagram received.
    arrivals: Vec<(Instant, SocketAddr)>,
}

struct Network {
    endpoints: [Endpoint; 2],
    now: Instant,
}

impl Network {
    fn new(links: [LinkId; 2], nat_kind: NatKind) -> Self {
        static NEXT_BASE_PORT: AtomicU16 = AtomicU16::new(10_000);
        let scenario = include_str!("../../../../scenarios/smoke.toml");
        let scenario = Scenario::parse_text(scenario).unwrap();
        let directory = HostDirectory {
            addresses: HostSet::create_single().addresses,
            placement: Placement::new(&scenario, 1, 0),
            base_port: NEXT_BASE_PORT.fetch_add(100, Ordering::Relaxed),
        };
        let settings = LinkSettings {
            nominal_rate: FAST_RATE,
            queue_time: Duration::from_millis(100),
            delay: ACCESS_DELAY,
            ..LinkSettings::default()
        };
        let endpoints =
            [(links[0], NatKind::Open), (links[1], nat_kind)].map(|(link, nat_kind)| {
                let (uplink, downlink) = (settings, settings);
                let profile = LinkProfile {
                    class_index: None,
                    nat_kind,
                    relay: true,
                    client: tollbridge_netem::scenario::Client::Native,
                    is_declining: false,
                    is_relay_server: false,
                    uplink,
                    downlink,
                };
                let (core, directory) = (CoreNetwork::new(&scenario), directory.clone());
                let config = EmulatorConfig {
                    has_browsers: false,
                    link,
                    profile,
                    trace: None,
                    core,
                    directory,
                    run_id: 7,
                    seed: 1,
                    tick: TICK,
                };
                Endpoint::new(config)
            });
        Self { endpoints, now: read_clock() }
    }

    fn create_open() -> Self {
        Self::new([LinkId(20), LinkId(21)], NatKind::Open)
    }

    fn update_state(&mut self, index: usize, update: impl FnOnce(&mut TrueState)) {
        let endpoint = &mut self.endpoints[index];
        update(&mut endpoint.state);
        endpoint.socket.shared.get_slot(0).store_state(&endpoint.state);
        self.run_for(Duration::from_millis(25));
    }

    fn get_address(&self, index: usize) -> SocketAddr {
        self.endpoints[index].state.address.into()
    }

    fn send_packets(&mut self, index: usize, destination: SocketAddr, packet_count: usize) {
        let datagram_bytes = WIRE_BYTES - HEADER_BYTES;
        let contents = &vec![0; packet_count * datagram_bytes];
        let socket = &mut self.endpoints[index].socket;
        socket.send(self.now, DatagramBatch { destination, contents, datagram_bytes });
        socket.flush(self.now);
    }

    /// Wakes each socket only when it asks to be woken.
    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let endpoints = self.endpoints.iter_mut();
            let endpoint = endpoints.min_by_key(|endpoint| endpoint.socket.poll_timeout()).unwrap();
            self.now = self.now.max(endpoint.socket.poll_timeout()).min(end);
            if self.now == end {
                return;
            }
            let mut record = |time, source, _: &mut [u8]| endpoint.arrivals.push((time, source));
            endpoint.socket.receive(self.now, &mut record).unwrap();
            endpoint.socket.flush(self.now);
        }
    }

    /// Returns the source of one packet from endpoint `index`, if it reaches the other endpoint.
    fn transfer_packet(&mut self, index: usize, destination: SocketAddr) -> Option<SocketAddr> {
        self.send_packets(index, destination, 1);
        self.run_for(Duration::from_millis(100));
        self.endpoints[1 - index].arrivals.pop().map(|(_, source)| source)
    }

    /// Offers twice `rate` from endpoint 0 for 4 s, and returns what arrives in the last 2 s.
    fn measure_rate(&mut self, rate: Bitrate) -> Bitrate {
        let (interval, window) = (Duration::from_millis(10), Duration::from_secs(2));
        let packet_count = (rate.get_transfer_bytes(interval * 2) as usize).div_ceil(WIRE_BYTES);
        for _ in 0..400 {
            self.send_packets(0, self.get_address(1), packet_count);
            self.run_for(interval);
        }
        let arrivals = self.endpoints[1].arrivals.iter();
        let count = arrivals.filter(|(time, _)| *time >= self.now - window).count();
        Bitrate::from_transfer((count * WIRE_BYTES) as u64, window)
    }
}

impl Endpoint {
    fn new(config: EmulatorConfig) -> Self {
        let state = TrueState {
            peer: config.link.0,
            link: config.link,
            role: PeerRole::Viewer,
            process: PeerState::Running,
            fault: None,
            side: 0,
            address: config.link.get_address(0),
            uplink: FAST_RATE,
            downlink: FAST_RATE,
            modes: Default::default(),
        };
        let (shared, _) = SharedMemory::create().unwrap();
        shared.get_slot(0).store_state(&state);
        Self { socket: EmulatedSocket::bind(config, shared, 0).unwrap(), state, arrivals: vec![] }
    }
}

#[test]
fn caps_hold_within_two_percent_in_both_directions_and_across_changes() {
    for is_uplink in [true, false] {
        let mut network = Network::create_open();
        for rate in [2_000, 400, 10_000, 30_000].map(Bitrate::from_kbps) {
            match is_uplink {
                true => network.update_state(0, |state| state.uplink = rate),
                false => network.update_state(1, |state| state.downlink = rate),
            }
            let ratio = network.measure_rate(rate).as_bps() as f64 / rate.as_bps() as f64;
            assert!((0.98..=1.02).contains(&ratio), "{ratio} of {rate:?}, uplink: {is_uplink}");
        }
    }
}

#[test]
fn both_directions_follow_their_traces_from_the_start_of_the_run() {
    for direction in [0, 1] {
        let mut network = Network::create_open();
        let (start, offset) = (network.now, Duration::from_secs(50));
        let source = TraceSource::Generated(3);
        let cursor = source.load_traces().unwrap()[direction].create_cursor(start, offset);
        let trace = Some(TraceSettings { source, start_micros: start.as_micros(), offset });
        // Endpoint 0 sends through its uplink, and endpoint 1 receives through its downlink.
        let mut config = network.endpoints[direction].socket.config.clone();
        (config.trace, config.link) = (trace, LinkId(22));
        network.endpoints[direction] = Endpoint::new(config);
        network.update_state(direction, |state| state.modes = [LinkMode::new(Some(1.0), false); 2]);
        let rate = network.measure_rate(Bitrate::from_kbps(20_000));
        let end = network.now - ACCESS_DELAY * (2 - 2 * direction as u64);
        let expected = cursor.compute_mean_rate(end - Duration::from_secs(2), end);
        let ratio = rate.as_bps() as f64 / expected.as_bps() as f64;
        assert!((0.97..=1.03).contains(&ratio), "{rate:?}, expected {expected:?}");
    }
}

#[test]
fn cross_traffic_delays_packets_and_does_not_keep_the_uplink_from_draining() {
    let mut network = Network::create_open();
    network.update_state(0, |state| {
        state.uplink = Bitrate::from_kbps(2_000);
        state.modes[0] = LinkMode::new(None, true);
    });
    network.run_for(Duration::from_secs(1));
    let sent_at = network.now;
    network.send_packets(0, network.get_address(1), 1);
    network.run_for(Duration::from_secs(2));
    let (arrival, _) = network.endpoints[1].arrivals[0];
    assert!(arrival - sent_at > Duration::from_millis(200), "{:?}", arrival - sent_at);
    network.endpoints[0].socket.drain_uplink();
}

#[test]
fn arrival_times_are_exact_whatever_the_tick() {
    let mut network = Network::create_open();
    network.update_state(0, |state| state.uplink = Bitrate::from_kbps(8_000));
    let sent_at = network.now;
    network.send_packets(0, network.get_address(1), 50);
    network.run_for(Duration::from_millis(200));

    let core_delay = network.endpoints[0].socket.config.core.get_delay(LinkId(20), LinkId(21));
    let path_delay = ACCESS_DELAY * 2 + core_delay + FAST_RATE.get_transfer_time(WIRE_BYTES as u64);
    let get_arrival = |count| sent_at + Duration::from_millis(count) + path_delay;
    let expected: Vec<_> = (1..=50).map(|n| (get_arrival(n), network.get_address(0))).collect();
    assert_eq!(network.endpoints[1].arrivals, expected);
    let health = network.endpoints[1].socket.take_health();
    assert_eq!(health.lateness_ms.get_percentile(100.0), Some(0));
    assert_eq!(network.endpoints[0].socket.shared.get_slot(0).load_sent_bytes(), 50_000);
}

#[test]
fn packets_that_were_sent_early_still_fill_the_queue() {
    let mut network = Network::create_open();
    // The queue holds 100 packets, and the first flush sends 4 of them early.
    let mut config = network.endpoints[0].socket.config.clone();
    (config.profile.uplink.nominal_rate, config.link) = (Bitrate::from_kbps(8_000), LinkId(22));
    network.endpoints[0] = Endpoint::new(config);
    network.update_state(0, |state| state.uplink = Bitrate::from_kbps(8_000));
    network.send_packets(0, network.get_address(1), 90);
    network.send_packets(0, network.get_address(1), 90);
    network.run_for(Duration::from_secs(1));
    let arrivals = &network.endpoints[1].arrivals;
    assert_eq!(arrivals.len(), 100);
    assert!(arrivals.windows(2).all(|pair| pair[1].0 - pair[0].0 == Duration::from_millis(1)));
}

#[test]
fn read_that_misses_its_tick_counts_as_lateness() {
    let mut network = Network::create_open();
    network.run_for(TICK);
    network.send_packets(0, network.get_address(1), 1);
    network.now += Duration::from_millis(300);
    network.run_for(TICK);
    let (arrival, _) = network.endpoints[1].arrivals[0];
    let lateness_ms = network.endpoints[1].socket.take_health().lateness_ms.get_percentile(100.0);
    assert_eq!(lateness_ms, Some((network.now - TICK - arrival).as_millis() as u32));
}

#[test]
fn nat_admits_only_replies_and_a_rebind_drops_its_mappings() {
    let mut network = Network::new([LinkId(20), LinkId(21)], NatKind::Cone);
    assert_eq!(network.transfer_packet(0, network.get_address(1)), None);
    let mapped_address = network.transfer_packet(1, network.get_address(0)).unwrap();
    assert!(network.transfer_packet(0, mapped_address).is_some());

    network.update_state(1, |state| state.address = state.link.get_address(1));
    assert_eq!(network.transfer_packet(0, mapped_address), None);
    let new_address = network.transfer_packet(1, network.get_address(0)).unwrap();
    assert_ne!(new_address.ip(), mapped_address.ip());
    assert!(network.transfer_packet(0, new_address).is_some());
}

#[test]
fn partition_separates_peers_but_not_the_publisher() {
    for (link, is_reachable) in [(LinkId(20), false), (LinkId::PUBLISHER, true)] {
        let mut network = Network::new([link, LinkId(21)], NatKind::Open);
        network.update_state(1, |state| state.side = 1);
        assert_eq!(network.transfer_packet(0, network.get_address(1)).is_some(), is_reachable);
        assert_eq!(network.transfer_packet(1, network.get_address(0)).is_some(), is_reachable);
        network.update_state(1, |state| state.side = 0);
        assert!(network.transfer_packet(0, network.get_address(1)).is_some());
    }
}

#[test]
fn loss_beneath_the_emulator_is_counted() {
    let mut network = Network::create_open();
    assert!(network.transfer_packet(0, network.get_address(1)).is_some());
    network.send_packets(0, network.get_address(1), 3);
    network.now += Duration::from_millis(100);
    network.endpoints[0].socket.flush(network.now);
    network.endpoints[1].socket.socket.recv(&mut [0]).unwrap();
    assert!(network.transfer_packet(0, network.get_address(1)).is_some());
    assert_eq!(network.endpoints[1].socket.take_health().dropped_packet_count, 3);
}

#[test]
fn real_addresses_and_foreign_datagrams_do_not_pass() {
    let mut network = Network::create_open();
    let outsider = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    outsider.set_nonblocking(true).unwrap();
    let real_address = network.endpoints[1].socket.socket.local_addr().unwrap();
    for length in 0..100 {
        outsider.send_to(&vec![length; length.into()], real_address).unwrap();
    }
    assert_eq!(network.transfer_packet(0, outsider.local_addr().unwrap()), None);
    assert_eq!(outsider.recv(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
}

#[test]
fn remote_times_ignore_clock_offset_and_real_jitter_and_follow_drift() {
    let (shared, _) = SharedMemory::create().unwrap();
    let convert = |host_index, sent_micros, received_micros| {
        let [sent_at, received_at] = [sent_micros, received_micros].map(Instant::from_micros);
        shared.convert_remote_time(host_index, sent_at, received_at).as_micros()
    };
    assert_eq!(convert(1, 9_000_000, 1_100), 1_100);
    assert_eq!(convert(1, 9_001_000, 7_000), 2_100);
    assert_eq!(convert(2, 1_000, 5_000_000), 5_000_000);
    assert_eq!(convert(2, 2_000, 5_009_000), 5_001_000);
    shared.age_clock_offsets(3, Duration::from_secs(10));
    assert_eq!(convert(1, 19_000_000, 10_002_100), 10_002_100);
}
