use proptest::prelude::*;

use super::PLAYOUT_DELAY;
use crate::Duration;
use crate::allocation::{Need, Supplier, value};
use crate::session::SessionId;
use crate::wire::Advertisement;

fn create_supplier(advertisement: &Advertisement) -> Supplier<'_> {
    Supplier::new(SessionId::from_index(0), advertisement)
}

#[test]
fn ask_is_the_price_with_spare_uplink_and_outbids_a_child_without() {
    let (mut advertisement, need) = (Advertisement::for_idle_uplink(100), Need::for_leaf(1));
    assert_eq!(create_supplier(&advertisement).get_ask(&need), Some(100));
    advertisement.spare_kbps = 0;
    assert_eq!(create_supplier(&advertisement).get_ask(&need), None);
    advertisement.lowest_value = Some(500);
    assert_eq!(
        create_supplier(&advertisement).get_ask(&need),
        Some(500 + value::PREEMPTION_MARGIN)
    );
    advertisement.lowest_value = Some(need.value);
    assert_eq!(create_supplier(&advertisement).get_ask(&need), None);
}

#[test]
fn only_a_relay_gets_the_discount_of_an_unseeded_stripe() {
    let leaf = Need::for_leaf(15);
    let relay = Need { expected_subtree_size: 4.0, ..leaf };
    let mut advertisement = Advertisement::for_idle_uplink(leaf.value + 1);
    assert_eq!(create_supplier(&advertisement).get_ask(&relay), None);
    advertisement.unseeded.insert(15);
    assert_eq!(create_supplier(&advertisement).get_ask(&relay), Some(0));
    assert_eq!(create_supplier(&advertisement).get_ask(&leaf), None);
}

#[test]
fn pause_cost_counts_the_hop_and_is_zero_without_a_higher_lag() {
    let advertisement = Advertisement::for_idle_uplink(0);
    let near = create_supplier(&advertisement);
    let distant = Supplier { round_trip: Duration::from_millis(200), ..near };
    let need = Need { lag: near.predict_lag(&Need::for_leaf(0)).unwrap(), ..Need::for_leaf(0) };
    assert_eq!(near.get_pause_cost(&need), 0.0);
    assert!(distant.get_pause_cost(&need) > 0.0);
    assert_eq!(distant.get_pause_cost(&Need { lag: PLAYOUT_DELAY, ..need }), 0.0);
}

#[test]
fn cost_grows_with_price_lag_round_trip_and_a_slow_uplink() {
    let get_cost =
        |supplier: Supplier<'_>| supplier.get_cost(&Need::for_leaf(1), PLAYOUT_DELAY).unwrap();
    let [reference, mut priced, mut late, mut slow] = [0; 4].map(Advertisement::for_idle_uplink);
    priced.price = 100;
    late.set_lag(1, Duration::from_millis(500));
    slow.budget_kbps = 500;
    let distant =
        Supplier { round_trip: Duration::from_millis(300), ..create_supplier(&reference) };
    for supplier in [&priced, &late, &slow].map(create_supplier).into_iter().chain([distant]) {
        assert!(get_cost(supplier) > get_cost(create_supplier(&reference)), "{supplier:?}");
    }
}

proptest! {
    #[test]
    fn any_advertisement_has_an_affordable_ask_and_a_finite_cost_or_neither(
        advertisement: Advertisement,
        stripe in 0..16_usize,
        expected_subtree_size in 1.0..70_000.0_f32,
        round_trip_micros: u64,
    ) {
        let need = Need { expected_subtree_size, ..Need::for_leaf(stripe) };
        let round_trip = Duration::from_micros(round_trip_micros);
        let supplier = Supplier { round_trip, ..create_supplier(&advertisement) };
        let cost = supplier.get_cost(&need, PLAYOUT_DELAY);
        prop_assert_eq!(cost.is_some(), supplier.get_ask(&need).is_some());
        if let Some((ask, cost)) = supplier.get_ask(&need).zip(cost) {
            prop_assert!(advertisement.subscribable.contains(stripe) && ask <= need.value);
            prop_assert!(cost.is_finite() && cost >= ask.into());
        }
    }
}
