//! Threads that seal a transport's datagrams, and make a socket's send calls, in which the kernel
//! does most of the work of sending.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;

use super::{DatagramBatch, Sealer, seal_batch};
use crate::batcher::Batcher;

/// The flushes that may wait for one thread. Beyond them the event loop waits, as it would for its
/// own send calls.
const QUEUE_LENGTH: usize = 32;

/// Each destination has one thread, so that its datagrams stay in order. Dropping the set sends
/// what is queued.
pub struct SendThreads {
    queues: Vec<(BatchList, SyncSender<BatchList>)>,
    /// Lists that have been sent. A new one can cost a page fault for every three datagrams.
    empty_lists: Receiver<BatchList>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct BatchList {
    contents: Vec<u8>,
    batches: Vec<QueuedBatch>,
}

struct QueuedBatch {
    sealer: Option<Arc<dyn Sealer>>,
    destination: SocketAddr,
    source_ip: Option<IpAddr>,
    range: std::ops::Range<usize>,
    datagram_bytes: usize,
}

impl SendThreads {
    /// Starts one thread for each of `senders`, which sends a batch from an optional source address.
    ///
    /// # Panics
    /// If `senders` is empty.
    pub fn start<F>(senders: Vec<F>) -> io::Result<Self>
    where
        F: FnMut(DatagramBatch<'_>, Option<IpAddr>) + Send + 'static,
    {
        assert!(!senders.is_empty(), "`senders` is empty");
        let (mut queues, mut threads) = (Vec::new(), Vec::new());
        let (recycler, empty_lists) = mpsc::channel();
        for mut send_batch in senders {
            let recycler = recycler.clone();
            let (queue, lists) = mpsc::sync_channel::<BatchList>(QUEUE_LENGTH);
            queues.push((BatchList::default(), queue));
            threads.push(std::thread::Builder::new().name("send".into()).spawn(move || {
                let mut packets = Batcher::default();
                for mut list in lists {
                    list.send_batches(&mut packets, &mut send_batch);
                    let _ = recycler.send(list);
                }
            })?);
        }
        Ok(Self { queues, empty_lists, threads })
    }

    /// Copies `batch`, which is sent after the next [`flush`](Self::flush).
    pub fn queue_batch(&mut self, batch: DatagramBatch<'_>, source_ip: Option<IpAddr>) {
        self.push_batch(batch, source_ip, None);
    }

    /// The same for a `batch` to which the thread applies `sealer`.
    pub fn queue_unsealed(
        &mut self,
        batch: DatagramBatch<'_>,
        source_ip: Option<IpAddr>,
        sealer: Arc<dyn Sealer>,
    ) {
        self.push_batch(batch, source_ip, Some(sealer));
    }

    fn push_batch(
        &mut self,
        batch: DatagramBatch<'_>,
        source_ip: Option<IpAddr>,
        sealer: Option<Arc<dyn Sealer>>,
    ) {
        let DatagramBatch { destination, contents, datagram_bytes } = batch;
        let low_bits = match destination.ip() {
            IpAddr::V4(ip) => ip.to_bits(),
            IpAddr::V6(ip) => ip.to_bits() as u32,
        };
        let index = (low_bits ^ u32::from(destination.port())) as usize % self.queues.len();
        let list = &mut self.queues[index].0;
        let range = list.contents.len()..list.contents.len() + contents.len();
        list.contents.extend_from_slice(contents);
        list.batches.push(QueuedBatch { sealer, destination, source_ip, range, datagram_bytes });
    }

    /// Hands the queued batches to the threads.
    pub fn flush(&mut self) {
        for (list, queue) in self.queues.iter_mut().filter(|(list, _)| !list.batches.is_empty()) {
            let next_list = self.empty_lists.try_recv().unwrap_or_default();
            // A thread ends only by a panic, which has been reported. Its datagrams are lost.
            let _ = queue.send(std::mem::replace(list, next_list));
        }
    }
}

impl BatchList {
    /// Sends and removes all batches. `packets` is the buffer for sealing.
    fn send_batches(
        &mut self,
        packets: &mut Batcher,
        send_batch: &mut impl FnMut(DatagramBatch<'_>, Option<IpAddr>),
    ) {
        for QueuedBatch { sealer, destination, source_ip, range, datagram_bytes } in
            self.batches.drain(..)
        {
            let batch =
                DatagramBatch { destination, contents: &self.contents[range], datagram_bytes };
            match sealer {
                Some(sealer) => {
                    seal_batch(&*sealer, batch, packets, |own| send_batch(own, source_ip))
                }
                None => send_batch(batch, source_ip),
            }
        }
        self.contents.clear();
    }
}

impl std::fmt::Debug for SendThreads {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("SendThreads")
            .field("threads", &self.threads)
            .finish_non_exhaustive()
    }
}

impl Drop for SendThreads {
    fn drop(&mut self) {
        self.flush();
        self.queues.clear();
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_batch_is_sent_in_order_by_the_thread_of_its_destination() {
        let (log, entries) = mpsc::channel();
        let senders = (0..2).map(|thread_index| {
            let log = log.clone();
            move |batch: DatagramBatch<'_>, _| {
                log.send((thread_index, batch.destination.port(), batch.contents.to_vec()))
                    .unwrap();
            }
        });
        let mut threads = SendThreads::start(senders.collect()).unwrap();
        let datagrams = (0..2_000u16).map(|number| (number % 6, number.to_be_bytes().to_vec()));
        for (port, contents) in datagrams.clone() {
            let destination = ([192, 0, 2, 0], port).into();
            threads.queue_batch(
                DatagramBatch { destination, contents: &contents, datagram_bytes: 1 },
                None,
            );
            if port == 4 {
                threads.flush();
            }
        }
        drop(threads);

        let mut sent: Vec<_> = entries.try_iter().collect();
        let mut expected: Vec<_> = datagrams.map(|(port, bytes)| (port % 2, port, bytes)).collect();
        sent.sort_by_key(|entry| entry.1);
        expected.sort_by_key(|entry| entry.1);
        assert_eq!(sent, expected);
    }
}
