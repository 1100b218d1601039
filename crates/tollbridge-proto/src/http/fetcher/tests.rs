use super::layer_selector::{LayerLimits, LayerSelector};
use super::throughput::ThroughputMeter;
use crate::{Bitrate, Duration, Instant};

const SHORT: LayerLimits = LayerLimits {
    allowed_count: 5,
    overlay_count: 2,
    upgrade_count: 5,
    sustainable_count: 5,
    has_unmet_need: true,
    is_isolated: false,
};

/// Updates `selector` every 100 ms of `millis`, and returns its layers.
fn run_selector(
    selector: &mut LayerSelector,
    millis: std::ops::Range<u64>,
    limits: LayerLimits,
) -> Option<usize> {
    millis
        .step_by(100)
        .for_each(|ms| selector.update_layers(Instant::from_test_millis(ms), limits));
    selector.get_layer_count()
}

#[test]
fn overlay_that_adds_layers_is_not_short() {
    let mut selector = LayerSelector::default();
    for overlay_count in 1..=4 {
        let start_ms = 2_500 * overlay_count as u64;
        let limits = LayerLimits { overlay_count, ..SHORT };
        assert_eq!(run_selector(&mut selector, start_ms..start_ms + 2_500, limits), None);
    }
}

#[test]
fn full_downlink_is_no_shortage() {
    let limits = LayerLimits { has_unmet_need: false, ..SHORT };
    assert_eq!(run_selector(&mut LayerSelector::default(), 0..60_000, limits), None);
}

#[test]
fn shortage_adds_the_allowed_layers_until_the_overlay_has_them() {
    let (mut selector, limits) =
        (LayerSelector::default(), LayerLimits { allowed_count: 4, ..SHORT });
    assert_eq!(run_selector(&mut selector, 0..10_000, limits), Some(4));
    let supplied = LayerLimits { overlay_count: 4, ..limits };
    assert_eq!(run_selector(&mut selector, 10_000..25_000, supplied), None);
}

#[test]
fn failed_layer_backs_off_and_lower_ones_do_not() {
    let mut selector = LayerSelector::default();
    let mut trial_count = 0;
    for ms in (0..120_000).step_by(100) {
        if run_selector(&mut selector, ms..ms + 100, SHORT) == Some(5) && ms % 1_000 == 900 {
            selector.drop_layers(Instant::from_test_millis(ms), 1);
            trial_count += 1;
        }
    }
    assert!((3..=8).contains(&trial_count), "{trial_count} trials");
    assert_eq!(selector.get_layer_count(), Some(4));
}

#[test]
fn concurrent_transfers_measure_the_rate_of_their_link() {
    let mut meter = ThroughputMeter::default();
    meter.record_latency(Duration::from_millis(40));
    // Each response of 50 kB ends 200 ms after the previous one, and 600 ms after its request.
    for end_ms in (1_000..9_000).step_by(200) {
        let [sent_at, now] = [end_ms - 600, end_ms].map(Instant::from_test_millis);
        meter.record_transfer(now, sent_at, 50_000);
    }
    let rate = meter.get_rate(Instant::from_test_millis(9_000)).unwrap();
    assert!(rate.as_kbps().abs_diff(2_000) < 50, "{rate:?}");
    assert_eq!(meter.get_rate(Instant::from_test_millis(20_000)), None::<Bitrate>);
}
