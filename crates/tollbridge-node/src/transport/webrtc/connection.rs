//! One WebRTC connection: its address, its phase and its lifetime.

use std::net::SocketAddr;

use tollbridge_proto::transport::{Carrier, ConnectionProperties};
use tollbridge_proto::{Duration, Instant, Locator};
use tollbridge_webrtc::stun::Message;
use tollbridge_webrtc::{ChannelError, IceAgent};

use super::carriers::Carriers;
use super::control_limiter::PacketClass;
use super::directory::ConnectionId;
use super::handshake::{Completion, Handshake, Job, JobQueue};
use super::outlet::{BatchSender, Outlet};
use super::settings::Settings;

/// A connection closes when its first datagram takes this long.
pub(super) const SETUP_TIMEOUT: Duration = Duration::from_secs(5);
/// The datagrams that wait for the channel to open.
const MAX_HELD_COUNT: usize = 4;

pub(super) struct Connection {
    pub id: ConnectionId,
    pub ice: IceAgent,
    settings: Settings,
    phase: Phase,
    held_datagrams: Vec<Vec<u8>>,
    expires_at: Instant,
    /// The carriers that the peer has last been told.
    reported_selection: Option<[Carrier; 2]>,
}

#[expect(clippy::large_enum_variant, reason = "a box would add a cache miss to each datagram")]
enum Phase {
    Handshake(Handshake),
    Established(Carriers),
}

impl Connection {
    pub fn new(now: Instant, id: ConnectionId, ice: IceAgent, settings: Settings) -> Self {
        Self {
            id,
            ice,
            phase: Phase::Handshake(Handshake::new(settings.build_profile())),
            settings,
            held_datagrams: Vec::new(),
            expires_at: now + SETUP_TIMEOUT,
            reported_selection: None,
        }
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.expires_at
    }

    /// Returns when [`Self::update_state`] is due, which may be at once after any other call.
    pub fn poll_timeout(&self) -> Instant {
        let phase_timeout = match &self.phase {
            _ if self.ice.get_remote_address().is_none() => Instant::NEVER,
            Phase::Handshake(handshake) => handshake.poll_timeout(),
            Phase::Established(own) if self.reported_selection != Some(own.get_selection()) => {
                Instant::ZERO
            }
            Phase::Established(own) if own.is_open() && !self.held_datagrams.is_empty() => {
                Instant::ZERO
            }
            Phase::Established(carriers) => carriers.poll_timeout(),
        };
        phase_timeout.min(self.ice.poll_timeout()).min(self.expires_at)
    }

    /// Returns whether `message` has this connection's credentials.
    pub fn handle_stun(
        &mut self,
        now: Instant,
        source: SocketAddr,
        message: &Message<'_>,
        outlet: &mut Outlet,
    ) -> bool {
        if !message.is_request {
            return self.ice.handle_response(now, source, message);
        }
        let class = self.get_packet_class();
        let response = self.ice.handle_check(source, message);
        response.map(|response| outlet.queue_packet(source, response, class)).is_some()
    }

    /// Handles a DTLS or SRTP `packet` from a `source` that has passed a check.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packet: &mut [u8],
        outlet: &mut Outlet,
        deliver: &mut dyn FnMut(&mut [u8]),
    ) {
        let carriers = match &mut self.phase {
            Phase::Handshake(handshake) => {
                self.ice.set_remote_address(source);
                return handshake.queue_packet(packet);
            }
            Phase::Established(carriers) => carriers,
        };
        let result = carriers.handle_packet(now, source, packet, outlet, &mut |datagram| {
            self.ice.set_remote_address(source);
            self.expires_at = now + self.settings.local_end.idle_timeout;
            deliver(datagram);
        });
        self.check_result(result);
    }

    /// Sends, holds or drops `datagram`.
    pub fn send_datagram(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
        datagram: &[u8],
        outlet: &mut Outlet,
    ) {
        match (&mut self.phase, self.ice.get_remote_address()) {
            (Phase::Established(carriers), Some(remote)) if carriers.is_open() => {
                carriers.send_datagram(send, now, remote, datagram, outlet);
            }
            _ => self.hold_datagram(datagram.to_vec()),
        }
    }

    pub fn hold_datagram(&mut self, datagram: Vec<u8>) {
        if self.held_datagrams.len() < MAX_HELD_COUNT {
            self.held_datagrams.push(datagram);
        }
    }

    /// Runs the timers, and returns the handshake's next job.
    pub fn update_state(
        &mut self,
        now: Instant,
        locator: Locator,
        outlet: &mut Outlet,
        jobs: &mut JobQueue,
    ) -> Option<Job> {
        let class = self.get_packet_class();
        self.ice.handle_timeout(now, |address, check| outlet.queue_packet(address, check, class));
        let remote = self.ice.get_remote_address()?;
        let result = match &mut self.phase {
            Phase::Handshake(handshake) => return handshake.poll_job(now, locator, jobs),
            Phase::Established(carriers) => carriers.handle_timeout(now, remote, outlet),
        };
        self.check_result(result);
        None
    }

    /// Returns the datagrams that have waited for the channel, once it is open.
    pub fn take_held_datagrams(&mut self) -> Vec<Vec<u8>> {
        if self.is_open() { std::mem::take(&mut self.held_datagrams) } else { Vec::new() }
    }

    /// Returns the properties, if they have changed since the last call.
    pub fn poll_properties(&mut self) -> Option<ConnectionProperties> {
        let Phase::Established(carriers) = &self.phase else { return None };
        let selection = carriers.get_selection();
        (self.reported_selection.replace(selection) != Some(selection))
            .then(|| carriers.get_properties(&self.settings))
    }

    /// Sends the output of `job`, and returns whether it has completed the handshake.
    pub fn finish_job(&mut self, now: Instant, mut job: Job, outlet: &mut Outlet) -> bool {
        let (Phase::Handshake(handshake), Some(remote)) =
            (&mut self.phase, self.ice.get_remote_address())
        else {
            return false;
        };
        if !handshake.is_waiting_for(&job) {
            return false;
        }
        for packet in job.output_packets.drain(..) {
            outlet.queue_packet(remote, packet, PacketClass::Setup);
        }
        let result = handshake.finish_job(job);
        let Some(Completion { channel, keys, later_packets }) = self.check_result(result).flatten()
        else {
            return false;
        };
        self.phase = Phase::Established(Carriers::new(channel, *keys, &self.settings));
        // These are SCTP's handshake and a probe. No datagram is sent before that is answered.
        for mut packet in later_packets {
            self.handle_packet(now, remote, &mut packet, outlet, &mut |_| {});
        }
        true
    }

    /// See [`Carriers::start_rtp`].
    pub fn start_rtp(&mut self, send: BatchSender<'_>, now: Instant, outlet: &mut Outlet) {
        if let (Phase::Established(carriers), Some(remote)) =
            (&mut self.phase, self.ice.get_remote_address())
        {
            carriers.start_rtp(send, now, remote, outlet);
        }
    }

    /// See [`Carriers::close`].
    pub fn close(mut self, now: Instant, outlet: &mut Outlet) {
        if let (Phase::Established(carriers), Some(remote)) =
            (&mut self.phase, self.ice.get_remote_address())
        {
            carriers.close(now, remote, outlet);
        }
    }

    /// See [`Carriers::get_buffered_bytes`].
    pub fn get_buffered_bytes(&self) -> usize {
        match &self.phase {
            Phase::Handshake(_) => 0,
            Phase::Established(carriers) => carriers.get_buffered_bytes(),
        }
    }

    /// Makes [`Self::poll_properties`] report again.
    pub fn reset_report(&mut self) {
        self.reported_selection = None;
    }

    /// Returns whether datagrams can be sent.
    pub fn is_open(&self) -> bool {
        matches!(&self.phase, Phase::Established(carriers) if carriers.is_open())
    }

    fn get_packet_class(&self) -> PacketClass {
        if self.is_open() { PacketClass::Maintenance } else { PacketClass::Setup }
    }

    /// An error ends the connection.
    fn check_result<T>(&mut self, result: Result<T, ChannelError>) -> Option<T> {
        if let Err(error) = &result {
            tracing::debug!(%error, "a WebRTC connection has ended");
            self.expires_at = Instant::ZERO;
        }
        result.ok()
    }
}
