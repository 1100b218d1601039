//! From the peer to the real socket: the uplink, then bundling.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::UdpSocket;

use bytes::BytesMut;
use tollbridge_netem::trace::TraceCursor;
use tollbridge_netem::{Link, LinkId, LinkMode, SeedPurpose, derive_seed};
use tollbridge_node::{DatagramBatch, SendThreads, read_clock};
use tollbridge_proto::{Bitrate, Duration, Instant};

use super::bundle::{Header, MAX_PACKET_COUNT, Route, encode_packet};
use super::{EmulatorConfig, Packet};

/// A bundle waits for more packets until this long, plus one tick, before its first packet is to
/// leave the core. The margin covers scheduling delay and real transit time.
const TRANSIT_MARGIN: Duration = Duration::from_millis(6);
/// The longest wait for more packets, which bounds what a crash takes out of the network.
const MAX_BUNDLING_TIME: Duration = Duration::from_millis(30);

/// The sending half of an emulated link.
#[derive(Debug)]
pub struct Outbound {
    uplink: Link<Packet>,
    /// The latest time passed to `uplink`.
    now: Instant,
    /// At most one bundle per destination link.
    pending: BTreeMap<LinkId, Bundle>,
    /// At least one deadline for each pending bundle.
    deadlines: BTreeSet<(Instant, LinkId)>,
    transmitter: Transmitter,
}

#[derive(Debug)]
struct Bundle {
    route: Route,
    /// Each payload, with the time at which it is to leave the core.
    packets: Vec<(Instant, BytesMut)>,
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
            pending: BTreeMap::new(),
            deadlines: BTreeSet::new(),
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
    }

    pub fn push_packet(&mut self, now: Instant, packet: Packet) {
        self.now = self.now.max(now);
        self.uplink.push_packet(self.now, packet.get_wire_bytes(), packet);
    }

    /// Returns when [`send_departed`](Self::send_departed) is next due, or [`Instant::NEVER`].
    pub fn poll_timeout(&self, config: &EmulatorConfig) -> Instant {
        let min_delay = config.profile.uplink.delay + config.core.get_min_delay();
        let slack = (min_delay - TRANSIT_MARGIN - config.tick).min(MAX_BUNDLING_TIME);
        let deadline = self.deadlines.first().map_or(Instant::NEVER, |(deadline, _)| *deadline);
        deadline.min(self.uplink.get_next_departure() + slack)
    }

    /// Bundles the packets that have left the uplink's queue, and sends the bundles that are due.
    pub fn send_departed(
        &mut self,
        now: Instant,
        side: u32,
        socket: &UdpSocket,
        config: &EmulatorConfig,
    ) {
        self.now = self.now.max(now);
        while let Some((exit_time, packet)) = self.uplink.poll_departed(self.now) {
            let Some(link) = LinkId::from_ip(*packet.destination.ip()) else { continue };
            let route = Route { source: packet.source, destination: packet.destination, side };
            let arrival = exit_time + config.core.get_delay(config.link, link);
            let deadline = (arrival - TRANSIT_MARGIN - config.tick).min(now + MAX_BUNDLING_TIME);
            let bundle = self.pending.entry(link).or_insert_with(|| {
                self.deadlines.insert((deadline, link));
                Bundle { route, packets: Vec::new() }
            });
            if bundle.route != route || bundle.packets.len() == MAX_PACKET_COUNT {
                let bundle = std::mem::replace(bundle, Bundle { route, packets: Vec::new() });
                self.transmitter.send_bundle(link, &bundle, socket, config);
            }
            // A packet that has passed a reordered one is due before the bundle's first.
            if bundle.packets.last().is_some_and(|(previous, _)| arrival < *previous) {
                self.deadlines.insert((deadline, link));
            }
            bundle.packets.push((arrival, packet.payload));
        }
        while let Some(&(_, link)) = self.deadlines.first().filter(|entry| entry.0 <= now) {
            self.deadlines.pop_first();
            if let Some(bundle) = self.pending.remove(&link) {
                self.transmitter.send_bundle(link, &bundle, socket, config);
            }
        }
        if let Some(threads) = &mut self.transmitter.threads {
            threads.flush();
        }
    }
}

impl Transmitter {
    fn send_bundle(
        &mut self,
        link: LinkId,
        bundle: &Bundle,
        socket: &UdpSocket,
        config: &EmulatorConfig,
    ) {
        let Some(address) = config.directory.get_real_address(link) else { return };
        let next_sequence = self.sequences.entry(link).or_default();
        let (run_id, sequence, route) = (config.run_id, *next_sequence, bundle.route);
        *next_sequence = sequence.wrapping_add(bundle.packets.len() as u32);
        self.buffer.clear();
        Header { run_id, sent_at: read_clock(), sequence, route }.encode(&mut self.buffer);
        for (arrival, payload) in &bundle.packets {
            encode_packet(&mut self.buffer, *arrival, payload);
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
