use proptest::collection::vec;
use proptest::prelude::*;

use crate::delivery::DeclinePacer;
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
const CAPACITY: Bitrate = Bitrate::from_kbps(1_000);

/// Declines `session_count` neighbours every 5 ms for 12 s. Returns the deadline of each packet.
fn list_deadlines(capacity: Bitrate, session_count: u16) -> Vec<Instant> {
    let mut pacer = DeclinePacer::default();
    let requests = (0..12_000).step_by(5).flat_map(|millis| {
        (0..session_count)
            .map(move |i| (Instant::from_test_millis(millis), SessionId::from_index(i)))
    });
    let packets = requests.filter_map(|(now, id)| pacer.schedule_decline(now, id, capacity));
    packets.filter(|packet| packet.is_new).map(|packet| packet.deadline).collect()
}

/// Returns the packets per second of [`list_deadlines`] after the first 2 s.
fn measure_packet_rate(capacity: Bitrate, session_count: u16) -> usize {
    let measured = Instant::from_test_millis(2_000)..Instant::from_test_millis(12_000);
    let deadlines = list_deadlines(capacity, session_count);
    deadlines.into_iter().filter(|deadline| measured.contains(deadline)).count() / 10
}

#[test]
fn initial_burst_adds_at_most_the_packets_of_2_s() {
    for (capacity, session_count, max_rate) in
        [(CAPACITY, 1, 51), (CAPACITY, 100, 51), (CAPACITY * 1_000, 1_000, 2_100)]
    {
        for (packet_count, deadline) in (1..).zip(list_deadlines(capacity, session_count)) {
            let elapsed_ms = (deadline - START).as_millis();
            assert!(
                packet_count <= max_rate * (elapsed_ms + 2_000) / 1_000,
                "{packet_count} packets to {session_count} neighbours within {elapsed_ms} ms"
            );
        }
    }
}

#[test]
fn occasional_declines_leave_at_once_and_those_of_one_datagram_share_a_packet() {
    let (mut pacer, id) = (DeclinePacer::default(), SessionId::from_index(0));
    for now in (0..5_000).step_by(50).map(Instant::from_test_millis) {
        for is_new in [true, false] {
            let packet = pacer.schedule_decline(now, id, CAPACITY).unwrap();
            assert_eq!((packet.deadline, packet.is_new), (now, is_new));
        }
    }
}

#[test]
fn packet_rate_is_bounded_for_any_number_of_requesters() {
    assert!((48..=51).contains(&measure_packet_rate(CAPACITY, 1)));
    assert!((48..=51).contains(&measure_packet_rate(CAPACITY, 100)));
    assert!((2_000..=2_100).contains(&measure_packet_rate(CAPACITY * 1_000, 1_000)));
}

#[test]
fn flood_of_one_neighbour_delays_another_by_at_most_two_packets() {
    let mut pacer = DeclinePacer::default();
    let mut now = START;
    for _ in 0..1_000 {
        now += Duration::from_millis(5);
        pacer.schedule_decline(now, SessionId::from_index(0), CAPACITY);
    }
    let packet = pacer.schedule_decline(now, SessionId::from_index(1), CAPACITY).unwrap();
    assert!(packet.deadline - now <= Duration::from_millis(42), "{packet:?}");
}

proptest! {
    #[test]
    fn decline_leaves_within_300_ms_or_never(requests in vec((0..20_u64, 0..40_u16, 0..5_000_u64), 0..300)) {
        let (mut pacer, mut now) = (DeclinePacer::default(), START);
        for (gap_ms, index, kbps) in requests {
            now += Duration::from_millis(gap_ms);
            if let Some(packet) = pacer.schedule_decline(now, SessionId::from_index(index), Bitrate::from_kbps(kbps)) {
                prop_assert!((now..=now + Duration::from_millis(300)).contains(&packet.deadline));
            }
        }
    }
}
