//! The real datagram: consecutive emulated packets between one pair of virtual addresses.
//!
//! The kernel's cost is mostly per datagram, so a burst of packets travels as one.

use std::net::SocketAddrV4;

use bytes::{Buf, BufMut, BytesMut, TryGetError};
use tollbridge_proto::Instant;

/// The number of packets in a bundle at most.
pub const MAX_PACKET_COUNT: usize = 40;
/// Every packet of a node, with the headers of WebRTC, fits a path MTU of 1,280 over IPv6.
const MAX_PAYLOAD_BYTES: usize = 1_232;
/// The size of a bundle at most: its header, and a time and a length with each packet.
pub const MAX_BUNDLE_BYTES: usize = 36 + MAX_PACKET_COUNT * (10 + MAX_PAYLOAD_BYTES);

/// What the packets of one bundle have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Route {
    /// The sender's public address.
    pub source: SocketAddrV4,
    /// The address that the sender wrote.
    pub destination: SocketAddrV4,
    /// The sender's side of a partition.
    pub side: u32,
}

/// The start of a bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    /// Identifies the run.
    pub run_id: u64,
    /// The sender's clock when it sent the bundle.
    pub sent_at: Instant,
    /// Number of packets that the sender's process has sent to this link before.
    pub sequence: u32,
    /// The addresses of the packets.
    pub route: Route,
}

impl Header {
    /// Appends the header to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64(self.run_id);
        output.put_u64(self.sent_at.as_micros());
        output.put_u32(self.sequence);
        output.put_u32(self.route.side);
        for address in [self.route.source, self.route.destination] {
            output.put_u32(address.ip().to_bits());
            output.put_u16(address.port());
        }
    }

    /// Removes the header from the start of `input`.
    pub fn decode(input: &mut &[u8]) -> Result<Self, TryGetError> {
        let run_id = input.try_get_u64()?;
        let sent_at = Instant::from_micros(input.try_get_u64()?);
        let sequence = input.try_get_u32()?;
        let side = input.try_get_u32()?;
        let mut decode_address =
            || Ok(SocketAddrV4::new(input.try_get_u32()?.into(), input.try_get_u16()?));
        let route = Route { source: decode_address()?, destination: decode_address()?, side };
        Ok(Self { run_id, sent_at, sequence, route })
    }
}

/// Appends `payload`, which is to leave the core of the network at `arrival`, to `output`.
pub fn encode_packet(output: &mut Vec<u8>, arrival: Instant, payload: &[u8]) {
    output.put_u64(arrival.as_micros());
    output.put_u16(payload.len() as u16);
    output.put_slice(payload);
}

/// Removes the next packet from `input`, and returns its arrival on the sender's clock with it.
pub fn decode_packet(input: &mut BytesMut) -> Option<(Instant, BytesMut)> {
    let arrival = Instant::from_micros(input.try_get_u64().ok()?);
    let length = input.try_get_u16().ok()?.into();
    (length <= input.len()).then(|| (arrival, input.split_to(length)))
}
