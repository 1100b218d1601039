//! Virtual addresses. They look like public IPv4 addresses, so that peers treat them as such, and
//! must never be passed to a real socket.

use std::net::{Ipv4Addr, SocketAddrV4};

use serde::{Deserialize, Serialize};

/// The port that every peer binds, and the public port of a peer without a NAT.
pub const PEER_PORT: u16 = 7000;
/// No address in 11.0.0.0 to 99.255.255.255 is private, shared, loopback or multicast.
const FIRST_OCTETS: std::ops::Range<u8> = 11..100;

/// Identifies an access link by the number of the first peer that used it. A restarted peer has a
/// new peer number on the same link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub u32);

impl LinkId {
    /// The publisher's link. All other links have lower numbers.
    pub const PUBLISHER: Self = Self(1 << 23);

    /// Returns the link's public address after `rebind_count` rebinds.
    ///
    /// The low byte of the number comes first, so consecutive links are in different subnets.
    pub fn get_address(self, rebind_count: u32) -> SocketAddrV4 {
        let [low, middle, high, _] = self.0.to_le_bytes();
        let first = FIRST_OCTETS.start + (rebind_count % FIRST_OCTETS.len() as u32) as u8;
        SocketAddrV4::new(Ipv4Addr::new(first, low, middle, high), PEER_PORT)
    }

    /// Returns the link that has or had the address `ip`, or `None` if it is not virtual.
    pub fn from_ip(ip: Ipv4Addr) -> Option<Self> {
        let [first, low, middle, high] = ip.octets();
        FIRST_OCTETS.contains(&first).then(|| Self(u32::from_le_bytes([low, middle, high, 0])))
    }
}
