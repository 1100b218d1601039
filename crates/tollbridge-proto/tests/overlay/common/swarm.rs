//! A publisher, an origin and two viewers on a lossless network in memory, and a hostile node
//! that has valid sessions with them. Every datagram and every played chunk is checked.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use tollbridge_proto::session::{
    Contact, HEADER_BYTES, PublicKey, SecretKey, SessionConfig, SessionCrypto, SessionEvent,
    Sessions, ViewerToken,
};
use tollbridge_proto::stream::{
    ChunkHeader, Epoch, Layout, Segment, SigningKey, StreamCrypto, SyntheticSource, get_chunk_at,
    get_chunk_time, join_layer,
};
use tollbridge_proto::tokens::DeviceId;
use tollbridge_proto::wire::Message;
use tollbridge_proto::{
    Duration, Event, Instant, MAX_DATAGRAM_BYTES, Mechanisms, Peer, PeerConfig, Role,
    SigningPermission, StreamDescriptor, ViewerLimits,
};

use super::generator::FORBIDDEN_ADDRESSES;
use crate::TestSuite;

/// The one-way delay, which is also the step of time.
pub const STEP: Duration = Duration::from_millis(10);
/// Indices into [`Swarm::nodes`]. The two viewers follow.
pub const PUBLISHER: usize = 0;
pub const ORIGIN: usize = 1;
pub const NODE_COUNT: usize = 4;
pub const HOSTILE: usize = NODE_COUNT;
/// Wakes at one instant after which a real event loop would be spinning.
const MAX_WAKE_COUNT: usize = 10;
pub const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
const STAMP_TICK_MICROS: u64 = 250;
const SIGNING_KEY: SigningKey = SigningKey([7; 32]);

pub struct Node {
    pub peer: Peer<TestSuite>,
    /// The chunk of the last event.
    reported_chunk: Option<u32>,
}

pub struct Swarm {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub keys: [PublicKey; NODE_COUNT],
    pub next_chunk: u32,
    /// The destinations outside the swarm that the nodes sent to in the last step.
    pub foreign_destinations: Vec<SocketAddr>,
    /// A node, and the size above which the datagrams to it are dropped.
    pub inbound_limit: Option<(usize, usize)>,
    hostile: Sessions<TestSuite>,
    source: SyntheticSource<TestSuite>,
    layout: Layout,
    epoch: Epoch,
    /// The source, the destination and the bytes.
    in_flight: Vec<(usize, usize, Vec<u8>)>,
}

impl Swarm {
    pub fn new() -> Self {
        Self::with_tokens(false)
    }

    pub fn with_tokens(has_tokens: bool) -> Self {
        let now = Instant::ZERO;
        let roles = [
            Role::Publisher { stream_time: Duration::ZERO },
            Role::Origin,
            Role::Viewer,
            Role::Viewer,
        ];
        let create_node = |(index, role)| {
            let mut peer = Peer::new(create_config(role, index, has_tokens), [index; 32], now);
            if role == Role::Origin {
                peer.set_unix_time(now, UNIX_TIME);
            }
            Node { peer, reported_chunk: None }
        };
        Self {
            now,
            nodes: (0..).zip(roles).map(create_node).collect(),
            keys: std::array::from_fn(|index| derive_public_key(index as u8)),
            next_chunk: 0,
            foreign_destinations: Vec::new(),
            inbound_limit: None,
            hostile: create_hostile_sessions(HOSTILE as u8, now, has_tokens),
            source: SyntheticSource::new(1, Duration::from_secs(1), 1.0),
            layout: Layout::new([100, 150, 200, 250, 300]).expect("the rates increase"),
            epoch: Epoch::default(),
            in_flight: Vec::new(),
        }
    }

    /// Gives the hostile node another key, which evades a ban.
    pub fn restart_hostile_node(&mut self, key_number: u8) {
        self.hostile = create_hostile_sessions(key_number.max(HOSTILE as u8), self.now, false);
    }

    pub fn get_hostile_device(&self) -> DeviceId {
        DeviceId::from(&self.hostile.get_local_key())
    }

    /// Sends `plaintext` from the hostile node to `target`, or connects if it has no session.
    pub fn send_plaintext(&mut self, target: usize, plaintext: &[u8]) {
        let contact = Contact { key: self.keys[target], locator: get_address(target).into() };
        let mut datagram = [&[0; HEADER_BYTES], plaintext].concat();
        if let Some(id) = self.hostile.connect(self.now, contact)
            && self.hostile.seal(self.now, id, &mut datagram, 0).is_some()
        {
            self.in_flight.push((HOSTILE, target, datagram));
        }
    }

    /// Returns the signed segments of `chunk`, in stripe order.
    pub fn generate_segments(&self, chunk: u32) -> Vec<Arc<Segment>> {
        let header =
            ChunkHeader { epoch: self.epoch, ..self.source.build_header(chunk, self.layout) };
        self.source.generate_segments(&SIGNING_KEY, &header).expect("the chunk fits")
    }

    /// Advances the time by [`STEP`]. Returns the plaintexts that reached the hostile node, each
    /// with the index of its sender.
    pub fn run_step(&mut self) -> Vec<(usize, Vec<u8>)> {
        self.now += STEP;
        self.foreign_destinations.clear();
        let publisher = &self.nodes[PUBLISHER].peer;
        let stream_time = publisher.get_stream_time(self.now).unwrap_or_default();
        let elapsed = self.now - Instant::ZERO;
        assert!(
            get_chunk_at(stream_time).abs_diff(get_chunk_at(elapsed)) <= 1,
            "the clock jumps after {elapsed:?}"
        );
        if stream_time >= get_chunk_time(self.next_chunk)
            && let Some(state) = publisher.get_signing_state(self.now)
            && let SigningPermission::Start(epoch) | SigningPermission::Continue(epoch) =
                state.permission
        {
            self.epoch = epoch;
            let segments = self.generate_segments(self.next_chunk);
            self.nodes[PUBLISHER].peer.publish_chunk(self.now, segments);
            self.next_chunk += 1;
        }
        let mut plaintexts = Vec::new();
        for (source, destination, mut datagram) in std::mem::take(&mut self.in_flight) {
            let (now, address) = (self.now, get_address(source));
            if let Some(node) = self.nodes.get_mut(destination) {
                node.peer.handle_datagram(now, address, &mut datagram);
            } else if let Ok(Some((_, bytes))) =
                self.hostile.handle_datagram(now, address, &mut datagram)
            {
                plaintexts.push((source, bytes.to_vec()));
            }
        }
        for index in 0..NODE_COUNT {
            let is_idle = (0..MAX_WAKE_COUNT).any(|_| self.drive_node(index) > self.now);
            assert!(is_idle, "poll_timeout of node {index} stays in the past");
        }
        self.drive_hostile_sessions();
        plaintexts
    }

    /// Returns the node's next timeout.
    fn drive_node(&mut self, index: usize) -> Instant {
        self.nodes[index].peer.handle_timeout(self.now);
        let mut datagram = Vec::new();
        while let Some(transmit) = self.nodes[index].peer.poll_transmit(self.now, &mut datagram) {
            assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
            self.route_datagram(
                index,
                transmit.destination.get_address(),
                std::mem::take(&mut datagram),
            );
        }
        while let Some(event) = self.nodes[index].peer.poll_event() {
            self.check_event(index, &event);
        }
        self.nodes[index].peer.poll_timeout()
    }

    fn drive_hostile_sessions(&mut self) {
        self.hostile.handle_timeout(self.now);
        while let Some(event) = self.hostile.poll_event() {
            if !matches!(event, SessionEvent::Established { .. } | SessionEvent::Replaced { .. }) {
                self.hostile.close(event.get_id());
            }
        }
        let mut datagram = Vec::new();
        while let Some(destination) = self.hostile.poll_transmit(self.now, &mut datagram) {
            self.route_datagram(HOSTILE, destination.get_address(), std::mem::take(&mut datagram));
        }
    }

    fn route_datagram(&mut self, source: usize, destination: SocketAddr, datagram: Vec<u8>) {
        match (0..=HOSTILE).find(|&index| get_address(index) == destination) {
            Some(index)
                if self
                    .inbound_limit
                    .is_some_and(|(node, max)| node == index && datagram.len() > max) => {}
            Some(index) => self.in_flight.push((source, index, datagram)),
            None => {
                let is_forbidden = FORBIDDEN_ADDRESSES.contains(&&*destination.to_string());
                assert!(!is_forbidden, "node {source} sends to {destination}");
                self.foreign_destinations.push(destination);
            }
        }
    }

    /// Checks promises 1 and 2.
    fn check_event(&mut self, index: usize, event: &Event) {
        let chunk = match event {
            Event::Played(played) => {
                for layer in 0..played.layer_count {
                    let expected = self.source.generate_payload(
                        played.get_signed_chunk(),
                        &self.layout,
                        layer,
                    );
                    assert!(join_layer(&played.segments, layer) == expected, "wrong payload");
                }
                played.chunk
            }
            Event::Skipped { chunk, .. } => *chunk,
            Event::Ended => panic!("the publisher has not ended the broadcast"),
        };
        let previous = self.nodes[index].reported_chunk.replace(chunk);
        assert_eq!(chunk, previous.map_or(chunk, |previous| previous + 1));
    }
}

/// Returns `message` after a link stamp with `time` and `sequence`.
pub fn build_plaintext(time: Duration, sequence: u8, message: &Message<'_>) -> Vec<u8> {
    let [time_low, time_high] = ((time.as_micros() / STAMP_TICK_MICROS) as u16).to_le_bytes();
    let mut plaintext = vec![time_low, time_high, sequence << 1, 0];
    message.encode(&mut plaintext);
    plaintext
}

pub fn get_address(index: usize) -> SocketAddr {
    (Ipv4Addr::new(198, 51, 100, 1 + index as u8), 7000).into()
}

fn derive_public_key(key_number: u8) -> PublicKey {
    TestSuite::derive_public_key(&SecretKey([key_number; 32]))
}

/// [`SIGNING_KEY`] is also the token key.
pub fn issue_token(key_number: u8) -> ViewerToken {
    let stream_key = TestSuite::derive_verifying_key(&SIGNING_KEY);
    ViewerToken::issue::<TestSuite>(&SIGNING_KEY, &stream_key, UNIX_TIME * 2, [key_number; 32])
}

fn create_config(role: Role, key_number: u8, has_tokens: bool) -> PeerConfig {
    let origin =
        Contact { key: derive_public_key(ORIGIN as u8), locator: get_address(ORIGIN).into() };
    PeerConfig {
        role,
        descriptor: StreamDescriptor {
            verifying_key: TestSuite::derive_verifying_key(&SIGNING_KEY),
            feed_key: derive_public_key(PUBLISHER as u8),
            origins: vec![origin],
            playout_delay: Duration::from_secs(3),
            token_key: has_tokens.then(|| TestSuite::derive_verifying_key(&SIGNING_KEY)),
        },
        secret_key: SecretKey([key_number; 32]),
        token: (has_tokens && role == Role::Viewer).then(|| issue_token(key_number)),
        limits: ViewerLimits::default(),
        mechanisms: Mechanisms::default(),
    }
}

fn create_hostile_sessions(key_number: u8, now: Instant, has_tokens: bool) -> Sessions<TestSuite> {
    let mut seed = [key_number; 32];
    seed[..8].copy_from_slice(&now.as_micros().to_le_bytes());
    let config = SessionConfig::from(&create_config(Role::Viewer, key_number, has_tokens));
    let mut sessions = Sessions::new(config, seed, now);
    sessions.set_unix_time(now, UNIX_TIME);
    sessions
}
