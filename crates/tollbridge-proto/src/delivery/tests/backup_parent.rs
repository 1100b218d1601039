use crate::allocation::{Need, Supplier};
use crate::delivery::BackupParent;
use crate::session::SessionId;
use crate::wire::Advertisement;
use crate::{Duration, Instant};

const PARENT: SessionId = SessionId::from_index(0);
const CHEAPEST_OTHER: SessionId = SessionId::from_index(2);

/// Returns the neighbour that is sent its bids at `now_ms`, and whether they hold the base layer.
fn run_tick(
    backup: &mut BackupParent,
    now_ms: u64,
    lag_ms: u64,
    has_room: bool,
) -> Option<(SessionId, bool)> {
    let (now, need) = (Instant::from_test_millis(now_ms), Need::for_leaf(0));
    let advertisements = [0, 900, 500].map(Advertisement::for_idle_uplink);
    let suppliers = Supplier::from_advertisements(&advertisements);
    backup.record_lag(now, Duration::from_millis(lag_ms), 0);
    let id = backup.update_supplier(now, (&need, Some(PARENT)), &suppliers, has_room)?;
    Some((id, backup.build_bid(id, &need).is_some()))
}

#[test]
fn backup_starts_with_a_long_lag_is_renewed_and_ends_after_the_lag() {
    let mut backup = BackupParent::default();
    let bids = [(0, 0), (100, 700), (200, 800), (800, 0), (3_200, 0), (4_000, 0)]
        .map(|(now_ms, lag_ms)| run_tick(&mut backup, now_ms, lag_ms, true));
    let [held, released] = [true, false].map(|is_held| Some((CHEAPEST_OTHER, is_held)));
    assert_eq!(bids, [None, held, None, held, released, None]);
}

#[test]
fn full_downlink_releases_the_backup_at_once() {
    let mut backup = BackupParent::default();
    run_tick(&mut backup, 0, 2_000, true);
    assert_eq!(run_tick(&mut backup, 100, 2_000, false), Some((CHEAPEST_OTHER, false)));
}

#[test]
fn backup_is_worth_more_than_an_enhancement_and_less_than_a_first_base_subscription() {
    let mut backup = BackupParent::default();
    run_tick(&mut backup, 0, 2_000, true);
    let [base, enhancement] = [0, 1].map(Need::for_leaf);
    let value = backup.build_bid(CHEAPEST_OTHER, &base).unwrap().demand.value;
    assert!(enhancement.value < value && value < base.value, "{value}");
}

#[test]
fn reused_session_identifier_gets_no_bid() {
    let mut backup = BackupParent::default();
    run_tick(&mut backup, 0, 2_000, true);
    backup.remove_supplier(CHEAPEST_OTHER);
    assert!(backup.build_bid(CHEAPEST_OTHER, &Need::for_leaf(0)).is_none());
}
