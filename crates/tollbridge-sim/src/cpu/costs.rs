//! The measured cost of each operation of an origin.

use tollbridge_proto::link::Stamp;
use tollbridge_proto::session::{BOUND_TYPE, HEADER_BYTES, TAG_BYTES};
use tollbridge_proto::wire::Message;

/// The first byte of a transport packet is at least this.
const MIN_TRANSPORT_BYTE: u8 = 0x80;

/// The processor time of an origin's operations, in microseconds. `docs/simulator.md` says where
/// and how the defaults were measured.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct CpuCosts {
    /// Reading one datagram from the socket: on the receive thread, or the feed's on the event loop.
    pub read_us: f64,
    /// Taking any other from a queue, on the event loop.
    pub dequeue_us: f64,
    /// Authenticating and decoding it, or refusing its handshake.
    pub receive_us: f64,
    /// One system call that sends a run of datagrams to one destination, on a send thread or a shard.
    pub send_call_us: f64,
    /// Added to that call for each of its datagrams.
    pub send_datagram_us: f64,
    /// Building, sealing and queueing one datagram.
    pub seal_us: f64,
    /// Added on the event loop for each datagram that is sent to a browser.
    pub webrtc_send_us: f64,
    /// Added on the receive thread, and on a shard, for each datagram that is sent as RTP.
    pub rtp_us: [f64; 2],
    /// The same for the data channel, with the acknowledgements that return.
    pub data_channel_us: [f64; 2],
    /// The same for a datagram from a browser, with its acknowledgement.
    pub webrtc_receive_us: [f64; 2],
    /// The same for each second of each connection, whose browser repeats its connectivity check.
    pub consent_us: [f64; 2],
    /// The same for the packets that open a connection.
    pub webrtc_setup_us: [f64; 2],
    /// The DTLS handshake of one connection: on the event loop, and on a worker.
    pub dtls_handshake_us: [f64; 2],
    /// The public-key operations of one handshake, on a worker.
    pub key_exchange_us: f64,
    /// The rest of a handshake, on the event loop.
    pub handshake_us: f64,
    /// One message of a kind that is not listed here.
    pub message_us: f64,
    /// One query for offers.
    pub query_us: f64,
    /// One message of bids.
    pub bids_us: f64,
    /// Added to a message that bids for a new subscription, for each child of the origin.
    pub new_bid_per_child_us: f64,
    /// Added to a message of bids, for each megabyte of media that waits at the origin.
    pub bids_per_backlog_mb_us: f64,
    /// The periodic update, for each session and each child.
    pub tick_per_entry_us: f64,
}

impl Default for CpuCosts {
    fn default() -> Self {
        Self {
            read_us: 2.0,
            dequeue_us: 0.3,
            receive_us: 2.0,
            send_call_us: 6.0,
            send_datagram_us: 1.9,
            seal_us: 1.0,
            webrtc_send_us: 0.3,
            rtp_us: [0.0, 1.0],
            data_channel_us: [1.0, 5.5],
            webrtc_receive_us: [0.7, 7.0],
            consent_us: [0.8, 4.0],
            webrtc_setup_us: [25.0, 150.0],
            dtls_handshake_us: [15.0, 295.0],
            key_exchange_us: 295.0,
            handshake_us: 40.0,
            message_us: 0.7,
            query_us: 12.0,
            bids_us: 2.0,
            new_bid_per_child_us: 0.0,
            bids_per_backlog_mb_us: 0.0,
            tick_per_entry_us: 0.15,
        }
    }
}

/// The state of a full-size origin that costs may grow with.
#[derive(Debug, Clone, Copy, Default)]
pub struct OriginSize {
    pub child_count: f64,
    pub backlog_mb: f64,
}

impl CpuCosts {
    /// Returns the cost of receiving `datagram` and handling its messages, which
    /// [`SimulatedSuite`](crate::SimulatedSuite) does not encrypt.
    pub(super) fn compute_datagram_cost(&self, datagram: &[u8], size: OriginSize) -> f64 {
        let range = match datagram.first() {
            Some(&BOUND_TYPE) => 1 + Stamp::BYTES..datagram.len(),
            Some(MIN_TRANSPORT_BYTE..) => {
                HEADER_BYTES + Stamp::BYTES..datagram.len().saturating_sub(TAG_BYTES)
            }
            _ => 0..0,
        };
        let mut messages = datagram.get(range).unwrap_or_default();
        std::iter::from_fn(|| Message::decode(&mut messages))
            .fold(self.receive_us, |sum, message| sum + self.compute_message_cost(&message, size))
    }

    fn compute_message_cost(&self, message: &Message<'_>, size: OriginSize) -> f64 {
        match message {
            Message::Query(_) => self.query_us,
            Message::Bids(bids) => {
                let has_new_bid = bids.iter().any(|bid| bid.max_price.is_some());
                self.bids_us
                    + self.bids_per_backlog_mb_us * size.backlog_mb
                    + self.new_bid_per_child_us * size.child_count * f64::from(has_new_bid)
            }
            _ => self.message_us,
        }
    }
}

#[cfg(test)]
mod tests {
    use tollbridge_proto::wire::{Bid, ChunkMask, Demand};

    use super::*;

    fn build_datagram(first_byte: u8, messages: &[Message<'_>]) -> Vec<u8> {
        let mut datagram = vec![first_byte; HEADER_BYTES + Stamp::BYTES];
        messages.iter().for_each(|message| message.encode(&mut datagram));
        datagram.extend([0; TAG_BYTES]);
        datagram
    }

    fn build_bids(max_price: Option<u16>) -> Message<'static> {
        let demand = Demand { stripe: 0, value: 1 };
        let bid = Bid {
            demand,
            subtree_size: 1,
            is_relay: true,
            max_price,
            first_chunk: None,
            chunks: ChunkMask::ALL,
        };
        Message::Bids([bid].into_iter().collect())
    }

    #[test]
    fn datagram_costs_its_reception_and_each_of_its_messages() {
        let costs = CpuCosts {
            receive_us: 1.0,
            message_us: 10.0,
            bids_us: 100.0,
            new_bid_per_child_us: 1.0,
            bids_per_backlog_mb_us: 10.0,
            ..CpuCosts::default()
        };
        let size = OriginSize { child_count: 1000.0, backlog_mb: 2000.0 };
        for (datagram, expected_us) in [
            (build_datagram(0x80, &[Message::Close, Message::DialBackRequest]), 21.0),
            (build_datagram(0x80, &[build_bids(None)]), 20_101.0),
            (build_datagram(0x80, &[build_bids(Some(1))]), 21_101.0),
            (build_datagram(1, &[Message::Close]), 1.0),
            (vec![0x80], 1.0),
            (Vec::new(), 1.0),
        ] {
            assert_eq!(costs.compute_datagram_cost(&datagram, size), expected_us, "{datagram:?}");
        }
    }
}
