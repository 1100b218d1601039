//! The driver's recovery from origins that fail or move.

use tollbridge_proto::http_client::ClientCommand;
use tollbridge_proto::session::WIRE_VERSION;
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
        protocol_version: WIRE_VERSION,
        verifying_key: [7; 32],
        feed_key: [8; 32],
        token_key: None,
        playout_delay_ms: 3_000,
        origins: origins.iter().map(create_origin).collect(),
        fingerprint: [9; 32],
        listener_key: [origins[0].0; 32],
        listener_urls: Vec::new(),
        cdn_urls: Vec::new(),
        rtp_platforms: Vec::new(),
    };
    Listener { url: URL.into(), manifest }
}

fn create_options(listener: Listener) -> StartOptions {
    StartOptions {
        listener,
        origin_urls: vec![URL.into()],
        token: None,
        preferences: Preferences { is_sharing_enabled: true, ..Preferences::default() },
        rtp: RtpSupport::default(),
        reports_chunks: false,
        secret_key: [3; 32],
        seed: [4; 32],
        ufrag_seed: [5; 8],
    }
}

pub(super) fn create_driver(host: &RecordingHost, listener: Listener) -> Driver<&RecordingHost> {
    Driver::new(host, &create_options(listener), get_time(0)).unwrap()
}

/// Runs one timeout. `listener` is the answer to each request for the manifest.
fn run_timeout(driver: &mut Driver<&RecordingHost>, now: Instant, listener: &Listener) {
    driver.handle_timeout(now);
    for url in driver.poll_due_listeners(now) {
        assert_eq!(url, URL);
        driver.add_manifest(now, &listener.manifest);
    }
    while driver.send_datagram(now) {}
}

#[test]
fn datagrams_of_a_viewer_without_media_do_not_show_that_udp_works() {
    let (host, origins) = (RecordingHost::default(), [(1, "192.0.2.1:7400")]);
    let mut driver = create_driver(&host, create_listener(&origins));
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
fn page_without_an_answer_follows_a_moved_origin() {
    let (host, moved) = (RecordingHost::default(), (1, "192.0.2.3:7400"));
    let mut driver = create_driver(&host, create_listener(&[(1, "192.0.2.1:7400")]));
    for step in 0..40 {
        run_timeout(&mut driver, get_time(100 * step), &create_listener(&[moved]));
    }
    let origins = driver.peer.get_origins().iter();
    let actual: Vec<_> = origins.map(|own| (own.key.0[0], own.locator.get_address())).collect();
    assert_eq!(actual, [(moved.0, moved.1.parse().unwrap())]);
}

#[test]
fn withdrawal_closes_the_connections_to_viewers_and_keeps_the_one_to_the_origin() {
    let (host, listener) = (RecordingHost::default(), create_listener(&[(1, "192.0.2.1:7400")]));
    let mut driver = create_driver(&host, listener);
    let (now, origin) = (get_time(0), driver.peer.get_origins()[0].locator);
    driver.connections.dial_locator(now, origin, Route::Origin([9; 32]));
    driver.handle_datagram(now, 1, &mut [0x80; 1_090]);
    driver.connections.dial_locator(now, get_locator(2), Route::Viewer);
    driver.handle_timeout(now);
    assert_eq!(host.unclosed.borrow().len(), 2 + SPARE_COUNT);
    driver.selector.set_preferences(Preferences::default());
    driver.handle_timeout(now);
    assert_eq!(*host.unclosed.borrow(), BTreeSet::from([1]));
}

#[test]
fn failed_requests_reach_the_cdn_and_every_listener() {
    let (host, mut listener) =
        (RecordingHost::default(), create_listener(&[(1, "192.0.2.1:7400")]));
    listener.manifest.cdn_urls = vec!["https://cdn.example/live".into()];
    listener.manifest.listener_urls = vec!["https://b.example/".into(), URL.into()];
    let mut driver = create_driver(&host, listener);
    let mut urls = Vec::new();
    for now in (0..50).map(|step| get_time(100 * step)) {
        driver.handle_timeout(now);
        while let Some(ClientCommand::Send { id, url, .. }) = driver.poll_request(now) {
            driver.handle_response(now, id, None);
            urls.push(url);
        }
    }
    assert_eq!(urls[0], "https://cdn.example/live/media/start", "the page prefetches this URL");
    for base_url in [URL, "https://b.example/"] {
        assert!(urls.iter().any(|url| url.starts_with(base_url)), "{base_url} is not in {urls:?}");
    }
}
