//! Decodes arbitrary bytes into operations on three nodes and a hostile network, and checks
//! invariants after each operation. A property test and the fuzz target share it.

use std::collections::{BTreeSet, VecDeque};
use std::net::Ipv4Addr;

use tollbridge_proto::session::{
    Contact, HEADER_BYTES, SecretKey, SessionConfig, SessionEvent, SessionId, SessionLimits,
    Sessions, ViewerToken,
};
use tollbridge_proto::stream::{SigningKey, StreamCrypto, VerifyingKey};
use tollbridge_proto::{Duration, Instant, Locator};

use crate::TestSuite;

const NODE_COUNT: usize = 3;
const LIMITS: SessionLimits =
    SessionLimits { capacity: 3, cookie_threshold: 2, max_initiation_rate: 6 };
/// The number of an address that sends copies of datagrams, and never answers.
const SPOOFED_NUMBER: usize = NODE_COUNT;

#[derive(Clone)]
struct Datagram {
    source: Locator,
    receiver: usize,
    bytes: Vec<u8>,
}

struct Node {
    sessions: Sessions<TestSuite>,
    /// The model: the sessions that events have reported as established.
    established: BTreeSet<SessionId>,
    /// Bytes received from the spoofed address less bytes sent to it.
    credit_bytes: usize,
}

struct World {
    now: Instant,
    has_tokens: bool,
    nodes: Vec<Node>,
    in_flight: VecDeque<Datagram>,
    sent_count: u64,
    delivered: BTreeSet<Vec<u8>>,
    /// The simulated suite does not authenticate the body, so a mutation can forge a plaintext.
    is_mutated: bool,
}

/// Panics if the operations that `bytes` encode violate an invariant.
pub fn run_script(bytes: &[u8]) {
    let Some((&flags, operations)) = bytes.split_first() else { return };
    let mut world = World {
        now: Instant::ZERO,
        has_tokens: flags & 1 != 0,
        nodes: Vec::new(),
        in_flight: VecDeque::new(),
        sent_count: 0,
        delivered: BTreeSet::new(),
        is_mutated: false,
    };
    world.nodes = (0..NODE_COUNT).map(|number| world.create_node(number)).collect();
    for &[opcode, first, second, third] in operations.as_chunks().0 {
        world.now += Duration::from_micros(1);
        world.apply_operation(opcode, first.into(), second.into(), third);
        (0..NODE_COUNT).for_each(|number| world.drain_node(number));
    }
    for node in &mut world.nodes {
        node.sessions.handle_timeout(world.now + Duration::from_secs(180));
        while let Some(event) = node.sessions.poll_event() {
            node.sessions.close(event.get_id());
        }
        assert_eq!(node.sessions.get_session_count(), 0, "a session outlived every timeout");
        assert_eq!(node.sessions.poll_timeout(), Instant::NEVER);
    }
}

fn create_address(number: usize) -> Locator {
    (Ipv4Addr::new(192, 0, 2, 1), number as u16).into()
}

impl World {
    fn create_node(&self, number: usize) -> Node {
        let (issuer_key, stream_key) = (SigningKey([3; 32]), VerifyingKey([7; 32]));
        let expiry = Duration::from_secs(400 << (2 * number));
        let issue_token =
            || ViewerToken::issue::<TestSuite>(&issuer_key, &stream_key, expiry, [4; 32]);
        let config = SessionConfig {
            shared_key: None,
            secret_key: SecretKey([number as u8 + 1; 32]),
            stream_key,
            token_key: self.has_tokens.then(|| TestSuite::derive_verifying_key(&issuer_key)),
            token: self.has_tokens.then(issue_token),
            exempt_keys: Vec::new(),
            limits: LIMITS,
        };
        let mut sessions = Sessions::new(config, [number as u8; 32], self.now);
        sessions.set_unix_time(self.now, self.now - Instant::ZERO);
        Node { sessions, established: BTreeSet::new(), credit_bytes: 0 }
    }

    fn apply_operation(&mut self, opcode: u8, first: usize, second: usize, value: u8) {
        let (local, remote) = (first % NODE_COUNT, second % NODE_COUNT);
        let key = self.nodes[remote].sessions.get_local_key();
        let node = &mut self.nodes[local];
        let position = first % self.in_flight.len().max(1);
        match (opcode % 32, node.sessions.find(&key)) {
            (0..4, _) => {
                node.sessions.connect(self.now, Contact { key, locator: create_address(remote) });
            }
            (4..8, Some(id)) => self.send_data(local, id),
            (8, Some(id)) => {
                node.established.remove(&id);
                node.sessions.close(id);
            }
            (9, _) if value < 64 => self.nodes[local] = self.create_node(local),
            (10, _) => self.now += Duration::from_millis(2 * u64::from(value)),
            (11, _) if second < 64 => self.now += Duration::from_secs(value.into()),
            (12, _) => _ = self.in_flight.remove(position),
            (13..18, _) => self.deliver_copy(opcode % 32, position, second, value),
            _ => {
                if let Some(datagram) = self.in_flight.remove(if value < 64 { position } else { 0 })
                {
                    self.deliver(datagram);
                }
            }
        }
    }

    fn deliver_copy(&mut self, opcode: u8, position: usize, offset: usize, value: u8) {
        let Some(mut datagram) = self.in_flight.get(position).cloned() else { return };
        let offset = offset % datagram.bytes.len();
        match opcode {
            13 => datagram.source = create_address(SPOOFED_NUMBER),
            14 => datagram.bytes.resize(offset + usize::from(value % 4), value),
            15 => {
                datagram.bytes[offset] ^= value;
                self.is_mutated |= TestSuite::PAYLOAD_SCALE > 1;
            }
            16 => datagram.receiver = usize::from(value) % NODE_COUNT,
            _ => {}
        }
        self.deliver(datagram);
    }

    fn deliver(&mut self, mut datagram: Datagram) {
        let node = &mut self.nodes[datagram.receiver];
        if datagram.source == create_address(SPOOFED_NUMBER) {
            node.credit_bytes += datagram.bytes.len();
        }
        let result = node.sessions.handle_datagram(self.now, datagram.source, &mut datagram.bytes);
        if let Ok(Some((id, plaintext))) = result {
            assert!(node.sessions.is_established(id));
            let is_new = self.delivered.insert(plaintext.to_vec());
            let is_sent = <[u8; 8]>::try_from(plaintext)
                .is_ok_and(|number| u64::from_be_bytes(number) < self.sent_count);
            assert!(self.is_mutated || (is_new && is_sent), "repeated or forged plaintext");
        }
    }

    fn send_data(&mut self, number: usize, id: SessionId) {
        let mut bytes = [[0; HEADER_BYTES], self.sent_count.to_be_bytes()].concat();
        self.sent_count += 1;
        let node = &mut self.nodes[number];
        let destination = node.sessions.seal(self.now, id, &mut bytes, 0);
        assert_eq!(destination.is_some(), node.established.contains(&id));
        if let Some(destination) = destination {
            assert_ne!(
                destination,
                create_address(SPOOFED_NUMBER),
                "data sent to an unverified address"
            );
            self.transmit(number, destination, bytes);
        }
    }

    fn transmit(&mut self, sender: usize, destination: Locator, bytes: Vec<u8>) {
        if destination == create_address(SPOOFED_NUMBER) {
            let credit = &mut self.nodes[sender].credit_bytes;
            *credit = credit.checked_sub(bytes.len()).expect("no amplification");
        } else {
            let (source, receiver) =
                (create_address(sender), destination.get_address().port().into());
            self.in_flight.push_back(Datagram { source, receiver, bytes });
        }
    }

    fn drain_node(&mut self, number: usize) {
        self.nodes[number].sessions.handle_timeout(self.now);
        while let Some(event) = self.nodes[number].sessions.poll_event() {
            self.handle_event(number, event);
        }
        let mut bytes = Vec::new();
        while let Some(destination) =
            self.nodes[number].sessions.poll_transmit(self.now, &mut bytes)
        {
            self.transmit(number, destination, std::mem::take(&mut bytes));
        }
        let node = &self.nodes[number];
        assert!(node.sessions.poll_timeout() > self.now);
        assert!(node.sessions.get_session_count() < NODE_COUNT, "two sessions with one key");
        assert!(node.established.iter().all(|&id| node.sessions.is_established(id)));
    }

    fn handle_event(&mut self, number: usize, event: SessionEvent) {
        let node = &mut self.nodes[number];
        match event {
            SessionEvent::Established { id, is_initiator } => {
                assert!(node.established.insert(id));
                if is_initiator && node.sessions.is_established(id) {
                    self.send_data(number, id);
                }
            }
            SessionEvent::Replaced { id }
            | SessionEvent::Moved { id }
            | SessionEvent::AlternateProved { id } => {
                assert!(node.established.contains(&id))
            }
            SessionEvent::ConnectFailed { id } | SessionEvent::Busy { id, .. } => {
                assert!(!node.established.contains(&id));
                node.sessions.close(id);
            }
            SessionEvent::Closed { id, .. } => {
                assert!(node.established.remove(&id));
                node.sessions.close(id);
            }
            SessionEvent::Unauthorized { id } => {
                assert!(self.has_tokens);
                node.established.remove(&id);
                node.sessions.close(id);
            }
        }
    }
}
