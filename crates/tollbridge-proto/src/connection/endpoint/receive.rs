//! Turns datagrams into the messages of a connection.

use super::Endpoint;
use crate::connection::PeerKind;
use crate::link::Stamp;
use crate::session::SessionId;
use crate::stream::count_elided_bytes;
use crate::wire::Message;
use crate::{Duration, Instant, Locator, MAX_DATAGRAM_BYTES, Suite};

/// A received packet of an established connection.
#[derive(Debug)]
pub struct Packet<'a> {
    pub id: SessionId,
    first_message: Option<Message<'a>>,
    rest: &'a [u8],
}

impl<S: Suite> Endpoint<S> {
    /// Decrypts a datagram in place, and measures the link with it.
    pub fn receive_datagram<'a>(
        &mut self,
        now: Instant,
        source: Locator,
        datagram: &'a mut [u8],
    ) -> Option<Packet<'a>> {
        let carrier = self.transports.get_inbound_carrier(source);
        let packet_bytes = datagram.len() + source.get_header_bytes() + carrier.overhead_bytes;
        if let reply_bytes @ 1.. = carrier.acknowledgement_bytes {
            self.link.handle_unstamped_packet(now, reply_bytes);
        }
        let result = self.sessions.handle_datagram(now, source, datagram);
        self.process_session_events(now);
        let is_malformed = result.is_err_and(|reason| reason.is_malformed());
        self.counters.dropped_datagram_count += u64::from(is_malformed);
        let is_session_control = matches!(result, Ok(None));
        let is_open = |(id, _): &(SessionId, _)| {
            self.connections.get(*id).is_some_and(|c| c.is_established())
        };
        let Some((id, plaintext)) = result.ok().flatten().filter(is_open) else {
            // A block of a closed session has its full size on a link, even if `S` elides it.
            let scale = if is_session_control { 1 } else { S::PAYLOAD_SCALE };
            self.link.handle_stray_packet(now, (packet_bytes * scale).min(MAX_DATAGRAM_BYTES));
            return None;
        };
        self.connections[id].path.has_hold_flags = carrier.may_stall(source);
        self.connections[id].path.is_acknowledged = carrier.acknowledgement_bytes > 0;
        let packet = self.parse_plaintext(now, id, plaintext, packet_bytes);
        self.counters.dropped_datagram_count += u64::from(packet.is_none());
        if let Some(Packet { first_message: Some(Message::Block(_)), .. }) = packet {
            self.acknowledgements.record_block(carrier.acknowledgement_bytes);
        }
        packet
    }

    /// See [`Link::set_input_delay`](crate::link::Link::set_input_delay).
    pub fn set_input_delay(&mut self, delay: Duration) {
        self.link.set_input_delay(delay);
    }

    /// Returns the connection whose challenge the last datagram was.
    pub fn take_challenger(&mut self) -> Option<SessionId> {
        let id = self.sessions.take_challenger()?;
        self.connections.get(id).is_some_and(|c| c.is_established()).then_some(id)
    }

    /// Records that `id` reaches this peer at a new address. If no session has had a packet for
    /// `min_silence`, all pending answers went to the old address, and every other neighbour counts
    /// as unresponsive until it sends a packet or a challenge.
    pub fn record_challenge(&mut self, now: Instant, id: SessionId, min_silence: Duration) {
        if now - std::mem::replace(&mut self.received_at, now) > min_silence {
            self.answer_clock.record_answer(now);
            self.connections.mark_all_unresponsive();
        }
        self.connections[id].record_packet(now, Duration::ZERO);
    }

    /// Returns the next message of `packet` that the role must handle. It ends at a malformed
    /// message, and when the connection does.
    pub fn read_message<'a>(
        &mut self,
        now: Instant,
        packet: &mut Packet<'a>,
    ) -> Option<Message<'a>> {
        loop {
            let connection = self.connections.get_mut(packet.id).filter(|c| c.is_established())?;
            let message = match packet.first_message.take() {
                Some(message) => message,
                None if packet.rest.is_empty() => return None,
                None => {
                    let message = Message::decode(&mut packet.rest);
                    self.counters.dropped_datagram_count += u64::from(message.is_none());
                    message?
                }
            };
            match message {
                Message::Padding(_) => {}
                Message::Report(mut report) => {
                    if let Some(sequence) = report.get_sequence() {
                        self.answer_clock.record_report(packet.id, sequence);
                    }
                    if self.is_viewer_delay_ambiguous && connection.get_kind() == PeerKind::Viewer {
                        report.attribute_delays_to_downlink();
                    }
                    self.link.handle_report(now, &mut connection.path, &report)
                }
                Message::Close => self.remove_connection(packet.id),
                message => {
                    if !matches!(message, Message::Block(_) | Message::Advertisement(_)) {
                        tracing::debug!(session = packet.id.get_index(), ?message, "received");
                    }
                    let cost = message.get_work_cost();
                    if cost == Duration::ZERO
                        || connection.get_kind() != PeerKind::Viewer
                        || connection.charge_work(now, cost)
                    {
                        match &message {
                            Message::Bids(bids) if !connection.accept_bids(bids) => {}
                            _ => return Some(message),
                        }
                    }
                }
            }
        }
    }

    fn parse_plaintext<'a>(
        &mut self,
        now: Instant,
        id: SessionId,
        plaintext: &'a [u8],
        packet_bytes: usize,
    ) -> Option<Packet<'a>> {
        let (stamp, mut rest) = plaintext.split_first_chunk()?;
        // Only the first message of a packet can have elided bytes.
        let first_message = if rest.is_empty() { None } else { Some(Message::decode(&mut rest)?) };
        let wire_bytes = packet_bytes
            + match &first_message {
                Some(Message::Block(block)) => {
                    count_elided_bytes::<S>(block.index.into(), block.body)
                }
                Some(Message::Padding(filler)) => filler.len() * (S::PAYLOAD_SCALE - 1),
                _ => 0,
            };
        self.counters.received_bytes += wire_bytes as u64;
        self.received_at = now;
        let is_media = matches!(first_message, Some(Message::Block(_)));
        let connection = &mut self.connections[id];
        let stamp = Stamp::from_bytes(*stamp);
        let delay = self.link.handle_packet(now, &mut connection.path, stamp, wire_bytes, is_media);
        if let Some(Message::Block(block)) = &first_message
            && block.index.saturating_add(1) < block.block_count
        {
            self.link.record_full_block();
        }
        connection.record_packet(now, delay);
        connection.received_block_bytes += if is_media { wire_bytes as u64 } else { 0 };
        self.answer_clock.record_packet(now - delay);
        self.connections.record_arrival(now, id, is_media);
        Some(Packet { id, first_message, rest })
    }
}
