//! The time and the memory that one end of a connection takes, without sockets:
//! `cargo run --release -p tollbridge-webrtc --example connection_cost`. Linux only.
#![allow(clippy::unwrap_used)]

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant as SystemInstant};

use tollbridge_proto::{Instant, MAX_DATAGRAM_BYTES};
use tollbridge_webrtc::stun::{self, Message, Password};
use tollbridge_webrtc::{
    Behaviour, Certificate, Channel, ChannelEvent, ChannelProfile, DtlsRole, SrtpProfile,
    create_contexts,
};

const CONNECTION_COUNT: u32 = 2_000;
const REPETITION_COUNT: u32 = 50_000;
const DATAGRAM: [u8; MAX_DATAGRAM_BYTES] = [7; _];
const NOW: Instant = Instant::ZERO;

fn main() {
    let certificate = Arc::new(Certificate::from_seed([1; 32]));
    let profiles = [(DtlsRole::Client, Behaviour::Browser), (DtlsRole::Server, Behaviour::Native)]
        .map(|(role, behaviour)| ChannelProfile {
            role,
            certificate: certificate.clone(),
            behaviour,
        });
    let (first_kib, mut times) = (read_resident_kib(), [Duration::ZERO; 2]);
    let open_server = |_| {
        let [_, mut server] = open_pair(&profiles, &mut times);
        (server.take_keys(), server)
    };
    let servers: Vec<_> = (0..CONNECTION_COUNT).map(open_server).collect();
    let connection_kib = (read_resident_kib() - first_kib) / servers.len() as f64;
    let [client_time, server_time] = times.map(|time| time / CONNECTION_COUNT);
    println!(
        "handshake: server {server_time:.0?}, client {client_time:.0?}, {connection_kib:.1} KiB"
    );

    measure_channel(open_pair(&profiles, &mut times));
    SrtpProfile::ALL.iter().for_each(|&profile| measure_srtp(profile));

    let (password, source) = (Password::new("a password of 22 bytes"), ([192, 0, 2, 1], 9).into());
    let check = stun::encode_check([1; 12], ("abcdefgh", "ijklmnop"), &password, true);
    measure_call("answer a connectivity check", || {
        let message = Message::parse(&check).filter(|own| own.is_signed_with(&password)).unwrap();
        black_box(stun::encode_response(message.transaction_id, source, Some(&password)));
    });
}

/// Returns a client and a server, and adds the time that each has taken to `times`.
fn open_pair(profiles: &[ChannelProfile; 2], times: &mut [Duration; 2]) -> [Channel; 2] {
    let (mut ends, mut packets) = ([None, None], Vec::new());
    for index in [0, 1].into_iter().cycle().take(10) {
        let started_at = SystemInstant::now();
        let end = ends[index].get_or_insert_with(|| Channel::new(NOW, &profiles[index]));
        packets = deliver_packets(end, &packets);
        end.handle_timeout(NOW, &mut |event| collect_packet(event, &mut packets)).unwrap();
        times[index] += started_at.elapsed();
    }
    ends.map(|end| end.filter(Channel::is_open).unwrap())
}

fn measure_channel([mut client, mut server]: [Channel; 2]) {
    let mut packets = vec![Vec::with_capacity(1_200); REPETITION_COUNT as usize];
    packets.iter_mut().for_each(|packet| packet.resize(1_200, 1));
    let mut outputs = packets.iter_mut();
    measure_call("channel: seal", || {
        let output = outputs.next().unwrap();
        output.clear();
        server.seal_datagram(&DATAGRAM, output);
    });
    let (mut inputs, mut sacks) = (packets.chunks(1), Vec::new());
    measure_call("channel: open, with half a SACK", || {
        sacks.extend(deliver_packets(&mut client, inputs.next().unwrap()));
    });
    let started_at = SystemInstant::now();
    deliver_packets(&mut server, &sacks);
    println!("channel: open a SACK: {:.0?}", started_at.elapsed() / sacks.len() as u32);
}

fn measure_srtp(profile: SrtpProfile) {
    let material = vec![1; profile.keying_material_len()];
    let (mut sender, mut receiver) = create_contexts(profile, &material, DtlsRole::Server);
    let mut packet = Vec::new();
    for (name, payload, is_opened) in [
        ("seal and open", &DATAGRAM[..], true),
        ("seal and open 60 bytes", &DATAGRAM[..60], true),
        ("seal", &DATAGRAM[..], false),
    ] {
        measure_call(&format!("{profile}: {name}"), || {
            packet.clear();
            sender.seal_payload(payload, &mut packet);
            assert!(!is_opened || receiver.open_packet(&mut packet).is_some());
        });
    }
}

fn measure_call(name: &str, mut call: impl FnMut()) {
    let started_at = SystemInstant::now();
    (0..REPETITION_COUNT).for_each(|_| call());
    println!("{name}: {:.2?}", started_at.elapsed() / REPETITION_COUNT);
}

fn deliver_packets(end: &mut Channel, packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut answers = Vec::new();
    for packet in packets {
        end.handle_packet(NOW, packet, &mut |event| collect_packet(event, &mut answers)).unwrap();
    }
    answers
}

fn collect_packet(event: ChannelEvent<'_>, packets: &mut Vec<Vec<u8>>) {
    if let ChannelEvent::Packet(packet) = event {
        packets.push(packet.to_vec());
    }
}

fn read_resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    value.trim_end_matches("kB").trim().parse().unwrap()
}
