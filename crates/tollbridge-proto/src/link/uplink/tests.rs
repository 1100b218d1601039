//! An origin on a fast link, whose only child runs on a busy host.

use fastrand::Rng;

use super::super::Link;
use super::super::report::DelaySample;
use super::*;

const STRIPE_RATE: Bitrate = Bitrate::from_kbps(300);
const STRIPE_COUNT: u64 = 16;
const SEGMENT_PACKET_COUNT: u32 = 6;

/// Sends one segment that arrives after `delay`, which its report attributes to the downlink.
fn exchange_segment(uplink: &mut Uplink, now: Instant, path: &mut LinkPath, delay: Duration) {
    let mut report = Report::default();
    for index in 1..=SEGMENT_PACKET_COUNT {
        let kind =
            PacketKind::Media { is_first: index == 1, is_last: index == SEGMENT_PACKET_COUNT };
        let stamp = uplink.stamp_packet(now, path, 1_250, kind);
        let reported_delay = delay + path.assumed_delay.unwrap_or_default();
        let sample = Some(DelaySample::new(stamp.get_sequence(), reported_delay, reported_delay));
        match stamp.get_request() {
            Request::Record => report.first = sample,
            Request::Report => report.last = sample,
            Request::None => {}
        }
    }
    if report.last.is_some() {
        uplink.handle_report(now, path, &report);
    }
}

/// Sends the base layer and the stripes that the budget admits. Returns when it first admits all.
fn find_full_admission_ms(seed: u64) -> Option<u64> {
    let mut rng = Rng::with_seed(seed);
    let (mut uplink, mut path) = (Uplink::new(Instant::ZERO), LinkPath::default());
    let (max_delay_ms, delayed_share) = (2 << rng.u8(..8), rng.f32() / 2.0);
    let mut stripe_count = 1;
    (0..30_000).step_by(Link::UPDATE_INTERVAL.as_millis() as usize).find(|&now_ms| {
        let now = Instant::from_test_millis(now_ms);
        let granted = STRIPE_RATE * stripe_count;
        uplink.update(now, &LinkLoad { granted, is_in_demand: true, ..LinkLoad::default() }, false);
        let admitted_count = uplink.get_budget().admission_limit.as_bps() / STRIPE_RATE.as_bps();
        stripe_count = admitted_count.clamp(1, STRIPE_COUNT);
        if now_ms.is_multiple_of(CHUNK_DURATION.as_millis()) {
            for _ in 0..stripe_count {
                let delay_ms = if rng.f32() < delayed_share { rng.u64(..max_delay_ms) } else { 0 };
                exchange_segment(&mut uplink, now, &mut path, Duration::from_millis(delay_ms));
            }
        }
        stripe_count == STRIPE_COUNT
    })
}

#[test]
fn error_that_the_base_layer_cannot_resolve_does_not_keep_the_budget_at_the_base_layer() {
    for seed in 0..200 {
        let admission_ms = find_full_admission_ms(seed);
        assert!(admission_ms.is_some_and(|ms| ms <= 6_000), "seed {seed}: {admission_ms:?} ms");
    }
}

#[test]
fn rate_recovers_when_the_modelled_bucket_is_deeper_than_the_longest_train() {
    let (mut uplink, mut path) = (Uplink::new(Instant::ZERO), LinkPath::default());
    uplink.estimator = Estimator::from_model(model::Model { rate: 100.0, depth: 300_000.0 });
    let load = LinkLoad { is_in_demand: true, may_relay: true, ..LinkLoad::default() };
    for now_ms in (0..15_000).step_by(Link::UPDATE_INTERVAL.as_millis() as usize) {
        let now = Instant::ZERO + Duration::from_millis(now_ms);
        uplink.update(now, &load, false);
        while let Some(bytes) = uplink.poll_padding(now) {
            let stamp = uplink.stamp_packet(now, &mut path, bytes as u32, PacketKind::Padding);
            let mut report = Report::default();
            report.last = (stamp.get_reported_sequence())
                .map(|sequence| DelaySample::new(sequence, Duration::ZERO, Duration::ZERO));
            uplink.handle_report(now, &mut path, &report);
        }
    }
    assert!(uplink.get_capacity() > STRIPE_RATE * STRIPE_COUNT, "{:?}", uplink.get_capacity());
}

/// Keeps a queue of 20 ms in a link of 30 Mbit/s, which is three times as fast from 5 s on.
#[test]
fn precise_estimate_rises_by_under_a_quarter_before_a_queue_can_refute_it() {
    const BYTES_PER_MS: f32 = 3_750.0;
    let (mut uplink, mut path) = (Uplink::new(Instant::ZERO), LinkPath::default());
    uplink.estimator = Estimator::from_model(model::Model { rate: BYTES_PER_MS, depth: 0.0 });
    path.assumed_delay = Some(Duration::ZERO);
    let (mut backlog_bytes, mut ratios) = (0.0_f32, Vec::new());
    for now_ms in 0..7_000 {
        let now = Instant::from_test_millis(now_ms);
        if now_ms.is_multiple_of(Link::UPDATE_INTERVAL.as_millis()) {
            uplink.update(now, &LinkLoad { is_in_demand: true, ..LinkLoad::default() }, false);
        }
        let rate = BYTES_PER_MS * if now_ms < 5_000 { 1.0 } else { 3.0 };
        backlog_bytes = (backlog_bytes - rate).max(0.0);
        let bytes = (20.0 * rate - backlog_bytes) as u32;
        backlog_bytes += bytes as f32;
        path.is_report_due = now_ms.is_multiple_of(20);
        let stamp = uplink.stamp_packet(now, &mut path, bytes, PacketKind::Control);
        let mut report = Report::default();
        report.last = (stamp.get_reported_sequence())
            .map(|sequence| DelaySample::new(sequence, Duration::from_millis(20), Duration::ZERO));
        uplink.handle_report(now, &mut path, &report);
        ratios.push(uplink.estimator.get_model().rate / BYTES_PER_MS);
    }
    let rise_index = 5_000 + ratios[5_000..].iter().position(|&ratio| ratio > 1.1).unwrap();
    let max_ratio = ratios[rise_index..][..400].iter().copied().fold(0.0, f32::max);
    assert!(max_ratio < 1.25, "max_ratio {max_ratio}");
    assert!(ratios[6_999] > 2.5, "final ratio {}", ratios[6_999]);
}
