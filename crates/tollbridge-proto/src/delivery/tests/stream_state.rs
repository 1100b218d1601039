use super::{PLAYOUT_DELAY, SIGNING_KEY, get_segment};
use crate::delivery::{RecoveryState, StreamState, Transfer, UploadScheduler};
use crate::session::SessionId;
use crate::stream::{StreamCrypto, Timeline};
use crate::wire::{Block, TreePath};
use crate::{Counters, Duration, Instant, StandardSuite, StreamClock};

const START: Instant = Instant::from_test_millis(0);
const SENDER: SessionId = SessionId::from_index(0);

pub fn create_stream() -> StreamState<StandardSuite> {
    let mut stream =
        StreamState::new(StandardSuite::derive_verifying_key(&SIGNING_KEY), PLAYOUT_DELAY);
    *stream.get_clock_mut() =
        StreamClock::start_timeline(START, Timeline::default(), Duration::ZERO);
    stream.apply_clock(START, &mut UploadScheduler::default());
    stream
}

/// Inserts all blocks of chunk 0 of `stripe`, each with `mask` applied to its last byte.
fn insert_blocks(stream: &mut StreamState<StandardSuite>, stripe: u8, mask: u8) -> Counters {
    let mut counters = Counters::default();
    for stored in get_segment(0, stripe.into()).iterate_blocks() {
        let mut body = stored.bytes.to_vec();
        *body.last_mut().unwrap() ^= mask;
        let block = Block {
            stripe,
            chunk: 0,
            index: stored.index as u8,
            block_count: stored.block_count as u8,
            path: TreePath::default(),
            body: &body,
        };
        stream.insert_block(START, SENDER, &block, &mut counters);
    }
    counters
}

#[test]
fn only_a_verified_base_segment_ends_the_join() {
    let mut stream = create_stream();
    insert_blocks(&mut stream, 1, 0);
    assert_eq!(insert_blocks(&mut stream, 0, 1).corrupt_segment_count, 1);
    assert_eq!(stream.get_base_layer(START).state, RecoveryState::Joining);
    assert_eq!(insert_blocks(&mut stream, 0, 0).corrupt_segment_count, 0);
    assert_eq!(stream.get_base_age(START + PLAYOUT_DELAY), PLAYOUT_DELAY);
    let block_count = get_segment(0, 0).get_block_count() as u64;
    assert_eq!(insert_blocks(&mut stream, 0, 0).unused_block_count, block_count);
}

#[test]
fn transfer_ends_at_its_playout_and_its_segment_is_dropped_later() {
    let (mut stream, mut uploads) = (create_stream(), UploadScheduler::default());
    stream.insert_segment(START, get_segment(0, 0));
    uploads.push_transfer(Transfer::for_push(SENDER, get_segment(0, 0)), 0);
    let states = [1_999, 2_000, 4_000].map(|now_ms| {
        stream.advance_window(Instant::from_test_millis(now_ms), &mut uploads);
        (uploads.peek_transfer().is_some(), stream.get_store().has_segment(0, 0))
    });
    assert_eq!(states, [(true, true), (false, true), (false, false)]);
}
