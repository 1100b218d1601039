use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;

use crate::Instant;
use crate::allocation::child_table::{Child, ChildTable};
use crate::allocation::value::SEED_VALUE;
use crate::session::SessionId;
use crate::wire::{ChunkMask, StripeSet};

const STRIPE_COUNT: u8 = 3;
const CHUNK: u32 = 1;

fn generate_child() -> impl Strategy<Value = Child> {
    let identity = (
        prop_oneof![4 => (0..4_u16).prop_map(SessionId::from_index), 1 => Just(SessionId::MAX)],
        0..STRIPE_COUNT,
    );
    let credit = prop::option::of(prop_oneof![0..3_u32, Just(u32::MAX)]);
    (identity, 3_000..3_003_u16, credit, any::<(bool, bool, u16)>(), 0..2_u32).prop_map(
        |((id, stripe), value, first_chunk, (is_silent, is_relay, subtree_size), grant_number)| {
            Child {
                is_excess: false,
                id,
                stripe,
                value,
                first_chunk,
                chunks: ChunkMask::ALL,
                is_silent,
                is_relay,
                subtree_size,
                grant_number,
                expires_at: Instant::NEVER,
            }
        },
    )
}

fn find_seed(children: &[Child], stripe: u8) -> Option<&Child> {
    let relays = children.iter().filter(|c| c.stripe == stripe && c.is_relay && !c.is_silent);
    relays.max_by_key(|c| (c.first_chunk.is_some(), c.value, c.grant_number, c.id))
}

/// Computes by a scan of `children` what each index of `table` must return.
fn assert_indexes(table: &ChildTable, children: &[Child], has_seeds: bool) {
    let get_value = |child: &Child| {
        let is_seed = has_seeds && find_seed(children, child.stripe) == Some(child);
        child.get_discounted_value() + if is_seed { SEED_VALUE } else { 0 }
    };
    let mut ranked = children.to_vec();
    ranked.sort_by_key(|c| (get_value(c), c.stripe, Reverse(c.grant_number), c.id));
    let expected: Vec<_> = ranked.iter().map(|c| (get_value(c), c.id, c.stripe.into())).collect();
    assert_eq!(table.iter_by_value().collect::<Vec<_>>(), expected);
    let sessions: BTreeSet<_> = children.iter().map(|child| child.id).collect();
    assert_eq!(table.get_session_count(), sessions.len());

    let count_children = |(stripe, phase_count)| (stripe, phase_count / ChunkMask::PHASE_COUNT);
    let child_counts: BTreeMap<_, _> = table.iter_phase_counts().map(count_children).collect();
    let credit_counts: BTreeMap<_, _> =
        table.iter_credit_counts(CHUNK).map(count_children).collect();
    let unseeded = table.get_unseeded_stripes(StripeSet::from_count(STRIPE_COUNT.into()));
    for stripe in 0..STRIPE_COUNT {
        let index = usize::from(stripe);
        let expected: Vec<_> = children.iter().filter(|child| child.stripe == stripe).collect();
        assert_eq!(table.iter_children(index).collect::<Vec<_>>(), expected);
        assert_eq!(child_counts.get(&index).map_or(0, |&count| count as usize), expected.len());
        let credit_count = expected.iter().filter(|child| child.has_credit(CHUNK)).count();
        assert_eq!(credit_counts.get(&index).map_or(0, |&count| count as usize), credit_count);
        let sizes = expected.iter().map(|c| {
            if c.is_silent && index == 0 { c.subtree_size.min(1) } else { c.subtree_size }
        });
        let descendant_count: u32 = sizes.map(u32::from).sum();
        assert_eq!(table.get_descendant_count(index), descendant_count);
        assert_eq!(unseeded.contains(index), has_seeds && find_seed(children, stripe).is_none());
    }
}

proptest! {
    #[test]
    fn indexes_agree_with_a_scan(has_seeds: bool, steps in vec((0..4_u8, generate_child()), 1..80)) {
        let (mut table, mut expected) = (ChildTable::new(has_seeds), BTreeMap::new());
        for (operation, child) in steps {
            let key = (child.stripe, child.id);
            if operation == 0 {
                prop_assert_eq!(table.remove_child(child.id, child.stripe.into()), expected.remove(&key));
            } else {
                let renewed = expected.get(&key).filter(|_| operation == 1);
                let child = renewed.map_or(child, |held| Child { subtree_size: child.subtree_size, ..*held });
                table.set_child(child);
                expected.insert(key, child);
            }
            assert_indexes(&table, &expected.values().copied().collect::<Vec<_>>(), has_seeds);
        }
    }
}
