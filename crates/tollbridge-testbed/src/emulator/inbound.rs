//! From the real socket to the peer: the rest of the path's delay, the NAT, then the downlink.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};

use bytes::BytesMut;
use tollbridge_netem::trace::TraceCursor;
use tollbridge_netem::{Link, LinkId, LinkMode, LinkSettings, SeedPurpose, derive_seed};
use tollbridge_node::read_clock;
use tollbridge_proto::inbox::MAX_READ_COUNT;
use tollbridge_proto::{Bitrate, Duration, Instant};

use super::bundle::{Header, MAX_BUNDLE_BYTES, decode_packet};
use super::{EmulatorConfig, EmulatorHealth, Packet, PortTable, SharedMemory};

/// Further packets stay in the real socket's buffer.
const MAX_HELD_PACKET_COUNT: usize = 32_768;
/// Bounds the number of distinct values in the lateness histogram.
const MAX_LATENESS_MS: u64 = 2_000;

/// The receiving half of an emulated link.
///
/// The downlink's fixed delay is applied before its queue instead of after it. That changes no
/// arrival time, and leaves a packet that much longer to cross the real network.
#[derive(Debug)]
pub struct Inbound {
    buffer: Vec<u8>,
    /// Packets that have not reached the downlink's queue, by that time and their order of receipt.
    held: BTreeMap<(Instant, u64), HeldPacket>,
    received_count: u64,
    /// Whether the last read stopped at its limit.
    has_unread_bundles: bool,
    /// Each packet's source and payload, and by how much its arrival at the queue is late.
    downlink: Link<(SocketAddr, BytesMut, Duration)>,
    /// The latest time passed to `downlink`.
    now: Instant,
    /// The next expected sequence number, by source link.
    sequences: BTreeMap<LinkId, u32>,
    health: EmulatorHealth,
}

#[derive(Debug)]
struct HeldPacket {
    packet: Packet,
    /// `None` for packets to and from the publisher, which is outside partitions.
    side: Option<u32>,
}

impl Inbound {
    pub fn new(config: &EmulatorConfig, rate: Bitrate, trace: Option<TraceCursor>) -> Self {
        let seed = derive_seed(config.seed, SeedPurpose::Downlink, config.link.0.into());
        let settings = LinkSettings { delay: Duration::ZERO, ..config.profile.downlink };
        Self {
            buffer: vec![0; MAX_BUNDLE_BYTES],
            held: BTreeMap::new(),
            received_count: 0,
            has_unread_bundles: false,
            downlink: Link::new(settings, rate, seed).with_trace(trace),
            now: read_clock(),
            sequences: BTreeMap::new(),
            health: EmulatorHealth::default(),
        }
    }

    pub fn set_capacity(&mut self, rate: Bitrate, mode: LinkMode) {
        self.downlink.set_capacity(self.now, rate, mode);
    }

    pub fn take_health(&mut self) -> EmulatorHealth {
        std::mem::take(&mut self.health)
    }

    pub fn has_unread_bundles(&self) -> bool {
        self.has_unread_bundles
    }

    /// Moves the bundles in `socket` to the held packets.
    pub fn read_socket(
        &mut self,
        socket: &UdpSocket,
        config: &EmulatorConfig,
        shared: &SharedMemory,
    ) -> io::Result<()> {
        self.has_unread_bundles = false;
        for _ in 0..MAX_READ_COUNT {
            if self.held.len() >= MAX_HELD_PACKET_COUNT {
                return Ok(());
            }
            match socket.recv(&mut self.buffer) {
                Ok(length) => self.hold_bundle(length, config, shared),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        self.has_unread_bundles = true;
        Ok(())
    }

    /// Passes the packets that have crossed the downlink by `now` to `handle_datagram`. Their
    /// wait until `due_at`, the time of the tick, is not lateness.
    pub fn deliver_packets(
        &mut self,
        (now, due_at): (Instant, Instant),
        side: u32,
        nat: &PortTable,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) {
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((arrival, _), HeldPacket { packet, side: source_side }) = entry.remove_entry();
            self.now = self.now.max(arrival);
            if source_side.is_none_or(|source_side| source_side == side)
                && let Some(source) =
                    nat.translate_inbound(self.now, packet.source, packet.destination)
            {
                let wire_bytes = packet.get_wire_bytes();
                self.downlink.push_packet(
                    self.now,
                    wire_bytes,
                    (source, packet.payload, self.now - arrival),
                );
            }
        }
        self.now = self.now.max(now);
        while let Some((arrival, (source, mut payload, lateness))) =
            self.downlink.poll_packet(self.now)
        {
            let lateness_ms =
                (lateness + (now - arrival.max(due_at))).as_millis().min(MAX_LATENESS_MS);
            self.health.lateness_ms.add_sample(lateness_ms as u32);
            handle_datagram(arrival, source, &mut payload);
        }
    }

    /// Ignores a datagram that is not a bundle of this run.
    fn hold_bundle(&mut self, length: usize, config: &EmulatorConfig, shared: &SharedMemory) {
        let mut input = &self.buffer[..length];
        let header =
            Header::decode(&mut input).ok().filter(|header| header.run_id == config.run_id);
        let Some(Header { sent_at, sequence, route, .. }) = header else { return };
        let Some(link) = LinkId::from_ip(*route.source.ip()) else { return };
        let get_host_index = |link| config.directory.placement.get_host_index(link);
        let local_sent_at = if get_host_index(link) == get_host_index(config.link) {
            sent_at
        } else {
            shared.convert_remote_time(get_host_index(link), sent_at, read_clock())
        };
        let side = (!link.is_publisher() && !config.link.is_publisher()).then_some(route.side);

        let expected = self.sequences.entry(link).or_insert(sequence);
        // A lower number comes from a restarted sender.
        self.health.dropped_packet_count += u64::from(sequence.saturating_sub(*expected));
        *expected = sequence;
        let mut packets = BytesMut::from(input);
        while let Some((arrival, payload)) = decode_packet(&mut packets) {
            let arrival = local_sent_at + (arrival - sent_at) - (sent_at - arrival)
                + config.profile.downlink.delay;
            let (source, destination) = (route.source, route.destination);
            let packet = Packet { source, destination, payload };
            self.held.insert((arrival, self.received_count), HeldPacket { packet, side });
            self.received_count += 1;
            *expected = expected.wrapping_add(1);
        }
    }
}
