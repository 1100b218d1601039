//! One WebRTC connection: its tickets, its set-up, its keep-alives and its association.

use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};
use tollbridge_proto::{Duration, Instant, Locator};

use super::association::{Association, Implementation};
use super::frame::{ConnectionId, Frame, SETUP_BYTES};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// DTLS and SCTP repeat a lost flight after this time.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(2500);
const SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_HELD_COUNT: usize = 2;

/// What one end must know of the other. Its encoding has about the size of a real ticket.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    pub id: ConnectionId,
    /// A browser's address, as an origin sees it. A native viewer is at the source of its signal.
    pub candidate: Option<SocketAddrV4>,
    pub answered_id: Option<ConnectionId>,
    pub credentials: [[u8; 28]; 2],
}

/// A packet that waits for the link.
pub struct Outgoing {
    pub destination: SocketAddrV4,
    pub id: ConnectionId,
    pub frame: Frame,
    pub message: Vec<u8>,
}

pub struct Connection {
    pub locator: Locator,
    is_browser: bool,
    /// The remote connection and its address, once a ticket or a check has named them.
    remote: Option<(ConnectionId, SocketAddrV4)>,
    /// The source of a check, which may arrive before the remote ticket.
    checked_address: Option<SocketAddrV4>,
    /// Whether this end sends the requests of DTLS and SCTP.
    is_client: bool,
    /// The requests of this end that have been answered. A native node counts none.
    step: usize,
    is_open: bool,
    request_at: Instant,
    signal_at: Instant,
    /// The time of its creation, of its opening or of its last message.
    active_at: Instant,
    held_messages: Vec<(Vec<u8>, usize)>,
    association: Association,
}

impl Connection {
    pub fn new(now: Instant, locator: Locator, is_browser: bool) -> Self {
        let implementation =
            if is_browser { &Implementation::CHROMIUM } else { &Implementation::NATIVE };
        Self {
            locator,
            is_browser,
            remote: None,
            checked_address: None,
            is_client: false,
            step: 0,
            is_open: false,
            request_at: if is_browser { now } else { Instant::NEVER },
            signal_at: now,
            active_at: now,
            held_messages: Vec::new(),
            association: Association::new(implementation),
        }
    }

    pub fn get_remote_id(&self) -> Option<ConnectionId> {
        self.remote.map(|(id, _)| id)
    }

    pub fn set_remote(&mut self, id: ConnectionId, address: SocketAddrV4, is_client: bool) {
        let address = self.checked_address.unwrap_or(address);
        (self.remote, self.is_client) = (Some((id, address)), is_client);
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.active_at >= Duration::from_secs(if self.is_browser { 5 } else { 10 })
    }

    /// Returns whether the local ticket is due. It is repeated until the remote one arrives.
    pub fn poll_signal(&mut self, now: Instant) -> bool {
        let is_due = self.remote.is_none() && self.signal_at <= now;
        if is_due {
            self.signal_at = now + SIGNAL_INTERVAL;
        }
        is_due
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.association.get_buffered_bytes()
    }

    /// Queues `message`. Before the connection opens, only the newest ones are held.
    pub fn push_message(&mut self, message: Vec<u8>, message_bytes: usize) {
        if self.is_open {
            return self.association.push_message(message, message_bytes);
        }
        if self.held_messages.len() == MAX_HELD_COUNT {
            self.held_messages.remove(0);
        }
        self.held_messages.push((message, message_bytes));
    }

    /// Returns whether `frame` completes a message, and the packet that answers it.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        source: SocketAddrV4,
        frame: Frame,
    ) -> (bool, Option<Outgoing>) {
        if let Frame::Request { .. } = frame {
            self.checked_address = Some(source);
        }
        let Some((_, address)) = &mut self.remote else { return (false, None) };
        match frame {
            Frame::Request { step } => {
                *address = source;
                if step + 1 == SETUP_BYTES.len() {
                    self.open_channel(now);
                }
                return (
                    false,
                    self.build_packet(Frame::Response { step, observed_address: source }),
                );
            }
            Frame::Response { step, .. } if self.is_browser && step == self.step => {
                self.step += 1;
                self.request_at = if self.is_in_setup() { now } else { now + KEEP_ALIVE_INTERVAL };
                if self.step == SETUP_BYTES.len() {
                    self.open_channel(now);
                }
            }
            // The last response was lost, and the remote end has opened.
            Frame::Data { .. } if !self.is_open => {
                self.step = SETUP_BYTES.len();
                self.open_channel(now);
            }
            _ => {}
        }
        let is_complete = self.association.handle_frame(now, frame);
        if is_complete {
            self.active_at = now;
        }
        (is_complete, None)
    }

    /// Returns the next packet that is due.
    pub fn poll_packet(&mut self, now: Instant) -> Option<Outgoing> {
        if self.remote.is_some() && self.request_at <= now {
            let (step, interval) = match self.step {
                0 => (0, CHECK_INTERVAL),
                step if self.is_in_setup() => (step, HANDSHAKE_TIMEOUT),
                _ => (0, KEEP_ALIVE_INTERVAL),
            };
            self.request_at = now + interval;
            return self.build_packet(Frame::Request { step });
        }
        let (frame, message) = self.association.poll_frame(now)?;
        Some(Outgoing { message, ..self.build_packet(frame)? })
    }

    /// Returns a packet with `frame`, if the remote end is known.
    pub fn build_packet(&self, frame: Frame) -> Option<Outgoing> {
        let (id, destination) = self.remote?;
        Some(Outgoing { destination, id, frame, message: Vec::new() })
    }

    fn is_in_setup(&self) -> bool {
        self.is_client && self.step < SETUP_BYTES.len()
    }

    fn open_channel(&mut self, now: Instant) {
        (self.is_open, self.active_at) = (true, now);
        for (message, message_bytes) in std::mem::take(&mut self.held_messages) {
            self.association.push_message(message, message_bytes);
        }
    }
}
