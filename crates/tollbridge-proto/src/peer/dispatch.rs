//! Receives datagrams, and keeps the neighbour table in step with the sessions.

use std::net::SocketAddr;

use super::Peer;
use crate::link::Stamp;
use crate::membership::{Neighbour, NeighbourKind, View};
use crate::session::{Contact, PublicKey, SessionEvent, SessionId};
use crate::stream::count_elided_bytes;
use crate::wire::{Message, get_ip_header_bytes};
use crate::{Duration, Instant, MAX_DATAGRAM_BYTES, Suite};

/// A session without a subscription stays open this long after its last use.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

impl<S: Suite> Peer<S> {
    /// Processes a datagram that arrived at `now`, and decrypts it in place.
    pub fn handle_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &mut [u8]) {
        let packet_bytes = datagram.len() + get_ip_header_bytes(source);
        let result = self.sessions.handle_datagram(now, source, datagram);
        self.process_session_events(now);
        let is_valid = match result {
            Ok(Some((id, plaintext))) if self.neighbours.get(id).is_some() => {
                self.handle_plaintext(now, id, plaintext, packet_bytes).is_some()
            }
            other => {
                // A block of a closed session has its full size on a link, even if `S` elides it.
                let wire_bytes = (packet_bytes * S::PAYLOAD_SCALE).min(MAX_DATAGRAM_BYTES);
                self.downlink_queue.record_arrival(now, wire_bytes);
                !other.is_err_and(|reason| reason.is_malformed())
            }
        };
        self.counters.dropped_datagram_count += u64::from(!is_valid);
    }

    /// Returns `None` if the plaintext is malformed. The messages before the fault take effect.
    fn handle_plaintext(
        &mut self,
        now: Instant,
        id: SessionId,
        plaintext: &[u8],
        packet_bytes: usize,
    ) -> Option<()> {
        let (stamp, mut rest) = plaintext.split_first_chunk()?;
        // A block or padding is always the first message of its packet.
        let mut message = if rest.is_empty() { None } else { Some(Message::decode(&mut rest)?) };
        let wire_bytes = packet_bytes
            + match &message {
                Some(Message::Block(block)) => {
                    count_elided_bytes::<S>(block.index.into(), block.body)
                }
                Some(Message::Padding(filler)) => filler.len() * (S::PAYLOAD_SCALE - 1),
                _ => 0,
            };
        tracing::trace!(source = ?self.get_address(id), wire_bytes, first = ?message, "packet");
        self.counters.received_bytes += wire_bytes as u64;
        let is_media = matches!(message, Some(Message::Block(_)));
        let neighbour = &mut self.neighbours[id];
        neighbour.received_at = now;
        self.downlink_queue.record_arrival(now, wire_bytes);
        let stamp = Stamp::from_bytes(*stamp);
        self.link.handle_packet(now, &mut neighbour.path, stamp, wire_bytes, is_media);
        if let Some(deadline) = neighbour.path.get_report_deadline() {
            self.neighbours.schedule_flush(deadline, id);
        }
        while let Some(current) = message.take() {
            self.handle_message(now, id, current);
            if !rest.is_empty() && self.neighbours.get(id).is_some() {
                message = Some(Message::decode(&mut rest)?);
            }
        }
        self.enforce_downlink_limit(now);
        Some(())
    }

    fn handle_message(&mut self, now: Instant, id: SessionId, message: Message<'_>) {
        let is_uplink_blocked = self.is_uplink_blocked(now);
        let neighbour = &mut self.neighbours[id];
        if is_rate_limited(&message) {
            let is_viewer = neighbour.kind == NeighbourKind::Viewer;
            if is_uplink_blocked || (is_viewer && !neighbour.charge_actions(now, 1)) {
                return;
            }
        }
        match message {
            Message::Block(block) => self.handle_block(now, id, &block),
            Message::Padding(_) => {}
            Message::Report(report) => self.link.handle_report(now, &mut neighbour.path, &report),
            // Only a block ends a stall: a parent that has reattached still has to catch up.
            Message::Heartbeat { stalled } => neighbour.stalled = neighbour.stalled | stalled,
            Message::Bid(bid) => self.handle_bid(now, id, bid),
            Message::Grant { stripe, path, newest_chunk } => {
                self.handle_grant(now, id, stripe.into(), path, newest_chunk);
            }
            Message::Refuse { stripe, is_full } => {
                self.handle_refusal(now, id, stripe.into(), is_full);
            }
            Message::Revoke { stripe, is_draining } => {
                self.handle_revocation(now, id, stripe.into(), is_draining);
            }
            Message::Renew(claims) => self.handle_renewal(now, id, &claims),
            Message::Advance { stripe, first_chunk } => {
                self.handle_advance(id, stripe, first_chunk);
            }
            Message::Request { stripe, chunk, blocks } => {
                self.handle_request(now, id, stripe, chunk, blocks);
            }
            Message::Unavailable { stripe, chunk } => {
                self.handle_unavailable(now, id, stripe.into(), chunk);
            }
            Message::Advertisement(advertisement) => {
                self.handle_advertisement(now, id, advertisement);
            }
            Message::Query(query) => self.handle_query(now, id, query),
            Message::Offer { contact, advertisement } => {
                self.handle_offer(now, id, contact, advertisement);
            }
            Message::Introduce { key } => self.handle_introduction(now, id, &key),
            Message::Punch(contact) => self.handle_punch(now, contact),
            Message::Ping { sent_at } => self.handle_ping(now, id, sent_at),
            Message::Pong(pong) => self.handle_pong(now, id, &pong),
            Message::ObservedAddress(address) => {
                if !std::mem::replace(&mut neighbour.has_reported_address, true) {
                    self.discovery.nat.record_observation((&neighbour.key).into(), address);
                }
            }
            Message::Feed(status) => self.handle_feed_status(now, id, &status),
            Message::Audience(summary) => self.handle_audience(id, summary),
            Message::Close => self.handle_close(now, id),
        }
    }

    /// Starts a session with `contact`, or returns the existing one.
    pub(super) fn connect_neighbour(
        &mut self,
        now: Instant,
        contact: Contact,
    ) -> Option<SessionId> {
        let id = self.sessions.connect(now, contact)?;
        if self.neighbours.get(id).is_none() {
            self.discovery.nat.record_contact(contact.address);
            self.insert_neighbour(now, id, contact);
        }
        Some(id)
    }

    pub(super) fn get_neighbour_kind(&self, key: &PublicKey) -> NeighbourKind {
        let descriptor = &self.config.descriptor;
        if *key == descriptor.feed_key {
            NeighbourKind::Publisher
        } else if descriptor.origins.iter().any(|origin| origin.key == *key) {
            NeighbourKind::Origin
        } else {
            NeighbourKind::Viewer
        }
    }

    fn insert_neighbour(&mut self, now: Instant, id: SessionId, contact: Contact) {
        let kind = self.get_neighbour_kind(&contact.key);
        let mut neighbour = Neighbour::new(now, id, contact.key, kind);
        neighbour.keep_session_until(now + IDLE_TIMEOUT);
        neighbour.excluded_until = self.discovery.view.get_exclusion_end(&contact.key);
        self.neighbours.insert(neighbour);
    }

    pub(super) fn process_session_events(&mut self, now: Instant) {
        while let Some(event) = self.sessions.poll_event() {
            match event {
                SessionEvent::Established { id, is_initiator } => {
                    self.handle_established(now, id, is_initiator);
                }
                SessionEvent::Replaced { id } => {
                    self.remove_neighbour_state(now, id);
                    self.handle_established(now, id, false);
                }
                SessionEvent::Unauthorized { id } => self.handle_refused_handshake(now, id),
                SessionEvent::ConnectFailed { id } | SessionEvent::Closed { id, .. } => {
                    self.remove_neighbour(now, id)
                }
            }
        }
    }

    fn handle_established(&mut self, now: Instant, id: SessionId, is_initiator: bool) {
        let Some(contact) = self.sessions.get_contact(id) else { return };
        if self.neighbours.get(id).is_none() {
            self.insert_neighbour(now, id, contact);
        }
        let neighbour = &mut self.neighbours[id];
        neighbour.is_connected = true;
        neighbour.received_at = now;
        let kind = neighbour.kind;
        if is_initiator {
            // The first packet confirms the keys to the responder.
            self.neighbours.schedule_flush(now, id);
        } else {
            self.discovery.nat.record_inbound_session(contact.address);
            self.neighbours.send_message(now, id, &Message::ObservedAddress(contact.address));
        }
        match kind {
            NeighbourKind::Origin if self.is_publisher() => self.send_feed_statuses(now),
            NeighbourKind::Origin if self.is_viewer() => self.request_clock_and_offers(now, id),
            NeighbourKind::Viewer | NeighbourKind::Publisher if self.is_publisher() => {
                self.remove_neighbour(now, id);
            }
            NeighbourKind::Publisher | NeighbourKind::Origin | NeighbourKind::Viewer => {}
        }
    }

    /// The remaining offers of a viewer that refuses a handshake are not used.
    fn handle_refused_handshake(&mut self, now: Instant, id: SessionId) {
        if let Some(neighbour) = self.neighbours.get(id) {
            self.origins.is_unauthorized |= neighbour.kind == NeighbourKind::Origin;
            self.exclude_neighbour(now, id, View::OFFER_LIFETIME);
        }
        self.remove_neighbour(now, id);
    }

    /// A supplier that ends the session is in trouble, so the remaining offers of it are not used.
    fn handle_close(&mut self, now: Instant, id: SessionId) {
        let neighbour = &self.neighbours[id];
        if !(neighbour.subscribed | neighbour.bidding).is_empty() {
            self.exclude_neighbour(now, id, View::OFFER_LIFETIME);
        }
        self.remove_neighbour(now, id);
    }

    /// Tells `id` that the session ends, and removes it once that message has left.
    pub(super) fn close_neighbour(&mut self, now: Instant, id: SessionId) {
        if !self.neighbours[id].is_connected {
            return self.remove_neighbour(now, id);
        }
        self.neighbours.send_message(now, id, &Message::Close);
        self.neighbours[id].is_closing = true;
        self.neighbours[id].excluded_until = Instant::NEVER;
    }

    /// Ends the session with `id` silently.
    pub(super) fn remove_neighbour(&mut self, now: Instant, id: SessionId) {
        self.sessions.close(id);
        self.remove_neighbour_state(now, id);
    }

    /// Removes every reference to `id`.
    fn remove_neighbour_state(&mut self, now: Instant, id: SessionId) {
        let Some(neighbour) = self.neighbours.get(id) else { return };
        let (granted, subscribed, bidding) =
            (neighbour.granted, neighbour.subscribed, neighbour.bidding);
        for stripe in granted.iter() {
            self.release_child(id, stripe);
        }
        for stripe in subscribed.iter() {
            self.detach_parent(stripe);
        }
        for stripe in bidding.iter() {
            self.remove_bid(id, stripe);
        }
        self.send_queue.cancel_transfers(|transfer| transfer.id == id);
        self.repairs.remove_source(now, id);
        self.store.remove_source(id.get_index() as u32);
        self.discovery.remove_neighbour(id);
        self.origins.remove_neighbour(id);
        self.publisher_selector.remove_session(id);
        self.election.iter_mut().for_each(|election| election.remove_session(id));
        self.neighbours.remove(id);
    }
}

/// Returns whether `message` causes an answer or a pass over the send queue, and so counts as an
/// action in [`Neighbour::charge_actions`].
fn is_rate_limited(message: &Message<'_>) -> bool {
    matches!(
        message,
        Message::Bid(_)
            | Message::Query(_)
            | Message::Request { .. }
            | Message::Renew(_)
            | Message::Advance { .. }
            | Message::Introduce { .. }
            | Message::Punch(_)
            | Message::Ping { .. }
    )
}
