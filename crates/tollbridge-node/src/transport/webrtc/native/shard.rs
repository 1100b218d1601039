//! One share of a native node's connections. It knows no `Peer`, so any thread can run it.

use std::net::SocketAddr;
use std::sync::Arc;

use tollbridge_proto::{Bitrate, Instant, Locator};
use tollbridge_webrtc::stun::{self, Message};

use super::{ACCEPT_BURST_COUNT, ORIGIN_PASSWORD};
use crate::transport::DatagramHandler;
use crate::transport::demultiplexer::is_stun;
use crate::transport::webrtc::connection::Connection;
use crate::transport::webrtc::connection_set::{ConnectionChange, ConnectionSet};
use crate::transport::webrtc::control_limiter::PacketClass;
use crate::transport::webrtc::directory::SharedDirectory;
use crate::transport::webrtc::outlet::BatchSender;
use crate::workers::WorkerQueue;

pub(super) struct Shard {
    pub connections: ConnectionSet,
    is_origin: bool,
    first_checks: Vec<Event>,
}

/// The event loop's decision about one connection.
pub(super) enum Command {
    /// The directory has its entry.
    Open(Box<Connection>),
    Close,
    /// The check for which it was opened, with its source.
    HandleCheck(SocketAddr, Vec<u8>),
    /// A check to this address.
    SendCheck(SocketAddr, Vec<u8>),
}

/// What the event loop must handle besides datagrams.
pub(super) enum Event {
    Change(ConnectionChange),
    /// A check with an origin's password that belongs to no connection, and its source.
    FirstCheck(SocketAddr, Vec<u8>),
    /// WebRTC's own packets since the last such event.
    SentBytes(usize),
}

impl Shard {
    pub fn new(
        directory: SharedDirectory,
        workers: Option<Arc<WorkerQueue>>,
        is_origin: bool,
    ) -> Self {
        let connections = ConnectionSet::new(directory, workers);
        Self { connections, is_origin, first_checks: Vec::new() }
    }

    /// Handles a `packet` for which the directory has named `locator`.
    pub fn handle_packet(
        &mut self,
        arrival: Instant,
        source: SocketAddr,
        locator: Option<Locator>,
        packet: &mut [u8],
        handle_datagram: DatagramHandler<'_>,
    ) {
        if is_stun(packet) {
            self.handle_stun(arrival, source, locator, packet);
        } else if let Some(locator) = locator {
            self.connections.handle_packet(arrival, source, locator, packet, handle_datagram);
        }
    }

    pub fn handle_command(&mut self, now: Instant, locator: Locator, command: Command) {
        match command {
            Command::Open(connection) => {
                self.connections.table.insert_connection(locator, *connection);
            }
            Command::Close => _ = self.connections.close_connection(now, locator),
            Command::HandleCheck(source, check) => {
                self.handle_stun(now, source, Some(locator), &check);
            }
            Command::SendCheck(destination, check) => {
                self.connections.outlet.queue_packet(destination, check, PacketClass::Setup);
            }
        }
    }

    /// Sends, holds or drops `datagram`.
    pub fn send_datagram(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
        locator: Locator,
        datagram: &[u8],
    ) {
        let ConnectionSet { table, outlet, .. } = &mut self.connections;
        table.update_connection(locator, |own| own.send_datagram(send, now, datagram, outlet));
    }

    /// Runs the handshakes and the timers. `max_upload` is this shard's part of the upload limit.
    pub fn update_connections(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
        max_upload: Option<Bitrate>,
    ) -> Vec<Event> {
        self.connections.outlet.limiter.set_max_upload(max_upload);
        let changes = self.connections.update_connections(send, now);
        let mut events: Vec<_> = changes.into_iter().map(Event::Change).collect();
        events.append(&mut self.first_checks);
        if let wire_bytes @ 1.. = self.connections.outlet.limiter.take_unreported_bytes() {
            events.push(Event::SentBytes(wire_bytes));
        }
        events
    }

    fn handle_stun(
        &mut self,
        now: Instant,
        source: SocketAddr,
        locator: Option<Locator>,
        packet: &[u8],
    ) {
        let Some(message) = Message::parse(packet).filter(|own| own.is_request) else { return };
        if let Some(locator) = locator {
            self.connections.handle_stun(now, source, locator, &message);
        } else if self.is_origin && message.ufrags.is_none() {
            let response = stun::encode_response(message.transaction_id, source, None);
            self.connections.outlet.queue_packet(source, response, PacketClass::Setup);
        } else if self.is_origin
            && self.first_checks.len() < ACCEPT_BURST_COUNT
            && message.is_signed_with(&ORIGIN_PASSWORD)
        {
            self.first_checks.push(Event::FirstCheck(source, packet.to_vec()));
        }
    }
}
