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
    /// The publisher's link. The links of origins and viewers have lower numbers.
    pub const PUBLISHER: Self = Self(1 << 23);
    /// The link of the publisher that stands by for a `crash_publisher` event.
    pub const STANDBY: Self = Self(Self::PUBLISHER.0 + 1);
    /// Number of links of publishers.
    pub const PUBLISHER_COUNT: u32 = 2;

    /// Returns 0 for the publisher's link, 1 for the standby's, and `None` for any other.
    #[inline]
    pub fn get_publisher_index(self) -> Option<u32> {
        Some(self.0.wrapping_sub(Self::PUBLISHER.0)).filter(|&index| index < Self::PUBLISHER_COUNT)
    }

    /// Returns whether this is the link of the publisher or of the standby.
    #[inline]
    pub fn is_publisher(self) -> bool {
        self.get_publisher_index().is_some()
    }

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
