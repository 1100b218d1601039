use proptest::collection::vec;
use proptest::prelude::*;

use crate::receive::requests::request_backoff::RequestBackoff;
use crate::session::SessionId;
use crate::{Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
const HOLDER: SessionId = SessionId::from_index(0);

#[test]
fn second_failure_pauses_its_class_of_stripes_until_a_success() {
    let mut backoff = RequestBackoff::default();
    backoff.record_failure(START, HOLDER, 1, 1.0);
    assert!(!backoff.is_backed_off(START, HOLDER, 1));
    backoff.record_failure(START, HOLDER, 2, 1.0);
    assert_eq!(
        [0, 1, 3].map(|stripe| backoff.is_backed_off(START, HOLDER, stripe)),
        [false, true, true]
    );
    assert!(!backoff.is_backed_off(START, SessionId::from_index(1), 1));
    backoff.record_success(HOLDER, 1);
    assert!(!backoff.is_backed_off(START, HOLDER, 1));
}

proptest! {
    #[test]
    fn pause_ends_within_a_second_of_any_failures(failures in vec((0..900_u64, 0.0..1.0), 1..30)) {
        let (mut backoff, mut now) = (RequestBackoff::default(), START);
        for (gap_ms, jitter) in failures {
            now += Duration::from_millis(gap_ms);
            backoff.record_failure(now, HOLDER, 0, jitter);
            prop_assert!(!backoff.is_backed_off(now + Duration::from_secs(1), HOLDER, 0));
        }
    }
}
