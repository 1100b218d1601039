//! The end of a broadcast, under the faults that could undo it.

use tollbridge_proto::{Phase, RequestError};

use crate::network::{Network, ORIGINS, PLAYOUT_DELAY_S, PRIMARY, STANDBY, VIEWERS};
use crate::{RECOVERY_S, start_broadcast_with_standby};

fn request_end(network: &mut Network, publisher: usize) -> Result<(), RequestError> {
    let now = network.now;
    network.get_node(publisher).request_end(now, 5)
}

fn cut_off(network: &mut Network, publisher: usize) {
    network.cuts.extend(ORIGINS.map(|origin| (publisher, origin)));
}

#[track_caller]
fn assert_everything_ends(network: &mut Network) {
    network.run_for(RECOVERY_S + PLAYOUT_DELAY_S);
    for (index, node) in &network.nodes {
        assert_eq!(network.get_phase(*index), Phase::Ended, "node {index}");
        assert!(node.has_ended || ORIGINS.contains(index), "node {index}");
    }
}

#[test]
fn buffered_input_plays_before_the_end() {
    let mut network = start_broadcast_with_standby(0);
    let live_chunk = network.get_status(PRIMARY).stream_time_ms.unwrap() / 200;
    assert_eq!(request_end(&mut network, STANDBY), Err(RequestError::Standby));
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    for viewer in VIEWERS {
        let last = network.nodes[&viewer].lines.last().unwrap();
        assert_eq!((u64::from(last.chunk), last.played.is_some()), (live_chunk + 6, true));
    }
}

#[test]
fn end_is_confirmed_only_after_an_outage_and_stops_the_standby_that_took_over() {
    for outage_s in [0.6, 2.0, 20.0] {
        let mut network = start_broadcast_with_standby(0);
        cut_off(&mut network, PRIMARY);
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.run_for(outage_s);
        assert!(!network.nodes[&PRIMARY].has_ended);
        network.cuts.clear();
        assert_everything_ends(&mut network);
    }
}

#[test]
fn confirmed_end_outlasts_a_crash_before_the_last_chunk_and_a_standby_that_was_cut_off() {
    let mut network = start_broadcast_with_standby(0);
    cut_off(&mut network, STANDBY);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(0.5);
    assert!(network.nodes.remove(&PRIMARY).unwrap().has_ended);
    network.run_for(10.0);
    network.cuts.clear();
    assert_everything_ends(&mut network);
    assert!(network.publishers_by_epoch.values().all(|(publisher, _)| *publisher == PRIMARY));
}

#[test]
fn publisher_without_an_origin_refuses_the_end() {
    let mut network = start_broadcast_with_standby(0);
    cut_off(&mut network, PRIMARY);
    network.run_for(2.0);
    assert_eq!(request_end(&mut network, PRIMARY), Err(RequestError::Unreachable));
    network.cuts.clear();
    crate::assert_recovery(&mut network, STANDBY);
}

#[test]
fn origin_whose_clock_has_stood_still_does_not_end_the_next_broadcast() {
    let mut network = start_broadcast_with_standby(0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    network.start_publisher(PRIMARY, 0);
    network.start_viewers();
    crate::assert_recovery(&mut network, PRIMARY);
    let mut origin = network.nodes.remove(&ORIGINS.start).unwrap();
    let stopped_s = network.get_time_s();
    network.run_for(20.0);
    origin.clock.1 = stopped_s / network.get_time_s() - 1.0;
    network.nodes.insert(ORIGINS.start, origin);
    network.run_for(10.0);
    assert_eq!(network.get_phase(PRIMARY), Phase::Live);
    assert!(VIEWERS.into_iter().all(|viewer| !network.nodes[&viewer].has_ended));
}
