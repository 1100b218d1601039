//! An origin's public listener.

use std::io::BufRead;
use std::time::{Duration, Instant};

use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, send_request, wait_until};

struct PublicOrigin {
    node: NodeProcess,
    /// It ends with a slash.
    url: String,
}

impl PublicOrigin {
    fn start(stream: &Stream, index: usize, flags: &str) -> Self {
        let mut node = stream.start_origin(index, &format!("--public 127.0.0.1:0 {flags}"));
        let mut line = String::new();
        node.stdout.read_line(&mut line).unwrap();
        Self { node, url: line.trim().replace("watch", "") }
    }

    fn fetch_path(&self, path: &str) -> ureq::http::Response<ureq::Body> {
        send_request("GET", &(self.url.clone() + path), &[], "")
    }
}

#[test]
fn health_fails_only_at_an_origin_that_lacks_the_feed_of_another() {
    let stream = Stream::create(&["127.0.0.1"; 2], "");
    let origins = [0, 1].map(|index| PublicOrigin::start(&stream, index, ""));
    let get_health =
        || origins.each_ref().map(|origin| origin.fetch_path("health").status().as_u16());
    assert_eq!(get_health(), [200, 200], "the page must load before the broadcast");

    // This publisher knows only the first origin.
    let descriptor = std::fs::read_to_string(stream.get_path("stream.toml")).unwrap();
    let first_part = &descriptor[..descriptor.rfind("[[origin]]").unwrap()];
    std::fs::write(stream.get_path("first.toml"), first_part).unwrap();
    let publisher = stream.start_node("publish first.toml --source synthetic");
    origins[0].node.wait_for_status("the feed arrives", |status| status.phase == Phase::Live);
    wait_until("the second origin fails", || get_health() == [200, 503]);
    drop(publisher);
    origins[0].node.wait_for_status("the feed stalls", |status| status.phase == Phase::Stalled);
    wait_until("both origins pass", || get_health() == [200, 200]);
}

#[test]
fn sixty_fans_behind_one_address_load_the_player() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = PublicOrigin::start(&stream, 0, "");
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    for _ in 0..60 * 45 {
        let request = agent.get(format!("{}player/events.js", origin.url));
        let mut response = request.header("x-forwarded-for", "192.0.2.1").call().unwrap();
        response.body_mut().read_to_vec().unwrap();
    }
}

#[test]
fn requests_are_limited_by_the_address_that_a_proxy_forwards() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = PublicOrigin::start(&stream, 0, "");
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = config.build().new_agent();
    let fetch_status = |client_ip| {
        let request = agent.get(format!("{}other", origin.url));
        let mut response = request.header("x-forwarded-for", client_ip).call().unwrap();
        response.body_mut().read_to_vec().unwrap();
        response.status().as_u16()
    };
    let admitted_count = (0..20_000).position(|_| fetch_status("192.0.2.1") == 429);
    assert!(admitted_count >= Some(1_000), "{admitted_count:?} requests were admitted");
    assert!((0..20).all(|_| fetch_status("192.0.2.2") == 404));
}

/// nginx stores the answer to the first of these paths as `/peer/source.js`.
#[test]
fn path_that_a_cache_would_normalize_to_another_is_refused() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = PublicOrigin::start(&stream, 0, "");
    for (path, expected) in [
        ("player/retry-1%2F..%2F..%2Fpeer/source.js", 400),
        ("player/retry-1\\..\\..\\peer/source.js", 400),
        ("media/access/..%2F..%2Fwatch", 400),
        ("player/retry-1/source.js?name=%2F", 200),
    ] {
        assert_eq!(origin.fetch_path(path).status(), expected, "{path}");
    }
}

/// Returns the epoch and the newest chunk, from the body of `start`.
fn find_live_edge(origin: &PublicOrigin) -> (u64, u32) {
    let mut body = Vec::new();
    wait_until("the origin has a keyframe", || {
        body = origin.fetch_path("media/start").into_body().read_to_vec().unwrap();
        body.len() > 1_000
    });
    let (mut record, mut chunk) = (&body[..], 0);
    while let Some(head) = record.first_chunk::<9>() {
        chunk = u32::from_le_bytes(head[..4].try_into().unwrap());
        record = &record[9 + u32::from_le_bytes(head[5..].try_into().unwrap()) as usize..];
    }
    (u64::from_le_bytes(body[9 + 16..9 + 24].try_into().unwrap()), chunk)
}

#[test]
fn real_time_every_origin_waits_for_the_next_segment_and_refuses_a_far_one() {
    let stream = Stream::create(&["127.0.0.1"; 2], "");
    let origins = [0, 1].map(|index| PublicOrigin::start(&stream, index, ""));
    let _publisher = stream.start_publisher("");
    find_live_edge(&origins[1]);
    let (epoch, newest_chunk) = find_live_edge(&origins[0]);
    let format_path =
        |epoch: u64, lead| format!("media/segments/{epoch:016x}/{}-1/l0-4", newest_chunk + lead);
    let bodies = origins.each_ref().map(|origin| {
        let response = origin.fetch_path(&format_path(epoch, 6));
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["cache-control"], "public, max-age=30, immutable");
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        response.into_body().read_to_vec().unwrap()
    });
    assert!(bodies[0].len() > 50_000 && bodies[0] == bodies[1]);
    // A wait for the first would take an hour.
    for path in [format_path(epoch, 18_000), format_path(epoch ^ 1, 6), "media/other".into()] {
        let response = origins[0].fetch_path(&path);
        assert_eq!(response.status(), 404, "{path}");
        assert_eq!(response.headers()["cache-control"], "no-store");
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
    }
}

#[test]
fn real_time_greedy_clients_stay_within_the_upload_limit_and_leave_a_viewer_its_picture() {
    const MAX_BYTES_PER_SECOND: f64 = 8e6 / 8.0;
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = PublicOrigin::start(&stream, 0, "--max-upload 8Mbit");
    let _publisher = stream.start_publisher("");
    let viewer = stream.start_viewer("--max-layer 1");
    viewer.wait_for_status("the viewer plays", |status| status.counters.played_chunk_count > 0);
    let started_at = Instant::now();
    let overlay_bytes = origin.node.get_status().counters.sent.get_total();
    let download = || {
        let mut byte_count = 0;
        while started_at.elapsed() < Duration::from_secs(5) {
            let response = origin.fetch_path("media/start");
            assert!([200, 503].contains(&response.status().as_u16()));
            byte_count += response.into_body().read_to_vec().unwrap().len() as u64;
            std::thread::sleep(Duration::from_millis(20));
        }
        byte_count
    };
    let http_bytes: u64 = std::thread::scope(|scope| {
        [(); 6].map(|()| scope.spawn(download)).map(|thread| thread.join().unwrap()).iter().sum()
    });
    let sent_bytes =
        http_bytes + origin.node.get_status().counters.sent.get_total() - overlay_bytes;
    let max_bytes = MAX_BYTES_PER_SECOND * started_at.elapsed().as_secs_f64();
    assert!(
        http_bytes > 1_000_000 && (sent_bytes as f64) < max_bytes,
        "{http_bytes} of {sent_bytes}"
    );
    assert_eq!(viewer.get_status().counters.skipped_chunk_count, 0);
}

#[test]
fn cdn_flags_without_their_prerequisite_are_refused() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let long_url = format!("https://a.example/{}", "a".repeat(500));
    for (flags, expected) in [
        ("--cdn-url https://a.example".to_owned(), "--cdn-url needs --public"),
        ("--public 127.0.0.1:0 --cdn-layers 2".into(), "need --cdn-url"),
        ("--public 127.0.0.1:0 --cdn-url a.example".into(), "expected an HTTP or HTTPS URL"),
        (format!("--public 127.0.0.1:0 --cdn-url {long_url}"), "may have 512"),
    ] {
        let output = stream.run_command(&format!("origin stream.toml --key origin-0.key {flags}"));
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && text.contains(expected), "{flags}: {text}");
    }
}

#[test]
fn viewer_without_udp_plays_from_a_listener_and_is_counted_there() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = PublicOrigin::start(&stream, 0, "");
    let _publisher = stream.start_publisher("--layer-kbps 100,200,300,400,500");
    let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let descriptor = std::fs::read_to_string(stream.get_path("stream.toml")).unwrap();
    let address_line = descriptor.lines().find(|line| line.starts_with("address")).unwrap();
    let other_line = format!("address = \"{}\"", silent_socket.local_addr().unwrap());
    std::fs::write(stream.get_path("other.toml"), descriptor.replace(address_line, &other_line))
        .unwrap();
    let mut command = stream.build_command(&format!("view other.toml --cdn-url {}", origin.url));
    command.env("NO_PROXY", "127.0.0.1");
    let viewer = NodeProcess::start(command);
    viewer.wait_for_status("the viewer plays two layers", |status| status.played_layer_count >= 2);
    assert_eq!(viewer.get_status().neighbour_count, 0);
    for (node, name) in [
        (&viewer, "tollbridge_http_received_bytes_total{source=\"origin\"} "),
        (&origin.node, "tollbridge_listener_sent_bytes_total{route=\"media\"} "),
    ] {
        let metrics = node.get_text("/metrics").1;
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        assert!(value.parse::<f64>().unwrap() > 10_000.0, "{name}{value}");
    }
    wait_until("the origin counts the client", || {
        let metrics = origin.node.get_text("/metrics").1;
        metrics.contains("tollbridge_audience_clients{transport=\"http\"} 1\n")
    });
}
