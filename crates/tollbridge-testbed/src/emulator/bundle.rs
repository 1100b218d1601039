//! The real datagram: consecutive emulated packets between one pair of virtual addresses.
//!
//! The kernel's cost is mostly per datagram, so a burst of packets travels as one.

use std::net::SocketAddrV4;

use bytes::{Buf, BufMut, TryGetError};
use tollbridge_proto::Instant;

/// A bundle is sent once it has this size.
const FULL_BUNDLE_BYTES: usize = 48_000;
/// No bundle exceeds this size, the largest UDP payload.
pub const MAX_BUNDLE_BYTES: usize = 65_507;
/// Holds one segment without growing.
const INITIAL_CAPACITY: usize = 8_192;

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
    const BYTES: usize = 36;

    fn encode(&self, mut output: &mut [u8]) {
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

/// Removes the next packet from `input`, and returns its arrival on the sender's clock with it.
pub fn decode_packet<'a>(input: &mut &'a [u8]) -> Option<(Instant, &'a [u8])> {
    let arrival = Instant::from_micros(input.try_get_u64().ok()?);
    let length = input.try_get_u16().ok()?;
    Some((arrival, input.split_off(..usize::from(length))?))
}

/// A bundle that has not been sent yet.
#[derive(Debug)]
pub struct Bundle {
    bytes: Vec<u8>,
    packet_count: u32,
}

impl Bundle {
    /// Returns a bundle without packets.
    pub fn new() -> Self {
        let mut bytes = Vec::with_capacity(INITIAL_CAPACITY);
        bytes.resize(Header::BYTES, 0);
        Self { bytes, packet_count: 0 }
    }

    /// Appends `payload`, which is to leave the core of the network at `arrival`.
    pub fn append_packet(&mut self, arrival: Instant, payload: &[u8]) {
        self.bytes.put_u64(arrival.as_micros());
        self.bytes.put_u16(payload.len() as u16);
        self.bytes.put_slice(payload);
        self.packet_count += 1;
    }

    /// Returns the number of packets.
    pub fn get_packet_count(&self) -> u32 {
        self.packet_count
    }

    /// Returns whether the bundle should take no more packets.
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_BUNDLE_BYTES
    }

    /// Returns the datagram.
    pub fn finish(mut self, header: &Header) -> Vec<u8> {
        header.encode(&mut self.bytes);
        self.bytes
    }
}
