use crate::delivery::RecoveryState;
use crate::receive::flow::credit::{CreditController, CreditInput};
use crate::{Instant, LAYER_COUNT};

const IDLE_INPUT: CreditInput = CreditInput {
    received_count: LAYER_COUNT,
    deliverable_count: None,
    resumable_count: 1,
    blocked_layer: None,
    is_queued: false,
    is_window_closed: false,
    has_cross_traffic: false,
    recovery: RecoveryState::Flowing,
};

fn update_credit(controller: &mut CreditController, now_ms: u64, input: CreditInput) -> usize {
    controller.update_credit(Instant::from_test_millis(now_ms), input).layer_count
}

#[test]
fn enhancements_pause_only_while_the_base_layer_stays_blocked() {
    let mut controller = CreditController::default();
    let input = CreditInput { blocked_layer: Some(0), ..IDLE_INPUT };
    let counts = [0, 50, 300].map(|now_ms| update_credit(&mut controller, now_ms, input));
    assert_eq!(counts, [LAYER_COUNT, LAYER_COUNT, 1]);
}

#[test]
fn blocked_enhancement_starts_no_pause() {
    let mut controller = CreditController::default();
    let input = CreditInput { blocked_layer: Some(1), ..IDLE_INPUT };
    let counts = [0, 1_000].map(|now_ms| update_credit(&mut controller, now_ms, input));
    assert_eq!(counts, [LAYER_COUNT; 2]);
}

#[test]
fn paused_layers_resume_in_order_after_the_queue_and_their_requests() {
    let mut controller = CreditController::default();
    let counts = [
        (0, CreditInput { deliverable_count: Some(2), ..IDLE_INPUT }),
        (500, CreditInput { is_queued: true, ..IDLE_INPUT }),
        (1_000, CreditInput { blocked_layer: Some(2), ..IDLE_INPUT }),
        (1_200, CreditInput { blocked_layer: Some(4), ..IDLE_INPUT }),
        (1_400, IDLE_INPUT),
        (1_600, IDLE_INPUT),
    ]
    .map(|(now_ms, input)| update_credit(&mut controller, now_ms, input));
    assert_eq!(counts, [2, 2, 2, 3, 4, LAYER_COUNT]);
}

#[test]
fn waiting_requests_keep_no_layer_paused_that_the_downlink_has_room_for() {
    let mut controller = CreditController::default();
    update_credit(&mut controller, 0, CreditInput { deliverable_count: Some(1), ..IDLE_INPUT });
    let input = CreditInput { resumable_count: 3, blocked_layer: Some(2), ..IDLE_INPUT };
    let counts = [200, 400, 600, 2_000].map(|now_ms| update_credit(&mut controller, now_ms, input));
    assert_eq!(counts, [2, 3, 3, 3]);
}

#[test]
fn base_credit_waits_for_the_backlog_and_ends_with_a_miss_behind_a_closed_window() {
    let mut controller = CreditController::default();
    let closed = CreditInput { is_window_closed: true, ..IDLE_INPUT };
    let credits = [
        CreditInput { recovery: RecoveryState::Joining, ..IDLE_INPUT },
        CreditInput { blocked_layer: Some(0), ..IDLE_INPUT },
        IDLE_INPUT,
        CreditInput { recovery: RecoveryState::Silent, ..IDLE_INPUT },
        closed,
        CreditInput { recovery: RecoveryState::Missed, ..closed },
        closed,
        IDLE_INPUT,
    ]
    .map(|input| controller.update_credit(Instant::from_test_millis(0), input).has_base);
    assert_eq!(credits, [false, false, true, true, true, false, false, true]);
}

#[test]
fn base_credit_returns_beside_cross_traffic_although_its_requests_wait() {
    let mut controller = CreditController::default();
    let blocked =
        CreditInput { blocked_layer: Some(0), recovery: RecoveryState::Late, ..IDLE_INPUT };
    let credits = [blocked, CreditInput { has_cross_traffic: true, ..blocked }]
        .map(|input| controller.update_credit(Instant::from_test_millis(0), input).has_base);
    assert_eq!(credits, [false, true]);
}
