use super::{EndpointPair, START};
use crate::link::{LinkLoad, PacketKind};
use crate::stream::MAX_BLOCK_BYTES;
use crate::transport::{
    CarrierProperties, ConnectionProperties, Fingerprints, TransportProperties,
};
use crate::wire::{Block, TreePath};
use crate::{Bitrate, Duration, Instant};

/// Connects two ends over WebRTC, with `carrier` in both directions, and binds their session.
fn connect_with_carrier(carrier: CarrierProperties) -> EndpointPair {
    let mut pair = EndpointPair::connect_over(TransportProperties::WEBRTC);
    for side in [0, 1] {
        let [local, remote] = [side, 1 - side].map(|number| [number as u8; 32]);
        let fingerprints = Some(Fingerprints { local, remote });
        let properties = ConnectionProperties { outbound: carrier, inbound: carrier, fingerprints };
        pair.ends[side].set_connection_properties(pair.locators[1 - side], Some(properties));
        pair.ends[side].send_acknowledgement(START, pair.ids[side]);
    }
    pair.exchange_datagrams();
    pair
}

/// Sends a full block from end 0, and returns its bytes on the link.
fn send_block(pair: &mut EndpointPair, now: Instant) -> usize {
    let (path, body) = (TreePath::default(), &[0; MAX_BLOCK_BYTES]);
    let block = Block { stripe: 0, chunk: 0, index: 1, block_count: 3, path, body };
    let kind = (PacketKind::Media { is_first: false, is_last: false }, false);
    let transmit =
        pair.ends[0].write_block_packet(now, pair.ids[0], (block, 0), kind, &mut Vec::new());
    transmit.unwrap().wire_bytes
}

/// Returns the budget of end 0 under a limit of 100 kbit/s, after 10 blocks a second for 20 s.
fn measure_budget(mut pair: EndpointPair) -> Bitrate {
    let load = LinkLoad { max_upload: Some(Bitrate::from_kbps(100)), ..LinkLoad::default() };
    for step in 1..=200 {
        let now = START + Duration::from_millis(100 * step);
        send_block(&mut pair, now);
        pair.ends[0].update_link(now, &load, &[]);
    }
    pair.ends[0].get_uplink_budget().shedding_limit
}

#[test]
fn bound_block_over_rtp_is_no_larger_than_one_over_udp() {
    let udp_bytes = send_block(&mut EndpointPair::connect(), START);
    let [rtp_bytes, channel_bytes] =
        [CarrierProperties::RTP_HMAC, CarrierProperties::BROWSER_CHANNEL]
            .map(|carrier| send_block(&mut connect_with_carrier(carrier), START));
    assert_eq!([rtp_bytes, channel_bytes], [udp_bytes - 1, udp_bytes + 27]);
}

#[test]
fn headers_beyond_those_of_udp_lower_the_budget() {
    let [rtp_budget, channel_budget] =
        [CarrierProperties::RTP_HMAC, CarrierProperties::NATIVE_CHANNEL]
            .map(|carrier| measure_budget(connect_with_carrier(carrier)));
    // Ten blocks a second have 270 more bytes.
    let difference_bps = (rtp_budget - channel_budget).as_bps();
    assert!((2_100..2_250).contains(&difference_bps), "{rtp_budget:?}, {channel_budget:?}");
}

#[test]
fn only_a_connection_with_a_window_waits_for_a_report_after_a_datagram() {
    for carrier in [
        CarrierProperties::RTP_HMAC,
        CarrierProperties::NATIVE_CHANNEL,
        CarrierProperties::BROWSER_CHANNEL,
    ] {
        let mut pair = connect_with_carrier(carrier);
        for _ in 0..20 {
            send_block(&mut pair, START);
        }
        assert_eq!(pair.ends[0].defer_connection(pair.ids[0]), carrier.has_window, "{carrier:?}");
        let has_window = pair.ends[1].get_connections()[pair.ids[1]].has_inbound_window();
        assert_eq!(has_window, carrier.has_window, "{carrier:?}");
    }
}

#[test]
fn stall_shortens_bursts_until_two_seconds_after_its_end_or_a_change_to_rtp() {
    let (outbound, inbound) = (CarrierProperties::RTP_HMAC, CarrierProperties::RTP_HMAC);
    for rtp in [None, Some(ConnectionProperties { outbound, inbound, fingerprints: None })] {
        let mut pair = connect_with_carrier(CarrierProperties::BROWSER_CHANNEL);
        send_block(&mut pair, START);
        let (end, id, locator) = (&mut pair.ends[0], pair.ids[0], pair.locators[1]);
        assert_eq!(end.get_max_burst(START, id), None);
        end.set_buffered_bytes(locator, 1_000);
        assert_eq!(end.get_max_burst(START + Duration::from_secs(9), id), Some(2));
        assert!(end.defer_connection(id));
        match rtp {
            Some(_) => end.set_connection_properties(locator, rtp),
            None => end.set_buffered_bytes(locator, 0),
        }
        assert_eq!(end.poll_drained_connection(), Some(id));
        let bursts =
            [1, 3].map(|seconds| end.get_max_burst(START + Duration::from_secs(seconds), id));
        assert_eq!(bursts, [Some(2), None]);
    }
}

#[test]
fn connection_is_obsolete_only_if_its_window_holds_datagrams_when_the_session_ends() {
    for buffered_bytes in [0, 1_000] {
        let mut pair = connect_with_carrier(CarrierProperties::BROWSER_CHANNEL);
        send_block(&mut pair, START);
        pair.ends[0].set_buffered_bytes(pair.locators[1], buffered_bytes);
        assert_eq!(pair.ends[0].poll_obsolete_connection(), None);
        pair.ends[1].close_connection(START, pair.ids[1]);
        pair.exchange_datagrams();
        let expected = (buffered_bytes > 0).then_some(pair.locators[1]);
        assert_eq!(pair.ends[0].poll_obsolete_connection(), expected);
    }
}
