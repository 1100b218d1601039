use proptest::collection::btree_set;
use proptest::prelude::*;

use crate::connection::{ConnectionTable, PeerKind};
use crate::delivery::Availability;
use crate::membership::Advertiser;
use crate::parameters::{Deadlines, HEARTBEAT_INTERVAL};
use crate::session::SessionId;
use crate::stream::get_chunk_time;
use crate::wire::StripeSet;
use crate::{Duration, Instant};

const ID: SessionId = SessionId::from_index(1);
const START: Instant = Instant::from_test_millis(0);
const CHUNK: u32 = 100;

/// Updates stripes 0 to 2, whose newest chunk has `age_ms`. Returns the withdrawn stripes.
fn update_stripes(advertiser: &mut Advertiser, age_ms: u64, lags_ms: [u64; 3]) -> Vec<usize> {
    let mut availability = Availability::default();
    for (stripe, lag_ms) in lags_ms.into_iter().enumerate() {
        availability.record_segment(stripe, CHUNK, None);
        availability.reset_lag(stripe, Duration::from_millis(lag_ms));
    }
    let deadlines = Deadlines {
        stream_time: get_chunk_time(CHUNK) + Duration::from_millis(age_ms),
        playout_delay: Duration::from_secs(3),
    };
    let (held, subscribable) = (StripeSet::from_count(4), StripeSet::from_count(2));
    advertiser.update_stripes(&deadlines, &availability, held, subscribable).iter().collect()
}

#[test]
fn late_or_stalled_stripe_is_withdrawn_once_and_keeps_its_lag() {
    let mut advertiser = Advertiser::new(None);
    assert_eq!(update_stripes(&mut advertiser, 100, [100; 3]), [0; 0]);
    assert_eq!(advertiser.get_subscribable_stripes(), StripeSet::from_count(2));
    assert_eq!(update_stripes(&mut advertiser, 100, [100, 2_000, 100]), [1]);
    assert_eq!(update_stripes(&mut advertiser, 800, [100, 2_000, 100]), [0]);
    let lags_ms = [0, 1, 2, 3]
        .map(|stripe| advertiser.describe_stripes().get_lag(stripe).map(Duration::as_millis));
    assert_eq!(lags_ms, [Some(600), Some(2_000), Some(600), None]);
}

#[test]
fn child_is_refreshed_at_the_interval_until_it_is_removed() {
    for (interval, expected) in [(None, &[][..]), (Some(Duration::from_secs(1)), &[1_000, 2_000])] {
        let mut advertiser = Advertiser::new(interval);
        advertiser.add_child(START, ID);
        advertiser.add_child(Instant::from_test_millis(500), ID);
        let is_due = |&millis: &u64| {
            if millis == 2_500 {
                advertiser.remove_child(ID);
            }
            advertiser.poll_refreshes(Instant::from_test_millis(millis)).contains(&ID)
        };
        assert_eq!((500..5_000).step_by(100).filter(is_due).collect::<Vec<_>>(), expected);
    }
}

proptest! {
    #[test]
    fn heartbeat_is_due_exactly_when_the_child_is_idle(media_ticks in btree_set(0..60_u64, 0..30)) {
        let (mut advertiser, mut connections) = (Advertiser::new(None), ConnectionTable::default());
        connections.insert_established(START, ID, PeerKind::Viewer);
        advertiser.add_child(START, ID);
        for tick in 0..60 {
            let now = Instant::from_test_millis(tick * 100);
            let is_idle = connections[ID].get_idle_time(now) >= HEARTBEAT_INTERVAL;
            prop_assert_eq!(advertiser.poll_heartbeats(now, &connections).contains(&ID), is_idle);
            if is_idle || media_ticks.contains(&tick) {
                // A new connection has just been sent a packet.
                connections.insert_established(now, ID, PeerKind::Viewer);
            }
        }
    }
}

#[test]
fn recovery_of_the_base_layer_is_reported_once_and_only_after_a_stall() {
    let mut advertiser = Advertiser::new(None);
    let is_reported = |&millis: &u64| {
        let is_stalled = millis == 300 || (1_000..2_000).contains(&millis);
        update_stripes(&mut advertiser, if is_stalled { 800 } else { 100 }, [100; 3]);
        advertiser.poll_announcement(Instant::from_test_millis(millis), false)
    };
    assert_eq!((0..3_000).step_by(100).filter(is_reported).collect::<Vec<_>>(), [2_000]);
}

#[test]
fn opened_enhancement_stripe_is_announced_once_and_only_with_a_free_slot() {
    for (has_free_slot, expected) in [(false, &[][..]), (true, &[0, 500, 2_500])] {
        let mut advertiser = Advertiser::new(None);
        let is_announced = |&millis: &u64| {
            let is_late = millis < 500 || millis == 800 || (1_500..2_500).contains(&millis);
            update_stripes(&mut advertiser, 100, [100, if is_late { 2_000 } else { 100 }, 100]);
            advertiser.poll_announcement(Instant::from_test_millis(millis), has_free_slot)
        };
        assert_eq!((0..3_000).step_by(100).filter(is_announced).collect::<Vec<_>>(), expected);
    }
}
