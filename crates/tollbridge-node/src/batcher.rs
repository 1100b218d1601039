//! Groups outgoing datagrams for segmentation offload.

use std::net::SocketAddr;

use tollbridge_proto::MAX_DATAGRAM_BYTES;

use crate::socket::DatagramBatch;

/// Datagrams in one batch, which the kernel handles as a single IP packet of under 64 KiB.
const MAX_DATAGRAM_COUNT: usize = 48;
/// A transport adds less to a datagram.
const MAX_OVERHEAD_BYTES: usize = 100;
const _: () = assert!(MAX_DATAGRAM_COUNT * (MAX_DATAGRAM_BYTES + MAX_OVERHEAD_BYTES) < 65_000);

/// Collects datagrams, written in place, into the longest batches that keep their order.
#[derive(Debug, Default)]
pub(crate) struct Batcher {
    buffer: Vec<u8>,
    open_batch: Option<OpenBatch>,
}

/// The datagrams at the start of the buffer, all of one size.
#[derive(Debug, Clone, Copy)]
struct OpenBatch {
    destination: SocketAddr,
    datagram_bytes: usize,
    datagram_count: usize,
}

impl Batcher {
    /// Returns the buffer to append one datagram to, before a call to [`Self::commit_datagram`].
    pub(crate) fn get_buffer_mut(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    /// Takes in the appended datagram, and passes each batch that it completes to `send`.
    pub(crate) fn commit_datagram(
        &mut self,
        destination: SocketAddr,
        mut send: impl FnMut(DatagramBatch<'_>),
    ) {
        let start = self.open_batch.map_or(0, |batch| batch.datagram_bytes * batch.datagram_count);
        let size = self.buffer.len() - start;
        match &mut self.open_batch {
            _ if size == 0 => {}
            Some(batch) if batch.destination == destination && size <= batch.datagram_bytes => {
                batch.datagram_count += 1;
                if size < batch.datagram_bytes || batch.datagram_count == MAX_DATAGRAM_COUNT {
                    self.flush(send);
                }
            }
            _ => {
                self.send_prefix(start, &mut send);
                self.open_batch =
                    Some(OpenBatch { destination, datagram_bytes: size, datagram_count: 1 });
            }
        }
    }

    /// Passes the remaining datagrams, if any, to `send`.
    pub(crate) fn flush(&mut self, send: impl FnMut(DatagramBatch<'_>)) {
        self.send_prefix(self.buffer.len(), send);
    }

    fn send_prefix(&mut self, length: usize, mut send: impl FnMut(DatagramBatch<'_>)) {
        if let Some(OpenBatch { destination, datagram_bytes, .. }) = self.open_batch.take() {
            send(DatagramBatch { destination, contents: &self.buffer[..length], datagram_bytes });
            self.buffer.drain(..length);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type Datagram = (u16, Vec<u8>);

    #[test]
    fn batch_ends_at_a_short_datagram_a_longer_one_or_another_destination() {
        let sizes = [(1, 9), (1, 9), (1, 4), (1, 4), (1, 9), (2, 9), (2, 9)];
        let datagrams: Vec<_> = sizes.iter().map(|&(port, size)| (port, vec![0; size])).collect();
        let counts: Vec<_> = collect_batches(&datagrams).iter().map(Vec::len).collect();
        assert_eq!(counts, [3, 1, 1, 2]);
    }

    #[test]
    fn long_run_is_split_at_the_datagram_limit() {
        let batches = collect_batches(&vec![(1, vec![0; MAX_DATAGRAM_BYTES]); 50]);
        assert_eq!(batches.iter().map(Vec::len).collect::<Vec<_>>(), [MAX_DATAGRAM_COUNT, 2]);
    }

    proptest! {
        #[test]
        fn batches_split_back_into_the_same_datagrams(
            datagrams in prop::collection::vec(
                (0..2u16, prop::collection::vec(any::<u8>(), 1..4)),
                0..200,
            )
        ) {
            prop_assert_eq!(collect_batches(&datagrams).concat(), datagrams);
        }
    }

    fn collect_batches(datagrams: &[Datagram]) -> Vec<Vec<Datagram>> {
        let mut batches = Vec::new();
        let mut send = |batch: DatagramBatch<'_>| {
            let port = batch.destination.port();
            batches.push(batch.iter_datagrams().map(|bytes| (port, bytes.to_vec())).collect());
        };
        let mut batcher = Batcher::default();
        for (port, bytes) in datagrams {
            batcher.get_buffer_mut().extend_from_slice(bytes);
            batcher.commit_datagram(([127, 0, 0, 1], *port).into(), &mut send);
        }
        batcher.flush(&mut send);
        batches
    }
}
