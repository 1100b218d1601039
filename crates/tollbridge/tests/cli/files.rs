//! Key files, the configuration file, and errors in files and flags.

mod failed_writes;
mod secrets;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::json;

use crate::harness::{NodeProcess, Stream};
use crate::http::get_limits;

#[test]
fn keygen_writes_private_keys_and_never_replaces_or_adds_to_a_stream() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    for name in ["signing.key", "feed.key", "token.key", "origin-0.key", "publisher.state"] {
        assert_eq!(stream.get_path(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    fs::remove_file(stream.get_path("origin-0.key")).unwrap();
    let key = fs::read(stream.get_path("signing.key")).unwrap();
    assert_error(&stream, "keygen -o . --origin 127.0.0.1:7400", &["already exists"]);
    assert_eq!(fs::read(stream.get_path("signing.key")).unwrap(), key);
    assert!(!stream.get_path("origin-0.key").exists());
}

#[test]
fn bad_flags_and_files_are_named() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    fs::write(stream.get_path("short.key"), "abcd\n").unwrap();
    fs::write(stream.get_path("large.toml"), vec![b'#'; 1 << 20]).unwrap();
    let publish = "publish stream.toml --source synthetic";
    for (arguments, expected) in [
        ("keygen -o new --origin 127.0.0.1", &["--origin", "HOST:PORT"][..]),
        ("keygen -o new --origin [::1]:7 --origin [::1]:7", &["--origin", "twice"]),
        ("keygen -o new --origin 127.0.0.1:7,[::1]:8", &["--origin", "one port", "[::1]:8"]),
        ("keygen -o new --origin [::1]:7 --playout-delay-ms 5", &["playout_delay_ms", "2000"]),
        ("view absent.toml", &["absent.toml", "No such file"]),
        ("view large.toml", &["large.toml", "larger than"]),
        ("view tollbridge://AQID", &["incomplete or mistyped"]),
        ("view stream.toml", &["requires a viewer token"]),
        ("view stream.toml --token-file short.key", &["short.key", "viewer token"]),
        ("view stream.toml --max-layer 5", &["--max-layer", "0..=4"]),
        ("view stream.toml --max-upload 2MB", &["--max-upload", "bits or bytes", "16 Mbit/s"]),
        ("origin stream.toml --key short.key", &["short.key", "64 hexadecimal digits"]),
        ("origin stream.toml --key feed.key", &["feed.key", "does not match"]),
        ("token stream.toml --valid-for 0s", &["--valid-for", "at least 1s"]),
        ("token stream.toml --count 0", &["--count", "zero"]),
        ("simulate /dev/zero --output new", &["/dev/zero", "larger than"]),
        ("token stream.toml --token-key signing.key", &["signing.key", "token_key"]),
        (&format!("{publish} --signing-key feed.key"), &["feed.key", "verifying_key"]),
        (&format!("{publish} --state absent.state"), &["absent.state", "missing"]),
        (&format!("{publish} --layer-kbps 1,2,3"), &["--layer-kbps", "expected 5 rates"]),
        (&format!("{publish} --layer-kbps 5,4,3,2,1"), &["--layer-kbps", "increasing"]),
    ] {
        assert_error(&stream, arguments, expected);
    }
    assert!(!stream.get_path("new").exists());
}

#[test]
fn secret_key_passed_as_a_descriptor_or_configuration_is_not_printed() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let key = fs::read_to_string(stream.get_path("signing.key")).unwrap();
    for arguments in ["view signing.key", "view stream.toml --config signing.key"] {
        let message = String::from_utf8(stream.run_command(arguments).stderr).unwrap();
        assert!(message.contains("signing.key: line 1"), "{arguments}: {message}");
        assert!(!message.contains(key.trim()), "{arguments}: {message}");
    }
}

#[test]
fn secret_file_passed_as_a_scenario_is_not_printed() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::write(stream.get_path("ingest.secret"), "an ingest passphrase\n").unwrap();
    for name in ["origin-0.key", "ingest.secret"] {
        let secret = fs::read_to_string(stream.get_path(name)).unwrap();
        let output = stream.run_command(&format!("simulate {name} --output run"));
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains(&format!("{name}: line 1")), "{message}");
        assert!(!message.contains(secret.trim()), "{message}");
    }
}

#[test]
fn secret_passed_in_place_of_its_file_is_not_printed() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let key = fs::read_to_string(stream.get_path("origin-0.key")).unwrap();
    let token = String::from_utf8(stream.run_command("token stream.toml").stdout).unwrap();
    let (key, token) = (key.trim(), token.trim());
    fs::write(stream.get_path("node.toml"), format!("[origin]\nkey = '{key}'")).unwrap();
    for (arguments, secret) in [
        (format!("origin stream.toml --key {key}"), key),
        ("origin stream.toml --config node.toml".into(), key),
        (format!("view stream.toml --token-file {token}"), token),
        (format!("view stream.toml {token}"), token),
        (format!("view {token}"), token),
    ] {
        let output = stream.run_command(&arguments);
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(2), "{arguments}: {message}");
        assert!(message.contains("<redacted secret>"), "{arguments}: {message}");
        assert!(!message.contains(&secret[secret.len() - 16..]), "{arguments}: {message}");
    }
}

#[test]
fn scenarios_and_descriptors_allow_the_same_playout_delays() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let scenario = include_str!("../../../../scenarios/smoke.toml");
    fs::write(stream.get_path("smoke.toml"), scenario).unwrap();
    for (delay_ms, is_valid) in [(999, false), (2_000, true), (10_000, true), (10_001, false)] {
        let text = format!("playout_delay_ms = {delay_ms}\n{scenario}");
        fs::write(stream.get_path("delay.toml"), text).unwrap();
        for arguments in [
            format!("keygen -o {delay_ms} --origin [::1]:7 --playout-delay-ms {delay_ms}"),
            format!("simulate smoke.toml --viewers 4 --output run --playout-delay-ms {delay_ms}"),
            "simulate delay.toml --viewers 4 --output run".into(),
        ] {
            if is_valid {
                assert!(stream.run_command(&arguments).status.success(), "{arguments}");
            } else {
                assert_error(&stream, &arguments, &["playout_delay_ms: expected 2000 to 10000"]);
            }
        }
    }
}

#[test]
fn playout_delay_below_two_seconds_is_refused_as_a_flag_and_raised_in_a_scenario_file() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let scenario = include_str!("../../../../scenarios/smoke.toml");
    fs::write(stream.get_path("short.toml"), format!("playout_delay_ms = 1000\n{scenario}"))
        .unwrap();
    let simulate = "simulate short.toml --viewers 4 --output run";
    for command in ["keygen -o new --origin [::1]:7", simulate] {
        let arguments = format!("{command} --playout-delay-ms 1999");
        assert_error(&stream, &arguments, &["playout_delay_ms: expected 2000 to 10000"]);
    }

    let output = stream.run_command(&format!("{simulate} --log-level warn"));
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{log}");
    assert!(log.contains("playout_delay_ms: 1000 is below the minimum; using 2000"), "{log}");
    let run: serde_json::Value =
        serde_json::from_slice(&fs::read(stream.get_path("run/run.json")).unwrap()).unwrap();
    assert_eq!(run["playout_delay_ms"], 2000);
}

#[test]
fn descriptor_with_a_playout_delay_of_one_second_runs_at_two_on_every_node() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let path = stream.get_path("stream.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("playout_delay_ms = 3000", "playout_delay_ms = 1000")).unwrap();
    let nodes = [stream.start_origin(0, ""), stream.start_publisher(""), stream.start_viewer("")];
    nodes[2].wait_for_status("the viewer plays", |status| status.played_layer_count > 0);
    for node in &nodes {
        let status: serde_json::Value = serde_json::from_str(&node.get_text("/status").1).unwrap();
        assert_eq!(status["playout_delay_ms"], 2000);
    }
}

#[test]
fn pasted_token_is_accepted_and_a_list_of_tokens_is_refused() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let output = stream.run_command("token stream.toml --count 3");
    let tokens = String::from_utf8(output.stdout).unwrap();
    let token = tokens.lines().next().unwrap();
    let wrapped_token = format!("\u{feff}{} \r\n{}\r\n", &token[..72], &token[72..]);
    fs::write(stream.get_path("viewer.token"), wrapped_token).unwrap();
    for (flags, variable) in
        [("", format!("\"{token}\"")), ("--token-file viewer.token", String::new())]
    {
        let mut command = stream.build_command(&format!("view stream.toml {flags}"));
        command.env("TOLLBRIDGE_TOKEN", variable);
        assert_eq!(NodeProcess::start(command).get_text("/status").0, 200);
    }
    fs::write(stream.get_path("tokens.txt"), tokens).unwrap();
    let expected = "tokens.txt: expected one viewer token, found 3";
    assert_error(&stream, "view stream.toml --token-file tokens.txt", &[expected]);
}

#[test]
fn occupied_port_is_named() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = stream.start_origin(0, "");
    assert_error(&stream, "origin stream.toml --key origin-0.key", &["--listen", "in use"]);
    let arguments = format!("view stream.toml --http {}", origin.http_address);
    assert_error(&stream, &arguments, &["--http", &origin.http_address, "in use"]);
}

#[test]
fn flag_overrides_environment_which_overrides_the_configuration_file() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::create_dir(stream.get_path("etc")).unwrap();
    let config = "\u{feff}stream = '../stream.toml'\nlog_format = 'json'\n\
        [publish]\nsource = 'synthetic'\nlayer_kbps = [100, 200, 300, 400, 500]\n\
        [origin]\nkey = '../origin-0.key'\nhttp_host = ['a.example', 'b.example']\n\
        [view]\nno_relay = true\nmax_layer = 1\nmax_upload = 100\nupload_quota = '1 MB'\n";
    fs::write(stream.get_path("etc/node.toml"), config.replace('\n', " \r\n")).unwrap();

    let mut command = stream.build_command("view --config etc/node.toml --max-layer 3");
    command.env("TOLLBRIDGE_MAX_LAYER", "2").env("TOLLBRIDGE_MAX_UPLOAD", "200");
    let expected = json!({
        "relay": false, "max_upload_kbps": 200, "max_layer": 3, "upload_quota_bytes": 1_000_000,
    });
    assert_eq!(get_limits(&NodeProcess::start(command)), expected);

    let mut command = stream.build_command("origin");
    command.env("TOLLBRIDGE_CONFIG", "etc/node.toml");
    let origin = NodeProcess::start(command);
    assert_eq!(origin.send_request("GET", "/status", &[("host", "b.example")], "").status(), 200);
    let publisher = stream.start_node("publish --config etc/node.toml");
    publisher.wait_for_status("a chunk is published", |status| status.layer_kbps[4] == 500);
}

#[test]
fn configuration_errors_name_the_file_and_the_key() {
    let stream = Stream::create(&["127.0.0.1"], "");
    for (config, expected) in [
        ("[view]\nmax_layer = 9", "view.max_layer: invalid value \"9\""),
        ("[view]\nno_relay = 'maybe'", "view.no_relay: invalid value"),
        ("[view]\nmax_uplaod = 5", "view.max_uplaod: unknown key"),
        ("[origin]\nhttp = 'localhost'", "origin.http: invalid value"),
        ("log_format = 'xml'", "log_format: invalid value \"xml\": expected one of text, json"),
        ("[viewer]", "viewer: unknown key"),
        ("view = 3", "view: expected a section"),
        ("\n[view", "line 2"),
    ] {
        fs::write(stream.get_path("node.toml"), config).unwrap();
        assert_error(&stream, "view stream.toml --config node.toml", &["node.toml", expected]);
    }
}

#[test]
fn completions_cover_the_subcommands_flags() {
    let output = Stream::create(&["127.0.0.1"], "").run_command("completions bash");
    assert!(String::from_utf8_lossy(&output.stdout).contains("--max-upload"));
}

fn assert_error(stream: &Stream, arguments: &str, expected_parts: &[&str]) {
    let output = stream.run_command(arguments);
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{arguments}: {message}");
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{arguments}: {message}");
}
