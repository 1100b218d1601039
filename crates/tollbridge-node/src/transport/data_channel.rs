//! One WebRTC connection with one unreliable data channel.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Instant as SystemInstant;

use str0m::channel::{ChannelConfig, ChannelId, Reliability};
use str0m::config::{DtlsCert, DtlsVersion, Fingerprint};
use str0m::net::{Protocol, Receive};
use str0m::{Candidate, Event, IceCreds, Input, Output, Rtc, RtcError};
use tollbridge_proto::session::OVERHEAD_BYTES;
use tollbridge_proto::transport::TransportProperties;
use tollbridge_proto::{Duration, Instant, MAX_DATAGRAM_BYTES};

use super::Certificate;
use super::control_limiter::PacketClass;

/// str0m reserves 88 bytes for DTLS and SCTP. With less, it would split a full datagram.
const MTU_BYTES: usize = MAX_DATAGRAM_BYTES + 88;
/// A connection closes when it has received no datagram for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same before its first datagram. At the highest rate, such connections cannot fill an origin.
const SETUP_TIMEOUT: Duration = Duration::from_secs(5);
/// The datagrams that wait for the channel to open.
const MAX_HELD_COUNT: usize = 4;

/// The output of connections that the transport has not passed on yet.
#[derive(Default)]
pub(super) struct ChannelOutput {
    pub packets: Vec<(SocketAddr, Vec<u8>, PacketClass)>,
    pub datagrams: Vec<Vec<u8>>,
}

pub(super) struct DataChannel {
    rtc: Rtc,
    open_channel: Option<ChannelId>,
    held_datagrams: Vec<Vec<u8>>,
    /// The bytes that wait for SCTP's congestion window. str0m's count includes those in flight.
    unsent_bytes: usize,
    timeout_at: Instant,
    expires_at: Instant,
}

impl DataChannel {
    /// Creates the ICE-lite end, which is the DTLS server.
    pub fn accept(
        now: Instant,
        certificate: Certificate,
        local: IceCreds,
        remote: IceCreds,
    ) -> Result<Self, RtcError> {
        let Certificate { certificate, private_key } = certificate;
        let mut rtc = Rtc::builder()
            .clear_codecs()
            .set_ice_lite(true)
            .set_local_ice_credentials(local)
            .set_dtls_cert(DtlsCert { certificate, private_key })
            .set_dtls_version(DtlsVersion::Auto)
            // The session inside the channel authenticates the remote end.
            .set_fingerprint_verification(false)
            .set_mtu(MTU_BYTES..=usize::MAX)
            .build(SystemInstant::now());
        for is_ipv4 in [true, false] {
            rtc.add_local_candidate(Candidate::host(get_local_address(is_ipv4), Protocol::Udp)?);
        }
        let mut api = rtc.direct_api();
        api.set_remote_ice_credentials(remote);
        api.set_remote_fingerprint(Fingerprint { hash_func: "sha-256".into(), bytes: vec![0; 32] });
        Self::start(now, rtc, false)
    }

    pub fn start(now: Instant, mut rtc: Rtc, is_client: bool) -> Result<Self, RtcError> {
        let mut api = rtc.direct_api();
        api.set_ice_controlling(is_client);
        api.start_dtls(is_client)?;
        api.start_sctp(is_client);
        api.create_data_channel(ChannelConfig {
            negotiated: Some(0),
            ordered: false,
            reliability: Reliability::MaxRetransmits { retransmits: 0 },
            ..ChannelConfig::default()
        });
        Ok(Self {
            rtc,
            open_channel: None,
            held_datagrams: Vec::new(),
            unsent_bytes: 0,
            timeout_at: now,
            expires_at: now + SETUP_TIMEOUT,
        })
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn get_deadline(&self) -> Instant {
        self.timeout_at.min(self.expires_at)
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.expires_at
    }

    /// Returns whether `packet` belongs to this connection. A STUN request must have its password.
    pub fn handle_packet(&mut self, source: SocketAddr, packet: &[u8]) -> bool {
        let destination = get_local_address(source.is_ipv4());
        let Ok(receive) = Receive::new(Protocol::Udp, source, destination, packet) else {
            return false;
        };
        let input = Input::Receive(SystemInstant::now(), receive);
        (super::is_dtls(packet) || self.rtc.accepts(&input)) && self.rtc.handle_input(input).is_ok()
    }

    pub fn queue_datagram(&mut self, datagram: Vec<u8>) {
        if self.held_datagrams.len() < MAX_HELD_COUNT {
            self.held_datagrams.push(datagram);
        }
    }

    /// Runs the due timers and drains the output. Call it after every other change.
    pub fn poll_output(&mut self, now: Instant, output: &mut ChannelOutput) {
        let result = self.drain_output(now, output);
        if result.is_err() || !self.rtc.is_alive() {
            tracing::debug!(?result, "a WebRTC connection has ended");
            self.expires_at = now;
        }
    }

    fn drain_output(&mut self, now: Instant, output: &mut ChannelOutput) -> Result<(), RtcError> {
        let (system_now, mut has_run_timers) = (SystemInstant::now(), false);
        loop {
            match self.rtc.poll_output()? {
                Output::Transmit(transmit) => {
                    let overhead_bytes = TransportProperties::WEBRTC.overhead_bytes;
                    let payload_bytes = transmit.contents.len().saturating_sub(overhead_bytes);
                    let has_datagram = super::is_dtls(&transmit.contents)
                        && self.unsent_bytes > 0
                        && payload_bytes >= OVERHEAD_BYTES;
                    let class = match self.open_channel {
                        Some(_) if has_datagram => PacketClass::Datagram,
                        Some(_) => PacketClass::Maintenance,
                        None => PacketClass::Setup,
                    };
                    self.unsent_bytes = self.unsent_bytes.saturating_sub(payload_bytes);
                    output.packets.push((transmit.destination, transmit.contents.into(), class));
                }
                Output::Event(Event::ChannelOpen(id, _)) => self.open_channel = Some(id),
                Output::Event(Event::ChannelClose(_)) => self.rtc.disconnect(),
                Output::Event(Event::ChannelData(message))
                    if message.data.len() <= MAX_DATAGRAM_BYTES =>
                {
                    self.expires_at = now + IDLE_TIMEOUT;
                    output.datagrams.push(message.data);
                }
                Output::Event(_) => {}
                Output::Timeout(deadline) => {
                    if let Some(mut channel) = self.open_channel.and_then(|id| self.rtc.channel(id))
                    {
                        self.unsent_bytes = self.unsent_bytes.min(channel.buffered_amount());
                        if !self.held_datagrams.is_empty() {
                            let datagram = self.held_datagrams.remove(0);
                            if channel.write(true, &datagram)? {
                                self.unsent_bytes += datagram.len();
                            }
                            continue;
                        }
                    }
                    if deadline > system_now || std::mem::replace(&mut has_run_timers, true) {
                        let delay = deadline.saturating_duration_since(system_now);
                        self.timeout_at = now + Duration::from(delay).min(IDLE_TIMEOUT);
                        return Ok(());
                    }
                    self.rtc.handle_input(Input::Timeout(system_now))?;
                }
            }
        }
    }
}

/// ICE needs a name for the socket, which may be bound to all addresses. It is never sent.
pub(super) fn get_local_address(is_ipv4: bool) -> SocketAddr {
    if is_ipv4 { (Ipv4Addr::LOCALHOST, 9).into() } else { (Ipv6Addr::LOCALHOST, 9).into() }
}
