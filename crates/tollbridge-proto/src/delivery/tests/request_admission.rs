use proptest::collection::vec;
use proptest::prelude::*;

use super::{CHUNK_COUNT, PLAYOUT_DELAY, get_segment};
use crate::allocation::Need;
use crate::delivery::{RequestAdmission, Requester, Transfer, UplinkState};
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
/// The value of layer 1, whose debt limit exceeds the debt of [`FULL_UPLINK`].
const VALUE: u16 = 5_500;
const FULL_UPLINK: UplinkState = UplinkState {
    budget: Bitrate::from_kbps(3_000),
    debt: Duration::from_millis(200),
    lowest_value: Some(2_900),
    base_rate: Bitrate::from_kbps(325),
    horizon: PLAYOUT_DELAY,
};

fn create_transfer(index: u16, stripe: usize, blocks: u64) -> Transfer {
    Transfer::for_request(SessionId::from_index(index), get_segment(1, stripe), blocks)
}

/// Returns the debt, in milliseconds, from which a neighbour's first request is declined.
fn find_debt_limit_ms(is_child: bool, stripe: usize, blocks: u64) -> Option<u64> {
    let requester = Requester { is_child, ..Requester::default() };
    let (transfer, value) = (create_transfer(0, stripe, blocks), Need::for_leaf(stripe).value);
    (0..5_000).step_by(10).find(|&debt_ms| {
        let uplink = UplinkState { debt: Duration::from_millis(debt_ms), ..FULL_UPLINK };
        !RequestAdmission::default().admit_request(START, &uplink, &requester, &transfer, value)
    })
}

/// Submits `transfer` every 5 ms for 100 s, and returns the admitted rate in kbit/s.
fn measure_flood_kbps(mut admit: impl FnMut(Instant) -> bool, transfer: &Transfer) -> u64 {
    let times = (0..100_000).step_by(5).map(Instant::from_test_millis);
    let bytes = times.filter(|&now| admit(now)).count() as u64 * transfer.get_wire_bytes();
    Bitrate::from_transfer(bytes, Duration::from_secs(100)).as_kbps()
}

#[test]
fn debt_limit_rises_with_the_value_and_for_a_child_or_a_repair() {
    assert_eq!(find_debt_limit_ms(false, 15, 0), Some(160));
    assert_eq!(find_debt_limit_ms(false, 0, 0), Some(880));
    assert_eq!(find_debt_limit_ms(true, 15, 0), Some(400));
    assert_eq!(find_debt_limit_ms(false, 15, 0b10), Some(400));
    assert_eq!(find_debt_limit_ms(true, 15, 0b10), Some(800));
}

#[test]
fn only_the_first_base_segment_of_a_child_passes_the_backlogs_of_others() {
    let value = Need::for_leaf(0).value;
    let uplink =
        UplinkState { debt: Duration::from_millis(700), lowest_value: Some(value), ..FULL_UPLINK };
    let (requester, transfer) =
        (Requester { is_child: true, ..Requester::default() }, create_transfer(0, 0, 0));
    let mut admission = RequestAdmission::default();
    let results = [0, 1_000]
        .map(Instant::from_test_millis)
        .map(|now| admission.admit_request(now, &uplink, &requester, &transfer, value));
    assert_eq!(results, [true, false]);
}

#[test]
fn mask_that_selects_every_block_is_no_repair() {
    let full_mask = (1 << get_segment(1, 15).get_block_count()) - 1;
    for (is_child, blocks) in [(false, full_mask), (false, 1 << 63), (true, u64::MAX)] {
        assert_eq!(find_debt_limit_ms(is_child, 15, blocks), find_debt_limit_ms(is_child, 15, 0));
    }
}

#[test]
fn slow_uplink_answers_only_its_children() {
    let uplink = UplinkState { budget: Bitrate::from_kbps(50), ..FULL_UPLINK };
    for is_child in [false, true] {
        let (requester, mut admission) =
            (Requester { is_child, ..Requester::default() }, RequestAdmission::default());
        let transfer = create_transfer(0, 0, 0);
        assert_eq!(admission.admit_request(START, &uplink, &requester, &transfer, VALUE), is_child);
    }
}

#[test]
fn flood_gets_only_the_share_of_its_neighbour() {
    let (rate, transfer) = (Bitrate::from_kbps(1_000), create_transfer(0, 1, 0));
    for (uplink, requester, expected_kbps) in [
        (FULL_UPLINK, Requester::default(), 325),
        (UplinkState { budget: rate * 32, ..FULL_UPLINK }, Requester::default(), 2_000),
        (FULL_UPLINK, Requester { pushed_rate: rate, ..Requester::default() }, 575),
        (FULL_UPLINK, Requester { paused_rate: rate, ..Requester::default() }, 1_325),
    ] {
        let [mut requests, mut backfills] = [(); 2].map(|()| RequestAdmission::default());
        let admit_request =
            |now| requests.admit_request(now, &uplink, &requester, &transfer, VALUE);
        let admit_backfill = |now| backfills.admit_backfill(now, &uplink, &requester, &transfer);
        for kbps in [
            measure_flood_kbps(admit_request, &transfer),
            measure_flood_kbps(admit_backfill, &transfer),
        ] {
            assert!((expected_kbps..expected_kbps * 103 / 100).contains(&kbps), "{kbps} kbit/s");
        }
    }
}

#[test]
fn flood_of_base_segments_gets_the_share_of_its_neighbour_or_twice_the_base_rate() {
    let (rate, transfer) = (Bitrate::from_kbps(1_000), create_transfer(0, 0, 0));
    for (uplink, requester, max_kbps) in [
        (FULL_UPLINK, Requester::default(), 650),
        (UplinkState { budget: rate * 32, ..FULL_UPLINK }, Requester::default(), 2_000),
        (FULL_UPLINK, Requester { pushed_rate: rate, ..Requester::default() }, 650),
        (FULL_UPLINK, Requester { paused_rate: rate, ..Requester::default() }, 1_325),
    ] {
        let [mut requests, mut backfills] = [(); 2].map(|()| RequestAdmission::default());
        let admit_request =
            |now| requests.admit_request(now, &uplink, &requester, &transfer, VALUE);
        let admit_backfill = |now| backfills.admit_backfill(now, &uplink, &requester, &transfer);
        let rates_kbps = [
            measure_flood_kbps(admit_request, &transfer),
            measure_flood_kbps(admit_backfill, &transfer),
        ];
        assert!(
            rates_kbps.iter().all(|kbps| (max_kbps..max_kbps * 103 / 100).contains(kbps)),
            "requests and backfills get {rates_kbps:?} kbit/s, expected {max_kbps}"
        );
    }
}

#[test]
fn base_layer_gets_twice_its_rate_whatever_else_its_neighbour_requests() {
    let (base, enhancement) = (create_transfer(0, 0, 0), create_transfer(0, 1, 0));
    let (mut admission, mut enhancement_count) = (RequestAdmission::default(), 0);
    let admit_both = |now| {
        let mut admit = |transfer| {
            admission.admit_request(now, &FULL_UPLINK, &Requester::default(), transfer, VALUE)
        };
        enhancement_count += usize::from(admit(&enhancement));
        admit(&base)
    };
    assert!((650..670).contains(&measure_flood_kbps(admit_both, &base)));
    assert!(enhancement_count < 10, "{enhancement_count} enhancement segments");
}

#[test]
fn overloaded_uplink_serves_each_neighbour_the_start_of_its_base_backlog_and_repairs() {
    let overloaded = UplinkState { debt: Duration::from_millis(500), ..FULL_UPLINK };
    let (mut admission, value) = (RequestAdmission::default(), Need::for_leaf(0).value);
    let mut count_admitted = |uplink, index, blocks| {
        let (requester, transfer) = (Requester::default(), create_transfer(index, 0, blocks));
        let is_admitted =
            |_: &_| admission.admit_request(START, uplink, &requester, &transfer, value);
        (0..5).filter(is_admitted).count()
    };
    assert_eq!(count_admitted(&FULL_UPLINK, 0, 0), 5);
    for index in [1, 2] {
        assert!((1..=2).contains(&count_admitted(&overloaded, index, 0)), "neighbour {index}");
        assert_eq!(count_admitted(&overloaded, index, 0b10), 5, "neighbour {index}");
    }
}

#[test]
fn network_beyond_its_share_gets_base_segments_only_while_the_uplink_is_not_overloaded() {
    let overloaded = UplinkState { debt: Duration::from_millis(500), ..FULL_UPLINK };
    let (mut admission, value) = (RequestAdmission::default(), Need::for_leaf(0).value);
    let mut count_admitted = |uplink, host, indices: std::ops::Range<u16>| {
        let requester = Requester { address: Some([192, 0, 2, host].into()), ..Default::default() };
        let transfers = indices.map(|index| create_transfer(index, 0, 0));
        transfers.filter(|t| admission.admit_request(START, uplink, &requester, t, value)).count()
    };
    // The share is the horizon at three times the base rate, or 30 segments of the mean size.
    assert!((20..=40).contains(&count_admitted(&overloaded, 1, 0..200)));
    assert_eq!(count_admitted(&overloaded, 2, 200..210), 10);
    assert_eq!(count_admitted(&FULL_UPLINK, 1, 300..500), 200);
}

#[test]
fn idle_uplink_adds_nothing_to_the_debt_of_a_neighbour() {
    let (mut admission, transfer) = (RequestAdmission::default(), create_transfer(0, 1, 0));
    let idle = UplinkState { debt: Duration::from_millis(100), ..FULL_UPLINK };
    let mut admit =
        |uplink| admission.admit_request(START, uplink, &Requester::default(), &transfer, VALUE);
    assert!((0..1_000).all(|_| admit(&idle)) && admit(&FULL_UPLINK));
}

proptest! {
    #[test]
    fn debt_of_one_neighbour_declines_neither_another_nor_its_successor(
        requests in vec((0..CHUNK_COUNT, 0..16_usize, any::<u64>()), 0..200),
    ) {
        let (mut admission, id) = (RequestAdmission::default(), SessionId::from_index(0));
        let requester = Requester::default();
        for (chunk, stripe, blocks) in requests {
            let transfer = Transfer::for_request(id, get_segment(chunk, stripe), blocks);
            admission.admit_request(START, &FULL_UPLINK, &requester, &transfer, VALUE);
        }
        prop_assert!(admission.admit_request(START, &FULL_UPLINK, &requester, &create_transfer(1, 0, 0), VALUE));
        admission.remove_requester(id);
        prop_assert!(admission.admit_request(START, &FULL_UPLINK, &requester, &create_transfer(0, 0, 0), VALUE));
    }
}
