//! A neighbour with valid sessions sends arbitrary plaintext to a live origin and its viewers.

use proptest::prelude::*;
use tollbridge_proto::session::{Contact, PublicKey};
use tollbridge_proto::stream::{self, MAX_BLOCK_BYTES, Segment, get_chunk_time};
use tollbridge_proto::wire::{
    Advertisement, Bid, Block, ChunkMask, Demand, Message, StripeSet, TreePath,
};
use tollbridge_proto::{Bitrate, Counters, Duration, Instant, LAYER_COUNT, Phase, ViewerLimits};

use crate::common::script::{Script, build_ideal_advertisement, run_script};
use crate::common::swarm::{HOSTILE, NODE_COUNT, ORIGIN, STEP, get_address};

const VIEWER: usize = ORIGIN + 1;
const HONEST_SUPPLIERS: [usize; 2] = [ORIGIN, VIEWER + 1];
/// Shorter than the time for which a viewer avoids a failed parent.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);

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

/// Takes the spare uplink of `relay` and claims unmet demand, so that leaving it is worth a move.
fn raise_price(script: &mut Script, relay: usize) {
    let create_bid = |stripe| Bid {
        demand: Demand { stripe, value: 0 },
        subtree_size: 1,
        is_relay: false,
        max_price: Some(u16::MAX),
        chunks: ChunkMask::ALL,
        first_chunk: None,
    };
    script.send_message(relay, &Message::Bids((1..LAYER_COUNT as u8).map(create_bid).collect()));
    let mut advertisement = Advertisement::default();
    advertisement.unmet = Some(Demand { stripe: 0, value: u16::MAX });
    script.send_message(relay, &Message::Advertisement(advertisement));
}

/// Sends a viewer the ideal advertisement from twenty peers in turn, each of which calls
/// `send_media` every 100 ms. Both honest suppliers have `max_upload`. Returns the viewer's counters.
fn offer_false_parents(max_upload: Bitrate, send_media: fn(&mut Script)) -> Counters {
    let mut script = run_script(&[]);
    let limits = ViewerLimits { max_upload: Some(max_upload), ..ViewerLimits::default() };
    for relay in HONEST_SUPPLIERS {
        script.swarm.nodes[relay].peer.set_limits(script.swarm.now, limits);
    }
    for key_number in 10..30 {
        script.swarm.restart_hostile_node(key_number);
        for _ in 0..30 {
            script.send_message(VIEWER, &build_ideal_advertisement());
            HONEST_SUPPLIERS.into_iter().for_each(|relay| raise_price(&mut script, relay));
            send_media(&mut script);
            run_for(&mut script, Duration::from_millis(100));
        }
    }
    script.swarm.nodes[VIEWER].peer.get_status(script.swarm.now).counters
}

fn assert_false_parents_cost_no_skip(send_media: fn(&mut Script)) {
    let count_parent_changes = |origin_kbps| {
        let counters = offer_false_parents(Bitrate::from_kbps(origin_kbps), send_media);
        assert_eq!(counters.skipped_chunk_count, 0, "with an origin of {origin_kbps} kbit/s");
        counters.base_parent_change_count
    };
    // The absence of skips proves nothing unless the viewer takes the false parents.
    let change_count: u64 = [430, 500, 650, 900].into_iter().map(count_parent_changes).sum();
    assert!(change_count >= 20, "the viewer changed its base parent only {change_count} times");
    let change_count: u64 = (470..=910).step_by(40).map(count_parent_changes).sum();
    assert!(change_count >= 60, "{change_count} changes of the base parent at 12 further rates");
}

fn send_block(script: &mut Script, block: stream::Block<'_>) {
    let block = Block {
        stripe: block.stripe as u8,
        chunk: block.chunk,
        index: block.index as u8,
        block_count: block.block_count as u8,
        path: TreePath::default(),
        body: block.bytes,
    };
    script.send_message(VIEWER, &Message::Block(block));
}

fn send_segment(script: &mut Script, segment: &Segment) {
    segment.iterate_blocks().for_each(|block| send_block(script, block));
}

/// Sends the newest base segment if its chunk is odd, and one false block of each recent even one.
fn send_every_second_segment(script: &mut Script, sends_declines: bool) {
    let newest_chunk = script.swarm.next_chunk - 1;
    if newest_chunk % 2 == 1 {
        send_segment(script, &script.swarm.generate_segments(newest_chunk)[0]);
    }
    let index = ((script.swarm.now - Instant::ZERO).as_millis() / 100 % 62 + 1) as usize;
    for chunk in (newest_chunk.saturating_sub(15)..=newest_chunk).filter(|chunk| chunk % 2 == 0) {
        if sends_declines {
            script.send_message(VIEWER, &Message::Decline { stripe: 0, chunk, is_held: false });
        }
        let bytes = &[0; MAX_BLOCK_BYTES];
        send_block(script, stream::Block { stripe: 0, chunk, index, block_count: 64, bytes });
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
fn parent_that_alternates_blocks_with_declines_costs_no_skip() {
    assert_false_parents_cost_no_skip(|script| send_every_second_segment(script, true));
}

/// Sends the segments of a chunk in the step that published it.
fn send_new_segments(script: &mut Script) {
    let chunk = script.swarm.next_chunk - 1;
    if script.swarm.now - Instant::ZERO < get_chunk_time(chunk) + STEP {
        script.swarm.generate_segments(chunk).iter().for_each(|s| send_segment(script, s));
    }
}

/// Runs one step in which the hostile node advertises, and calls `send_media`. Returns the stripes
/// on which it is the viewer's parent.
fn run_parent_step(script: &mut Script, send_media: fn(&mut Script)) -> StripeSet {
    script.send_message(VIEWER, &build_ideal_advertisement());
    send_media(script);
    script.run_step();
    let stripes = script.swarm.nodes[VIEWER].peer.get_status(script.swarm.now).stripes;
    stripes.iter().filter(|s| s.parent == get_address(HOSTILE)).map(|s| s.stripe).collect()
}

/// Makes the hostile node a viewer's honest parent on every stripe, until it changes to
/// `send_media` at `fault_time`. Returns the time until it has no stripe left, at most
/// [`REPLACEMENT_TIMEOUT`], and the chunks that the viewer skips within that timeout.
fn measure_replacement(fault_time: Duration, send_media: fn(&mut Script)) -> (Duration, u64) {
    let mut script = run_script(&[]);
    // While the origin relays nothing, the hostile node is the only supplier.
    for (relay, end) in [(false, fault_time - Duration::from_secs(3)), (true, fault_time)] {
        let limits = ViewerLimits { relay, ..ViewerLimits::default() };
        script.swarm.nodes[ORIGIN].peer.set_limits(script.swarm.now, limits);
        let mut stripes = StripeSet::EMPTY;
        while script.swarm.now < Instant::ZERO + end {
            stripes = run_parent_step(&mut script, send_new_segments);
        }
        assert_eq!(stripes, StripeSet::from_count(LAYER_COUNT), "at {end:?}");
    }
    let count_skips = |script: &Script| {
        script.swarm.nodes[VIEWER].peer.get_status(script.swarm.now).counters.skipped_chunk_count
    };
    let earlier_skip_count = count_skips(&script);
    let steps = 0..REPLACEMENT_TIMEOUT.as_micros() / STEP.as_micros();
    let step_count = steps.filter(|_| !run_parent_step(&mut script, send_media).is_empty()).count();
    (STEP * step_count as u64, count_skips(&script) - earlier_skip_count)
}

/// Sends the same false last block for every stripe of each useful chunk.
fn send_false_last_blocks(script: &mut Script) {
    let newest_chunk = script.swarm.next_chunk - 1;
    for chunk in newest_chunk.saturating_sub(15)..=newest_chunk {
        for stripe in 0..LAYER_COUNT {
            let bytes = &[0; 8];
            send_block(script, stream::Block { stripe, chunk, index: 63, block_count: 64, bytes });
        }
    }
}

#[test]
fn parent_that_repeats_a_false_last_block_is_replaced_as_fast_as_one_that_sends_nothing() {
    for fault_time in [20_000, 20_070, 20_150].map(Duration::from_millis) {
        let (max_duration, silent_skip_count) = measure_replacement(fault_time, |_| {});
        assert!(max_duration < REPLACEMENT_TIMEOUT && silent_skip_count == 0);
        let (duration, skip_count) = measure_replacement(fault_time, send_false_last_blocks);
        assert!(
            duration <= max_duration && skip_count == 0,
            "fault at {fault_time:?}: {duration:?} against {max_duration:?}, {skip_count} skips"
        );
    }
}

#[test]
fn punch_requests_are_reflected_only_up_to_the_action_limit() {
    let mut script = run_script(&[]);
    let address = ([203, 0, 113, 9], 7000).into();
    let mut reflected_count = 0;
    for _ in 0..Duration::from_secs(10).as_micros() / STEP.as_micros() {
        for number in 0..20 {
            let contact = Contact { key: PublicKey([number; 32]), locator: address };
            script.send_message(VIEWER, &Message::Introduction { contact, signal: &[] });
        }
        script.run_step();
        reflected_count += script.swarm.foreign_destinations.len();
    }
    // Of 20,000 requests, a session is allowed 20 a second and a burst of 21. A session without
    // bids ends after 5 s, so there are two.
    assert!((1..=10 * 20 + 2 * 21).contains(&reflected_count), "{reflected_count} datagrams");
}
