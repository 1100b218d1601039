//! Address translation and filtering, in the terms of RFC 4787.

use std::net::{Ipv4Addr, SocketAddrV4};

use rustc_hash::FxHashMap;
use tollbridge_proto::{Duration, Instant};

use crate::address::PEER_PORT;
use crate::records::NatKind;

/// A mapping expires this long after its last outbound packet. Inbound packets do not refresh it.
pub const MAPPING_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_MAPPED_PORT: u16 = 20_000;

/// The NAT in front of one peer.
#[derive(Debug)]
pub struct Nat {
    nat_kind: NatKind,
    public_ip: Ipv4Addr,
    /// The most recently allocated port and the last outbound packet to any destination.
    latest: Mapping,
    mappings: FxHashMap<SocketAddrV4, Mapping>,
    next_sweep: Instant,
}

#[derive(Debug, Clone, Copy)]
struct Mapping {
    public_port: u16,
    expiry: Instant,
}

impl Nat {
    /// Creates a NAT without mappings. A rebind replaces the NAT by a new one.
    pub fn new(nat_kind: NatKind, public_ip: Ipv4Addr) -> Self {
        let latest = Mapping { public_port: FIRST_MAPPED_PORT, expiry: Instant::ZERO };
        Self {
            nat_kind,
            public_ip,
            latest,
            mappings: FxHashMap::default(),
            next_sweep: Instant::ZERO,
        }
    }

    /// Returns the public source address of a packet that is sent to `destination` at `now`.
    pub fn translate_outbound(&mut self, now: Instant, destination: SocketAddrV4) -> SocketAddrV4 {
        if self.nat_kind == NatKind::Open {
            return SocketAddrV4::new(self.public_ip, PEER_PORT);
        }
        if now >= self.next_sweep {
            self.mappings.retain(|_, mapping| mapping.expiry > now);
            self.next_sweep = now + MAPPING_TIMEOUT;
        }
        let expired = Mapping { public_port: 0, expiry: Instant::ZERO };
        let mapping = self.mappings.entry(destination).or_insert(expired);
        if mapping.expiry <= now {
            if self.nat_kind == NatKind::Symmetric || self.latest.expiry <= now {
                self.latest.public_port =
                    self.latest.public_port.wrapping_add(1).max(FIRST_MAPPED_PORT);
            }
            mapping.public_port = self.latest.public_port;
        }
        mapping.expiry = now + MAPPING_TIMEOUT;
        self.latest.expiry = mapping.expiry;
        SocketAddrV4::new(self.public_ip, mapping.public_port)
    }

    /// Returns whether a packet from `source` to the public address `destination` reaches the peer.
    pub fn accepts_inbound(
        &self,
        now: Instant,
        source: SocketAddrV4,
        destination: SocketAddrV4,
    ) -> bool {
        if *destination.ip() != self.public_ip {
            return false;
        }
        if self.nat_kind == NatKind::Open {
            return destination.port() == PEER_PORT;
        }
        self.mappings.get(&source).is_some_and(|mapping| {
            mapping.expiry > now && mapping.public_port == destination.port()
        })
    }
}
