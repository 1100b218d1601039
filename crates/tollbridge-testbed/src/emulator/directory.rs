//! Where each link's real socket is. Every host computes this alone, from the host list.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use tollbridge_netem::{LinkId, Placement};

/// Maps links to real addresses. It is the only source of the addresses that the emulator sends to.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HostDirectory {
    /// The address of each host, by host index.
    pub addresses: Vec<IpAddr>,
    /// The host of each link.
    pub placement: Placement,
    /// The publisher's port. The links of a host take the ports after it.
    pub base_port: u16,
}

impl HostDirectory {
    /// Returns the address of the real socket of `link`, unless its port would exceed 65,535.
    pub fn get_real_address(&self, link: LinkId) -> Option<SocketAddr> {
        let host = *self.addresses.get(self.placement.get_host_index(link) as usize)?;
        let offset = u16::try_from(self.placement.get_local_index(link)).ok()?;
        Some(SocketAddr::new(host, self.base_port.checked_add(offset)?))
    }

    /// Returns the address that the process of `link` binds. It is reachable from other machines
    /// only if the host list names one.
    pub fn get_bind_address(&self, link: LinkId) -> io::Result<SocketAddr> {
        let mut address = self.get_real_address(link).ok_or_else(|| {
            io::Error::other(format!("no UDP port above {} is left", self.base_port))
        })?;
        // A host's own name may resolve to another address on itself than on the others.
        if !self.addresses.iter().all(IpAddr::is_loopback) {
            address.set_ip(match address {
                SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
                SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
            });
        }
        Ok(address)
    }
}
