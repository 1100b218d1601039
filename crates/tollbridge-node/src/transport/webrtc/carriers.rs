//! The data channel and the RTP stream of a connection whose DTLS handshake is complete.

use std::borrow::Cow;
use std::net::SocketAddr;

use tollbridge_proto::transport::{
    Carrier, CarrierProperties, CarrierSelector, ConnectionProperties, Fingerprints,
};
use tollbridge_proto::{Instant, MAX_DATAGRAM_BYTES};
use tollbridge_webrtc::{
    Behaviour, Channel, ChannelError, ChannelEvent, SessionKeys, SrtpReceiver, SrtpSender,
};

use super::control_limiter::PacketClass;
use super::outlet::{BatchSender, Outlet};
use super::settings::Settings;
use crate::transport::demultiplexer::is_dtls;

pub(super) struct Carriers {
    selector: CarrierSelector,
    channel: Box<Channel>,
    /// Whether the channel has a congestion window, and so sends from its own queue.
    has_window: bool,
    rtp_sender: Option<SrtpSender>,
    rtp_receiver: Option<SrtpReceiver>,
    /// Copies of the channel's state, so that a datagram over RTP does not touch its memory.
    is_open: bool,
    timeout_at: Instant,
    buffered_bytes: usize,
    rtp_overhead_bytes: usize,
    remote_fingerprint: [u8; 32],
}

impl Carriers {
    pub fn new(channel: Box<Channel>, keys: SessionKeys, settings: &Settings) -> Self {
        let ((sender, receiver), support) = (keys.srtp.unzip(), settings.local_end.rtp);
        Self {
            selector: CarrierSelector::default(),
            has_window: settings.local_end.behaviour == Behaviour::Browser,
            rtp_overhead_bytes: sender.as_ref().map_or(0, SrtpSender::get_overhead_bytes),
            rtp_sender: sender.filter(|_| support.sends),
            rtp_receiver: receiver.filter(|_| support.receives),
            is_open: channel.is_open(),
            timeout_at: channel.poll_timeout(),
            channel,
            buffered_bytes: 0,
            remote_fingerprint: keys.remote_fingerprint,
        }
    }

    /// Returns whether datagrams can be sent.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn poll_timeout(&self) -> Instant {
        self.timeout_at
    }

    /// Returns the bytes that wait for the channel's congestion window.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Returns the carriers of the outbound and the inbound direction.
    pub fn get_selection(&self) -> [Carrier; 2] {
        [self.selector.get_send_carrier(), self.selector.get_receive_carrier()]
    }

    pub fn get_properties(&self, settings: &Settings) -> ConnectionProperties {
        let describe_carrier = |carrier, sender| {
            let (overhead_bytes, defaults) = match (carrier, sender) {
                (Carrier::Rtp, _) => (self.rtp_overhead_bytes, CarrierProperties::RTP_HMAC),
                (_, Behaviour::Native) => {
                    (self.channel.get_overhead_bytes(), CarrierProperties::NATIVE_CHANNEL)
                }
                (_, Behaviour::Browser) => {
                    (self.channel.get_overhead_bytes(), CarrierProperties::BROWSER_CHANNEL)
                }
            };
            CarrierProperties { overhead_bytes, ..defaults }
        };
        let ([outbound, inbound], local_end) = (self.get_selection(), &settings.local_end);
        let (local, remote) = (local_end.fingerprint, self.remote_fingerprint);
        ConnectionProperties {
            outbound: describe_carrier(outbound, local_end.behaviour),
            inbound: describe_carrier(inbound, settings.remote_behaviour),
            fingerprints: Some(Fingerprints { local, remote }),
        }
    }

    /// Sends the first probe of RTP, which travels while the channel opens.
    pub fn start_rtp(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
        remote: SocketAddr,
        outlet: &mut Outlet,
    ) {
        if self.rtp_sender.is_some() {
            self.selector.enable_rtp();
            self.send_probe(send, now, remote, outlet);
        }
    }

    /// The channel must be open.
    pub fn send_datagram(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
        remote: SocketAddr,
        datagram: &[u8],
        outlet: &mut Outlet,
    ) {
        let plan = self.selector.plan_datagram(now, datagram.len());
        if plan.sends_probe {
            self.send_probe(send, now, remote, outlet);
        }
        let payload = match plan.prefix {
            [] => Cow::Borrowed(datagram),
            prefix => Cow::Owned([prefix, datagram].concat()),
        };
        match self.rtp_sender.as_mut().filter(|_| plan.carrier == Carrier::Rtp) {
            Some(rtp) => outlet.send_payload(send, remote, |own| rtp.seal_payload(&payload, own)),
            None if self.has_window => {
                self.run_channel(remote, outlet, &mut |_| {}, |own, mut emit| {
                    own.queue_datagram(now, payload.into_owned(), &mut emit)
                });
            }
            None => {
                outlet.send_payload(send, remote, |own| self.channel.seal_datagram(&payload, own));
            }
        }
    }

    /// Opens a DTLS or SRTP `packet`, and passes its datagrams to `deliver`.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        remote: SocketAddr,
        packet: &mut [u8],
        outlet: &mut Outlet,
        deliver: &mut dyn FnMut(&mut [u8]),
    ) -> Result<(), ChannelError> {
        if is_dtls(packet) {
            self.run_channel(remote, outlet, deliver, |channel, mut emit| {
                channel.handle_packet(now, packet, &mut emit)
            })?;
        } else if let Some(payload) =
            self.rtp_receiver.as_mut().and_then(|own| own.open_packet(packet))
        {
            handle_payload(&mut self.selector, Carrier::Rtp, payload, deliver);
        }
        Ok(())
    }

    pub fn handle_timeout(
        &mut self,
        now: Instant,
        remote: SocketAddr,
        outlet: &mut Outlet,
    ) -> Result<(), ChannelError> {
        if now >= self.timeout_at {
            self.run_channel(remote, outlet, &mut |_| {}, |own, mut emit| {
                own.handle_timeout(now, &mut emit)
            })?;
        }
        Ok(())
    }

    /// Tells the remote end, which otherwise times out.
    pub fn close(&mut self, now: Instant, remote: SocketAddr, outlet: &mut Outlet) {
        let _ = self
            .run_channel(remote, outlet, &mut |_| {}, |own, mut emit| own.close(now, &mut emit));
    }

    fn send_probe(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
        remote: SocketAddr,
        outlet: &mut Outlet,
    ) {
        let packet_bytes = CarrierSelector::PROBE.len() + self.rtp_overhead_bytes;
        if let Some(rtp) = &mut self.rtp_sender
            && outlet.admit_probe(now, remote, packet_bytes)
        {
            outlet.send_payload(send, remote, |own| rtp.seal_payload(&CarrierSelector::PROBE, own));
        }
    }

    /// Passes the datagrams that `call` receives to `deliver`.
    fn run_channel<T>(
        &mut self,
        remote: SocketAddr,
        outlet: &mut Outlet,
        deliver: &mut dyn FnMut(&mut [u8]),
        call: impl FnOnce(&mut Channel, &mut dyn FnMut(ChannelEvent<'_>)) -> T,
    ) -> T {
        let class = if self.is_open { PacketClass::Maintenance } else { PacketClass::Setup };
        let channel = &mut *self.channel;
        let result = call(channel, &mut |event| match event {
            ChannelEvent::Packet(packet) => outlet.queue_packet(remote, packet.to_vec(), class),
            ChannelEvent::DataPacket(packet) => {
                outlet.queue_packet(remote, packet.to_vec(), PacketClass::Datagram)
            }
            ChannelEvent::Datagram(payload) => {
                handle_payload(&mut self.selector, Carrier::Channel, &mut payload.to_vec(), deliver)
            }
        });
        (self.is_open, self.timeout_at) = (channel.is_open(), channel.poll_timeout());
        self.buffered_bytes = channel.get_buffered_bytes();
        result
    }
}

fn handle_payload(
    selector: &mut CarrierSelector,
    carrier: Carrier,
    payload: &mut [u8],
    deliver: &mut dyn FnMut(&mut [u8]),
) {
    if payload.len() <= MAX_DATAGRAM_BYTES
        && let Some(offset) = selector.handle_payload(carrier, payload)
    {
        deliver(&mut payload[offset..]);
    }
}
