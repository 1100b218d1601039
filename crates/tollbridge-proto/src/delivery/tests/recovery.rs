use proptest::prelude::*;

use crate::delivery::{BaseLayer, Recovery, RecoveryState};
use crate::{Bitrate, Duration, Instant};

const HORIZON: Duration = Duration::from_secs(3);

fn create_base_layer(age_ms: u64) -> BaseLayer {
    BaseLayer::new(Duration::from_millis(age_ms), HORIZON)
}

/// Creates the state of a viewer that lost its base parent at time 0.
fn create_orphan() -> Recovery {
    let mut recovery = Recovery::default();
    recovery.record_base_parent(Instant::from_test_millis(0), false);
    recovery
}

#[test]
fn state_follows_the_age_of_the_last_segment() {
    use RecoveryState::{Flowing, Joining, Late, Missed, Silent, Stopped};
    let states = [0, 500, 700, 900, 3_000].map(|age_ms| create_base_layer(age_ms).state);
    assert_eq!(states, [Flowing, Missed, Late, Silent, Stopped]);
    assert_eq!(BaseLayer::new(Duration::MAX, HORIZON).state, Joining);
    let is_recovering = |age_ms| create_base_layer(age_ms).is_recovering();
    assert_eq!([399, 400, 2_999, 3_000].map(is_recovering), [false, true, true, false]);
    let is_interrupted = |age_ms| create_base_layer(age_ms).is_interrupted();
    assert_eq!([399, 400, 3_000].map(is_interrupted), [false, true, true]);
    assert!(!BaseLayer::new(Duration::MAX, HORIZON).is_interrupted());
}

#[test]
fn base_window_grows_with_the_gap_or_the_answer_lag_until_the_layer_has_stopped() {
    let compute_bytes = |age_ms, lag_ms, is_closed| {
        let (rate, answer_lag) = (Bitrate::from_kbps(320), Duration::from_millis(lag_ms));
        create_base_layer(age_ms).compute_window_bytes(rate, answer_lag, is_closed)
    };
    assert_eq!([false, true].map(|is_closed| compute_bytes(100, 0, is_closed)), [10_000, 0]);
    assert_eq!(compute_bytes(100, 1_000, true), 12_000);
    assert_eq!(compute_bytes(1_400, 500, true), 12_000);
    assert_eq!(compute_bytes(1_400, 0, false), 22_000);
    assert_eq!(compute_bytes(60_000, 0, false), 10_000);
}

#[test]
fn neighbour_is_suspect_only_if_it_fell_silent_with_the_base_layer() {
    let is_suspect = |base: BaseLayer, ms| base.is_neighbour_suspect(Duration::from_millis(ms));
    assert!(is_suspect(create_base_layer(1_000), 900));
    assert!(!is_suspect(create_base_layer(1_000), 300));
    assert!(!is_suspect(create_base_layer(500), 900));
    assert!(!is_suspect(BaseLayer::new(Duration::MAX, HORIZON), 900));
}

#[test]
fn viewer_is_refused_only_without_a_parent_and_a_picture_for_a_horizon() {
    for (now_ms, has_picture, expected) in
        [(2_000, false, false), (4_000, true, false), (4_000, false, true)]
    {
        let (mut recovery, now) = (create_orphan(), Instant::from_test_millis(now_ms));
        recovery.record_base_parent(now, false);
        recovery.record_playout(now, HORIZON, has_picture);
        assert_eq!(recovery.is_refused(), expected);
    }
}

#[test]
fn refused_viewer_changes_its_origin_less_often_and_one_that_pulls_the_base_layer_never() {
    let (mut recovery, now) = (create_orphan(), Instant::from_test_millis(4_000));
    assert_eq!(recovery.get_max_origin_duration(now, create_base_layer(100), HORIZON), None);
    let initial = recovery.get_max_origin_duration(now, create_base_layer(4_000), HORIZON);
    recovery.record_playout(now, HORIZON, false);
    let refused = recovery.get_max_origin_duration(now, create_base_layer(4_000), HORIZON);
    assert!(initial.is_some() && initial < refused);
}

#[test]
fn lack_of_capacity_needs_a_shortage_within_the_horizon() {
    let (mut recovery, base) = (create_orphan(), create_base_layer(4_000));
    let now = Instant::from_test_millis(4_000);
    assert!(!recovery.lacks_capacity(now, base, HORIZON));
    recovery.record_shortage(now);
    assert!(recovery.lacks_capacity(now, base, HORIZON));
    assert!(!recovery.lacks_capacity(now + HORIZON, base, HORIZON));
}

#[test]
fn collapse_needs_a_queue_and_lasts_until_the_estimate_rises() {
    let mut recovery = Recovery::default();
    let steps = [(true, false), (true, true), (true, false), (false, true)];
    let states = steps.map(|(is_slow, has_queue)| {
        (recovery.record_downlink(is_slow, has_queue), recovery.is_base_only())
    });
    assert_eq!(states, [(false, false), (true, true), (false, true), (false, false)]);
}

proptest! {
    #[test]
    fn parent_and_segments_end_any_shortage(now_ms in 0..100_000_u64) {
        let (mut recovery, now) = (create_orphan(), Instant::from_test_millis(now_ms));
        recovery.record_playout(now, HORIZON, false);
        recovery.record_shortage(now);
        recovery.record_base_parent(now, true);
        recovery.record_playout(now, HORIZON, false);
        prop_assert!(!recovery.is_refused() && !recovery.lacks_base_parent(now));
        prop_assert!(!recovery.lacks_capacity(now, create_base_layer(0), HORIZON));
    }
}

#[test]
fn pipeline_follows_the_longest_queue_only_in_a_collapse_after_plateaus() {
    for (has_plateaus, is_slow, expected_ms) in
        [(true, true, 600), (false, true, 0), (true, false, 0)]
    {
        let mut recovery = Recovery::default();
        recovery.record_delay(Instant::from_test_millis(0), Duration::ZERO, has_plateaus);
        recovery.record_downlink(is_slow, true);
        for queue_ms in [1_500, 0] {
            recovery.record_delay(
                Instant::from_test_millis(2_000),
                Duration::from_millis(queue_ms),
                false,
            );
        }
        assert_eq!(recovery.get_pipeline_duration().as_millis(), expected_ms);
    }
}
