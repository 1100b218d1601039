//! The state of one WebRTC connection or WebSocket.

use std::collections::VecDeque;

use tollbridge_proto::transport::Ticket;
use tollbridge_proto::{Duration, Instant};

use crate::host::{ConnectionId, Host};
use crate::sdp::format_answer;

/// A connection closes if it does not open, or delivers nothing, for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// An origin may have lost a connection that is silent for this long despite this many datagrams.
const MAX_SILENCE: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_COUNT: u32 = 4;
const SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
/// The newest datagrams that wait for a connection to open: a probe and a handshake.
const MAX_HELD_DATAGRAM_COUNT: usize = 2;

pub struct Connection {
    pub id: ConnectionId,
    /// The time of its first use, of its opening or of its last datagram.
    pub active_at: Instant,
    /// The amount that the peer has last been told.
    pub buffered_bytes: usize,
    /// Whether a datagram was sent since then.
    pub has_sent: bool,
    /// Whether the remote end is an origin, which accepts a second connection beside this one.
    pub is_to_origin: bool,
    is_open: bool,
    /// The datagrams sent since `active_at`.
    unanswered_count: u32,
    held_datagrams: VecDeque<Vec<u8>>,
    local: Option<Ticket>,
    remote: Option<Ticket>,
    /// When the local ticket is next due at the remote viewer.
    signal_at: Instant,
}

impl Connection {
    pub fn new(id: ConnectionId, now: Instant) -> Self {
        Self {
            id,
            active_at: now,
            buffered_bytes: 0,
            has_sent: false,
            is_to_origin: false,
            is_open: false,
            unanswered_count: 0,
            held_datagrams: VecDeque::new(),
            local: None,
            remote: None,
            signal_at: Instant::NEVER,
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Returns whether the origin has stopped answering, as after its restart or an address change.
    pub fn is_unanswered(&self, now: Instant) -> bool {
        self.is_to_origin
            && self.unanswered_count >= MAX_UNANSWERED_COUNT
            && now - self.active_at >= MAX_SILENCE
    }

    pub fn get_local_ufrag(&self) -> Option<&String> {
        self.local.as_ref().map(|ticket| &ticket.ufrag)
    }

    pub fn get_remote_ufrag(&self) -> Option<&String> {
        self.remote.as_ref().map(|ticket| &ticket.ufrag)
    }

    /// Sets the local ticket, which gains candidates as STUN answers arrive.
    pub fn set_local_ticket(&mut self, host: &impl Host, ticket: Ticket) {
        if self.local.replace(ticket).is_none() {
            self.set_answer(host);
        }
    }

    /// Sets the remote ticket, unless there is one.
    pub fn set_remote_ticket(&mut self, host: &impl Host, ticket: Ticket) {
        if self.remote.is_none() {
            (self.remote, self.signal_at) = (Some(ticket), Instant::NEVER);
            self.set_answer(host);
        }
    }

    /// Makes the local ticket due. It is repeated for as long as the remote one is missing.
    pub fn request_signal(&mut self, now: Instant) {
        self.signal_at = now;
    }

    /// Returns the local ticket, if it is due and has an address.
    pub fn poll_signal(&mut self, now: Instant) -> Option<Ticket> {
        let local = self.local.as_ref().filter(|ticket| !ticket.candidates.is_empty())?;
        if now < self.signal_at {
            return None;
        }
        let ticket = Ticket { answered_ufrag: self.get_remote_ufrag().cloned(), ..local.clone() };
        self.signal_at = if self.remote.is_some() { Instant::NEVER } else { now + SIGNAL_INTERVAL };
        Some(ticket)
    }

    pub fn handle_open(&mut self, host: &impl Host, now: Instant) {
        (self.is_open, self.active_at, self.unanswered_count) = (true, now, 0);
        for datagram in std::mem::take(&mut self.held_datagrams) {
            self.send_datagram(host, &datagram);
        }
    }

    pub fn send_datagram(&mut self, host: &impl Host, datagram: &[u8]) {
        if self.is_open {
            self.has_sent = true;
            self.unanswered_count += 1;
            return host.send_datagram(self.id, datagram);
        }
        if self.held_datagrams.len() == MAX_HELD_DATAGRAM_COUNT {
            self.held_datagrams.pop_front();
        }
        self.held_datagrams.push_back(datagram.to_vec());
    }

    fn set_answer(&self, host: &impl Host) {
        if let (Some(local), Some(remote)) = (&self.local, &self.remote) {
            host.set_answer(self.id, &format_answer(local, remote));
        }
    }
}
