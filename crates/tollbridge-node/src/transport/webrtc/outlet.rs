//! Everything that the connections send: the peer's datagrams, and WebRTC's own packets.

use std::net::SocketAddr;
use std::sync::Arc;

use tollbridge_proto::{Instant, Locator, Peer, StandardSuite};

use super::control_limiter::{ControlLimiter, PacketClass};
use crate::batcher::Batcher;
use crate::socket::{Sealer, seal_batch};
use crate::{DatagramBatch, DatagramSocket};

#[derive(Default)]
pub(super) struct Outlet {
    packets: Vec<(SocketAddr, Vec<u8>, PacketClass)>,
    limiter: ControlLimiter,
    /// The payloads of `sealer` that have not been passed to the socket.
    payloads: Batcher,
    sealer: Option<Arc<dyn Sealer>>,
    /// For a socket without send threads.
    sealed_packets: Batcher,
}

impl Outlet {
    /// Queues `packet` until [`Self::send_packets`].
    pub fn queue_packet(&mut self, destination: SocketAddr, packet: Vec<u8>, class: PacketClass) {
        self.packets.push((destination, packet, class));
    }

    /// Sends the queued packets that the upload limit admits.
    pub fn send_packets(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        for (destination, packet, class) in self.packets.drain(..) {
            if self.limiter.admit_packet(now, class, count_wire_bytes(destination, packet.len())) {
                let (contents, datagram_bytes) = (&packet, packet.len());
                socket.send(now, DatagramBatch { destination, contents, datagram_bytes });
            }
        }
    }

    /// Takes the upload limit of `peer`, and reports to it the bytes that it has not counted.
    pub fn update_limit(&mut self, now: Instant, peer: &mut Peer<StandardSuite>) {
        self.limiter.set_max_upload(peer.get_max_upload());
        peer.record_transport_bytes(now, self.limiter.take_unreported_bytes());
    }

    /// Returns whether the upload limit admits a payload that is no datagram of the peer.
    pub fn admit_probe(&mut self, now: Instant, destination: SocketAddr, bytes: usize) -> bool {
        let wire_bytes = count_wire_bytes(destination, bytes);
        self.limiter.admit_packet(now, PacketClass::Maintenance, wire_bytes)
    }

    /// Sends the concatenation of `parts` through `sealer`, by [`Self::flush_payloads`] at the latest.
    pub fn send_payload(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        (destination, sealer): (SocketAddr, &Arc<dyn Sealer>),
        parts: &[&[u8]],
    ) {
        if !self.sealer.as_ref().is_some_and(|own| Arc::ptr_eq(own, sealer)) {
            self.flush_payloads(socket, now);
            self.sealer = Some(Arc::clone(sealer));
        }
        parts.iter().for_each(|part| self.payloads.get_buffer_mut().extend_from_slice(part));
        self.payloads.commit_datagram(destination, |batch| {
            send_batch(socket, now, batch, sealer, &mut self.sealed_packets);
        });
    }

    pub fn flush_payloads(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        if let Some(sealer) = self.sealer.take() {
            let packets = &mut self.sealed_packets;
            self.payloads.flush(|batch| send_batch(socket, now, batch, &sealer, packets));
        }
    }
}

fn count_wire_bytes(destination: SocketAddr, packet_bytes: usize) -> usize {
    packet_bytes + Locator::from(destination).get_header_bytes()
}

fn send_batch(
    socket: &mut dyn DatagramSocket,
    now: Instant,
    batch: DatagramBatch<'_>,
    sealer: &Arc<dyn Sealer>,
    packets: &mut Batcher,
) {
    if !socket.queue_unsealed(now, batch, sealer) {
        seal_batch(&**sealer, batch, packets, |sealed| socket.send(now, sealed));
    }
}
