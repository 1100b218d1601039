//! Broadcasts without faults.

use std::fs;

use rustix::process::Signal;
use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, wait_until};
use crate::player::Player;

#[test]
fn viewers_play_the_published_bytes_over_ipv4_and_ipv6_and_end_cleanly() {
    let stream = Stream::create(&["127.0.0.1", "[::1]", "localhost"], "");
    let _origins = [0, 1, 2].map(|index| stream.start_origin(index, ""));
    let mut publisher = stream.start_publisher("");
    let url = fs::read_to_string(stream.get_path("stream.url")).unwrap();
    let mut viewers = [
        stream.start_viewer("--listen 127.0.0.1:0"),
        stream.start_viewer("--listen [::1]:0 --http [::1]:0"),
        stream.start_node(&format!("view {url}")),
    ];

    let last_chunks = std::thread::scope(|scope| {
        let players = viewers.each_ref().map(|viewer| {
            let mut player = Player::read_payloads(viewer);
            scope.spawn(move || player.read_to_end().pop().unwrap())
        });
        for viewer in &viewers {
            viewer.wait_for_status("all layers play", |status| status.played_layer_count == 5);
        }
        assert!(viewers[0].get_status().stripes.iter().all(|stripe| stripe.parent.is_ipv4()));
        assert!(viewers[1].get_status().stripes.iter().all(|stripe| stripe.parent.is_ipv6()));
        assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 202);
        players.map(|player| player.join().unwrap())
    });

    for line in &last_chunks {
        assert_eq!(line.chunk, last_chunks[0].chunk);
        let published_ms = u64::from(line.chunk) * 200;
        assert!(line.base_received_ms.unwrap().abs_diff(published_ms) <= 3_000, "{line:?}");
    }
    assert!(viewers.iter_mut().chain([&mut publisher]).all(|node| node.wait_for_exit().success()));
}

#[test]
fn stream_that_is_a_year_old_carries_a_second_broadcast_after_the_first_has_ended() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let state = fs::read_to_string(stream.get_path("publisher.state")).unwrap();
    let year_us = 365 * 86_400 * 1_000_000_u64;
    let state = state.replace("stream_time_us = 0", &format!("stream_time_us = {year_us}"));
    fs::write(stream.get_path("publisher.state"), state).unwrap();
    let origin = stream.start_origin(0, "");

    assert!(stream.start_publisher("--duration 2s").wait_for_exit().success());
    assert_eq!(origin.get_status().phase, Phase::Ended);
    assert_eq!(origin.get_text("/health").0, 200);

    let _publisher = stream.start_publisher("--seed 2");
    origin.wait_for_status("the origin is live again", |status| status.phase == Phase::Live);
    let line = Player::read_digests(&stream.start_viewer("")).read_until_all_layers();
    assert_eq!(line.seed, Some(2));
    assert!(u64::from(line.chunk) * 200_000 > year_us);
}

#[test]
fn only_a_valid_token_gets_media() {
    let [stream, other] = [(); 2].map(|()| Stream::create(&["127.0.0.1"], "--require-token"));
    for (name, issuer, valid_for) in
        [("valid", &stream, "1h"), ("expired", &stream, "1s"), ("foreign", &other, "1h")]
    {
        let output = issuer.run_command(&format!("token stream.toml --valid-for {valid_for}"));
        fs::write(stream.get_path(name), output.stdout).unwrap();
    }
    // An expiry is in whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let _nodes = (stream.start_origin(0, ""), stream.start_publisher(""));
    let [valid, expired, foreign] = ["valid", "expired", "foreign"]
        .map(|name| stream.start_viewer(&format!("--token-file {name}")));

    Player::read_digests(&valid).read_until_all_layers();
    for viewer in [expired, foreign] {
        viewer.wait_for_status("the token is refused", |s| s.phase == Phase::Unauthorized);
        assert_eq!(viewer.get_status().base_age_ms, None);
        assert_eq!(viewer.get_text("/health").0, 503);
    }
}

#[test]
fn limits_change_while_playing_and_children_are_handed_over() {
    let stream = Stream::create(&["127.0.0.1"], "");
    // The origin has uplink for about two viewers, so the others depend on relays.
    let origin = stream.start_origin(0, "--max-upload 12Mbit");
    let _publisher = stream.start_publisher("");
    let mut viewers = [(); 4].map(|()| stream.start_viewer(""));
    origin.wait_for_status("four viewers play all layers", |s| s.audience.layer_counts[5] == 4);

    viewers.sort_by_cached_key(|viewer| viewer.get_status().child_count);
    let [leaf, _, second_relay, relay] = &mut viewers;
    assert!(relay.get_status().child_count > 0);
    let (mut leaf_player, mut player) = (Player::read_digests(leaf), Player::read_digests(relay));
    patch_limits(relay, r#"{"relay": false, "max_layer": 1}"#);
    player.read_until("two layers play", |line| line.layers.len() == 2);
    wait_until("the relay has no children", || relay.get_status().child_count == 0);
    patch_limits(relay, r#"{"max_layer": null}"#);
    player.read_until_all_layers();

    second_relay.send_signal(Signal::TERM);
    assert!(second_relay.wait_for_exit().success());
    let played_count = leaf.get_status().counters.played_chunk_count;
    leaf.wait_for_status("5 s more play", |s| s.counters.played_chunk_count > played_count + 25);
    leaf.send_signal(Signal::TERM);
    assert!(leaf_player.read_to_end().iter().all(|line| line.skip.is_none()));
}

#[cfg(feature = "encoder")]
#[test]
fn real_time_video_file_plays_to_its_end_in_ffmpeg() {
    let run_ffmpeg = |arguments: String| {
        let mut ffmpeg = std::process::Command::new("ffmpeg");
        let output = ffmpeg.args(["-v", "error"]).args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let stream = Stream::create(&["127.0.0.1"], "");
    let clip = stream.get_path("clip.mkv");
    run_ffmpeg(format!("-f lavfi -i testsrc2=640x360:25 -f lavfi -i sine -t 6 {}", clip.display()));
    let _origin = stream.start_origin(0, "");
    let mut viewer = stream.start_viewer("");
    let mut publisher = stream.start_node("publish stream.toml --source clip.mkv --max-height 360");

    let frames = run_ffmpeg(format!("-i {} -an -f framecrc -", viewer.get_url("/live.webm")));
    let checksums: std::collections::BTreeSet<_> =
        frames.lines().filter_map(|line| line.split_once(", 0x").unzip().1).collect();
    assert!(checksums.len() >= 50, "only {} distinct pictures", checksums.len());
    assert!(publisher.wait_for_exit().success() && viewer.wait_for_exit().success());
}

fn patch_limits(viewer: &NodeProcess, body: &str) {
    let headers = [("content-type", "application/json")];
    assert_eq!(viewer.send_request("PATCH", "/limits", &headers, body).status(), 200);
}
