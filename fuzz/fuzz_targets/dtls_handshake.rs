//! Changes and injects packets while a client connects to the DTLS server that anybody can
//! reach. The server must not panic, and must deliver no datagram that the client has not sent.
#![no_main]

use std::sync::{Arc, LazyLock};

use tollbridge_proto::{Duration, Instant};
use tollbridge_webrtc::{Behaviour, Certificate, Channel, ChannelEvent, ChannelProfile, DtlsRole};

static CERTIFICATE: LazyLock<Arc<Certificate>> =
    LazyLock::new(|| Arc::new(Certificate::from_seed([1; 32])));

/// A packet to inject, and the offset and the mask of a change to each of the client's packets.
type Step<'a> = (&'a [u8], u16, &'a [u8]);

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let mut now = Instant::ZERO;
    let [mut client, mut server] = [DtlsRole::Client, DtlsRole::Server].map(|role| {
        let certificate = Arc::clone(&CERTIFICATE);
        Channel::new(now, &ChannelProfile { role, certificate, behaviour: Behaviour::Native })
    });
    let mut to_client: Vec<Vec<u8>> = Vec::new();
    for (injected, offset, mask) in steps.into_iter().take(16) {
        now += Duration::from_millis(200);
        let mut to_server = vec![Vec::new()];
        client.seal_datagram(b"genuine", &mut to_server[0]);
        let mut emit = |event: ChannelEvent<'_>| record_event(event, &mut to_server);
        let _ = client.handle_timeout(now, &mut emit);
        to_client.drain(..).for_each(|packet| _ = client.handle_packet(now, &packet, &mut emit));
        for packet in &mut to_server {
            packet.iter_mut().skip(offset.into()).zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        }
        for packet in to_server.iter().map(Vec::as_slice).chain([injected]) {
            let mut emit = |event: ChannelEvent<'_>| record_event(event, &mut to_client);
            if server.handle_packet(now, packet, &mut emit).is_err() {
                return;
            }
        }
    }
});

fn record_event(event: ChannelEvent<'_>, packets: &mut Vec<Vec<u8>>) {
    match event {
        ChannelEvent::Packet(own) | ChannelEvent::DataPacket(own) => packets.push(own.to_vec()),
        ChannelEvent::Datagram(datagram) => assert_eq!(datagram, b"genuine"),
    }
}
