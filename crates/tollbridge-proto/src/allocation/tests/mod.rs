//! Tests of each component, and the builders that the tests of other modules share.

mod backup_parent;
mod child_table;
mod cpu_limit;
mod forward_selector;
mod layer_controller;
mod parent_selector;
mod price;
mod secondary_parents;
mod stripe_selector;
pub mod subscriptions;
mod supplier;
mod supplier_history;
mod uplink_allocator;
mod uplink_budget;
mod value;

use proptest::prelude::*;

use super::value::compute_value;
use super::{Need, Supplier};
use crate::Duration;
use crate::parameters::get_stripe_wire_rate;
use crate::session::SessionId;
use crate::stream::{Layout, MAX_STRIPE_COUNT};
use crate::wire::{Advertisement, Reachability, StripeSet};

const PLAYOUT_DELAY: Duration = Duration::from_secs(2);

impl Need {
    /// Creates the need of a leaf for `stripe` of the default layout.
    pub(crate) fn for_leaf(stripe: usize) -> Self {
        let layout = Layout::default();
        Self {
            stripe,
            value: compute_value(layout.get_layer(stripe), 0.0, 1.0),
            rate: get_stripe_wire_rate(&layout, stripe),
            subtree_size: 1,
            expected_subtree_size: 1.0,
            lag: Duration::ZERO,
        }
    }
}

impl Advertisement {
    /// Creates the advertisement of an idle 20 Mbit/s uplink that has every stripe without lag.
    pub(crate) fn for_idle_uplink(price: u16) -> Self {
        let mut advertisement = Self::default();
        (advertisement.budget_kbps, advertisement.spare_kbps) = (20_000, 20_000);
        advertisement.price = price;
        advertisement.subscribable = StripeSet::from_count(MAX_STRIPE_COUNT);
        (0..MAX_STRIPE_COUNT).for_each(|stripe| advertisement.set_lag(stripe, Duration::ZERO));
        advertisement
    }
}

/// Generates what any neighbour may send, with a bias toward the ends of each range.
impl Arbitrary for Advertisement {
    type Parameters = ();
    type Strategy = BoxedStrategy<Self>;

    fn arbitrary_with((): ()) -> Self::Strategy {
        let kbps = || prop_oneof![Just(0), Just(u32::MAX), 0..20_000_u32];
        let value = || prop_oneof![Just(0), Just(u16::MAX), 0..5_000_u16, any::<u16>()];
        let reachability = [Reachability::Open, Reachability::Cone, Reachability::Symmetric];
        let prices = (value(), prop::option::of(value()));
        let stripes =
            (prop::bool::weighted(0.8), any::<bool>(), prop_oneof![0..300_u64, 0..6_000_u64]);
        ((kbps(), kbps()), prices, value(), stripes, prop::sample::select(reachability.to_vec()))
            .prop_map(
                |(rates, prices, debt_ms, (is_subscribable, is_unseeded, lag_ms), reachability)| {
                    let select_stripes =
                        |is_full| StripeSet::from_count(usize::from(is_full) * MAX_STRIPE_COUNT);
                    let mut advertisement = Self::default();
                    (advertisement.budget_kbps, advertisement.spare_kbps) = rates;
                    (advertisement.price, advertisement.lowest_value) = prices;
                    (advertisement.debt_ms, advertisement.reachability) = (debt_ms, reachability);
                    advertisement.subscribable = select_stripes(is_subscribable);
                    advertisement.unseeded = select_stripes(is_unseeded);
                    for stripe in 0..MAX_STRIPE_COUNT {
                        advertisement.set_lag(stripe, Duration::from_millis(lag_ms));
                    }
                    advertisement
                },
            )
            .boxed()
    }
}

impl<'a> Supplier<'a> {
    /// Creates one supplier for each advertisement. Its session index is its index in the slice.
    pub(crate) fn from_advertisements(advertisements: &'a [Advertisement]) -> Vec<Self> {
        let create_supplier = |(index, advertisement)| Self {
            round_trip: Duration::from_millis(50),
            timeout: Duration::from_millis(200),
            ..Self::new(SessionId::from_index(index), advertisement)
        };
        (0..).zip(advertisements).map(create_supplier).collect()
    }
}
