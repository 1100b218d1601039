//! The session tests of `tollbridge-proto` with the simulated suite, and a stampede.

#[path = "../../tollbridge-proto/tests/sessions/common/mod.rs"]
mod common;

use std::net::Ipv4Addr;

use common::network::{create_address, create_config, create_sessions};
use tollbridge_proto::session::{Contact, HEADER_BYTES, SessionConfig, SessionLimits};
use tollbridge_proto::{Duration, Instant, Locator};

type TestSuite = tollbridge_sim::SimulatedSuite;

/// Returns the round trips that each of `viewer_count` joins in one second needs.
fn count_round_trips(viewer_count: usize, worker_count: u32) -> Vec<usize> {
    let config = SessionConfig { limits: SessionLimits::ORIGIN, ..create_config(0) };
    let mut origin = create_sessions(config, Instant::ZERO);
    origin.set_worker_count(worker_count);
    let contact = Contact { key: origin.get_local_key(), locator: create_address(0) };
    let join_viewer = |number| {
        let now = Instant::ZERO + Duration::from_secs(1) * number as u64 / viewer_count as u64;
        let mut viewer = create_sessions(create_config(number), now);
        let id = viewer.connect(now, contact).expect("the table is empty");
        let mut round_trip_count = 0;
        while !viewer.is_established(id) {
            let (mut request, mut reply) = (Vec::new(), Vec::new());
            assert_eq!(viewer.poll_transmit(now, &mut request), Some(contact.locator));
            assert_eq!(origin.handle_datagram(now, create_address(number), &mut request), Ok(None));
            while let Some(job) = origin.poll_key_exchange() {
                _ = origin.handle_key_exchange(now, job.run(now));
            }
            assert_eq!(origin.poll_transmit(now, &mut reply), Some(create_address(number)));
            assert_eq!(viewer.handle_datagram(now, contact.locator, &mut reply), Ok(None));
            round_trip_count += 1;
        }
        round_trip_count
    };
    (1..=viewer_count).map(join_viewer).collect()
}

#[test]
fn origin_admits_1000_joins_a_second_without_cookies() {
    assert_eq!(count_round_trips(1_000, 0).into_iter().max(), Some(1));
}

#[test]
fn origin_admits_2500_joins_a_second_with_one_more_round_trip() {
    assert_eq!(count_round_trips(2_500, 0).into_iter().max(), Some(2));
}

#[test]
fn origin_with_four_workers_admits_10000_joins_a_second_with_one_more_round_trip() {
    assert_eq!(count_round_trips(10_000, 4).into_iter().max(), Some(2));
}

#[test]
fn origin_holds_its_share_of_a_million_viewers() {
    let config = SessionConfig { limits: SessionLimits::ORIGIN, ..create_config(0) };
    let (mut origin, now) = (create_sessions(config, Instant::ZERO), Instant::ZERO);
    origin.scale_budget(1_000.0);
    let contact = Contact { key: origin.get_local_key(), locator: create_address(0) };
    for number in 1..=110_000 {
        let address: Locator = (Ipv4Addr::from_bits(0x0a00_0000 + number as u32), 1_000).into();
        let mut viewer = create_sessions(create_config(number), now);
        let id = viewer.connect(now, contact).unwrap();
        let (mut request, mut reply, mut packet) =
            (Vec::new(), Vec::new(), vec![0; HEADER_BYTES + 1]);
        viewer.poll_transmit(now, &mut request);
        assert_eq!(origin.handle_datagram(now, address, &mut request), Ok(None), "viewer {number}");
        origin.poll_transmit(now, &mut reply);
        assert_eq!(viewer.handle_datagram(now, contact.locator, &mut reply), Ok(None));
        viewer.seal(now, id, &mut packet, 0).unwrap();
        let (id, _) = origin.handle_datagram(now, address, &mut packet).unwrap().unwrap();
        assert_eq!(id.get_index(), number - 1);
    }
}
