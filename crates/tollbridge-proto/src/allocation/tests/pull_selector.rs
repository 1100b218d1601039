use super::PLAYOUT_DELAY;
use crate::allocation::pull_selector::PullSelector;
use crate::allocation::{Need, Supplier};
use crate::wire::{Advertisement, StripeSet};

/// Samples `holder_count` idle holders until the mean has settled, and returns whether `need` is pulled.
fn settle_pull(
    selector: &mut PullSelector,
    need: &Need,
    holder_count: usize,
    max_cost: f32,
) -> bool {
    let advertisements = vec![Advertisement::for_idle_uplink(0); holder_count];
    let suppliers = Supplier::from_advertisements(&advertisements);
    (0..30).for_each(|_| selector.update_stripe(need, &suppliers, PLAYOUT_DELAY, Some(max_cost)));
    selector.is_pulled(need.stripe)
}

#[test]
fn pull_starts_on_several_idle_holders_and_outlasts_the_idle_uplink_that_it_takes() {
    let (mut selector, need) = (PullSelector::default(), Need::for_leaf(1));
    let states = [1, 3, 1, 0].map(|count| settle_pull(&mut selector, &need, count, 5_000.0));
    assert_eq!(states, [false, true, true, true]);
}

#[test]
fn each_further_stripe_needs_more_idle_uplink() {
    let mut selector = PullSelector::default();
    let states =
        [1, 2, 3].map(|stripe| settle_pull(&mut selector, &Need::for_leaf(stripe), 4, 5_000.0));
    assert_eq!(states, [true, true, false]);
    selector.retain_stripes(StripeSet::from_count(2));
    assert_eq!([1, 2].map(|stripe| selector.is_pulled(stripe)), [true, false]);
}

#[test]
fn base_layer_relayed_stripe_and_cheap_parent_stay_pushed() {
    let relayed = Need { expected_subtree_size: 2.0, ..Need::for_leaf(1) };
    for (need, max_cost) in
        [(Need::for_leaf(0), 5_000.0), (relayed, 5_000.0), (Need::for_leaf(1), 0.0)]
    {
        assert!(!settle_pull(&mut PullSelector::default(), &need, 8, max_cost), "{need:?}");
    }
}
