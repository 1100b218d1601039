//! Packets in flight, and the per-thread buffers that carry them.

use std::net::SocketAddrV4;

use smallvec::SmallVec;
use tollbridge_netem::{CoreNetwork, LinkId, PEER_PORT};
use tollbridge_proto::{Duration, Instant};

/// A block with elided payload fits, its manifest included. Larger datagrams spill to the heap.
const INLINE_BYTES: usize = 288;
/// A thread that receives more than it sends frees the packets beyond this number.
const MAX_POOLED_PACKETS: usize = 4096;

/// One datagram. The bytes come last, so a short packet touches only its first cache lines.
#[derive(Debug)]
#[repr(C)]
pub struct Packet {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    /// The sender's side of a partition.
    pub side: u32,
    pub sent_at: Instant,
    pub wire_bytes: usize,
    pub bytes: SmallVec<[u8; INLINE_BYTES]>,
}

/// A packet between two access links.
#[derive(Debug)]
pub struct Envelope {
    /// When it leaves the core.
    pub time: Instant,
    pub source: LinkId,
    pub destination: LinkId,
    pub packet: Box<Packet>,
}

/// Assigns links to a power-of-two number of shards, round-robin.
#[derive(Debug, Clone, Copy)]
pub struct ShardMap {
    pub shard_bits: u32,
}

impl ShardMap {
    /// Returns the shard of `link`, and the link's index in that shard.
    #[inline]
    pub fn locate_link(self, link: LinkId) -> (usize, usize) {
        let position = if link == LinkId::PUBLISHER { 0 } else { link.0 as usize + 1 };
        (position & ((1 << self.shard_bits) - 1), position >> self.shard_bits)
    }
}

/// What one thread reuses while it runs peers.
#[derive(Debug)]
pub struct Router {
    core: CoreNetwork,
    /// Added to every core delay, if the scenario's delays leave too little lookahead.
    extra_delay: Duration,
    shard_map: ShardMap,
    /// The packets sent in this window, by destination shard.
    pub outboxes: Vec<Vec<Envelope>>,
    /// Receives the datagram of `poll_transmit`.
    pub datagram: Vec<u8>,
    /// Delivered packets, last in first out, so that a new packet reuses lines that are in cache.
    #[expect(clippy::vec_box, reason = "the allocations are what is reused")]
    pool: Vec<Box<Packet>>,
}

impl Router {
    pub fn new(core: CoreNetwork, extra_delay: Duration, shard_map: ShardMap) -> Self {
        let outboxes = (0..1 << shard_map.shard_bits).map(|_| Vec::new()).collect();
        Self { core, extra_delay, shard_map, outboxes, datagram: Vec::new(), pool: Vec::new() }
    }

    /// Returns a packet that holds [`datagram`](Self::datagram). The caller sets the other fields.
    #[inline]
    pub fn allocate_packet(&mut self) -> Box<Packet> {
        let mut packet = self.pool.pop().unwrap_or_else(|| {
            let address = SocketAddrV4::new(0.into(), PEER_PORT);
            let bytes = SmallVec::new();
            Box::new(Packet {
                source: address,
                destination: address,
                side: 0,
                sent_at: Instant::ZERO,
                wire_bytes: 0,
                bytes,
            })
        });
        packet.bytes.clear();
        packet.bytes.extend_from_slice(&self.datagram);
        packet
    }

    #[inline]
    pub fn recycle_packet(&mut self, packet: Box<Packet>) {
        if self.pool.len() < MAX_POOLED_PACKETS && !packet.bytes.spilled() {
            self.pool.push(packet);
        }
    }

    /// Sends a packet that enters the core at `time`. An unassigned address is a black hole.
    #[inline]
    pub fn route_packet(&mut self, time: Instant, source: LinkId, packet: Box<Packet>) {
        if let Some(destination) = LinkId::from_ip(*packet.destination.ip()) {
            let time = time + self.core.get_delay(source, destination) + self.extra_delay;
            let (shard_index, _) = self.shard_map.locate_link(destination);
            self.outboxes[shard_index].push(Envelope { time, source, destination, packet });
        }
    }
}
