//! The one queue of a peer's uplink, for pushes and answers alike.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::parameters::get_wire_bytes;
use crate::session::SessionId;
use crate::stream::{BlockMask, Segment, get_chunk_time};
use crate::{Bitrate, Duration, Instant};

/// A backlog that lasts this long is standing: it outlasts the burst of any keyframe.
const STANDING_DURATION: Duration = Duration::from_millis(2_200);
/// Each unit of value advances a transfer's deadline by this many milliseconds.
const ADVANCE_MS_PER_VALUE: f64 = 0.2;
/// The debt exceeds the backlog by at most this, since the capacity may be underestimated.
const MAX_UNQUEUED_DEBT: Duration = Duration::from_millis(500);

/// Blocks of one segment for one neighbour.
#[derive(Debug, Clone)]
pub struct Transfer {
    pub id: SessionId,
    pub segment: Arc<Segment>,
    /// Whether it answers a request.
    pub is_requested: bool,
    blocks: BlockMask,
}

impl Transfer {
    /// Creates a push of a whole segment.
    pub fn for_push(id: SessionId, segment: &Arc<Segment>) -> Self {
        Self { is_requested: false, ..Self::for_request(id, segment, 0) }
    }

    /// Creates the answer to a request for `blocks`. An empty mask stands for all.
    pub fn for_request(id: SessionId, segment: &Arc<Segment>, blocks: BlockMask) -> Self {
        let blocks = segment.select_blocks(if blocks == 0 { BlockMask::MAX } else { blocks });
        Self { id, segment: Arc::clone(segment), is_requested: true, blocks }
    }

    fn get_wire_bytes(&self) -> u64 {
        get_wire_bytes(self.segment.get_wire_bytes()) * u64::from(self.blocks.count_ones())
            / self.segment.get_block_count() as u64
    }
}

/// The next block to send.
#[derive(Debug)]
pub struct OutgoingBlock<'a> {
    pub transfer: &'a Transfer,
    pub index: usize,
    /// Whether it is the first and whether it is the last block of its transfer.
    pub is_first: bool,
    pub is_last: bool,
}

/// Orders transfers by deadline, which a higher value advances, and accounts for the uplink that
/// requests take beyond the subscriptions.
#[derive(Debug, Default)]
pub struct UploadScheduler {
    /// Keyed by the advanced deadline in milliseconds, and then by arrival.
    waiting: BTreeMap<(i64, u64), Transfer>,
    /// The transfer that has started, which nothing interrupts.
    current: Option<Transfer>,
    transfer_count: u64,
    waiting_bytes: u64,
    /// Bytes outside the subscriptions that the uplink has not yet made up for.
    debt_bytes: u64,
    /// The candidates for the least recent backlog, by increasing time and size.
    backlog_minima: VecDeque<(Instant, u64)>,
    capacity: Bitrate,
}

impl UploadScheduler {
    pub fn get_backlog_bytes(&self) -> u64 {
        self.waiting_bytes
    }

    /// Returns the time for which the uplink would have to send nothing else to pay its debt.
    pub fn get_debt(&self) -> Duration {
        self.capacity.get_transfer_time(self.debt_bytes)
    }

    /// Queues `transfer`, which is worth `value` to its receiver.
    pub fn push_transfer(&mut self, transfer: Transfer, value: u16) {
        let publication_ms = get_chunk_time(transfer.segment.get_chunk()).as_millis() as i64;
        let deadline_ms = publication_ms - (f64::from(value) * ADVANCE_MS_PER_VALUE) as i64;
        self.transfer_count += 1;
        self.waiting_bytes += transfer.get_wire_bytes();
        self.waiting.insert((deadline_ms, self.transfer_count), transfer);
    }

    /// Queues `transfer`, which no subscription's rate covers.
    pub fn push_extra_transfer(&mut self, transfer: Transfer, value: u16) {
        self.debt_bytes += transfer.get_wire_bytes();
        self.push_transfer(transfer, value);
    }

    /// Drops the waiting transfers for which `predicate` holds.
    pub fn cancel_transfers(&mut self, mut predicate: impl FnMut(&Transfer) -> bool) {
        self.waiting.retain(|_, transfer| {
            let is_cancelled = predicate(transfer);
            self.waiting_bytes -= if is_cancelled { transfer.get_wire_bytes() } else { 0 };
            !is_cancelled
        });
    }

    pub fn remove_receiver(&mut self, id: SessionId) {
        self.current.take_if(|transfer| transfer.id == id);
        self.cancel_transfers(|transfer| transfer.id == id);
    }

    /// Pays the debt with the part of `capacity` that the `pushed` rate has left for `elapsed`.
    pub fn update_debt(
        &mut self,
        now: Instant,
        elapsed: Duration,
        capacity: Bitrate,
        pushed: Bitrate,
    ) {
        let minima = &mut self.backlog_minima;
        while minima.pop_back_if(|(_, bytes)| *bytes >= self.waiting_bytes).is_some() {}
        minima.push_back((now, self.waiting_bytes));
        while minima.pop_front_if(|(time, _)| now - *time > STANDING_DURATION).is_some() {}
        // A standing backlog shows that the pushes exceed their rates, or the capacity its estimate.
        let standing_bytes = minima.front().map_or(0, |(_, bytes)| *bytes);
        let paid_bytes = (capacity - pushed).get_transfer_bytes(elapsed);
        self.debt_bytes = self
            .debt_bytes
            .saturating_sub(paid_bytes)
            .min(self.waiting_bytes + capacity.get_transfer_bytes(MAX_UNQUEUED_DEBT))
            .max(standing_bytes);
        self.capacity = capacity;
    }

    /// Returns the transfer of the next block, and whether that block continues it.
    pub fn peek_transfer(&self) -> Option<(&Transfer, bool)> {
        let current = self.current.as_ref().filter(|transfer| transfer.blocks != 0);
        let waiting = || self.waiting.first_key_value().map(|(_, transfer)| (transfer, false));
        current.map(|transfer| (transfer, true)).or_else(waiting)
    }

    pub fn pop_block(&mut self) -> Option<OutgoingBlock<'_>> {
        let is_first = self.current.as_ref().is_none_or(|transfer| transfer.blocks == 0);
        if is_first {
            self.current = self.waiting.pop_first().map(|(_, transfer)| transfer);
            self.waiting_bytes -= self.current.as_ref()?.get_wire_bytes();
        }
        let transfer = self.current.as_mut()?;
        let index = transfer.blocks.trailing_zeros() as usize;
        transfer.blocks &= transfer.blocks - 1;
        Some(OutgoingBlock { index, is_first, is_last: transfer.blocks == 0, transfer })
    }
}
