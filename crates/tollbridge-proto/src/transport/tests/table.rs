use super::{CHANNEL, parse_locator};
use crate::Duration;
use crate::session::SessionId;
use crate::transport::{
    CarrierProperties, ConnectionProperties, TransportProperties, TransportSet, TransportTable,
};

const SERVER_CHANNEL: TransportProperties = TransportProperties {
    id: CHANNEL,
    overhead_bytes: 50,
    setup_time: Duration::from_secs(1),
    timestamp_precision: Duration::from_millis(5),
    connects_viewers: false,
    ..TransportProperties::UDP
};

#[test]
fn overhead_adds_the_transport_to_the_headers_of_the_address_family() {
    let table = TransportTable::<SessionId>::new(&[TransportProperties::UDP, SERVER_CHANNEL]);
    let [ipv4, mapped, ipv6] =
        ["192.0.2.1:1", "[::ffff:192.0.2.1]:1", "[2001:db8::1]:1"].map(parse_locator);
    let locators = [ipv4, mapped, ipv6, ipv4.convert_to(CHANNEL).unwrap()];
    assert_eq!(locators.map(|locator| table.get_overhead_bytes(locator)), [28, 28, 48, 78]);
    assert_eq!(table.get_viewer_transports(), TransportSet::default());
    assert_eq!(table.get_timestamp_precision(), SERVER_CHANNEL.timestamp_precision);
}

#[test]
fn missing_transport_has_no_setup_time() {
    let (table, udp) =
        (TransportTable::<SessionId>::new(&[SERVER_CHANNEL]), parse_locator("192.0.2.1:1"));
    assert_eq!(table.get_setup_time(udp), None);
    assert_eq!(
        table.get_setup_time(udp.convert_to(CHANNEL).unwrap()),
        Some(SERVER_CHANNEL.setup_time)
    );
}

#[test]
fn backlog_belongs_to_one_connection_and_ends_with_its_buffer() {
    let mut table = TransportTable::<SessionId>::new(&[SERVER_CHANNEL]);
    let locators = ["192.0.2.1:1", "192.0.2.1:2"].map(parse_locator);
    table.set_buffered_bytes(locators[0], 20_000);
    table.set_buffered_bytes(locators[1], 8_000);
    let id = SessionId::from_index(3);
    assert_eq!(locators.map(|locator| table.defer_session(locator, id)), [true, false]);
    table.set_buffered_bytes(locators[0], 17_000);
    assert_eq!(table.poll_drained_session(), None);
    table.set_buffered_bytes(locators[0], 0);
    assert_eq!([table.poll_drained_session(), table.poll_drained_session()], [Some(id), None]);
    assert!(!table.defer_session(locators[0], id));
}

#[test]
fn datagram_counts_as_buffered_until_its_connection_reports() {
    let mut table =
        TransportTable::<SessionId>::new(&[TransportProperties::UDP, TransportProperties::WEBRTC]);
    let locator = parse_locator("192.0.2.1:1").convert_to(TransportProperties::WEBRTC.id).unwrap();
    let id = SessionId::from_index(0);
    table.record_datagram(locator, id, 100);
    assert!(table.defer_session(locator, id));
    assert_eq!(table.set_buffered_bytes(locator, 0), Some(id));
    assert!(!table.defer_session(locator, id));
}

#[test]
fn connection_replaces_the_defaults_of_its_transport_in_each_direction_until_it_closes() {
    let mut table = TransportTable::<SessionId>::new(&[TransportProperties::WEBRTC]);
    let [locator, other] =
        ["192.0.2.1:1", "192.0.2.1:2"].map(|own| parse_locator(own).convert_to(CHANNEL).unwrap());
    let (outbound, inbound) = (CarrierProperties::RTP_HMAC, CarrierProperties::NATIVE_CHANNEL);
    table.set_connection(
        locator,
        Some(ConnectionProperties { outbound, inbound, fingerprints: None }),
    );
    assert_eq!([locator, other].map(|own| table.get_overhead_bytes(own)), [50, 78]);
    assert_eq!(table.get_inbound_carrier(locator), inbound);

    table.set_connection(locator, None);
    assert_eq!(table.get_outbound_carrier(locator), CarrierProperties::BROWSER_CHANNEL);
}
