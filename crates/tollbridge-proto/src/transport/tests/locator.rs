use proptest::prelude::*;

use super::{CHANNEL, parse_locator};
use crate::transport::{Locator, TransportId, TransportSet};

fn create_end(address: &str, number: u8, mask: u8) -> (Locator, TransportSet) {
    let locator = Locator::new(TransportId::new(number).unwrap(), address.parse().unwrap());
    (locator, (0..8).filter(|bit| mask >> bit & 1 == 1).filter_map(TransportId::new).collect())
}

#[test]
fn route_takes_the_lowest_shared_transport() {
    let target = create_end("192.0.2.2:7000", 0, 0b111);
    let select_transport =
        |dialler| Locator::select_route(dialler, target).map(Locator::get_transport);
    assert_eq!(select_transport(create_end("192.0.2.1:7000", 0, 0b011)), Some(TransportId::UDP));
    assert_eq!(select_transport(create_end("192.0.2.1:7000", 1, 0b110)), Some(CHANNEL));
    assert_eq!(select_transport(create_end("192.0.2.1:7000", 3, 0b1000)), None);
}

#[test]
fn udp_route_needs_one_address_family() {
    let target = create_end("192.0.2.2:7000", 0, 0b01);
    assert_eq!(Locator::select_route(create_end("[2001:db8::1]:7000", 0, 0b01), target), None);
}

#[test]
fn one_address_has_another_mac_input_and_name_on_each_transport() {
    let udp = parse_locator("192.0.2.1:7000");
    let channel = udp.convert_to(CHANNEL).unwrap();
    assert_ne!(udp.to_bytes(), channel.to_bytes());
    assert_eq!(
        [udp, channel].map(|locator| locator.to_string()),
        ["192.0.2.1:7000", "192.0.2.1:7000 on transport 1"]
    );
}

proptest! {
    #[test]
    fn route_is_shared_and_has_the_same_transport_both_ways(
        numbers in [0..3u8, 0..3u8],
        masks in [0..8u8, 0..8u8],
    ) {
        let dialler = create_end("192.0.2.1:7000", numbers[0], masks[0]);
        let target = create_end("192.0.2.2:7000", numbers[1], masks[1]);
        let transport = Locator::select_route(dialler, target).map(Locator::get_transport);
        let reverse = Locator::select_route(target, dialler).map(Locator::get_transport);
        prop_assert_eq!(transport, reverse);
        if let Some(transport) = transport {
            prop_assert!(dialler.1.contains(transport) && target.1.contains(transport));
            prop_assert!(transport != TransportId::UDP || numbers == [0, 0]);
        }
    }
}
