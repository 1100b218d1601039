use crate::receive::flow::collapse::CollapseDetector;
use crate::{Duration, Instant};

#[test]
fn collapse_needs_a_queue_and_lasts_until_the_estimate_rises() {
    let mut detector = CollapseDetector::default();
    let steps = [(true, false), (true, true), (true, false), (false, true)];
    let states = steps.map(|(is_slow, has_queue)| {
        (detector.record_downlink(is_slow, has_queue), detector.is_base_only())
    });
    assert_eq!(states, [(false, false), (true, true), (false, true), (false, false)]);
}

#[test]
fn pipeline_follows_the_longest_queue_only_in_a_collapse_after_plateaus() {
    for (has_plateaus, is_slow, expected_ms) in
        [(true, true, 600), (false, true, 0), (true, false, 0)]
    {
        let mut detector = CollapseDetector::default();
        detector.record_delay(Instant::from_test_millis(0), Duration::ZERO, has_plateaus);
        detector.record_downlink(is_slow, true);
        for queue_ms in [1_500, 0] {
            detector.record_delay(
                Instant::from_test_millis(2_000),
                Duration::from_millis(queue_ms),
                false,
            );
        }
        assert_eq!(detector.get_pipeline_duration().as_millis(), expected_ms);
    }
}
