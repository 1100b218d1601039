//! The data channel and the RTP stream of a connection whose DTLS handshake is complete.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use tollbridge_proto::transport::{
    Carrier, CarrierProperties, CarrierSelector, ConnectionProperties, Fingerprints,
};
use tollbridge_proto::{Instant, MAX_DATAGRAM_BYTES};
use tollbridge_webrtc::{Channel, ChannelError, ChannelEvent, SrtpReceiver, SrtpSender};

use super::control_limiter::PacketClass;
use super::outlet::Outlet;
use crate::DatagramSocket;
use crate::socket::Sealer;
use crate::transport::demultiplexer::is_dtls;

/// The directions in which a node uses RTP, if the remote end does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RtpSupport {
    /// Whether it sends RTP.
    pub sends: bool,
    /// Whether it receives RTP.
    pub receives: bool,
}

impl RtpSupport {
    /// That of a native node, and of desktop Chromium.
    pub const BOTH: Self = Self { sends: true, receives: true };
}

/// The event loop opens packets, so that each keeps its arrival time and its order among all others.
/// A send thread may seal them, and shares only the channel with the loop.
pub(super) struct Carriers {
    selector: CarrierSelector,
    channel: Arc<Mutex<Channel>>,
    channel_sealer: Arc<dyn Sealer>,
    rtp_sealer: Option<Arc<dyn Sealer>>,
    rtp_receiver: Option<SrtpReceiver>,
    /// The channel's state as of the loop's last call. Sealing does not change it.
    is_open: bool,
    timeout_at: Instant,
    channel_overhead_bytes: usize,
    rtp_overhead_bytes: usize,
    fingerprints: Fingerprints,
}

impl Sealer for Mutex<Channel> {
    fn seal_datagram(&self, datagram: &[u8], output: &mut Vec<u8>) {
        lock_state(self).seal_datagram(datagram, output);
    }
}

impl Sealer for Mutex<SrtpSender> {
    fn seal_datagram(&self, datagram: &[u8], output: &mut Vec<u8>) {
        lock_state(self).seal_payload(datagram, output);
    }
}

impl Carriers {
    pub fn new(
        channel: Channel,
        srtp: Option<(SrtpSender, SrtpReceiver)>,
        support: RtpSupport,
        fingerprints: Fingerprints,
    ) -> Self {
        let (sender, receiver) = srtp.unzip();
        let (is_open, timeout_at) = (channel.is_open(), channel.poll_timeout());
        let channel_overhead_bytes = channel.get_overhead_bytes();
        let channel = Arc::new(Mutex::new(channel));
        Self {
            selector: CarrierSelector::default(),
            channel_sealer: Arc::clone(&channel) as _,
            channel,
            rtp_overhead_bytes: sender.as_ref().map_or(0, SrtpSender::get_overhead_bytes),
            rtp_sealer: sender.filter(|_| support.sends).map(|own| Arc::new(Mutex::new(own)) as _),
            rtp_receiver: receiver.filter(|_| support.receives),
            is_open,
            timeout_at,
            channel_overhead_bytes,
            fingerprints,
        }
    }

    /// Returns whether datagrams can be sent.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn poll_timeout(&self) -> Instant {
        self.timeout_at
    }

    /// Returns the carriers of the outbound and the inbound direction.
    pub fn get_selection(&self) -> [Carrier; 2] {
        [self.selector.get_send_carrier(), self.selector.get_receive_carrier()]
    }

    pub fn get_properties(&self) -> ConnectionProperties {
        let describe_carrier = |carrier, channel| match carrier {
            Carrier::Channel => {
                CarrierProperties { overhead_bytes: self.channel_overhead_bytes, ..channel }
            }
            Carrier::Rtp => CarrierProperties {
                overhead_bytes: self.rtp_overhead_bytes,
                ..CarrierProperties::RTP_HMAC
            },
        };
        let [outbound, inbound] = self.get_selection();
        ConnectionProperties {
            outbound: describe_carrier(outbound, CarrierProperties::NATIVE_CHANNEL),
            inbound: describe_carrier(inbound, CarrierProperties::BROWSER_CHANNEL),
            fingerprints: Some(self.fingerprints),
        }
    }

    /// Sends the first probe of RTP, which travels while the channel opens.
    pub fn start_rtp(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        remote: SocketAddr,
        outlet: &mut Outlet,
    ) {
        if self.rtp_sealer.is_some() {
            self.selector.enable_rtp();
            self.send_probe(socket, now, remote, outlet);
        }
    }

    /// The channel must be open.
    pub fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        remote: SocketAddr,
        datagram: &[u8],
        outlet: &mut Outlet,
    ) {
        let plan = self.selector.plan_datagram(now, datagram.len());
        if plan.sends_probe {
            self.send_probe(socket, now, remote, outlet);
        }
        let sealer = match (plan.carrier, &self.rtp_sealer) {
            (Carrier::Rtp, Some(sealer)) => sealer,
            _ => &self.channel_sealer,
        };
        outlet.send_payload(socket, now, (remote, sealer), &[plan.prefix, datagram]);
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
            let payloads = self.run_channel(remote, outlet, |channel, mut emit| {
                channel.handle_packet(now, packet, &mut emit)
            })?;
            for mut payload in payloads {
                handle_payload(&mut self.selector, Carrier::Channel, &mut payload, deliver);
            }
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
            self.run_channel(remote, outlet, |own, mut emit| own.handle_timeout(now, &mut emit))?;
        }
        Ok(())
    }

    fn send_probe(
        &self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        remote: SocketAddr,
        outlet: &mut Outlet,
    ) {
        let packet_bytes = CarrierSelector::PROBE.len() + self.rtp_overhead_bytes;
        if let Some(sealer) = &self.rtp_sealer
            && outlet.admit_probe(now, remote, packet_bytes)
        {
            outlet.send_payload(socket, now, (remote, sealer), &[&CarrierSelector::PROBE]);
        }
    }

    /// Returns the payloads that `call` has received. Handling them does not hold up a send thread.
    fn run_channel(
        &mut self,
        remote: SocketAddr,
        outlet: &mut Outlet,
        call: impl FnOnce(&mut Channel, &mut dyn FnMut(ChannelEvent<'_>)) -> Result<(), ChannelError>,
    ) -> Result<Vec<Vec<u8>>, ChannelError> {
        let class = if self.is_open { PacketClass::Maintenance } else { PacketClass::Setup };
        let (mut channel, mut payloads) = (lock_state(&self.channel), Vec::new());
        call(&mut channel, &mut |event| match event {
            ChannelEvent::Packet(packet) => outlet.queue_packet(remote, packet.to_vec(), class),
            ChannelEvent::Datagram(payload) => payloads.push(payload.to_vec()),
        })?;
        (self.is_open, self.timeout_at) = (channel.is_open(), channel.poll_timeout());
        Ok(payloads)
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

fn lock_state<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds the lock")
}
