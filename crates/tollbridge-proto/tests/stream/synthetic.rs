//! The sizes and contents of synthetic chunks.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tollbridge_proto::stream::{Layout, StreamCrypto, SyntheticSource};
use tollbridge_proto::{Duration, StandardSuite};

use crate::fixture::ScaledSuite;

#[test]
fn keyframe_chunks_are_larger_by_the_factor() {
    let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_secs(1), 2.0);
    let sizes =
        [0, 1, 2, 3, 4, 5].map(|chunk| source.get_payload_bytes(chunk, &Layout::default(), 0));
    assert_eq!(sizes, [15_000, 5_625, 5_625, 5_625, 5_625, 15_000]);
}

#[test]
fn payloads_differ_by_seed_chunk_and_layer() {
    let mut prefixes = BTreeSet::new();
    for seed in 0..10 {
        let source = SyntheticSource::<ScaledSuite>::new(seed, Duration::from_secs(1), 1.0);
        for chunk in (0..9).chain([u32::MAX]) {
            let payloads = source.generate_payloads(chunk, &Layout::default());
            prefixes.extend(payloads.map(|payload| payload[..8].to_vec()));
        }
    }
    assert_eq!(prefixes.len(), 10 * 10 * 5);
}

proptest! {
    #[test]
    fn mean_rate_is_exact_under_a_payload_scale(
        period in 1..20_u32,
        factor in 0.1..30.0,
        first_chunk in 0..u32::MAX - 1_000,
        layer in 0..5_usize,
    ) {
        let source = SyntheticSource::<ScaledSuite>::new(1, Duration::from_millis(200) * period.into(), factor);
        let layout = Layout::default();
        let chunk_count = period * ScaledSuite::PAYLOAD_SCALE as u32;
        let stored_bytes: usize = (first_chunk..first_chunk + chunk_count)
            .map(|chunk| source.get_payload_bytes(chunk, &layout, layer))
            .sum();
        let expected_bytes = layout.get_layer_rate(layer).as_kbps() * 25 * u64::from(chunk_count);
        prop_assert_eq!((stored_bytes * ScaledSuite::PAYLOAD_SCALE) as u64, expected_bytes);
    }
}
