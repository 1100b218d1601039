//! The exchange of tickets that precedes a connection between two viewers.

use std::sync::Arc;

use tollbridge_proto::transport::Ticket;
use tollbridge_proto::{Duration, Instant, Locator, Peer, StandardSuite};
use tollbridge_webrtc::stun::{self, Password};
use tollbridge_webrtc::{IceAgent, IceCredentials};

use super::shard::Command;
use super::{MAX_VIEWER_CONNECTION_COUNT, NativeTransport};
use crate::transport::webrtc::connection::Connection;

const SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
const SIGNAL_COUNT: u32 = 6;

/// A ticket that has not been answered.
pub(super) struct Dial {
    local: IceCredentials,
    first_datagram: Vec<u8>,
    signal_at: Instant,
    signal_count: u32,
}

impl Dial {
    pub fn poll_timeout(&self) -> Instant {
        self.signal_at
    }
}

impl NativeTransport {
    pub(super) fn start_dial(&mut self, now: Instant, locator: Locator, datagram: &[u8]) {
        if self.dials.len() < MAX_VIEWER_CONNECTION_COUNT {
            self.dials.entry(locator).or_insert_with(|| Dial {
                local: IceCredentials::generate(),
                first_datagram: datagram.to_vec(),
                signal_at: now,
                signal_count: 0,
            });
        }
    }

    pub(super) fn repeat_dials(&mut self, now: Instant, peer: &mut Peer<StandardSuite>) {
        let mut dials = std::mem::take(&mut self.dials);
        dials.retain(|_, dial| now < dial.signal_at || dial.signal_count < SIGNAL_COUNT);
        for (&locator, dial) in dials.iter_mut().filter(|(_, dial)| dial.signal_at <= now) {
            (dial.signal_at, dial.signal_count) = (now + SIGNAL_INTERVAL, dial.signal_count + 1);
            self.send_ticket(now, peer, locator, &dial.local, None);
        }
        self.dials = dials;
    }

    pub(super) fn handle_ticket(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
        ticket: Ticket,
    ) {
        let dialled_ufrag = self.dials.get(&locator).map(|dial| &dial.local.ufrag);
        let is_answer = ticket.answered_ufrag.is_some();
        if is_answer && ticket.answered_ufrag.as_ref() != dialled_ufrag {
            return;
        }
        let is_new = self
            .directory
            .lock()
            .get_entry(locator)
            .is_none_or(|own| own.remote_ufrag != ticket.ufrag);
        if is_new {
            if !self.admit_connection(now, peer, locator) {
                return;
            }
            let (local, first_datagram) =
                self.dials.remove(&locator).map(|dial| (dial.local, dial.first_datagram)).unzip();
            let local = local.unwrap_or_else(IceCredentials::generate);
            let ice = IceAgent::new(Arc::new(Password::new(&local.password)));
            let id = self.directory.lock().insert_connection(locator, local, ticket.ufrag.clone());
            let mut connection = Connection::new(now, id, ice, self.build_settings());
            first_datagram.into_iter().for_each(|datagram| connection.hold_datagram(datagram));
            self.shards.send_command(now, locator, Command::Open(Box::new(connection)));
        }
        let Some(local) = self.directory.lock().get_entry(locator).map(|own| own.local.clone())
        else {
            return;
        };
        // A check opens the local NAT, and shows the browser the address that a symmetric NAT has chosen.
        let (ufrags, password) = ((&*ticket.ufrag, &*local.ufrag), Password::new(&ticket.password));
        for &address in ticket.candidates.iter().filter(|&&own| peer.is_address_allowed(own)) {
            let check =
                stun::encode_check(stun::generate_transaction_id(), ufrags, &password, false);
            self.shards.send_command(now, locator, Command::SendCheck(address, check));
        }
        if !is_answer {
            self.send_ticket(now, peer, locator, &local, Some(ticket.ufrag));
        }
    }

    fn send_ticket(
        &self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
        local: &IceCredentials,
        answered_ufrag: Option<String>,
    ) {
        let ticket = Ticket {
            ufrag: local.ufrag.clone(),
            password: local.password.clone(),
            fingerprint: self.get_local_end().fingerprint,
            is_ice_lite: true,
            candidates: Vec::new(),
            answered_ufrag,
        };
        if let Err(error) = peer.send_signal(now, locator, &ticket.encode()) {
            tracing::debug!(%error, "cannot send a ticket");
        }
    }
}
