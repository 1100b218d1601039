use proptest::collection::vec;
use proptest::prelude::*;

use super::subscriptions::{Subtree, create_context, run_upgrades};
use crate::allocation::{Credit, Need, RelayState, SchedulingContext, Subscriptions};
use crate::session::SessionId;
use crate::wire::{Advertisement, ChunkMask};
use crate::{Bitrate, Duration, LAYER_COUNT};

const PARENT: SessionId = SessionId::from_index(0);
const SECONDARY: SessionId = SessionId::from_index(1);

/// A leaf that passes the given chunks to secondary children.
struct SecondaryRelay(ChunkMask);

impl RelayState for SecondaryRelay {
    fn get_subtree_size(&self, _: usize) -> u16 {
        1
    }

    fn get_relayed_chunks(&self, _: usize) -> ChunkMask {
        self.0
    }

    fn get_expected_lag(&self, _: usize) -> Duration {
        Duration::ZERO
    }

    fn get_newest_chunk(&self, _: usize) -> Option<u32> {
        None
    }
}

/// Creates an expensive parent, and `count` neighbours whose spare uplink is below one stripe.
fn create_advertisements(count: usize) -> Vec<Advertisement> {
    let mut small = Advertisement::for_idle_uplink(5_000);
    (small.budget_kbps, small.spare_kbps) = (250, 150);
    [vec![Advertisement::for_idle_uplink(5_000)], vec![small; count]].concat()
}

/// Returns subscriptions whose base layer [`PARENT`] has pushed for 10 s, and their context.
fn subscribe_base(advertisements: &[Advertisement]) -> (Subscriptions, SchedulingContext<'_>) {
    let mut context = create_context(LAYER_COUNT, &Subtree(1), &advertisements[..1]);
    context.max_layer_count = 1;
    let mut subscriptions = run_upgrades(&mut context);
    subscriptions.set_credit(&context, Credit { has_base: true, layer_count: 1 }, |_| None);
    let mut context = create_context(LAYER_COUNT, &Subtree(1), advertisements);
    context.now += Duration::from_secs(10);
    (subscriptions, context)
}

/// Bids, has the receiver grant `phase_count` of the offered phases, and returns them.
fn move_phases(
    subscriptions: &mut Subscriptions,
    context: &SchedulingContext<'_>,
    phase_count: usize,
) -> Option<ChunkMask> {
    let id = subscriptions.place_secondary_bid(context, &Need::for_leaf(0), None)?;
    let offered = get_chunks(subscriptions, id).iter_phases();
    let chunks = offered.take(phase_count).map(ChunkMask::from_chunk).collect();
    subscriptions.handle_secondary_grant(0, id, chunks);
    Some(chunks)
}

fn get_chunks(subscriptions: &Subscriptions, id: SessionId) -> ChunkMask {
    subscriptions.build_bids(id).iter().map(|bid| bid.chunks).collect()
}

#[test]
fn parent_keeps_its_chunks_until_a_grant_of_offered_chunks() {
    let advertisements = create_advertisements(1);
    let (mut subscriptions, context) = subscribe_base(&advertisements);
    let receiver = subscriptions.place_secondary_bid(&context, &Need::for_leaf(0), None);
    assert_eq!(receiver, Some(SECONDARY));
    assert_eq!(subscriptions.build_bids(SECONDARY)[0].demand, Need::for_leaf(0).get_demand());
    let offered = get_chunks(&subscriptions, SECONDARY);
    subscriptions.handle_secondary_grant(0, SECONDARY, ChunkMask::ALL);
    assert_eq!(get_chunks(&subscriptions, PARENT), ChunkMask::ALL);
    subscriptions.handle_secondary_grant(0, SECONDARY, offered);
    assert_eq!(get_chunks(&subscriptions, PARENT), ChunkMask::ALL - offered);
    assert_eq!(subscriptions.list_parents()[..], [PARENT, SECONDARY]);
}

#[test]
fn secondary_bid_needs_an_expensive_parent_and_a_smaller_idle_supplier_with_a_low_lag() {
    let changes: [fn(&mut [Advertisement]); 7] = [
        |all| all[0].price = 900,
        |all| all[1].price = 8_500,
        |all| all[1].budget_kbps = all[0].budget_kbps,
        |all| all[1].spare_kbps = 40,
        |all| all[1].debt_ms = 500,
        |all| all[1].set_lag(0, Duration::from_secs(1)),
        |all| all[1].subscribable.remove(0),
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut advertisements = create_advertisements(1);
        apply_change(&mut advertisements);
        let (mut subscriptions, context) = subscribe_base(&advertisements);
        assert_eq!(move_phases(&mut subscriptions, &context, 3), None, "change {index}");
    }
}

#[test]
fn relayed_chunks_stay_with_the_parent() {
    let (advertisements, relay) = (
        create_advertisements(1),
        SecondaryRelay([2, 5].map(ChunkMask::from_chunk).into_iter().collect()),
    );
    let (mut subscriptions, mut context) = subscribe_base(&advertisements);
    context.relay = &relay;
    assert_eq!(move_phases(&mut subscriptions, &context, 7), Some(ChunkMask::ALL - relay.0));
}

#[test]
fn chunks_return_to_the_parent_after_silence_a_new_child_or_a_downlink_collapse() {
    let changes: [fn(&mut SchedulingContext<'_>); 3] = [
        |context| context.suppliers.truncate(1),
        |context| context.relay = &Subtree(2),
        |context| context.downlink_capacity = Bitrate::from_kbps(400),
    ];
    let advertisements = create_advertisements(1);
    for apply_change in changes {
        let (mut subscriptions, mut context) = subscribe_base(&advertisements);
        let chunks = move_phases(&mut subscriptions, &context, 3).unwrap();
        subscriptions.update_secondary_parents(&context);
        assert_eq!(get_chunks(&subscriptions, SECONDARY), chunks);
        while subscriptions.parents.poll_changed_supplier().is_some() {}
        apply_change(&mut context);
        subscriptions.update_secondary_parents(&context);
        assert_eq!(get_chunks(&subscriptions, PARENT), ChunkMask::ALL);
        let changed = [(); 2].map(|()| subscriptions.parents.poll_changed_supplier());
        assert_eq!(changed, [Some(PARENT), Some(SECONDARY)]);
    }
}

#[test]
fn late_segments_count_against_the_secondary_parent_that_owes_them() {
    let advertisements = create_advertisements(1);
    let (mut subscriptions, mut context) = subscribe_base(&advertisements);
    let chunk = move_phases(&mut subscriptions, &context, 1).unwrap().iter_phases().next().unwrap();
    let parent_bids = subscriptions.build_bids(PARENT);
    subscriptions.advance_credit(0, chunk, 100);
    assert_eq!(subscriptions.build_bids(SECONDARY)[0].first_chunk, Some(100));
    assert_eq!(subscriptions.build_bids(PARENT), parent_bids);
    (0..6).for_each(|_| subscriptions.record_delivery(0, chunk, false));
    subscriptions.update_secondary_parents(&context);
    assert!(subscriptions.parents.has_working_parent(0));
    assert_eq!(get_chunks(&subscriptions, PARENT), ChunkMask::ALL);
    context.now += Duration::from_secs(10);
    assert_eq!(move_phases(&mut subscriptions, &context, 1), None);
}

proptest! {
    #[test]
    fn each_phase_has_one_sender_and_the_parent_has_a_phase(steps in vec((0..7_usize, 1..9_u16), 1..30)) {
        let advertisements = create_advertisements(8);
        let (mut subscriptions, mut context) = subscribe_base(&advertisements);
        for (phase_count, index) in steps {
            context.now += Duration::from_secs(1);
            match phase_count {
                0 => subscriptions.remove_secondary_parent(context.now, SessionId::from_index(index), None),
                _ => _ = move_phases(&mut subscriptions, &context, phase_count),
            }
            let masks = (0..9).map(|index| get_chunks(&subscriptions, SessionId::from_index(index)));
            prop_assert_eq!(masks.clone().collect::<ChunkMask>(), ChunkMask::ALL);
            prop_assert_eq!(masks.map(ChunkMask::count_phases).sum::<u32>(), ChunkMask::PHASE_COUNT);
            prop_assert_ne!(get_chunks(&subscriptions, PARENT), ChunkMask::EMPTY);
        }
    }
}
