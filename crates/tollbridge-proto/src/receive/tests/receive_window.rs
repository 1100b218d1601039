use proptest::collection::vec;
use proptest::prelude::*;

use crate::delivery::tests::base_layer::create_base_layer;
use crate::receive::flow::receive_window::{ReceiveWindow, compute_base_window_bytes};
use crate::{Bitrate, Duration};

const HEADROOM: Bitrate = Bitrate::from_kbps(10_000);
const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Records `completed_bytes` between two updates, and returns the limit.
fn run_round(window: &mut ReceiveWindow, queue_delay_ms: u64, completed_bytes: u64) -> Option<u64> {
    let delays = (Duration::from_millis(queue_delay_ms), Duration::ZERO);
    window.update(delays, (HEADROOM * 2, HEADROOM), ROUND_TRIP);
    window.record_completion(completed_bytes);
    window.update(delays, (HEADROOM * 2, HEADROOM), ROUND_TRIP);
    window.get_limit()
}

#[test]
fn window_grows_without_a_queue_shrinks_with_one_and_closes_with_a_long_one() {
    let mut window = ReceiveWindow::default();
    let initial = window.get_limit();
    let grown = run_round(&mut window, 0, 50_000);
    assert!(Some(0) < initial && initial < grown);
    assert!(run_round(&mut window, 250, 50_000) < grown && window.is_queued());
    assert_eq!(run_round(&mut window, 1_500, 0), None);
}

#[test]
fn answers_to_a_full_window_queue_for_less_than_the_target_beside_the_pushes() {
    let mut window = ReceiveWindow::default();
    let limit = run_round(&mut window, 0, u32::MAX.into()).unwrap();
    let queue_delay = HEADROOM.get_transfer_time(limit) - ROUND_TRIP;
    assert!(Duration::ZERO < queue_delay && queue_delay < Duration::from_millis(100));
}

#[test]
fn queue_of_another_flow_widens_the_window_like_a_longer_round_trip() {
    let (mut window, delay) = (ReceiveWindow::default(), Duration::from_secs(1));
    window.record_completion(u32::MAX.into());
    window.update((delay, delay), (HEADROOM * 2, HEADROOM), ROUND_TRIP);
    assert!(window.get_limit() > Some(HEADROOM.get_transfer_bytes(ROUND_TRIP + delay)));
    assert_eq!((window.get_queue_delay(), window.is_queued()), (delay, false));
}

#[test]
fn overload_closes_the_window_for_some_updates() {
    let mut window = ReceiveWindow::default();
    window.record_overload();
    assert_eq!(run_round(&mut window, 0, 0), None);
    assert!((0..20).any(|_| run_round(&mut window, 0, 0).is_some()));
}

proptest! {
    #[test]
    fn window_is_bounded_and_reopens_after_any_history(rounds in vec((prop_oneof![0..200_u64, any::<u64>()], any::<u32>()), 0..50)) {
        let mut window = ReceiveWindow::default();
        let initial = window.get_limit();
        for (queue_delay_ms, bytes) in rounds {
            let limit = run_round(&mut window, queue_delay_ms, bytes.into());
            prop_assert!(limit < Some(HEADROOM.get_transfer_bytes(Duration::from_secs(1))));
            prop_assert_eq!(limit.is_none(), window.is_closed());
        }
        prop_assert!(run_round(&mut window, 0, 0) >= initial);
    }
}

#[test]
fn base_window_grows_with_the_gap_or_the_answer_lag_until_the_layer_has_stopped() {
    let compute_bytes = |age_ms, lag_ms, is_closed| {
        let (rate, answer_lag) = (Bitrate::from_kbps(320), Duration::from_millis(lag_ms));
        compute_base_window_bytes(create_base_layer(age_ms), rate, answer_lag, is_closed)
    };
    assert_eq!([false, true].map(|is_closed| compute_bytes(100, 0, is_closed)), [10_000, 0]);
    assert_eq!(compute_bytes(100, 1_000, true), 12_000);
    assert_eq!(compute_bytes(1_400, 500, true), 12_000);
    assert_eq!(compute_bytes(1_400, 0, false), 22_000);
    assert_eq!(compute_bytes(60_000, 0, false), 10_000);
}
