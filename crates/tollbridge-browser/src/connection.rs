//! The state of one WebRTC connection.

use std::collections::VecDeque;

use tollbridge_proto::transport::{
    CONNECTION_IDLE_TIMEOUT, Carrier, CarrierProperties, CarrierSelector, ConnectionProperties,
    Fingerprints, Ticket,
};
use tollbridge_proto::{Duration, Instant};

use crate::host::{ConnectionId, Host};
use crate::rtp::AudioDirection;
use crate::sdp::{format_answer, format_candidates};

/// A connection closes if it does not open for this long.
const SETUP_TIMEOUT: Duration = Duration::from_secs(5);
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
    pub audio: Option<AudioDirection>,
    pub carriers: CarrierSelector,
    /// What the peer has last been told, or `None` while it may describe an earlier connection.
    pub reported_properties: Option<Option<ConnectionProperties>>,
    /// Whether the data channel has opened.
    is_open: bool,
    /// The datagrams sent since `active_at`.
    unanswered_count: u32,
    held_datagrams: VecDeque<Vec<u8>>,
    local: Option<Ticket>,
    remote: Option<Ticket>,
    /// When the local ticket is next due at the remote viewer.
    signal_at: Instant,
    /// When ICE gets the remote candidates. A test of the NAT's filter withholds them.
    candidates_at: Option<Instant>,
}

impl Connection {
    pub fn new(id: ConnectionId, now: Instant, audio: Option<AudioDirection>) -> Self {
        Self {
            id,
            active_at: now,
            buffered_bytes: 0,
            has_sent: false,
            is_to_origin: false,
            audio,
            carriers: CarrierSelector::default(),
            reported_properties: None,
            is_open: false,
            unanswered_count: 0,
            held_datagrams: VecDeque::new(),
            local: None,
            remote: None,
            signal_at: Instant::NEVER,
            candidates_at: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Returns whether it has failed to open, or has been silent for longer than any session is.
    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.active_at >= if self.is_open { CONNECTION_IDLE_TIMEOUT } else { SETUP_TIMEOUT }
    }

    /// Returns whether the origin has stopped answering, as after its restart or an address change.
    pub fn is_unanswered(&self, now: Instant) -> bool {
        self.is_to_origin
            && self.unanswered_count >= MAX_UNANSWERED_COUNT
            && now - self.active_at >= MAX_SILENCE
    }

    pub fn is_withholding_candidates(&self) -> bool {
        self.candidates_at.is_some()
    }

    /// Returns the properties of an open WebRTC connection.
    pub fn get_properties(&self) -> Option<ConnectionProperties> {
        let (local, remote) =
            self.local.as_ref().zip(self.remote.as_ref()).filter(|_| self.is_open)?;
        let describe_carrier = |carrier, sender: &Ticket| match carrier {
            Carrier::Rtp => CarrierProperties::RTP_HMAC,
            Carrier::Channel if sender.is_ice_lite => CarrierProperties::NATIVE_CHANNEL,
            Carrier::Channel => CarrierProperties::BROWSER_CHANNEL,
        };
        Some(ConnectionProperties {
            outbound: describe_carrier(self.carriers.get_send_carrier(), local),
            inbound: describe_carrier(self.carriers.get_receive_carrier(), remote),
            // The browser accepts only the certificate that the answer names.
            fingerprints: Some(Fingerprints {
                local: local.fingerprint,
                remote: remote.fingerprint,
            }),
        })
    }

    pub fn get_local_ufrag(&self) -> Option<&String> {
        self.local.as_ref().map(|ticket| &ticket.ufrag)
    }

    pub fn get_remote_ufrag(&self) -> Option<&String> {
        self.remote.as_ref().map(|ticket| &ticket.ufrag)
    }

    /// Sets the local ticket, which gains candidates as STUN answers arrive.
    pub fn set_local_ticket(&mut self, host: &impl Host, now: Instant, ticket: Ticket) {
        if self.local.replace(ticket).is_none() {
            self.set_answer(host, now);
        }
    }

    /// Sets the remote ticket, whose candidates ICE gets after `delay`. Call it once.
    pub fn set_remote_ticket(
        &mut self,
        host: &impl Host,
        now: Instant,
        ticket: Ticket,
        delay: Duration,
    ) {
        (self.remote, self.signal_at) = (Some(ticket), Instant::NEVER);
        self.candidates_at = Some(now + delay);
        self.set_answer(host, now);
    }

    pub fn add_due_candidates(&mut self, host: &impl Host, now: Instant) {
        if let (Some(_), Some(remote)) = (&self.local, &self.remote)
            && self.candidates_at.take_if(|due_at| now >= *due_at).is_some()
        {
            host.add_candidates(self.id, format_candidates(remote));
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
        if !self.is_open && self.audio == Some(AudioDirection::SendReceive) {
            self.carriers.enable_rtp();
            host.send_payload(self.id, Carrier::Rtp, &CarrierSelector::PROBE);
        }
        (self.is_open, self.active_at, self.unanswered_count) = (true, now, 0);
        for datagram in std::mem::take(&mut self.held_datagrams) {
            self.send_datagram(host, now, &datagram);
        }
    }

    /// Returns the offset of the datagram in `payload`. RTP can arrive before the channel opens, but
    /// only with a probe.
    pub fn handle_payload(&mut self, carrier: Carrier, payload: &[u8]) -> Option<usize> {
        let offset = self.carriers.handle_payload(carrier, payload);
        offset.filter(|_| self.is_open || carrier == Carrier::Channel)
    }

    pub fn send_datagram(&mut self, host: &impl Host, now: Instant, datagram: &[u8]) {
        if self.is_open {
            let plan = self.carriers.plan_datagram(now, datagram.len());
            self.has_sent = true;
            self.unanswered_count += 1;
            if plan.sends_probe {
                host.send_payload(self.id, Carrier::Rtp, &CarrierSelector::PROBE);
            }
            return match plan.prefix {
                [] => host.send_payload(self.id, plan.carrier, datagram),
                prefix => host.send_payload(self.id, plan.carrier, &[prefix, datagram].concat()),
            };
        }
        if self.held_datagrams.len() == MAX_HELD_DATAGRAM_COUNT {
            self.held_datagrams.pop_front();
        }
        self.held_datagrams.push_back(datagram.to_vec());
    }

    fn set_answer(&mut self, host: &impl Host, now: Instant) {
        if let (Some(local), Some(remote)) = (&self.local, &self.remote) {
            host.set_answer(self.id, &format_answer(local, remote, self.audio));
        }
        self.add_due_candidates(host, now);
    }
}
