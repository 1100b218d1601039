//! A viewer's HTTP traffic, which shares both queues of its access link with the overlay's.

use std::net::{Ipv4Addr, SocketAddrV4};

use tollbridge_netem::LinkId;
use tollbridge_proto::Instant;

use super::{Context, Node};
use crate::SimulatedPeer;
use crate::cdn::{CdnClient, ClientSetup};
use crate::engine::packet::{Packet, PacketHeader, Router};
use crate::engine::runtime::downcast_peer;

/// The source of the CDN's packets. It is no link's address.
pub const CDN_ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 443);
/// The destination of the packets that only load the uplink.
pub const CDN_LINK: LinkId = LinkId(u32::MAX);

impl<P: SimulatedPeer> Node<P> {
    pub(super) fn connect_cdn(&mut self, now: Instant, setup: ClientSetup) {
        let client = CdnClient::new(now, setup, self.delay);
        if let Some(peer) = self.process.as_mut().and_then(|p| downcast_peer(&mut p.peer)) {
            peer.set_http_sources(client.get_sources());
            self.cdn = Some(Box::new(client));
        }
    }

    pub(super) fn has_udp(&self, now: Instant) -> bool {
        self.cdn.as_ref().is_none_or(|client| client.has_udp(now))
    }

    /// Queues the CDN's packets that reach the downlink at `now`.
    pub(super) fn push_cdn_packets(&mut self, now: Instant, router: &mut Router) {
        while let Some((number, wire_bytes)) = self.cdn.as_mut().and_then(|c| c.poll_packet(now)) {
            router.datagram.extend(number.to_le_bytes());
            self.downlink.push_packet(
                now,
                wire_bytes,
                self.take_cdn_packet(now, wire_bytes, router),
            );
        }
    }

    /// Handles one of them that has passed the downlink.
    pub(super) fn receive_cdn_packet(
        &mut self,
        now: Instant,
        packet: &mut Packet,
        router: &mut Router,
    ) {
        let number = packet.get_bytes().first_chunk().copied().map(u64::from_le_bytes);
        // The packets of an earlier process may still be queued.
        let Some((client, number)) = self.cdn.as_mut().zip(number) else { return };
        let wire_bytes = client.handle_arrival(now, number, self.uplink.get_queue_delay(now));
        self.load_uplink(now, wire_bytes, router);
    }

    /// Passes the complete responses to a running peer, and returns whether there were any.
    pub(super) fn deliver_cdn_responses(&mut self, now: Instant) -> bool {
        let process = self.process.as_mut().filter(|process| process.socket_buffer.is_none());
        let Some((client, process)) = self.cdn.as_mut().zip(process) else { return false };
        let mut has_response = false;
        while let Some((id, result)) = client.poll_response() {
            let local_time = process.advance_peer_time(now);
            if let Some(peer) = downcast_peer(&mut process.peer) {
                peer.handle_http_response(
                    local_time,
                    id,
                    result.as_deref().map_err(|error| *error),
                );
            }
            has_response = true;
        }
        has_response
    }

    pub(super) fn execute_http_commands(&mut self, now: Instant, context: &mut Context<'_>) {
        while let Some((client, process)) = self.cdn.as_mut().zip(self.process.as_mut())
            && let Some(command) =
                downcast_peer(&mut process.peer).and_then(|p| p.poll_http_command())
        {
            let wire_bytes = client.handle_command(now, command, self.uplink.get_queue_delay(now));
            self.load_uplink(now, wire_bytes, context.router);
        }
    }

    fn load_uplink(&mut self, now: Instant, wire_bytes: usize, router: &mut Router) {
        if wire_bytes > 0 {
            let packet = self.take_cdn_packet(now, wire_bytes, router);
            self.uplink.push_packet(now, wire_bytes, (CDN_LINK, packet));
        }
    }

    fn take_cdn_packet(&self, now: Instant, wire_bytes: usize, router: &mut Router) -> Box<Packet> {
        let (source, destination, side) = (CDN_ADDRESS, self.address, self.side);
        let packet = router.take_packet(PacketHeader {
            source,
            destination,
            side,
            sent_at: now,
            wire_bytes,
        });
        router.datagram.clear();
        packet
    }
}
