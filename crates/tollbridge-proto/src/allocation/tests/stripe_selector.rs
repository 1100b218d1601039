use super::subscriptions::{Subtree, create_context, run_upgrades};
use crate::allocation::stripe_selector::StripeSelector;
use crate::stream::Layout;
use crate::wire::{Advertisement, StripeSet};

#[test]
fn dropped_layer_is_retained_only_for_a_subtree_and_with_downlink_to_spare() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    for (subtree_size, may_retain, expected_count) in [(1, true, 1), (5, false, 1), (5, true, 2)] {
        let subtree = Subtree(subtree_size);
        let mut context = create_context(2, &subtree, &advertisements);
        let mut subscriptions = run_upgrades(&mut context);
        let mut selector = StripeSelector::new(fastrand::Rng::with_seed(1));
        for layer_count in [2, 1] {
            subscriptions.layers.limit_layers(layer_count);
            selector.update_needs(
                &context,
                &subscriptions.layers,
                &subscriptions.parents,
                may_retain,
            );
        }
        let expected =
            StripeSet::from_count(Layout::default().get_cumulative_stripe_count(expected_count));
        assert_eq!(
            (selector.get_received(), selector.get_reserved()),
            (expected, StripeSet::EMPTY)
        );
        assert!(selector.get_needs().iter().map(|need| need.stripe).eq(expected.iter()));
        assert!(selector.get_needs().is_sorted_by_key(|need| std::cmp::Reverse(need.value)));
    }
}
