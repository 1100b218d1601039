//! Threads that make a socket's send calls, in which the kernel does most of the work of sending.

use std::io;
use std::net::{IpAddr, SocketAddr};

use super::DatagramBatch;
use crate::queue_thread::{QueueThread, select_thread};

/// Each destination has one thread, so that its datagrams stay in order. Dropping the set sends
/// what is queued.
pub struct SendThreads {
    threads: Vec<QueueThread<BatchHeader>>,
}

/// A batch's destination, source address and datagram size.
type BatchHeader = (SocketAddr, Option<IpAddr>, usize);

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
        let start_thread = |mut send_batch: F| {
            QueueThread::start("send", move |batches| {
                while let Some(((destination, source_ip, datagram_bytes), contents)) =
                    batches.pop_entry()
                {
                    send_batch(DatagramBatch { destination, contents, datagram_bytes }, source_ip);
                }
                tollbridge_proto::Instant::NEVER
            })
        };
        Ok(Self { threads: senders.into_iter().map(start_thread).collect::<io::Result<_>>()? })
    }

    /// Copies `batch`, which is sent after the next [`flush`](Self::flush).
    pub fn queue_batch(&mut self, batch: DatagramBatch<'_>, source_ip: Option<IpAddr>) {
        let DatagramBatch { destination, contents, datagram_bytes } = batch;
        let index = select_thread(destination, self.threads.len());
        self.threads[index].push_entry((destination, source_ip, datagram_bytes), contents);
    }

    /// Hands the queued batches to the threads.
    pub fn flush(&mut self) {
        self.threads.iter_mut().for_each(QueueThread::flush);
    }
}

impl std::fmt::Debug for SendThreads {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SendThreads").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_batch_is_sent_in_order_by_the_thread_of_its_destination() {
        let (log, entries) = std::sync::mpsc::channel();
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
        let get_thread_index = |port| select_thread(([192, 0, 2, 0], port).into(), 2);
        let mut expected: Vec<_> =
            datagrams.map(|(port, bytes)| (get_thread_index(port), port, bytes)).collect();
        sent.sort_by_key(|entry| entry.1);
        expected.sort_by_key(|entry| entry.1);
        assert_eq!(sent, expected);
        assert!((0..2).all(|index| sent.iter().any(|entry| entry.0 == index)), "a thread is idle");
    }
}
