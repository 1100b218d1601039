//! Feeds a link arbitrary stamps and reports. `tollbridge-netem` tests it on emulated links.

use fastrand::Rng;

use super::report::DelaySample;
use super::stamp::{Request, SEQUENCE_MODULUS};
use super::{Link, LinkLoad, LinkPath, PacketKind, Priority, Report, Stamp};
use crate::{Bitrate, Duration, Instant};

/// Returns a report on the last packets of `path` whose other bytes are random.
fn draw_report(rng: &mut Rng, path: &LinkPath) -> Option<Report> {
    let mut bytes = Vec::new();
    for _ in 0..2 {
        let sequence = path.send_sequence.wrapping_sub(rng.u8(..4)) % 128;
        let mut draw_ticks = || rng.u16(..) >> rng.u8(..16);
        bytes = postcard::to_extend(&Some((sequence, draw_ticks(), draw_ticks())), bytes).ok()?;
    }
    bytes.extend([rng.u8(..), rng.u8(..), rng.u8(..), rng.u8(..2)]);
    postcard::from_bytes(&bytes).ok()
}

#[test]
fn arbitrary_input_keeps_the_results_in_range() {
    for seed in 0..20 {
        let mut rng = Rng::with_seed(seed);
        let mut now = Instant::from_micros(rng.u64(..1 << 50));
        let mut link = Link::new(now);
        let mut paths = vec![LinkPath::default(); 1 + seed as usize % 5];
        for step in 0..50_000 {
            now += Duration::from_micros(rng.u64(..1 << 22) >> (seed % 10 + rng.u64(..12)));
            let path = rng.choice(&mut paths).unwrap();
            let kind = PacketKind::Media { is_first: rng.bool(), is_last: rng.bool() };
            link.stamp_packet(now, path, rng.usize(..1_300), kind);
            let stamp = Stamp::from_bytes(rng.u32(..).to_le_bytes());
            link.handle_packet(now, path, stamp, rng.usize(..1_300), rng.bool());
            link.take_report(now, path);
            let report = draw_report(&mut rng, path).unwrap();
            link.handle_report(now, path, &report);
            if step % 20 == 0 {
                let rate = Bitrate::from_kbps(rng.u64(..5_000));
                let load = LinkLoad {
                    granted: rate,
                    subscribed: rate,
                    next_layer: Some(rate * 2),
                    is_in_demand: true,
                    ..LinkLoad::default()
                };
                link.update(now, &load);
            }
            let (capacity, budget) = (link.get_uplink_capacity(), link.get_uplink_budget());
            assert!((60..50_000_000).contains(&capacity.as_kbps()), "seed {seed}: {capacity:?}");
            assert!(budget.admission_limit <= budget.shedding_limit, "seed {seed}: {budget:?}");
            assert!(link.get_send_time(now, Priority::Base, false) < now + Duration::from_secs(2));
        }
    }
}

#[test]
fn requested_report_is_returned_once() {
    let now = Instant::from_micros(5_000_000);
    let (mut parent, mut child) = (Link::new(now), Link::new(now));
    let (mut to_child, mut to_parent) = (LinkPath::default(), LinkPath::default());
    for (is_first, is_last) in [(true, false), (false, false), (false, true)] {
        assert_eq!(child.take_report(now, &mut to_parent), None);
        let stamp =
            parent.stamp_packet(now, &mut to_child, 1_260, PacketKind::Media { is_first, is_last });
        child.handle_packet(now, &mut to_parent, stamp, 1_260, true);
    }
    assert_eq!(to_parent.get_report_deadline(), Some(now));
    let report = child.take_report(now, &mut to_parent).unwrap();
    assert_eq!([report.first, report.last].map(|sample| sample.unwrap().sequence), [0, 2]);
    assert!(postcard::to_stdvec(&report).unwrap().len() <= 16);
    assert_eq!(child.take_report(now, &mut to_parent), None);
}

/// Probes eight children every 500 ms, whose downlinks each delay a probe by 250 ms. They report
/// until `report_end_ms`. Returns when admission first stops between 5 and 10 s.
fn find_admission_stop_ms(report_end_ms: u64) -> Option<u64> {
    const PROBE_INTERVAL_MS: u64 = 500;
    const REPORT_OFFSET_MS: u64 = 300;
    let downlink_delay = Duration::from_millis(250);
    let mut link = Link::new(Instant::ZERO);
    let mut children: [(LinkPath, Report); 8] = Default::default();
    (0..10_000).step_by(Link::UPDATE_INTERVAL.as_millis() as usize).find(|&now_ms| {
        let now = Instant::ZERO + Duration::from_millis(now_ms);
        link.update(now, &LinkLoad::default());
        let is_stopped = link.get_uplink_budget().admission_limit == Bitrate::ZERO;
        for (path, report) in &mut children {
            if now_ms % PROBE_INTERVAL_MS == 0 {
                path.request_report();
                let sequence = link.stamp_packet(now, path, 50, PacketKind::Control).get_sequence();
                report.last = Some(DelaySample::new(sequence, downlink_delay, downlink_delay));
            } else if now_ms % PROBE_INTERVAL_MS == REPORT_OFFSET_MS && now_ms < report_end_ms {
                link.handle_report(now, path, report);
            }
        }
        is_stopped && now_ms >= 5_000
    })
}

#[test]
fn reports_that_slow_downlinks_delay_are_no_silence_and_missing_reports_are() {
    assert_eq!(find_admission_stop_ms(u64::MAX), None);
    assert_eq!(find_admission_stop_ms(7_000), Some(7_500));
}

/// Pushes to twenty children, of which all but `reachable_count` are cut off at 3 s. Returns the
/// number of updates between 4.5 and 7 s at which the link admits nobody.
fn count_closed_updates(reachable_count: usize) -> usize {
    let mut link = Link::new(Instant::ZERO);
    let mut children: [_; 20] = std::array::from_fn(|_| {
        (LinkPath::default(), Link::new(Instant::ZERO), LinkPath::default())
    });
    let load = LinkLoad { granted: Bitrate::from_kbps(20_000), ..LinkLoad::default() };
    let is_closed = |now_ms: &u64| {
        let now = Instant::ZERO + Duration::from_millis(*now_ms);
        link.update(now, &load);
        let is_closed = link.get_uplink_budget().admission_limit == Bitrate::ZERO;
        for (index, (path, child, parent_path)) in children.iter_mut().enumerate() {
            let kinds = [(true, false), (false, true)]
                .map(|(is_first, is_last)| PacketKind::Media { is_first, is_last });
            for kind in kinds.into_iter().chain([PacketKind::Control]) {
                let stamp = link.stamp_packet(now, path, 50, kind);
                // A reachable child exchanges packets as rarely as a viewer that only pings.
                if *now_ms < 3_000 || (index < reachable_count && now_ms.is_multiple_of(500)) {
                    child.handle_packet(now, parent_path, stamp, 50, false);
                    let answer = child.stamp_packet(now, parent_path, 50, PacketKind::Control);
                    link.handle_packet(now, path, answer, 50, false);
                    if let Some(report) = child.take_report(now, parent_path) {
                        link.handle_report(now, path, &report);
                    }
                }
            }
        }
        is_closed && *now_ms >= 4_500
    };
    (0..7_000).step_by(Link::UPDATE_INTERVAL.as_millis() as usize).filter(is_closed).count()
}

#[test]
fn children_that_are_cut_off_stop_admission_only_until_a_reachable_neighbour_reports() {
    assert!(count_closed_updates(0) > 10);
    assert_eq!(count_closed_updates(1), 0);
}

/// Returns the downlink estimate 350 ms after a new neighbour's padding train starts to arrive at
/// 400 kbit/s. With `is_downlink_intact`, two parents' blocks still arrive on time.
fn estimate_downlink_during_slow_train(is_downlink_intact: bool) -> Bitrate {
    const TRAIN_START_MS: u64 = 10_000;
    const PACKET_INTERVAL_MS: u64 = 24;
    let get_time = |millis| Instant::ZERO + Duration::from_millis(millis);
    let mut link = Link::new(Instant::ZERO);
    let mut paths: [(LinkPath, u8); 3] = Default::default();
    let load = LinkLoad { subscribed: Bitrate::from_kbps(4_800), ..LinkLoad::default() };
    for now_ms in (0..TRAIN_START_MS + 350).step_by(2) {
        let mut receive_packet = |index: usize, sent_ms| {
            let (path, sequence) = &mut paths[index];
            let stamp = Stamp::new(get_time(sent_ms), *sequence, Duration::ZERO, Request::None);
            *sequence = (*sequence + 1) % SEQUENCE_MODULUS;
            link.handle_packet(get_time(now_ms), path, stamp, 1_200, index < 2);
        };
        if now_ms < TRAIN_START_MS || is_downlink_intact {
            receive_packet(usize::from(now_ms % 4 == 0), now_ms);
        }
        if now_ms >= TRAIN_START_MS && now_ms % PACKET_INTERVAL_MS == 0 {
            receive_packet(2, TRAIN_START_MS);
        }
        if now_ms % Link::UPDATE_INTERVAL.as_millis() == 0 {
            link.update(get_time(now_ms), &load);
        }
    }
    link.get_downlink_estimate(get_time(TRAIN_START_MS + 350)).capacity
}

#[test]
fn padding_train_that_fills_a_collapsed_downlink_reveals_its_rate() {
    let estimate = estimate_downlink_during_slow_train(false);
    assert!((380..420).contains(&estimate.as_kbps()), "{estimate:?}");
}

#[test]
fn padding_train_from_a_slow_uplink_leaves_the_downlink_estimate() {
    let estimate = estimate_downlink_during_slow_train(true);
    assert!(estimate.as_kbps() >= 4_800, "{estimate:?}");
}

#[test]
fn reported_jitter_is_at_least_the_timestamp_precision() {
    let measure_jitter = |precision| {
        let (mut parent, mut child) =
            (Link::new(Instant::from_test_millis(0)), Link::new(Instant::from_test_millis(0)));
        let (mut to_child, mut to_parent) = (LinkPath::default(), LinkPath::default());
        child.set_timestamp_precision(precision);
        let jitters = (0..200).filter_map(|index| {
            let now = Instant::from_test_millis(50 * index);
            to_child.request_report();
            let stamp = parent.stamp_packet(now, &mut to_child, 100, PacketKind::Control);
            child.handle_packet(now, &mut to_parent, stamp, 100, false);
            child.take_report(now, &mut to_parent).map(|report| report.get_jitter())
        });
        jitters.last()
    };
    let precision = Duration::from_millis(5);
    assert_eq!(measure_jitter(Duration::ZERO), Some(Duration::ZERO));
    assert_eq!(measure_jitter(precision), Some(precision));
}

/// Returns the queueing delay in ms of the last of the packets that leave every 10 ms for 10 s.
/// `get_delay_ms` maps a send time in ms to a one-way delay.
fn measure_final_delay_ms(get_delay_ms: impl Fn(u64) -> u64) -> u64 {
    let mut path = LinkPath::default();
    (0..1_000).fold(0, |_, index| {
        let (sent_ms, sequence) = (index * 10, index as u8 % SEQUENCE_MODULUS);
        let sent_at = Instant::from_test_millis(sent_ms);
        let stamp = Stamp::new(sent_at, sequence, Duration::ZERO, Request::None);
        let now = sent_at + Duration::from_millis(get_delay_ms(sent_ms));
        path.measure_arrival(now, stamp, 1_200, true).delay.as_millis()
    })
}

#[test]
fn constant_rise_of_the_delay_becomes_the_baseline_and_a_varying_queue_does_not() {
    assert_eq!(measure_final_delay_ms(|sent_ms| if sent_ms < 6_000 { 10 } else { 100 }), 0);
    let get_queue_ms = |sent_ms: u64| if sent_ms < 2_000 { 0 } else { 90 + sent_ms % 3_000 / 100 };
    assert!(measure_final_delay_ms(get_queue_ms) >= 90);
}

#[test]
fn reordered_packets_are_not_reported_as_lost() {
    let (mut rng, mut path) = (Rng::with_seed(1), LinkPath::default());
    let mut packets: Vec<_> =
        (0..2_500).map(|index| (index * 2 + rng.u64(15..45), index)).collect();
    packets.sort_unstable();
    let (mut received_count, mut lost_count) = (0, 0);
    for (arrival_ms, index) in packets {
        let [now, sent_at] = [arrival_ms, index * 2].map(Instant::from_test_millis);
        let sequence = index as u8 % SEQUENCE_MODULUS;
        let stamp = Stamp::new(sent_at, sequence, Duration::ZERO, Request::Report);
        let arrival = path.measure_arrival(now, stamp, 1_200, true);
        path.handle_request(now, stamp, arrival.delay, Duration::ZERO);
        let counts = path.take_report(now).unwrap().counts;
        received_count += u64::from(counts.received);
        lost_count += u64::from(counts.lost);
    }
    assert!(lost_count * 200 < received_count, "{lost_count} lost, {received_count} received");
}

/// Exchanges packets every 20 ms for 16 s. `get_lag_ms` maps a time in ms to the lag of the parent's
/// clock, and `get_route_ms` to the one-way delay. Returns the largest queueing delay in ms that
/// either peer measures from 10.1 s on, and the parent's final correction.
fn measure_false_queue_ms(
    get_lag_ms: impl Fn(u64) -> u64,
    get_route_ms: impl Fn(u64) -> u64,
) -> (u64, u64) {
    let mut peers =
        [(); 2].map(|()| (Link::new(Instant::from_test_millis(0)), LinkPath::default()));
    let mut max_delay = Duration::ZERO;
    for (time_ms, sender) in (0..16_000).step_by(20).zip([0, 1].into_iter().cycle()) {
        let read_clock = |index, time_ms| {
            Instant::from_test_millis(time_ms - if index == 0 { get_lag_ms(time_ms) } else { 0 })
        };
        let (now, (link, path)) = (read_clock(sender, time_ms), &mut peers[sender]);
        let report = link.take_report(now, path);
        let stamp = link.stamp_packet(now, path, 50, PacketKind::Control);
        let now = read_clock(1 - sender, time_ms + get_route_ms(time_ms));
        let (link, path) = &mut peers[1 - sender];
        let delay = link.handle_packet(now, path, stamp, 50, false);
        report.iter().for_each(|report| link.handle_report(now, path, report));
        max_delay = if time_ms < 10_100 { Duration::ZERO } else { max_delay.max(delay) };
    }
    let correction = peers[0].1.clock_offset.get_send_time(Instant::ZERO) - Instant::ZERO;
    (max_delay.as_millis(), correction.as_millis())
}

#[test]
fn slew_of_a_clock_is_no_queue_and_a_shorter_route_is_no_slew() {
    let get_lag_ms = |time_ms: u64| (time_ms.clamp(10_000, 13_000) - 10_000) / 12;
    let (delay_ms, correction_ms) = measure_false_queue_ms(get_lag_ms, |_| 10);
    assert!(delay_ms < 20 && correction_ms > 240, "{delay_ms} ms, corrected by {correction_ms} ms");
    let get_route_ms = |time_ms| if time_ms < 10_000 { 19 } else { 1 };
    assert_eq!(measure_false_queue_ms(|_| 0, get_route_ms), (0, 0));
}

/// Returns the downlink estimate and queue after one parent, which sends 7 packets every 200 ms, has
/// for 2 s delivered one packet per 24 ms.
fn estimate_downlink_behind_window(may_be_held: bool) -> (Bitrate, Duration) {
    let get_time = |millis| Instant::ZERO + Duration::from_millis(millis);
    let mut link = Link::new(Instant::ZERO);
    let mut path = LinkPath::default();
    path.has_hold_flags = true;
    let load = LinkLoad { subscribed: Bitrate::from_kbps(330), ..LinkLoad::default() };
    let mut max_queue_delay = Duration::ZERO;
    for index in 0..60 * 7 {
        let (sent_ms, is_stalled) = (index / 7 * 200, index >= 50 * 7);
        let now = get_time(sent_ms + index % 7 * if is_stalled { 24 } else { 1 });
        let sequence = (index % u64::from(SEQUENCE_MODULUS)) as u8;
        let stamp = Stamp::new(get_time(sent_ms), sequence, Duration::ZERO, Request::None);
        let stamp = stamp.with_hold_flag(is_stalled && may_be_held);
        link.handle_packet(now, &mut path, stamp, 1_200, true);
        if index % 7 == 6 {
            link.update(now, &load);
            max_queue_delay = max_queue_delay.max(link.get_downlink_estimate(now).queue_delay);
        }
    }
    (link.get_downlink_estimate(get_time(12_000)).capacity, max_queue_delay)
}

#[test]
fn packets_that_a_window_may_have_held_do_not_show_a_slow_downlink() {
    let [(plain_capacity, _), (capacity, queue_delay)] =
        [false, true].map(estimate_downlink_behind_window);
    assert!(plain_capacity.as_kbps() < 500, "{plain_capacity:?}");
    assert!(capacity.as_kbps() > 5_000, "{capacity:?}");
    assert!(queue_delay < Duration::from_millis(10), "{queue_delay:?}");
}

#[test]
fn delay_of_a_held_packet_is_no_evidence_of_an_uplink_queue() {
    let mut path = LinkPath::default();
    path.send_sequence = 1;
    path.record_held_packets(2);
    for (sequence, expected_is_held) in [(126, false), (127, true), (0, true), (1, false)] {
        let sample = DelaySample::new(sequence, Duration::from_millis(90), Duration::ZERO);
        let mut report = Report::default();
        report.last = Some(sample);
        report.discount_held_packets(path.held_mask);
        let sample = report.last.unwrap();
        assert_eq!(
            sample.get_downlink_delay() == sample.get_delay(),
            expected_is_held,
            "{sequence}"
        );
    }
}

#[test]
fn wait_inside_the_receiver_is_no_delay_of_the_path() {
    let (start, wait) = (Instant::from_micros(5_000_000), Duration::from_millis(8));
    let (mut sender, mut receiver) = (Link::new(start), Link::new(start));
    let (mut to_receiver, mut to_sender) = (LinkPath::default(), LinkPath::default());
    let mut now = start;
    let mut measure_delay = |wait, input_delay| {
        now += Duration::from_millis(100);
        let stamp = sender.stamp_packet(now, &mut to_receiver, 100, PacketKind::Control);
        receiver.set_input_delay(input_delay);
        receiver.handle_packet(now + wait, &mut to_sender, stamp, 100, false)
    };
    (0..10).for_each(|_| _ = measure_delay(Duration::ZERO, Duration::ZERO));
    assert_eq!(measure_delay(wait, wait), Duration::ZERO);
    assert!(measure_delay(wait, Duration::ZERO) > wait / 2);
}
