//! A browser's end of a connection on str0m, whose ICE, SCTP and SRTP are not this project's.

use std::net::{SocketAddr, UdpSocket};
use std::time::Instant as SystemInstant;

use str0m::channel::{ChannelConfig, ChannelId, Reliability};
use str0m::config::{DtlsVersion, Fingerprint};
use str0m::media::MediaKind;
use str0m::net::{Protocol, Receive};
use str0m::rtp::{ExtensionMap, RtpWrite};
use str0m::{Candidate, Event, IceCreds, Input, Output, Rtc};
use tollbridge_proto::MAX_DATAGRAM_BYTES;
use tollbridge_proto::transport::{Carrier, CarrierSelector, Ticket};

use super::Certificate;
use crate::read_clock;
use crate::test_config::STREAM_KEY;

const NODE_SSRC: u32 = 1;
const CLIENT_SSRC: u32 = 0x1234_5678;
/// The sequence number rolls over after a few packets.
const FIRST_INDEX: u64 = 0xfffd;

pub(super) struct TestClient {
    pub selector: CarrierSelector,
    /// Whether its RTP packets, and those to it, are lost.
    pub loses_rtp: bool,
    pub max_packet_bytes: usize,
    rtc: Rtc,
    socket: UdpSocket,
    has_rtp: bool,
    channel: Option<ChannelId>,
    rtp_index: u64,
    held_datagrams: Vec<Vec<u8>>,
    received_datagrams: Vec<Vec<u8>>,
}

impl TestClient {
    pub fn get_locator(&self) -> tollbridge_proto::Locator {
        let transport = tollbridge_proto::transport::TransportId::WEBRTC;
        tollbridge_proto::Locator::new(transport, self.socket.local_addr().unwrap())
    }

    /// Dials the origin at `address`.
    pub fn connect(address: SocketAddr, version: DtlsVersion, has_rtp: bool) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut rtc = (Rtc::builder().clear_codecs().enable_pcmu(true, false).set_rtp_mode(true))
            .set_extension_map(ExtensionMap::empty())
            .set_dtls_version(version)
            .build(SystemInstant::now());
        rtc.add_local_candidate(Candidate::host(socket.local_addr().unwrap(), "udp").unwrap());
        rtc.add_remote_candidate(Candidate::host(address, "udp").unwrap());
        let bytes = Certificate::derive(STREAM_KEY).get_fingerprint().to_vec();
        let mut api = rtc.direct_api();
        api.set_remote_fingerprint(Fingerprint { hash_func: "sha-256".into(), bytes });
        let ufrag = IceCreds::new().ufrag;
        api.set_remote_ice_credentials(IceCreds { ufrag, pass: Ticket::ORIGIN_PASSWORD.into() });
        api.set_ice_controlling(true);
        api.start_dtls(true).unwrap();
        api.start_sctp(true);
        api.create_data_channel(ChannelConfig {
            negotiated: Some(0),
            ordered: false,
            reliability: Reliability::MaxRetransmits { retransmits: 0 },
            ..ChannelConfig::default()
        });
        if has_rtp {
            api.declare_media("0".into(), MediaKind::Audio);
            api.expect_stream_rx(NODE_SSRC.into(), None, "0".into(), None);
            api.declare_stream_tx(CLIENT_SSRC.into(), None, "0".into(), None);
        }
        Self {
            selector: CarrierSelector::default(),
            loses_rtp: false,
            max_packet_bytes: 0,
            rtc,
            socket,
            has_rtp,
            channel: None,
            rtp_index: FIRST_INDEX,
            held_datagrams: Vec::new(),
            received_datagrams: Vec::new(),
        }
    }

    /// Sends `datagrams` once the channel is open, and returns those that have arrived.
    pub fn exchange_datagrams(&mut self, datagrams: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let (mut buffer, local) = ([0; 2 * MAX_DATAGRAM_BYTES], self.socket.local_addr().unwrap());
        self.drain_output();
        while let Ok((length, source)) = self.socket.recv_from(&mut buffer) {
            self.max_packet_bytes = self.max_packet_bytes.max(length);
            if !self.is_lost(&buffer) {
                let packet = Receive::new(Protocol::Udp, source, local, &buffer[..length]).unwrap();
                self.rtc.handle_input(Input::Receive(SystemInstant::now(), packet)).unwrap();
                self.drain_output();
            }
        }
        self.held_datagrams.extend(datagrams);
        if self.channel.is_some() {
            for datagram in std::mem::take(&mut self.held_datagrams) {
                let plan = self.selector.plan_datagram(read_clock(), datagram.len());
                if plan.sends_probe {
                    self.send_payload(Carrier::Rtp, &CarrierSelector::PROBE);
                }
                self.send_payload(plan.carrier, &[plan.prefix, &datagram].concat());
            }
        }
        std::mem::take(&mut self.received_datagrams)
    }

    fn is_lost(&self, packet: &[u8]) -> bool {
        self.loses_rtp && packet[0] >= 128
    }

    fn send_payload(&mut self, carrier: Carrier, payload: &[u8]) {
        if carrier == Carrier::Channel {
            self.rtc.channel(self.channel.unwrap()).unwrap().write(true, payload).unwrap();
        } else {
            self.rtp_index += 1;
            let (index, now) = (self.rtp_index, SystemInstant::now());
            let packet = RtpWrite::new(0.into(), index.into(), index as u32 * 80, now, payload);
            self.rtc.direct_api().stream_tx(&CLIENT_SSRC.into()).unwrap().write_rtp(packet);
        }
        self.drain_output();
    }

    fn handle_payload(&mut self, carrier: Carrier, payload: &[u8]) {
        let offset = self.selector.handle_payload(carrier, payload);
        self.received_datagrams.extend(offset.map(|offset| payload[offset..].to_vec()));
    }

    fn drain_output(&mut self) {
        self.rtc.handle_input(Input::Timeout(SystemInstant::now())).unwrap();
        loop {
            match self.rtc.poll_output().unwrap() {
                Output::Transmit(own) if self.is_lost(&own.contents) => {}
                Output::Transmit(own) => {
                    self.socket.send_to(&own.contents, own.destination).unwrap();
                }
                Output::Event(Event::Connected) if self.has_rtp => self.selector.enable_rtp(),
                Output::Event(Event::ChannelOpen(id, _)) => self.channel = Some(id),
                Output::Event(Event::ChannelData(own)) => {
                    self.handle_payload(Carrier::Channel, &own.data);
                }
                Output::Event(Event::RtpPacket(own)) => {
                    self.handle_payload(Carrier::Rtp, &own.payload);
                }
                Output::Event(_) => {}
                Output::Timeout(_) => return,
            }
        }
    }
}
