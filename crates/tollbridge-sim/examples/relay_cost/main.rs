//! Measures a relay's processor time per message, and per child and second, by its child count.
//!
//! Usage: `relay_cost [--viewer] [--equal-memory] CHILD_COUNT...`
//!
//! A real publisher feeds a real origin. The relay is that origin, or with `--viewer` a real viewer
//! below it. Its uplink has room for nine of ten scripted children. The time excludes cryptography,
//! system calls and handshakes.
//!
//! More children fit the processor's caches less well. `--equal-memory` removes that effect: it runs
//! as many relays side by side as give each count the total of the largest.

mod child;

use std::collections::BTreeMap;
use std::error::Error;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time;

use tollbridge_proto::link::Link;
use tollbridge_proto::session::{Contact, PublicKey, SecretKey, SessionCrypto};
use tollbridge_proto::stream::{
    ChunkHeader, Layout, SigningKey, StreamCrypto, SyntheticSource, get_chunk_time,
};
use tollbridge_proto::{
    Bitrate, Duration, Instant, Mechanisms, Peer, PeerConfig, Role, SigningPermission,
    StreamDescriptor, ViewerLimits,
};
use tollbridge_sim::SimulatedSuite;

use self::child::{Child, Work};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const STEP: Duration = Duration::from_millis(5);
/// A viewer finds its parent before the first child joins.
const JOIN_START: Duration = Duration::from_secs(10);
const JOIN_DURATION: Duration = Duration::from_secs(10);
const WARM_UP_DURATION: Duration = Duration::from_secs(30);
const MEASURED_DURATION: Duration = Duration::from_secs(10);
/// Five stripes of 100 kbit/s. Each child takes one.
const LAYER_KBPS: [u32; 5] = [100, 200, 300, 400, 500];
const UPLINK_PER_CHILD: Bitrate = Bitrate::from_kbps(125);
const SIGNING_KEY: SigningKey = SigningKey([7; 32]);
/// Labels the in-memory nodes; no socket is opened.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// Node numbers. The children follow.
const PUBLISHER: usize = 0;
const ORIGIN: usize = 1;
const VIEWER: usize = 2;
const FIRST_CHILD: usize = 3;

/// The number of calls and their total time, for each kind of work.
type Costs = BTreeMap<Work, (u32, time::Duration)>;

struct Benchmark {
    now: Instant,
    /// Indexed by node number. The last is the relay.
    peers: Vec<Peer<SimulatedSuite>>,
    /// The source and the destination of each datagram between two of `peers`, for the next step.
    in_flight: Vec<(usize, usize, Vec<u8>)>,
    children: Vec<Child>,
    /// The children share one estimator, which only stamps packets and builds reports.
    link: Link,
    source: SyntheticSource<SimulatedSuite>,
    layout: Layout,
    next_chunk: u32,
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1).peekable();
    let (relay, max_count) = match arguments.next_if_eq("--viewer") {
        Some(_) => (VIEWER, 1_000),
        None => (ORIGIN, 20_000),
    };
    let has_equal_memory = arguments.next_if_eq("--equal-memory").is_some();
    let counts: Vec<usize> = arguments.map(|argument| argument.parse().unwrap_or(0)).collect();
    if counts.is_empty() || !counts.iter().all(|count| (10..=max_count).contains(count)) {
        let usage = "usage: relay_cost [--viewer] [--equal-memory] CHILD_COUNT...";
        return Err(format!("{usage}, each from 10 to {max_count}").into());
    }
    let total_count = counts.iter().copied().max().filter(|_| has_equal_memory);
    (counts.into_iter())
        .try_for_each(|count| measure_relays(relay, total_count.unwrap_or(count) / count, count))
}

fn measure_relays(relay: usize, relay_count: usize, child_count: usize) -> Result<()> {
    let benchmarks = (0..relay_count).map(|_| Benchmark::new(relay, child_count));
    let (mut benchmarks, mut costs) = (benchmarks.collect::<Result<Vec<_>>>()?, Costs::new());
    for duration in [WARM_UP_DURATION, MEASURED_DURATION] {
        costs.clear();
        for _ in 0..duration.as_micros() / STEP.as_micros() {
            benchmarks.iter_mut().try_for_each(|benchmark| benchmark.run_step(&mut costs))?;
        }
    }
    let status = benchmarks[0].peers[relay].get_status(benchmarks[0].now);
    println!(
        "{child_count} sessions: {} subscriptions, {} Mbit/s granted",
        status.child_count,
        status.granted_kbps / 1_000
    );
    let relay_seconds = relay_count as f64 * MEASURED_DURATION.as_secs_f64();
    let child_seconds = child_count as f64 * relay_seconds;
    println!("  {:<14}{:>10}{:>10}{:>18}", "work", "calls/s", "µs/call", "µs/child/second");
    let mut total_micros = 0.0;
    for (work, (count, duration)) in costs {
        let micros = duration.as_secs_f64() * 1e6;
        total_micros += micros;
        println!(
            "  {:<14}{:>10.0}{:>10.2}{:>18.2}",
            format!("{work:?}"),
            f64::from(count) / relay_seconds,
            micros / f64::from(count),
            micros / child_seconds
        );
    }
    println!("  {:<34}{:>18.2}", "total", total_micros / child_seconds);
    Ok(())
}

impl Benchmark {
    fn new(relay: usize, child_count: usize) -> Result<Self> {
        let now = Instant::ZERO;
        let roles = [Role::Publisher { stream_time: Duration::ZERO }, Role::Origin, Role::Viewer];
        let create_peer = |number: usize| {
            let mut config = create_config(roles[number], number);
            // Control packets and the margins of admission take a fifth of the limit.
            config.limits.max_upload =
                (number == relay).then_some(UPLINK_PER_CHILD * child_count as u64);
            Peer::new(config, create_seed(number), now)
        };
        let create_child = |index| {
            let join_at = now + JOIN_START + JOIN_DURATION * index as u64 / child_count as u64;
            Child::new(FIRST_CHILD + index, get_contact(relay), join_at)
        };
        Ok(Self {
            now,
            peers: (0..=relay).map(create_peer).collect(),
            in_flight: Vec::new(),
            children: (0..child_count).map(create_child).collect(),
            link: Link::new(now),
            source: SyntheticSource::new(1, Duration::from_secs(1), 1.0),
            layout: Layout::new(LAYER_KBPS)?,
            next_chunk: 0,
        })
    }

    fn run_step(&mut self, costs: &mut Costs) -> Result<()> {
        self.now += STEP;
        self.publish_due_chunk()?;
        let mut datagrams = self.drive_upstream_peers();
        for (number, child) in (FIRST_CHILD..).zip(&mut self.children) {
            let sent = child.run_step(self.now, &mut self.link);
            datagrams.extend(sent.into_iter().map(|(work, datagram)| (work, number, datagram)));
        }
        self.drive_relay(datagrams, costs);
        Ok(())
    }

    fn publish_due_chunk(&mut self) -> Result<()> {
        if self.now - Instant::ZERO >= get_chunk_time(self.next_chunk)
            && let Some(state) = self.peers[PUBLISHER].get_signing_state(self.now)
            && let SigningPermission::Start(epoch) | SigningPermission::Continue(epoch) =
                state.permission
        {
            let header =
                ChunkHeader { epoch, ..self.source.build_header(self.next_chunk, self.layout) };
            let segments = self.source.generate_segments(&SIGNING_KEY, &header)?;
            self.peers[PUBLISHER].publish_chunk(self.now, segments);
            self.next_chunk += 1;
        }
        Ok(())
    }

    /// Runs the peers above the relay, and returns their datagrams to it.
    fn drive_upstream_peers(&mut self) -> Vec<(Work, usize, Vec<u8>)> {
        let (relay, mut datagram) = (self.peers.len() - 1, Vec::new());
        for (source, destination, mut datagram) in self.in_flight.drain(..) {
            self.peers[destination].handle_datagram(self.now, get_address(source), &mut datagram);
        }
        for (number, peer) in self.peers[..relay].iter_mut().enumerate() {
            peer.handle_timeout(self.now);
            while let Some(transmit) = peer.poll_transmit(self.now, &mut datagram) {
                let destination = get_number(transmit.destination.get_address());
                self.in_flight.push((number, destination, std::mem::take(&mut datagram)));
            }
        }
        let feed = self.in_flight.extract_if(.., |(_, destination, _)| *destination == relay);
        feed.map(|(source, _, datagram)| (Work::Feed, source, datagram)).collect()
    }

    /// Times the relay's calls of one step, and then delivers what it has sent.
    fn drive_relay(&mut self, datagrams: Vec<(Work, usize, Vec<u8>)>, costs: &mut Costs) {
        let Self { now, peers, .. } = self;
        let relay_number = peers.len() - 1;
        let relay = &mut peers[relay_number];
        for (work, number, mut datagram) in datagrams {
            time_call(costs, work, || {
                relay.handle_datagram(*now, get_address(number), &mut datagram)
            });
        }
        time_call(costs, Work::Timers, || relay.handle_timeout(*now));
        while relay.poll_event().is_some() {}
        let mut sent = Vec::new();
        let mut buffer = Vec::new();
        while let Some(transmit) =
            time_call(costs, Work::Send, || relay.poll_transmit(*now, &mut buffer))
        {
            sent.push((get_number(transmit.destination.get_address()), buffer.clone()));
            buffer.clear();
        }
        costs.remove(&Work::Handshake);
        for (number, mut datagram) in sent {
            match number.checked_sub(FIRST_CHILD) {
                Some(index) => {
                    self.children[index].handle_datagram(*now, &mut self.link, &mut datagram)
                }
                None => self.in_flight.push((relay_number, number, datagram)),
            }
        }
    }
}

/// Not inlined, so that a profiler can count the instructions inside it.
#[inline(never)]
fn time_call<T>(costs: &mut Costs, work: Work, call: impl FnOnce() -> T) -> T {
    let start = time::Instant::now();
    let result = call();
    let elapsed = start.elapsed();
    let (count, duration) = costs.entry(work).or_default();
    (*count, *duration) = (*count + 1, *duration + elapsed);
    result
}

fn get_address(number: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + number as u32), 7_000).into()
}

fn get_number(address: SocketAddr) -> usize {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("every node has an IPv4 address") };
    (ip.to_bits() - FIRST_ADDRESS.to_bits()) as usize
}

fn create_seed(number: usize) -> [u8; 32] {
    let mut seed = [0; 32];
    fastrand::Rng::with_seed(number as u64).fill(&mut seed);
    seed
}

fn derive_key(number: usize) -> PublicKey {
    SimulatedSuite::derive_public_key(&SecretKey(create_seed(number)))
}

fn get_contact(number: usize) -> Contact {
    Contact { key: derive_key(number), locator: get_address(number).into() }
}

fn create_config(role: Role, number: usize) -> PeerConfig {
    PeerConfig {
        role,
        descriptor: StreamDescriptor {
            verifying_key: SimulatedSuite::derive_verifying_key(&SIGNING_KEY),
            feed_key: derive_key(PUBLISHER),
            origins: vec![get_contact(ORIGIN)],
            playout_delay: Duration::from_secs(3),
            token_key: None,
        },
        secret_key: SecretKey(create_seed(number)),
        token: None,
        limits: ViewerLimits::default(),
        mechanisms: Mechanisms::default(),
    }
}
