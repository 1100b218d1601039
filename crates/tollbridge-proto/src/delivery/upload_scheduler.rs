//! The one queue of a peer's uplink, for pushes and answers alike.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::receiver_pacer::ReceiverPacer;
use crate::connection::{SessionMap, SessionTimers};
use crate::parameters::{MAX_HORIZON, get_wire_bytes};
use crate::session::SessionId;
use crate::stream::{BlockMask, Segment, get_chunk_time};
use crate::{Bitrate, Duration, Instant};

/// A backlog that lasts this long is standing: it outlasts the burst of any keyframe.
const STANDING_DURATION: Duration = Duration::from_millis(2_200);
/// Each unit of value advances a transfer's deadline by this many milliseconds.
const ADVANCE_MS_PER_VALUE: f64 = 0.2;
/// The debt exceeds the backlog by at most this, since the capacity may be underestimated.
const MAX_UNQUEUED_DEBT: Duration = Duration::from_millis(500);
/// The blocks that leave together for a paced receiver. Their spacing still measures both links.
const PACED_BURST_BLOCK_COUNT: usize = 2;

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

    /// Returns whether the transfer omits some blocks of its segment.
    pub fn is_partial(&self) -> bool {
        (self.blocks.count_ones() as usize) < self.segment.get_block_count()
    }

    pub fn get_wire_bytes(&self) -> u64 {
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

/// Whether the transfer is deferred, the advanced deadline in milliseconds, and the order of arrival.
type QueueKey = (bool, i64, u64);

/// A waiting transfer, in the index of its receiver.
#[derive(Debug, Clone, Copy)]
struct QueueEntry {
    key: QueueKey,
    chunk: u32,
    stripe: u8,
    is_requested: bool,
}

/// The wire bytes of the waiting transfers.
#[derive(Debug, Default)]
struct Backlog {
    bytes: u64,
    base_bytes: u64,
}

impl Backlog {
    fn add_transfer(&mut self, transfer: &Transfer) {
        let bytes = transfer.get_wire_bytes();
        self.bytes += bytes;
        self.base_bytes += if transfer.segment.get_stripe() == 0 { bytes } else { 0 };
    }

    fn remove_transfer(&mut self, transfer: &Transfer) {
        let bytes = transfer.get_wire_bytes();
        self.bytes -= bytes;
        self.base_bytes -= if transfer.segment.get_stripe() == 0 { bytes } else { 0 };
    }
}

/// Orders transfers by deadline, which a higher value advances, and accounts for the uplink that
/// requests take beyond the subscriptions. A segment waits at most once for each receiver.
#[derive(Debug, Default)]
pub struct UploadScheduler {
    waiting: BTreeMap<QueueKey, Transfer>,
    entries_by_receiver: SessionMap<Vec<QueueEntry>>,
    /// For each receiver, a chunk at or before the oldest that waits.
    oldest_chunks: SessionTimers<u32>,
    /// The transfer that has started.
    current: Option<Transfer>,
    /// The started enhancement transfer that base transfers have interrupted.
    interrupted: Option<Transfer>,
    transfer_count: u64,
    backlog: Backlog,
    /// The smoothed time that the uplink needs for the waiting base segments.
    base_delay: Duration,
    max_waiting_bytes: Option<u64>,
    /// Bytes outside the subscriptions that the uplink has not yet made up for.
    debt_bytes: u64,
    /// The candidates for the least recent backlog, by increasing time and size.
    backlog_minima: VecDeque<(Instant, u64)>,
    capacity: Bitrate,
    pacer: ReceiverPacer,
    /// Limits the blocks of the next burst.
    max_burst: Option<usize>,
}

impl UploadScheduler {
    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog.bytes
    }

    /// Returns the time for which the uplink would have to send nothing else to pay its debt.
    pub fn get_debt(&self) -> Duration {
        self.capacity.get_transfer_time(self.debt_bytes)
    }

    /// Returns the time for which a base segment typically waits, over the last few updates.
    pub fn get_base_delay(&self) -> Duration {
        self.base_delay
    }

    /// Returns the capacity of the last update.
    pub fn get_capacity(&self) -> Bitrate {
        self.capacity
    }

    pub fn has_waiting_transfers(&self, id: SessionId) -> bool {
        self.entries_by_receiver.get(id).is_some_and(|entries| !entries.is_empty())
    }

    /// Limits the backlog from the next transfer on. Beyond `bytes`, the last in the order are dropped.
    pub fn set_max_backlog(&mut self, bytes: u64) {
        self.max_waiting_bytes = Some(bytes);
    }

    /// Queues `transfer`, which is worth `value` to its receiver. If its segment waits for that
    /// receiver already, its blocks join that transfer.
    pub fn push_transfer(&mut self, transfer: Transfer, value: u16) {
        let (id, chunk) = (transfer.id, transfer.segment.get_chunk());
        let stripe = transfer.segment.get_stripe() as u8;
        let entries = self.entries_by_receiver.get_mut(id);
        if let Some(entry) = entries.iter_mut().find(|e| (e.chunk, e.stripe) == (chunk, stripe))
            && let Some(queued) = self.waiting.get_mut(&entry.key)
        {
            self.backlog.remove_transfer(queued);
            if Arc::ptr_eq(&queued.segment, &transfer.segment) {
                queued.blocks |= transfer.blocks;
                queued.is_requested |= transfer.is_requested;
            } else {
                // The store has replaced the segment with that of another epoch.
                *queued = transfer;
            }
            entry.is_requested = queued.is_requested;
            self.backlog.add_transfer(queued);
        } else {
            let advance_ms = (f64::from(value) * ADVANCE_MS_PER_VALUE) as i64;
            self.transfer_count += 1;
            let key =
                (false, get_chunk_time(chunk).as_millis() as i64 - advance_ms, self.transfer_count);
            entries.push(QueueEntry { key, chunk, stripe, is_requested: transfer.is_requested });
            self.oldest_chunks.schedule_session(id, chunk);
            self.backlog.add_transfer(&transfer);
            self.waiting.insert(key, transfer);
        }
        while self.max_waiting_bytes.is_some_and(|max_bytes| self.backlog.bytes > max_bytes)
            && let Some((key, transfer)) = self.waiting.pop_last()
        {
            self.remove_entry(key, &transfer);
        }
    }

    /// Queues `transfer`, which no subscription's rate covers.
    pub fn push_extra_transfer(&mut self, transfer: Transfer, value: u16) {
        let previous_bytes = self.backlog.bytes;
        self.push_transfer(transfer, value);
        self.debt_bytes += self.backlog.bytes.saturating_sub(previous_bytes);
    }

    /// Drops the waiting pushes of `stripe` to `id` that the credit `first_chunk` does not cover.
    pub fn cancel_pushes(&mut self, id: SessionId, stripe: u8, first_chunk: Option<u32>) {
        self.cancel_transfers(id, |entry| {
            (entry.stripe, entry.is_requested) == (stripe, false)
                && first_chunk.is_none_or(|first_chunk| entry.chunk < first_chunk)
        });
    }

    /// Returns the chunk and the stripe of each waiting push to `id` above the base layer.
    pub fn iter_enhancement_pushes(&self, id: SessionId) -> impl Iterator<Item = (u32, u8)> {
        let entries = self.entries_by_receiver.get(id).into_iter().flatten();
        let pushes = entries.filter(|entry| entry.stripe > 0 && !entry.is_requested);
        pushes.map(|entry| (entry.chunk, entry.stripe))
    }

    /// Drops the waiting transfers to `id` above the base layer.
    pub fn cancel_enhancements(&mut self, id: SessionId) {
        self.cancel_transfers(id, |entry| entry.stripe > 0);
    }

    /// Drops the waiting transfers of the chunks before `first_chunk`.
    pub fn cancel_expired_transfers(&mut self, first_chunk: u32) {
        let Some(last_expired_chunk) = first_chunk.checked_sub(1) else { return };
        for id in self.oldest_chunks.take_due_sessions(last_expired_chunk) {
            self.cancel_transfers(id, |entry| entry.chunk < first_chunk);
            let entries = self.entries_by_receiver.get_mut(id);
            entries.shrink_to_fit();
            if let Some(chunk) = entries.iter().map(|entry| entry.chunk).min() {
                self.oldest_chunks.schedule_session(id, chunk);
            }
        }
    }

    /// Sets whether the transfers that now wait for `id` above the base layer are passed over.
    pub fn set_deferred(&mut self, id: SessionId, is_deferred: bool) {
        self.set_stripes_deferred(id, 1, is_deferred);
    }

    /// Limits the next burst to `block_count` blocks. The rest of its transfer waits.
    pub fn set_max_burst(&mut self, block_count: Option<usize>) {
        self.max_burst = block_count;
    }

    /// Limits the blocks for `id` to `rate` for the next seconds.
    pub fn set_receiver_rate(&mut self, now: Instant, id: SessionId, rate: Bitrate) {
        self.pacer.set_rate(now, id, rate);
    }

    /// Counts a sent block toward the rate of its receiver.
    pub fn record_packet(&mut self, now: Instant, id: SessionId, wire_bytes: u64) {
        self.pacer.record_packet(now, id, wire_bytes);
    }

    /// Defers all transfers to `id` if a burst would exceed its rate, and returns whether it did.
    pub fn throttle_receiver(&mut self, now: Instant, id: SessionId) -> bool {
        let is_throttled = self.pacer.throttle_receiver(now, id);
        if is_throttled {
            self.set_stripes_deferred(id, 0, true);
        }
        is_throttled
    }

    /// Resumes the transfers to the throttled receivers whose next burst is due.
    pub fn resume_receivers(&mut self, now: Instant) {
        while let Some(id) = self.pacer.poll_receiver(now) {
            self.set_stripes_deferred(id, 0, false);
        }
    }

    /// Returns when [`Self::resume_receivers`] is due.
    pub fn get_resume_time(&self) -> Instant {
        self.pacer.poll_timeout()
    }

    fn set_stripes_deferred(&mut self, id: SessionId, first_stripe: u8, is_deferred: bool) {
        if !self.has_waiting_transfers(id) {
            return;
        }
        for entry in self.entries_by_receiver.get_mut(id) {
            if entry.stripe >= first_stripe
                && entry.key.0 != is_deferred
                && let Some(transfer) = self.waiting.remove(&entry.key)
            {
                entry.key.0 = is_deferred;
                self.waiting.insert(entry.key, transfer);
            }
        }
    }

    /// Drops every waiting transfer.
    pub fn cancel_all_transfers(&mut self) {
        (self.waiting, self.entries_by_receiver, self.oldest_chunks) = Default::default();
        self.backlog = Backlog::default();
    }

    pub fn remove_receiver(&mut self, id: SessionId) {
        self.current.take_if(|transfer| transfer.id == id);
        self.interrupted.take_if(|transfer| transfer.id == id);
        self.cancel_transfers(id, |_| true);
        self.entries_by_receiver.remove(id);
        self.pacer.remove_receiver(id);
    }

    /// Pays the debt with the part of `capacity` that the `pushed` rate has left for `elapsed`.
    pub fn update_debt(
        &mut self,
        now: Instant,
        elapsed: Duration,
        capacity: Bitrate,
        pushed: Bitrate,
    ) {
        // The transfers to a throttled receiver wait for its downlink, and not for this uplink.
        let mut throttled = Backlog::default();
        (self.pacer.iter_throttled_receivers())
            .flat_map(|id| self.entries_by_receiver.get(id).into_iter().flatten())
            .filter_map(|entry| self.waiting.get(&entry.key))
            .for_each(|transfer| throttled.add_transfer(transfer));
        let backlog_bytes = self.backlog.bytes.saturating_sub(throttled.bytes);
        let base_bytes = self.backlog.base_bytes.saturating_sub(throttled.base_bytes);
        let base_delay = capacity.get_transfer_time(base_bytes).min(MAX_HORIZON);
        self.base_delay = (self.base_delay * 3 + base_delay) / 4;
        let minima = &mut self.backlog_minima;
        while minima.pop_back_if(|(_, bytes)| *bytes >= backlog_bytes).is_some() {}
        minima.push_back((now, backlog_bytes));
        while minima.pop_front_if(|(time, _)| now - *time > STANDING_DURATION).is_some() {}
        // A standing backlog shows that the pushes exceed their rates, or the capacity its estimate.
        let standing_bytes = minima.front().map_or(0, |(_, bytes)| *bytes);
        let paid_bytes = (capacity - pushed).get_transfer_bytes(elapsed);
        self.debt_bytes = self
            .debt_bytes
            .saturating_sub(paid_bytes)
            .min(self.backlog.bytes + capacity.get_transfer_bytes(MAX_UNQUEUED_DEBT))
            .max(standing_bytes);
        self.capacity = capacity;
    }

    /// Returns the transfer of the next block, and whether that block continues it. Only the base
    /// layer interrupts a transfer.
    pub fn peek_transfer(&self) -> Option<(&Transfer, bool)> {
        let current = self.current.as_ref().filter(|transfer| transfer.blocks != 0);
        let first_waiting = self.waiting.first_key_value().filter(|(key, _)| !key.0);
        let first_waiting = first_waiting.map(|(_, transfer)| transfer);
        let is_base = |transfer: &Transfer| transfer.segment.get_stripe() == 0;
        match current.or(self.interrupted.as_ref()) {
            Some(started) if is_base(started) || !first_waiting.is_some_and(is_base) => {
                Some((started, true))
            }
            _ => first_waiting.map(|transfer| (transfer, false)),
        }
    }

    pub fn pop_block(&mut self) -> Option<OutgoingBlock<'_>> {
        self.current.take_if(|transfer| transfer.blocks == 0);
        let is_first = !self.peek_transfer()?.1;
        if is_first {
            let transfer = self.pop_burst()?;
            self.interrupted = self.current.replace(transfer).or(self.interrupted.take());
        } else if self.current.is_none() {
            self.current = self.interrupted.take();
        }
        let transfer = self.current.as_mut()?;
        let index = transfer.blocks.trailing_zeros() as usize;
        transfer.blocks &= transfer.blocks - 1;
        Some(OutgoingBlock { index, is_first, is_last: transfer.blocks == 0, transfer })
    }

    /// Takes the first waiting transfer, or only its first blocks if its receiver is paced.
    fn pop_burst(&mut self) -> Option<Transfer> {
        let mut first = self.waiting.first_entry()?;
        let transfer = first.get_mut();
        let paced_count = self.pacer.is_paced(transfer.id).then_some(PACED_BURST_BLOCK_COUNT);
        let later_blocks = paced_count.or(self.max_burst).map_or(0, |count| {
            (0..count).fold(transfer.blocks, |blocks, _| blocks & blocks.wrapping_sub(1))
        });
        if later_blocks != 0 {
            let burst = Transfer { blocks: transfer.blocks ^ later_blocks, ..transfer.clone() };
            self.backlog.remove_transfer(transfer);
            transfer.blocks = later_blocks;
            self.backlog.add_transfer(transfer);
            return Some(burst);
        }
        let (key, transfer) = first.remove_entry();
        self.remove_entry(key, &transfer);
        Some(transfer)
    }

    /// Drops the waiting transfers to `id` for which `predicate` holds.
    fn cancel_transfers(&mut self, id: SessionId, predicate: impl Fn(&QueueEntry) -> bool) {
        if !self.has_waiting_transfers(id) {
            return;
        }
        for entry in self.entries_by_receiver.get_mut(id).extract_if(.., |entry| predicate(entry)) {
            if let Some(transfer) = self.waiting.remove(&entry.key) {
                self.backlog.remove_transfer(&transfer);
            }
        }
    }

    /// Accounts for `transfer`, which has left the queue.
    fn remove_entry(&mut self, key: QueueKey, transfer: &Transfer) {
        self.backlog.remove_transfer(transfer);
        let entries = self.entries_by_receiver.get_mut(transfer.id);
        if let Some(index) = entries.iter().position(|entry| entry.key == key) {
            entries.swap_remove(index);
        }
    }
}
