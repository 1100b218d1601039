//! A publisher, origins and viewers on a network in memory without rate limits.

use std::collections::{BTreeMap, BTreeSet};

use tollbridge_proto::session::{Contact, SecretKey, SessionCrypto};
use tollbridge_proto::stream::{
    ChunkHeader, Layout, SigningKey, StreamCrypto, SyntheticSource, get_chunk_at, sign_chunk,
};
use tollbridge_proto::{
    Duration, Event, Instant, Locator, Mechanisms, Peer, PeerConfig, Phase, Role,
    SigningPermission, SkipReason, StandardSuite, Status, StreamDescriptor, ViewerLimits,
};

/// The least one-way delay, which is also the step of time.
const STEP: Duration = Duration::from_millis(10);
const SIGNING_KEY: SigningKey = SigningKey([7; 32]);
const FEED_KEY: SecretKey = SecretKey([u8::MAX; 32]);
pub const PUBLISHER_ROLE: Role = Role::Publisher { stream_time: Duration::ZERO };

pub struct Node {
    pub peer: Peer<StandardSuite>,
    /// The node receives at all of these. It sends from the one of the destination's family at
    /// which it last received.
    pub locators: Vec<Locator>,
    /// If present, the destinations of the node, which are the only sources that reach it.
    pub nat_filter: Option<BTreeSet<Locator>>,
    /// The extra delay of the datagrams that the node sends.
    pub uplink_delay: Duration,
    /// Longer datagrams do not reach the node.
    pub max_datagram_bytes: usize,
    /// The index of a node whose datagrams do not reach this one.
    pub blocked_sender: Option<usize>,
    /// The source address whose datagrams do not reach this node.
    pub blocked_source: Option<Locator>,
    /// The number of layers of each reported chunk, or the reason for its skip.
    pub outcomes: Vec<Result<usize, SkipReason>>,
}

pub struct Network {
    pub now: Instant,
    /// The origins come first.
    pub nodes: Vec<Node>,
    /// The descriptor of the nodes that start from now on.
    pub descriptor: StreamDescriptor,
    pub layout: Layout,
    /// Each layer's payload is cut to this length, as a still picture leaves its rate unused.
    pub max_payload_bytes: usize,
    next_chunk: u32,
    source: SyntheticSource<StandardSuite>,
    in_flight: BTreeMap<Instant, Vec<Datagram>>,
}

struct Datagram {
    sender: usize,
    source: Locator,
    destination: Locator,
    bytes: Vec<u8>,
}

impl Network {
    /// Starts `origin_count` origins with one address each.
    pub fn new(origin_count: usize, playout_delay_s: u64) -> Self {
        let mut network = Self {
            now: Instant::ZERO + Duration::from_secs(1_000),
            nodes: Vec::new(),
            descriptor: StreamDescriptor {
                verifying_key: StandardSuite::derive_verifying_key(&SIGNING_KEY),
                feed_key: StandardSuite::derive_public_key(&FEED_KEY),
                origins: (0..origin_count).map(|index| build_contact(index, index)).collect(),
                playout_delay: Duration::from_secs(playout_delay_s),
                token_key: None,
            },
            layout: Layout::new([200, 400, 600, 800, 1_000]).unwrap(),
            max_payload_bytes: usize::MAX,
            next_chunk: 0,
            source: SyntheticSource::new(1, Duration::from_secs(1), 1.0),
            in_flight: BTreeMap::new(),
        };
        for _ in 0..origin_count {
            network.add_node(Role::Origin);
        }
        network
    }

    /// Starts a node, and returns its index.
    pub fn add_node(&mut self, role: Role) -> usize {
        self.add_node_with_key(role, self.nodes.len())
    }

    /// The same for an origin or a viewer with the key of the node `key_index`.
    pub fn add_node_with_key(&mut self, role: Role, key_index: usize) -> usize {
        let index = self.nodes.len();
        let config = PeerConfig {
            role,
            descriptor: self.descriptor.clone(),
            secret_key: if role == PUBLISHER_ROLE { FEED_KEY } else { get_secret_key(key_index) },
            token: None,
            limits: ViewerLimits::default(),
            mechanisms: Mechanisms::default(),
        };
        self.nodes.push(Node {
            peer: Peer::new(config, [index as u8; 32], self.now),
            locators: vec![get_locator(index)],
            nat_filter: None,
            uplink_delay: Duration::ZERO,
            max_datagram_bytes: usize::MAX,
            blocked_sender: None,
            blocked_source: None,
            outcomes: Vec::new(),
        });
        index
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.nodes[index].peer.get_status(self.now)
    }

    pub fn get_phase(&self, index: usize) -> Phase {
        self.get_status(index).phase
    }

    /// Makes the publisher omit its next `count` chunks.
    pub fn skip_chunks(&mut self, count: u32) {
        self.next_chunk += count;
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.now < end {
            self.now += STEP;
            for datagram in self.in_flight.remove(&self.now).unwrap_or_default() {
                self.deliver_datagram(datagram);
            }
            for index in 0..self.nodes.len() {
                self.publish_due_chunk(index);
                self.drive_node(index);
            }
        }
    }

    fn publish_due_chunk(&mut self, index: usize) {
        let peer = &mut self.nodes[index].peer;
        if let Some(state) = peer.get_signing_state(self.now)
            && let SigningPermission::Start(epoch) | SigningPermission::Continue(epoch) =
                state.permission
            && let chunk = get_chunk_at(peer.get_stream_time(self.now).unwrap())
            && chunk >= self.next_chunk
        {
            let header = ChunkHeader { epoch, ..self.source.build_header(chunk, self.layout) };
            let mut payloads = self.source.generate_payloads(chunk, &self.layout);
            payloads.iter_mut().for_each(|payload| payload.truncate(self.max_payload_bytes));
            let segments = sign_chunk::<StandardSuite>(&SIGNING_KEY, &header, &payloads).unwrap();
            peer.publish_chunk(self.now, segments);
            self.next_chunk = chunk + 1;
        }
    }

    fn deliver_datagram(&mut self, mut datagram: Datagram) {
        for node in &mut self.nodes {
            if let Some(index) = node.locators.iter().position(|own| *own == datagram.destination)
                && datagram.bytes.len() <= node.max_datagram_bytes
                && node.blocked_sender != Some(datagram.sender)
                && node.blocked_source != Some(datagram.source)
                && node.nat_filter.as_ref().is_none_or(|filter| filter.contains(&datagram.source))
            {
                node.locators.swap(0, index);
                node.peer.handle_datagram(self.now, datagram.source, &mut datagram.bytes);
            }
        }
    }

    fn drive_node(&mut self, sender: usize) {
        let (now, node) = (self.now, &mut self.nodes[sender]);
        node.peer.handle_timeout(now);
        let mut buffer = Vec::new();
        while let Some(transmit) = node.peer.poll_transmit(now, &mut buffer) {
            let (destination, bytes) = (transmit.destination, std::mem::take(&mut buffer));
            let is_same_family =
                |own: &&Locator| own.get_address().is_ipv4() == destination.get_address().is_ipv4();
            let Some(&source) = node.locators.iter().find(is_same_family) else { continue };
            if let Some(filter) = &mut node.nat_filter {
                filter.insert(destination);
            }
            let datagrams = self.in_flight.entry(now + STEP + node.uplink_delay).or_default();
            datagrams.push(Datagram { sender, source, destination, bytes });
        }
        while let Some(event) = node.peer.poll_event() {
            match event {
                Event::Played(played) => node.outcomes.push(Ok(played.layer_count)),
                Event::Skipped { reason, .. } => node.outcomes.push(Err(reason)),
                Event::Ended => panic!("the publisher has not ended the broadcast"),
            }
        }
    }
}

/// Returns the key of the node `key_index` with the address of the node `address_index`.
pub fn build_contact(key_index: usize, address_index: usize) -> Contact {
    let key = StandardSuite::derive_public_key(&get_secret_key(key_index));
    Contact { key, locator: get_locator(address_index) }
}

pub fn get_locator(index: usize) -> Locator {
    ([198, 51, 100, 1], 7_000 + index as u16).into()
}

pub fn get_ipv6_locator(index: usize) -> Locator {
    ([0x2001, 0xdb8, 0, 0, 0, 0, 0, 1], 7_000 + index as u16).into()
}

fn get_secret_key(index: usize) -> SecretKey {
    SecretKey([index as u8; 32])
}
