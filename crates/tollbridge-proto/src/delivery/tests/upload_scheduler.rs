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
fn order_is_base_layer_then_deadline_then_value_then_arrival() {
    let mut scheduler = UploadScheduler::default();
    for (index, chunk, stripe) in [(3, 5, 15), (4, 5, 15), (2, 5, 1), (1, 0, 1), (0, 5, 0)] {
        queue_push(&mut scheduler, index, chunk, stripe);
    }
    assert_eq!(drain_receivers(&mut scheduler), [0, 1, 2, 3, 4]);
}

#[test]
fn only_the_removal_of_its_receiver_interrupts_a_transfer() {
    for (is_removed, expected) in [(false, &[0, 1][..]), (true, &[1])] {
        let mut scheduler = UploadScheduler::default();
        queue_push(&mut scheduler, 0, 0, 15);
        scheduler.pop_block();
        queue_push(&mut scheduler, 0, 1, 15);
        queue_push(&mut scheduler, 1, 0, 0);
        match is_removed {
            true => scheduler.remove_receiver(SessionId::from_index(0)),
            false => scheduler.cancel_transfers(|transfer| transfer.id.get_index() == 0),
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

proptest! {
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
