use proptest::collection::vec;
use proptest::prelude::*;

use super::RoundTrip;
use crate::Duration;

fn create_round_trip(samples_ms: impl IntoIterator<Item = u64>) -> RoundTrip {
    let mut samples = samples_ms.into_iter().map(Duration::from_millis);
    let mut round_trip = RoundTrip::new(samples.next().unwrap());
    samples.for_each(|sample| round_trip.record_sample(sample));
    round_trip
}

#[test]
fn short_sample_moves_the_estimate_further_than_a_long_one() {
    let initial = Duration::from_millis(200);
    let decrease = initial - create_round_trip([200, 100]).get_smoothed();
    let increase = create_round_trip([200, 300]).get_smoothed() - initial;
    assert!(decrease > increase && increase > Duration::ZERO);
}

#[test]
fn jitter_lengthens_the_timeout() {
    let jittered = create_round_trip([100, 300].repeat(20));
    assert!(jittered.get_timeout() > Duration::from_millis(300));
    assert!(jittered.get_timeout() > create_round_trip([200; 40]).get_timeout());
}

proptest! {
    #[test]
    fn estimate_stays_within_the_samples(samples_ms in vec(0..10_000_u64, 1..50)) {
        let round_trip = create_round_trip(samples_ms.clone());
        let range = *samples_ms.iter().min().unwrap()..=*samples_ms.iter().max().unwrap();
        prop_assert!(range.contains(&round_trip.get_smoothed().as_millis()));
        prop_assert!(round_trip.get_timeout() > round_trip.get_smoothed());
    }

    #[test]
    fn estimate_converges_after_any_samples(samples_ms in vec(any::<u64>(), 1..20), steady_ms in 1..2_000_u64) {
        let round_trip = create_round_trip(samples_ms.into_iter().chain([steady_ms; 200]));
        prop_assert!(round_trip.get_smoothed().as_millis().abs_diff(steady_ms) <= 1);
        prop_assert!((steady_ms..steady_ms + 300).contains(&round_trip.get_timeout().as_millis()));
    }
}
