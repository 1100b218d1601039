use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;

use super::{CHUNK_COUNT, get_segment};
use crate::allocation::Need;
use crate::delivery::{Transfer, UploadScheduler};
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant};

const CAPACITY: Bitrate = Bitrate::from_kbps(1_000);

fn create_push(index: u16, chunk: u32, stripe: usize) -> Transfer {
    Transfer::for_push(SessionId::from_index(index), get_segment(chunk, stripe))
}

fn queue_push(scheduler: &mut UploadScheduler, index: u16, chunk: u32, stripe: usize) {
    scheduler.push_transfer(create_push(index, chunk, stripe), Need::for_leaf(stripe).value);
}

/// Empties the queue, and returns the session index of each run of blocks.
fn drain_receivers(scheduler: &mut UploadScheduler) -> Vec<usize> {
    let mut receivers: Vec<_> =
        std::iter::from_fn(|| Some(scheduler.pop_block()?.transfer.id.get_index())).collect();
    receivers.dedup();
    receivers
}

/// Updates the debt every 100 ms of `millis`, and returns it.
fn run_updates(
    scheduler: &mut UploadScheduler,
    millis: std::ops::Range<u64>,
    pushed: Bitrate,
) -> Duration {
    for now in millis.step_by(100).map(Instant::from_test_millis) {
        scheduler.update_debt(now, Duration::from_millis(100), CAPACITY, pushed);
    }
    scheduler.get_debt()
}

#[test]
fn base_delay_follows_the_waiting_base_segments_alone() {
    let mut scheduler = UploadScheduler::default();
    (0..10).for_each(|index| queue_push(&mut scheduler, index, 1, 0));
    let expected = CAPACITY.get_transfer_time(scheduler.get_backlog_bytes());
    (0..10).for_each(|index| queue_push(&mut scheduler, index, 1, 1));
    run_updates(&mut scheduler, 0..1_000, CAPACITY);
    assert!((expected * 9 / 10..=expected).contains(&scheduler.get_base_delay()));
    (0..10).for_each(|index| scheduler.cancel_pushes(SessionId::from_index(index), 0, None));
    run_updates(&mut scheduler, 1_000..2_000, CAPACITY);
    assert!(scheduler.get_base_delay() < expected / 10);
}

#[test]
fn deferred_receiver_delays_neither_others_nor_its_own_base_layer() {
    let mut scheduler = UploadScheduler::default();
    for (index, chunk, stripe) in [(0, 0, 1), (1, 1, 1), (0, 2, 0)] {
        queue_push(&mut scheduler, index, chunk, stripe);
    }
    scheduler.set_deferred(SessionId::from_index(0), true);
    assert_eq!(drain_receivers(&mut scheduler), [0, 1]);
    scheduler.set_deferred(SessionId::from_index(0), false);
    assert_eq!(drain_receivers(&mut scheduler), [0]);
    assert_eq!(scheduler.get_backlog_bytes(), 0);
}

#[test]
fn order_is_base_layer_then_deadline_then_value_then_arrival() {
    let mut scheduler = UploadScheduler::default();
    for (index, chunk, stripe) in [(3, 5, 15), (4, 5, 15), (2, 5, 1), (1, 0, 1), (0, 5, 0)] {
        queue_push(&mut scheduler, index, chunk, stripe);
    }
    assert_eq!(drain_receivers(&mut scheduler), [0, 1, 2, 3, 4]);
}

#[test]
fn only_the_base_layer_interrupts_a_burst() {
    let mut scheduler = UploadScheduler::default();
    queue_push(&mut scheduler, 0, 1, 15);
    scheduler.pop_block();
    queue_push(&mut scheduler, 1, 1, 1);
    assert_eq!(scheduler.pop_block().unwrap().transfer.id.get_index(), 0);
    queue_push(&mut scheduler, 2, 2, 0);
    assert_eq!(drain_receivers(&mut scheduler), [2, 0, 1]);
}

#[test]
fn of_all_cancellations_only_the_removal_of_its_receiver_ends_a_started_transfer() {
    let cases = [(false, &[1, 0][..]), (true, &[1])];
    for (is_interrupted, (is_removed, expected)) in [false, true]
        .into_iter()
        .flat_map(|is_interrupted| cases.map(|case| (is_interrupted, case)))
    {
        let mut scheduler = UploadScheduler::default();
        queue_push(&mut scheduler, 0, 0, 15);
        scheduler.pop_block();
        queue_push(&mut scheduler, 0, 1, 15);
        queue_push(&mut scheduler, 1, 0, 0);
        if is_interrupted {
            scheduler.pop_block();
        }
        match is_removed {
            true => scheduler.remove_receiver(SessionId::from_index(0)),
            false => scheduler.cancel_enhancements(SessionId::from_index(0)),
        }
        assert_eq!(drain_receivers(&mut scheduler), expected);
        assert_eq!(scheduler.get_backlog_bytes(), 0);
    }
}

#[test]
fn only_spare_capacity_pays_the_debt_of_an_extra_transfer() {
    let mut scheduler = UploadScheduler::default();
    scheduler.push_extra_transfer(create_push(0, 0, 0), 0);
    drain_receivers(&mut scheduler);
    assert!(run_updates(&mut scheduler, 0..1_000, CAPACITY) > Duration::ZERO);
    assert_eq!(run_updates(&mut scheduler, 1_000..2_000, CAPACITY / 2), Duration::ZERO);
}

#[test]
fn backlog_of_pushes_is_debt_only_once_it_stands() {
    let mut scheduler = UploadScheduler::default();
    run_updates(&mut scheduler, 0..1_000, CAPACITY);
    queue_push(&mut scheduler, 0, 0, 0);
    assert_eq!(run_updates(&mut scheduler, 1_000..1_500, CAPACITY), Duration::ZERO);
    let expected = CAPACITY.get_transfer_time(scheduler.get_backlog_bytes());
    assert_eq!(run_updates(&mut scheduler, 1_500..8_000, CAPACITY), expected);
}

#[test]
fn repeated_request_joins_the_waiting_transfer_and_adds_no_debt() {
    let (mut scheduler, id) = (UploadScheduler::default(), SessionId::from_index(0));
    run_updates(&mut scheduler, 0..100, CAPACITY);
    for blocks in [0b01, 0b11, 0b10] {
        scheduler.push_extra_transfer(Transfer::for_request(id, get_segment(0, 0), blocks), 0);
    }
    let expected_bytes = Transfer::for_request(id, get_segment(0, 0), 0b11).get_wire_bytes();
    assert_eq!(scheduler.get_debt(), CAPACITY.get_transfer_time(expected_bytes));
    let indices: Vec<_> = std::iter::from_fn(|| Some(scheduler.pop_block()?.index)).collect();
    assert_eq!(indices, [0, 1]);
}

#[test]
fn full_backlog_drops_the_last_transfers_in_the_order() {
    let mut scheduler = UploadScheduler::default();
    let max_bytes = create_push(0, 0, 0).get_wire_bytes() + create_push(0, 0, 1).get_wire_bytes();
    scheduler.set_max_backlog(max_bytes);
    for (index, stripe) in [(0, 15), (1, 1), (2, 0), (3, 15)] {
        queue_push(&mut scheduler, index, 0, stripe);
        assert!(scheduler.get_backlog_bytes() <= max_bytes);
    }
    assert_eq!(drain_receivers(&mut scheduler), [2, 1]);
}

proptest! {
    #[test]
    fn cancellations_agree_with_a_scan(steps in vec((0..16_u8, 0..3_u16, 0..5_u32, 0..3_u8), 0..100)) {
        // Maps the receiver, the chunk and the stripe to whether the transfer is requested.
        let (mut scheduler, mut expected) = (UploadScheduler::default(), BTreeMap::new());
        for (operation, index, chunk, stripe) in steps {
            let (id, segment) = (SessionId::from_index(index), get_segment(chunk, stripe.into()));
            match operation {
                0 => {
                    scheduler.cancel_pushes(id, stripe, Some(chunk));
                    expected.retain(|&(i, c, s), is_requested| (i, s) != (id, stripe) || c >= chunk || *is_requested);
                }
                1 => {
                    scheduler.cancel_enhancements(id);
                    expected.retain(|&(i, _, s), _| i != id || s == 0);
                }
                2 => {
                    scheduler.cancel_expired_transfers(chunk);
                    expected.retain(|&(_, c, _), _| c >= chunk);
                }
                3 => {
                    scheduler.remove_receiver(id);
                    expected.retain(|&(i, ..), _| i != id);
                }
                4 => while let Some(block) = scheduler.pop_block() {
                    let Transfer { id, segment, is_requested, .. } = block.transfer;
                    if block.is_last {
                        let key = (*id, segment.get_chunk(), segment.get_stripe() as u8);
                        prop_assert_eq!(expected.remove(&key), Some(*is_requested));
                        break;
                    }
                },
                5..8 => {
                    scheduler.push_extra_transfer(Transfer::for_request(id, segment, 0), Need::for_leaf(stripe.into()).value);
                    expected.insert((id, chunk, stripe), true);
                }
                _ => {
                    queue_push(&mut scheduler, index, chunk, stripe.into());
                    expected.entry((id, chunk, stripe)).or_insert(false);
                }
            }
            let sizes = expected.keys().map(|&(_, c, s)| create_push(0, c, s.into()).get_wire_bytes());
            prop_assert_eq!(scheduler.get_backlog_bytes(), sizes.sum::<u64>());
            prop_assert_eq!(scheduler.has_waiting_transfers(id), expected.keys().any(|key| key.0 == id));
        }
        scheduler.cancel_all_transfers();
        prop_assert!(scheduler.get_backlog_bytes() == 0 && scheduler.pop_block().is_none());
    }

    #[test]
    fn each_requested_block_leaves_once_for_any_mask_and_value(
        requests in vec((0..CHUNK_COUNT, 0..16_usize, prop_oneof![Just(0), 0..64_u64, any::<u64>()], any::<u16>()), 0..20),
    ) {
        let (mut scheduler, mut pending) = (UploadScheduler::default(), Vec::new());
        for (id, (chunk, stripe, blocks, value)) in (0..).map(SessionId::from_index).zip(requests) {
            let segment = get_segment(chunk, stripe);
            let full_mask = (1 << segment.get_block_count()) - 1;
            pending.push(if (1..=full_mask).contains(&blocks) { blocks } else { full_mask });
            scheduler.push_extra_transfer(Transfer::for_request(id, segment, blocks), value);
        }
        while let Some((id, is_continued)) = scheduler.peek_transfer().map(|(transfer, is_continued)| (transfer.id, is_continued)) {
            let (block, mask) = (scheduler.pop_block().unwrap(), &mut pending[id.get_index()]);
            prop_assert_eq!((block.transfer.id, block.is_first), (id, !is_continued));
            prop_assert_eq!(block.index, mask.trailing_zeros() as usize);
            *mask &= !(1 << block.index);
            prop_assert_eq!(block.is_last, *mask == 0);
        }
        prop_assert!(pending.iter().all(|&mask| mask == 0) && scheduler.pop_block().is_none());
        prop_assert_eq!(scheduler.get_backlog_bytes(), 0);
    }
}
