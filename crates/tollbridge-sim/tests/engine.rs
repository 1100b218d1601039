//! The engine, with a peer whose traffic depends on the exact order and time of all it received.

use std::net::SocketAddr;
use std::sync::Arc;

use fastrand::Rng;
use tollbridge_netem::scenario::Operation;
use tollbridge_netem::{CoreNetwork, LinkId, LinkProfile, Scenario, convert_seconds};
use tollbridge_proto::stream::Segment;
use tollbridge_proto::{
    Duration, Event, Instant, Locator, PacketBuffer, PeerConfig, Role, Status, Transmit,
};
use tollbridge_sim::{Options, SimulatedPeer, Simulation};

const WIRE_BYTES: usize = 1250;
const REQUEST: u8 = 0;
const REPLY: u8 = 1;

/// A viewer sends requests to an origin or to other viewers, and every peer replies at once.
struct EchoPeer {
    origin: SocketAddr,
    /// Viewers send to this many links from number 0 on; 0 sends only to the first origin.
    link_count: u32,
    rng: Rng,
    next_request: Instant,
    last_input: Instant,
    pending: Vec<(SocketAddr, u8, Instant)>,
    received_count: u64,
    min_round_trip: Duration,
}

impl SimulatedPeer for EchoPeer {
    fn new(config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        Self {
            origin: config.descriptor.origins[0].locator.get_address(),
            link_count: if config.descriptor.origins.len() > 1 { 200 } else { 0 },
            rng: Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|index| seed[index]))),
            next_request: if config.role == Role::Viewer { now } else { Instant::NEVER },
            last_input: now,
            pending: Vec::new(),
            received_count: 0,
            min_round_trip: Duration::MAX,
        }
    }

    fn handle_datagram(&mut self, now: Instant, source: Locator, datagram: &mut [u8]) {
        assert!(now >= self.last_input, "time ran backward");
        self.last_input = now;
        self.received_count += 1;
        let micros = u64::from_le_bytes(std::array::from_fn(|index| datagram[index + 1]));
        self.rng = Rng::with_seed(self.rng.u64(..) ^ micros ^ now.as_micros());
        let sent_at = Instant::from_micros(micros);
        if datagram[0] == REQUEST {
            self.pending.push((source.get_address(), REPLY, sent_at));
        } else {
            self.min_round_trip = self.min_round_trip.min(now - sent_at);
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        assert!(now >= self.last_input && now >= self.next_request, "the timer fired early");
        self.last_input = now;
        self.next_request = now + Duration::from_micros(self.rng.u64(1..40_000));
        let destination = match self.link_count {
            0 => self.origin,
            link_count => LinkId(self.rng.u32(..link_count)).get_address(0).into(),
        };
        self.pending.push((destination, REQUEST, now));
    }

    fn poll_transmit(&mut self, _now: Instant, buffer: &mut impl PacketBuffer) -> Option<Transmit> {
        let (destination, kind, sent_at) = self.pending.pop()?;
        let buffer = buffer.get_bytes();
        buffer.push(kind);
        buffer.extend(sent_at.as_micros().to_le_bytes());
        Some(Transmit { destination: destination.into(), wire_bytes: WIRE_BYTES })
    }

    fn poll_event(&mut self) -> Option<Event> {
        None
    }

    fn poll_timeout(&self) -> Instant {
        self.next_request
    }

    fn publish_chunk(&mut self, _now: Instant, _segments: Vec<Arc<Segment>>) {}

    fn get_status(&self, _now: Instant) -> Status {
        let mut status = Status::default();
        status.counters.received_bytes = self.received_count;
        status.counters.bid_count = self.rng.get_seed() >> 32;
        status
    }
}

fn build_scenario(viewer_count: u32, origin_count: u32, link_keys: &str, events: &str) -> Scenario {
    let text = format!(
        "name = 'echo'\nseed = 3\nduration_s = 20\nviewers = {viewer_count}
        layer_kbps = [300, 700, 1400, 2600, 4500]\ncore_delay_ms = [2, 15]
        origins = {{ count = {origin_count}, uplink_kbps = 100000 }}
        event = [{{ at_s = 0, action = 'join', fraction = 1.0, over_s = 1 }}, {events}]
        [[class]]\nname = 'mixed'\nshare = 1\ndelay_ms = [1, 40]\nqueue_ms = 100\n{link_keys}"
    );
    Scenario::parse_text(&text).expect("the scenario is valid")
}

fn create_simulation(scenario: &Scenario, thread_count: usize) -> Simulation<EchoPeer> {
    Simulation::with_peer_type(scenario, Options { thread_count, ..Options::default() })
        .expect("the scenario is valid")
}

fn build_clean_scenario(viewer_count: u32) -> Scenario {
    let link_keys =
        "uplink_kbps = [10000, 10000]\ndownlink_kbps = [50000, 50000]\njitter_ms = 0\nloss = 0";
    build_scenario(viewer_count, 1, link_keys, "")
}

#[test]
fn records_do_not_depend_on_threads_or_steps() {
    let link_keys = "uplink_kbps = [300, 20000]\ndownlink_kbps = [500, 50000]\njitter_ms = 5\nloss = 0.01
        change_interval_s = [1, 2]\nchange_factor = [0.3, 1]\nnat = { open = 0.6, cone = 0.2, symmetric = 0.2 }";
    let events = "
        { at_s = 1, action = 'churn', duration_s = 18, fraction_per_minute = 0.5, crash_share = 0.5 },
        { at_s = 6.03, action = 'restart', select = 'busiest', count = 20, duration_s = 0.01 },
        { at_s = 8, action = 'pause', select = 'random', count = 20, duration_s = 2, over_s = 1 },
        { at_s = 12, action = 'partition', select = 'random', fraction = 0.3, duration_s = 2 },
        { at_s = 15, action = 'rebind', select = 'largest_uplink', count = 20 }";
    let scenario = build_scenario(200, 3, link_keys, events);
    let run = |thread_count, step_s: f64| {
        let mut simulation = create_simulation(&scenario, thread_count);
        while simulation.get_time() < scenario.get_end_time() {
            simulation.run_until(simulation.get_time() + Duration::from_secs_f64(step_s)).unwrap();
        }
        assert!(simulation.count_packets() > 200_000);
        let directory = tempfile::tempdir().unwrap();
        simulation.run_to_end().unwrap().write(directory.path()).unwrap();
        let paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
        paths
            .map(|path| (path.file_name().unwrap().to_owned(), std::fs::read(path).unwrap()))
            .collect::<std::collections::BTreeMap<_, _>>()
    };
    // Steps shorter than the lookahead keep all nodes at the same time: the reference order.
    let expected_files = run(1, 0.001);
    for (thread_count, step_s) in [(1, 20.0), (2, 20.0), (3, 0.137), (8, 20.0)] {
        for (name, content) in run(thread_count, step_s) {
            assert!(content == expected_files[&name], "{name:?} differs on {thread_count} threads");
        }
    }
}

#[test]
fn round_trip_is_the_sum_of_delays_and_serialization() {
    let scenario = build_clean_scenario(40);
    let mut simulation = create_simulation(&scenario, 2);
    simulation.run_until(convert_seconds(5.0)).unwrap();
    for link in (1..=40).map(LinkId) {
        let access_delay = LinkProfile::derive_for_link(&scenario, link).uplink.delay;
        let core_delay = CoreNetwork::new(&scenario).get_delay(link, LinkId(0));
        // 1,250 bytes take 1,000 µs on the uplink, 100 at the origin and 200 on the downlink.
        let expected = (access_delay + core_delay).as_micros() * 2 + 2000 + 1300;
        let measured = simulation.inspect_peer(link, |peer| peer.min_round_trip).unwrap();
        assert!(measured.as_micros().abs_diff(expected) <= 10, "{measured:?}, expected {expected}");
    }
}

#[test]
fn paused_peer_keeps_a_bounded_buffer_and_partition_passes_nothing() {
    let mut simulation = create_simulation(&build_clean_scenario(40), 1);
    let origin = LinkId(0);
    let count_received_at = |simulation: &mut Simulation<EchoPeer>, time_s| {
        simulation.run_until(convert_seconds(time_s)).unwrap();
        simulation.inspect_peer(origin, |peer| peer.received_count).unwrap()
    };
    let before_pause = count_received_at(&mut simulation, 2.0);
    simulation.apply_operation(&[origin], Operation::Pause { duration_s: 3.0 });
    assert_eq!(count_received_at(&mut simulation, 5.0), before_pause);
    let buffered_count = count_received_at(&mut simulation, 5.000_001) - before_pause;
    assert_eq!(buffered_count as usize, 256 * 1024 / WIRE_BYTES);

    simulation
        .apply_operation(&[origin], Operation::Partition { duration_s: 3.0, origin_count: 0 });
    let before_partition = count_received_at(&mut simulation, 5.001);
    assert_eq!(count_received_at(&mut simulation, 8.0), before_partition);
    assert!(count_received_at(&mut simulation, 9.0) > before_partition + 1000);
}
