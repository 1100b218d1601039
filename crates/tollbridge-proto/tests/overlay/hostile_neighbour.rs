//! A neighbour with valid sessions sends arbitrary plaintext to a live origin and its viewers.

use proptest::prelude::*;
use tollbridge_proto::{Duration, LAYER_COUNT, Phase};

use crate::common::script::{Script, run_script};
use crate::common::swarm::{NODE_COUNT, ORIGIN};

fn generate_bytes(seed: u64, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

fn run_for(script: &mut Script, duration: Duration) {
    let end = script.swarm.now + duration;
    while script.swarm.now < end {
        script.run_step();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn peers_keep_their_invariants_and_recover(seed: u64, size in 0..30_000usize) {
        let mut script = run_script(&generate_bytes(seed, size));
        script.swarm.restart_hostile_node(0);
        run_for(&mut script, Duration::from_secs(20));
        for node in &script.swarm.nodes[ORIGIN + 1..] {
            let status = node.peer.get_status(script.swarm.now);
            prop_assert_eq!((status.phase, status.played_layer_count), (Phase::Live, LAYER_COUNT));
        }
    }
}

#[test]
fn memory_does_not_grow_under_a_lasting_attack() {
    let mut script = run_script(&generate_bytes(1, 300_000));
    let bytes = generate_bytes(2, 2_000_000);
    let growth_bytes = allocation_counter::measure(|| script.run_actions(&bytes)).bytes_current;
    // The attack sends each node about 10 MB in 100,000 datagrams.
    assert!(growth_bytes < 100_000 * NODE_COUNT as i64, "the heap grew by {growth_bytes} bytes");
}
