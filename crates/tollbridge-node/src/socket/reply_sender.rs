//! One thread's replies on a [`UdpSocket`](super::UdpSocket), to the peers whose packets it handles.

use tollbridge_proto::Instant;

use super::DatagramBatch;
use super::reader::Arrival;
use super::reply_addresses::ReplyAddresses;
use super::udp_sender::UdpSender;

/// Sends to each peer from the address at which that peer's packets arrive.
#[derive(Debug)]
pub(crate) struct ReplySender {
    pub(super) sender: UdpSender,
    pub(super) reply_addresses: ReplyAddresses,
    /// Whether the socket is bound to all addresses.
    pub(super) is_wildcard: bool,
}

impl ReplySender {
    pub fn record_arrival(&mut self, arrival: Arrival) {
        if let Some(local_ip) = arrival.local_ip.filter(|_| self.is_wildcard) {
            self.reply_addresses.record_arrival(arrival.read_at, arrival.source, local_ip);
        }
    }

    pub fn send_batch(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        let source_ip = self.reply_addresses.get_local_ip(now, batch.destination);
        if !self.sender.send_batch(batch, source_ip) {
            self.reply_addresses.remove_entry(batch.destination);
        }
    }
}
