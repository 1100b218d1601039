//! From the peer to the real socket: the uplink, then bundling.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::UdpSocket;

use tollbridge_netem::trace::TraceCursor;
use tollbridge_netem::{Link, LinkId, LinkMode, SeedPurpose, derive_seed};
use tollbridge_node::{DatagramBatch, SendThreads, read_clock};
use tollbridge_proto::{Bitrate, Duration, Instant};

use super::bundle::{Header, MAX_PACKET_COUNT, Route, encode_packet};
use super::{EmulatorConfig, Packet};

/// A packet is sent at least this long before it is to leave the core, if its delay allows. The
/// margin covers scheduling delay and real transit time.
const TRANSIT_MARGIN: Duration = Duration::from_millis(6);
/// The least time between two wake-ups for the uplink alone.
const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(8);

/// The sending half of an emulated link.
///
/// In a FIFO queue of a constant rate, no later packet changes a departure time. Each flush therefore
/// also sends the packets that depart within the next tick, and the queue needs no wake-up.
#[derive(Debug)]
pub struct Outbound {
    uplink: Link<Packet>,
    /// The latest time passed to `uplink`, which may be in the future.
    now: Instant,
    flushed_at: Instant,
    /// Whether the uplink has neither a trace nor cross traffic.
    is_constant: bool,
    /// The departure time and the size of each packet that was sent early, and still fills the queue.
    early_packets: VecDeque<(Instant, u64)>,
    early_bytes: u64,
    /// The packets of the current flush, each with its destination and its exit from the core.
    departed: Vec<(LinkId, Instant, Packet)>,
    transmitter: Transmitter,
}

#[derive(Debug, Default)]
struct Transmitter {
    /// Packets sent so far, by destination link.
    sequences: BTreeMap<LinkId, u32>,
    buffer: Vec<u8>,
    threads: Option<SendThreads>,
}

impl Outbound {
    pub fn new(config: &EmulatorConfig, rate: Bitrate, trace: Option<TraceCursor>) -> Self {
        let seed = derive_seed(config.seed, SeedPurpose::Uplink, config.link.0.into());
        Self {
            uplink: Link::new(config.profile.uplink, rate, seed).with_trace(trace),
            now: Instant::ZERO,
            flushed_at: Instant::ZERO,
            is_constant: true,
            early_packets: VecDeque::new(),
            early_bytes: 0,
            departed: Vec::new(),
            transmitter: Transmitter::default(),
        }
    }

    pub fn start_send_threads(
        &mut self,
        socket: &UdpSocket,
        thread_count: usize,
    ) -> io::Result<()> {
        let create_sender = |_| {
            let socket = socket.try_clone()?;
            Ok(move |batch: DatagramBatch<'_>, _| send_datagram(&socket, batch))
        };
        let senders = (0..thread_count).map(create_sender).collect::<io::Result<_>>()?;
        self.transmitter.threads = Some(SendThreads::start(senders)?);
        Ok(())
    }

    pub fn set_capacity(&mut self, now: Instant, rate: Bitrate, mode: LinkMode) {
        self.now = self.now.max(now);
        self.uplink.set_capacity(self.now, rate, mode);
        self.is_constant = mode == LinkMode::default();
    }

    pub fn push_packet(&mut self, now: Instant, packet: Packet) {
        while let Some((_, bytes)) = self.early_packets.pop_front_if(|(time, _)| *time <= now) {
            self.early_bytes -= bytes;
        }
        let (early_count, wire_bytes) = (self.early_packets.len(), packet.get_wire_bytes());
        if early_count == 0
            || self.uplink.has_room_for(early_count + 1, self.early_bytes + wire_bytes as u64)
        {
            self.now = self.now.max(now);
            self.uplink.push_packet(self.now, wire_bytes, packet);
        }
    }

    /// Returns when [`send_departed`](Self::send_departed) is next due, or [`Instant::NEVER`].
    pub fn poll_timeout(&self, config: &EmulatorConfig) -> Instant {
        let slack = config.profile.uplink.delay + config.core.get_min_delay() - TRANSIT_MARGIN;
        (self.uplink.get_next_departure() + slack).max(self.flushed_at + MIN_WAKE_INTERVAL)
    }

    /// Sends the packets whose departure times are known, in one bundle for each route.
    pub fn send_departed(
        &mut self,
        now: Instant,
        side: u32,
        socket: &UdpSocket,
        config: &EmulatorConfig,
    ) {
        (self.now, self.flushed_at) = (self.now.max(now), now);
        self.collect_departed(now, config);
        while self.is_constant && self.uplink.get_next_departure() <= now + config.tick {
            self.now = self.uplink.get_next_departure();
            self.collect_departed(now, config);
        }
        let get_route = |(.., packet): &(_, _, Packet)| (packet.destination, packet.source);
        self.departed.sort_by_key(get_route);
        for packets in self.departed.chunk_by(|a, b| get_route(a) == get_route(b)) {
            for bundle in packets.chunks(MAX_PACKET_COUNT) {
                self.transmitter.send_bundle(bundle, side, socket, config);
            }
        }
        self.departed.clear();
        if let Some(threads) = &mut self.transmitter.threads {
            threads.flush();
        }
    }

    /// Takes the packets that have left the queue by the uplink's time. `now` is the real time.
    fn collect_departed(&mut self, now: Instant, config: &EmulatorConfig) {
        while let Some((exit_time, packet)) = self.uplink.poll_departed(self.now) {
            if self.now > now {
                self.early_packets.push_back((self.now, packet.get_wire_bytes() as u64));
                self.early_bytes += packet.get_wire_bytes() as u64;
            }
            if let Some(link) = LinkId::from_ip(*packet.destination.ip()) {
                let arrival = exit_time + config.core.get_delay(config.link, link);
                self.departed.push((link, arrival, packet));
            }
        }
    }
}

impl Transmitter {
    /// Sends `packets`, which have one source and one destination.
    fn send_bundle(
        &mut self,
        packets: &[(LinkId, Instant, Packet)],
        side: u32,
        socket: &UdpSocket,
        config: &EmulatorConfig,
    ) {
        let Some(&(link, _, Packet { source, destination, .. })) = packets.first() else { return };
        let Some(address) = config.directory.get_real_address(link) else { return };
        let next_sequence = self.sequences.entry(link).or_default();
        let (run_id, sequence) = (config.run_id, *next_sequence);
        *next_sequence = sequence.wrapping_add(packets.len() as u32);
        self.buffer.clear();
        let route = Route { source, destination, side };
        Header { run_id, sent_at: read_clock(), sequence, route }.encode(&mut self.buffer);
        for (_, arrival, packet) in packets {
            encode_packet(&mut self.buffer, *arrival, &packet.payload);
        }
        let (contents, datagram_bytes) = (&self.buffer, self.buffer.len());
        let batch = DatagramBatch { destination: address, contents, datagram_bytes };
        match &mut self.threads {
            Some(threads) => threads.queue_batch(batch, None),
            None => send_datagram(socket, batch),
        }
    }
}

fn send_datagram(socket: &UdpSocket, batch: DatagramBatch<'_>) {
    // The receiver counts a failed send as a gap in the sequence.
    let _ = socket.send_to(batch.contents, batch.destination);
}
