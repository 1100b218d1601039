use crate::membership::AddressMonitor;
use crate::session::SessionId;
use crate::{Duration, Instant};

/// Records that the origin `index` sees `port` at the start of the test.
fn record_port(monitor: &mut AddressMonitor, index: u16, port: u16) {
    let (now, locator) = (Instant::from_test_millis(0), ([192, 0, 2, 1], port).into());
    monitor.record_observation(now, SessionId::from_index(index), locator);
}

#[test]
fn change_within_a_session_is_reported_once_after_a_heartbeat_interval() {
    let mut monitor = AddressMonitor::default();
    record_port(&mut monitor, 0, 1);
    record_port(&mut monitor, 0, 2);
    let results = [300, 450, 900].map(|ms| monitor.poll_max_silence(Instant::from_test_millis(ms)));
    assert_eq!(results, [None, Some(Duration::from_millis(450)), None]);
}

#[test]
fn other_origins_and_new_sessions_may_see_other_addresses() {
    let mut monitor = AddressMonitor::default();
    for (index, port) in [(0, 1), (1, 2), (0, 1)] {
        record_port(&mut monitor, index, port);
    }
    monitor.remove_origin(SessionId::from_index(1));
    record_port(&mut monitor, 1, 3);
    assert_eq!(monitor.poll_max_silence(Instant::from_test_millis(1_000)), None);
}
