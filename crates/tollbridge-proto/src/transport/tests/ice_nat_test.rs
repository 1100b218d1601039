use std::net::SocketAddr;

use crate::transport::{IceNatTest, Reachability};
use crate::{Duration, Instant};

fn build_address(host: u8, port: u16) -> SocketAddr {
    ([192, 0, 2, host], port).into()
}

fn get_time(seconds: u64) -> Instant {
    Instant::ZERO + Duration::from_secs(seconds)
}

#[test]
fn mapping_is_symmetric_only_if_one_gathering_has_two_ports_on_one_address() {
    for (gathering_id, address, expected) in [
        (1, build_address(9, 5000), Reachability::Cone),
        (1, build_address(9, 5001), Reachability::Symmetric),
        (2, build_address(9, 5001), Reachability::Cone),
        (1, build_address(8, 5001), Reachability::Cone),
        (1, "[2001:db8::1]:5001".parse().unwrap(), Reachability::Cone),
    ] {
        let mut test = IceNatTest::default();
        test.record_mapped_address(get_time(0), 1, build_address(9, 5000));
        test.record_mapped_address(get_time(0), gathering_id, address);
        assert_eq!(test.get_reachability(), expected, "{gathering_id}, {address}");
    }
}

#[test]
fn symmetric_result_outlasts_a_lost_answer_and_expires_without_confirmation() {
    let mut test = IceNatTest::default();
    test.record_mapped_address(get_time(0), 1, build_address(9, 5000));
    test.record_mapped_address(get_time(0), 1, build_address(9, 5001));
    test.record_mapped_address(get_time(25), 2, build_address(9, 5002));
    assert_eq!(test.get_reachability(), Reachability::Symmetric);
    test.record_mapped_address(get_time(75), 3, build_address(9, 5003));
    assert_eq!(test.get_reachability(), Reachability::Cone);
}

#[test]
fn filter_test_needs_a_viewer_behind_another_address_and_backs_off() {
    let (mut test, remote_ip) = (IceNatTest::default(), build_address(4, 0).ip());
    assert!(!test.poll_filter_test(get_time(0), remote_ip));
    test.record_mapped_address(get_time(0), 1, build_address(9, 5000));
    assert!(!test.poll_filter_test(get_time(0), build_address(9, 0).ip()));
    let test_times: Vec<_> =
        (0..20).filter(|&seconds| test.poll_filter_test(get_time(seconds), remote_ip)).collect();
    assert_eq!(test_times, [0, 1, 3, 7, 15]);
}

#[test]
fn open_result_ends_with_the_public_address() {
    let mut test = IceNatTest::default();
    test.record_mapped_address(get_time(0), 1, build_address(9, 5000));
    test.record_unsolicited_check();
    test.record_mapped_address(get_time(1), 2, build_address(9, 5001));
    assert_eq!(test.get_reachability(), Reachability::Open);
    test.record_mapped_address(get_time(2), 3, build_address(10, 5000));
    assert_eq!(test.get_reachability(), Reachability::Cone);
}
