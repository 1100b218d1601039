use proptest::collection::btree_set;
use proptest::prelude::*;

use crate::connection::{ConnectionTable, PeerKind};
use crate::delivery::FeedbackMonitor;
use crate::session::SessionId;
use crate::{Duration, Instant};

const ID: SessionId = SessionId::from_index(2);
const START: Instant = Instant::from_test_millis(0);

fn create_connections() -> ConnectionTable {
    let mut connections = ConnectionTable::default();
    connections.insert_established(START, ID, PeerKind::Viewer);
    connections
}

#[test]
fn enhancements_are_silent_before_the_base_layer_and_later_behind_a_queue() {
    let (mut monitor, connections) = (FeedbackMonitor::default(), create_connections());
    for (queue_delay, expected_ms) in [(Duration::ZERO, 501), (Duration::MAX, 801)] {
        monitor.set_queue_delay(queue_delay);
        let find_silence_ms = |stripe| {
            (0..2_000).find(|&millis| {
                let now = Instant::from_test_millis(millis);
                monitor.get_silent_stripes(now, &connections[ID]).contains(stripe)
            })
        };
        assert_eq!([0, 1].map(find_silence_ms), [Some(1_201), Some(expected_ms)]);
    }
}

#[test]
fn delay_tolerance_extends_the_credit_of_enhancements() {
    let (mut monitor, connections) = (FeedbackMonitor::default(), create_connections());
    monitor.set_delay_tolerance(Duration::from_millis(500));
    let is_silent = |millis| {
        monitor.get_silent_stripes(Instant::from_test_millis(millis), &connections[ID]).contains(1)
    };
    assert_eq!([1_000, 1_001].map(is_silent), [false, true]);
}

proptest! {
    #[test]
    fn receiver_is_due_whenever_it_is_silent_and_rarely_otherwise(packet_ticks in btree_set(0..60_u64, 0..40)) {
        let (mut monitor, mut connections) = (FeedbackMonitor::default(), create_connections());
        monitor.watch_receiver(START, &connections[ID]);
        let mut had_fresh_feedback = true;
        for tick in 1..60 {
            let now = Instant::from_test_millis(tick * 100);
            if packet_ticks.contains(&tick) {
                // A new connection has just received a packet.
                connections.insert_established(now, ID, PeerKind::Viewer);
            }
            let is_due = monitor.take_due_receivers(now).contains(&ID);
            prop_assert!(is_due || monitor.get_silent_stripes(now, &connections[ID]).is_empty());
            prop_assert!(!(is_due && had_fresh_feedback));
            had_fresh_feedback = is_due && packet_ticks.contains(&tick);
            if is_due {
                monitor.watch_receiver(now, &connections[ID]);
            }
        }
    }
}
