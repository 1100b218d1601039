//! Session layers that exchange datagrams in virtual time.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use tollbridge_proto::session::{
    Contact, DropReason, HEADER_BYTES, SecretKey, SessionConfig, SessionEvent, SessionId,
    SessionLimits, Sessions,
};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::{Duration, Instant, Locator};

use crate::TestSuite;

pub const STREAM_KEY: VerifyingKey = VerifyingKey([7; 32]);
/// What an initiator sends when its session is established.
pub const GREETING: &[u8] = b"greeting";

#[derive(Clone)]
pub struct Datagram {
    pub sent_at: Instant,
    pub source: Locator,
    pub destination: Locator,
    pub bytes: Vec<u8>,
}

pub struct Node {
    pub sessions: Sessions<TestSuite>,
    pub address: Locator,
    pub events: Vec<SessionEvent>,
    pub received: Vec<Vec<u8>>,
    pub drops: Vec<DropReason>,
}

pub struct Network {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub delay: Duration,
    pub jitter: Duration,
    pub loss_ratio: f64,
    pub duplicate_ratio: f64,
    /// Every datagram that a node sent, including lost ones.
    pub log: Vec<Datagram>,
    /// Keyed by arrival time and sequence number.
    in_flight: BTreeMap<(Instant, usize), Datagram>,
    sequence: usize,
    pub random: fastrand::Rng,
}

/// All nodes share one IP address.
pub fn create_address(number: usize) -> Locator {
    (Ipv4Addr::new(192, 0, 2, 1), 1_000 + number as u16).into()
}

pub fn create_config(number: usize) -> SessionConfig {
    let mut secret_key = SecretKey([1; 32]);
    secret_key.0[8..16].copy_from_slice(&(number as u64).to_le_bytes());
    SessionConfig {
        secret_key,
        stream_key: STREAM_KEY,
        token_key: None,
        token: None,
        exempt_keys: Vec::new(),
        shared_key: None,
        limits: SessionLimits::VIEWER,
    }
}

pub fn create_sessions(config: SessionConfig, now: Instant) -> Sessions<TestSuite> {
    let seed = config.secret_key.0;
    Sessions::new(config, seed, now)
}

impl Network {
    /// Creates one node for each configuration, with a round trip of 40 ms.
    pub fn new(configs: impl IntoIterator<Item = SessionConfig>) -> Self {
        let nodes = configs.into_iter().enumerate().map(|(number, config)| Node {
            sessions: create_sessions(config, Instant::ZERO),
            address: create_address(number),
            events: Vec::new(),
            received: Vec::new(),
            drops: Vec::new(),
        });
        Self {
            now: Instant::ZERO,
            nodes: nodes.collect(),
            delay: Duration::from_millis(20),
            jitter: Duration::ZERO,
            loss_ratio: 0.0,
            duplicate_ratio: 0.0,
            log: Vec::new(),
            in_flight: BTreeMap::new(),
            sequence: 0,
            random: fastrand::Rng::with_seed(1),
        }
    }

    pub fn create_pair() -> Self {
        Self::new([0, 1].map(create_config))
    }

    /// Returns two nodes whose session node 0 initiated, with empty records.
    pub fn create_connected_pair() -> Self {
        let mut network = Self::create_pair();
        network.connect(0, 1);
        network.run_for_millis(100);
        assert_eq!(network.nodes[1].received, [GREETING]);
        network.clear_records();
        network
    }

    pub fn clear_records(&mut self) {
        self.log.clear();
        for node in &mut self.nodes {
            node.events.clear();
            node.received.clear();
            node.drops.clear();
        }
    }

    pub fn get_contact(&self, number: usize) -> Contact {
        let node = &self.nodes[number];
        Contact { key: node.sessions.get_local_key(), locator: node.address }
    }

    pub fn get_id(&self, local: usize, remote: usize) -> SessionId {
        self.nodes[local].sessions.find(&self.get_contact(remote).key).expect("session exists")
    }

    pub fn try_connect(&mut self, local: usize, remote: usize) -> Option<SessionId> {
        let contact = self.get_contact(remote);
        let id = self.nodes[local].sessions.connect(self.now, contact);
        self.drain_node(local);
        id
    }

    pub fn connect(&mut self, local: usize, remote: usize) -> SessionId {
        self.try_connect(local, remote).expect("connect returns an id")
    }

    /// Restarts a node with the same key and address.
    pub fn restart_node(&mut self, number: usize) {
        self.nodes[number].sessions = create_sessions(create_config(number), self.now);
    }

    /// Returns a sealed datagram without sending it.
    pub fn seal(&mut self, local: usize, id: SessionId, plaintext: &[u8]) -> Datagram {
        let mut bytes = [&[0; HEADER_BYTES], plaintext].concat();
        let node = &mut self.nodes[local];
        let destination = node.sessions.seal(self.now, id, &mut bytes, 0).expect("established");
        Datagram { sent_at: self.now, source: node.address, destination, bytes }
    }

    pub fn send(&mut self, local: usize, remote: usize, plaintext: &[u8]) {
        let datagram = self.seal(local, self.get_id(local, remote), plaintext);
        self.transmit(datagram);
    }

    /// Asserts that nodes 0 and 1 each receive one packet from the other.
    pub fn assert_connectivity(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.received.clear());
        self.send(0, 1, b"forward");
        self.send(1, 0, b"reverse");
        self.run_for_millis(self.delay.as_millis() + self.jitter.as_millis());
        assert_eq!(self.nodes[1].received, [b"forward"]);
        assert_eq!(self.nodes[0].received, [b"reverse"]);
    }

    /// Delivers `datagram` at once, if a node has its destination address.
    pub fn deliver(&mut self, mut datagram: Datagram) {
        let Some(number) = self.nodes.iter().position(|node| node.address == datagram.destination)
        else {
            return;
        };
        let node = &mut self.nodes[number];
        match node.sessions.handle_datagram(self.now, datagram.source, &mut datagram.bytes) {
            Ok(data) => node.received.extend(data.map(|(_, plaintext)| plaintext.to_vec())),
            Err(reason) => node.drops.push(reason),
        }
        self.drain_node(number);
    }

    pub fn run_for_millis(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        loop {
            let arrival = self.in_flight.keys().next().map_or(Instant::NEVER, |key| key.0);
            let timeouts = self.nodes.iter().map(|node| node.sessions.poll_timeout());
            let next = timeouts.fold(arrival, Instant::min);
            if next > end {
                break;
            }
            self.now = self.now.max(next);
            if next == arrival {
                let (_, datagram) = self.in_flight.pop_first().expect("arrival is finite");
                self.deliver(datagram);
            }
            for number in 0..self.nodes.len() {
                self.nodes[number].sessions.handle_timeout(self.now);
                self.drain_node(number);
            }
        }
        self.now = end;
    }

    pub fn count_bytes_to(&self, destination: Locator) -> usize {
        let datagrams = self.log.iter().filter(|datagram| datagram.destination == destination);
        datagrams.map(|datagram| datagram.bytes.len()).sum()
    }

    pub fn list_sizes(&self) -> Vec<usize> {
        self.log.iter().map(|datagram| datagram.bytes.len()).collect()
    }

    pub fn drain_node(&mut self, number: usize) {
        while let Some(event) = self.nodes[number].sessions.poll_event() {
            self.nodes[number].events.push(event);
            if let SessionEvent::Established { id, is_initiator: true } = event {
                let datagram = self.seal(number, id, GREETING);
                self.transmit(datagram);
            }
        }
        loop {
            let (node, mut bytes) = (&mut self.nodes[number], Vec::new());
            let Some(destination) = node.sessions.poll_transmit(self.now, &mut bytes) else {
                break;
            };
            let datagram = Datagram { sent_at: self.now, source: node.address, destination, bytes };
            self.transmit(datagram);
        }
    }

    fn transmit(&mut self, datagram: Datagram) {
        let copy_count = 1 + usize::from(self.random.f64() < self.duplicate_ratio);
        for _ in 0..copy_count {
            if self.random.f64() >= self.loss_ratio {
                let arrival = self.now + self.delay + self.jitter.scale_by(self.random.f64());
                self.sequence += 1;
                self.in_flight.insert((arrival, self.sequence), datagram.clone());
            }
        }
        self.log.push(datagram);
    }
}
