//! A viewer's limits: patches, typed text, and restarts.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{JSON, get_limits};
use crate::harness::{NodeProcess, Stream, wait_until};

#[test]
fn patch_changes_only_the_named_limits_and_a_bad_one_changes_nothing() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let viewer = start_viewer(&stream, "--max-upload 2Mbit --max-layer 3 --upload-quota 5GB");
    assert_eq!(patch_limits(&viewer, r#"{"relay": false, "max_upload_kbps": null}"#).0, 200);
    for (body, expected) in [
        (r#"{"relay": true, "max_layer": 5}"#, "max_layer"),
        (r#"{"max_upload_kbps": 0}"#, "max_upload_kbps"),
        (r#"{"max_upload_kbps": 1.5}"#, "max_upload_kbps"),
        (r#"{"max_upload_kbps": "2000"}"#, "max_upload_kbps"),
        (r#"{"upload_quota_bytes": -1}"#, "upload_quota_bytes"),
        (r#"{"relay": null}"#, "relay"),
        (r#"{"relay": "true"}"#, "relay"),
        (r#"{"relay": false, "relay": true}"#, "duplicate field `relay`"),
        (r#"{"layer": 1}"#, "layer"),
        (r#"{"relay": true, "upload_quota": "abc"}"#, r#"upload_quota: "abc" is not a size"#),
        (r#"{"upload_quota": ""}"#, "upload_quota"),
        (r#"{"max_upload": "1,5"}"#, "has no unit"),
        (r#"{"max_upload": "2Mbit", "max_upload_kbps": 5}"#, "same limit"),
        ("[true]", "a JSON object"),
        ("[]", "a JSON object"),
        ("null", "a JSON object"),
        ("true", "a JSON object"),
    ] {
        let (status, message) = patch_limits(&viewer, body);
        assert!(status == 422 && message.contains(expected), "{body}: {status} {message}");
    }
    for body in ["", "{", r#"{"relay": true} x"#] {
        assert_eq!(patch_limits(&viewer, body).0, 400, "{body}");
    }
    assert_eq!(patch_limits(&viewer, &format!("{:2000}", "{}")).0, 413);
    assert_eq!(get_limits(&viewer), build_limits(false, None, 3, Some(5_000_000_000)));
}

#[test]
fn flags_configuration_and_patches_read_typed_text_alike() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let expected = build_limits(true, Some(1500), 4, Some(2_500_000_000));
    let config = "[view]\nmax_upload = '1,5 Mb/s'\nupload_quota = '2,5 GB'\n";
    fs::write(stream.get_path("node.toml"), config).unwrap();
    for flags in ["--max-upload 1,5Mb/s --upload-quota 2,5GB", "--config node.toml"] {
        assert_eq!(get_limits(&start_viewer(&stream, flags)), expected, "{flags}");
    }
    let patch = r#"{"max_upload": "1,5 Mb/s", "upload_quota": "2,5 GB"}"#;
    let (_, body) = patch_limits(&start_viewer(&stream, ""), patch);
    assert_eq!(serde_json::from_str::<Value>(&body).unwrap(), expected);
}

#[test]
fn limits_survive_a_crash_and_yield_only_to_a_changed_flag() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let viewer = start_viewer(&stream, "--max-upload 2Mbit");
    std::thread::scope(|scope| {
        for patch in [
            r#"{"relay": false}"#,
            r#"{"max_upload_kbps": 500}"#,
            r#"{"max_layer": 1}"#,
            r#"{"upload_quota_bytes": 7}"#,
        ] {
            scope.spawn(|| assert_eq!(patch_limits(&viewer, patch).0, 200));
        }
    });
    drop(viewer);
    for (flags, expected) in [
        ("--max-upload 2Mbit", build_limits(false, Some(500), 1, Some(7))),
        ("--max-upload 3Mbit --max-layer 4", build_limits(false, Some(3000), 4, Some(7))),
        ("", build_limits(false, Some(500), 1, Some(7))),
    ] {
        assert_eq!(get_limits(&start_viewer(&stream, flags)), expected, "{flags}");
    }
    patch_limits(&start_viewer(&stream, ""), r#"{"relay": true, "max_upload": null}"#);
    assert_eq!(get_limits(&start_viewer(&stream, "")), build_limits(true, None, 1, Some(7)));
}

#[test]
fn viewers_on_one_machine_keep_separate_limits() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let flags = [format!("--http localhost:{port}"), String::new(), String::new()];
    let viewers: Vec<_> = (flags.iter().enumerate())
        .map(|(layer, flags)| {
            let viewer = start_viewer(&stream, flags);
            assert_eq!(get_limits(&viewer)["max_layer"], 4);
            patch_limits(&viewer, &json!({ "max_layer": layer }).to_string());
            viewer
        })
        .collect();
    drop(viewers);
    let viewers = flags.map(|flags| start_viewer(&stream, &flags));
    assert_eq!(viewers.each_ref().map(|viewer| get_limits(viewer)["max_layer"].take()), [0, 1, 2]);
}

#[test]
fn limit_that_cannot_be_saved_applies_and_is_saved_with_the_next_patch() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::write(stream.get_path("state"), "not a directory").unwrap();
    let viewer = start_viewer(&stream, "");
    let (status, body) = patch_limits(&viewer, r#"{"relay": false}"#);
    assert!(status == 200 && body.contains("save_error"), "{status} {body}");
    assert_eq!(get_limits(&viewer)["relay"], false);
    fs::remove_file(stream.get_path("state")).unwrap();
    assert!(!patch_limits(&viewer, "{}").1.contains("save_error"));
    drop(viewer);
    assert_eq!(get_limits(&start_viewer(&stream, ""))["relay"], false);
}

#[test]
fn damaged_limits_file_stops_the_viewer() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::write(stream.get_path("limits.toml"), "[saved]\nrelay = fals").unwrap();
    let output = stream.run_command("view stream.toml --limits-file limits.toml");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("limits.toml: line 2"), "{output:?}");
}

#[test]
fn upload_limit_too_low_to_watch_with_is_refused_in_a_flag_a_variable_and_a_request() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let expected = "49 kbit/s is too low to watch with; expected at least 50 kbit/s";
    fs::write(stream.get_path("node.toml"), "[view]\nmax_upload = 49\n").unwrap();
    let mut commands =
        ["--max-upload 49", "--config node.toml --max-upload 49", "", "--config node.toml"]
            .map(|flags| stream.build_command(&format!("view stream.toml {flags}")));
    for command in &mut commands[2..] {
        command.env("TOLLBRIDGE_MAX_UPLOAD", "49kbit");
    }
    for mut command in commands {
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
    let viewer = start_viewer(&stream, "--config node.toml --max-upload 50");
    for (key, value) in [("max_upload", json!("49")), ("max_upload_kbps", json!(49))] {
        let (status, message) = patch_limits(&viewer, &json!({ key: value }).to_string());
        assert!(status == 422 && message.starts_with(&format!("{key}: {expected}")), "{message}");
    }
    assert_eq!(get_limits(&viewer)["max_upload_kbps"], 50);

    let _nodes = [stream.start_origin(0, "--config node.toml"), stream.start_publisher("")];
    viewer.wait_for_status("the lowest limit plays", |status| status.played_layer_count > 0);
}

#[test]
fn upload_limit_too_low_in_the_configuration_file_is_raised_with_a_warning() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::write(stream.get_path("node.toml"), "[view]\nmax_upload = 49\n").unwrap();
    let log_path = stream.get_path("viewer.log");
    let mut command = stream.build_command("view stream.toml --config node.toml --log-level warn");
    command.stderr(fs::File::create(&log_path).unwrap());
    assert_eq!(get_limits(&NodeProcess::start(command))["max_upload_kbps"], 50);
    let expected =
        "view.max_upload: the upload limit of 49 kbit/s is too low to watch with; using 50 kbit/s";
    wait_until("it is logged", || fs::read_to_string(&log_path).unwrap().contains(expected));
}

#[test]
fn quota_count_survives_a_crash_and_an_exit_until_it_is_reset() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let get_used_bytes = |viewer: &NodeProcess| viewer.get_status().quota_used_bytes;
    let get_earlier_bytes = |viewer: &NodeProcess| {
        let status = viewer.get_status();
        status.quota_used_bytes - status.counters.sent.get_total()
    };
    let flags = "--limits-file limits.toml --upload-quota 100";
    let viewer = start_viewer(&stream, flags);
    wait_until("the count is saved", || stream.get_path("limits.toml.count").exists());
    drop(viewer);

    let mut viewer = start_viewer(&stream, flags);
    let first_run_bytes = get_earlier_bytes(&viewer);
    assert!(first_run_bytes > 0);
    assert_eq!(patch_limits(&viewer, r#"{"upload_quota": "5 GB"}"#).0, 200);
    assert_eq!(get_earlier_bytes(&viewer), first_run_bytes);
    // Only the exit saves a growth of less than a thousandth of the quota.
    let patched_bytes = get_used_bytes(&viewer);
    wait_until("the count grows", || get_used_bytes(&viewer) > patched_bytes);
    viewer.send_signal(Signal::TERM);
    assert!(viewer.wait_for_exit().success());
    assert!(get_earlier_bytes(&start_viewer(&stream, flags)) > patched_bytes);

    fs::write(stream.get_path("limits.toml.count"), "used_bytes = 6_000_000_000").unwrap();
    let viewer = start_viewer(&stream, flags);
    assert_eq!(get_earlier_bytes(&viewer), 6_000_000_000);
    assert_eq!(viewer.send_request("DELETE", "/limits/count", &[], "").status(), 200);
    assert!(get_used_bytes(&viewer) < 1_000_000);
    drop(viewer);
    assert!(get_used_bytes(&start_viewer(&stream, flags)) < 1_000_000);
}

#[test]
fn count_of_a_removed_quota_survives_the_exit() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let mut viewer = start_viewer(&stream, "--upload-quota 50GB");
    viewer.wait_for_status("the count grows", |status| status.quota_used_bytes > 0);
    assert_eq!(patch_limits(&viewer, r#"{"upload_quota": null}"#).0, 200);
    let expected_bytes = viewer.get_status().quota_used_bytes;
    viewer.send_signal(Signal::TERM);
    assert!(viewer.wait_for_exit().success());
    let status = start_viewer(&stream, "--upload-quota 50GB").get_status();
    assert!(status.quota_used_bytes - status.counters.sent.get_total() >= expected_bytes);
}

#[test]
fn limits_apply_and_the_viewer_exits_while_a_write_hangs() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let mut viewer = start_viewer(&stream, "--limits-file limits.toml");
    // Opening a pipe that has no reader blocks, as a hanging disk does.
    assert!(Command::new("mkfifo").arg(stream.get_path("limits.toml")).status().unwrap().success());
    for patch in [r#"{"max_layer": 1}"#, r#"{"relay": false}"#] {
        let (status, body) = patch_limits(&viewer, patch);
        assert!(status == 200 && body.contains("save_error"), "{status} {body}");
    }
    assert_eq!(get_limits(&viewer), build_limits(false, None, 1, None));
    viewer.send_signal(Signal::TERM);
    assert!(viewer.wait_for_exit().success());
}

#[test]
fn limit_whose_save_has_failed_is_saved_by_the_exit() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::write(stream.get_path("state"), "not a directory").unwrap();
    let mut viewer = start_viewer(&stream, "");
    assert!(patch_limits(&viewer, r#"{"relay": false}"#).1.contains("save_error"));
    fs::remove_file(stream.get_path("state")).unwrap();
    viewer.send_signal(Signal::TERM);
    assert!(viewer.wait_for_exit().success());
    assert_eq!(get_limits(&start_viewer(&stream, ""))["relay"], false);
}

fn start_viewer(stream: &Stream, flags: &str) -> NodeProcess {
    let mut command = stream.build_command(&format!("view stream.toml {flags}"));
    command.env("XDG_STATE_HOME", stream.get_path("state"));
    NodeProcess::start(command)
}

fn patch_limits(viewer: &NodeProcess, body: &str) -> (u16, String) {
    let mut response = viewer.send_request("PATCH", "/limits", &[JSON], body);
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

fn build_limits(relay: bool, kbps: Option<u64>, layer: usize, quota: Option<u64>) -> Value {
    json!({
        "relay": relay, "max_upload_kbps": kbps, "max_layer": layer, "upload_quota_bytes": quota,
    })
}
