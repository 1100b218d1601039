//! Feeds arbitrary packets to an SCTP association, between its own datagrams and timers. The output
//! for each packet is bounded.
#![no_main]

use tollbridge_proto::{Duration, Instant, MAX_DATAGRAM_BYTES};
use tollbridge_webrtc::sctp::{Association, Behaviour, Output};

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u8, &[u8])>)| {
    let behaviour = if input.0 { Behaviour::Browser } else { Behaviour::Native };
    let (mut association, mut now) = (Association::new(behaviour), Instant::ZERO);
    if input.0 {
        association.start_handshake(now);
    }
    for (delay_ms, packet) in input.1 {
        now += Duration::from_millis(delay_ms.into());
        let mut packet_count = 0;
        association.handle_packet(now, packet, &mut |output| match output {
            Output::Datagram(datagram) => assert!(datagram.len() <= MAX_DATAGRAM_BYTES),
            Output::Packet(answer) => {
                packet_count += 1;
                assert!(packet_count <= 2 && answer.len() <= MAX_DATAGRAM_BYTES + 16);
            }
        });
        assert!(association.poll_timeout() > now);
        for _ in 0..delay_ms % 8 {
            association.queue_datagram(vec![0; MAX_DATAGRAM_BYTES]);
            association.poll_queued_datagram(now);
            association.encode_datagram(b"datagram", &mut Vec::new());
        }
    }
});
