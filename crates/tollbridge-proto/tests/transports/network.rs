//! A publisher, an origin and viewers, each with its own transports, on a lossless network.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use tollbridge_proto::session::{Contact, PublicKey, SecretKey, SessionCrypto, ViewerToken};
use tollbridge_proto::stream::{
    ChunkHeader, Layout, SigningKey, StreamCrypto, SyntheticSource, get_chunk_time,
};
use tollbridge_proto::transport::{TransportId, TransportProperties};
use tollbridge_proto::{
    Duration, Event, Instant, Locator, MAX_DATAGRAM_BYTES, Mechanisms, Peer, PeerConfig, Role,
    SigningPermission, StandardSuite, Status, StreamDescriptor, ViewerLimits,
};

use crate::channel::{CHANNEL, Channels, create_ticket};

/// The one-way delay, which is also the step of time.
pub const STEP: Duration = Duration::from_millis(10);
const PUBLISHER: usize = 0;
pub const ORIGIN: usize = 1;
const IP_HEADER_BYTES: usize = 28;
pub const SIGNING_KEY: SigningKey = SigningKey([7; 32]);

pub struct Node {
    pub peer: Peer<StandardSuite>,
    pub channels: Channels,
    /// The number of layers of each reported chunk, or 0 for a skip.
    pub layer_counts: Vec<usize>,
    pub sent_signal_count: usize,
    /// The indices of the destinations of the peer's datagrams.
    pub addressed: BTreeSet<usize>,

    transports: Vec<TransportId>,
}

pub struct Network {
    pub layout: Layout,
    pub now: Instant,
    pub nodes: Vec<Node>,
    next_chunk: u32,
    source: SyntheticSource<StandardSuite>,
    /// The sender's index, the destination and the bytes.
    in_flight: Vec<(usize, Locator, Vec<u8>)>,
}

impl Network {
    pub fn new() -> Self {
        let source = SyntheticSource::new(1, Duration::from_secs(1), 1.0);
        let mut network = Self {
            layout: Layout::new([200, 400, 600, 800, 1_000]).unwrap(),
            now: Instant::ZERO,
            nodes: Vec::new(),
            next_chunk: 0,
            source,
            in_flight: Vec::new(),
        };
        network
            .add_node(Role::Publisher { stream_time: Duration::ZERO }, &[TransportProperties::UDP]);
        network.add_node(Role::Origin, &[TransportProperties::UDP, CHANNEL]);
        network
    }

    /// Starts a node that knows the origin on the first of `transports`, and returns its index.
    pub fn add_node(&mut self, role: Role, transports: &[TransportProperties]) -> usize {
        self.add_node_with_token(role, transports, None)
    }

    pub fn add_node_with_token(
        &mut self,
        role: Role,
        transports: &[TransportProperties],
        token: Option<ViewerToken>,
    ) -> usize {
        let index = self.nodes.len();
        let origin = Contact {
            key: derive_public_key(ORIGIN),
            locator: Locator::new(transports[0].id, get_address(ORIGIN)),
        };
        let config = PeerConfig {
            role,
            descriptor: StreamDescriptor {
                verifying_key: StandardSuite::derive_verifying_key(&SIGNING_KEY),
                feed_key: derive_public_key(PUBLISHER),
                origins: vec![origin],
                playout_delay: Duration::from_secs(3),
                token_key: None,
            },
            secret_key: SecretKey([index as u8; 32]),
            token,
            limits: ViewerLimits::default(),
            mechanisms: Mechanisms::default(),
        };
        let mut peer = Peer::new(config, [index as u8; 32], self.now);
        peer.set_transports(transports);
        self.nodes.push(Node {
            peer,
            channels: Channels::default(),
            layer_counts: Vec::new(),
            sent_signal_count: 0,
            addressed: BTreeSet::new(),

            transports: transports.iter().map(|transport| transport.id).collect(),
        });
        index
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.nodes[index].peer.get_status(self.now)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            self.publish_due_chunk();
            for (sender, destination, datagram) in std::mem::take(&mut self.in_flight) {
                self.deliver_datagram(sender, destination, datagram);
            }
            (0..self.nodes.len()).for_each(|index| self.drive_node(index));
        }
    }

    fn publish_due_chunk(&mut self) {
        let publisher = &mut self.nodes[PUBLISHER].peer;
        if self.now - Instant::ZERO >= get_chunk_time(self.next_chunk)
            && let Some(state) = publisher.get_signing_state(self.now)
            && let SigningPermission::Start(epoch) | SigningPermission::Continue(epoch) =
                state.permission
        {
            let layout = self.layout;
            let header = ChunkHeader { epoch, ..self.source.build_header(self.next_chunk, layout) };
            publisher.publish_chunk(
                self.now,
                self.source.generate_segments(&SIGNING_KEY, &header).unwrap(),
            );
            self.next_chunk += 1;
        }
    }

    fn deliver_datagram(&mut self, sender: usize, destination: Locator, mut datagram: Vec<u8>) {
        let (index, transport) =
            (get_index(destination.get_address()), destination.get_transport());
        let (node, source) = (&mut self.nodes[index], Locator::new(transport, get_address(sender)));
        assert!(node.transports.contains(&transport), "node {sender} sends to {destination}");
        if transport == TransportId::UDP
            || node.channels.accept_datagram(self.now, source, index == ORIGIN)
        {
            node.peer.handle_datagram(self.now, source, &mut datagram);
        }
    }

    fn drive_node(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        let mut ticket_receivers = Vec::new();
        while let Some(signal) = node.peer.poll_signal() {
            ticket_receivers
                .extend(node.channels.handle_signal(now, &signal).then_some(signal.source));
        }
        node.peer.handle_timeout(now);
        let mut buffer = Vec::new();
        while let Some(transmit) = node.peer.poll_transmit(now, &mut buffer) {
            let (destination, datagram) = (transmit.destination, std::mem::take(&mut buffer));
            assert!(node.transports.contains(&destination.get_transport()));
            node.addressed.insert(get_index(destination.get_address()));
            assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
            let overhead_bytes = transmit.wire_bytes - datagram.len() - IP_HEADER_BYTES;
            if destination.get_transport() == TransportId::UDP {
                assert_eq!(overhead_bytes, 0);
                self.in_flight.push((index, destination, datagram));
            } else {
                assert_eq!(overhead_bytes, CHANNEL.overhead_bytes);
                let is_origin = destination.get_address() == get_address(ORIGIN);
                let needs_ticket =
                    node.channels.send_datagram(now, destination, is_origin, datagram);
                ticket_receivers.extend(needs_ticket.then_some(destination));
            }
        }
        for destination in ticket_receivers {
            node.peer
                .send_signal(now, destination, &create_ticket(get_address(index).into()))
                .unwrap();
            node.sent_signal_count += 1;
        }
        let due = node.channels.take_due_datagrams(now, STEP);
        self.in_flight
            .extend(due.into_iter().map(|(destination, datagram)| (index, destination, datagram)));
        for (destination, buffered_bytes) in node.channels.iter_buffered_bytes() {
            node.peer.set_buffered_bytes(destination, buffered_bytes);
        }
        while let Some(event) = node.peer.poll_event() {
            node.layer_counts.push(if let Event::Played(played) = event {
                played.layer_count
            } else {
                0
            });
        }
    }
}

pub fn get_address(index: usize) -> SocketAddr {
    ([198, 51, 100, 1], 7_000 + index as u16).into()
}

pub fn get_index(address: SocketAddr) -> usize {
    usize::from(address.port() - 7_000)
}

pub fn derive_public_key(index: usize) -> PublicKey {
    StandardSuite::derive_public_key(&SecretKey([index as u8; 32]))
}
