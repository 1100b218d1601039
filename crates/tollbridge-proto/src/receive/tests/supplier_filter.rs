use proptest::collection::vec;
use proptest::prelude::*;

use crate::allocation::Supplier;
use crate::allocation::tests::subscriptions::{Subtree, create_context};
use crate::delivery::tests::base_layer::create_base_layer;
use crate::link::LinkEstimate;
use crate::receive::supplier_filter::{FilterInput, SupplierFilter};
use crate::session::SessionId;
use crate::stream::EpochTag;
use crate::wire::Advertisement;
use crate::{Duration, Instant};

const PARENT: SessionId = SessionId::from_index(0);
const ORIGIN: SessionId = SessionId::from_index(1);

fn create_input(link: &LinkEstimate, base_age_ms: u64) -> FilterInput<'_> {
    FilterInput {
        link,
        base: create_base_layer(base_age_ms),
        epoch: Some(EpochTag(1)),
        queue_delay: Duration::ZERO,
        parents: &[PARENT],
        lacks_base_parent: false,
    }
}

/// Returns the session indices of the suppliers that remain of those with `silences_ms`.
fn list_kept_indices(input: &FilterInput<'_>, silences_ms: &[u64]) -> Vec<usize> {
    let advertisements = vec![Advertisement::for_idle_uplink(0); silences_ms.len()];
    let mut context = create_context(1, &Subtree(1), &advertisements);
    for (supplier, &silence_ms) in context.suppliers.iter_mut().zip(silences_ms) {
        supplier.silence = Duration::from_millis(silence_ms);
        supplier.is_origin = supplier.id == ORIGIN;
    }
    SupplierFilter::default().filter_suppliers(&mut context, input);
    context.suppliers.iter().map(|supplier| supplier.id.get_index()).collect()
}

#[test]
fn parent_is_removed_after_two_missed_heartbeats_that_no_own_queue_explains() {
    let link = LinkEstimate::for_idle_link(6_000);
    let mut input = create_input(&link, 0);
    assert_eq!(list_kept_indices(&input, &[700, 2_000]), [0, 1]);
    assert_eq!(list_kept_indices(&input, &[800, 2_000]), [1]);
    input.queue_delay = Duration::from_millis(100);
    assert_eq!(list_kept_indices(&input, &[800, 2_000]), [0, 1]);
}

#[test]
fn neighbours_that_fell_silent_with_the_base_layer_are_removed_only_if_another_remains() {
    let link = LinkEstimate::for_idle_link(6_000);
    assert_eq!(list_kept_indices(&create_input(&link, 1_000), &[900, 900, 900, 0]), [3]);
    assert_eq!(list_kept_indices(&create_input(&link, 1_000), &[900, 900, 900]), [1, 2]);
}

#[test]
fn silent_origin_stays_while_the_answer_clock_is_stopped() {
    let answer_lag = Duration::from_millis(100);
    let link = LinkEstimate { answer_lag, ..LinkEstimate::for_idle_link(6_000) };
    assert_eq!(list_kept_indices(&create_input(&link, 1_000), &[900, 900, 900, 0]), [1, 3]);
}

#[test]
fn supplier_of_a_lasting_other_epoch_is_removed_and_reported() {
    let mut advertisements = [0, 0].map(Advertisement::for_idle_uplink);
    (advertisements[0].epoch, advertisements[1].epoch) = (EpochTag(2), EpochTag(1));
    let (mut filter, link) = (SupplierFilter::default(), LinkEstimate::for_idle_link(6_000));
    for (now_ms, expected) in [(0, &[][..]), (3_000, &[PARENT])] {
        let mut context = create_context(1, &Subtree(1), &advertisements);
        context.now = Instant::from_test_millis(now_ms);
        assert_eq!(*filter.filter_suppliers(&mut context, &create_input(&link, 0)), *expected);
        assert_eq!(context.suppliers.len(), 2 - expected.len());
    }
}

proptest! {
    #[test]
    fn responsive_supplier_stays_and_its_times_include_the_own_link(
        advertisements in vec(any::<Advertisement>(), 1..6),
        link in any::<LinkEstimate>(),
        base_age_ms in 0..5_000_u64,
    ) {
        let mut context = create_context(1, &Subtree(1), &advertisements);
        SupplierFilter::default().filter_suppliers(&mut context, &create_input(&link, base_age_ms));
        let originals = Supplier::from_advertisements(&advertisements);
        prop_assert_eq!(context.suppliers.len(), originals.len());
        for (kept, original) in context.suppliers.iter().zip(originals) {
            prop_assert!(kept.round_trip >= original.round_trip + link.answer_lag);
            prop_assert!(kept.round_trip >= original.round_trip + link.uplink_queue_delay);
            prop_assert!(kept.timeout > original.timeout + link.downlink.cross_traffic_delay);
        }
    }
}
