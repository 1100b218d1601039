//! The strict-priority queue of segments that wait for the pacer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use crate::LAYER_COUNT;
use crate::session::SessionId;
use crate::stream::Segment;

/// Transfers that may wait: about a second of an origin's traffic at 4 Gbit/s.
const CAPACITY: usize = 1 << 16;
/// The backlog is counted in whole blocks of this size.
const BLOCK_WIRE_BYTES: u64 = 1200;

/// Blocks of one segment, to go to one neighbour as a burst.
#[derive(Debug, Clone)]
pub struct Transfer {
    pub id: SessionId,
    pub segment: Arc<Segment>,
    /// Bit `i` is set while block `i` is still to be sent.
    pub blocks: u64,
    pub chunk: u32,
    pub stripe: u8,
    pub layer: u8,
    pub is_repair: bool,
    /// Whether the receiver relays the base layer, so that a delay would reach its whole subtree.
    pub is_expedited: bool,
    /// Whether a block has been sent already.
    pub is_started: bool,
}

impl Transfer {
    /// Returns a transfer of the requested `blocks` of `segment`.
    pub fn new(id: SessionId, segment: &Arc<Segment>, blocks: u64, is_repair: bool) -> Self {
        Self {
            id,
            segment: Arc::clone(segment),
            blocks: segment.select_blocks(blocks),
            chunk: segment.get_chunk(),
            stripe: segment.get_stripe() as u8,
            layer: segment.get_layer() as u8,
            is_repair,
            is_expedited: false,
            is_started: false,
        }
    }

    /// Returns the approximate size of the remaining blocks on the wire.
    pub fn get_backlog_bytes(&self) -> u64 {
        u64::from(self.blocks.count_ones()) * BLOCK_WIRE_BYTES
    }
}

/// A transfer with its position: lowest layer, then expedited, then earliest deadline, then
/// arrival.
#[derive(Debug)]
struct Entry {
    order: Reverse<(u8, bool, u32, u64)>,
    transfer: Transfer,
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl Eq for Entry {}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Entry {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.order.cmp(&other.order)
    }
}

/// Transfers in priority order. Only the base layer interrupts a burst that has started.
#[derive(Debug, Default)]
pub struct SendQueue {
    current: Option<Entry>,
    waiting: BinaryHeap<Entry>,
    next_sequence: u64,
    /// By layer.
    block_counts: [u64; LAYER_COUNT],
}

impl SendQueue {
    /// Returns the approximate size of the waiting blocks on the wire.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.get_backlog_bytes_through(LAYER_COUNT as u8 - 1)
    }

    /// Returns the part of the backlog that is in `layer` or below.
    pub fn get_backlog_bytes_through(&self, layer: u8) -> u64 {
        self.block_counts[..=layer.into()].iter().sum::<u64>() * BLOCK_WIRE_BYTES
    }

    /// Adds `transfer`, unless it is empty or the queue is full.
    pub fn push_transfer(&mut self, transfer: Transfer) {
        if transfer.blocks == 0 || self.waiting.len() >= CAPACITY {
            return;
        }
        self.block_counts[usize::from(transfer.layer)] += u64::from(transfer.blocks.count_ones());
        self.next_sequence += 1;
        let order =
            Reverse((transfer.layer, !transfer.is_expedited, transfer.chunk, self.next_sequence));
        if transfer.layer == 0 {
            self.waiting.extend(self.current.take_if(|entry| entry.transfer.layer > 0));
        }
        self.waiting.push(Entry { order, transfer });
    }

    /// Returns the transfer whose block is next.
    pub fn peek_transfer(&self) -> Option<&Transfer> {
        self.current.as_ref().or(self.waiting.peek()).map(|entry| &entry.transfer)
    }

    /// Returns whether the next block continues the burst of the previous one.
    pub fn is_mid_burst(&self) -> bool {
        self.current.is_some()
    }

    /// Removes the next block and passes it to `send`, with its index. The `blocks` of the
    /// transfer no longer include it.
    pub fn pop_block<R>(&mut self, send: impl FnOnce(&Transfer, usize) -> R) -> Option<R> {
        if self.current.is_none() {
            self.current = self.waiting.pop();
        }
        let transfer = &mut self.current.as_mut()?.transfer;
        debug_assert!(
            transfer.layer == 0 || self.waiting.peek().is_none_or(|e| e.transfer.layer > 0),
            "an enhancement block is ahead of a waiting base block"
        );
        let index = transfer.blocks.trailing_zeros() as usize;
        transfer.blocks &= transfer.blocks - 1;
        self.block_counts[usize::from(transfer.layer)] -= 1;
        let result = send(transfer, index);
        transfer.is_started = true;
        if transfer.blocks == 0 {
            self.current = None;
        }
        Some(result)
    }

    /// Returns the transfer of this segment that waits for `id`.
    pub fn find_transfer(&self, id: SessionId, stripe: u8, chunk: u32) -> Option<&Transfer> {
        let mut transfers = self.current.iter().chain(&self.waiting).map(|entry| &entry.transfer);
        transfers.find(|t| t.id == id && t.stripe == stripe && t.chunk == chunk)
    }

    /// Removes the transfers for which `is_cancelled` holds.
    pub fn cancel_transfers(&mut self, is_cancelled: impl Fn(&Transfer) -> bool) {
        let mut is_removed = |entry: &Entry| {
            let is_removed = is_cancelled(&entry.transfer);
            self.block_counts[usize::from(entry.transfer.layer)] -=
                u64::from(is_removed) * u64::from(entry.transfer.blocks.count_ones());
            is_removed
        };
        self.current.take_if(|entry| is_removed(entry));
        self.waiting.retain(|entry| !is_removed(entry));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::{Layout, SigningKey, SyntheticSource};
    use crate::{Duration, StandardSuite};

    fn build_transfer(chunk: u32, stripe: usize) -> Transfer {
        let layout = Layout::new([300, 700, 1400, 2600, 4500]).unwrap();
        let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_secs(1), 1.0);
        let segments = source
            .generate_segments(&SigningKey([7; 32]), &source.build_header(chunk, layout))
            .unwrap();
        Transfer::new(SessionId::from_index(0), &segments[stripe], u64::MAX, false)
    }

    fn pop_position(queue: &mut SendQueue) -> Option<(u8, u32)> {
        queue.pop_block(|transfer, _| (transfer.layer, transfer.chunk))
    }

    fn drain_bursts(queue: &mut SendQueue) -> Vec<(u8, u32)> {
        let mut positions: Vec<_> = std::iter::from_fn(|| pop_position(queue)).collect();
        positions.dedup();
        assert_eq!(queue.get_backlog_bytes(), 0);
        positions
    }

    #[test]
    fn lower_layers_then_older_chunks_leave_first() {
        let mut queue = SendQueue::default();
        for (chunk, stripe) in [(1, 15), (3, 1), (2, 1), (9, 0)] {
            queue.push_transfer(build_transfer(chunk, stripe));
        }
        assert_eq!(drain_bursts(&mut queue), [(0, 9), (1, 2), (1, 3), (4, 1)]);
    }

    #[test]
    fn expedited_transfer_leaves_before_older_chunks_of_its_layer() {
        let mut queue = SendQueue::default();
        queue.push_transfer(build_transfer(1, 0));
        queue.push_transfer(Transfer { is_expedited: true, ..build_transfer(9, 0) });
        assert_eq!(drain_bursts(&mut queue), [(0, 9), (0, 1)]);
    }

    #[test]
    fn only_the_base_layer_interrupts_a_burst() {
        let mut queue = SendQueue::default();
        queue.push_transfer(build_transfer(1, 15));
        assert_eq!(pop_position(&mut queue), Some((4, 1)));
        queue.push_transfer(build_transfer(1, 1));
        assert_eq!(pop_position(&mut queue), Some((4, 1)));
        queue.push_transfer(build_transfer(2, 0));
        assert_eq!(drain_bursts(&mut queue), [(0, 2), (1, 1), (4, 1)]);
    }

    #[test]
    fn cancelling_a_started_transfer_clears_its_backlog() {
        let mut queue = SendQueue::default();
        queue.push_transfer(build_transfer(1, 15));
        queue.push_transfer(build_transfer(2, 15));
        pop_position(&mut queue);
        queue.cancel_transfers(|transfer| transfer.chunk == 1);
        assert_eq!(drain_bursts(&mut queue), [(4, 2)]);
    }
}
