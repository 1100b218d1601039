//! Whole peers over a second transport in memory, with real cryptography.
#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod channel;
mod network;
mod server_changes;
mod servers_only;

use std::collections::BTreeSet;

use tollbridge_proto::transport::{SignalError, TransportProperties};
use tollbridge_proto::{Bitrate, Duration, LAYER_COUNT, Locator, Role, ViewerLimits};

use self::channel::CHANNEL;
use self::network::{Network, ORIGIN, STEP, get_address, get_index};

const UDP: TransportProperties = TransportProperties::UDP;
const SETTLING_DURATION: Duration = Duration::from_secs(40);

/// Runs two viewers behind an origin whose uplink holds all layers once, and the base layer twice.
fn run_viewers(transports: [&[TransportProperties]; 2]) -> (Network, [usize; 2]) {
    let mut network = Network::new();
    let limits =
        ViewerLimits { max_upload: Some(Bitrate::from_kbps(1_900)), ..ViewerLimits::default() };
    network.nodes[ORIGIN].peer.set_limits(network.now, limits);
    let viewers = transports.map(|transports| network.add_node(Role::Viewer, transports));
    network.run_for(SETTLING_DURATION);
    (network, viewers)
}

fn list_parents(network: &Network, viewers: &[usize]) -> BTreeSet<usize> {
    let stripes = viewers.iter().flat_map(|&index| network.get_status(index).stripes);
    stripes.map(|stripe| get_index(stripe.parent)).collect()
}

/// Checks that the viewer `index` has skipped nothing, and that its last 5 s have `min_layer_count`.
#[track_caller]
fn assert_playback(network: &Network, index: usize, min_layer_count: usize) {
    let counts = &network.nodes[index].layer_counts;
    assert!(counts.len() > 100 && !counts.contains(&0), "viewer {index}: {counts:?}");
    assert!(
        counts.iter().rev().take(25).all(|&count| count >= min_layer_count),
        "viewer {index}: {counts:?}"
    );
}

#[test]
fn viewers_without_udp_exchange_tickets_and_relay_to_each_other() {
    let (network, viewers) = run_viewers([&[CHANNEL], &[CHANNEL]]);
    for index in viewers {
        assert_playback(&network, index, LAYER_COUNT);
        assert!(network.nodes[index].sent_signal_count > 0);
    }
    // The initiation is not repeated while the connection opens.
    let early_counts = viewers.map(|index| network.nodes[index].channels.max_early_count);
    assert_eq!(early_counts.into_iter().max(), Some(1));
    assert_ne!(list_parents(&network, &viewers), [ORIGIN].into());
}

#[test]
fn viewer_with_both_transports_connects_to_one_without_udp() {
    let (network, viewers) = run_viewers([&[UDP, CHANNEL], &[CHANNEL]]);
    viewers.into_iter().for_each(|index| assert_playback(&network, index, LAYER_COUNT));
    assert_ne!(list_parents(&network, &viewers), [ORIGIN].into());
}

#[test]
fn viewers_that_share_udp_need_no_signal() {
    let (network, viewers) = run_viewers([&[UDP, CHANNEL], &[UDP, CHANNEL]]);
    assert_ne!(list_parents(&network, &viewers), [ORIGIN].into());
    assert_eq!(viewers.map(|index| network.nodes[index].sent_signal_count), [0, 0]);
}

#[test]
fn viewers_without_a_shared_viewer_transport_use_only_the_origin() {
    let origin_channel = TransportProperties { connects_viewers: false, ..CHANNEL };
    for transports in [[UDP, CHANNEL], [origin_channel, CHANNEL]] {
        let (network, viewers) = run_viewers([&transports[..1], &transports[1..]]);
        for index in viewers {
            assert_playback(&network, index, 1);
            assert_eq!(network.get_status(index).neighbour_count, 1);
            assert_eq!(network.nodes[index].sent_signal_count, 0);
        }
    }
}

#[test]
fn fallback_viewers_leave_a_full_origin_to_the_base_layer_of_a_later_viewer() {
    let fallback = TransportProperties { connects_viewers: false, ..CHANNEL };
    let mut network = Network::new();
    let limits =
        ViewerLimits { max_upload: Some(Bitrate::from_kbps(900)), ..ViewerLimits::default() };
    network.nodes[ORIGIN].peer.set_limits(network.now, limits);
    network.nodes[ORIGIN].peer.set_transports(&[UDP, fallback]);
    let fallback_viewers = [(); 6].map(|()| network.add_node(Role::Viewer, &[fallback]));
    network.run_for(SETTLING_DURATION);
    let viewer = network.add_node(Role::Viewer, &[UDP]);
    let limits = ViewerLimits { relay: false, ..ViewerLimits::default() };
    network.nodes[viewer].peer.set_limits(network.now, limits);
    network.run_for(SETTLING_DURATION);
    assert_playback(&network, viewer, 1);
    let is_playing = |&&index: &&usize| network.get_status(index).played_layer_count > 0;
    assert!((1..6).contains(&fallback_viewers.iter().filter(is_playing).count()));
}

#[test]
fn connection_with_a_rate_limit_keeps_the_base_layer() {
    let mut network = Network::new();
    let viewer = network.add_node(Role::Viewer, &[CHANNEL]);
    network.run_for(SETTLING_DURATION);
    assert_playback(&network, viewer, LAYER_COUNT);
    network.nodes[ORIGIN].channels.max_rate = Some(Bitrate::from_kbps(300));
    network.run_for(Duration::from_secs(20));
    assert_playback(&network, viewer, 1);
}

#[test]
fn backlogged_connection_gets_only_the_base_layer_until_it_drains() {
    let mut network = Network::new();
    let viewers = [UDP, CHANNEL].map(|transport| network.add_node(Role::Viewer, &[transport]));
    for (stuck_bytes, expected_count) in [(20_000, 1), (0, LAYER_COUNT)] {
        network.nodes[ORIGIN].channels.stuck_bytes = stuck_bytes;
        network.run_for(SETTLING_DURATION);
        assert_playback(&network, viewers[0], LAYER_COUNT);
        assert_playback(&network, viewers[1], expected_count);
        assert_eq!(network.nodes[viewers[1]].layer_counts.last(), Some(&expected_count));
    }
}

#[test]
fn signal_without_an_introduction_is_refused() {
    let mut network = Network::new();
    let viewer = network.add_node(Role::Viewer, &[CHANNEL]);
    let stranger = Locator::new(CHANNEL.id, get_address(9));
    for index in [ORIGIN, viewer] {
        let result = network.nodes[index].peer.send_signal(network.now, stranger, b"ticket");
        assert_eq!(result, Err(SignalError::NoIntroducer(stranger)));
    }
}
