use proptest::collection::vec;
use proptest::prelude::*;

use super::{PLAYOUT_DELAY, create_deadlines};
use crate::Duration;
use crate::delivery::Availability;

const LAG: Duration = Duration::from_millis(400);

/// Creates a stripe 0 whose lag starts at [`LAG`], and then receives `chunk` at each of `ages_ms`.
fn create_availability(chunk: u32, ages_ms: &[u64]) -> Availability {
    let mut availability = Availability::default();
    availability.reset_lag(0, LAG);
    for &age_ms in ages_ms {
        availability.record_segment(0, chunk, Some(Duration::from_millis(age_ms)));
    }
    availability
}

#[test]
fn lag_rises_faster_than_it_falls() {
    let increase = create_availability(0, &[600]).get_expected_lag(0) - LAG;
    let decrease = LAG - create_availability(0, &[200]).get_expected_lag(0);
    assert!(increase > decrease && decrease > Duration::ZERO);
}

#[test]
fn untypical_or_old_segment_changes_neither_lag_nor_newest_chunk() {
    let mut availability = create_availability(9, &[400]);
    availability.record_segment(0, 3, None);
    assert_eq!(
        (availability.get_expected_lag(0), availability.get_newest_chunk(0)),
        (LAG, Some(9))
    );
}

#[test]
fn advertised_lag_grows_during_a_stall_and_then_ends() {
    let availability = create_availability(0, &[400]);
    let get_lag = |stripe, millis| {
        availability.get_lag(stripe, &create_deadlines(Duration::from_millis(millis)))
    };
    assert_eq!(get_lag(0, 500), Some(LAG));
    assert_eq!(get_lag(0, 1_200), Some(Duration::from_secs(1)));
    assert_eq!(get_lag(0, 2_200), None);
    assert_eq!(get_lag(1, 500), None);
}

proptest! {
    #[test]
    fn lag_stays_within_the_samples(ages_ms in vec(0..5_000_u64, 1..50)) {
        let range = ages_ms.iter().copied().fold(400, u64::min)..=ages_ms.iter().copied().fold(400, u64::max);
        prop_assert!(range.contains(&create_availability(0, &ages_ms).get_expected_lag(0).as_millis()));
    }

    #[test]
    fn advertised_lag_is_below_the_playout_delay(
        chunk in prop_oneof![Just(u32::MAX), 0..50_u32],
        ages_ms in vec(prop_oneof![0..5_000_u64, any::<u64>()], 1..4),
        stream_ms in prop_oneof![0..10_000_u64, any::<u64>()],
    ) {
        let lag = create_availability(chunk, &ages_ms).get_lag(0, &create_deadlines(Duration::from_millis(stream_ms)));
        prop_assert!(lag.is_none_or(|lag| lag < PLAYOUT_DELAY));
    }
}

#[test]
fn one_late_segment_raises_the_lag_little_and_lasting_lateness_fully() {
    let mut availability = Availability::default();
    let age = Duration::from_millis(1_500);
    availability.record_segment(0, 0, Some(age));
    assert!(availability.get_expected_lag(0) < Duration::from_millis(100));
    (1..30).for_each(|chunk| availability.record_segment(0, chunk, Some(age)));
    assert!(availability.get_expected_lag(0) > age.scale_by(0.95));
}
