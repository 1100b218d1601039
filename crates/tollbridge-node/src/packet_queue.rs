//! Passes packets between two threads in batches, without an allocation or a lock for each.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};

/// Each entry counts this much beyond its size, as in a kernel's socket buffer, so that a capacity
/// also bounds the time that small packets wait.
const ENTRY_OVERHEAD_BYTES: usize = 768;
/// The emptied lists that a queue keeps. A new one can cost a page fault for every three datagrams.
const SPARE_LIST_COUNT: usize = 16;

/// Creates a queue that is full at `capacity_bytes`. Each entry has a header of type `H`.
pub(crate) fn create_queue<H>(capacity_bytes: usize) -> (QueueWriter<H>, QueueReader<H>) {
    let (sender, lists) = mpsc::channel();
    let (recycler, spare_lists) = mpsc::sync_channel(SPARE_LIST_COUNT);
    let counters = Arc::new(Counters::default());
    let reader =
        QueueReader { list: PacketList::default(), lists, recycler, counters: counters.clone() };
    let list = PacketList::default();
    (QueueWriter { list, sender, spare_lists, counters, capacity_bytes }, reader)
}

/// The producer's end. The consumer sees its entries after [`flush`](Self::flush).
pub(crate) struct QueueWriter<H> {
    list: PacketList<H>,
    sender: Sender<PacketList<H>>,
    spare_lists: Receiver<PacketList<H>>,
    counters: Arc<Counters>,
    capacity_bytes: usize,
}

/// The consumer's end.
pub(crate) struct QueueReader<H> {
    list: PacketList<H>,
    lists: Receiver<PacketList<H>>,
    recycler: SyncSender<PacketList<H>>,
    counters: Arc<Counters>,
}

#[derive(Default)]
struct Counters {
    /// The weight of the flushed lists that the consumer has not started on.
    queued_bytes: AtomicUsize,
    dropped_count: AtomicU64,
}

struct PacketList<H> {
    /// Each entry's header and size.
    headers: VecDeque<(H, usize)>,
    bytes: Vec<u8>,
    read_offset: usize,
}

impl<H> QueueWriter<H> {
    pub fn is_full(&self) -> bool {
        self.get_weight() >= self.capacity_bytes
    }

    #[cfg_attr(not(feature = "webrtc"), expect(dead_code))]
    pub fn is_half_full(&self) -> bool {
        self.get_weight() >= self.capacity_bytes / 2
    }

    fn get_weight(&self) -> usize {
        self.counters.queued_bytes.load(Ordering::Relaxed) + self.list.get_weight()
    }

    /// Appends an entry, even to a full queue.
    pub fn push_entry(&mut self, header: H, bytes: &[u8]) {
        self.list.headers.push_back((header, bytes.len()));
        self.list.bytes.extend_from_slice(bytes);
    }

    /// Appends an entry, or counts it as dropped if the queue is full.
    pub fn offer_entry(&mut self, header: H, bytes: &[u8]) {
        if self.is_full() {
            self.counters.dropped_count.fetch_add(1, Ordering::Relaxed);
        } else {
            self.push_entry(header, bytes);
        }
    }

    /// Hands the appended entries to the consumer, and returns whether there were any.
    pub fn flush(&mut self) -> bool {
        if self.list.headers.is_empty() {
            return false;
        }
        self.counters.queued_bytes.fetch_add(self.list.get_weight(), Ordering::Relaxed);
        let spare_list = self.spare_lists.try_recv().unwrap_or_default();
        // The consumer may have stopped.
        let _ = self.sender.send(std::mem::replace(&mut self.list, spare_list));
        true
    }
}

impl<H> QueueReader<H> {
    /// Returns the header of the oldest entry.
    pub fn peek_header(&mut self) -> Option<&H> {
        if self.list.headers.is_empty() {
            let next_list = self.lists.try_recv().ok()?;
            self.counters.queued_bytes.fetch_sub(next_list.get_weight(), Ordering::Relaxed);
            let mut spare_list = std::mem::replace(&mut self.list, next_list);
            spare_list.bytes.clear();
            spare_list.read_offset = 0;
            let _ = self.recycler.try_send(spare_list);
        }
        self.list.headers.front().map(|(header, _)| header)
    }

    pub fn pop_entry(&mut self) -> Option<(H, &mut [u8])> {
        self.peek_header()?;
        let (header, size) = self.list.headers.pop_front()?;
        let start = self.list.read_offset;
        self.list.read_offset += size;
        Some((header, &mut self.list.bytes[start..start + size]))
    }

    pub fn is_empty(&mut self) -> bool {
        self.peek_header().is_none()
    }

    /// Returns the number of entries that [`QueueWriter::offer_entry`] has dropped.
    pub fn get_dropped_count(&self) -> u64 {
        self.counters.dropped_count.load(Ordering::Relaxed)
    }
}

impl<H> PacketList<H> {
    fn get_weight(&self) -> usize {
        self.bytes.len() + self.headers.len() * ENTRY_OVERHEAD_BYTES
    }
}

impl<H> Default for PacketList<H> {
    fn default() -> Self {
        Self { headers: VecDeque::new(), bytes: Vec::new(), read_offset: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flushed_entries_arrive_in_order_through_recycled_lists() {
        let (mut writer, mut reader) = create_queue(usize::MAX);
        for first_size in 0..50 {
            let sizes = first_size..first_size + 3;
            sizes.clone().for_each(|size| writer.push_entry(size, &vec![size as u8; size]));
            assert!(reader.is_empty());
            assert_eq!([writer.flush(), writer.flush()], [true, false]);
            for size in sizes {
                assert_eq!(reader.pop_entry(), Some((size, &mut vec![size as u8; size][..])));
            }
        }
    }

    #[test]
    fn full_queue_drops_only_offered_entries_until_it_is_read() {
        let (mut writer, mut reader) = create_queue(10 * (ENTRY_OVERHEAD_BYTES + 100));
        for number in 0..25 {
            writer.offer_entry(number, &[0; 100]);
            writer.flush();
        }
        writer.push_entry(25, &[]);
        writer.flush();
        let numbers: Vec<_> = std::iter::from_fn(|| Some(reader.pop_entry()?.0)).collect();
        assert_eq!(numbers, Vec::from_iter((0..10).chain([25])));
        assert_eq!((writer.is_full(), reader.get_dropped_count()), (false, 15));
    }
}
