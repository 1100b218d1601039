//! A neighbour with valid sessions sends arbitrary plaintext to a live origin and its viewers.

use proptest::prelude::*;
use tollbridge_proto::session::{Contact, PublicKey};
use tollbridge_proto::stream::MAX_BLOCK_BYTES;
use tollbridge_proto::wire::{Block, Message, TreePath};
use tollbridge_proto::{Bitrate, Counters, Duration, Instant, LAYER_COUNT, Phase, ViewerLimits};

use crate::common::script::{Script, build_ideal_advertisement, run_script};
use crate::common::swarm::{NODE_COUNT, ORIGIN, STEP};

const VIEWER: usize = ORIGIN + 1;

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
        for node in &script.swarm.nodes[VIEWER..] {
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
    assert!(growth_bytes < 100_000 * NODE_COUNT as i64, "the heap grew by {growth_bytes} bytes");
}

/// Sends a viewer the ideal advertisement from twenty peers in turn, each of which calls
/// `send_media` every 100 ms. Returns the viewer's counters.
fn offer_false_parents(origin_upload: Bitrate, send_media: fn(&mut Script)) -> Counters {
    let mut script = run_script(&[]);
    let limits = ViewerLimits { max_upload: Some(origin_upload), ..ViewerLimits::default() };
    script.swarm.nodes[ORIGIN].peer.set_limits(script.swarm.now, limits);
    for key_number in 10..30 {
        script.swarm.restart_hostile_node(key_number);
        for _ in 0..30 {
            script.send_message(VIEWER, &build_ideal_advertisement());
            send_media(&mut script);
            run_for(&mut script, Duration::from_millis(100));
        }
    }
    script.swarm.nodes[VIEWER].peer.get_status(script.swarm.now).counters
}

fn assert_false_parents_cost_no_skip(send_media: fn(&mut Script)) {
    // A nearly full origin is costly, so the false advertisement is worth a move.
    let mut change_count = 0;
    for origin_kbps in [430, 500, 650, 900] {
        let counters = offer_false_parents(Bitrate::from_kbps(origin_kbps), send_media);
        assert_eq!(counters.skipped_chunk_count, 0, "with an origin of {origin_kbps} kbit/s");
        change_count += counters.base_parent_change_count;
    }
    assert!(change_count >= 20, "the viewer changed its base parent only {change_count} times");
}

fn send_base_block(script: &mut Script, chunk: u32, index: u8, block_count: u8, body: &[u8]) {
    let block = Block { stripe: 0, chunk, index, block_count, path: TreePath::default(), body };
    script.send_message(VIEWER, &Message::Block(block));
}

/// Sends the newest base segment if its chunk is odd, and one false block of each recent even one.
fn send_every_second_segment(script: &mut Script, claims_unavailable: bool) {
    let newest_chunk = script.swarm.next_chunk - 1;
    if newest_chunk % 2 == 1 {
        for block in script.swarm.generate_segments(newest_chunk)[0].iterate_blocks() {
            let (index, block_count) = (block.index as u8, block.block_count as u8);
            send_base_block(script, newest_chunk, index, block_count, block.bytes);
        }
    }
    let index = ((script.swarm.now - Instant::ZERO).as_millis() / 100 % 62 + 1) as u8;
    for chunk in (newest_chunk.saturating_sub(15)..=newest_chunk).filter(|chunk| chunk % 2 == 0) {
        if claims_unavailable {
            script.send_message(VIEWER, &Message::Unavailable { stripe: 0, chunk });
        }
        send_base_block(script, chunk, index, 64, &[0; MAX_BLOCK_BYTES]);
    }
}

#[test]
fn parent_that_promises_everything_and_sends_nothing_costs_no_skip() {
    assert_false_parents_cost_no_skip(|_| {});
}

#[test]
fn parent_that_never_completes_every_second_segment_costs_no_skip() {
    assert_false_parents_cost_no_skip(|script| send_every_second_segment(script, false));
}

#[test]
fn parent_that_alternates_blocks_with_unavailable_costs_no_skip() {
    assert_false_parents_cost_no_skip(|script| send_every_second_segment(script, true));
}

#[test]
fn punch_requests_are_reflected_only_up_to_the_action_limit() {
    let mut script = run_script(&[]);
    let address = "203.0.113.9:7000".parse().unwrap();
    let mut reflected_count = 0;
    for _ in 0..Duration::from_secs(10).as_micros() / STEP.as_micros() {
        // The limit is per session, and a session without renewals ends after 4 s.
        script.send_message(VIEWER, &Message::Renew(Default::default()));
        for number in 0..20 {
            let contact = Contact { key: PublicKey([number; 32]), address };
            script.send_message(VIEWER, &Message::Punch(contact));
        }
        script.run_step();
        reflected_count += script.swarm.foreign_destinations.len();
    }
    // Of 20,000 requests, a session is allowed 40 a second and a burst of 64.
    assert!((1..=10 * 40 + 64 + 1).contains(&reflected_count), "{reflected_count} datagrams");
}
