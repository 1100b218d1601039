use proptest::prelude::*;

use super::PLAYOUT_DELAY;
use crate::allocation::value::*;
use crate::stream::Layout;
use crate::wire::Demand;
use crate::{Bitrate, Duration, LAYER_COUNT};

fn compute_max_value(layer: usize) -> u16 {
    compute_value(layer, 2.0, f32::MAX)
}

#[test]
fn seed_ranks_between_every_enhancement_child_and_every_base_child() {
    for layer in 1..LAYER_COUNT {
        assert!(compute_value(layer, 0.0, 1.0) < compute_value(layer - 1, 0.0, 1.0));
        assert!(
            compute_value(layer, 0.0, 1.0) + SEED_VALUE > compute_max_value(1) + PREEMPTION_MARGIN
        );
        assert!(compute_max_value(layer) + SEED_VALUE < compute_value(0, 0.0, 1.0));
    }
}

#[test]
fn unserved_relay_outbids_a_playing_leaf_in_a_shortage() {
    let rate = Bitrate::from_kbps(325);
    let is_outbidding = |slot_count: u64, is_shortage| {
        let subtree_size = predict_subtree_size(1, rate * slot_count, rate, is_shortage);
        compute_value(0, 0.0, subtree_size) > compute_value(0, 1.0, 1.0) + PREEMPTION_MARGIN
    };
    assert!(is_outbidding(6, true));
    assert!(!is_outbidding(6, false) && !is_outbidding(2, true));
}

#[test]
fn lag_that_leaves_no_time_for_a_request_costs_more_than_a_layer() {
    let get_cost = |share| compute_delay_cost(PLAYOUT_DELAY.scale_by(share), PLAYOUT_DELAY, 1.0);
    assert!(get_cost(0.3) < f32::from(LAYER_VALUE) / 4.0);
    assert!(get_cost(0.6) - get_cost(0.3) > f32::from(LAYER_VALUE));
}

#[test]
fn false_subtree_size_adds_no_more_delay_cost_than_512_peers() {
    let get_cost = |size| compute_delay_cost(Duration::from_millis(500), PLAYOUT_DELAY, size);
    assert!(get_cost(256.0) < get_cost(512.0));
    assert_eq!(get_cost(u16::MAX.into()), get_cost(512.0));
}

proptest! {
    #[test]
    fn value_grows_with_commitment_and_subtree(layer in 0..LAYER_COUNT, commitment in 0.0..1.0_f32, size in 1.0..70_000.0_f32) {
        let value = compute_value(layer, commitment, size);
        prop_assert!(compute_value(layer, commitment + 0.5, size) >= value);
        prop_assert!(compute_value(layer, commitment, size * 2.0) >= value);
    }

    #[test]
    fn limit_keeps_honest_values_and_bounds_others(layout: Layout, stripe in 0..32_u8, stated: u16, size in 0.0..70_000.0_f32) {
        let layer = layout.get_layer(stripe.into());
        let honest = compute_value(layer, 1.0, size);
        prop_assert_eq!(limit_value(Demand { stripe, value: honest }, &layout), honest);
        let limited = limit_value(Demand { stripe, value: stated }, &layout);
        prop_assert!((compute_value(layer, 0.0, 1.0)..=compute_max_value(layer)).contains(&limited));
    }

    #[test]
    fn delay_cost_is_convex_and_grows_with_the_subtree(lag_ms in 0..2_000_u64, size in 1.0..256.0_f32) {
        let get_cost = |extra_ms, size| compute_delay_cost(Duration::from_millis(lag_ms + extra_ms), PLAYOUT_DELAY, size);
        let [low, middle, high] = [0, 200, 400].map(|extra_ms| get_cost(extra_ms, size));
        prop_assert!(low < middle && middle - low < high - middle);
        prop_assert!(get_cost(200, size * 2.0) > middle);
    }

    #[test]
    fn debt_limit_grows_with_value_and_stays_below_the_playout_delay(value: u16, lowest_value: Option<u16>) {
        let get_limit = |value| get_debt_limit(value, lowest_value, PLAYOUT_DELAY);
        prop_assert!(Duration::ZERO < get_limit(0) && get_limit(0) <= get_limit(value));
        prop_assert!(get_limit(value) <= get_limit(u16::MAX) && get_limit(u16::MAX) < PLAYOUT_DELAY);
    }
}

#[test]
fn only_a_base_answer_for_a_large_subtree_precedes_the_older_answers_to_leaves() {
    let get_advance = |value| compute_answer_value(value, false) - value;
    assert_eq!(get_advance(compute_value(0, 1.0, 16.0)), RELAYED_BASE_VALUE);
    assert_eq!(get_advance(compute_max_value(0)), RELAYED_BASE_VALUE);
    assert_eq!(get_advance(compute_value(0, 1.0, 8.0)), 0);
    let symmetric_value = compute_value(0, SYMMETRIC_NAT_COMMITMENT, 1.0);
    assert_eq!(compute_answer_value(symmetric_value, true), symmetric_value);
    assert_eq!(get_advance(compute_max_value(1)), 0);
}
