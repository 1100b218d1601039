use proptest::collection::vec;
use proptest::prelude::*;

use super::PLAYOUT_DELAY;
use crate::allocation::chunk_evaluator::ChunkEvaluator;
use crate::allocation::{Credit, Need, RelayState, SchedulingContext, Subscriptions, Supplier};
use crate::parameters::{Deadlines, get_layers_wire_rate};
use crate::session::{PublicKey, SessionId};
use crate::stream::{Layout, SegmentStore, StreamCrypto};
use crate::wire::{Advertisement, ChunkMask, PeerTag, StripeSet, TreePath};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, Mechanisms, StandardSuite};

const PARENT: SessionId = SessionId::from_index(0);
const SIGNING_KEY: crate::stream::SigningKey = crate::stream::SigningKey([7; 32]);

/// A relay with the same subtree on every stripe.
pub struct Subtree(pub u16);

impl RelayState for Subtree {
    fn get_subtree_size(&self, _: usize) -> u16 {
        self.0
    }

    fn get_relayed_chunks(&self, _: usize) -> ChunkMask {
        ChunkMask::EMPTY
    }

    fn get_expected_lag(&self, _: usize) -> Duration {
        Duration::ZERO
    }

    fn get_newest_chunk(&self, _: usize) -> Option<u32> {
        None
    }
}

fn create_deadlines(stream_ms: u64) -> Deadlines {
    Deadlines { stream_time: Duration::from_millis(stream_ms), playout_delay: PLAYOUT_DELAY }
}

/// Creates the context of a viewer whose downlink carries exactly `layer_count` layers.
pub fn create_context<'a>(
    layer_count: usize,
    subtree: &'a Subtree,
    advertisements: &'a [Advertisement],
) -> SchedulingContext<'a> {
    let downlink = get_layers_wire_rate(&Layout::default(), layer_count);
    SchedulingContext {
        now: Instant::from_test_millis(0),
        deadlines: create_deadlines(0),
        layout: Layout::default(),
        mechanisms: Mechanisms::default(),
        max_layer_count: LAYER_COUNT,
        downlink_capacity: downlink,
        downlink_limit: downlink,
        is_capped: false,
        uplink_delay: Duration::ZERO,
        spare: Bitrate::ZERO,
        is_behind_symmetric_nat: false,
        is_refused: false,
        relay: subtree,
        suppliers: Supplier::from_advertisements(advertisements),
    }
}

/// Returns subscriptions that have upgraded as far as `context` allows, with [`PARENT`] granting all.
pub fn run_upgrades(context: &mut SchedulingContext<'_>) -> Subscriptions {
    let mut random = fastrand::Rng::with_seed(1);
    let mut subscriptions = Subscriptions::new(PeerTag::from(&PublicKey([1; 32])), &mut random);
    subscriptions.layers.start_base_layer(0);
    for _ in 0..4 * LAYER_COUNT {
        subscriptions.update_upgrade(context, &mut random);
        subscriptions.update_needs(context);
        for need in subscriptions.get_needs().to_vec() {
            if let Some(id) = subscriptions.place_bid(context, &need, None) {
                subscriptions.parents.handle_grant(
                    context.now,
                    id,
                    need.stripe,
                    &TreePath::default(),
                );
            }
        }
    }
    subscriptions
}

fn count_stripes(layer_count: usize) -> usize {
    Layout::default().get_cumulative_stripe_count(layer_count)
}

#[test]
fn paused_layer_keeps_its_bids_without_credit() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    let mut context = create_context(3, &Subtree(1), &advertisements);
    let mut subscriptions = run_upgrades(&mut context);
    subscriptions.set_credit(&context, Credit { has_base: true, layer_count: 2 }, |_| None);
    let bids = subscriptions.build_bids(PARENT);
    assert_eq!(bids.len(), count_stripes(3));
    assert_eq!(bids.iter().filter(|bid| bid.first_chunk.is_some()).count(), count_stripes(2));
    assert_eq!(subscriptions.get_subscribable_stripes(), StripeSet::from_count(count_stripes(2)));
}

#[test]
fn relay_receives_a_reserved_stripe_before_it_has_the_rest_of_the_layer() {
    let (first_stripe, end) = (count_stripes(2), count_stripes(3));
    let mut advertisements = [Advertisement::for_idle_uplink(0)];
    advertisements[0].subscribable.remove(end - 1);
    for (spare_kbps, expected) in [(0, false), (5_000, true)] {
        let mut context = create_context(3, &Subtree(1), &advertisements);
        context.spare = Bitrate::from_kbps(spare_kbps);
        let subscriptions = run_upgrades(&mut context);
        assert_eq!(subscriptions.layers.get_layer_count(), 2);
        assert!(subscriptions.parents.is_parent(first_stripe, PARENT));
        assert_eq!(subscriptions.has_credit(first_stripe), expected);
    }
}

#[test]
fn enhancement_is_no_unmet_demand_while_the_base_layer_is_silent() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    let mut subscriptions = run_upgrades(&mut create_context(1, &Subtree(1), &advertisements));
    for (is_base_silent, expected) in [(false, Some(1)), (true, None)] {
        subscriptions.update_unmet_need(Some(Need::for_leaf(1)), is_base_silent);
        assert_eq!(subscriptions.get_unmet_need().map(|need| need.stripe), expected);
    }
}

#[test]
fn own_tag_on_the_path_is_a_loop_only_for_a_viewer_with_children() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    for (subtree, keeps_parent) in [(Subtree(1), true), (Subtree(2), false)] {
        let mut context = create_context(1, &subtree, &advertisements);
        let mut subscriptions = run_upgrades(&mut context);
        subscriptions.set_credit(&context, Credit { has_base: true, layer_count: 1 }, |_| None);
        assert!(subscriptions.get_subscribable_stripes().contains(0));
        let path = subscriptions.get_child_path(0);
        subscriptions.set_path(context.now, 0, &path);
        assert_eq!(subscriptions.parents.is_parent(0, PARENT), keeps_parent);
        assert!(!subscriptions.get_subscribable_stripes().contains(0));
    }
}

#[test]
fn dropped_layer_stays_only_for_a_subtree() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    for (subtree_size, expected_count) in [(1, 2), (5, 3)] {
        let subtree = Subtree(subtree_size);
        let mut context = create_context(3, &subtree, &advertisements);
        let mut subscriptions = run_upgrades(&mut context);
        context.max_layer_count = 2;
        subscriptions.update_needs(&context);
        assert_eq!(subscriptions.get_received_stripes().len(), count_stripes(expected_count));
    }
}

#[test]
fn top_layer_yields_to_a_late_lower_layer_only_on_a_full_downlink() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    let mut context = create_context(3, &Subtree(1), &advertisements);
    let subscriptions = run_upgrades(&mut context);
    let store =
        SegmentStore::<StandardSuite>::new(StandardSuite::derive_verifying_key(&SIGNING_KEY));
    context.deadlines = create_deadlines(500);
    assert!(!subscriptions.is_lower_layer_late(&context, &store));
    context.deadlines = create_deadlines(1_000);
    assert!(subscriptions.is_lower_layer_late(&context, &store));
    context.downlink_capacity = context.downlink_capacity * 2;
    assert!(!subscriptions.is_lower_layer_late(&context, &store));
}

#[test]
fn last_grant_of_a_layer_adds_it_and_reserves_the_next_without_a_tick() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    let mut context = create_context(1, &Subtree(1), &advertisements);
    let mut subscriptions = run_upgrades(&mut context);
    let mut context = create_context(LAYER_COUNT, &Subtree(1), &advertisements);
    subscriptions.update_upgrade(&context, &mut fastrand::Rng::with_seed(1));
    subscriptions.update_needs(&context);
    for stripe in 1..count_stripes(LAYER_COUNT) {
        assert_eq!(subscriptions.layers.get_layer_count(), context.layout.get_layer(stripe));
        let need = subscriptions.get_needs()[stripe];
        subscriptions.place_bid(&mut context, &need, None);
        subscriptions.parents.handle_grant(context.now, PARENT, stripe, &TreePath::default());
        subscriptions.complete_reservation(&context);
    }
    assert_eq!(subscriptions.layers.get_layer_count(), LAYER_COUNT);
}

proptest! {
    #[test]
    fn viewer_upgrades_to_the_lower_of_its_downlink_and_its_limit(
        fitting_count in 1..=LAYER_COUNT,
        max_layer_count in 1..=LAYER_COUNT,
    ) {
        let advertisements = [Advertisement::for_idle_uplink(0)];
        let mut context = create_context(fitting_count, &Subtree(1), &advertisements);
        context.max_layer_count = max_layer_count;
        let expected = StripeSet::from_count(count_stripes(fitting_count.min(max_layer_count)));
        prop_assert_eq!(run_upgrades(&mut context).get_received_stripes(), expected);
    }

    #[test]
    fn each_chunk_is_evaluated_once_before_its_playout(pauses in vec(any::<bool>(), 1..200)) {
        let (mut evaluator, mut next_chunk) = (ChunkEvaluator::default(), 0);
        for (stream_ms, is_paused) in (0..).step_by(100).zip(pauses) {
            let (now, deadlines) = (Instant::from_test_millis(stream_ms), create_deadlines(stream_ms));
            if is_paused {
                evaluator.record_pause(now, 2);
            }
            for chunk in evaluator.take_due_chunks(now, &deadlines, 2).0 {
                prop_assert!(chunk == next_chunk && deadlines.get_slack(chunk) > Duration::ZERO);
                next_chunk += 1;
            }
            prop_assert!(next_chunk >= deadlines.get_first_useful_chunk());
        }
    }
}
