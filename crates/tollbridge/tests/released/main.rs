//! The files that users stored with the released binary work unchanged in the current one.
#![allow(clippy::unwrap_used)]

#[allow(dead_code)]
#[path = "../cli/harness.rs"]
mod harness;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, TcpListener};
use std::process::Command;
use std::time::Instant;

use serde_json::{Value, json};
use tempfile::TempDir;

use harness::{NodeProcess, TIMEOUT, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/e71ec7e");
const LIMITS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/d4570e1");
const STATE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/767cf0d");
/// The port of the first origin in each descriptor.
const OPEN_STREAM_PORT: u16 = 23917;
const TOKEN_STREAM_PORT: u16 = 23919;
/// The value of `first_unreserved_chunk` in `test-only-open/publisher.state`.
const FIRST_UNUSED_CHUNK: u64 = 155;

/// A temporary copy of the fixtures, which the nodes may write to.
struct Fixtures(TempDir);

impl Fixtures {
    fn copy() -> Self {
        let fixtures = Self(TempDir::new().unwrap());
        fixtures.add_directory(FIXTURE_DIRECTORY);
        fixtures
    }

    fn add_directory(&self, directory: &str) {
        let source = format!("{directory}/.");
        let status = Command::new("cp").args(["-R", &source]).arg(self.0.path()).status();
        assert!(status.unwrap().success());
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tollbridge"));
        command.args(arguments.split_whitespace()).current_dir(self.0.path());
        command.env("TOLLBRIDGE_LOG_LEVEL", "error").env("TOLLBRIDGE_HTTP", "127.0.0.1:0");
        command.env("XDG_STATE_HOME", self.0.path());
        command
    }

    fn start_node(&self, arguments: &str) -> NodeProcess {
        NodeProcess::start(self.build_command(arguments))
    }

    /// Asserts that the command succeeds, and returns its standard output.
    fn run_command(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

/// A descriptor fixes its UDP ports, so concurrent test runs take turns: each holds the TCP port.
fn lock_port(port: u16) -> TcpListener {
    let mut listener = None;
    wait_until("no other test run uses the descriptor's port", || {
        listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        listener.is_some()
    });
    listener.unwrap()
}

/// Waits until `viewer` has played five chunks with `layer_count` layers, and returns the number of
/// the first.
fn wait_for_playback(viewer: &NodeProcess, layer_count: usize) -> u64 {
    let deadline = Instant::now() + TIMEOUT;
    let response = viewer.send_request("GET", "/chunks?payload=sha256", &[], "");
    let chunks: Vec<_> = (BufReader::new(response.into_body().into_reader()).lines())
        .take_while(|_| Instant::now() < deadline)
        .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap())
        .filter(|line| line["layers"].as_array().is_some_and(|layers| layers.len() == layer_count))
        .map(|line| line["chunk"].as_u64().unwrap())
        .take(5)
        .collect();
    assert_eq!(chunks.len(), 5, "{:?}", viewer.get_status());
    chunks[0]
}

fn get_json(node: &NodeProcess, path: &str) -> Value {
    serde_json::from_str(&node.get_text(path).1).unwrap()
}

/// Asserts that `actual` has every field of `expected` with the same value. It may have more.
fn assert_includes(actual: &Value, expected: &Value, path: &str) {
    match expected {
        Value::Object(fields) => fields.iter().for_each(|(key, value)| {
            let path = format!("{path}.{key}");
            assert_includes(actual.get(key).expect(&path), value, &path);
        }),
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

#[test]
fn configuration_keys_and_used_state_carry_a_second_broadcast() {
    let (fixtures, _lock) = (Fixtures::copy(), lock_port(OPEN_STREAM_PORT));
    let configuration = "--config test-only-open/tollbridge.toml";
    let origins = [
        fixtures.start_node(&format!("origin {configuration}")),
        fixtures.start_node(
            "origin test-only-open/stream.toml --config packaged.toml \
             --key test-only-open/origin-1.key",
        ),
    ];
    let _publisher = fixtures.start_node(&format!("publish {configuration}"));
    let url = fixtures.read_file("test-only-open/stream.url");
    let url_viewer = fixtures.start_node(&format!("view {url}"));
    let configured_viewer = fixtures.start_node(&format!("view {configuration}"));

    assert!(wait_for_playback(&configured_viewer, 2) >= FIRST_UNUSED_CHUNK);
    assert!(wait_for_playback(&url_viewer, 5) >= FIRST_UNUSED_CHUNK);
    let expected_status = json!({
        "playout_delay_ms": 2000,
        "layer_kbps": [200, 400, 800, 1200, 1600],
        "limits": {
            "relay": false,
            "max_upload_kbps": 2000,
            "max_layer": 1,
            "upload_quota_bytes": 5_000_000_000_u64,
        },
    });
    assert_includes(&get_json(&configured_viewer, "/status"), &expected_status, "status");
    for origin in &origins {
        wait_until("the origin has the feed", || origin.get_text("/health").0 == 200);
    }
}

/// The expected values are those that the released binary returns for the same files.
#[test]
fn configured_limits_with_a_decimal_point_keep_their_values() {
    let fixtures = Fixtures::copy();
    for (rate, size, kbps, bytes) in [
        // 1 kbit/s is raised to the minimum.
        ("'1.500 kbit'", "'1.500 MB'", 50, 1_500_000),
        ("'51.500 kbit'", "'1.500 MB'", 51, 1_500_000),
        ("800.5", "1000.9", 800, 1000),
        ("'512.000'", "'2.010 KiB'", 512, 2058),
        ("2e3", "5e9", 2000, 5_000_000_000_u64),
    ] {
        let text = format!(
            "[origin]\nmax_upload = {rate}\n[view]\nmax_upload = {rate}\nupload_quota = {size}\n"
        );
        fs::write(fixtures.0.path().join("limits.toml"), &text).unwrap();
        let viewer = fixtures.start_node("view test-only-open/stream.toml --config limits.toml");
        let expected = json!({"max_upload_kbps": kbps, "upload_quota_bytes": bytes});
        assert_includes(&get_json(&viewer, "/limits"), &expected, &text);
    }
}

#[test]
fn saved_limits_keep_their_values_except_a_rate_too_low_to_watch_with() {
    let fixtures = Fixtures::copy();
    for (name, flags, relay, kbps, layer, quota_bytes) in [
        ("every-limit", "", false, 1500, 1, Some(2_500_000_000_u64)),
        ("with-flags", "--max-upload 2Mbit --upload-quota 5GB", true, 500, 4, Some(5_000_000_000)),
        ("low-upload", "", true, 50, 2, None),
    ] {
        let path = fixtures.0.path().join("limits.toml");
        fs::copy(format!("{LIMITS_DIRECTORY}/{name}.toml"), path).unwrap();
        let arguments =
            format!("view test-only-open/stream.toml --limits-file limits.toml {flags}");
        let expected = json!({
            "relay": relay, "max_upload_kbps": kbps, "max_layer": layer, "upload_quota_bytes": quota_bytes,
        });
        assert_eq!(get_json(&fixtures.start_node(&arguments), "/limits"), expected, "{name}");
    }
}

#[test]
fn tokens_and_fresh_state_carry_a_restricted_broadcast() {
    let (fixtures, _lock) = (Fixtures::copy(), lock_port(TOKEN_STREAM_PORT));
    let descriptor = "test-only-token/stream.toml";
    let url = fixtures.read_file("test-only-token/stream.url");
    let _origin = fixtures.start_node(&format!("origin {url} --key test-only-token/origin-0.key"));
    let _publisher = fixtures.start_node(&format!("publish {descriptor} --source synthetic"));
    let new_token = fixtures.run_command(&format!("token {descriptor}"));
    let viewers = [
        format!("view {url} --max-layer 0 --token-file test-only-token/viewer.token"),
        format!("view {descriptor} --max-layer 0 --token {new_token}"),
    ];
    for viewer in viewers.map(|arguments| fixtures.start_node(&arguments)) {
        wait_for_playback(&viewer, 1);
    }
}

#[test]
fn stored_revocation_and_quota_count_still_apply() {
    let (fixtures, _lock) = (Fixtures::copy(), lock_port(TOKEN_STREAM_PORT));
    fixtures.add_directory(STATE_DIRECTORY);
    let descriptor = "test-only-token/stream.toml";
    let origin =
        fixtures.start_node(&format!("origin {descriptor} --key test-only-token/origin-0.key"));
    let _publisher = fixtures.start_node(&format!("publish {descriptor} --source synthetic"));
    let token = fixtures.run_command(&format!("token {descriptor}"));
    let viewer = fixtures.start_node(&format!(
        "view {descriptor} --max-layer 0 --token {token} --upload-quota 5GB --limits-file limits.toml"
    ));
    assert!(viewer.get_status().quota_used_bytes >= 83_312);
    wait_for_playback(&viewer, 1);
    // The checksum is the one that the released origin reported.
    let expected = json!({"tokens": {"revoked_count": 1, "revoked_checksum": 229_368_452}});
    assert_includes(&get_json(&origin, "/status"), &expected, "status");
}

#[test]
fn run_record_has_the_same_scores_and_a_report() {
    let fixtures = Fixtures::copy();
    let scores = serde_json::from_str(&fixtures.run_command("check run --json")).unwrap();
    let mut expected: Value = serde_json::from_str(&fixtures.read_file("check.json")).unwrap();
    // `promises` has the same results, without the sentences that explain them.
    expected.as_object_mut().unwrap().remove("verdicts");
    assert_includes(&scores, &expected, "check");

    fixtures.run_command("report run");
    assert!(fixtures.read_file("run/report.html").contains("released"));
}

#[test]
fn scenario_simulates_and_keeps_the_promises() {
    let fixtures = Fixtures::copy();
    fixtures.run_command("simulate scenario.toml --output new-run");
    let scores = serde_json::from_str(&fixtures.run_command("check new-run --json")).unwrap();
    let promises = json!({"1": true, "2": true, "3": true, "4": true});
    assert_includes(&scores, &json!({"viewer_count": 5, "promises": promises}), "check");
}
