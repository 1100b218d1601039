//! Keeps one address family from crowding the other out of a short list.

use std::net::SocketAddr;

/// Returns the first `count_per_family` IPv6 addresses, and then as many IPv4 addresses. IPv6 comes
/// first since it has no symmetric NATs.
pub fn select_addresses(addresses: &[SocketAddr], count_per_family: usize) -> Vec<SocketAddr> {
    let iter_family = |is_ipv6| {
        addresses.iter().filter(move |address| address.is_ipv6() == is_ipv6).take(count_per_family)
    };
    iter_family(true).chain(iter_family(false)).copied().collect()
}
