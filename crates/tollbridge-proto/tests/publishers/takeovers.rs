//! Takeovers from a publisher that is still live.

use tollbridge_proto::{Phase, RequestError};

use crate::network::{Network, ORIGINS, PRIMARY, STANDBY, VIEWERS};
use crate::{assert_playback, assert_recovery, start_broadcast_with_standby};

#[track_caller]
fn assert_no_skip(network: &Network) {
    for viewer in VIEWERS {
        let skips: Vec<_> =
            network.nodes[&viewer].lines.iter().filter(|line| line.played.is_none()).collect();
        assert!(skips.is_empty(), "viewer {viewer}: {skips:?}");
    }
}

fn count_takeovers(network: &Network, index: usize) -> u64 {
    network.get_status(index).feed.expect("the node has a feed").takeover_count
}

#[test]
fn frozen_publisher_yields_without_a_skip_and_does_not_return_without_priority() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(PRIMARY).source.is_picture_frozen = true;
    network.run_for(0.6);
    assert!(network.get_status(ORIGINS.start).feed.unwrap().is_picture_frozen);
    assert_recovery(&mut network, STANDBY);
    network.get_node(PRIMARY).source.is_picture_frozen = false;
    assert_playback(&mut network, STANDBY);
    assert_eq!([PRIMARY, STANDBY, ORIGINS.start].map(|i| count_takeovers(&network, i)), [0, 1, 1]);
    assert_no_skip(&network);
}

#[test]
fn publisher_signs_on_while_the_standby_is_frozen_too() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(PRIMARY).source.is_picture_frozen = true;
    network.run_for(0.6);
    network.get_node(STANDBY).source.is_picture_frozen = true;
    assert_playback(&mut network, PRIMARY);
    let now = network.now;
    network.get_node(PRIMARY).source.is_picture_frozen = false;
    network.run_for(1.0);
    assert_eq!(network.get_node(STANDBY).peer.request_takeover(now), Err(RequestError::Unhealthy));
}

#[test]
fn preferred_publisher_with_a_flapping_feed_fails_back_ever_more_rarely() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(PRIMARY).source.priority = 200;
    for _ in 0..8 {
        for (is_frozen, duration_s) in [(true, 3.0), (false, 25.0)] {
            network.get_node(PRIMARY).source.is_picture_frozen = is_frozen;
            network.run_for(duration_s);
        }
    }
    assert_eq!(
        count_takeovers(&network, PRIMARY),
        2,
        "after 10 s and after 20 s, and not after 40 s"
    );
    network.run_for(15.0);
    assert_recovery(&mut network, PRIMARY);
    assert_no_skip(&network);
}

#[test]
fn operator_selects_a_publisher_over_any_priority() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(STANDBY).source.priority = 0;
    for publisher in [STANDBY, PRIMARY, STANDBY] {
        let now = network.now;
        assert_eq!(network.get_node(publisher).peer.request_takeover(now), Ok(()));
        network.run_for(1.0);
        assert_eq!(network.get_phase(publisher), Phase::Live);
        assert_recovery(&mut network, publisher);
    }
    assert_no_skip(&network);
}
