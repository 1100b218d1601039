use std::collections::VecDeque;

use crate::transport::{Carrier, CarrierSelector};
use crate::{Duration, Instant, MAX_DATAGRAM_BYTES};

const DATAGRAM: [u8; 40] = [0xc1; _];
const BOTH: &[Carrier] = &[Carrier::Channel, Carrier::Rtp];
const CHANNEL_ONLY: &[Carrier] = &[Carrier::Channel];

/// Two ends without delay. `working_carriers[i]` deliver what end `i` sends.
struct Pair {
    now: Instant,
    ends: [CarrierSelector; 2],
    working_carriers: [&'static [Carrier]; 2],
    probe_counts: [u32; 2],
    confirmation_counts: [u32; 2],
    lost_counts: [u32; 2],
}

impl Pair {
    fn new(sends_rtp: [bool; 2], working_carriers: [&'static [Carrier]; 2]) -> Self {
        let mut pair = Self {
            now: Instant::ZERO + Duration::from_secs(100),
            ends: Default::default(),
            working_carriers,
            probe_counts: [0; 2],
            confirmation_counts: [0; 2],
            lost_counts: [0; 2],
        };
        for index in (0..2).filter(|&index| sends_rtp[index]) {
            pair.ends[index].enable_rtp();
            pair.send_probe(index);
        }
        pair
    }

    fn send_probe(&mut self, index: usize) {
        self.probe_counts[index] += 1;
        if self.working_carriers[index].contains(&Carrier::Rtp) {
            let receiver = &mut self.ends[1 - index];
            assert_eq!(receiver.handle_payload(Carrier::Rtp, &CarrierSelector::PROBE), None);
        }
    }

    fn send_datagram(&mut self, index: usize) -> Carrier {
        let plan = self.ends[index].plan_datagram(self.now, DATAGRAM.len());
        if plan.sends_probe {
            self.send_probe(index);
        }
        self.confirmation_counts[index] += u32::from(!plan.prefix.is_empty());
        let payload = [plan.prefix, &DATAGRAM].concat();
        if self.working_carriers[index].contains(&plan.carrier) {
            let offset = self.ends[1 - index].handle_payload(plan.carrier, &payload).unwrap();
            assert_eq!(payload[offset..], DATAGRAM);
            assert_eq!(self.ends[1 - index].get_receive_carrier(), plan.carrier);
        } else {
            self.lost_counts[index] += 1;
        }
        plan.carrier
    }

    /// Returns the carriers after `duration_ms` with one datagram each way per `interval_ms`.
    fn exchange_datagrams(&mut self, duration_ms: u64, interval_ms: u64) -> [Carrier; 2] {
        for _ in 0..duration_ms / interval_ms {
            self.now += Duration::from_millis(interval_ms);
            self.send_datagram(0);
            self.send_datagram(1);
        }
        self.ends.each_ref().map(CarrierSelector::get_send_carrier)
    }
}

#[test]
fn first_answer_uses_rtp() {
    let mut pair = Pair::new([true; 2], [BOTH; 2]);
    assert_eq!([0, 1, 0].map(|index| pair.send_datagram(index))[1..], [Carrier::Rtp; 2]);
}

#[test]
fn steady_flow_has_no_probes_and_ten_confirmations_per_second() {
    let mut pair = Pair::new([true; 2], [BOTH; 2]);
    assert_eq!(pair.exchange_datagrams(10_000, 2), [Carrier::Rtp; 2]);
    assert_eq!((pair.probe_counts, pair.confirmation_counts), ([2, 1], [100; 2]));
}

#[test]
fn end_that_only_receives_rtp_confirms_over_the_channel() {
    let mut pair = Pair::new([true, false], [BOTH; 2]);
    assert_eq!(pair.exchange_datagrams(10_000, 10), [Carrier::Rtp, Carrier::Channel]);
    assert_eq!(pair.probe_counts[1], 0);
}

#[test]
fn end_without_rtp_receives_plain_datagrams_and_rare_probes() {
    let mut pair = Pair::new([true, false], [CHANNEL_ONLY; 2]);
    assert_eq!(pair.exchange_datagrams(600_000, 10), [Carrier::Channel; 2]);
    assert_eq!((pair.lost_counts, pair.confirmation_counts), ([0; 2], [0; 2]));
    assert!(pair.probe_counts[0] < 50, "{:?}", pair.probe_counts);
}

#[test]
fn direction_returns_to_the_channel_within_a_second_and_later_to_rtp() {
    for working_carriers in [[CHANNEL_ONLY, BOTH], [CHANNEL_ONLY; 2]] {
        let mut pair = Pair::new([true; 2], [BOTH; 2]);
        pair.exchange_datagrams(1_000, 10);
        pair.working_carriers = working_carriers;
        let expected = working_carriers.map(|carriers| *carriers.last().unwrap());
        assert_eq!(pair.exchange_datagrams(60_000, 10), expected);
        assert!(pair.lost_counts[0] <= 110, "{:?}", pair.lost_counts);
        pair.working_carriers = [BOTH; 2];
        assert_eq!(pair.exchange_datagrams(16_100, 10), [Carrier::Rtp; 2]);
    }
}

#[test]
fn rtp_resumes_at_once_after_an_outage() {
    let mut pair = Pair::new([true; 2], [BOTH; 2]);
    pair.exchange_datagrams(1_000, 10);
    pair.working_carriers = [&[]; 2];
    assert_eq!(pair.exchange_datagrams(4_000, 10), [Carrier::Channel; 2]);
    pair.working_carriers = [BOTH; 2];
    assert_eq!(pair.exchange_datagrams(30, 10), [Carrier::Rtp; 2]);
}

#[test]
fn idle_connection_keeps_rtp_despite_two_lost_keepalives() {
    let mut pair = Pair::new([true; 2], [BOTH; 2]);
    pair.exchange_datagrams(5_000, 1_000);
    pair.working_carriers = [&[], BOTH];
    assert_eq!(pair.exchange_datagrams(2_000, 1_000), [Carrier::Rtp; 2]);
}

#[test]
fn largest_datagram_defers_the_confirmation() {
    let mut pair = Pair::new([true, false], [BOTH; 2]);
    let mut get_prefix = |byte_count| pair.ends[1].plan_datagram(pair.now, byte_count).prefix;
    assert_eq!(get_prefix(MAX_DATAGRAM_BYTES), [0u8; 0]);
    assert_eq!(get_prefix(MAX_DATAGRAM_BYTES - 1), [30]);
}

#[test]
fn confirmation_does_not_enable_rtp_and_needs_a_datagram() {
    let mut selector = CarrierSelector::default();
    for payload in [&[][..], &[30], &[62], &[30, 62]] {
        assert_eq!(selector.handle_payload(Carrier::Channel, payload), None, "{payload:?}");
    }
    assert_eq!(selector.get_send_carrier(), Carrier::Channel);
}

/// Sends for 120 s over a round trip of 200 ms: each 200 ms, a keepalive and then
/// `get_count(second)` datagrams of 1,000 bytes. The receiver answers each 50 ms. `is_delivered`
/// takes an RTP payload's index and size. Returns the seconds that the large ones have spent on RTP.
fn measure_rtp_seconds(get_count: fn(u64) -> u64, is_delivered: fn(u64, usize) -> bool) -> f64 {
    let mut pair = Pair::new([true, false], [BOTH; 2]);
    pair.send_datagram(1);
    let (mut answers, mut payload_index, mut rtp_seconds) = (VecDeque::new(), 0, 0.0);
    for step in 0..2_400 {
        pair.now += Duration::from_millis(50);
        let large_count = if step % 4 == 0 { get_count(step / 20) } else { 0 };
        for byte_count in [40].into_iter().chain((0..large_count).map(|_| 1_000)) {
            let plan = pair.ends[0].plan_datagram(pair.now, byte_count);
            if plan.sends_probe {
                pair.send_probe(0);
            }
            payload_index += 1;
            if plan.carrier == Carrier::Channel || is_delivered(payload_index, byte_count) {
                pair.ends[1].handle_payload(plan.carrier, &vec![0xc1; byte_count]);
            }
        }
        rtp_seconds += if pair.ends[0].get_send_carrier() == Carrier::Rtp { 0.05 } else { 0.0 };
        answers.push_back([pair.ends[1].plan_datagram(pair.now, 40).prefix, &DATAGRAM].concat());
        if answers.len() > 4 {
            pair.ends[0].handle_payload(Carrier::Channel, &answers.pop_front().unwrap());
        }
    }
    rtp_seconds
}

#[test]
fn throttled_rtp_is_suspended_for_growing_times() {
    let filters: [fn(u64, usize) -> bool; 2] = [|index, _| index % 10 < 3, |_, bytes| bytes < 400];
    for is_delivered in filters {
        for get_count in [|_| 8, |_| 110] {
            let rtp_seconds = measure_rtp_seconds(get_count, is_delivered);
            assert!((2.0..7.0).contains(&rtp_seconds), "{rtp_seconds} s");
        }
    }
}

#[test]
fn ordinary_loss_and_rate_changes_do_not_suspend_rtp() {
    for get_count in [|_| 8, |_| 400, |second| [0, 110, 110, 8, 400][second as usize % 5]] {
        let rtp_seconds = measure_rtp_seconds(get_count, |index, _| index % 5 != 0);
        assert!(rtp_seconds > 119.9, "{rtp_seconds} s");
    }
}
