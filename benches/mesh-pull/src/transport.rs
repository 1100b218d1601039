//! Packets over the product's sessions and link estimator, with the product's framing.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tollbridge_proto::link::{Link, LinkPath, PacketKind, Report, Stamp};
use tollbridge_proto::session::{HEADER_BYTES, SessionConfig, SessionId, Sessions, TAG_BYTES};
use tollbridge_proto::stream::{StreamCrypto, count_elided_bytes};
use tollbridge_proto::{Counters, Instant, MAX_DATAGRAM_BYTES, PeerConfig, Transmit};
use tollbridge_sim::SimulatedSuite;

use crate::wire::Message;

/// The IPv4 and UDP headers. The simulator has no IPv6.
const IP_HEADER_BYTES: usize = 28;
/// Room for a report beside the outbox.
const REPORT_BYTES: usize = 24;
const MAX_OUTBOX_BYTES: usize =
    MAX_DATAGRAM_BYTES - HEADER_BYTES - Stamp::BYTES - REPORT_BYTES - TAG_BYTES;
const PAYLOAD_SCALE: usize = SimulatedSuite::PAYLOAD_SCALE;
static PADDING: [u8; 1_008 / PAYLOAD_SCALE] = [0; _];

/// The state of one established session.
pub struct Connection {
    pub id: SessionId,
    pub received_at: Instant,
    /// The uplink that the remote peer last reported.
    pub uplink_kbps: u32,
    path: LinkPath,
    outbox: Vec<u8>,
    flush_at: Instant,
    is_closing: bool,
}

pub struct Transport {
    pub sessions: Sessions<SimulatedSuite>,
    pub link: Link,
    pub counters: Counters,
    /// By session index.
    connections: Vec<Option<Connection>>,
    /// An entry whose time differs from its connection's `flush_at` is stale.
    flushes: BinaryHeap<Reverse<(Instant, usize)>>,
}

impl Transport {
    pub fn new(config: &PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        Self {
            sessions: Sessions::new(
                SessionConfig { shared_key: None, ..SessionConfig::from(config) },
                seed,
                now,
            ),
            link: Link::new(now),
            counters: Counters::default(),
            connections: Vec::new(),
            flushes: BinaryHeap::new(),
        }
    }

    pub fn insert_connection(&mut self, now: Instant, id: SessionId) {
        self.connections.resize_with(self.connections.len().max(id.get_index() + 1), || None);
        self.connections[id.get_index()] = Some(Connection {
            id,
            received_at: now,
            uplink_kbps: 0,
            path: LinkPath::default(),
            outbox: Vec::new(),
            flush_at: Instant::NEVER,
            is_closing: false,
        });
    }

    /// Returns the connection of `id`, unless it is connecting or closing.
    pub fn get_connection(&mut self, id: SessionId) -> Option<&mut Connection> {
        self.connections.get_mut(id.get_index())?.as_mut().filter(|c| !c.is_closing)
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = &Connection> {
        self.connections.iter().flatten()
    }

    /// Ends the session silently.
    pub fn remove_connection(&mut self, id: SessionId) {
        self.sessions.close(id);
        self.connections.get_mut(id.get_index()).map(Option::take);
    }

    /// Ends the session after a `Close` message.
    pub fn close_connection(&mut self, now: Instant, id: SessionId) {
        self.send_message(now, id, &Message::Close);
        match self.connections.get_mut(id.get_index()) {
            Some(Some(connection)) => connection.is_closing = true,
            _ => self.sessions.close(id),
        }
    }

    /// Queues `message` until `deadline` at the latest. A full outbox drops it.
    pub fn send_message(&mut self, deadline: Instant, id: SessionId, message: &Message) {
        let Some(connection) = self.get_connection(id) else { return };
        let length = connection.outbox.len();
        message.encode(&mut connection.outbox);
        if connection.outbox.len() > MAX_OUTBOX_BYTES {
            connection.outbox.truncate(length);
        }
        self.schedule_flush(deadline, id);
    }

    /// Passes a received packet to the link estimator. `message` is its first message.
    pub fn measure_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        stamp: Stamp,
        datagram_bytes: usize,
        message: Option<&Message>,
    ) -> Option<()> {
        let connection = self.connections.get_mut(id.get_index())?.as_mut()?;
        let elided_bytes = match message {
            Some(Message::Block { index, body, .. }) => {
                count_elided_bytes::<SimulatedSuite>((*index).into(), body)
            }
            Some(Message::Padding(filler)) => filler.len() * (PAYLOAD_SCALE - 1),
            _ => 0,
        };
        let wire_bytes = datagram_bytes + IP_HEADER_BYTES + elided_bytes;
        let is_media = matches!(message, Some(Message::Block { .. }));
        self.counters.received_bytes += wire_bytes as u64;
        connection.received_at = now;
        self.link.handle_packet(now, &mut connection.path, stamp, wire_bytes, is_media);
        if let Some(deadline) = connection.path.get_report_deadline() {
            self.schedule_flush(deadline, id);
        }
        Some(())
    }

    pub fn handle_report(&mut self, now: Instant, id: SessionId, report: &Report) {
        if let Some(Some(connection)) = self.connections.get_mut(id.get_index()) {
            self.link.handle_report(now, &mut connection.path, report);
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.flushes
            .peek()
            .map_or(Instant::NEVER, |flush| flush.0.0)
            .min(self.sessions.poll_timeout())
    }

    /// Appends the next handshake or control packet that is due.
    pub fn poll_control(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let start = buffer.len();
        if let Some(destination) = self.sessions.poll_transmit(now, buffer) {
            let wire_bytes = buffer.len() - start + IP_HEADER_BYTES;
            self.link.handle_unstamped_packet(now, wire_bytes);
            self.counters.sent.control += wire_bytes as u64;
            return Some(Transmit { destination, wire_bytes });
        }
        while let Some(&Reverse((flush_at, index))) = self.flushes.peek().filter(|f| f.0.0 <= now) {
            self.flushes.pop();
            let Some(connection) =
                self.connections[index].as_ref().filter(|c| c.flush_at == flush_at)
            else {
                continue;
            };
            let (id, is_closing) = (connection.id, connection.is_closing);
            let transmit = self.write_packet(now, id, None, PacketKind::Control, buffer);
            if is_closing {
                self.remove_connection(id);
            }
            if transmit.is_some() {
                return transmit;
            }
        }
        None
    }

    pub fn write_padding(
        &mut self,
        now: Instant,
        id: SessionId,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let content = (&Message::Padding(&PADDING), PADDING.len() * (PAYLOAD_SCALE - 1));
        self.write_packet(now, id, Some(content), PacketKind::Padding, buffer)
    }

    /// Appends a packet with a message and its elided bytes, and with the outbox if it fits.
    pub fn write_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        content: Option<(&Message, usize)>,
        kind: PacketKind,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let connection = self.connections.get_mut(id.get_index())?.as_mut()?;
        let start = buffer.len();
        buffer.extend_from_slice(&[0; HEADER_BYTES + Stamp::BYTES]);
        let mut trailing_bytes = TAG_BYTES;
        if let Some((message, elided_bytes)) = content {
            message.encode(buffer);
            trailing_bytes += elided_bytes;
        }
        let content_end = buffer.len();
        let control_bytes = connection.outbox.len() + REPORT_BYTES;
        if connection.flush_at != Instant::NEVER
            && (content.is_none() || !connection.is_closing)
            && content_end - start + control_bytes + trailing_bytes <= MAX_DATAGRAM_BYTES
        {
            if let Some(report) = self.link.take_report(now, &mut connection.path) {
                Message::Report(report).encode(buffer);
            }
            buffer.append(&mut connection.outbox);
            connection.flush_at = Instant::NEVER;
        }
        let wire_bytes = buffer.len() - start + trailing_bytes + IP_HEADER_BYTES;
        let control_bytes = buffer.len() - content_end;
        let sent = &mut self.counters.sent;
        sent.control += control_bytes as u64;
        *match kind {
            PacketKind::Control => &mut sent.control,
            PacketKind::Media { .. } => &mut sent.media,
            PacketKind::Padding => &mut sent.probe,
        } += (wire_bytes - control_bytes) as u64;

        let stamp = self.link.stamp_packet(now, &mut connection.path, wire_bytes, kind);
        buffer[start + HEADER_BYTES..][..Stamp::BYTES].copy_from_slice(&stamp.to_bytes());
        let destination = self.sessions.seal(now, id, buffer, start);
        if destination.is_none() {
            buffer.truncate(start);
        }
        Some(Transmit { destination: destination?, wire_bytes })
    }

    fn schedule_flush(&mut self, deadline: Instant, id: SessionId) {
        if let Some(connection) = self.get_connection(id).filter(|c| deadline < c.flush_at) {
            connection.flush_at = deadline;
            self.flushes.push(Reverse((deadline, id.get_index())));
        }
    }
}

/// Returns the size of the IP packets of `block_count` blocks with `segment_bytes` in all.
pub fn get_packet_bytes(segment_bytes: usize, block_count: usize) -> u64 {
    const BLOCK_HEADER_BYTES: usize = 7;
    let overhead = IP_HEADER_BYTES + HEADER_BYTES + Stamp::BYTES + BLOCK_HEADER_BYTES + TAG_BYTES;
    (segment_bytes + block_count * overhead) as u64
}
