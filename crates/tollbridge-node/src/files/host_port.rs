//! A socket address as a user wrote it, which may have a host name.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io};

/// RFC 1035, section 2.3.4, less the length octets at both ends.
const MAX_HOST_NAME_LENGTH: usize = 253;

/// `HOST:PORT`, where the host is a DNS name, an IPv4 address, or an IPv6 address in brackets.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HostPort {
    /// An IP address and a port.
    Literal(SocketAddr),
    /// A host name and a port.
    Named(String, u16),
}

/// Text that is not a [`HostPort`].
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a HOST:PORT, such as localhost:7480, 0.0.0.0:7400 or [::1]:7480")]
pub struct InvalidHostPort(String);

impl HostPort {
    /// Returns the host name, if the host is not an IP address.
    pub fn get_host_name(&self) -> Option<&str> {
        match self {
            Self::Literal(_) => None,
            Self::Named(name, _) => Some(name),
        }
    }

    /// Returns the port.
    pub fn get_port(&self) -> u16 {
        match self {
            Self::Literal(address) => address.port(),
            Self::Named(_, port) => *port,
        }
    }

    /// Returns the first address of the host that belongs to this machine, IPv4 before IPv6.
    pub fn find_local_address(&self) -> io::Result<SocketAddr> {
        match self {
            Self::Literal(address) => Ok(*address),
            // RFC 6761, section 6.3. A container may have no hosts file.
            Self::Named(name, port) if name.eq_ignore_ascii_case("localhost") => {
                Ok((Ipv4Addr::LOCALHOST, *port).into())
            }
            Self::Named(name, port) => ((name.as_str(), *port).to_socket_addrs()?)
                .filter(|address| std::net::UdpSocket::bind((address.ip(), 0)).is_ok())
                .min_by_key(SocketAddr::is_ipv6)
                .ok_or_else(|| io::Error::other("none of its addresses belongs to this machine")),
        }
    }
}

impl FromStr for HostPort {
    type Err = InvalidHostPort;

    fn from_str(text: &str) -> Result<Self, InvalidHostPort> {
        let parse_named = || {
            let (host, port) =
                text.trim().rsplit_once(':').filter(|(host, _)| is_host_name(host))?;
            Some(Self::Named(host.into(), port.parse().ok()?))
        };
        (text.trim().parse().ok().map(Self::Literal).or_else(parse_named))
            .ok_or_else(|| InvalidHostPort(text.into()))
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Literal(address) => address.fmt(formatter),
            Self::Named(name, port) => write!(formatter, "{name}:{port}"),
        }
    }
}

/// A name needs a letter: a resolver would read `10.1` as the address 10.0.0.1.
fn is_host_name(host: &str) -> bool {
    host.len() <= MAX_HOST_NAME_LENGTH
        && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        && host.bytes().any(|byte| byte.is_ascii_alphabetic())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn localhost_and_literal_addresses_need_no_resolver() {
        for (text, expected) in [
            ("localhost:7480", "127.0.0.1:7480"),
            (" LocalHost:0 ", "127.0.0.1:0"),
            ("[::]:7400", "[::]:7400"),
        ] {
            let address = text.parse::<HostPort>().unwrap().find_local_address().unwrap();
            assert_eq!(address.to_string(), expected);
        }
    }
}
