//! DTLS, and the data channel inside it (RFC 8261, RFC 8831).

#[cfg(test)]
mod tests;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};
use std::time::Instant as SystemInstant;

use dimpl::{Config, Dtls, DtlsCertificate, Output, ProtocolVersion};
use sha2::{Digest, Sha256};
use tollbridge_proto::{Duration, Instant};

use crate::sctp::{self, Association, Behaviour, State};
use crate::srtp::create_contexts;
use crate::{Certificate, MAX_PACKET_BYTES, SrtpReceiver, SrtpSender};

/// The largest packet. With IPv6 and UDP it fits a path MTU of 1,280.
const MTU_BYTES: usize = 1_200;
/// The packets that `dimpl` holds for reassembly.
const MAX_QUEUED_PACKET_COUNT: usize = 12;
/// `dimpl` panics if the remote end's certificate exceeds the buffer for its output.
const MAX_CERTIFICATE_BYTES: usize = MAX_QUEUED_PACKET_COUNT * MAX_PACKET_BYTES;
/// A sender without a window learns nothing from a SACK without gaps, and opening one costs twice as
/// much as sealing a datagram. After one, packets of its size are dropped for this long. None has room
/// for a datagram. A HEARTBEAT may have that size, and is repeated.
const PLAIN_SACK_INTERVAL: Duration = Duration::from_secs(1);
/// `dimpl` names a distant deadline when it has none.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(3_600);

/// By [`DtlsRole`]. A server repeats its flight mostly when the client repeats its own, since the
/// source of a handshake may be forged. ICE takes the place of DTLS's cookie.
static CONFIGS: LazyLock<[Arc<Config>; 2]> = LazyLock::new(|| {
    [250, 1_000].map(|millis| {
        let builder = Config::builder().use_server_cookie(false).mtu(MTU_BYTES);
        let builder = builder.max_queue_rx(MAX_QUEUED_PACKET_COUNT);
        let builder = builder.flight_start_rto(std::time::Duration::from_millis(millis));
        Arc::new(builder.build().expect("the configuration is valid"))
    })
});

/// Which end starts the handshakes of DTLS and SCTP.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DtlsRole {
    /// It starts them.
    Client,
    /// It answers them.
    Server,
}

/// The settings of one end.
#[derive(Debug, Clone)]
pub struct ChannelProfile {
    /// Its role.
    pub role: DtlsRole,
    /// Its certificate.
    pub certificate: Arc<Certificate>,
    /// Its SCTP.
    pub behaviour: Behaviour,
}

/// What a complete DTLS handshake has established.
pub struct SessionKeys {
    /// The SHA-256 digest of the certificate whose key the remote end has proved.
    pub remote_fingerprint: [u8; 32],
    /// `None` unless both ends have offered SRTP.
    pub srtp: Option<(SrtpSender, SrtpReceiver)>,
}

/// What a [`Channel`] produces.
#[derive(Debug)]
pub enum ChannelEvent<'a> {
    /// A packet of DTLS or SCTP to send.
    Packet(&'a [u8]),
    /// The packet of a queued datagram, to send.
    DataPacket(&'a [u8]),
    /// A received datagram.
    Datagram(&'a [u8]),
}

/// Why a [`Channel`] has ended.
#[derive(Debug, thiserror::Error)]
pub enum ChannelError {
    /// The handshake has timed out, or a record cannot be written.
    #[error("DTLS has failed: {0}")]
    Dtls(#[from] dimpl::Error),
    /// The remote end has closed DTLS or SCTP.
    #[error("the remote end has closed the connection")]
    Closed,
    /// The DTLS library has panicked.
    #[error("DTLS has panicked")]
    Panicked,
    /// A record has this size, which no packet has.
    #[error("a record of {0} bytes exceeds {MAX_PACKET_BYTES}")]
    OversizedRecord(usize),
}

/// One end of a DTLS 1.2 or 1.3 connection with one unordered, unreliable data channel.
///
/// Creating it and the calls before [`take_keys`](Self::take_keys) has a result use public-key
/// operations. Later calls take microseconds.
pub struct Channel {
    dtls: Dtls,
    role: DtlsRole,
    behaviour: Behaviour,
    /// The size of the packet with the last plain SACK, and until when that size is dropped.
    ignored_sacks: (usize, Instant),
    /// One moment on both clocks.
    epoch: (Instant, SystemInstant),
    now: Instant,
    dtls_timeout: Instant,
    is_connected: bool,
    has_panicked: bool,
    keys: Option<Box<SessionKeys>>,
    association: Association,
}

impl Channel {
    /// Creates an end. A client's first flight is due at once.
    pub fn new(now: Instant, profile: &ChannelProfile) -> Self {
        let Certificate { certificate, private_key } = Certificate::clone(&profile.certificate);
        let (config, system_now) =
            (Arc::clone(&CONFIGS[profile.role as usize]), SystemInstant::now());
        let mut dtls =
            Dtls::new_auto(config, DtlsCertificate { certificate, private_key }, system_now);
        dtls.set_active(profile.role == DtlsRole::Client);
        Self {
            dtls,
            role: profile.role,
            behaviour: profile.behaviour,
            ignored_sacks: (0, Instant::ZERO),
            epoch: (now, system_now),
            now,
            dtls_timeout: now,
            is_connected: false,
            has_panicked: false,
            keys: None,
            association: Association::new(profile.behaviour),
        }
    }

    /// Returns the result of the DTLS handshake, once.
    pub fn take_keys(&mut self) -> Option<Box<SessionKeys>> {
        self.keys.take_if(|_| self.is_connected)
    }

    /// Returns the bytes that a packet has beyond its datagram, without up to 3 of padding.
    pub fn get_overhead_bytes(&self) -> usize {
        // Both have a tag of 16 bytes. DTLS 1.2 has a header of 13 and GCM's explicit nonce of 8.
        let is_dtls_12 = self.dtls.protocol_version() == Some(ProtocolVersion::DTLS1_2);
        sctp::OVERHEAD_BYTES + if is_dtls_12 { 37 } else { 22 }
    }

    /// Returns whether datagrams can be sent.
    pub fn is_open(&self) -> bool {
        self.association.get_state() == State::Open && !self.has_panicked
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Instant {
        self.dtls_timeout.min(self.association.poll_timeout())
    }

    /// Handles a DTLS `packet`. A malformed or forged one is ignored.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        packet: &[u8],
        emit: &mut impl FnMut(ChannelEvent<'_>),
    ) -> Result<(), ChannelError> {
        if packet.len() == self.ignored_sacks.0 && now < self.ignored_sacks.1 {
            return Ok(());
        }
        if !self.is_connected || now >= self.dtls_timeout {
            self.handle_timeout(now, emit)?;
        }
        self.contain_panic(|channel| {
            if packet.len() <= MAX_PACKET_BYTES {
                // Anybody can provoke most errors. After a genuine one, the connection times out.
                let _ = channel.dtls.handle_packet(packet);
            }
            channel.drain_output(now, emit)
        })
    }

    /// Runs the timers.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        emit: &mut impl FnMut(ChannelEvent<'_>),
    ) -> Result<(), ChannelError> {
        self.now = self.now.max(now);
        let system_now = self.epoch.1 + std::time::Duration::from(self.now - self.epoch.0);
        self.contain_panic(|channel| {
            channel.dtls.handle_timeout(system_now)?;
            channel.drain_output(now, emit)
        })
    }

    /// Appends the packet of `datagram` to `output`, if the channel is open. It ignores a
    /// congestion window.
    pub fn seal_datagram(&mut self, datagram: &[u8], output: &mut Vec<u8>) {
        if !self.is_open() {
            return;
        }
        let mut packet = Vec::with_capacity(MTU_BYTES);
        self.association.encode_datagram(datagram, &mut packet);
        // Every other call drains the output, so this record is the only one.
        if self.dtls.send_application_data(&packet).is_ok() {
            let start = output.len();
            output.resize(start + MTU_BYTES, 0);
            let length = match self.dtls.poll_output(&mut output[start..]) {
                Output::Packet(packet) => packet.len(),
                _ => 0,
            };
            output.truncate(start + length);
        }
    }

    /// Sends `datagram` when the congestion window of [`Behaviour::Browser`] has room.
    pub fn queue_datagram(
        &mut self,
        now: Instant,
        datagram: Vec<u8>,
        emit: &mut impl FnMut(ChannelEvent<'_>),
    ) {
        self.association.queue_datagram(datagram);
        self.send_queued_datagrams(now, emit);
    }

    /// Returns the bytes of the datagrams that wait for the congestion window.
    pub fn get_buffered_bytes(&self) -> usize {
        self.association.get_buffered_bytes()
    }

    /// Tells the remote end that this one has closed.
    pub fn close(
        &mut self,
        now: Instant,
        emit: &mut impl FnMut(ChannelEvent<'_>),
    ) -> Result<(), ChannelError> {
        self.contain_panic(|channel| {
            channel.dtls.close()?;
            channel.drain_output(now, emit)
        })
    }

    /// Anybody can reach `dimpl`, which asserts on some input. That ends only this connection.
    fn contain_panic(
        &mut self,
        call: impl FnOnce(&mut Self) -> Result<(), ChannelError>,
    ) -> Result<(), ChannelError> {
        if !self.has_panicked {
            match catch_unwind(AssertUnwindSafe(|| call(self))) {
                Ok(result) => return result,
                Err(_) => self.has_panicked = true,
            }
        }
        Err(ChannelError::Panicked)
    }

    fn send_queued_datagrams(&mut self, now: Instant, emit: &mut impl FnMut(ChannelEvent<'_>)) {
        while let Some(datagram) = self.association.poll_queued_datagram(now) {
            let mut packet = Vec::new();
            self.seal_datagram(&datagram, &mut packet);
            if !packet.is_empty() {
                emit(ChannelEvent::DataPacket(&packet));
            }
        }
    }

    fn drain_output(
        &mut self,
        now: Instant,
        emit: &mut impl FnMut(ChannelEvent<'_>),
    ) -> Result<(), ChannelError> {
        let buffer: &mut [u8] = match self.is_connected {
            true => &mut [0; MAX_PACKET_BYTES],
            false => &mut vec![0; MAX_CERTIFICATE_BYTES],
        };
        loop {
            let plaintext = match self.dtls.poll_output(buffer) {
                Output::ApplicationData(plaintext) if self.is_connected => Some(plaintext),
                Output::Timeout(_) if self.association.poll_timeout() <= now => None,
                Output::Timeout(deadline) => {
                    let delay = Duration::from(deadline.saturating_duration_since(self.epoch.1));
                    self.dtls_timeout = (self.epoch.0 + delay).min(now + MAX_TIMER_DELAY);
                    self.send_queued_datagrams(now, emit);
                    return Ok(());
                }
                other => {
                    self.handle_dtls_output(now, other, emit)?;
                    continue;
                }
            };
            if self.behaviour == Behaviour::Native && plaintext.is_some_and(sctp::is_plain_sack) {
                // Its chunk is as long as the header of a DATA chunk.
                self.ignored_sacks = (self.get_overhead_bytes(), now + PLAIN_SACK_INTERVAL);
            }
            let mut result = Ok(());
            let mut handle_output = |output: sctp::Output<'_>| match output {
                sctp::Output::Datagram(datagram) => emit(ChannelEvent::Datagram(datagram)),
                sctp::Output::Packet(own) => {
                    result = self.dtls.send_application_data(own).map(drop)
                }
            };
            match plaintext {
                Some(packet) => self.association.handle_packet(now, packet, &mut handle_output),
                None => self.association.handle_timeout(now, &mut handle_output),
            }
            result?;
            if self.association.get_state() == State::Closed {
                return Err(ChannelError::Closed);
            }
        }
    }

    fn handle_dtls_output(
        &mut self,
        now: Instant,
        output: Output<'_>,
        emit: &mut impl FnMut(ChannelEvent<'_>),
    ) -> Result<(), ChannelError> {
        match output {
            Output::Packet(packet) => emit(ChannelEvent::Packet(packet)),
            Output::PeerCert(certificate) => {
                let remote_fingerprint = Sha256::digest(certificate).into();
                self.keys = Some(Box::new(SessionKeys { remote_fingerprint, srtp: None }));
            }
            Output::KeyingMaterial(material, profile) => {
                if let Some(keys) = &mut self.keys {
                    keys.srtp = Some(create_contexts(profile, &material, self.role));
                }
            }
            Output::Connected => {
                self.is_connected = true;
                if self.role == DtlsRole::Client {
                    self.association.start_handshake(now);
                }
            }
            Output::CloseNotify => return Err(ChannelError::Closed),
            Output::BufferTooSmall { needed } => return Err(ChannelError::OversizedRecord(needed)),
            _ => {}
        }
        Ok(())
    }
}
