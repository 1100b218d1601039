use proptest::prelude::*;

use crate::allocation::supplier_history::SupplierHistory;
use crate::session::{PublicKey, SessionId};
use crate::{Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
const IDS: [SessionId; 2] = [SessionId::from_index(0), SessionId::from_index(1)];

#[test]
fn record_follows_its_key_and_not_a_reused_session() {
    let mut history = SupplierHistory::default();
    history.record_delivery_ratio(START, IDS[0], 2, 0.5);
    history.start_backoff(START, IDS[0], 2, Duration::from_secs(1));
    history.close_session(IDS[0], PublicKey([1; 32]));
    history.open_session(IDS[0], PublicKey([2; 32]));
    history.open_session(IDS[1], PublicKey([1; 32]));
    assert_eq!(IDS.map(|id| history.get_delivery_ratio(START, id, 2)), [1.0, 0.5]);
    assert_eq!(IDS.map(|id| history.is_backed_off(START, id, 2)), [false, true]);
    assert!(!history.is_backed_off(START, IDS[1], 3));
}

proptest! {
    #[test]
    fn delivery_ratio_rises_back_to_one(ratio in 0.0..1.0_f32, age_ms in 0..60_000_u64) {
        let mut history = SupplierHistory::default();
        history.record_delivery_ratio(START, IDS[0], 0, ratio);
        let ratios = [0, age_ms, 60_000]
            .map(|now_ms| history.get_delivery_ratio(Instant::from_test_millis(now_ms), IDS[0], 0));
        prop_assert!(ratios.is_sorted() && (ratios[0] - ratio).abs() < 1e-6 && ratios[2] == 1.0);
    }
}
