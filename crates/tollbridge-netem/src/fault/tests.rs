use std::collections::BTreeSet;

use tollbridge_proto::Duration;
use tollbridge_proto::stream::MAX_BLOCK_BYTES;
use tollbridge_proto::wire::{Bid, Demand};

use super::replay::REPLAY_AGE_CHUNK_COUNT;
use super::*;

const STAMP: [u8; Stamp::BYTES] = [1, 2, 3, 4];
const DECLINE: Message<'_> = Message::Decline { stripe: 1, chunk: 7, is_held: true };
const DEMAND: Demand = Demand { stripe: 2, value: 5 };
const BID: Bid = Bid {
    demand: DEMAND,
    subtree_size: 1,
    is_relay: false,
    max_price: None,
    first_chunk: Some(3),
    chunks: ChunkMask::ALL,
};

fn build_block(chunk: u32, body: &[u8]) -> Message<'_> {
    let path = TreePath::default();
    Message::Block(Block { stripe: 1, chunk, index: 0, block_count: 1, path, body })
}

fn build_bids(bids: &[Bid]) -> Message<'static> {
    Message::Bids(bids.into())
}

fn encode_plaintext(messages: &[Message<'_>]) -> Vec<u8> {
    let mut plaintext = STAMP.to_vec();
    messages.iter().for_each(|message| message.encode(&mut plaintext));
    plaintext
}

fn apply_hook(hook: &mut PlaintextHook, messages: &[Message<'_>]) -> Vec<u8> {
    let mut plaintext = encode_plaintext(messages);
    hook.edit_plaintext(&mut plaintext, 0);
    plaintext
}

#[track_caller]
fn assert_rewrite(hook: &mut PlaintextHook, messages: &[Message<'_>], expected: &[Message<'_>]) {
    assert_eq!(apply_hook(hook, messages), encode_plaintext(expected));
}

#[test]
fn corrupt_changes_only_the_body_of_a_block() {
    let hook = &mut Fault::Corrupt.create_hook(0);
    assert_rewrite(
        hook,
        &[build_block(7, &[1, 0]), DECLINE],
        &[build_block(7, &[1, 255]), DECLINE],
    );
}

#[test]
fn withhold_removes_blocks_and_declines_and_keeps_grants() {
    let hook = &mut Fault::Withhold.create_hook(0);
    let grant = Message::Grant { stripe: 1, path: TreePath::default(), chunks: ChunkMask::ALL };
    assert_rewrite(hook, &[build_block(7, &[1]), DECLINE, grant.clone()], &[grant]);
    assert_rewrite(hook, &[build_block(8, &[1])], &[]);
}

#[test]
fn replay_sends_the_segment_of_an_earlier_chunk() {
    let hook = &mut Fault::Replay.create_hook(0);
    for chunk in 100..130 {
        let old_chunk = (chunk - REPLAY_AGE_CHUNK_COUNT).max(100);
        let (body, old_body) = ([chunk as u8], [old_chunk as u8]);
        let expected = build_block(old_chunk, &old_body);
        assert_rewrite(hook, &[build_block(chunk, &body), DECLINE], &[expected]);
    }
}

#[test]
fn false_message_that_exceeds_the_datagram_is_omitted() {
    let hook = &mut Fault::Replay.create_hook(0);
    apply_hook(hook, &[build_block(1, &[0; MAX_BLOCK_BYTES])]);
    let bids = build_bids(&[BID; 20]);
    assert_rewrite(hook, &[build_block(2, &[0]), bids.clone()], &[bids]);
}

#[test]
fn false_capacity_advertises_free_uplink_and_refuses_nothing() {
    let hook = &mut Fault::FalseCapacity.create_hook(0);
    assert_eq!(
        Fault::FalseCapacity.get_false_budget(),
        Some(Bitrate::from_kbps(FALSE_BUDGET_KBPS.into()))
    );
    assert_rewrite(hook, &[build_bids(&[BID])], &[build_bids(&[BID])]);
    let mut honest = Advertisement::default();
    honest.set_lag(0, Duration::from_millis(400));
    let mut expected = honest.clone();
    (honest.price, honest.debt_ms, honest.lowest_value) = (900, 80, Some(4_000));
    (expected.budget_kbps, expected.spare_kbps) = (FALSE_BUDGET_KBPS, FALSE_BUDGET_KBPS);
    expected.set_lag(2, CHUNK_DURATION);
    expected.subscribable = [0, 2].into_iter().collect();
    assert_rewrite(
        hook,
        &[
            Message::Revoke { stripe: 2, is_draining: false },
            DECLINE,
            Message::Advertisement(honest),
        ],
        &[
            Message::Grant { stripe: 2, path: TreePath::default(), chunks: ChunkMask::ALL },
            Message::Advertisement(expected),
        ],
    );
}

#[test]
fn false_subtree_claims_the_maximum_and_keeps_a_renewal_a_renewal() {
    let demand = Demand { value: u16::MAX, ..DEMAND };
    let renewal = Bid { demand, subtree_size: u16::MAX, is_relay: true, ..BID };
    let build_request = |demand| Message::Request { demand, chunk: 7, blocks: 0 };
    assert_rewrite(
        &mut Fault::FalseSubtree.create_hook(0),
        &[build_bids(&[BID, Bid { max_price: Some(9), ..BID }]), build_request(DEMAND)],
        &[
            build_bids(&[renewal, Bid { max_price: Some(u16::MAX), ..renewal }]),
            build_request(demand),
        ],
    );
}

#[test]
fn false_feedback_changes_the_delays_and_keeps_the_sequence_numbers() {
    let hook = &mut Fault::FalseFeedback.create_hook(0);
    let fields: ReportFields = ([None, Some((9, 5_000, 40))], (30, 2), 6, true);
    let report = Message::Report(convert_encoding(&fields));
    let mut delays = BTreeSet::new();
    for _ in 0..100 {
        let plaintext = apply_hook(hook, std::slice::from_ref(&report));
        let fields: ReportFields = postcard::from_bytes(&plaintext[Stamp::BYTES + 1..]).unwrap();
        let ([None, Some((9, delay, 0))], (30, 2), 0, true) = fields else { panic!("{fields:?}") };
        delays.insert(delay);
    }
    assert_eq!(delays.first(), Some(&0));
    assert!(delays.len() > 20 && delays.last() <= Some(&MAX_FALSE_DELAY_TICKS), "{delays:?}");
}

#[test]
fn false_clock_changes_only_the_send_time() {
    let hook = &mut Fault::FalseClock.create_hook(0);
    let plaintexts: BTreeSet<_> = (0..10).map(|_| apply_hook(hook, &[DECLINE])).collect();
    assert_eq!(plaintexts.len(), 10);
    for plaintext in plaintexts {
        assert_eq!(plaintext[SEND_TIME_BYTES..], encode_plaintext(&[DECLINE])[SEND_TIME_BYTES..]);
    }
}
