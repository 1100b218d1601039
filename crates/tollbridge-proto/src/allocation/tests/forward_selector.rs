use crate::Instant;
use crate::allocation::forward_selector::ForwardSelector;
use crate::wire::StripeSet;

const STRIPE: usize = 6;

/// Updates a selector every 100 ms for two minutes, and returns whether it forwarded [`STRIPE`] at
/// each update.
fn list_states(is_idle: bool, finds_children: bool) -> Vec<bool> {
    let mut selector = ForwardSelector::new(fastrand::Rng::with_seed(1));
    let stripes = StripeSet::from_iter([STRIPE]);
    let update = |now| {
        let is_relayed = finds_children && selector.is_forwarded(STRIPE);
        let relayed = if is_relayed { stripes } else { StripeSet::EMPTY };
        selector.update(now, relayed, is_idle.then_some(stripes - relayed));
        selector.is_forwarded(STRIPE)
    };
    (0..120_000).step_by(100).map(Instant::from_test_millis).map(update).collect()
}

#[test]
fn busy_uplink_forwards_nothing() {
    assert!(!list_states(false, true).contains(&true));
}

#[test]
fn stripe_that_finds_children_stays() {
    let states = list_states(true, true);
    assert!(states.is_sorted() && !states[10] && states[70]);
}

#[test]
fn trials_without_children_end_and_become_rare() {
    let trial_count =
        list_states(true, false).windows(2).filter(|pair| pair == &[true, false]).count();
    assert!((2..7).contains(&trial_count), "{trial_count} trials in two minutes");
}
