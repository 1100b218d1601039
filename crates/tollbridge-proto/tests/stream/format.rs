//! Layouts, signing and the division into blocks.

use proptest::prelude::*;
use tollbridge_proto::stream::{
    ChunkError, ChunkHeader, Epoch, InsertOutcome, Layout, LayoutError, MAX_BLOCK_BYTES,
    MAX_BLOCK_COUNT, MAX_STRIPE_COUNT, StreamCrypto, TREE_PATH_BYTES, Timeline, count_elided_bytes,
    get_max_layer_bytes, join_layer, sign_chunk,
};
use tollbridge_proto::{Bitrate, Duration, LAYER_COUNT, StandardSuite};

use crate::fixture::*;

#[test]
fn default_layout_has_sixteen_stripes() {
    let layout = Layout::default();
    assert_eq!(
        [0, 1, 2, 3, 4].map(|layer| layout.get_stripes(layer)),
        [0..1, 1..3, 3..6, 6..10, 10..16]
    );
    assert_eq!(layout.get_stripe_rate(2), Bitrate::from_kbps(200));
    assert_eq!(layout.get_stripe_rate(16), Bitrate::ZERO);
    assert_eq!(layout.get_cumulative_rate(3), Bitrate::from_kbps(1_400));
    assert_eq!(layout.get_stripe_mask(2), 0b11_1000);
    assert_eq!(layout.count_complete_layers(0b1101_1111), 2);
}

#[test]
fn stripes_grow_once_the_count_is_at_its_limit() {
    let layout = Layout::new([300, 700, 5_000, 12_000, 25_000]).unwrap();
    assert_eq!(layout.get_stripe_count(), MAX_STRIPE_COUNT);
    assert_eq!(layout.count_complete_layers(u32::MAX), LAYER_COUNT);
    assert!((0..MAX_STRIPE_COUNT).all(|stripe| layout.get_stripe_rate(stripe).as_kbps() <= 900));
}

#[test]
fn invalid_layouts_are_refused() {
    for rates in [[0, 1, 2, 3, 4], [300, 700, 700, 2_600, 4_500]] {
        assert_eq!(Layout::new(rates), Err(LayoutError::NotIncreasing(rates)));
    }
    assert!(matches!(
        Layout::new([300, 700, 1_400, 2_600, u32::MAX]),
        Err(LayoutError::RateTooHigh { layer: 4, .. })
    ));
}

/// Detects an accidental change of the encoding, the hashes or the synthetic payloads.
#[test]
fn manifest_bytes_are_stable() {
    let epoch = Epoch { number: 0x0102, timeline: Timeline(0x0304) };
    let segment = &generate_chunk::<StandardSuite>(&ChunkHeader { epoch, ..create_header(5) })[3];
    assert_eq!(segment.get_wire_bytes() - segment.get_payload().len(), 156);
    let hex: String = segment.get_block(0)[..36].iter().map(|byte| format!("{byte:02x}")).collect();
    assert_eq!(hex, "1f2c01bc027805280a9411e8030000000201000000000000040300007d0e25f31dea09c4");
}

#[test]
fn largest_payload_fills_the_last_block_and_a_larger_one_is_refused() {
    let header = create_header(0);
    let max_bytes = get_max_layer_bytes::<StandardSuite>(&header.layout, 1);
    let mut payloads: [Vec<u8>; LAYER_COUNT] = Default::default();
    payloads[1] = vec![1; max_bytes];
    let segments = sign_chunk::<StandardSuite>(&SIGNING_KEY, &header, &payloads).unwrap();
    assert_eq!(segments[1].get_block(MAX_BLOCK_COUNT - 1).len(), MAX_BLOCK_BYTES);
    let outcome = insert_blocks(&mut create_store::<StandardSuite>(), 0, &segments[1], u64::MAX);
    assert_eq!(outcome, InsertOutcome::Complete(segments[1].clone()));

    payloads[1].push(1);
    assert_eq!(
        sign_chunk::<StandardSuite>(&SIGNING_KEY, &header, &payloads),
        Err(ChunkError::PayloadTooLarge { layer: 1, payload_bytes: max_bytes + 1, max_bytes })
    );
}

#[test]
fn headers_that_have_no_encoding_are_refused() {
    let sign_header =
        |header| sign_chunk::<StandardSuite>(&SIGNING_KEY, &header, &[[0; 0]; LAYER_COUNT]);
    let header = ChunkHeader { switch_mask: 0x20, ..create_header(0) };
    assert_eq!(sign_header(header), Err(ChunkError::SwitchMask(0x20)));
    let header =
        ChunkHeader { publication_time: Duration::from_millis(1 << 40), ..create_header(0) };
    assert_eq!(sign_header(header), Err(ChunkError::PublicationTime(1 << 40)));
}

prop_compose! {
    fn generate_header()(
        chunk in 0..100_u32,
        millis in 0..1_u64 << 40,
        base_kbps in 1..1_400_u32,
        steps in prop::array::uniform4(1..6_000_u32),
        switch_mask in 0..32_u8,
        is_last: bool,
        number: u64,
        timeline: u32,
    ) -> ChunkHeader {
        let rates = std::array::from_fn(|layer| base_kbps + steps[..layer].iter().sum::<u32>());
        let layout = Layout::new(rates).expect("the rates are valid");
        let epoch = Epoch { number, timeline: Timeline(timeline) };
        ChunkHeader { chunk, epoch, publication_time: Duration::from_millis(millis), layout, switch_mask, is_last }
    }
}

fn check_round_trip<S: StreamCrypto>(header: ChunkHeader, sizes: [usize; LAYER_COUNT], seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let payloads =
        sizes.map(|size| (0..size / S::PAYLOAD_SCALE).map(|_| rng.u8(..)).collect::<Vec<_>>());
    let segments = sign_chunk::<S>(&SIGNING_KEY, &header, &payloads).expect("the chunk is valid");
    let mut blocks: Vec<_> = segments.iter().flat_map(|segment| segment.iterate_blocks()).collect();
    rng.shuffle(&mut blocks);

    let mut store = create_store::<S>();
    let mut total_wire_bytes = 0;
    for block in blocks {
        let elided_bytes = count_elided_bytes::<S>(block.index, block.bytes);
        assert_eq!(elided_bytes, segments[block.stripe].get_elided_bytes(block.index));
        let wire_bytes = block.bytes.len() + elided_bytes;
        let capacity = MAX_BLOCK_BYTES - if block.index == 0 { TREE_PATH_BYTES } else { 0 };
        assert!(wire_bytes <= capacity);
        assert!(block.index + 1 == block.block_count || capacity - wire_bytes < S::PAYLOAD_SCALE);
        total_wire_bytes += wire_bytes;
        store.insert_block(NOW, rng.u32(..3), block);
    }
    assert_eq!(
        total_wire_bytes,
        segments.iter().map(|segment| segment.get_wire_bytes()).sum::<usize>()
    );
    let received: Vec<_> = (0..MAX_STRIPE_COUNT)
        .filter_map(|stripe| store.get_segment(header.chunk, stripe).cloned())
        .collect();
    assert_eq!(received, segments);
    assert_eq!(store.get_header(header.chunk), Some(&header));
    assert_eq!([0, 1, 2, 3, 4].map(|layer| join_layer(&received, layer)), payloads);
}

proptest! {
    #[test]
    fn any_chunk_survives_reordering_across_sources(
        header in generate_header(),
        sizes in prop::array::uniform5(prop_oneof![Just(0), 0..2_500_usize, 0..40_000_usize]),
        seed: u64,
    ) {
        check_round_trip::<StandardSuite>(header, sizes, seed);
        check_round_trip::<ScaledSuite>(header, sizes, seed);
    }
}
