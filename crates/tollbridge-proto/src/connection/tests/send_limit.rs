use proptest::collection::vec;
use proptest::prelude::*;

use crate::connection::send_limit::SendLimit;
use crate::{Bitrate, Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
const WINDOW: Duration = Duration::from_secs(5);
const MAX_PACKET_BYTES: usize = 1_280;

fn create_limit(kbps: u64) -> SendLimit {
    let mut limit = SendLimit::default();
    limit.set_limit(START, Some(Bitrate::from_kbps(kbps)), Duration::ZERO);
    limit
}

/// Sends for 15 s as early as the limit allows, cycling through `(idle_ms, wire_bytes)`, and
/// returns the highest rate of any [`WINDOW`].
fn measure_peak_rate(kbps: u64, packets: &[(u64, usize)]) -> Bitrate {
    let (mut limit, mut now) = (create_limit(kbps), START);
    let mut window = std::collections::VecDeque::new();
    let (mut window_bytes, mut peak_bytes) = (0, 0);
    for &(idle_ms, wire_bytes) in packets.iter().cycle() {
        now = limit.get_send_time().max(now + Duration::from_millis(idle_ms));
        if now > START + WINDOW * 3 {
            break;
        }
        limit.record_packet(now, wire_bytes);
        window.push_back((now, wire_bytes));
        window_bytes += wire_bytes;
        while let Some((_, bytes)) = window.pop_front_if(|(time, _)| now - *time >= WINDOW) {
            window_bytes -= bytes;
        }
        peak_bytes = peak_bytes.max(window_bytes);
    }
    Bitrate::from_transfer(peak_bytes as u64, WINDOW)
}

#[test]
fn packets_do_not_wait_without_a_limit() {
    let mut limit = create_limit(10);
    limit.record_packet(START, MAX_PACKET_BYTES);
    assert!(limit.get_send_time() > START);
    limit.set_limit(START, None, Duration::ZERO);
    limit.record_packet(START, 1_000_000);
    assert!(limit.get_send_time() <= START);
    assert_eq!(limit.get_rate(), None);
}

#[test]
fn only_a_lower_limit_waits_for_its_delay() {
    let delay = Duration::from_secs(2);
    // Each case is the new limit, the time of a packet of 10 kbit, and whether the next one waits.
    for (kbps, now, expected) in
        [(20, START, false), (20, START + delay, true), (9_000, START, false)]
    {
        let mut limit = create_limit(if kbps > 1_000 { 20 } else { 1_000 });
        limit.set_limit(START, Some(Bitrate::from_kbps(kbps)), delay);
        // The same limit again does not extend the delay.
        limit.set_limit(now, Some(Bitrate::from_kbps(kbps)), delay);
        limit.record_packet(now, 1_250);
        assert_eq!(limit.get_send_time() > now, expected, "{kbps} kbit/s at {now:?}");
        assert!(limit.get_rate() <= Some(Bitrate::from_kbps(kbps)));
    }
}

#[test]
fn low_limit_holds_over_any_five_seconds() {
    for kbps in 20..200 {
        let peak_rate = measure_peak_rate(kbps, &[(0, MAX_PACKET_BYTES)]);
        assert!(peak_rate <= Bitrate::from_kbps(kbps), "{peak_rate:?} exceeds {kbps} kbit/s");
    }
}

proptest! {
    #[test]
    fn limit_holds_over_any_five_seconds(
        kbps in 200..10_000_u64,
        packets in vec((prop_oneof![50 => Just(0), 1 => 0..3_000_u64], 60..=MAX_PACKET_BYTES), 1..200),
    ) {
        prop_assert!(measure_peak_rate(kbps, &packets) <= Bitrate::from_kbps(kbps));
    }

    #[test]
    fn saturated_sender_reaches_most_of_the_limit(kbps in 200..10_000_u64) {
        prop_assert!(measure_peak_rate(kbps, &[(0, MAX_PACKET_BYTES)]) >= Bitrate::from_kbps(kbps).scale_by(0.9));
    }
}

#[test]
fn packets_get_what_the_external_rate_leaves_of_the_limit() {
    let (mut limit, mut sent_bytes) = (create_limit(30_000), 0);
    limit.set_external_rate(Bitrate::from_kbps(10_000));
    while limit.get_send_time() < START + WINDOW {
        limit.record_packet(limit.get_send_time().max(START), MAX_PACKET_BYTES);
        sent_bytes += MAX_PACKET_BYTES as u64;
    }
    let kbps = Bitrate::from_transfer(sent_bytes, WINDOW).as_kbps();
    assert!((19_000..=20_000).contains(&kbps), "{kbps}");
}
