//! One WebRTC connection: its tickets, its set-up, its keep-alives and its two carriers.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};
use tollbridge_proto::transport::{
    CONNECTION_IDLE_TIMEOUT, Carrier, CarrierProperties, CarrierSelector, ConnectionProperties,
    Fingerprints,
};
use tollbridge_proto::{Duration, Instant, Locator};

use super::association::{Association, Implementation};
use super::frame::{ConnectionId, Frame, LAST_DTLS_STEP, SETUP_BYTES};

const SETUP_TIMEOUT: Duration = Duration::from_secs(5);
const NATIVE_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// DTLS and SCTP repeat a lost flight after this time.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(2500);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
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

impl Outgoing {
    pub fn new(destination: SocketAddrV4, id: ConnectionId, frame: Frame) -> Self {
        Self { destination, id, frame, message: Vec::new() }
    }
}

/// What a connection knows of its remote end.
#[derive(Debug, Clone, Copy)]
pub struct Remote {
    pub id: ConnectionId,
    pub address: SocketAddrV4,
    pub is_browser: bool,
}

pub struct Connection {
    pub locator: Locator,
    /// What the peer was last told of this connection.
    pub reported_properties: Option<ConnectionProperties>,
    is_browser: bool,
    /// Whether this end has an audio section, and so sends and receives RTP.
    pub has_rtp: bool,
    /// Present once a ticket or a check has named it.
    remote: Option<Remote>,
    /// The source of a check, which may arrive before the remote ticket.
    checked_address: Option<SocketAddrV4>,
    /// Whether this end sends the requests of DTLS and SCTP.
    is_client: bool,
    /// The requests of this end that have been answered. A native node counts none.
    step: usize,
    is_open: bool,
    /// Until then, a filter test withholds the remote candidate, so this end sends no check.
    withheld_until: Instant,
    request_at: Instant,
    report_at: Instant,
    signal_at: Instant,
    /// The time of its creation, of its opening or of its last message.
    active_at: Instant,
    held_messages: Vec<(Vec<u8>, usize)>,
    selector: CarrierSelector,
    /// The RTP packets that leave next, each with its message.
    rtp_frames: VecDeque<(Frame, Vec<u8>)>,
    association: Association,
}

impl Connection {
    pub fn new(now: Instant, locator: Locator, is_browser: bool, has_rtp: bool) -> Self {
        let implementation =
            if is_browser { Implementation::Chromium } else { Implementation::Native };
        Self {
            locator,
            reported_properties: None,
            is_browser,
            has_rtp,
            remote: None,
            checked_address: None,
            is_client: false,
            step: 0,
            is_open: false,
            request_at: if is_browser { now } else { Instant::NEVER },
            withheld_until: Instant::ZERO,
            report_at: Instant::NEVER,
            signal_at: now,
            active_at: now,
            held_messages: Vec::new(),
            selector: CarrierSelector::default(),
            rtp_frames: VecDeque::new(),
            association: Association::new(implementation),
        }
    }

    pub fn get_remote_id(&self) -> Option<ConnectionId> {
        self.remote.map(|remote| remote.id)
    }

    pub fn set_remote(&mut self, remote: Remote, is_client: bool) {
        let address = self.checked_address.unwrap_or(remote.address);
        (self.remote, self.is_client) = (Some(Remote { address, ..remote }), is_client);
    }

    /// Sends no check before `time`, unless the remote end's arrives.
    pub fn withhold_candidate(&mut self, time: Instant) {
        (self.withheld_until, self.request_at) = (time, time);
    }

    /// Returns whether a check has arrived while the remote candidate is withheld, which ends that.
    pub fn take_unsolicited_check(&mut self, now: Instant) -> bool {
        let has_check = now < self.withheld_until && self.checked_address.is_some();
        if has_check {
            self.withhold_candidate(now);
        }
        has_check
    }

    /// Returns the properties of the open connection whose local identifier is `id`.
    pub fn get_properties(&self, id: ConnectionId) -> Option<ConnectionProperties> {
        let remote = self.remote.filter(|_| self.is_open)?;
        let get_properties = |carrier, is_browser| match (carrier, is_browser) {
            (Carrier::Rtp, _) => CarrierProperties::RTP_HMAC,
            (Carrier::Channel, true) => CarrierProperties::BROWSER_CHANNEL,
            (Carrier::Channel, false) => CarrierProperties::NATIVE_CHANNEL,
        };
        Some(ConnectionProperties {
            outbound: get_properties(self.selector.get_send_carrier(), self.is_browser),
            inbound: get_properties(self.selector.get_receive_carrier(), remote.is_browser),
            fingerprints: Some(Fingerprints {
                local: build_fingerprint(id, self.is_client),
                remote: build_fingerprint(remote.id, !self.is_client),
            }),
        })
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.active_at
            >= match (self.is_open, self.is_browser) {
                (false, _) => SETUP_TIMEOUT,
                (true, true) => CONNECTION_IDLE_TIMEOUT,
                (true, false) => NATIVE_IDLE_TIMEOUT,
            }
    }

    /// Returns whether the local ticket is due. It is repeated until the remote one arrives.
    pub fn poll_signal(&mut self, now: Instant) -> bool {
        let is_due = self.remote.is_none() && self.signal_at <= now;
        if is_due {
            self.signal_at = now + SIGNAL_INTERVAL;
        }
        is_due
    }

    pub fn get_send_carrier(&self) -> Carrier {
        self.selector.get_send_carrier()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.association.get_buffered_bytes()
    }

    /// Queues `message`. Before the connection opens, only the newest ones are held.
    pub fn push_message(&mut self, now: Instant, mut message: Vec<u8>, message_bytes: usize) {
        if self.is_open {
            let plan = self.selector.plan_datagram(now, message_bytes);
            if plan.sends_probe {
                self.push_probe();
            }
            message.splice(..0, plan.prefix.iter().copied());
            let payload_bytes = plan.prefix.len() + message_bytes;
            return match plan.carrier {
                Carrier::Rtp => self.rtp_frames.push_back((Frame::Rtp { payload_bytes }, message)),
                Carrier::Channel => self.association.push_message(message, payload_bytes),
            };
        }
        if self.held_messages.len() == MAX_HELD_COUNT {
            self.held_messages.remove(0);
        }
        self.held_messages.push((message, message_bytes));
    }

    /// Returns the size of the datagram at the end of `message` if `frame` completes one, and the
    /// packet that answers it.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        source: SocketAddrV4,
        frame: Frame,
        message: &[u8],
    ) -> (Option<usize>, Option<Outgoing>) {
        if let Frame::Request { .. } = frame {
            self.checked_address = Some(source);
        }
        let Some(remote) = &mut self.remote else { return (None, None) };
        match frame {
            Frame::Request { step } => {
                remote.address = source;
                self.complete_step(now, step);
                return (
                    None,
                    self.build_packet(Frame::Response { step, observed_address: source }),
                );
            }
            Frame::Response { step, .. } if self.is_browser && step == self.step => {
                self.step += 1;
                self.request_at = if self.is_in_setup() { now } else { now + KEEP_ALIVE_INTERVAL };
                self.complete_step(now, step);
            }
            // The last response was lost, and the remote end has opened.
            Frame::Data { .. } if !self.is_open => {
                self.step = SETUP_BYTES.len();
                self.open_channel(now);
            }
            _ => {}
        }
        let offset = match frame {
            Frame::Rtp { payload_bytes } if self.has_rtp => {
                // The selector counts the bytes that arrive, which include the elided ones.
                let mut payload = message.to_vec();
                payload.resize(payload_bytes, 0);
                self.selector.handle_payload(Carrier::Rtp, &payload)
            }
            Frame::Rtp { .. } => None,
            _ if self.association.handle_frame(now, frame) => {
                self.selector.handle_payload(Carrier::Channel, message)
            }
            _ => None,
        };
        if offset.is_some() {
            self.active_at = now;
        }
        (offset.map(|offset| message.len() - offset), None)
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
        if self.report_at <= now {
            self.report_at = now + REPORT_INTERVAL;
            return self.build_packet(Frame::Report);
        }
        let (frame, message) =
            self.rtp_frames.pop_front().or_else(|| self.association.poll_frame(now))?;
        Some(Outgoing { message, ..self.build_packet(frame)? })
    }

    /// Returns a packet with `frame`, if the remote end is known.
    pub fn build_packet(&self, frame: Frame) -> Option<Outgoing> {
        self.remote.map(|remote| Outgoing::new(remote.address, remote.id, frame))
    }

    fn is_in_setup(&self) -> bool {
        self.is_client && self.step < SETUP_BYTES.len()
    }

    /// A native node sends its first probe of RTP once it has the keys, and a browser once it is open.
    fn complete_step(&mut self, now: Instant, step: usize) {
        if step == LAST_DTLS_STEP && !self.is_browser {
            self.start_rtp();
        } else if step + 1 == SETUP_BYTES.len() {
            self.open_channel(now);
        }
    }

    fn start_rtp(&mut self) {
        if self.has_rtp {
            self.selector.enable_rtp();
            self.push_probe();
        }
    }

    fn push_probe(&mut self) {
        let frame = Frame::Rtp { payload_bytes: CarrierSelector::PROBE.len() };
        self.rtp_frames.push_back((frame, CarrierSelector::PROBE.into()));
    }

    fn open_channel(&mut self, now: Instant) {
        if self.is_browser && self.has_rtp && !self.is_open {
            self.report_at = now + REPORT_INTERVAL / 2;
            self.start_rtp();
        }
        (self.is_open, self.active_at) = (true, now);
        for (message, message_bytes) in std::mem::take(&mut self.held_messages) {
            self.push_message(now, message, message_bytes);
        }
    }
}

/// Both ends of a connection to an origin have the same `id`, so the role tells them apart.
fn build_fingerprint(id: ConnectionId, is_client: bool) -> [u8; 32] {
    let mut fingerprint = [is_client.into(); 32];
    fingerprint[..size_of::<ConnectionId>()].copy_from_slice(&id.to_le_bytes());
    fingerprint
}
