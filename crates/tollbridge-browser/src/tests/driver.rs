//! The driver's recovery from origins that fail or move.

use tollbridge_proto::session::{MTU_ANSWER, MTU_PROBE};
use tollbridge_proto::{ManifestOrigin, StreamManifest};

use super::*;
use crate::driver::{Driver, StartOptions};
use crate::origin_directory::Listener;

const URL: &str = "https://a.example/";

/// `origins` has the key's byte and an address of each. The first is behind the listener.
pub(super) fn create_listener(origins: &[(u8, &str)]) -> Listener {
    let create_origin = |&(key, address): &(u8, &str)| ManifestOrigin {
        key: [key; 32],
        address: address.parse().unwrap(),
    };
    let manifest = StreamManifest {
        update_number: 0,
        version: StreamManifest::VERSION,
        verifying_key: [7; 32],
        feed_key: [8; 32],
        token_key: None,
        playout_delay_ms: 3_000,
        origins: origins.iter().map(create_origin).collect(),
        fingerprint: [9; 32],
        websocket_key: [origins[0].0; 32],
        listener_urls: Vec::new(),
        rtp_platforms: Vec::new(),
    };
    Listener { url: URL.into(), manifest }
}

pub(super) fn create_driver(
    host: &RecordingHost,
    listener: Listener,
    has_udp: bool,
) -> Driver<&RecordingHost> {
    let options = StartOptions {
        listener,
        origin_urls: vec![URL.into()],
        token: None,
        preferences: Preferences { is_sharing_enabled: true, ..Preferences::default() },
        rtp: RtpSupport::default(),
        reports_chunks: false,
        secret_key: [3; 32],
        seed: [4; 32],
        ufrag_seed: [5; 8],
    };
    let mut driver = Driver::new(host, &options, get_time(0)).unwrap();
    if !has_udp {
        driver.selector.record_dial(Instant::ZERO);
    }
    driver
}

/// Runs one timeout. `listener` is the answer to each request for the manifest.
fn run_timeout(driver: &mut Driver<&RecordingHost>, now: Instant, listener: &Listener) {
    driver.handle_timeout(now);
    for url in driver.poll_due_listeners(now) {
        assert_eq!(url, URL);
        driver.add_listener(now, listener);
    }
    while driver.send_datagram(now) {}
}

#[test]
fn datagrams_of_a_viewer_without_media_do_not_prevent_the_websocket() {
    let (host, origins) = (RecordingHost::default(), [(1, "192.0.2.1:7400")]);
    let mut driver = create_driver(&host, create_listener(&origins), true);
    driver.selector.record_stun_answer();
    driver.connections.dial_locator(get_time(0), get_locator(2), Route::Viewer);
    for now in (0..60).map(|step| get_time(100 * step)) {
        driver.handle_datagram(now, 1, &mut [0x80; 40]);
        run_timeout(&mut driver, now, &create_listener(&origins));
    }
    assert_eq!(driver.connections.count_connections().open, 1);
    assert_eq!(driver.selector.get_sharing(), Sharing::Unavailable);
}

#[test]
fn page_without_an_answer_follows_a_moved_origin_and_a_proxy_that_has_failed_over() {
    let (first, second) = ((1, "192.0.2.1:7400"), (2, "192.0.2.2:7400"));
    let cases: [(bool, &[_], &[_]); 2] =
        [(true, &[first], &[(1, "192.0.2.3:7400")]), (false, &[first, second], &[second, first])];
    for (has_udp, initial, current) in cases {
        let host = RecordingHost::default();
        let mut driver = create_driver(&host, create_listener(initial), has_udp);
        for step in 0..40 {
            run_timeout(&mut driver, get_time(100 * step), &create_listener(current));
        }
        let origins = driver.peer.get_origins().iter();
        let actual: Vec<_> = origins.map(|own| (own.key.0[0], own.locator.get_address())).collect();
        assert_eq!(actual, [(current[0].0, current[0].1.parse().unwrap())]);
    }
}

#[test]
fn withdrawal_closes_the_connections_to_viewers_and_keeps_the_one_to_the_origin() {
    let (host, listener) = (RecordingHost::default(), create_listener(&[(1, "192.0.2.1:7400")]));
    let mut driver = create_driver(&host, listener, true);
    receive_datagrams(&mut driver, &host, 0, (1_090, false));
    let now = get_time(20_000);
    driver.connections.dial_locator(now, get_locator(2), Route::Viewer);
    driver.handle_timeout(now);
    assert_eq!(host.unclosed.borrow().len(), 2 + SPARE_COUNT);
    driver.selector.set_preferences(Preferences::default());
    driver.handle_timeout(now);
    assert_eq!(*host.unclosed.borrow(), BTreeSet::from([1]));
}

#[test]
fn udp_test_dials_every_address_of_an_origin() {
    let (host, origins) =
        (RecordingHost::default(), [(1, "[2001:db8::1]:7400"), (1, "192.0.2.1:7400")]);
    let mut driver = create_driver(&host, create_listener(&origins), true);
    driver.selector.record_dial(get_time(0));
    driver.handle_timeout(get_time(1_000));
    for (_, address) in origins {
        let locator = Locator::new(TransportId::WEBRTC, address.parse().unwrap());
        assert!(!driver.connections.needs_dial(get_time(1_000), locator), "{address}");
    }
}

#[test]
fn websocket_waits_for_a_manifest_during_a_long_outage() {
    let (host, origins) = (RecordingHost::default(), [(1, "192.0.2.1:7400")]);
    let mut driver = create_driver(&host, create_listener(&origins), false);
    let mut dial_steps = Vec::new();
    for step in 0..480 {
        let now = get_time(100 * step);
        if step == 450 {
            driver.add_listener(now, &create_listener(&origins));
        }
        driver.handle_timeout(now);
        while driver.send_datagram(now) {}
        for id in host.websocket_ids.take() {
            driver.handle_close(now, id);
            dial_steps.push(step);
        }
    }
    assert!(dial_steps.iter().all(|step| !(50..450).contains(step)), "{dial_steps:?}");
    assert!(dial_steps.last() >= Some(&450), "{dial_steps:?}");
}

/// Delivers a datagram of `datagram_bytes` from the origin every 100 ms for 20 s, and an answer to
/// each MTU probe if `has_answers`. Returns the number of probes.
fn receive_datagrams(
    driver: &mut Driver<&RecordingHost>,
    host: &RecordingHost,
    start_ms: u64,
    (datagram_bytes, has_answers): (usize, bool),
) -> usize {
    let origin = Locator::new(TransportId::WEBRTC, "192.0.2.1:7400".parse().unwrap());
    if driver.connections.needs_dial(get_time(start_ms), origin) {
        driver.connections.dial_locator(get_time(start_ms), origin, Route::Origin([9; 32]));
    }
    let mut probe_count = 0;
    for now in (0..200).map(|step| get_time(start_ms + 100 * step)) {
        driver.handle_datagram(now, 1, &mut vec![0x80; datagram_bytes]);
        let is_probed = host.sent.take().iter().any(|sent| *sent == MTU_PROBE);
        probe_count += usize::from(is_probed);
        if is_probed && has_answers {
            driver.handle_datagram(now, 1, &mut MTU_ANSWER.to_vec());
        }
    }
    probe_count
}

#[test]
fn page_uses_the_websocket_only_while_large_datagrams_are_lost() {
    let host = RecordingHost::default();
    let mut driver = create_driver(&host, create_listener(&[(1, "192.0.2.1:7400")]), true);
    let cases = [
        ("media flows", (1_090, false), 0..=0, Sharing::On),
        ("media of a bound session flows", (1_069, false), 0..=0, Sharing::On),
        ("the feed is out", (40, true), 1..=2, Sharing::On),
        ("the MTU has dropped", (900, false), 6..=40, Sharing::Unavailable),
        ("the MTU has returned", (40, true), 1..=2, Sharing::On),
    ];
    for (start_ms, (name, path, expected_counts, expected)) in (0..).step_by(20_000).zip(cases) {
        let probe_count = receive_datagrams(&mut driver, &host, start_ms, path);
        assert_eq!(driver.selector.get_sharing(), expected, "{name}");
        assert!(expected_counts.contains(&probe_count), "{name}: {probe_count} probes");
    }
}

#[test]
#[should_panic(expected = "the page still uses WebRTC 3 s after the MTU has dropped")]
fn page_uses_the_websocket_within_3_s_after_the_mtu_drops() {
    let host = RecordingHost::default();
    let mut driver = create_driver(&host, create_listener(&[(1, "192.0.2.1:7400")]), true);
    receive_datagrams(&mut driver, &host, 0, (1_090, false));
    assert_eq!(driver.selector.get_sharing(), Sharing::On);
    for now in (0..30).map(|step| get_time(20_000 + 100 * step)) {
        driver.handle_datagram(now, 1, &mut [0x80; 900]);
    }
    assert_eq!(
        driver.selector.get_sharing(),
        Sharing::Unavailable,
        "the page still uses WebRTC 3 s after the MTU has dropped"
    );
}
