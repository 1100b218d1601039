//! Packets in flight, and the per-thread buffers that carry them.

use std::mem::offset_of;
use std::net::SocketAddrV4;

use tollbridge_netem::scenario::DelayEpisode;
use tollbridge_netem::{CoreNetwork, LinkId, Scenario, SeedPurpose, derive_seed};
use tollbridge_proto::{Duration, Instant};

/// A block with elided payload fits, its manifest included. Larger datagrams spill to the heap.
const INLINE_BYTES: usize = 260;
const CACHE_LINE_BYTES: usize = 64;
/// A thread that receives more than it sends frees the packets beyond this number.
const MAX_POOLED_PACKETS: usize = 32_768;

/// One datagram. With its header, an ordinary block fills the first two cache lines.
#[derive(Debug, Clone)]
#[repr(C, align(64))]
pub struct Packet {
    pub header: PacketHeader,
    byte_count: u32,
    inline_bytes: [u8; INLINE_BYTES],
    /// Holds the datagram if it exceeds [`INLINE_BYTES`].
    spilled_bytes: Vec<u8>,
}

/// What the network knows about a packet.
#[derive(Debug, Clone, Copy)]
pub struct PacketHeader {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    /// The sender's side of a partition.
    pub side: u32,
    pub sent_at: Instant,
    pub wire_bytes: usize,
}

impl Packet {
    #[inline]
    pub fn get_bytes(&mut self) -> &mut [u8] {
        self.inline_bytes.get_mut(..self.byte_count as usize).unwrap_or(&mut self.spilled_bytes)
    }

    /// Starts to load the header and the bytes of an ordinary block.
    #[inline]
    pub fn prefetch_start(&self) {
        prefetch_bytes(self, 2 * CACHE_LINE_BYTES);
    }

    /// Starts to load all inline bytes. It reads the header, which should be in cache.
    #[inline]
    pub fn prefetch_all(&self) {
        let end = offset_of!(Self, inline_bytes) + self.byte_count as usize;
        if end > 2 * CACHE_LINE_BYTES {
            prefetch_bytes(self, size_of::<Self>());
        }
    }
}

/// Starts to load the first `byte_count` bytes of `value` into the cache.
#[inline]
pub fn prefetch_bytes<T>(value: &T, byte_count: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..byte_count).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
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
        let position =
            link.get_publisher_index().unwrap_or(link.0 + LinkId::PUBLISHER_COUNT) as usize;
        (position & ((1 << self.shard_bits) - 1), position >> self.shard_bits)
    }
}

/// What one thread reuses while it runs peers.
#[derive(Debug)]
pub struct Router {
    core: CoreNetwork,
    /// Each series of episodes, with its seed.
    episodes: Vec<(DelayEpisode, u64)>,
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
    pub fn new(scenario: &Scenario, extra_delay: Duration, shard_map: ShardMap) -> Self {
        let outboxes = (0..1 << shard_map.shard_bits).map(|_| Vec::new()).collect();
        let core = CoreNetwork::new(scenario);
        let seeds = (1..).map(|index| derive_seed(scenario.seed, SeedPurpose::CoreDelay, index));
        let episodes = scenario.delay_episodes.iter().copied().zip(seeds).collect();
        Self {
            core,
            episodes,
            extra_delay,
            shard_map,
            outboxes,
            datagram: Vec::new(),
            pool: Vec::new(),
        }
    }

    /// Moves the content of [`datagram`](Self::datagram) into a packet.
    #[inline]
    pub fn take_packet(&mut self, header: PacketHeader) -> Box<Packet> {
        let mut packet = self.pool.pop().unwrap_or_else(|| {
            let (inline_bytes, spilled_bytes) = ([0; INLINE_BYTES], Vec::new());
            Box::new(Packet { header, byte_count: 0, inline_bytes, spilled_bytes })
        });
        packet.header = header;
        packet.byte_count = self.datagram.len() as u32;
        match packet.inline_bytes.get_mut(..self.datagram.len()) {
            Some(bytes) => bytes.copy_from_slice(&self.datagram),
            None => packet.spilled_bytes = self.datagram.clone(),
        }
        packet
    }

    #[inline]
    pub fn recycle_packet(&mut self, packet: Box<Packet>) {
        if self.pool.len() < MAX_POOLED_PACKETS && packet.byte_count as usize <= INLINE_BYTES {
            self.pool.push(packet);
        }
    }

    /// Sends a packet that enters the core at `time`.
    #[inline]
    pub fn route_packet(
        &mut self,
        time: Instant,
        source: LinkId,
        destination: LinkId,
        packet: Box<Packet>,
    ) {
        let time = self.episodes.iter().fold(time, |time, (episode, seed)| {
            episode.get_release_time(*seed, time, source, destination)
        });
        let time = time + self.core.get_delay(source, destination) + self.extra_delay;
        let (shard_index, _) = self.shard_map.locate_link(destination);
        self.outboxes[shard_index].push(Envelope { time, source, destination, packet });
    }
}
