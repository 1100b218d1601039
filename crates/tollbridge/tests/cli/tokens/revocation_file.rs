//! The file of revoked tokens, under faults of the disk and of the operator.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Stdio;

use rustix::process::Signal;

use crate::harness::{NodeProcess, Stream, wait_until};

#[test]
fn state_directory_that_cannot_be_searched_stops_the_start() {
    // Unlike a permission, a loop of links or a link to an unmounted volume stops root too.
    for target in ["state", "unmounted"] {
        let stream = create_stream();
        symlink(target, stream.get_path("state")).unwrap();
        assert!(read_start_error(&stream).contains("state/tollbridge/"), "{target}");
    }
}

#[test]
fn truncated_file_stops_the_start() {
    let stream = create_stream();
    assert_eq!(revoke_token(&stream.start_origin(0, ""), &stream.issue_token()), 200);
    for byte_count in [16, 0] {
        File::options().write(true).open(find_file(&stream)).unwrap().set_len(byte_count).unwrap();
        assert!(read_start_error(&stream).contains("line 1: no line break"), "{byte_count}");
    }
}

#[test]
fn publishers_on_one_host_keep_and_apply_each_others_revocations() {
    let stream = create_stream();
    let publishers = [(); 2].map(|()| stream.start_publisher(""));
    for publisher in &publishers {
        assert_eq!(revoke_token(publisher, &stream.issue_token()), 200);
    }
    assert_eq!(count_revocations(&stream.start_publisher("")), 2);
    wait_until("both have both", || publishers.iter().all(|own| count_revocations(own) == 2));
}

#[test]
fn exit_saves_a_replicated_revocation() {
    let stream = create_stream();
    for expected_count in 1..=3 {
        let (mut origin, publisher) = (stream.start_origin(0, ""), stream.start_publisher(""));
        assert_eq!(revoke_token(&publisher, &stream.issue_token()), 200);
        wait_until("the origin has it", || count_revocations(&origin) == expected_count);
        origin.send_signal(Signal::TERM);
        drop(publisher);
        assert!(origin.wait_for_exit().success());
        assert_eq!(count_revocations(&stream.start_origin(0, "")), expected_count);
    }
}

#[test]
fn file_that_is_restored_damaged_or_deleted_is_completed_again() {
    let stream = create_stream();
    let (origin, tokens) = (stream.start_origin(0, ""), [(); 2].map(|()| stream.issue_token()));
    let [backup, expected] = tokens.each_ref().map(|token| {
        assert_eq!(revoke_token(&origin, token), 200);
        fs::read(find_file(&stream)).unwrap()
    });
    let path = find_file(&stream);
    for contents in [&backup[..], b"\xff\0"] {
        fs::write(&path, contents).unwrap();
        assert_eq!(revoke_token(&origin, &tokens[1]), 200);
        assert_eq!(fs::read(&path).unwrap(), expected);
    }
    fs::remove_file(&path).unwrap();
    wait_until("the file is back", || fs::read(&path).is_ok_and(|bytes| bytes == expected));

    drop(origin);
    let edited = String::from_utf8(expected).unwrap().replace('\n', " \r\n\r\n");
    fs::write(&path, format!("\u{feff}{edited}")).unwrap();
    assert_eq!(count_revocations(&stream.start_origin(0, "")), 2);
}

#[test]
fn backup_that_is_still_being_copied_during_a_save_applies() {
    let stream = create_stream();
    let origin = stream.start_origin(0, "");
    assert_eq!(revoke_token(&origin, &stream.issue_token()), 200);
    let mut copy = File::create(find_file(&stream)).unwrap();
    assert_eq!(revoke_token(&origin, &stream.issue_token()), 200);
    copy.write_all(b"0123456789abcdef\n").unwrap();
    wait_until("the backup applies", || count_revocations(&origin) == 3);
    assert_eq!(fs::read_to_string(find_file(&stream)).unwrap().lines().count(), 3);
}

#[test]
fn backup_that_is_still_being_copied_during_the_saves_of_two_publishers_applies() {
    let stream = create_stream();
    let first = stream.start_publisher("");
    assert_eq!(revoke_token(&first, &stream.issue_token()), 200);
    let mut copy = File::create(find_file(&stream)).unwrap();
    assert_eq!(revoke_token(&first, &stream.issue_token()), 200);
    for publisher in [&stream.start_publisher(""), &first] {
        assert_eq!(revoke_token(publisher, &stream.issue_token()), 200);
    }
    copy.write_all(b"0123456789abcdef\n").unwrap();
    wait_until("the backup applies", || count_revocations(&first) == 5);
}

#[test]
fn each_backup_that_is_still_being_extracted_to_a_new_inode_applies() {
    let stream = create_stream();
    let origin = stream.start_origin(0, "");
    assert_eq!(revoke_token(&origin, &stream.issue_token()), 200);
    let path = find_file(&stream);
    for restore_count in 1..=3 {
        fs::remove_file(&path).unwrap();
        let mut copy = File::create(&path).unwrap();
        assert_eq!(revoke_token(&origin, &stream.issue_token()), 200);
        copy.write_all(format!("{restore_count:016x}\n").as_bytes()).unwrap();
        wait_until("the backup applies", || count_revocations(&origin) == 1 + 2 * restore_count);
    }
}

#[test]
fn write_that_hangs_gives_500_is_completed_later_and_does_not_prevent_the_exit() {
    let stream = create_stream();
    let mut origin = stream.start_origin(0, "");
    assert_eq!(revoke_token(&origin, &stream.issue_token()), 200);
    let path = find_file(&stream);
    let lock_name = format!(".{}.lock", path.file_name().unwrap().display());
    let lock = File::open(path.with_file_name(lock_name)).unwrap();
    let revoke_while_locked = || {
        lock.lock().unwrap();
        assert_eq!(revoke_token(&origin, &stream.issue_token()), 500);
    };
    revoke_while_locked();
    lock.unlock().unwrap();
    wait_until("it is saved", || fs::read_to_string(&path).unwrap().lines().count() == 2);
    revoke_while_locked();
    origin.send_signal(Signal::TERM);
    assert!(origin.wait_for_exit().success());
}

/// Returns an origin's first line on standard error that is no warning, whether or not it starts.
fn read_start_error(stream: &Stream) -> String {
    let mut command =
        stream.build_command("origin stream.toml --key origin-0.key --log-level info");
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| !line.contains("WARN")).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    line
}

fn create_stream() -> Stream {
    Stream::create(&["127.0.0.1"], "--require-token")
}

fn revoke_token(node: &NodeProcess, token: &str) -> u16 {
    node.send_request("POST", "/tokens/revoke", &[], token).status().as_u16()
}

fn count_revocations(node: &NodeProcess) -> usize {
    node.get_status().tokens.unwrap().revoked_count
}

fn find_file(stream: &Stream) -> PathBuf {
    let mut entries = fs::read_dir(stream.get_path("state/tollbridge")).unwrap().flatten();
    entries
        .find(|entry| entry.file_name().to_string_lossy().starts_with("revoked-"))
        .unwrap()
        .path()
}
