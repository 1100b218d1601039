//! Turns messages, blocks and padding into datagrams.

use super::Endpoint;
use crate::link::{PacketKind, Priority, Stamp};
use crate::session::{HEADER_BYTES, SessionId, TAG_BYTES};
use crate::stream::MAX_BLOCK_BYTES;
use crate::wire::{Block, Message};
use crate::{Instant, MAX_DATAGRAM_BYTES, PacketBuffer, Suite, Transmit};

/// Room for a report beside the outbox.
const REPORT_BYTES: usize = 48;
/// The headers of a block that the rate of a stripe includes: IPv4, UDP and the session's.
const GRANTED_HEADER_BYTES: usize = 28 + HEADER_BYTES + TAG_BYTES;
/// The filler of a padding packet, which has about the size of a block's.
static PADDING: [u8; MAX_BLOCK_BYTES] = [0; _];

impl<S: Suite> Endpoint<S> {
    /// Appends the next handshake, control or padding packet to `buffer`.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        self.is_send_limited = self.send_limit.get_send_time() > now;
        if self.is_send_limited {
            return None;
        }
        let start = buffer.get_bytes().len();
        if let Some(destination) = self.poll_session_transmit(now, buffer.get_bytes()) {
            let wire_bytes =
                buffer.get_bytes().len() - start + self.transports.get_overhead_bytes(destination);
            self.link.handle_unstamped_packet(now, wire_bytes);
            self.send_limit.record_packet(now, wire_bytes);
            self.counters.sent.control += wire_bytes as u64;
            return Some(Transmit { destination, wire_bytes });
        }
        // A packet whose session cannot seal it is lost, and the next one takes its turn.
        loop {
            let transmit = match self.connections.pop_due_flush(now) {
                Some(id) => self.write_control_packet(now, id, buffer),
                None => {
                    let id = self.padding.pop_front()?;
                    self.write_padding_packet(now, id, buffer)
                }
            };
            if transmit.is_some() {
                return transmit;
            }
        }
    }

    /// Returns the earliest time for a block. Without a `priority`, the pacer does not apply.
    pub fn get_send_time(
        &self,
        now: Instant,
        priority: Option<Priority>,
        is_continuation: bool,
    ) -> Instant {
        if self.is_uplink_stalled(now) {
            return Instant::NEVER;
        }
        let paced_at = priority.map_or(now, |p| self.link.get_send_time(now, p, is_continuation));
        paced_at.max(self.send_limit.get_send_time())
    }

    /// Returns until when the user's limit lets blocks wait without a loss of throughput.
    pub fn get_limit_refill_time(&self) -> Instant {
        self.send_limit.get_refill_time()
    }

    /// Appends a packet with `block` to `buffer`. `elided_bytes` are those that the suite omits.
    pub fn write_block_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        (block, elided_bytes): (Block<'_>, usize),
        (kind, is_requested): (PacketKind, bool),
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        let pending_bytes =
            self.connections.get(id).filter(|c| c.is_established())?.get_pending_bytes();
        let start = start_packet(buffer.get_bytes());
        let padding = block.get_padding();
        Message::Block(block).encode(buffer.get_bytes());
        if let Some(padding) = padding {
            padding.encode(buffer.get_bytes());
        }
        let block_end = buffer.get_bytes().len();
        // Only the last block of a segment is short, and has room for control messages.
        let used_bytes = block_end - start + elided_bytes + REPORT_BYTES + TAG_BYTES;
        if pending_bytes.is_some_and(|bytes| used_bytes + bytes <= MAX_DATAGRAM_BYTES) {
            self.append_control(now, id, buffer.get_bytes());
        }
        let control_bytes = (buffer.get_bytes().len() - block_end) as u64;
        let transmit = self.finish_packet(now, id, buffer, start, elided_bytes, kind)?;
        self.connections[id].sent_block_bytes += transmit.wire_bytes as u64;
        let sent = &mut self.counters.sent;
        sent.control += control_bytes;
        let counter = if is_requested { &mut sent.repair } else { &mut sent.media };
        *counter += (transmit.wire_bytes as u64).saturating_sub(control_bytes);
        Some(transmit)
    }

    /// Returns whether the answers of several neighbours are overdue for longer than the downlink's
    /// queue or an episode explains. Only essential control packets leave then, so that the uplink drains.
    fn is_uplink_stalled(&self, now: Instant) -> bool {
        // This runs for every block, and the first test rarely holds.
        self.answer_clock.is_stalled(now) && {
            let downlink = self.get_downlink_estimate(now);
            self.answer_clock.is_stalled(now - downlink.delay_tolerance.max(downlink.queue_delay))
        }
    }

    fn write_control_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        // Another flow's queue does not drain, and the parents' credit needs acknowledgements.
        if !self.connections[id].has_essential_packet()
            && self.is_uplink_stalled(now)
            && !self.answer_clock.has_standing_lag(now)
        {
            self.connections[id].drop_outbox(now);
            return None;
        }
        let downlink = self.get_downlink_estimate(now);
        if !downlink.is_congested && self.connections.postpone_flush(now, id, downlink.queue_delay)
        {
            return None;
        }
        let start = start_packet(buffer.get_bytes());
        self.append_control(now, id, buffer.get_bytes());
        let transmit = self.finish_packet(now, id, buffer, start, 0, PacketKind::Control);
        if self.connections[id].is_closing() {
            self.remove_connection(id);
        }
        transmit.inspect(|transmit| self.counters.sent.control += transmit.wire_bytes as u64)
    }

    fn write_padding_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        self.connections.get(id).filter(|c| c.is_established() && !self.is_uplink_stalled(now))?;
        let start = start_packet(buffer.get_bytes());
        let stored_bytes = PADDING.len() / S::PAYLOAD_SCALE;
        Message::Padding(&PADDING[..stored_bytes]).encode(buffer.get_bytes());
        let elided_bytes = stored_bytes * (S::PAYLOAD_SCALE - 1);
        self.finish_packet(now, id, buffer, start, elided_bytes, PacketKind::Padding)
            .inspect(|transmit| self.counters.sent.probe += transmit.wire_bytes as u64)
    }

    /// Appends the pending report and the outbox of `id`.
    fn append_control(&mut self, now: Instant, id: SessionId, buffer: &mut Vec<u8>) {
        let connection = &mut self.connections[id];
        if let Some(report) = self.link.take_report(now, &mut connection.path) {
            Message::Report(report).encode(buffer);
        }
        connection.flush_outbox(buffer);
    }

    /// Stamps and seals the packet that begins at `start`, or removes it from `buffer`.
    fn finish_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        buffer: &mut impl PacketBuffer,
        start: usize,
        elided_bytes: usize,
        kind: PacketKind,
    ) -> Option<Transmit> {
        let Some(locator) = self.sessions.get_locator(id) else {
            buffer.get_bytes().truncate(start);
            return None;
        };
        let carrier = self.transports.get_outbound_carrier(locator);
        let header_bytes = locator.get_header_bytes() + carrier.overhead_bytes;
        let plaintext_bytes = buffer.get_bytes().len() - start - HEADER_BYTES + elided_bytes;
        let wire_bytes = header_bytes + self.sessions.get_overhead_bytes(id) + plaintext_bytes;
        debug_assert!(wire_bytes - header_bytes <= MAX_DATAGRAM_BYTES);
        let connection = &mut self.connections[id];
        connection.sent_at = now;
        let mut stamp = self.link.stamp_packet(now, &mut connection.path, wire_bytes, kind);
        if carrier.may_stall(locator) {
            stamp = stamp.with_hold_flag(connection.window.may_hold_packet(now));
        }
        if matches!(kind, PacketKind::Media { .. }) {
            self.link.record_overhead(
                (wire_bytes - plaintext_bytes).saturating_sub(GRANTED_HEADER_BYTES),
            );
        }
        buffer.get_bytes()[start + HEADER_BYTES..][..Stamp::BYTES]
            .copy_from_slice(&stamp.to_bytes());
        if let Some(sequence) = stamp.get_reported_sequence() {
            self.record_question(now, id, Some(sequence));
        }
        buffer.edit_plaintext(start + HEADER_BYTES);
        self.send_limit.record_packet(now, wire_bytes);
        let destination = self.sessions.seal(now, id, buffer.get_bytes(), start)?;
        if carrier.has_window {
            self.transports.record_datagram(destination, id, wire_bytes - header_bytes);
        }
        Some(Transmit { destination, wire_bytes })
    }
}

/// Reserves the session header and the stamp, and returns the index at which the packet begins.
fn start_packet(buffer: &mut Vec<u8>) -> usize {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES + Stamp::BYTES]);
    start
}
