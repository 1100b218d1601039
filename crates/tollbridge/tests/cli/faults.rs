//! Broadcasts in which a process is killed, paused or not read.

use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Stream, wait_until};
use crate::player::Player;

#[test]
fn restarted_publisher_continues_the_broadcast_with_explicit_skips() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = stream.start_origin(0, "");
    let viewer = stream.start_viewer("");
    let mut player = Player::read_digests(&viewer);
    assert_eq!(origin.get_text("/health").0, 503);

    let mut publisher = stream.start_publisher("--seed 1");
    player.read_until_all_layers();
    for (signal, seed) in [(Signal::KILL, 2), (Signal::TERM, 3)] {
        assert_eq!(origin.get_text("/health").0, 200);
        publisher.send_signal(signal);
        assert_eq!(publisher.wait_for_exit().success(), signal == Signal::TERM);
        wait_until("the health check fails", || origin.get_text("/health").0 == 503);

        publisher = stream.start_publisher(&format!("--seed {seed}"));
        player.read_until("a chunk is skipped", |line| line.skip.is_some());
        let line = player.read_until("a chunk plays", |line| line.skip.is_none());
        assert_eq!(line.seed, Some(seed));
        player.read_until_all_layers();
    }
}

#[test]
fn viewer_survives_a_restart_of_its_only_origin() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = stream.start_origin(0, "");
    let _publisher = stream.start_publisher("");
    let viewer = stream.start_viewer("");
    let mut player = Player::read_digests(&viewer);
    player.read_until_all_layers();

    drop(origin);
    player.read_until("a chunk is skipped", |line| line.skip.is_some());
    let _origin = stream.start_origin(0, "");
    player.read_until_all_layers();
}

#[test]
fn paused_viewer_reports_the_missed_chunks_and_plays_again() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _nodes = (stream.start_origin(0, ""), stream.start_publisher(""));
    let viewer = stream.start_viewer("");
    let mut player = Player::read_digests(&viewer);
    player.read_until_all_layers();

    viewer.send_signal(Signal::STOP);
    std::thread::sleep(Duration::from_secs(8));
    viewer.send_signal(Signal::CONT);
    player.read_until("a chunk is skipped", |line| line.skip.as_deref() == Some("suspended"));
    player.read_until_all_layers();
}

#[test]
fn stalled_reader_gets_explicit_skips_and_delays_no_other_reader() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _nodes = (stream.start_origin(0, ""), stream.start_publisher(""));
    let viewer = stream.start_viewer("");
    let (mut stalled, mut active) = (Player::read_payloads(&viewer), Player::read_digests(&viewer));

    // 75 chunks of all layers are 11 MB, more than the socket buffers and the viewer hold.
    for _ in 0..75 {
        let line = active.read_until("all layers play", |line| {
            assert_ne!(line.skip.as_deref(), Some("slow_reader"));
            line.layers.len() == 5
        });
        assert_eq!(line.seed, Some(1));
    }
    stalled.read_until("a chunk is skipped", |line| line.skip.as_deref() == Some("slow_reader"));
    stalled.read_until_all_layers();
}
