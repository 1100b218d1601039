//! The name of a remote end.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use super::{TransportId, TransportSet};

/// The source or the destination of a datagram. A socket address converts to one of UDP.
///
/// For a transport with signalling, the address only names a connection: it is the one at which the
/// introducer sees the remote peer, and the signals say where packets go.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Locator {
    transport: TransportId,
    address: SocketAddr,
}

impl Locator {
    /// Names the remote end at `address` on `transport`.
    pub fn new(transport: TransportId, address: SocketAddr) -> Self {
        Self { transport, address }
    }

    /// Returns the transport that carries the datagrams.
    pub fn get_transport(self) -> TransportId {
        self.transport
    }

    /// Returns the socket address, for the transport and for display.
    pub fn get_address(self) -> SocketAddr {
        self.address
    }

    /// Returns whether the locator can be dialled, unlike that of an origin without an address.
    pub fn is_resolved(self) -> bool {
        !self.address.ip().is_unspecified()
    }

    /// Returns whether a connection to this locator starts with signals, and not with a handshake.
    pub(crate) fn needs_signalling(self) -> bool {
        self.transport != TransportId::UDP
    }

    pub(crate) fn is_same_family(self, other: Self) -> bool {
        self.address.is_ipv4() == other.address.is_ipv4()
    }

    /// Returns the name of the same peer on `transport`. Only a UDP locator shows a UDP socket.
    pub(crate) fn convert_to(self, transport: TransportId) -> Option<Self> {
        let converted = Self { transport, ..self };
        (converted.needs_signalling() || !self.needs_signalling()).then_some(converted)
    }

    /// Returns the locator at which `dialler` reaches `target`. Each is given as an introducer sees
    /// it, with the transports that it advertises.
    pub(crate) fn select_route(
        (dialler, dialler_transports): (Self, TransportSet),
        (target, target_transports): (Self, TransportSet),
    ) -> Option<Self> {
        (dialler_transports.iter_shared(target_transports))
            .filter_map(|transport| dialler.convert_to(transport).and(target.convert_to(transport)))
            .find(|route| route.needs_signalling() || dialler.is_same_family(target))
    }

    /// Like [`Self::select_route`] for an open `server`, which has every transport at one address.
    pub(crate) fn select_server_route(
        (dialler, dialler_transports): (Self, TransportSet),
        (server, server_transports): (Self, TransportSet),
    ) -> Option<Self> {
        let transport = dialler_transports.iter_shared(server_transports).next()?;
        dialler.is_same_family(server).then_some(Self { transport, ..server })
    }

    /// Returns the size of the IP and UDP headers of a datagram.
    pub fn get_header_bytes(self) -> usize {
        if self.address.ip().to_canonical().is_ipv4() { 28 } else { 48 }
    }

    /// Returns an encoding of fixed size, as the input of a MAC.
    pub(crate) fn to_bytes(self) -> [u8; 19] {
        let ip = match self.address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut bytes = [self.transport.get_number(); 19];
        bytes[..16].copy_from_slice(&ip.octets());
        bytes[16..18].copy_from_slice(&self.address.port().to_be_bytes());
        bytes
    }
}

impl<A: Into<SocketAddr>> From<A> for Locator {
    fn from(address: A) -> Self {
        Self::new(TransportId::UDP, address.into())
    }
}

impl fmt::Display for Locator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.transport {
            TransportId::UDP => self.address.fmt(formatter),
            transport => {
                write!(formatter, "{} on transport {}", self.address, transport.get_number())
            }
        }
    }
}
