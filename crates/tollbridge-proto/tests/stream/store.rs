//! Assembly and verification, with faulty sources.

use proptest::prelude::*;
use tollbridge_proto::StandardSuite;
use tollbridge_proto::stream::{
    Block, InsertOutcome, MAX_WINDOW_CHUNK_COUNT, MissingBlocks, Segment, SegmentStore, SigningKey,
    StreamCrypto,
};

use crate::fixture::*;

const GOOD_SOURCE: u32 = 0;
const BAD_SOURCE: u32 = 1;

/// Inserts all blocks, with one bit flipped at `offset` of the segment's bytes.
fn insert_corrupted<S: StreamCrypto>(
    store: &mut SegmentStore<S>,
    segment: &Segment,
    offset: usize,
) -> InsertOutcome {
    let mut block_start = 0;
    segment.iterate_blocks().fold(InsertOutcome::Pending, |_, block| {
        let mut bytes = block.bytes.to_vec();
        if let Some(byte) = offset.checked_sub(block_start).and_then(|index| bytes.get_mut(index)) {
            *byte ^= 1 << (offset % 8);
        }
        block_start += bytes.len();
        store.insert_block(NOW, BAD_SOURCE, Block { bytes: &bytes, ..block })
    })
}

#[test]
fn every_flipped_byte_is_detected_with_and_without_a_cached_root() {
    let segments = generate_chunk::<ScaledSuite>(&create_header(3));
    let stored_bytes = segments[2].iterate_blocks().map(|block| block.bytes.len()).sum();
    let mut store = create_store::<ScaledSuite>();
    for _ in 0..2 {
        for offset in 0..stored_bytes {
            let outcome = insert_corrupted(&mut store, &segments[2], offset);
            assert_eq!(
                outcome,
                InsertOutcome::Corrupt { sole_source: Some(BAD_SOURCE) },
                "offset {offset}"
            );
        }
        insert_blocks(&mut store, GOOD_SOURCE, &segments[0], u64::MAX);
        assert_eq!(store.get_complete_mask(3), 1);
    }
}

#[test]
fn segment_is_valid_only_at_its_own_position_and_under_its_own_key() {
    let segment = &generate_chunk::<StandardSuite>(&create_header(3))[1];
    let foreign = create_source::<StandardSuite>()
        .generate_segments(&SigningKey([8; 32]), &create_header(3))
        .unwrap();
    for (segment, chunk, stripe) in
        [(segment, 4, 1), (segment, 3, 2), (segment, 3, 17), (&foreign[1], 3, 1)]
    {
        let mut store = create_store::<StandardSuite>();
        let outcomes: Vec<_> = (segment.iterate_blocks())
            .map(|block| store.insert_block(NOW, BAD_SOURCE, Block { chunk, stripe, ..block }))
            .collect();
        assert_eq!(
            outcomes.last(),
            Some(&InsertOutcome::Corrupt { sole_source: Some(BAD_SOURCE) })
        );
    }
}

#[test]
fn chunk_takes_one_signature_verification() {
    let mut store = create_store::<ScaledSuite>();
    VERIFICATION_COUNT.set(0);
    for segment in generate_chunk::<ScaledSuite>(&create_header(0)) {
        insert_blocks(&mut store, GOOD_SOURCE, &segment, u64::MAX);
    }
    assert_eq!((store.get_complete_mask(0), VERIFICATION_COUNT.get()), (0xffff, 1));
}

#[test]
fn second_source_sends_only_the_missing_blocks() {
    let segment = &generate_chunk::<StandardSuite>(&create_header(0))[0];
    let mut store = create_store::<StandardSuite>();
    assert_eq!(store.get_missing_blocks(0, 0, 5), None);
    assert_eq!(insert_blocks(&mut store, 4, segment, 0b001_1110), InsertOutcome::Pending);
    assert_eq!(insert_blocks(&mut store, 4, segment, 0b10), InsertOutcome::Duplicate);
    assert_eq!(
        store.get_missing_blocks(0, 0, 5),
        Some(MissingBlocks { mask: 0b1110_0001, block_count: 8 })
    );
    assert_eq!(
        insert_blocks(&mut store, 5, segment, 0b1110_0001),
        InsertOutcome::Complete(segment.clone())
    );
    assert_eq!(insert_blocks(&mut store, 4, segment, 1), InsertOutcome::Duplicate);
    assert_eq!(store.get_missing_blocks(0, 0, 4), None);
}

#[test]
fn flood_of_partial_segments_evicts_only_its_own_source() {
    let segment = &generate_chunk::<StandardSuite>(&create_header(0))[0];
    let mut store = create_store::<StandardSuite>();
    insert_blocks(&mut store, GOOD_SOURCE, segment, !1);
    for (chunk, stripe) in (1..100).flat_map(|chunk| (0..32).map(move |stripe| (chunk, stripe))) {
        store.insert_block(
            NOW,
            BAD_SOURCE,
            Block { chunk, stripe, index: 0, block_count: 64, bytes: &[0] },
        );
    }
    assert_eq!(store.get_missing_blocks(1, 0, BAD_SOURCE), None);
    assert!(store.get_missing_blocks(99, 31, BAD_SOURCE).is_some());
    assert_eq!(
        insert_blocks(&mut store, GOOD_SOURCE, segment, 1),
        InsertOutcome::Complete(segment.clone())
    );

    store.remove_source(BAD_SOURCE);
    assert_eq!(store.get_missing_blocks(99, 31, BAD_SOURCE), None);
}

#[test]
fn window_is_bounded() {
    let mut store = create_store::<StandardSuite>();
    store.set_window(7, u32::MAX);
    assert_eq!(store.get_window(), 7..7 + MAX_WINDOW_CHUNK_COUNT);
    store.set_window(u32::MAX - 1, u32::MAX);
    assert_eq!(store.get_window(), u32::MAX - 1..u32::MAX);
}

/// What a faulty source sends in place of a block.
#[derive(Debug, Clone)]
struct FalseBlock {
    source: u32,
    index: usize,
    block_count: Option<usize>,
    flipped_bits: u8,
}

prop_compose! {
    fn generate_false_block()(
        source in 1..4_u32,
        index in 0..7_usize,
        block_count in prop::option::weighted(0.2, 1..=64_usize),
        flipped_bits in prop_oneof![Just(0), any::<u8>()],
    ) -> FalseBlock {
        FalseBlock { source, index, block_count, flipped_bits }
    }
}

proptest! {
    /// The first request can go to a failed combination; the second must complete the segment.
    #[test]
    fn faulty_sources_neither_block_nor_implicate_a_good_source(
        rounds in prop::array::uniform2(prop::collection::vec(generate_false_block(), 0..20)),
    ) {
        let segment = &generate_chunk::<StandardSuite>(&create_header(0))[0];
        let mut store = create_store::<StandardSuite>();
        let mut outcomes = Vec::new();
        for false_blocks in rounds {
            for FalseBlock { source, index, block_count, flipped_bits } in false_blocks {
                let mut bytes = segment.get_block(index).to_vec();
                bytes[100] ^= flipped_bits;
                let block_count = block_count.unwrap_or(segment.get_block_count());
                let block = Block { chunk: 0, stripe: 0, index, block_count, bytes: &bytes };
                outcomes.push(store.insert_block(NOW, source, block));
            }
            let requested = store.get_missing_blocks(0, 0, GOOD_SOURCE).map_or(u64::MAX, |missing| missing.mask);
            let mask = segment.select_blocks(requested);
            for block in segment.iterate_blocks().filter(|block| mask >> block.index & 1 == 1) {
                let outcome = store.insert_block(NOW, GOOD_SOURCE, block);
                prop_assert_ne!(&outcome, &InsertOutcome::Malformed);
                outcomes.push(outcome);
            }
        }
        let blame = InsertOutcome::Corrupt { sole_source: Some(GOOD_SOURCE) };
        prop_assert!(!outcomes.contains(&blame));
        prop_assert_eq!(store.get_segment(0, 0), Some(segment));
    }

    #[test]
    fn arbitrary_blocks_never_complete_a_segment(
        blocks in prop::collection::vec(
            (0..3_u32, 0..3_usize, 0..3_usize, 0..4_usize, any::<bool>(), prop::collection::vec(any::<u8>(), 0..200)),
            0..40,
        ),
        scale in prop_oneof![Just(1), Just(33), Just(usize::MAX / 4)],
    ) {
        let header = generate_chunk::<ScaledSuite>(&create_header(0))[0].get_block(0)[..16].to_vec();
        let mut store = create_store::<ScaledSuite>();
        for (source, stripe, index, block_count, has_valid_header, mut bytes) in blocks {
            if has_valid_header {
                bytes.splice(..0, header.iter().copied());
            }
            let block = Block { chunk: 0, stripe: stripe * scale, index, block_count, bytes: &bytes };
            store.insert_block(NOW, source, block);
            store.insert_block(NOW, source, Block { index: index * scale, block_count: block_count * scale, ..block });
            store.get_missing_blocks(0, block.stripe, source);
        }
        prop_assert_eq!(store.get_newest_header(), None);
    }

    #[test]
    fn store_retains_exactly_the_chunks_that_stay_in_the_window(
        steps in prop::collection::vec((0..12_u32, 0..12_u32, 0..12_u32), 1..30),
    ) {
        let mut store = create_store::<ScaledSuite>();
        let mut expected = std::collections::BTreeSet::new();
        for (first, last, chunk) in steps {
            store.set_window(first, last);
            expected.retain(|chunk| (first..=last).contains(chunk));
            let segment = &generate_chunk::<ScaledSuite>(&create_header(chunk))[0];
            let expected_outcome = if !(first..=last).contains(&chunk) {
                InsertOutcome::OutOfWindow
            } else if expected.insert(chunk) {
                InsertOutcome::Complete(segment.clone())
            } else {
                InsertOutcome::Duplicate
            };
            prop_assert_eq!(insert_blocks(&mut store, GOOD_SOURCE, segment, u64::MAX), expected_outcome);
            prop_assert!((0..12).all(|chunk| store.has_segment(chunk, 0) == expected.contains(&chunk)));
        }
    }
}
