//! The local port of one connection, and the gathering of its public address.

use std::net::SocketAddr;

use tollbridge_proto::{Duration, Instant};
use tollbridge_webrtc::IceCredentials;
use tollbridge_webrtc::stun::{self, Message, TransactionId};

use crate::socket::create_port_alias;
use crate::transport::webrtc::control_limiter::PacketClass;
use crate::transport::webrtc::outlet::Outlet;

/// The interval between requests doubles from this value, as in Chromium.
const FIRST_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct LocalPort {
    /// See [`create_port_alias`].
    pub number: u32,
    pub credentials: IceCredentials,
    /// The address that the first STUN server has seen.
    pub candidate: Option<SocketAddr>,
    pub created_at: Instant,
    transaction_id: TransactionId,
    /// The STUN servers that have not answered, by their aliases.
    pending_servers: Vec<SocketAddr>,
    request_at: Instant,
    request_interval: Duration,
}

impl LocalPort {
    pub fn new(now: Instant, number: u32, stun_servers: &[SocketAddr]) -> Self {
        let mut port = Self {
            number,
            credentials: IceCredentials::generate(),
            candidate: None,
            created_at: now,
            transaction_id: stun::generate_transaction_id(),
            pending_servers: Vec::new(),
            request_at: now,
            request_interval: FIRST_REQUEST_INTERVAL,
        };
        port.pending_servers = stun_servers.iter().map(|&own| port.create_alias(own)).collect();
        port
    }

    /// Returns the name of `remote` at this port.
    pub fn create_alias(&self, remote: SocketAddr) -> SocketAddr {
        match remote {
            SocketAddr::V4(remote) => create_port_alias(self.number, remote),
            SocketAddr::V6(_) => remote,
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        if self.pending_servers.is_empty() { Instant::NEVER } else { self.request_at }
    }

    pub fn handle_timeout(&mut self, now: Instant, outlet: &mut Outlet) {
        if now < self.poll_timeout() {
            return;
        }
        for &server in &self.pending_servers {
            outlet.queue_packet(
                server,
                stun::encode_request(self.transaction_id),
                PacketClass::Setup,
            );
        }
        self.request_at = now + self.request_interval;
        self.request_interval = self.request_interval * 2;
    }

    /// Returns the address in `response`, if that answers this port's request.
    pub fn handle_response(
        &mut self,
        source: SocketAddr,
        response: &Message<'_>,
    ) -> Option<SocketAddr> {
        let address =
            response.mapped_address.filter(|_| response.transaction_id == self.transaction_id)?;
        self.pending_servers.retain(|&server| server != source);
        self.candidate.get_or_insert(address);
        Some(address)
    }
}
