//! The HTTP interface of nodes that carry no stream.

#[cfg(feature = "public")]
mod anonymous_clients;
mod limits;
mod readers;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, TIMEOUT};
use crate::player::Player;

const JSON: (&str, &str) = ("content-type", "application/json");

#[test]
fn other_sites_can_neither_read_nor_control_a_node() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let (viewer, publisher) = (stream.start_viewer(""), stream.start_publisher(""));
    for header in [
        ("host", "other.example"),
        ("origin", "https://other.example"),
        ("origin", "null"),
        ("sec-fetch-site", "cross-site"),
        ("sec-fetch-site", "same-site"),
    ] {
        for path in ["/", "/status", "/chunks", "/live.webm", "/metrics", "/limits", "/absent"] {
            assert_eq!(viewer.send_request("GET", path, &[header], "").status(), 403, "{path}");
        }
        let patch = viewer.send_request("PATCH", "/limits", &[JSON, header], r#"{"relay":false}"#);
        assert_eq!(patch.status(), 403, "{header:?}");
        assert_eq!(publisher.send_request("POST", "/end", &[header], "").status(), 403);
    }
    assert_eq!(get_limits(&viewer)["relay"], true);

    let response = viewer.send_request("GET", "/status", &[], "");
    assert_eq!(response.headers()["cross-origin-resource-policy"], "same-origin");
    let policy = response.headers()["content-security-policy"].to_str().unwrap();
    assert!(policy.contains("frame-ancestors 'none'"));
}

#[test]
fn http_host_admits_a_padded_name_or_one_with_a_port_and_refuses_a_url() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let mut command = stream.build_command("view stream.toml --http-host");
    command.arg("a.example:7480, b.example");
    let viewer = NodeProcess::start(command);
    for (host, expected) in [("a.example:7480", 200), ("b.example", 200), ("c.example", 403)] {
        assert_eq!(
            viewer.send_request("GET", "/metrics", &[("host", host)], "").status(),
            expected,
            "{host}"
        );
    }
    let output = stream.run_command("view stream.toml --http-host http://a.example/");
    assert!(String::from_utf8_lossy(&output.stderr).contains("expected a host name"));
}

#[test]
fn video_response_that_precedes_a_synthetic_stream_ends_at_its_first_chunk() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let (_origin, viewer) = (stream.start_origin(0, ""), stream.start_viewer(""));
    let mut response = viewer.send_request("GET", "/live.webm", &[], "");
    let _publisher = stream.start_publisher("");
    assert!(response.body_mut().read_to_vec().unwrap().is_empty());
    assert_eq!(viewer.get_text("/live.webm").0, 415);
}

#[test]
fn forwarded_request_can_read_but_not_control_a_node() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let (viewer, publisher) = (stream.start_viewer(""), stream.start_publisher(""));
    for header in [("forwarded", "for=192.0.2.7"), ("x-forwarded-for", "192.0.2.7")] {
        assert_eq!(publisher.send_request("GET", "/status", &[header], "").status(), 200);
        assert_eq!(publisher.send_request("POST", "/end", &[header], "").status(), 403);
        let patch = viewer.send_request("PATCH", "/limits", &[JSON, header], r#"{"relay":false}"#);
        assert_eq!(patch.status(), 403, "{header:?}");
    }
    assert_eq!(get_limits(&viewer)["relay"], true);
}

#[test]
fn change_of_a_server_needs_a_credential() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let (origin, mut publisher) = (stream.start_origin(0, ""), stream.start_publisher(""));
    publisher.wait_for_status("it is live", |status| status.phase == Phase::Live);
    let [origin_line, feed_line] = ["origin-0.key", "feed.key"].map(|name| {
        String::from_utf8(stream.run_command(&format!("credential {name}")).stdout).unwrap()
    });
    let token = stream.issue_token();
    let post_request = |node: &NodeProcess, path, header_line: &str| {
        let header = header_line.trim().split_once(": ");
        crate::harness::send_request("POST", &node.get_url(path), header.as_slice(), &token)
    };
    for (node, path, other_line) in [
        (&origin, "/tokens/revoke", &feed_line),
        (&publisher, "/tokens/revoke", &origin_line),
        (&publisher, "/takeover", &origin_line),
        (&publisher, "/end", &origin_line),
    ] {
        for header_line in ["", "Authorization: Bearer", other_line] {
            let mut response = post_request(node, path, header_line);
            assert_eq!(response.status(), 401, "{path} {header_line}");
            assert!(
                response.body_mut().read_to_string().unwrap().contains("tollbridge credential")
            );
        }
        assert_eq!(node.get_status().tokens.unwrap().revoked_count, 0);
    }
    assert_eq!(post_request(&origin, "/tokens/revoke", &origin_line).status(), 200);
    assert_eq!(post_request(&publisher, "/end", &feed_line).status(), 202);
    assert!(publisher.wait_for_exit().success());
}

#[test]
fn each_role_serves_its_page_and_only_its_own_routes() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let (viewer, origin) = (stream.start_viewer(""), stream.start_origin(0, ""));
    let page = viewer.get_text("/").1;
    assert!(page.contains("<tollbridge-player") && page.contains("viewer-page.js"));
    assert!(viewer.get_text("/template.js").1.contains("<video"));
    assert!(origin.get_text("/").1.contains("dashboard.js"));
    let script = origin.send_request("GET", "/dashboard/dashboard.js", &[], "");
    assert_eq!(script.headers()["content-type"], "text/javascript; charset=utf-8");
    for path in ["/chunks", "/live.webm", "/../player/index.html"] {
        assert_eq!(origin.get_text(path).0, 404, "{path}");
    }
    assert_eq!(viewer.get_text("/chunks?payload=md5").0, 400);
}

#[test]
fn metrics_pass_promtool() {
    let stream = Stream::create(&["127.0.0.1"], "");
    for node in [stream.start_viewer(""), stream.start_origin(0, ""), stream.start_publisher("")] {
        let (status, metrics) = node.get_text("/metrics");
        assert!(status == 200 && metrics.contains("tollbridge_sent_bytes_total{kind=\"media\"}"));
        let mut command = Command::new("promtool");
        command.args(["check", "metrics"]).stdin(Stdio::piped());
        let mut promtool =
            command.spawn().expect("promtool is on PATH, as `make test` provides it");
        promtool.stdin.take().unwrap().write_all(metrics.as_bytes()).unwrap();
        assert!(promtool.wait().unwrap().success(), "{metrics}");
    }
}

#[test]
fn idle_connections_and_oversized_requests_are_closed() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let viewer = stream.start_viewer("");
    let connect = || {
        let connection = TcpStream::connect(&viewer.http_address).unwrap();
        connection.set_read_timeout(Some(TIMEOUT)).unwrap();
        connection
    };
    let mut oversized = connect();
    let request = format!("GET /status HTTP/1.1\r\nhost: localhost\r\nx: {:x<40000}", "");
    oversized.write_all(request.as_bytes()).unwrap();
    let mut status_line = [0; 12];
    oversized.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 431");

    connect().read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn sigterm_ends_open_responses_cleanly() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let mut viewer = stream.start_viewer("");
    let mut player = Player::read_digests(&viewer);
    viewer.send_signal(Signal::TERM);
    assert!(player.read_to_end().is_empty());
    assert!(viewer.wait_for_exit().success());
}

pub fn get_limits(viewer: &NodeProcess) -> Value {
    serde_json::from_str(&viewer.get_text("/limits").1).unwrap()
}
