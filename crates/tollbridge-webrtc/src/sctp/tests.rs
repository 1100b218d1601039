use std::collections::VecDeque;

use proptest::prelude::*;

use super::packet::{FLAG_BEGIN, FLAG_END, write_checksum};
use super::*;
use crate::test_bytes::iter_mutations;

const START: Instant = Instant::ZERO;

#[derive(Default)]
struct Outputs {
    packets: Vec<Vec<u8>>,
    datagrams: Vec<Vec<u8>>,
}

impl Outputs {
    fn collect(run: impl FnOnce(&mut dyn FnMut(Output<'_>))) -> Self {
        let mut outputs = Self::default();
        run(&mut |output| match output {
            Output::Packet(packet) => outputs.packets.push(packet.to_vec()),
            Output::Datagram(datagram) => outputs.datagrams.push(datagram.to_vec()),
        });
        outputs
    }
}

fn deliver_packets(association: &mut Association, packets: &[Vec<u8>]) -> Outputs {
    Outputs::collect(|mut emit| {
        packets.iter().for_each(|packet| association.handle_packet(START, packet, &mut emit));
    })
}

fn run_timers(association: &mut Association, now: Instant) -> Vec<Vec<u8>> {
    Outputs::collect(|mut emit| association.handle_timeout(now, &mut emit)).packets
}

fn build_packet(chunks: &[packet::ChunkParts<'_>]) -> Vec<u8> {
    let mut packet = Vec::new();
    encode_packet(&mut packet, LOCAL_TAG, chunks);
    packet
}

fn build_data(tsn: u32, flags: u8, bytes: &[u8]) -> Vec<u8> {
    build_packet(&[(DATA, flags, &[&tsn.to_be_bytes(), &[0; 8], bytes])])
}

fn build_sack(cumulative_tsn: u32, blocks: &[[u16; 2]]) -> Vec<u8> {
    let fields = [cumulative_tsn, 0, (blocks.len() as u32) << 16].map(u32::to_be_bytes);
    let blocks: Vec<_> = blocks.as_flattened().iter().flat_map(|own| own.to_be_bytes()).collect();
    build_packet(&[(SACK, 0, &[fields.as_flattened(), &blocks])])
}

/// Returns an open end whose remote end starts at `initial_tsn`.
fn open_association(initial_tsn: u32) -> Association {
    open_with_behaviour(initial_tsn, Behaviour::Native)
}

fn open_with_behaviour(initial_tsn: u32, behaviour: Behaviour) -> Association {
    let mut association = Association::new(behaviour);
    let init = build_packet(&[(INIT, 0, &[&[1; 12], &initial_tsn.to_be_bytes()])]);
    deliver_packets(&mut association, &[init, build_packet(&[(COOKIE_ECHO, 0, &[b"toll"])])]);
    assert_eq!(association.get_state(), State::Open);
    association
}

/// Sends `count` datagrams, and returns the values of their FORWARD TSNs.
fn send_datagrams(association: &mut Association, count: usize) -> Vec<u32> {
    let send_datagram = |_| {
        let mut packet = Vec::new();
        association.encode_datagram(b"datagram", &mut packet);
        let ([kind, _], value) = iter_fields(&packet[HEADER_BYTES..]).next().unwrap();
        (kind == FORWARD_TSN).then(|| u32::from_be_bytes(value.try_into().unwrap()))
    };
    (0..count).filter_map(send_datagram).collect()
}

/// RFC 9260 defines the checksum, and RFC 3720, appendix B.4, has its examples.
#[test]
fn checksum_matches_rfc_3720() {
    let mut zeros = [0; 32];
    write_checksum(&mut zeros);
    assert_eq!(zeros[8..12], [0xaa, 0x36, 0x91, 0x8a]);
    for (bytes, expected) in [
        ([0xff; 32], [0x43, 0xab, 0xa8, 0x62]),
        (std::array::from_fn(|index| index as u8), [0x4e, 0x79, 0xdd, 0x46]),
        (std::array::from_fn(|index| 31 - index as u8), [0x5c, 0xdb, 0x3f, 0x11]),
    ] {
        let mut packet = bytes;
        write_checksum(&mut packet);
        assert_eq!(packet[8..12], expected);
    }
}

#[test]
fn handshake_survives_the_loss_of_any_packet() {
    for lost_index in 0..5 {
        let mut ends = [Association::new(Behaviour::Browser), Association::new(Behaviour::Native)];
        ends[0].start_handshake(START);
        let mut packet_index = 0;
        for round in 0..2 {
            let mut packets = run_timers(&mut ends[0], START + INIT_INTERVAL * round);
            for receiver_index in [1, 0, 1, 0] {
                packets.retain(|_| (packet_index != lost_index, packet_index += 1).0);
                packets = deliver_packets(&mut ends[receiver_index], &packets).packets;
            }
        }
        assert_eq!(ends.map(|end| end.get_state()), [State::Open; 2], "packet {lost_index} lost");
    }
}

#[test]
fn chunk_is_abandoned_only_after_a_sack_has_reported_it_missing() {
    let mut association = open_association(1);
    assert_eq!(send_datagrams(&mut association, 20), []);
    let mut send_after_sack = |cumulative_tsn, blocks: &[[u16; 2]]| {
        deliver_packets(&mut association, &[build_sack(cumulative_tsn, blocks)]);
        send_datagrams(&mut association, 2)
    };
    assert_eq!(send_after_sack(3, &[]), []);
    // Chunks 4 and 7 are missing. The FORWARD TSN travels with chunk 23.
    assert_eq!(send_after_sack(3, &[[2, 3], [5, 6]]), [7]);
    assert_eq!(send_after_sack(3, &[[2, 3], [5, 19]]), []);
    // Chunk 23 is missing too.
    assert_eq!(send_after_sack(3, &[[2, 3], [5, 19], [21, 21]]), [23]);
    assert_eq!(send_after_sack(28, &[]), []);
    // These were never sent.
    assert_eq!(send_after_sack(28, &[[50, 60]]), []);
    assert_eq!(send_after_sack(1_000, &[[2, 2]]), []);
}

#[test]
fn receiver_that_is_far_behind_is_forwarded_without_a_gap_report() {
    let mut association = open_association(1);
    send_datagrams(&mut association, 5_000);
    deliver_packets(&mut association, &[build_sack(10, &[])]);
    assert_eq!(send_datagrams(&mut association, 2), [5_000 - 1_024]);
}

#[test]
fn sack_hides_loss_and_is_delayed_by_the_amount_of_data() {
    let flags = FLAG_BEGIN | FLAG_END;
    for (count, bytes, expected_delay_ms) in [(1, 50, 100), (1, 1_000, 20), (7, 50, 0)] {
        let mut association = open_association(1);
        let packets: Vec<_> =
            (1..=count).map(|n| build_data(2 * n, flags, &vec![0; bytes])).collect();
        let mut sacks = deliver_packets(&mut association, &packets).packets;
        if expected_delay_ms > 0 {
            let deadline = START + Duration::from_millis(expected_delay_ms);
            assert_eq!((sacks.len(), association.poll_timeout()), (0, deadline));
            sacks = run_timers(&mut association, deadline);
        }
        let fields = [2 * count, WINDOW_BYTES, 0].map(u32::to_be_bytes);
        assert!(matches!(&sacks[..], [sack] if sack.ends_with(fields.as_flattened())));
        assert_eq!(association.poll_timeout(), Instant::NEVER);
    }
}

#[test]
fn oversized_message_is_dropped_and_incomplete_ones_do_not_block_later_ones() {
    let mut packets = vec![
        build_data(1, FLAG_BEGIN | FLAG_END, &[1; MAX_DATAGRAM_BYTES + 1]),
        build_data(2, FLAG_BEGIN, &[2; MAX_DATAGRAM_BYTES]),
        build_data(3, FLAG_END, &[2]),
    ];
    packets.extend((2..100).map(|number| build_data(2 * number, FLAG_BEGIN, &[3])));
    packets.extend([build_data(300, FLAG_BEGIN, &[4]), build_data(301, FLAG_END, &[5])]);
    assert_eq!(deliver_packets(&mut open_association(1), &packets).datagrams, [[4, 5]]);
}

#[test]
fn packet_of_many_heartbeats_gets_one_answer() {
    let packet = build_packet(&[(HEARTBEAT, 0, &[&b"\0\x01\0\x04"[..]][..]); 100]);
    let answers = deliver_packets(&mut open_association(1), &[packet]).packets;
    assert!(matches!(&answers[..], [answer] if answer[HEADER_BYTES] == HEARTBEAT_ACK));
}

#[test]
fn abort_is_final() {
    let mut association = open_association(1);
    let packets = [
        build_packet(&[(ABORT, 0, &[])]),
        build_packet(&[(COOKIE_ECHO, 0, &[b"toll"]), (COOKIE_ACK, 0, &[])]),
        build_data(1, FLAG_BEGIN | FLAG_END, &[1]),
    ];
    let outputs = deliver_packets(&mut association, &packets);
    assert!(outputs.packets.is_empty() && outputs.datagrams.is_empty());
    assert_eq!(association.get_state(), State::Closed);
}

#[test]
fn malformed_packet_yields_at_most_one_datagram_and_two_packets() {
    let data = build_data(1, FLAG_BEGIN | FLAG_END, b"datagram");
    for packet in [data, build_sack(0, &[[2, 3]])].iter().flat_map(|own| iter_mutations(own)) {
        let outputs = deliver_packets(&mut open_association(1), &[packet]);
        assert!(outputs.datagrams.len() <= 1 && outputs.packets.len() <= 2);
    }
}

/// Offers 500 datagrams a second for 60 s over a path of 100 ms that loses `loss_percent` each way.
/// Returns the percentage that arrives, and the SACKs per 100 datagrams that arrive.
fn measure_flow(behaviours: [Behaviour; 2], loss_percent: u32) -> (usize, usize) {
    let mut ends = behaviours.map(|behaviour| open_with_behaviour(INITIAL_TSN, behaviour));
    let mut paths: [VecDeque<(Instant, Vec<u8>)>; 2] = Default::default();
    let (mut random, mut datagram_count, mut sack_count) = (fastrand::Rng::with_seed(1), 0, 0);
    for millis in 0..60_000 {
        let now = START + Duration::from_millis(millis);
        for (index, end) in ends.iter_mut().enumerate() {
            let Outputs { mut packets, datagrams } = Outputs::collect(|mut emit| {
                while let Some((_, packet)) = paths[index].pop_front_if(|own| own.0 <= now) {
                    end.handle_packet(now, &packet, &mut emit);
                }
                end.handle_timeout(now, &mut emit);
            });
            (datagram_count, sack_count) =
                (datagram_count + datagrams.len(), sack_count + packets.len());
            let mut ready =
                vec![vec![0; 1_100]; if index == 0 && millis % 10 == 0 { 5 } else { 0 }];
            if behaviours[index] == Behaviour::Browser {
                ready.drain(..).for_each(|datagram| end.queue_datagram(datagram));
            }
            while let Some(datagram) = ready.pop().or_else(|| end.poll_queued_datagram(now)) {
                end.encode_datagram(&datagram, packets.push_mut(Vec::new()));
            }
            packets.retain(|_| random.u32(..100) >= loss_percent);
            let arrival = now + Duration::from_millis(50);
            paths[1 - index].extend(packets.into_iter().map(|packet| (arrival, packet)));
        }
    }
    (datagram_count * 100 / 30_000, sack_count * 100 / datagram_count)
}

/// The ranges contain what Chromium delivers on such a path: 100, 98, 98 and 15 to 19 %.
#[test]
fn loss_limits_a_flow_only_between_two_browsers() {
    use Behaviour::{Browser, Native};
    for (behaviours, loss_percent, expected) in [
        ([Browser, Browser], 0, 98..=100),
        ([Native, Browser], 2, 97..=98),
        ([Browser, Native], 2, 96..=98),
        ([Browser, Browser], 2, 14..=24),
    ] {
        let (percent, _) = measure_flow(behaviours, loss_percent);
        assert!(expected.contains(&percent), "{behaviours:?}, {loss_percent} % loss: {percent} %");
    }
}

#[test]
fn browser_returns_to_rarer_sacks_once_a_gap_is_abandoned() {
    let [lossless, lossy] =
        [0, 1].map(|own| measure_flow([Behaviour::Native, Behaviour::Browser], own).1);
    assert!(
        (49..=50).contains(&lossless) && (51..80).contains(&lossy),
        "{lossless} and {lossy} SACKs"
    );
}

proptest! {
    #[test]
    fn reordered_and_repeated_chunks_deliver_each_datagram_once(
        initial_tsn in prop_oneof![Just(u32::MAX - 3), any::<u32>()],
        order in Just(Vec::from_iter((0..8).chain(0..8))).prop_shuffle(),
    ) {
        let whole = FLAG_BEGIN | FLAG_END;
        let flags = [whole, FLAG_BEGIN, FLAG_END, FLAG_BEGIN, 0, FLAG_END, whole, whole];
        let build_chunk =
            |&n: &u8| build_data(initial_tsn.wrapping_add(n.into()), flags[usize::from(n)], &[n]);
        let packets: Vec<_> = order.iter().map(build_chunk).collect();
        let mut datagrams = deliver_packets(&mut open_association(initial_tsn), &packets).datagrams;
        datagrams.sort();
        prop_assert_eq!(datagrams, [&[0][..], &[1, 2], &[3, 4, 5], &[6], &[7]]);
    }
}
