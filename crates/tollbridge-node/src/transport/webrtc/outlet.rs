//! Everything that the connections send: the peer's datagrams, and WebRTC's own packets.

use std::net::SocketAddr;

use tollbridge_proto::{Instant, Locator};

use super::control_limiter::{ControlLimiter, PacketClass};
use crate::DatagramBatch;
use crate::batcher::Batcher;

/// Puts packets on the socket.
pub(super) type BatchSender<'a> = &'a mut dyn FnMut(DatagramBatch<'_>);

#[derive(Default)]
pub(super) struct Outlet {
    pub limiter: ControlLimiter,
    packets: Vec<(SocketAddr, Vec<u8>, PacketClass)>,
    /// The sealed payloads that have not been passed to the socket.
    payloads: Batcher,
}

impl Outlet {
    /// Queues `packet` until [`Self::send_packets`].
    pub fn queue_packet(&mut self, destination: SocketAddr, packet: Vec<u8>, class: PacketClass) {
        self.packets.push((destination, packet, class));
    }

    /// Sends the queued packets that the upload limit admits.
    pub fn send_packets(&mut self, send: BatchSender<'_>, now: Instant) {
        for (destination, packet, class) in self.packets.drain(..) {
            if self.limiter.admit_packet(now, class, count_wire_bytes(destination, packet.len())) {
                let (contents, datagram_bytes) = (&packet, packet.len());
                send(DatagramBatch { destination, contents, datagram_bytes });
            }
        }
    }

    /// Returns whether the upload limit admits a payload that is no datagram of the peer.
    pub fn admit_probe(&mut self, now: Instant, destination: SocketAddr, bytes: usize) -> bool {
        let wire_bytes = count_wire_bytes(destination, bytes);
        self.limiter.admit_packet(now, PacketClass::Maintenance, wire_bytes)
    }

    /// Sends the packet that `seal` appends, by [`Self::flush_payloads`] at the latest.
    pub fn send_payload(
        &mut self,
        send: BatchSender<'_>,
        destination: SocketAddr,
        seal: impl FnOnce(&mut Vec<u8>),
    ) {
        seal(self.payloads.get_buffer_mut());
        self.payloads.commit_datagram(destination, send);
    }

    pub fn flush_payloads(&mut self, send: BatchSender<'_>) {
        self.payloads.flush(send);
    }
}

fn count_wire_bytes(destination: SocketAddr, packet_bytes: usize) -> usize {
    packet_bytes + Locator::from(destination).get_header_bytes()
}
