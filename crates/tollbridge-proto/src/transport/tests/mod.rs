mod reachability;

use std::net::SocketAddr;

use super::Locator;

pub fn parse_locator(address: &str) -> Locator {
    address.parse::<SocketAddr>().unwrap().into()
}
