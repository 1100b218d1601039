use super::subscriptions::{Subtree, create_context, run_upgrades};
use crate::allocation::{SchedulingContext, Subscriptions, value};
use crate::session::SessionId;
use crate::stream::Layout;
use crate::wire::{Advertisement, Demand};
use crate::{Duration, Instant, LAYER_COUNT};

/// The prices of the base parent, of another viewer and of an origin, by session index.
const PRICES: [u16; 3] = [0, 1_000, 2_000];
const ORIGIN: SessionId = SessionId::from_index(2);

/// Updates the backup, and returns the indices of the sessions that have a bid for the base layer.
fn update_backup(
    subscriptions: &mut Subscriptions,
    context: &mut SchedulingContext<'_>,
    is_needed: bool,
) -> Vec<usize> {
    context.suppliers.iter_mut().for_each(|other| other.is_origin = other.id == ORIGIN);
    subscriptions.update_backup(context, is_needed);
    let ids = (0..3).map(SessionId::from_index);
    ids.filter(|&id| subscriptions.build_bids(id).iter().any(|bid| bid.demand.stripe == 0))
        .map(SessionId::get_index)
        .collect()
}

#[test]
fn backup_moves_to_an_origin_and_ends_with_the_need() {
    let advertisements = PRICES.map(Advertisement::for_idle_uplink);
    let mut context = create_context(1, &Subtree(1), &advertisements[..2]);
    let mut subscriptions = run_upgrades(&mut context);
    assert_eq!(update_backup(&mut subscriptions, &mut context, true), [0, 1]);
    let mut context = create_context(1, &Subtree(1), &advertisements);
    assert_eq!(update_backup(&mut subscriptions, &mut context, true), [0, 2]);
    assert_eq!(update_backup(&mut subscriptions, &mut context, false), [0]);
}

#[test]
fn backup_that_sends_no_block_is_replaced() {
    let advertisements = PRICES.map(Advertisement::for_idle_uplink);
    for (block_ms, expected) in [(9_000, [0, 2]), (7_000, [0, 1])] {
        let mut context = create_context(1, &Subtree(1), &advertisements);
        let mut subscriptions = run_upgrades(&mut context);
        update_backup(&mut subscriptions, &mut context, true);
        subscriptions.record_block(Instant::from_test_millis(block_ms), 0, ORIGIN);
        context.now = Instant::from_test_millis(10_000);
        context.suppliers.pop();
        assert_eq!(update_backup(&mut subscriptions, &mut context, true), expected);
    }
}

#[test]
fn backup_replaces_the_top_layer_of_a_full_downlink() {
    let advertisements = PRICES.map(Advertisement::for_idle_uplink);
    let mut context = create_context(3, &Subtree(1), &advertisements);
    let mut subscriptions = run_upgrades(&mut context);
    assert_eq!(subscriptions.layers.get_layer_count(), 3);
    context.uplink_delay = Duration::from_secs(2);
    update_backup(&mut subscriptions, &mut context, true);
    assert_eq!(subscriptions.layers.get_layer_count(), 2);
}

#[test]
fn backup_outbids_only_the_seeds_of_the_top_layer() {
    let demand = Demand { stripe: 0, value: value::BACKUP_BASE_VALUE };
    let max_value = value::limit_value(demand, &Layout::default()) - value::PREEMPTION_MARGIN;
    let is_outbid = |&layer: &usize| {
        value::compute_value(layer, value::RESERVED_COMMITMENT, 1.5) + value::SEED_VALUE
            <= max_value
    };
    assert_eq!((0..LAYER_COUNT).filter(is_outbid).collect::<Vec<_>>(), [LAYER_COUNT - 1]);
}

#[test]
fn backup_takes_the_last_spare_uplink_only_behind_an_uplink_delay() {
    let mut advertisements = PRICES.map(Advertisement::for_idle_uplink);
    for advertisement in &mut advertisements[1..] {
        advertisement.spare_kbps = advertisement.budget_kbps / 4;
    }
    for (uplink_delay_s, expected) in [(0, &[0][..]), (2, &[0, 2])] {
        let mut context = create_context(1, &Subtree(1), &advertisements);
        let mut subscriptions = run_upgrades(&mut context);
        context.uplink_delay = Duration::from_secs(uplink_delay_s);
        assert_eq!(update_backup(&mut subscriptions, &mut context, true), expected);
    }
}
