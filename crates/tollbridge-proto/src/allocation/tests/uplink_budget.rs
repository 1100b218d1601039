use proptest::collection::vec;
use proptest::prelude::*;

use crate::allocation::{BaseLoad, BudgetController, BudgetInput, HANDOVER_DURATION, Need};
use crate::link::UplinkBudget;
use crate::{Bitrate, Duration, Instant};

const LINK_KBPS: u64 = 10_000;

/// Creates the input of a link that admits nine tenths of what it tolerates.
fn create_input(max_upload_kbps: Option<u64>) -> BudgetInput {
    let limit = Bitrate::from_kbps(max_upload_kbps.unwrap_or(LINK_KBPS));
    BudgetInput {
        measured: UplinkBudget { admission_limit: limit * 9 / 10, shedding_limit: limit },
        debt: Duration::ZERO,
        origin_marginal_value: None,
        origin_base_load: None,
        horizon: Duration::from_secs(3),
        is_enabled: true,
        is_allowed: true,
        max_upload: max_upload_kbps.map(Bitrate::from_kbps),
        max_layer_count: crate::LAYER_COUNT,
        remaining_quota_bytes: None,
    }
}

/// Returns the budget, the shedding limit and the limit of a handover notice, in kbit/s.
fn run_tick(
    controller: &mut BudgetController,
    millis: u64,
    input: BudgetInput,
) -> (u64, u64, Option<u64>) {
    let now = Instant::from_test_millis(millis);
    controller.update_limits(now, &input);
    let notice_kbps = controller.poll_handover(now).map(Bitrate::as_kbps);
    (controller.get_budget().as_kbps(), controller.get_shedding_limit().as_kbps(), notice_kbps)
}

#[test]
fn origin_with_only_base_children_admits_more_until_its_debt_sheds_children() {
    let is_budget_whole = |stripe: Option<usize>, debt_ms| {
        let input = BudgetInput {
            debt: Duration::from_millis(debt_ms),
            origin_marginal_value: stripe.map(|stripe| Need::for_leaf(stripe).value),
            ..create_input(None)
        };
        run_tick(&mut BudgetController::default(), 0, input).0 == 9_000
    };
    let stripes = [None, Some(1), Some(0)];
    assert_eq!(stripes.map(|stripe| is_budget_whole(stripe, 850)), [false, false, true]);
    assert!(!is_budget_whole(Some(0), 950));
}

/// Returns the budget and the shedding limit of an origin with `child_count` base children.
fn compute_origin_limits(child_count: u32, base_kbps: u64, debt_ms: u64) -> (u64, u64) {
    let input = BudgetInput {
        debt: Duration::from_millis(debt_ms),
        origin_marginal_value: Some(Need::for_leaf(0).value),
        origin_base_load: Some(BaseLoad { child_count, rate: Bitrate::from_kbps(base_kbps) }),
        ..create_input(None)
    };
    let (budget_kbps, limit_kbps, _) = run_tick(&mut BudgetController::default(), 0, input);
    (budget_kbps, limit_kbps)
}

#[test]
fn debt_of_backlogs_costs_an_origin_no_base_slot() {
    assert_eq!(compute_origin_limits(29, 300, 1_400), (9_000, 9_000));
    assert!(compute_origin_limits(1, 300, 1_400).1 < 9_000);
    assert!(compute_origin_limits(29, 300, 2_500).1 < 7_000);
}

#[test]
fn last_base_slot_of_an_origin_may_exceed_only_the_admission_limit() {
    assert_eq!(compute_origin_limits(12, 700, 0), (9_100, LINK_KBPS));
    assert_eq!(compute_origin_limits(13, 700, 0), (9_100, LINK_KBPS));
    assert_eq!(compute_origin_limits(7, 1_280, 0), (9_000, LINK_KBPS));
}

#[test]
fn lower_user_limit_sheds_children_only_after_a_handover_with_repeated_notices() {
    let disallowed = BudgetInput { is_allowed: false, ..create_input(None) };
    for (input, budget, limit) in [(disallowed, 0, 0), (create_input(Some(1_000)), 900, 1_000)] {
        let controller = &mut BudgetController::default();
        assert_eq!(run_tick(controller, 0, create_input(None)), (9_000, LINK_KBPS, None));
        assert_eq!(run_tick(controller, 100, input), (budget, LINK_KBPS, Some(limit)));
        assert_eq!(run_tick(controller, 200, input), (budget, LINK_KBPS, None));
        assert_eq!(run_tick(controller, 2_000, input), (budget, LINK_KBPS, Some(limit)));
        assert_eq!(run_tick(controller, 2_100, input), (budget, limit, None));
    }
}

#[test]
fn slower_or_collapsed_link_sheds_children_at_once() {
    let slower = BudgetInput { max_upload: None, ..create_input(Some(1_000)) };
    let collapsed = BudgetInput { is_enabled: false, is_allowed: false, ..create_input(None) };
    for (input, expected) in [(slower, (900, 1_000, None)), (collapsed, (0, 0, None))] {
        let controller = &mut BudgetController::default();
        run_tick(controller, 0, create_input(None));
        assert_eq!(run_tick(controller, 100, input), expected);
    }
}

#[test]
fn debt_lowers_the_budget_before_the_shedding_limit() {
    let [none, short, long] = [300, 800, 2_000].map(|debt_ms| {
        let input = BudgetInput { debt: Duration::from_millis(debt_ms), ..create_input(None) };
        run_tick(&mut BudgetController::default(), 0, input)
    });
    assert_eq!(none, (9_000, LINK_KBPS, None));
    assert!(short.0 < none.0 && short.1 == LINK_KBPS, "{short:?}");
    assert!(long.0 < short.0 && long.1 < LINK_KBPS, "{long:?}");
}

proptest! {
    #[test]
    fn limits_follow_the_input_at_most_one_handover_after_its_last_change(
        steps in vec((prop::option::of(0..LINK_KBPS), any::<(bool, bool)>(), 0..4_000_u64), 1..20),
    ) {
        let (mut controller, mut input, mut millis) = (BudgetController::default(), create_input(None), 0);
        for (max_upload_kbps, (is_enabled, is_allowed), debt_ms) in steps {
            let debt = Duration::from_millis(debt_ms);
            input = BudgetInput { is_enabled, is_allowed, debt, ..create_input(max_upload_kbps) };
            millis += 100;
            let (budget, limit, _) = run_tick(&mut controller, millis, input);
            prop_assert!(budget <= limit && limit <= LINK_KBPS);
            prop_assert!(budget == 0 || (is_enabled && is_allowed));
        }
        let expected = run_tick(&mut BudgetController::default(), 0, input);
        prop_assert_eq!(run_tick(&mut controller, millis + HANDOVER_DURATION.as_millis(), input), expected);
    }
}
