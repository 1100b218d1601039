mod carrier;
mod ice_nat_test;
mod locator;
mod reachability;

mod table;
mod ticket;

use std::net::SocketAddr;

use super::{Locator, TransportId};

const CHANNEL: TransportId = TransportId::new(1).unwrap();

pub fn parse_locator(address: &str) -> Locator {
    address.parse::<SocketAddr>().unwrap().into()
}
