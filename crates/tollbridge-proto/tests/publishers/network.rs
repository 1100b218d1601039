//! Whole peers in virtual time, on a network whose links can be cut. Every played chunk is checked.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use tollbridge_proto::session::{Contact, SecretKey, SessionCrypto};
use tollbridge_proto::stream::{
    ALL_SWITCH_POINTS, ChunkHeader, Epoch, Layout, SigningKey, StreamCrypto, SyntheticSource,
    get_chunk_at, join_layer,
};
use tollbridge_proto::{
    Bitrate, Duration, Event, Instant, Mechanisms, Peer, PeerConfig, Phase, Role,
    SigningPermission, StandardSuite, StreamDescriptor, ViewerLimits,
};

/// Node indices. A publisher's index is also the seed of its payloads.
pub const PRIMARY: usize = 0;
pub const STANDBY: usize = 1;
pub const ORIGINS: Range<usize> = 2..4;
pub const VIEWERS: Range<usize> = 4..10;
pub const PLAYOUT_DELAY_S: f64 = 3.0;
/// The one-way delay, which is also the step of time.
const STEP: Duration = Duration::from_millis(10);
const SIGNING_KEY: SigningKey = SigningKey([7; 32]);
const FEED_KEY: SecretKey = SecretKey([200; 32]);

pub struct Node {
    pub peer: Peer<StandardSuite>,
    /// `Some` while the process is paused: the datagrams in its socket, with their senders.
    pub socket_buffer: Option<Vec<(usize, Vec<u8>)>>,
    pub is_ending: bool,
    pub lines: Vec<Line>,
    pub has_ended: bool,
    /// At a publisher, the chunk that was due in the last step.
    due_chunk: Option<u32>,
}

/// What a viewer has reported for one chunk.
#[derive(Debug, Clone, Copy)]
pub struct Line {
    pub time_s: f64,
    pub chunk: u32,
    /// The publisher and the number of layers, or `None` for a skip.
    pub played: Option<(usize, usize)>,
}

#[derive(Default)]
pub struct Network {
    pub nodes: BTreeMap<usize, Node>,
    /// Pairs of a publisher and an origin between which every datagram is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    now: Instant,
    in_flight: Vec<(usize, usize, Vec<u8>)>,
    publishers_by_epoch: BTreeMap<Epoch, usize>,
    start_count: u8,
}

impl Network {
    /// Starts a publisher whose own clock reads `stream_time_s`.
    pub fn start_publisher(&mut self, index: usize, stream_time_s: u64) {
        let role = Role::Publisher { stream_time: Duration::from_secs(stream_time_s) };
        self.start_node(index, role, FEED_KEY);
    }

    pub fn start_origins(&mut self) {
        ORIGINS
            .for_each(|index| self.start_node(index, Role::Origin, SecretKey([index as u8; 32])));
    }

    pub fn start_viewers(&mut self) {
        VIEWERS
            .for_each(|index| self.start_node(index, Role::Viewer, SecretKey([index as u8; 32])));
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.nodes.get_mut(&index).expect("the node runs")
    }

    pub fn get_phase(&self, index: usize) -> Phase {
        self.nodes[&index].peer.get_status(self.now).phase
    }

    pub fn get_time_s(&self) -> f64 {
        (self.now - Instant::ZERO).as_secs_f64()
    }

    pub fn run_for(&mut self, duration_s: f64) {
        let end = self.now + Duration::from_secs_f64(duration_s);
        while self.now < end {
            self.now += STEP;
            for (source, destination, mut datagram) in std::mem::take(&mut self.in_flight) {
                let is_cut =
                    self.cuts.contains(&(source.min(destination), source.max(destination)));
                match self.nodes.get_mut(&destination).filter(|_| !is_cut) {
                    Some(Node { socket_buffer: Some(buffer), .. }) => {
                        buffer.push((source, datagram))
                    }
                    Some(node) => {
                        node.peer.handle_datagram(self.now, get_address(source), &mut datagram)
                    }
                    None => {}
                }
            }
            (0..VIEWERS.end).for_each(|index| _ = self.drive_node(index));
        }
    }

    pub fn resume_node(&mut self, index: usize) {
        let buffer = self.get_node(index).socket_buffer.take().unwrap_or_default();
        self.in_flight.extend(buffer.into_iter().map(|(source, bytes)| (source, index, bytes)));
        self.drive_node(index);
    }

    fn start_node(&mut self, index: usize, role: Role, secret_key: SecretKey) {
        let build_contact = |index: usize| Contact {
            key: StandardSuite::derive_public_key(&SecretKey([index as u8; 32])),
            address: get_address(index),
        };
        let descriptor = StreamDescriptor {
            verifying_key: StandardSuite::derive_verifying_key(&SIGNING_KEY),
            feed_key: StandardSuite::derive_public_key(&FEED_KEY),
            origins: ORIGINS.map(build_contact).collect(),
            playout_delay: Duration::from_secs_f64(PLAYOUT_DELAY_S),
            token_key: None,
        };
        // The origins have uplink for half of the viewers, so that viewers relay.
        let max_upload = (role == Role::Origin).then_some(Bitrate::from_kbps(700));
        let limits = ViewerLimits { max_upload, ..ViewerLimits::default() };
        let mechanisms = Mechanisms::default();
        let config = PeerConfig { role, descriptor, secret_key, token: None, limits, mechanisms };
        self.start_count += 1;
        let node = Node {
            peer: Peer::new(config, [self.start_count; 32], self.now),
            socket_buffer: None,
            is_ending: false,
            lines: Vec::new(),
            has_ended: false,
            due_chunk: None,
        };
        self.nodes.insert(index, node);
    }

    fn drive_node(&mut self, index: usize) -> Option<()> {
        let (now, time_s) = (self.now, self.get_time_s());
        let node = self.nodes.get_mut(&index).filter(|node| node.socket_buffer.is_none())?;
        if let Some(epoch) = node.publish_due_chunk(now, index) {
            assert_eq!(*self.publishers_by_epoch.entry(epoch).or_insert(index), index);
        }
        node.peer.handle_timeout(now);
        let mut datagram = Vec::new();
        while let Some(transmit) = node.peer.poll_transmit(now, &mut datagram) {
            let destination = (0..VIEWERS.end).find(|&i| get_address(i) == transmit.destination)?;
            self.in_flight.push((index, destination, std::mem::take(&mut datagram)));
        }
        while let Some(event) = node.peer.poll_event() {
            match event {
                Event::Played(played) => {
                    let publisher = self.publishers_by_epoch[&played.get_epoch()];
                    let payloads =
                        create_source(publisher).generate_payloads(played.chunk, &get_layout());
                    for (layer, expected) in payloads[..played.layer_count].iter().enumerate() {
                        assert!(join_layer(&played.segments, layer) == *expected, "wrong payload");
                    }
                    let (chunk, played) = (played.chunk, Some((publisher, played.layer_count)));
                    node.lines.push(Line { time_s, chunk, played });
                }
                Event::Skipped { chunk, .. } => {
                    node.lines.push(Line { time_s, chunk, played: None })
                }
                Event::Ended => node.has_ended = true,
            }
        }
        Some(())
    }
}

impl Node {
    fn publish_due_chunk(&mut self, now: Instant, index: usize) -> Option<Epoch> {
        let state = self.peer.get_signing_state(now)?;
        let chunk = get_chunk_at(state.stream_time);
        self.due_chunk.replace(chunk).filter(|&previous| previous != chunk)?;
        let source = create_source(index);
        let header =
            ChunkHeader { is_last: self.is_ending, ..source.build_header(chunk, get_layout()) };
        let header = match state.permission {
            SigningPermission::Start(epoch) => {
                ChunkHeader { epoch, switch_mask: ALL_SWITCH_POINTS, ..header }
            }
            SigningPermission::Continue(epoch) => ChunkHeader { epoch, ..header },
            _ => return None,
        };
        let segments = source.generate_segments(&SIGNING_KEY, &header).expect("the chunk fits");
        self.peer.publish_chunk(now, segments).then_some(header.epoch)
    }
}

fn create_source(publisher: usize) -> SyntheticSource<StandardSuite> {
    SyntheticSource::new(publisher as u64, Duration::from_secs(1), 1.0)
}

fn get_layout() -> Layout {
    Layout::new([100, 150, 200, 250, 300]).expect("the rates increase")
}

fn get_address(index: usize) -> SocketAddr {
    (Ipv4Addr::new(198, 51, 100, 1 + index as u8), 7000).into()
}
