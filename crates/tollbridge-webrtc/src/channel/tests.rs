use tollbridge_proto::MAX_DATAGRAM_BYTES;

use super::*;

const START: Instant = Instant::ZERO;
const CLIENT: usize = 0;
const SERVER: usize = 1;

/// A client and a server in virtual time.
struct Pair {
    now: Instant,
    ends: [Channel; 2],
    /// By receiver.
    packets: [Vec<Vec<u8>>; 2],
    datagrams: [Vec<Vec<u8>>; 2],
}

fn create_profile(role: DtlsRole) -> ChannelProfile {
    let certificate = Arc::new(Certificate::from_seed([role as u8 + 1; 32]));
    ChannelProfile { role, certificate, behaviour: Behaviour::Native }
}

impl Pair {
    fn new(version: ProtocolVersion) -> Self {
        Self::with_client_certificate(version, &create_profile(DtlsRole::Client).certificate)
    }

    fn with_client_certificate(version: ProtocolVersion, certificate: &Certificate) -> Self {
        let mut ends = [DtlsRole::Client, DtlsRole::Server]
            .map(|own| Channel::new(START, &create_profile(own)));
        let create = if version == ProtocolVersion::DTLS1_2 { Dtls::new_12 } else { Dtls::new_13 };
        let Certificate { certificate, private_key } = certificate.clone();
        let client = &mut ends[CLIENT];
        let config = Arc::new(Config::builder().max_queue_tx(100).build().unwrap());
        client.dtls = create(config, DtlsCertificate { certificate, private_key }, client.epoch.1);
        client.dtls.set_active(true);
        Self { now: START, ends, packets: Default::default(), datagrams: Default::default() }
    }

    fn open(version: ProtocolVersion) -> Self {
        let mut pair = Self::new(version);
        pair.run_network(|_| true);
        assert!(pair.ends.iter().all(Channel::is_open));
        pair
    }

    /// Runs for 5 s, and delivers the packets for which `is_delivered` holds.
    fn run_network(&mut self, mut is_delivered: impl FnMut(&[u8]) -> bool) {
        for _ in 0..100 {
            self.now += Duration::from_millis(50);
            for index in [CLIENT, SERVER] {
                let input = std::mem::take(&mut self.packets[index]);
                let mut emit = |event: ChannelEvent<'_>| match event {
                    ChannelEvent::Packet(own) | ChannelEvent::DataPacket(own) => {
                        self.packets[1 - index].push(own.to_vec())
                    }
                    ChannelEvent::Datagram(own) => self.datagrams[index].push(own.to_vec()),
                };
                let _ = self.ends[index].handle_timeout(self.now, &mut emit);
                for packet in input.iter().filter(|packet| is_delivered(packet)) {
                    let _ = self.ends[index].handle_packet(self.now, packet, &mut emit);
                }
            }
        }
    }

    fn seal_datagram(&mut self, sender: usize, datagram: &[u8]) -> Vec<u8> {
        let mut packet = Vec::new();
        self.ends[sender].seal_datagram(datagram, &mut packet);
        packet
    }
}

const VERSIONS: [ProtocolVersion; 2] = [ProtocolVersion::DTLS1_2, ProtocolVersion::DTLS1_3];

#[test]
fn handshake_yields_the_remote_fingerprint_and_matching_srtp_keys() {
    for version in VERSIONS {
        let [client, server] = Pair::open(version).ends.map(|mut end| end.take_keys().unwrap());
        let expected = [DtlsRole::Server, DtlsRole::Client]
            .map(|role| create_profile(role).certificate.get_fingerprint());
        assert_eq!([client.remote_fingerprint, server.remote_fingerprint], expected);
        let mut packet = Vec::new();
        server.srtp.unwrap().0.seal_payload(b"payload", &mut packet);
        assert_eq!(client.srtp.unwrap().1.open_packet(&mut packet).unwrap(), b"payload");
    }
}

#[test]
fn channel_opens_despite_the_loss_of_any_packet() {
    for (version, lost_index) in VERSIONS.into_iter().flat_map(|own| (0..12).map(move |n| (own, n)))
    {
        let (mut pair, mut indexes) = (Pair::new(version), 0..);
        pair.run_network(|_| indexes.next() != Some(lost_index));
        assert!(pair.ends.iter().all(Channel::is_open), "{version:?}, packet {lost_index} lost");
    }
}

#[test]
fn packet_has_the_reported_overhead() {
    for (version, expected) in VERSIONS.into_iter().zip([65, 50]) {
        let mut pair = Pair::open(version);
        let packet = pair.seal_datagram(SERVER, &[7; MAX_DATAGRAM_BYTES]);
        assert_eq!(packet.len() - MAX_DATAGRAM_BYTES, expected);
        assert_eq!(pair.ends[SERVER].get_overhead_bytes(), expected);
    }
}

#[test]
fn reordered_and_replayed_packets_deliver_each_datagram_once() {
    for version in VERSIONS {
        let mut pair = Pair::open(version);
        let packets: Vec<_> = (0..40).map(|number| pair.seal_datagram(CLIENT, &[number])).collect();
        pair.packets[SERVER].extend(packets.iter().rev().chain(&packets).cloned());
        pair.run_network(|_| true);
        assert_eq!(pair.datagrams[SERVER].concat(), Vec::from_iter((0..40).rev()));
    }
}

#[test]
fn one_plain_sack_a_second_is_opened_and_the_shortest_datagram_still_arrives() {
    for version in VERSIONS {
        let mut pair = Pair::open(version);
        let [client, server] = &mut pair.ends;
        let mut sack_times = Vec::new();
        for millis in (0..3_000).step_by(10) {
            let (now, mut packet) = (pair.now + Duration::from_millis(millis), Vec::new());
            server.seal_datagram(b"datagram", &mut packet);
            let mut deliver_sack = |event: ChannelEvent<'_>| {
                if let ChannelEvent::Packet(sack) = event {
                    server.handle_packet(now, sack, &mut |_| {}).unwrap();
                    sack_times.push(server.ignored_sacks.1);
                }
            };
            client.handle_packet(now, &packet, &mut deliver_sack).unwrap();
        }
        assert_eq!(sack_times.len(), 300 / 7);
        sack_times.dedup();
        assert_eq!(sack_times.len(), 3);
        let packet = pair.seal_datagram(CLIENT, &[1]);
        pair.packets[SERVER].push(packet);
        pair.run_network(|_| true);
        assert_eq!(pair.datagrams[SERVER], [[1]]);
    }
}

#[test]
fn plaintext_records_deliver_nothing_and_leave_the_channel_working() {
    let mut sctp_packet = Vec::new();
    Association::new(Behaviour::Native).encode_datagram(b"forged", &mut sctp_packet);
    for version in VERSIONS {
        let mut pair = Pair::open(version);
        for (content_type, epoch) in (20..=26).flat_map(|own| [(own, 0), (own, 1), (own, 3)]) {
            for number in 0..40 {
                let length = sctp_packet.len() as u8;
                let header = [content_type, 0xfe, 0xfd, 0, epoch, 0, 0, 0, 0, 1, number, 0, length];
                pair.packets[SERVER].push([&header[..], &sctp_packet].concat());
            }
        }
        pair.run_network(|_| true);
        for _ in 0..40 {
            let packet = pair.seal_datagram(CLIENT, b"genuine");
            pair.packets[SERVER].push(packet);
        }
        pair.run_network(|_| true);
        assert_eq!(pair.datagrams[SERVER], [b"genuine"; 40], "{version:?}");
    }
}

#[test]
fn certificate_without_its_key_yields_no_keys() {
    let other_key = Certificate::from_seed([9; 32]).private_key;
    let certificate = Certificate { private_key: other_key, ..Certificate::from_seed([8; 32]) };
    for version in VERSIONS {
        let mut pair = Pair::with_client_certificate(version, &certificate);
        pair.run_network(|_| true);
        assert!(pair.ends[SERVER].take_keys().is_none());
    }
}

#[test]
fn oversized_certificate_is_refused_without_a_panic() {
    for version in VERSIONS {
        for certificate_bytes in [3_000, 10_000] {
            let certificate = vec![0x30; certificate_bytes];
            let certificate = Certificate { certificate, ..Certificate::from_seed([8; 32]) };
            let mut pair = Pair::with_client_certificate(version, &certificate);
            pair.run_network(|_| true);
            assert!(pair.ends[SERVER].take_keys().is_none() && !pair.ends[SERVER].has_panicked);
        }
    }
}

#[test]
fn panic_while_handling_a_packet_ends_only_the_channel() {
    let mut pair = Pair::open(ProtocolVersion::DTLS1_3);
    let packet = pair.seal_datagram(CLIENT, b"datagram");
    let result = pair.ends[SERVER].handle_packet(pair.now, &packet, &mut |_| panic!("injected"));
    assert!(matches!(result, Err(ChannelError::Panicked)));
    assert_eq!(pair.seal_datagram(SERVER, b"datagram"), []);
}
