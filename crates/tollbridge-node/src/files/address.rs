//! An origin's address, as the broadcaster wrote it.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

use super::HostPort;

const MAX_ADDRESSES_PER_FAMILY: usize = 4;

/// A [`HostPort`] that a datagram can be sent to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct OriginAddress(HostPort);

/// Text that is not an [`OriginAddress`].
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a reachable HOST:PORT, such as a.example:7400 or [2001:db8::1]:7400")]
pub struct InvalidAddress(String);

impl OriginAddress {
    /// Returns the UDP port.
    pub fn get_port(&self) -> u16 {
        self.0.get_port()
    }

    /// Returns the socket address, unless the host is a name.
    pub fn get_literal(&self) -> Option<SocketAddr> {
        match self.0 {
            HostPort::Literal(address) => Some(address),
            HostPort::Named(..) => None,
        }
    }

    /// Returns the host's addresses, up to four of each family. They are sorted, so that a DNS
    /// server that rotates its records causes no change.
    pub fn resolve_host(&self) -> io::Result<Vec<SocketAddr>> {
        let addresses: BTreeSet<_> = self.to_string().to_socket_addrs()?.collect();
        let select_family = |is_ipv4| {
            let family = addresses.iter().filter(move |address| address.is_ipv4() == is_ipv4);
            family.take(MAX_ADDRESSES_PER_FAMILY)
        };
        Ok(select_family(true).chain(select_family(false)).copied().collect())
    }
}

impl FromStr for OriginAddress {
    type Err = InvalidAddress;

    fn from_str(text: &str) -> Result<Self, InvalidAddress> {
        let create_error = || InvalidAddress(text.to_owned());
        let host_port: HostPort = text.parse().map_err(|_| create_error())?;
        let is_unicast = match host_port {
            HostPort::Literal(address) => {
                !address.ip().is_unspecified() && !address.ip().is_multicast()
            }
            HostPort::Named(..) => true,
        };
        (is_unicast && host_port.get_port() != 0)
            .then_some(Self(host_port))
            .ok_or_else(create_error)
    }
}

impl fmt::Display for OriginAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl TryFrom<String> for OriginAddress {
    type Error = InvalidAddress;

    fn try_from(text: String) -> Result<Self, InvalidAddress> {
        text.parse()
    }
}

impl From<OriginAddress> for String {
    fn from(address: OriginAddress) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_both_address_families_round_trip() {
        for text in ["origin-1.example:7400", "192.0.2.1:1", "[2001:db8::1]:65535"] {
            assert_eq!(text.parse::<OriginAddress>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn ambiguous_and_unreachable_addresses_are_refused() {
        let texts =
            ["a.example", "a:0", "a:65536", ":1", "::1:7400", "0.0.0.0:1", "10.1:1", "a b:1"];
        for text in texts {
            assert!(text.parse::<OriginAddress>().is_err(), "{text}");
        }
    }
}
