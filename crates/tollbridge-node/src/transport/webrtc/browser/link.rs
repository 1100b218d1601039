//! What a page knows about one remote end, before and beside its connection.

use std::net::SocketAddr;

use tollbridge_proto::transport::Ticket;
use tollbridge_proto::{Duration, Instant};

use super::port::LocalPort;
use crate::transport::webrtc::connection::SETUP_TIMEOUT;

const SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
/// An origin may have lost a connection that is silent for this long despite this many datagrams.
const MAX_SILENCE: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_COUNT: u32 = 4;

pub(super) struct Link {
    pub port: LocalPort,
    /// `None` until the remote ticket is known, and with it the connection.
    pub remote_ufrag: Option<String>,
    /// The newest datagram that waits for that.
    pub held_datagram: Option<Vec<u8>>,
    /// The remote candidates that ICE gets at this time.
    pub withheld_candidates: Option<(Instant, Vec<SocketAddr>)>,
    /// The amount that the peer has last been told.
    pub buffered_bytes: usize,
    /// When the local ticket is next due at the remote viewer.
    signal_at: Instant,
    /// The time of its start, or of its last datagram.
    active_at: Instant,
    /// The datagrams sent since then, once one has arrived.
    unanswered_count: Option<u32>,
}

impl Link {
    pub fn new(now: Instant, port: LocalPort) -> Self {
        Self {
            port,
            remote_ufrag: None,
            held_datagram: None,
            withheld_candidates: None,
            buffered_bytes: 0,
            signal_at: Instant::NEVER,
            active_at: now,
            unanswered_count: None,
        }
    }

    pub fn record_arrival(&mut self, now: Instant) {
        (self.active_at, self.unanswered_count) = (now, Some(0));
    }

    pub fn record_departure(&mut self) {
        self.unanswered_count = self.unanswered_count.map(|count| count + 1);
    }

    /// Returns whether the remote end has stopped answering, as after a restart.
    pub fn is_unanswered(&self, now: Instant) -> bool {
        self.unanswered_count >= Some(MAX_UNANSWERED_COUNT) && now - self.active_at >= MAX_SILENCE
    }

    /// Returns when it ends for lack of the remote ticket.
    pub fn get_expiry(&self) -> Instant {
        if self.remote_ufrag.is_none() { self.active_at + SETUP_TIMEOUT } else { Instant::NEVER }
    }

    pub fn poll_timeout(&self) -> Instant {
        let signal_at = if self.port.candidate.is_some() { self.signal_at } else { Instant::NEVER };
        let release_at = self.withheld_candidates.as_ref().map_or(Instant::NEVER, |own| own.0);
        signal_at.min(release_at).min(self.get_expiry()).min(self.port.poll_timeout())
    }

    /// Makes the local ticket due now or never. It is repeated while the remote one is missing.
    pub fn set_signal_due(&mut self, is_due: bool) {
        self.signal_at = if is_due { Instant::ZERO } else { Instant::NEVER };
    }

    pub fn build_ticket(&self, fingerprint: [u8; 32]) -> Ticket {
        Ticket {
            ufrag: self.port.credentials.ufrag.clone(),
            password: self.port.credentials.password.clone(),
            fingerprint,
            is_ice_lite: false,
            candidates: Vec::from_iter(self.port.candidate),
            answered_ufrag: self.remote_ufrag.clone(),
        }
    }

    /// Returns whether the local ticket is to be sent now.
    pub fn poll_signal(&mut self, now: Instant) -> bool {
        let is_due = self.port.candidate.is_some() && now >= self.signal_at;
        if is_due {
            let is_repeated = self.remote_ufrag.is_none();
            self.signal_at = if is_repeated { now + SIGNAL_INTERVAL } else { Instant::NEVER };
        }
        is_due
    }
}
