//! A transport's encryption of datagrams, which can run on a send thread.

use super::DatagramBatch;
use crate::batcher::Batcher;

/// Turns the datagrams of one connection into packets.
pub trait Sealer: Send + Sync {
    /// Appends the packet of `datagram` to `output`, or nothing if the connection has ended.
    fn seal_datagram(&self, datagram: &[u8], output: &mut Vec<u8>);
}

/// Passes the packets of `batch` to `send`. `packets` is an empty buffer, which it leaves empty.
pub(crate) fn seal_batch(
    sealer: &dyn Sealer,
    batch: DatagramBatch<'_>,
    packets: &mut Batcher,
    mut send: impl FnMut(DatagramBatch<'_>),
) {
    for datagram in batch.iter_datagrams() {
        sealer.seal_datagram(datagram, packets.get_buffer_mut());
        packets.commit_datagram(batch.destination, &mut send);
    }
    packets.flush(send);
}
