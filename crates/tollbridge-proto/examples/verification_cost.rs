//! Measures the CPU time that one chunk of the default layout takes to sign and to verify.

use std::hint::black_box;
use std::time;

use tollbridge_proto::stream::{
    HashDomain, Layout, SegmentStore, SigningKey, StreamCrypto, SyntheticSource, sign_chunk,
};
use tollbridge_proto::{Duration, Instant, StandardSuite as Suite};

const REPETITION_COUNT: usize = 2_000;

fn main() {
    let signing_key = SigningKey([1; 32]);
    let verifying_key = Suite::derive_verifying_key(&signing_key);
    let source = SyntheticSource::<Suite>::new(1, Duration::from_secs(1), 1.0);
    let header = source.build_header(0, Layout::default());
    let payloads = source.generate_payloads(0, &header.layout);
    let sign_payloads =
        || sign_chunk::<Suite>(&signing_key, &header, &payloads).expect("the chunk is valid");
    let segments = sign_payloads();
    let blocks: Vec<_> = segments.iter().flat_map(|segment| segment.iterate_blocks()).collect();
    println!("{} segments, {} blocks; median time per chunk:", segments.len(), blocks.len());

    measure_time("generate", || source.generate_payloads(0, &header.layout));
    measure_time("sign", sign_payloads);
    let signature = Suite::sign_message(&signing_key, &[0; 52]);
    measure_time("verify one signature", || {
        Suite::verify_signature(&verifying_key, &[0; 52], &signature)
    });
    measure_time("hash each segment", || {
        let leaves = segments.iter().map(|segment| {
            Suite::compute_hash(HashDomain::Leaf, &[&[0; 21], segment.get_payload()])
        });
        leaves.collect::<Vec<_>>()
    });
    measure_time("hash each block and each list of block hashes", || {
        let leaves = segments.iter().map(|segment| {
            let hashes: Vec<_> = (segment.iterate_blocks())
                .map(|block| Suite::compute_hash(HashDomain::Leaf, &[block.bytes]))
                .collect();
            Suite::compute_hash(HashDomain::Leaf, &[&[0; 21], hashes.as_flattened()])
        });
        leaves.collect::<Vec<_>>()
    });
    let mut store = SegmentStore::<Suite>::new(verifying_key);
    measure_time("assemble, verify and store", || {
        store.set_window(1, 1);
        store.set_window(0, 0);
        for &block in &blocks {
            store.insert_block(Instant::ZERO, 0, block);
        }
        assert_eq!(store.get_complete_mask(0).count_ones() as usize, segments.len());
    });
}

fn measure_time<T>(name: &str, mut operation: impl FnMut() -> T) {
    let mut times: Vec<_> = (0..REPETITION_COUNT)
        .map(|_| {
            let start = time::Instant::now();
            black_box(operation());
            start.elapsed()
        })
        .collect();
    times.sort_unstable();
    println!("{name}: {:.1?}", times[REPETITION_COUNT / 2]);
}
