use proptest::collection::vec;
use proptest::prelude::*;

use crate::allocation::Price;
use crate::{Bitrate, Duration};

const STRIPE_RATE: Bitrate = Bitrate::from_kbps(300);

/// Updates `price` every 100 ms. Each of `unmet_values` stands for one bidder for one stripe.
fn run_updates(price: &mut Price, count: usize, spare_kbps: u64, unmet_values: &[u16]) -> u16 {
    for _ in 0..count {
        let unmet = unmet_values.iter().map(|&value| (value, STRIPE_RATE));
        price.update(
            Duration::from_millis(100),
            Bitrate::from_kbps(spare_kbps),
            STRIPE_RATE,
            unmet,
        );
    }
    price.get_value()
}

#[test]
fn price_rises_to_the_highest_unmet_value_and_falls_to_the_floor() {
    let mut price = Price::new(200);
    assert_eq!(run_updates(&mut price, 600, 0, &[1_000, 3_000]), 3_000);
    assert!(price.has_unmet_demand());
    assert_eq!(run_updates(&mut price, 600, 1_000, &[]), 200);
    assert!(!price.has_unmet_demand());
}

#[test]
fn step_grows_with_the_bidders_up_to_a_bound() {
    let take_step =
        |bidder_count| run_updates(&mut Price::new(0), 1, 0, &vec![3_000; bidder_count]);
    assert!(take_step(0) < take_step(1) && take_step(1) < take_step(2));
    assert_eq!(take_step(100), take_step(10_000));
}

#[test]
fn bidder_that_leaves_a_free_slot_unused_offers_no_load() {
    let mut price = Price::new(0);
    assert_eq!(run_updates(&mut price, 50, STRIPE_RATE.as_kbps(), &[3_000; 20]), 0);
    assert!(!price.has_unmet_demand());
}

proptest! {
    #[test]
    fn price_stays_between_the_floor_and_the_highest_value(
        floor in 0..3_000_u16,
        steps in vec((any::<u64>(), prop_oneof![Just(0), any::<u64>()], vec(any::<(u16, u64)>(), 0..5)), 1..30),
    ) {
        let mut price = Price::new(floor);
        for (elapsed_micros, spare_bps, unmet) in steps {
            let highest = unmet.iter().map(|(value, _)| *value).fold(price.get_value(), u16::max);
            let unmet = unmet.into_iter().map(|(value, bps)| (value, Bitrate::from_bps(bps)));
            price.update(Duration::from_micros(elapsed_micros), Bitrate::from_bps(spare_bps), STRIPE_RATE, unmet);
            prop_assert!((floor..=highest).contains(&price.get_value()));
        }
    }
}

#[test]
fn free_price_stays_zero_and_still_shows_unmet_demand() {
    let (mut price, rate) = (Price::FREE, Bitrate::from_kbps(300));
    price.update(Duration::from_secs(10), Bitrate::ZERO, rate, [(5_000, rate)].into_iter());
    assert_eq!((price.get_value(), price.has_unmet_demand()), (0, true));
}
