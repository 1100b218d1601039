//! Commands whose writes fail.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};

use rustix::process::Signal;

use crate::harness::Stream;

/// Makes every write beyond 512 bytes of a file fail, as on a full disk.
const FAIL_WRITES: &str = "trap '' XFSZ; ulimit -f 1";
/// Makes such a write kill the process.
const KILL_ON_WRITE: &str = "ulimit -c 0; ulimit -f 1";
const FAIL_OUTPUT: &str = "exec >/dev/full";

#[test]
fn failed_keygen_leaves_no_file_of_the_stream_and_its_retry_succeeds() {
    // The descriptor of this many origins exceeds the size limit, and the keys do not.
    let origins: String = (1..=8).map(|port| format!(" --origin 127.0.0.1:{port}")).collect();
    let arguments = format!("keygen --output new{origins}");
    for (setup, exit_status) in
        [(FAIL_WRITES, Some(2)), (FAIL_OUTPUT, Some(2)), (KILL_ON_WRITE, None)]
    {
        let stream = Stream::create(&["127.0.0.1"], "");
        fs::create_dir(stream.get_path("new")).unwrap();
        fs::write(stream.get_path("new/notes.txt"), "notes").unwrap();
        assert_eq!(run_in_shell(&stream, setup, &arguments).status.code(), exit_status, "{setup}");
        if exit_status.is_some() {
            assert_eq!(fs::read_dir(stream.get_path("new")).unwrap().count(), 1, "{setup}");
        }
        assert!(stream.run_command(&arguments).status.success(), "{setup}");
        assert_eq!(fs::read_to_string(stream.get_path("new/notes.txt")).unwrap(), "notes");
        let origin = "origin new/stream.toml --key new/origin-7.key --listen 127.0.0.1:0";
        assert_eq!(stream.start_node(origin).get_text("/status").0, 200);
    }
}

#[test]
fn keygen_that_is_killed_at_any_rename_can_be_repeated() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let arguments = "keygen --output new --origin 127.0.0.1:1";
    // The stream has six files. Each run also has to roll back the previous one.
    for rename_number in 1..=6 {
        let mut strace = Command::new("strace");
        strace.args(["-o", "/dev/null", "-e"]);
        strace.arg(format!("inject=renameat2:signal=KILL:when={rename_number}"));
        strace.arg(env!("CARGO_BIN_EXE_tollbridge")).args(arguments.split(' '));
        let output = strace.current_dir(stream.get_path("")).output().unwrap();
        assert_eq!(output.status.signal(), Some(Signal::KILL.as_raw()), "{output:?}");
    }
    assert!(stream.get_path("new/signing.key").exists());
    assert!(stream.run_command(arguments).status.success());
    assert_eq!(fs::read_dir(stream.get_path("new")).unwrap().count(), 6);
    assert_eq!(stream.run_command(arguments).status.code(), Some(2));
    let origin = "origin new/stream.toml --key new/origin-0.key --listen 127.0.0.1:0";
    assert_eq!(stream.start_node(origin).get_text("/status").0, 200);
}

#[test]
fn failed_report_keeps_the_previous_page() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let scenario = include_str!("../../../../../scenarios/smoke.toml");
    fs::write(stream.get_path("smoke.toml"), scenario).unwrap();
    for arguments in ["simulate smoke.toml --viewers 4 --output run", "report run"] {
        assert!(stream.run_command(arguments).status.success(), "{arguments}");
    }
    let page = fs::read(stream.get_path("run/report.html")).unwrap();
    assert_eq!(run_in_shell(&stream, FAIL_WRITES, "report run").status.code(), Some(2));
    assert!(fs::read(stream.get_path("run/report.html")).unwrap() == page);
    assert!(stream.run_command("report run --output /dev/stdout").stdout.starts_with(&page));
}

fn run_in_shell(stream: &Stream, setup: &str, arguments: &str) -> Output {
    let script = format!("{setup}; exec \"$0\" {arguments}");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_tollbridge")]);
    command.current_dir(stream.get_path("")).output().unwrap()
}
