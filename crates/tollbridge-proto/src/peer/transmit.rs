//! Builds datagrams in strict priority: handshakes and control, the base layer, each higher layer.

use super::Peer;
use crate::link::{PacketKind, Priority, Stamp};
use crate::session::{HEADER_BYTES, SessionId, TAG_BYTES};
use crate::wire::{Block, Message, TreePath, get_ip_header_bytes};
use crate::{Fault, Instant, MAX_DATAGRAM_BYTES, Suite, Transmit};

/// Room for a report beside the outbox.
const REPORT_BYTES: usize = 48;
/// The approximate size of the IP, UDP, session and message headers of a padding packet.
const PADDING_OVERHEAD_BYTES: usize = 60;
/// The largest padding that fits a datagram.
static PADDING: [u8; 1184] = [0; 1184];

impl<S: Suite> Peer<S> {
    /// Appends the next datagram to `buffer`, if the pacer allows one at `now`.
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let start = buffer.len();
        if let Some(destination) = self.sessions.poll_transmit(now, buffer) {
            let wire_bytes = buffer.len() - start + get_ip_header_bytes(destination);
            self.link.handle_unstamped_packet(now, wire_bytes);
            self.counters.sent.control += wire_bytes as u64;
            return Some(Transmit { destination, wire_bytes });
        }
        // A packet whose session cannot seal it is lost, and the next one takes its turn.
        loop {
            let transmit = if let Some(id) = self.neighbours.pop_due_flush(now) {
                self.write_control_packet(now, id, buffer)
            } else if let Some((id, wire_bytes)) = self.supply.padding.pop_front() {
                self.write_padding_packet(now, id, wire_bytes, buffer)
            } else if self.is_block_due(now) {
                self.write_block_packet(now, buffer)
            } else {
                return None;
            };
            if transmit.is_some() {
                return transmit;
            }
            buffer.truncate(start);
        }
    }

    /// Returns whether the pacer lets the next block leave, and arms the timer if it does not.
    fn is_block_due(&mut self, now: Instant) -> bool {
        self.transmit_at = match self.send_queue.peek_transfer() {
            None => Instant::NEVER,
            Some(_) if self.is_media_paused(now) => Instant::NEVER,
            // The feed has a fixed rate, and the staggering of stripes spreads it.
            Some(_) if self.is_publisher() => now,
            Some(transfer) => {
                let priority =
                    if transfer.layer == 0 { Priority::Base } else { Priority::Enhancement };
                self.link.get_send_time(now, priority, self.send_queue.is_mid_burst())
            }
        };
        self.transmit_at <= now
    }

    fn write_control_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let start = start_packet(buffer);
        self.append_control(now, id, buffer);
        let transmit = self.finish_packet(now, id, buffer, start, 0, PacketKind::Control);
        if self.neighbours[id].is_closing {
            self.remove_neighbour(now, id);
        }
        transmit.inspect(|transmit| self.counters.sent.control += transmit.wire_bytes as u64)
    }

    fn write_padding_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        wire_bytes: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.neighbours.get(id)?;
        let start = start_packet(buffer);
        let stored_bytes =
            wire_bytes.saturating_sub(PADDING_OVERHEAD_BYTES).min(PADDING.len()) / S::PAYLOAD_SCALE;
        Message::Padding(&PADDING[..stored_bytes]).encode(buffer);
        let elided_bytes = stored_bytes * (S::PAYLOAD_SCALE - 1);
        self.finish_packet(now, id, buffer, start, elided_bytes, PacketKind::Padding)
            .inspect(|transmit| self.counters.sent.probe += transmit.wire_bytes as u64)
    }

    fn write_block_packet(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let start = start_packet(buffer);
        let own_tag = self.is_viewer().then_some(self.tag);
        let (id, elided_bytes, is_first, is_last, is_repair) =
            self.send_queue.pop_block(|transfer, index| {
                let path = match (index, own_tag) {
                    (0, Some(tag)) => {
                        self.subscriptions[usize::from(transfer.stripe)].get_child_path(tag)
                    }
                    _ => TreePath::default(),
                };
                let segment = &transfer.segment;
                Message::Block(Block {
                    stripe: transfer.stripe,
                    chunk: transfer.chunk,
                    index: index as u8,
                    block_count: segment.get_block_count() as u8,
                    path,
                    body: segment.get_block(index),
                })
                .encode(buffer);
                let (is_first, is_last) = (!transfer.is_started, transfer.blocks == 0);
                (
                    transfer.id,
                    segment.get_elided_bytes(index),
                    is_first,
                    is_last,
                    transfer.is_repair,
                )
            })?;
        if self.has_fault(Fault::Corrupt) {
            *buffer.last_mut()? ^= 0xff;
        }
        // Only the last block is short, and has room for control messages.
        let block_end = buffer.len();
        let neighbour = &self.neighbours[id];
        let size_with_control =
            block_end - start + elided_bytes + neighbour.get_outbox_bytes() + REPORT_BYTES;
        if is_last
            && neighbour.has_pending_control()
            && !neighbour.is_closing
            && size_with_control + TAG_BYTES <= MAX_DATAGRAM_BYTES
        {
            self.append_control(now, id, buffer);
        }
        let control_bytes = (buffer.len() - block_end) as u64;
        let kind = PacketKind::Media { is_first, is_last };
        let transmit = self.finish_packet(now, id, buffer, start, elided_bytes, kind)?;
        let sent = &mut self.counters.sent;
        sent.control += control_bytes;
        let counter = if is_repair { &mut sent.repair } else { &mut sent.media };
        *counter += transmit.wire_bytes as u64 - control_bytes;
        Some(transmit)
    }

    /// Appends the pending report and the outbox of `id`.
    fn append_control(&mut self, now: Instant, id: SessionId, buffer: &mut Vec<u8>) {
        if let Some(report) = self.link.take_report(now, &mut self.neighbours[id].path) {
            #[cfg(feature = "fault-injection")]
            let mut report = report;
            #[cfg(feature = "fault-injection")]
            if self.has_fault(Fault::FalseFeedback) {
                report.falsify(&mut self.random);
            }
            Message::Report(report).encode(buffer);
        }
        self.neighbours[id].flush_outbox(buffer);
    }

    /// Stamps and seals the packet that begins at `start`.
    fn finish_packet(
        &mut self,
        now: Instant,
        id: SessionId,
        buffer: &mut Vec<u8>,
        start: usize,
        elided_bytes: usize,
        kind: PacketKind,
    ) -> Option<Transmit> {
        let header_bytes = get_ip_header_bytes(self.sessions.get_contact(id)?.address);
        let wire_bytes = buffer.len() - start + TAG_BYTES + elided_bytes + header_bytes;
        debug_assert!(wire_bytes - header_bytes <= MAX_DATAGRAM_BYTES);
        let neighbour = &mut self.neighbours[id];
        neighbour.sent_at = now;
        let mut stamp =
            self.link.stamp_packet(now, &mut neighbour.path, wire_bytes, kind).to_bytes();
        if self.has_fault(Fault::FalseClock) {
            stamp[..2].fill_with(|| self.random.u8(..));
        }
        buffer[start + HEADER_BYTES..][..Stamp::BYTES].copy_from_slice(&stamp);
        let destination = self.sessions.seal(now, id, buffer, start)?;
        Some(Transmit { destination, wire_bytes })
    }
}

/// Reserves the session header and the stamp, and returns the index at which the packet begins.
fn start_packet(buffer: &mut Vec<u8>) -> usize {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES + Stamp::BYTES]);
    start
}
