//! Standard output and standard error that cannot be written to.

use std::fs::{self, File};
use std::io::{PipeWriter, Read, Write};

use rustix::process::Signal;

use crate::harness::{NodeProcess, Stream};

#[test]
fn closed_standard_error_loses_no_file_and_changes_no_exit_status() {
    let stream = create_stream_with_scenario();
    for (arguments, expected_status) in [
        ("keygen -o new --origin 127.0.0.1:7400 --log-level info", 0),
        ("simulate smoke.toml --viewers 4 --output run", 0),
        ("view absent.toml", 2),
    ] {
        let output = stream.build_command(arguments).stderr(create_closed_pipe()).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{arguments}");
    }
    assert!(stream.get_path("run/run.json").exists());
}

#[test]
fn closed_standard_output_is_silent_and_changes_no_exit_status() {
    let stream = create_stream_with_scenario();
    for directory in ["run", "broken"] {
        let arguments = format!("simulate smoke.toml --viewers 4 --output {directory}");
        assert!(stream.run_command(&arguments).status.success());
    }
    // Without the published chunks, every played one breaks promise 1.
    let published = fs::read_to_string(stream.get_path("broken/published.csv")).unwrap();
    let first_rows: String = published.split_inclusive('\n').take(2).collect();
    fs::write(stream.get_path("broken/published.csv"), first_rows).unwrap();
    let run_path = stream.get_path("broken/run.json");
    let mut run: serde_json::Value = serde_json::from_slice(&fs::read(&run_path).unwrap()).unwrap();
    run.as_object_mut().unwrap().remove("row_counts");
    fs::write(run_path, run.to_string()).unwrap();

    for (arguments, expected_status) in [
        ("token stream.toml --count 4000000000", 0),
        ("keygen -o new --origin 127.0.0.1:7400", 0),
        ("completions bash", 0),
        ("check run", 0),
        ("check broken", 1),
        ("report run", 0),
        ("search --count 1 --output search", 0),
    ] {
        let output = stream.build_command(arguments).stdout(create_closed_pipe()).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr), "", "{arguments}");
        assert_eq!(output.status.code(), Some(expected_status), "{arguments}");
    }
}

#[test]
fn full_disk_behind_standard_output_is_an_error() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let output = stream.build_command("token stream.toml").stdout(full_device).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("standard output: No space left"));
}

#[test]
fn node_answers_and_exits_while_its_log_is_not_read() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let mut command =
        stream.build_command("origin stream.toml --key origin-0.key --log-level info");
    command.stderr(writer.try_clone().unwrap());
    let mut origin = NodeProcess::start(command);
    // This write keeps the pipe full until `reader` is dropped.
    std::thread::spawn(move || writer.write_all(&vec![0; 16 << 20]));
    let mut byte = [1];
    while byte != [0] {
        reader.read_exact(&mut byte).unwrap();
    }
    let token = stream.issue_token();
    assert_eq!(origin.send_request("POST", "/tokens/revoke", &[], &token).status(), 200);
    origin.send_signal(Signal::TERM);
    assert!(origin.wait_for_exit().success());
}

#[test]
fn log_statement_of_a_node_has_a_rate_limit_of_its_own() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let mut command =
        stream.build_command("origin stream.toml --key origin-0.key --log-level info");
    command.stderr(File::create(stream.get_path("log")).unwrap());
    let (mut origin, token) = (NodeProcess::start(command), stream.issue_token());
    let started_at = std::time::Instant::now();
    for _ in 0..400 {
        assert_eq!(origin.send_request("POST", "/tokens/revoke", &[], &token).status(), 200);
    }
    origin.send_signal(Signal::TERM);
    assert!(origin.wait_for_exit().success());
    let log = fs::read_to_string(stream.get_path("log")).unwrap();
    let line_count = log.matches("revoked viewer tokens").count() as u64;
    assert!((200..=201 + started_at.elapsed().as_secs()).contains(&line_count), "{line_count}");
    assert!(log.contains("draining"));
}

#[test]
fn node_runs_with_a_full_disk_behind_both_outputs() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _origin = stream.start_origin(0, "");
    let open_full_device = || File::options().write(true).open("/dev/full").unwrap();
    let arguments = "publish stream.toml --source synthetic --duration 2s --log-level info";
    let mut command = stream.build_command(arguments);
    let status = command.stdout(open_full_device()).stderr(open_full_device()).status().unwrap();
    assert_eq!(status.code(), Some(0));
}

fn create_stream_with_scenario() -> Stream {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let scenario = include_str!("../../../../scenarios/smoke.toml");
    fs::write(stream.get_path("smoke.toml"), scenario).unwrap();
    stream
}

fn create_closed_pipe() -> PipeWriter {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    writer
}

#[test]
fn fatal_error_is_a_json_line_in_the_json_log_format() {
    let stream = create_stream_with_scenario();
    for command in ["check absent", "view absent", "view absent --log-level off"] {
        let output = stream.run_command(&format!("{command} --log-format json"));
        let text = String::from_utf8(output.stderr).unwrap();
        let line: serde_json::Value = serde_json::from_str(&text).expect(&text);
        assert_eq!((output.status.code(), line["level"].as_str()), (Some(2), Some("ERROR")));
        assert!(line["message"].as_str().unwrap().contains("absent"), "{line}");
        assert!(line["timestamp"].as_str().unwrap().ends_with('Z'), "{line}");
    }
}
