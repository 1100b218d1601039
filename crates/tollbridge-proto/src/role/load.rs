//! What a driver needs to order its input, and to run key exchanges on other threads.

use super::{Peer, RoleState};
use crate::connection::PeerKind;
use crate::inbox::InputClass;
use crate::session::{HandshakeCounters, KeyExchange, KeyExchangeResult, Sender};
use crate::{Duration, Instant, Locator, Suite};

impl<S: Suite> Peer<S> {
    /// Returns the priority of `datagram`, without decrypting it.
    pub fn classify_datagram(&self, source: Locator, datagram: &[u8]) -> InputClass {
        let id = match self.endpoint.get_sessions().identify_sender(source, datagram) {
            Sender::Session(id) => id,
            Sender::Publisher => return InputClass::Feed,
            Sender::Unknown => return InputClass::Unknown,
        };
        let is_supplier = match self.endpoint.get_connections().get(id).map(|c| c.get_kind()) {
            Some(PeerKind::Publisher | PeerKind::Origin) => true,
            Some(PeerKind::Viewer) => {
                matches!(&self.role, RoleState::Viewer(viewer) if viewer.is_supplier(id))
            }
            None => false,
        };
        if is_supplier { InputClass::Feed } else { InputClass::Session(id) }
    }

    /// Processes a datagram whose `arrival` precedes `now`, because another thread has received it.
    /// Its sender's path is measured by `arrival`.
    pub fn handle_late_datagram(
        &mut self,
        now: Instant,
        arrival: Instant,
        source: Locator,
        datagram: &mut [u8],
    ) {
        self.endpoint.set_input_delay(now - arrival);
        self.handle_datagram(now, source, datagram);
        self.endpoint.set_input_delay(Duration::ZERO);
    }

    /// Sets whether the driver is behind with its sessions' datagrams. While it is, the peer refuses
    /// every handshake but a publisher's, and an origin whose load is media lowers its budget.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        match &mut self.role {
            RoleState::Origin(origin) => origin.set_overloaded(is_overloaded),
            RoleState::Viewer(viewer) => viewer.set_overloaded(is_overloaded),
            RoleState::Publisher(_) => {}
        }
        self.endpoint.get_sessions_mut().set_overloaded(is_overloaded);
    }

    /// Adds `busy_time` of the driver's thread, of which it has spent `send_time` on sending. A busy
    /// origin throttles its viewers' control messages.
    pub fn record_busy_time(&mut self, busy_time: Duration, send_time: Duration) {
        if let RoleState::Origin(origin) = &mut self.role {
            origin.record_busy_time(busy_time, send_time);
        }
    }

    /// At an origin, returns the addresses of the publishers. A driver gives each a receive buffer of
    /// its own, which no flood of viewers' datagrams can fill.
    pub fn iter_publisher_locators(&self) -> impl Iterator<Item = Locator> {
        let origin = match &self.role {
            RoleState::Origin(origin) => Some(origin),
            RoleState::Publisher(_) | RoleState::Viewer(_) => None,
        };
        let ids = origin.into_iter().flat_map(|origin| origin.iter_publishers());
        ids.filter_map(|id| self.endpoint.get_sessions().get_locator(id))
    }

    /// See [`Sessions::set_worker_count`](crate::session::Sessions::set_worker_count).
    pub fn set_worker_count(&mut self, worker_count: u32) {
        self.endpoint.get_sessions_mut().set_worker_count(worker_count);
    }

    /// See [`Sessions::scale_budget`](crate::session::Sessions::scale_budget).
    pub fn scale_handshake_budget(&mut self, factor: f64) {
        self.endpoint.get_sessions_mut().scale_budget(factor);
    }

    /// At an origin, replaces [`MAX_SAMPLE_SIZE`](crate::audience::MAX_SAMPLE_SIZE): the most
    /// viewers that keep a session without needing one.
    pub fn set_sample_size(&mut self, sample_size: u32) {
        if let RoleState::Origin(origin) = &mut self.role {
            origin.set_sample_size(sample_size);
        }
    }

    /// Charges a transport's own handshake to the handshake budget, and returns whether it may run.
    pub fn admit_transport_handshake(&mut self, now: Instant) -> bool {
        self.endpoint.get_sessions_mut().admit_transport_handshake(now)
    }

    /// Returns the next job for the workers. Drain it after each datagram and each result.
    pub fn poll_key_exchange(&mut self) -> Option<KeyExchange<S>> {
        self.endpoint.get_sessions_mut().poll_key_exchange()
    }

    /// Continues the handshake of `result`.
    pub fn handle_key_exchange(&mut self, now: Instant, result: KeyExchangeResult<S>) {
        let result = self.endpoint.get_sessions_mut().handle_key_exchange(now, result);
        let is_malformed = result.is_err_and(|reason| reason.is_malformed());
        self.endpoint.get_counters_mut().dropped_datagram_count += u64::from(is_malformed);
    }

    /// Returns the totals of the handshakes that others have initiated.
    pub fn get_handshake_counters(&self) -> HandshakeCounters {
        self.endpoint.get_sessions().get_handshake_counters()
    }
}
