//! The name of a remote end.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The source or the destination of a datagram.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Locator {
    address: SocketAddr,
}

impl Locator {
    /// Returns the socket address, for the transport and for display.
    pub fn get_address(self) -> SocketAddr {
        self.address
    }

    /// Returns whether the locator can be dialled, unlike that of an origin without an address.
    pub fn is_resolved(self) -> bool {
        !self.address.ip().is_unspecified()
    }

    /// Returns whether a peer at this locator has the address family of `other`.
    pub(crate) fn is_same_family(self, other: Self) -> bool {
        self.address.is_ipv4() == other.address.is_ipv4()
    }

    /// Returns the size of the IP and UDP headers of a datagram.
    pub(crate) fn get_header_bytes(self) -> usize {
        if self.address.ip().to_canonical().is_ipv4() { 28 } else { 48 }
    }

    /// Returns an encoding of fixed size, as the input of a MAC.
    pub(crate) fn to_bytes(self) -> [u8; 18] {
        let ip = match self.address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut bytes = [0; 18];
        bytes[..16].copy_from_slice(&ip.octets());
        bytes[16..].copy_from_slice(&self.address.port().to_be_bytes());
        bytes
    }
}

impl<A: Into<SocketAddr>> From<A> for Locator {
    fn from(address: A) -> Self {
        Self { address: address.into() }
    }
}

impl fmt::Display for Locator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(formatter)
    }
}
