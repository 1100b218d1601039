//! Which addresses from the network a peer may send to.

use std::net::{IpAddr, Ipv6Addr};

use super::Locator;

/// Peers bind unprivileged ports, so a lower port belongs to another service.
pub const MIN_PEER_PORT: u16 = 1024;

/// How far from the public internet an address is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Public,
    Private,
    Loopback,
    /// Multicast, broadcast, link-local and reserved addresses, which no peer has.
    Unusable,
}

/// Keeps an address that a neighbour supplied from aiming this peer at its own host or network.
///
/// The descriptor sets the limit: a private address is allowed only if every origin has a private
/// or loopback address, and a loopback address only if every origin has one.
#[derive(Debug, Clone, Copy)]
pub struct AddressPolicy {
    narrowest_scope: Scope,
}

impl AddressPolicy {
    pub fn new(origins: impl IntoIterator<Item = Locator>) -> Self {
        let widest = origins.into_iter().map(|origin| get_scope(origin.get_address().ip())).min();
        Self { narrowest_scope: widest.unwrap_or(Scope::Public).min(Scope::Loopback) }
    }

    pub fn is_allowed(self, locator: Locator) -> bool {
        let address = locator.get_address();
        address.port() >= MIN_PEER_PORT && get_scope(address.ip()) <= self.narrowest_scope
    }
}

/// Returns whether the scope of `ip` includes a host at `client_ip`: a loopback address serves only
/// its own host, and a private address no public host.
pub fn is_in_scope(ip: IpAddr, client_ip: IpAddr) -> bool {
    get_scope(ip) <= get_scope(client_ip)
}

/// Classifies `ip` by the special-purpose registries of RFC 6890.
fn get_scope(ip: IpAddr) -> Scope {
    match ip.to_canonical() {
        ip if ip.is_loopback() => Scope::Loopback,
        IpAddr::V4(ip) => match ip.octets() {
            [0 | 224.., ..] | [169, 254, ..] => Scope::Unusable,
            [100, 64..=127, ..] | [192, 0, 0, _] | [198, 18 | 19, ..] => Scope::Private,
            _ if ip.is_private() => Scope::Private,
            _ => Scope::Public,
        },
        IpAddr::V6(ip) => match ip.segments()[0] {
            // 6to4 embeds an IPv4 address, which may be a private one.
            0x2002 => Scope::Unusable,
            0x2000..=0x3fff => Scope::Public,
            _ if ip.is_unique_local() => Scope::Private,
            _ => Scope::Unusable,
        },
    }
}

/// Returns the address that limits per client count `ip` under: IPv6 by its /64.
pub fn get_client_network(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.into(),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & (u128::MAX << 64)).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::tests::parse_locator;

    fn is_allowed(origin: &str, address: &str) -> bool {
        AddressPolicy::new([parse_locator(origin)]).is_allowed(parse_locator(address))
    }

    #[test]
    fn public_stream_refuses_local_addresses() {
        for address in [
            "127.0.0.1:5000",
            "10.0.0.1:5000",
            "172.16.0.1:5000",
            "192.168.1.1:5000",
            "100.64.0.1:5000",
            "169.254.0.7:5000",
            "0.0.0.0:5000",
            "224.0.0.1:5000",
            "255.255.255.255:5000",
            "203.0.113.9:53",
            "[::1]:5000",
            "[::]:5000",
            "[::ffff:10.0.0.1]:5000",
            "[64:ff9b::a00:1]:5000",
            "[fd00::1]:5000",
            "[fe80::1]:5000",
            "[ff02::1]:5000",
        ] {
            assert!(!is_allowed("203.0.113.1:7000", address), "{address}");
        }
        assert!(is_allowed("203.0.113.1:7000", "198.51.100.7:5000"));
        assert!(is_allowed("203.0.113.1:7000", "[2001:db8::7]:5000"));
    }

    #[test]
    fn local_stream_allows_its_own_scope() {
        assert!(is_allowed("10.0.0.1:7000", "192.168.1.1:5000"));
        assert!(!is_allowed("10.0.0.1:7000", "127.0.0.1:5000"));
        assert!(is_allowed("127.0.0.1:7000", "127.0.0.2:5000"));
        assert!(!is_allowed("127.0.0.1:7000", "169.254.0.7:5000"));
    }
}
