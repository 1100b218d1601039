//! The operator's end of the [updates](crate::update): it fetches the newest from the origins, and gives
//! them the next.

use crate::connection::{ConnectionEvent, Endpoint};
use crate::membership::{FeedDialer, UpdateExchange};
use crate::session::{Contact, PublicKey};
use crate::update::SignedUpdate;
use crate::wire::{Message, UpdateMessage};
use crate::{CHUNK_DURATION, Instant, Locator, PacketBuffer, PeerConfig, Suite, Transmit};

/// Keeps a session with every origin, and exchanges only updates. It receives no media.
pub struct UpdateClient<S: Suite> {
    endpoint: Endpoint<S>,
    dialer: FeedDialer,
    exchange: UpdateExchange,
    announce_at: Instant,
}

impl<S: Suite> UpdateClient<S> {
    /// On a stream with tokens, `config` needs a token or a relay's credential.
    pub fn new(config: &PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        Self {
            endpoint: Endpoint::new(config, seed, now),
            dialer: FeedDialer::default(),
            exchange: UpdateExchange::new(config.descriptor.verifying_key),
            announce_at: now,
        }
    }

    /// Replaces the origins to dial.
    pub fn set_origins(&mut self, origins: Vec<Contact>) {
        self.endpoint.set_origins(origins);
    }

    /// Returns the newest update that the client has been offered or has fetched.
    pub fn get_update(&self) -> Option<&SignedUpdate> {
        self.exchange.get_update()
    }

    /// Passes `update` to the origins, unless the client knows a newer one.
    pub fn offer_update(&mut self, now: Instant, update: SignedUpdate) {
        self.exchange.offer_update(update);
        self.announce_at = now;
    }

    /// Returns the number of the update that the origin `key` holds, or 0, once it has answered.
    pub fn get_origin_number(&self, key: &PublicKey) -> Option<u64> {
        self.exchange.get_neighbour_number(self.endpoint.find_connection(key)?)
    }

    /// Processes a datagram that arrived at `now`.
    pub fn handle_datagram(&mut self, now: Instant, source: Locator, datagram: &mut [u8]) {
        let packet = self.endpoint.receive_datagram(now, source, datagram);
        self.process_connection_events(now);
        while let Some(answer) = self.endpoint.poll_probe_answer() {
            self.dialer.handle_probe_answer(&mut self.endpoint, now, answer.contact);
        }
        let Some(mut packet) = packet else { return };
        while let Some(message) = self.endpoint.read_message(now, &mut packet) {
            if let Message::Update(message) = message
                && let Some(answer) = self.exchange.handle_message::<S>((packet.id, true), message)
            {
                self.endpoint.send_message(now, packet.id, &Message::Update(answer));
            }
        }
    }

    /// Runs the timers. Call it every few milliseconds.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.endpoint.handle_timeout(now);
        self.process_connection_events(now);
        if now < self.announce_at {
            return;
        }
        self.announce_at = now + CHUNK_DURATION * 2;
        self.dialer.maintain_sessions(&mut self.endpoint, now);
        self.process_connection_events(now);
        let announcement = UpdateMessage::Announcement { number: self.exchange.get_number() };
        let origins = self.endpoint.get_connections().iter().filter(|other| other.is_established());
        for id in origins.map(|origin| origin.get_id()).collect::<Vec<_>>() {
            self.endpoint.send_message(now, id, &Message::Update(announcement));
        }
    }

    /// Appends the next datagram to `buffer`.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        self.endpoint.poll_transmit(now, buffer)
    }

    /// Tells the origins that the sessions end.
    pub fn close_sessions(&mut self, now: Instant) {
        self.endpoint.close_connections(now, |_| true);
    }

    fn process_connection_events(&mut self, now: Instant) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                ConnectionEvent::Established { .. } => self.announce_at = now,
                ConnectionEvent::Removed { id, .. } => self.exchange.remove_session(id),
            }
        }
    }
}
