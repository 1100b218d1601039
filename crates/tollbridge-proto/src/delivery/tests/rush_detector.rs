use super::{PLAYOUT_DELAY, get_segment};
use crate::delivery::{RushDetector, Transfer, UplinkState};
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant};

const BUSY_UPLINK: UplinkState = UplinkState {
    budget: Bitrate::from_kbps(100_000),
    debt: Duration::from_millis(500),
    lowest_value: None,
    base_rate: Bitrate::from_kbps(325),
    horizon: PLAYOUT_DELAY,
};

/// Requests `percent` of the budget for 20 s, and returns the share of the requests that is admitted.
fn submit_requests(detector: &mut RushDetector, uplink: &UplinkState, percent: u64) -> f64 {
    submit_mixed_requests(detector, uplink, percent, |_| false)
}

/// The same, where `is_urgent` takes the index of a request.
fn submit_mixed_requests(
    detector: &mut RushDetector,
    uplink: &UplinkState,
    percent: u64,
    is_urgent: fn(u64) -> bool,
) -> f64 {
    let transfer = Transfer::for_request(SessionId::from_index(0), get_segment(1, 0), 0);
    let interval =
        (BUSY_UPLINK.budget * percent / 100).get_transfer_time(transfer.get_wire_bytes());
    let count = Duration::from_secs(20).as_micros() / interval.as_micros();
    let is_admitted = |&index: &u64| {
        let now = Instant::from_test_millis(0) + interval * index;
        let slack = Duration::from_secs(if is_urgent(index) { 1 } else { 2 });
        detector.admit_request(now, uplink, &transfer, slack)
    };
    (0..count).filter(is_admitted).count() as f64 / count as f64
}

#[test]
fn joins_within_their_share_pass_a_busy_uplink() {
    assert_eq!(submit_requests(&mut RushDetector::default(), &BUSY_UPLINK, 12), 1.0);
}

#[test]
fn rush_gets_only_idle_uplink() {
    let idle = UplinkState { debt: Duration::ZERO, ..BUSY_UPLINK };
    assert_eq!(submit_requests(&mut RushDetector::default(), &idle, 100), 1.0);
    assert!(submit_requests(&mut RushDetector::default(), &BUSY_UPLINK, 100) < 0.02);
}

#[test]
fn urgent_requests_pass_in_a_rush_until_they_exceed_the_share_themselves() {
    let shares = [|index| index % 10 == 0, |index| index % 2 == 0].map(|is_urgent| {
        submit_mixed_requests(&mut RushDetector::default(), &BUSY_UPLINK, 100, is_urgent)
    });
    assert!((0.1..0.12).contains(&shares[0]) && shares[1] < 0.03, "{shares:?}");
}

#[test]
fn rush_ends_within_2_s_of_its_demand_at_any_budget() {
    for budget in [BUSY_UPLINK.budget, Bitrate::ZERO] {
        let mut detector = RushDetector::default();
        submit_requests(&mut detector, &UplinkState { budget, ..BUSY_UPLINK }, 100);
        let states =
            [20_000, 22_001].map(|now_ms| detector.is_rush(Instant::from_test_millis(now_ms)));
        assert_eq!(states, [true, false]);
    }
}
