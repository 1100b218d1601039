use proptest::prelude::*;

use crate::Instant;
use crate::delivery::tests::base_layer::{HORIZON, create_base_layer};
use crate::receive::shortage::ShortageDetector;

/// Creates the state of a viewer that lost its base parent at time 0.
fn create_orphan() -> ShortageDetector {
    let mut detector = ShortageDetector::default();
    detector.record_base_parent(Instant::from_test_millis(0), false);
    detector
}

#[test]
fn viewer_is_refused_only_without_a_parent_and_a_picture_for_a_horizon() {
    for (now_ms, has_picture, expected) in
        [(2_000, false, false), (4_000, true, false), (4_000, false, true)]
    {
        let (mut detector, now) = (create_orphan(), Instant::from_test_millis(now_ms));
        detector.record_base_parent(now, false);
        detector.record_playout(now, HORIZON, has_picture);
        assert_eq!(detector.is_refused(), expected);
    }
}

#[test]
fn viewer_is_refused_only_a_horizon_after_an_outage() {
    let mut detector = create_orphan();
    detector.record_outage(Instant::from_test_millis(10_000));
    for (elapsed, expected) in [(HORIZON, false), (HORIZON * 2, true)] {
        detector.record_playout(Instant::from_test_millis(10_000) + elapsed, HORIZON, false);
        assert_eq!(detector.is_refused(), expected);
    }
}

#[test]
fn refused_viewer_changes_its_origin_less_often_and_one_that_pulls_the_base_layer_never() {
    let (mut detector, now) = (create_orphan(), Instant::from_test_millis(4_000));
    assert_eq!(detector.get_max_origin_duration(now, create_base_layer(100), HORIZON), None);
    let initial = detector.get_max_origin_duration(now, create_base_layer(4_000), HORIZON);
    detector.record_playout(now, HORIZON, false);
    let refused = detector.get_max_origin_duration(now, create_base_layer(4_000), HORIZON);
    assert!(initial.is_some() && initial < refused);
}

#[test]
fn lack_of_capacity_needs_a_shortage_within_the_horizon() {
    let (mut detector, base) = (create_orphan(), create_base_layer(4_000));
    let now = Instant::from_test_millis(4_000);
    assert!(!detector.lacks_capacity(now, base, HORIZON));
    detector.record_refusal(now, create_base_layer(4_000), HORIZON, false);
    assert!(detector.lacks_capacity(now, base, HORIZON));
    assert!(!detector.lacks_capacity(now + HORIZON, base, HORIZON));
}

proptest! {
    #[test]
    fn parent_and_segments_end_any_shortage(now_ms in 0..100_000_u64) {
        let (mut detector, now) = (create_orphan(), Instant::from_test_millis(now_ms));
        detector.record_playout(now, HORIZON, false);
        detector.record_refusal(now, create_base_layer(4_000), HORIZON, false);
        detector.record_base_parent(now, true);
        detector.record_playout(now, HORIZON, false);
        prop_assert!(!detector.is_refused() && !detector.lacks_base_parent(now));
        prop_assert!(!detector.lacks_capacity(now, create_base_layer(0), HORIZON));
    }
}

#[test]
fn refusal_by_a_new_origin_prolongs_a_shortage_and_starts_none() {
    let (mut detector, base) = (create_orphan(), create_base_layer(4_000));
    let mut record_refusal = |now_ms, is_origin_new| {
        let now = Instant::from_test_millis(now_ms);
        detector.record_refusal(now, base, HORIZON, is_origin_new);
        detector.lacks_capacity(now + HORIZON / 2, base, HORIZON)
    };
    let steps = [(4_000, true), (4_100, false), (7_000, true)];
    assert_eq!(steps.map(|(now_ms, is_new)| record_refusal(now_ms, is_new)), [false, true, true]);
}
