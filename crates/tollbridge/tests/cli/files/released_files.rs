//! The files in `release-0.1.0`, which that release wrote or read. Its keys are for tests only.

use std::fs::{self, File};

use serde_json::json;

use crate::harness::Stream;
use crate::http::get_limits;
use crate::player::Player;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/files/release-0.1.0");

#[test]
fn stream_of_the_first_release_plays_with_its_files_unchanged() {
    // The descriptor fixes the origin's address, so concurrent test runs take turns.
    let lock_path = std::env::temp_dir().join("tollbridge-released-files.lock");
    let lock = File::open(&lock_path).or_else(|_| File::create(&lock_path)).unwrap();
    lock.lock().unwrap();
    let stream = Stream::create(&["127.0.0.1"], "");
    for entry in fs::read_dir(DIRECTORY).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), stream.get_path(entry.file_name().to_str().unwrap())).unwrap();
    }
    let _origin = stream.start_node("origin --config node.toml");
    let _publisher = stream.start_node("publish --config node.toml");
    let new_token = stream.run_command("token stream.toml").stdout;
    fs::write(stream.get_path("new.token"), new_token).unwrap();
    let viewers = ["view --config node.toml", "view stream.url --token-file new.token"]
        .map(|arguments| stream.start_node(arguments));
    for viewer in &viewers {
        Player::read_digests(viewer).read_until("a chunk plays", |line| line.skip.is_none());
    }
    let expected = json!({
        "relay": true, "max_upload_kbps": 2500, "max_layer": 1, "upload_quota_bytes": 3 << 29,
    });
    assert_eq!(get_limits(&viewers[0]), expected);
}
