//! The data channel and the RTP stream of a connection whose DTLS handshake is complete.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use tollbridge_proto::transport::{
    Carrier, CarrierProperties, CarrierSelector, ConnectionProperties, Fingerprints,
};
use tollbridge_proto::{Instant, MAX_DATAGRAM_BYTES};
use tollbridge_webrtc::{
    Behaviour, Channel, ChannelError, ChannelEvent, SessionKeys, SrtpReceiver, SrtpSender,
};

use super::control_limiter::PacketClass;
use super::outlet::Outlet;
use super::settings::Settings;
use crate::DatagramSocket;
use crate::socket::Sealer;
use crate::transport::demultiplexer::is_dtls;

/// The event loop opens packets, so that each keeps its arrival time and its order among all others.
/// A send thread may seal them, and shares only the channel with the loop.
pub(super) struct Carriers {
    selector: CarrierSelector,
    channel: Arc<Mutex<Channel>>,
    /// `None` for a channel with a congestion window, which sends from its own queue.
    channel_sealer: Option<Arc<dyn Sealer>>,
    rtp_sealer: Option<Arc<dyn Sealer>>,
    rtp_receiver: Option<SrtpReceiver>,
    /// The channel's state as of the loop's last call. Sealing does not change it.
    is_open: bool,
    timeout_at: Instant,
    buffered_bytes: usize,
    channel_overhead_bytes: usize,
    rtp_overhead_bytes: usize,
    remote_fingerprint: [u8; 32],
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
    pub fn new(channel: Channel, keys: SessionKeys, settings: &Settings) -> Self {
        let ((sender, receiver), support) = (keys.srtp.unzip(), settings.local_end.rtp);
        let (is_open, timeout_at) = (channel.is_open(), channel.poll_timeout());
        let channel_overhead_bytes = channel.get_overhead_bytes();
        let channel = Arc::new(Mutex::new(channel));
        Self {
            selector: CarrierSelector::default(),
            channel_sealer: (settings.local_end.behaviour == Behaviour::Native)
                .then(|| Arc::clone(&channel) as _),
            channel,
            rtp_overhead_bytes: sender.as_ref().map_or(0, SrtpSender::get_overhead_bytes),
            rtp_sealer: sender.filter(|_| support.sends).map(|own| Arc::new(Mutex::new(own)) as _),
            rtp_receiver: receiver.filter(|_| support.receives),
            is_open,
            timeout_at,
            channel_overhead_bytes,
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
                    (self.channel_overhead_bytes, CarrierProperties::NATIVE_CHANNEL)
                }
                (_, Behaviour::Browser) => {
                    (self.channel_overhead_bytes, CarrierProperties::BROWSER_CHANNEL)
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
        let sealer =
            if plan.carrier == Carrier::Rtp { &self.rtp_sealer } else { &self.channel_sealer };
        let parts = [plan.prefix, datagram];
        match sealer {
            Some(sealer) => outlet.send_payload(socket, now, (remote, sealer), &parts),
            None => {
                self.run_channel(remote, outlet, |own, mut emit| {
                    own.queue_datagram(now, parts.concat(), &mut emit)
                });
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
            let (result, payloads) = self.run_channel(remote, outlet, |channel, mut emit| {
                channel.handle_packet(now, packet, &mut emit)
            });
            result?;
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
            self.run_channel(remote, outlet, |own, mut emit| own.handle_timeout(now, &mut emit))
                .0?;
        }
        Ok(())
    }

    /// Tells the remote end, which otherwise times out.
    pub fn close(&mut self, now: Instant, remote: SocketAddr, outlet: &mut Outlet) {
        let _ = self.run_channel(remote, outlet, |own, mut emit| own.close(now, &mut emit));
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

    /// Also returns the payloads that `call` has received. Handling them does not hold up a send thread.
    fn run_channel<T>(
        &mut self,
        remote: SocketAddr,
        outlet: &mut Outlet,
        call: impl FnOnce(&mut Channel, &mut dyn FnMut(ChannelEvent<'_>)) -> T,
    ) -> (T, Vec<Vec<u8>>) {
        let class = if self.is_open { PacketClass::Maintenance } else { PacketClass::Setup };
        let (mut channel, mut payloads) = (lock_state(&self.channel), Vec::new());
        let result = call(&mut channel, &mut |event| match event {
            ChannelEvent::Packet(packet) => outlet.queue_packet(remote, packet.to_vec(), class),
            ChannelEvent::DataPacket(packet) => {
                outlet.queue_packet(remote, packet.to_vec(), PacketClass::Datagram)
            }
            ChannelEvent::Datagram(payload) => payloads.push(payload.to_vec()),
        });
        (self.is_open, self.timeout_at) = (channel.is_open(), channel.poll_timeout());
        self.buffered_bytes = channel.get_buffered_bytes();
        (result, payloads)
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
