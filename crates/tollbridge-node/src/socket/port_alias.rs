//! Names for a remote address as seen from one of many local ports.
//!
//! A browser has a socket for each connection. A link emulator stands for all of them at once, and
//! reads the local port's number from the scope of an IPv4-mapped address.

use std::net::{SocketAddr, SocketAddrV4, SocketAddrV6};

/// Returns the name of `remote` at the local port `port_number`. Port 0 is the socket's own.
pub fn create_port_alias(port_number: u32, remote: SocketAddrV4) -> SocketAddr {
    match port_number {
        0 => remote.into(),
        _ => SocketAddrV6::new(remote.ip().to_ipv6_mapped(), remote.port(), 0, port_number).into(),
    }
}

/// The inverse of [`create_port_alias`]. Returns `None` for an IPv6 address.
pub fn resolve_port_alias(alias: SocketAddr) -> Option<(u32, SocketAddrV4)> {
    match alias {
        SocketAddr::V4(remote) => Some((0, remote)),
        SocketAddr::V6(alias) => {
            Some((alias.scope_id(), SocketAddrV4::new(alias.ip().to_ipv4_mapped()?, alias.port())))
        }
    }
}
