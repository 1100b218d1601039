//! The connections that have an audio section.

use tollbridge_proto::transport::{
    CarrierProperties, CarrierSelector, ConnectionProperties, Fingerprints,
};

use super::*;

fn create_table(
    host: &RecordingHost,
    max_connection_count: usize,
    can_send: bool,
) -> ConnectionTable<&RecordingHost> {
    ConnectionTable::new(host, RtpSupport { max_connection_count, can_send }, [0; 8])
}

#[test]
fn only_the_allowed_number_of_connections_has_an_audio_section() {
    let (host, now) = (RecordingHost::default(), get_time(0));
    let mut table = create_table(&host, 2, false);
    for id in 1..=4 {
        if id == 4 {
            table.handle_close(now, 1);
        }
        table.dial_locator(now, get_locator(id as u16), Route::Origin([1; 32]));
        table.handle_local_ticket(now, id, create_ticket("aaaa"));
    }
    let has_audio = |(_, sdp): &(_, String)| sdp.contains("m=audio") && sdp.contains("a=sendonly");
    assert_eq!(
        Vec::from_iter(host.answers.take().iter().map(has_audio)),
        [true, true, false, true]
    );
}

#[test]
fn early_probe_is_confirmed_by_the_datagram_that_waits_for_the_channel() {
    let (host, now, locator) = (RecordingHost::default(), get_time(0), get_locator(1));
    let mut table = create_table(&host, 1, false);
    table.dial_locator(now, locator, Route::Origin([1; 32]));
    table.send_datagram(now, locator, b"initiation");
    assert_eq!(table.handle_payload(1, Carrier::Rtp, &CarrierSelector::PROBE), None);
    assert_eq!(table.handle_payload(1, Carrier::Rtp, b"datagram"), None);
    table.handle_arrival(now, 1);
    assert_eq!(host.sent.take(), [b"\x1einitiation"]);
    assert_eq!(host.sent_rtp.take().len(), 0);
}

#[test]
fn sender_uses_rtp_only_after_a_confirmation() {
    let (host, now, locator) = (RecordingHost::default(), get_time(0), get_locator(1));
    let mut table = create_table(&host, 1, true);
    table.dial_locator(now, locator, Route::Origin([1; 32]));
    table.handle_arrival(now, 1);
    assert_eq!(host.sent_rtp.take(), [CarrierSelector::PROBE]);
    table.send_datagram(now, locator, b"first");
    assert_eq!(table.handle_payload(1, Carrier::Channel, b"\x1eanswer"), Some(1));
    table.send_datagram(now, locator, b"second");
    assert_eq!(host.sent.take(), [b"first"]);
    assert_eq!(host.sent_rtp.take().last().unwrap(), b"second");
    let counts = table.count_connections();
    assert_eq!((counts.sending_rtp, counts.receiving_rtp), (1, 0));
}

#[test]
fn open_connection_reports_its_carriers_and_fingerprints() {
    let (host, now, locator) = (RecordingHost::default(), get_time(0), get_locator(1));
    let mut table = create_table(&host, 1, true);
    table.dial_locator(now, locator, Route::Origin([2; 32]));
    table.handle_local_ticket(now, 1, create_ticket("aaaa"));
    let connection = table.get_connection_mut(locator).unwrap();
    assert_eq!(connection.get_properties(), None);
    connection.handle_open(&&host, now);
    let mut expected = ConnectionProperties {
        outbound: CarrierProperties::BROWSER_CHANNEL,
        inbound: CarrierProperties::NATIVE_CHANNEL,
        fingerprints: Some(Fingerprints { local: [1; 32], remote: [2; 32] }),
    };
    assert_eq!(connection.get_properties(), Some(expected));
    connection.handle_payload(Carrier::Rtp, b"\x1eanswer");
    [expected.outbound, expected.inbound] = [CarrierProperties::RTP_HMAC; 2];
    assert_eq!(connection.get_properties(), Some(expected));
}

#[test]
fn replacement_gets_no_datagram_of_the_connection_before_it() {
    let (host, now, locator) = (RecordingHost::default(), get_time(0), get_locator(1));
    let mut table = create_table(&host, 0, false);
    table.dial_locator(now, locator, Route::Origin([1; 32]));
    table.handle_arrival(now, 1);
    table.dial_locator(now, locator, Route::Origin([1; 32]));
    table.send_datagram(now, locator, b"unsealed");
    table.handle_arrival(now, 2);
    assert_eq!(host.sent.take().len(), 1);
}
