use crate::Duration;
use crate::delivery::{BaseLayer, RecoveryState};

pub const HORIZON: Duration = Duration::from_secs(3);

pub fn create_base_layer(age_ms: u64) -> BaseLayer {
    BaseLayer::new(Duration::from_millis(age_ms), HORIZON)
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
fn neighbour_is_suspect_only_if_it_fell_silent_with_the_base_layer() {
    let is_suspect = |base: BaseLayer, ms| base.is_neighbour_suspect(Duration::from_millis(ms));
    assert!(is_suspect(create_base_layer(1_000), 900));
    assert!(!is_suspect(create_base_layer(1_000), 300));
    assert!(!is_suspect(create_base_layer(500), 900));
    assert!(!is_suspect(BaseLayer::new(Duration::MAX, HORIZON), 900));
}
