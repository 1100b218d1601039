//! Broadcasts with several publishers, wrong clocks and early viewers.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::process::Signal;
use tollbridge_node::files::Descriptor;
use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream};
use crate::player::{Line, Player};

/// 3 s of stream time, so the limit does not depend on how fast this test reads.
const MAX_GAP_CHUNK_COUNT: u32 = 15;
const YEAR_US: u64 = 365 * 86_400 * 1_000_000;

/// Writes a state file `name` whose clock is `offset_us` ahead of the stream's.
fn write_state(stream: &Stream, name: &str, offset_us: u64) {
    let state = fs::read_to_string(stream.get_path("publisher.state")).unwrap();
    let state = state.replace("stream_time_us = 0", &format!("stream_time_us = {offset_us}"));
    fs::write(stream.get_path(name), state).unwrap();
}

/// Starts a publisher whose datagrams to and from origin `index` are lost while `is_cut` is set.
/// The forwarding thread ends when the caller drops `is_cut`.
fn start_publisher_behind_proxy(
    stream: &Stream,
    index: usize,
    is_cut: &Arc<AtomicBool>,
    seed: u64,
) -> NodeProcess {
    let path = stream.get_path("stream.toml");
    let origin =
        Descriptor::load(path.to_str().unwrap()).unwrap().origins[index].address.to_string();
    let proxy = UdpSocket::bind("127.0.0.1:0").unwrap();
    proxy.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let text = fs::read_to_string(path)
        .unwrap()
        .replace(&origin, &proxy.local_addr().unwrap().to_string());
    fs::write(stream.get_path(&format!("{seed}.toml")), text).unwrap();
    let (origin, is_cut): (SocketAddr, _) = (origin.parse().unwrap(), Arc::downgrade(is_cut));
    std::thread::spawn(move || {
        let (mut buffer, mut publisher) = ([0; 2_048], origin);
        while let Some(is_cut) = is_cut.upgrade() {
            let Ok((size, source)) = proxy.recv_from(&mut buffer) else { continue };
            let destination = if source == origin { publisher } else { origin };
            publisher = if source == origin { publisher } else { source };
            if !is_cut.load(Ordering::Relaxed) {
                proxy.send_to(&buffer[..size], destination).unwrap();
            }
        }
    });
    stream.start_node(&format!("publish {seed}.toml --source synthetic --seed {seed}"))
}

fn wait_for_phase(node: &NodeProcess, phase: Phase) {
    node.wait_for_status(&format!("the phase is {phase:?}"), |status| status.phase == phase);
}

/// Reads from the played line `last` to the first line of `seed`, which must start a new epoch
/// within 3 s of the previous played chunk.
fn read_takeover(player: &mut Player, mut last: Line, seed: u64) -> Line {
    loop {
        let line = player.read_until("a chunk plays", |line| line.skip.is_none());
        assert!(line.chunk - last.chunk <= MAX_GAP_CHUNK_COUNT, "{last:?} to {line:?}");
        assert_eq!(line.seed != last.seed, line.epoch != last.epoch, "{last:?} to {line:?}");
        if line.seed == Some(seed) {
            return line;
        }
        last = line;
    }
}

/// Asserts that the next 6 s, which outlast the viewer's buffer, all play in the epoch of `first`.
fn assert_same_epoch(player: &mut Player, first: &Line) -> Line {
    let lines = (0..30).map(|_| player.read_line().unwrap());
    lines.inspect(|line| assert_eq!(line.epoch, first.epoch, "{line:?}")).last().unwrap()
}

#[test]
fn standby_with_any_state_takes_over_from_a_crash_a_pause_and_a_drain() {
    let stream = Stream::create(&["127.0.0.1"; 2], "");
    write_state(&stream, "future.state", YEAR_US);
    let _origins = [0, 1].map(|index| stream.start_origin(index, ""));
    let first = stream.start_publisher("--seed 1");
    let viewer = stream.start_viewer("--max-layer 1");
    let mut player = Player::read_digests(&viewer);
    let line = player.read_until("a chunk plays", |line| line.skip.is_none());

    let second = stream.start_publisher("--seed 2 --state future.state");
    wait_for_phase(&second, Phase::Standby);
    assert_eq!(second.get_text("/health").0, 200);
    let line = assert_same_epoch(&mut player, &line);
    first.send_signal(Signal::STOP);
    let line = read_takeover(&mut player, line, 2);
    first.send_signal(Signal::CONT);
    wait_for_phase(&first, Phase::Standby);
    let line = assert_same_epoch(&mut player, &line);

    drop(second);
    let line = read_takeover(&mut player, line, 1);
    fs::remove_file(stream.get_path("publisher.state")).unwrap();
    let mut third = stream.start_publisher("--seed 3");
    wait_for_phase(&third, Phase::Standby);
    first.send_signal(Signal::TERM);
    read_takeover(&mut player, line, 3);

    let mut standby = stream.start_publisher("--seed 2");
    wait_for_phase(&standby, Phase::Standby);
    assert_eq!(viewer.get_status().counters.corrupt_segment_count, 0);
    assert_eq!(third.send_request("POST", "/end", &[], "").status(), 202);
    assert!(player.read_to_end().iter().all(|line| line.seed == Some(3)));
    assert!(third.wait_for_exit().success() && standby.wait_for_exit().success());
}

#[test]
fn split_publishers_converge_after_the_heal() {
    let stream = Stream::create(&["127.0.0.1"; 2], "");
    let origins = [0, 1].map(|index| stream.start_origin(index, "--max-upload 3Mbit"));
    let is_cut = Arc::new(AtomicBool::new(false));
    let first = start_publisher_behind_proxy(&stream, 0, &is_cut, 1);
    wait_for_phase(&first, Phase::Live);
    let second = start_publisher_behind_proxy(&stream, 1, &is_cut, 2);
    wait_for_phase(&second, Phase::Standby);
    let viewers = [(); 4].map(|()| stream.start_viewer("--max-layer 2"));
    viewers.iter().for_each(|viewer| wait_for_phase(viewer, Phase::Live));

    std::thread::scope(|scope| {
        let (healed_chunk, is_cut) = (Arc::new(OnceLock::<u32>::new()), &is_cut);
        for viewer in &viewers {
            let (mut player, healed_chunk) = (Player::read_digests(viewer), healed_chunk.clone());
            scope.spawn(move || {
                let is_converged = |line: &Line| {
                    healed_chunk
                        .get()
                        .is_some_and(|chunk| line.chunk >= chunk + MAX_GAP_CHUNK_COUNT)
                };
                let line = player.read_until("3 s have passed since the heal", is_converged);
                assert_eq!(line.seed, Some(2));
                assert_same_epoch(&mut player, &line);
                player.read_until("three layers play", |line| line.layers.len() == 3);
            });
        }
        is_cut.store(true, Ordering::Relaxed);
        wait_for_phase(&second, Phase::Live);
        std::thread::sleep(Duration::from_secs(6));
        assert_eq!(first.get_status().phase, Phase::Live);
        is_cut.store(false, Ordering::Relaxed);
        healed_chunk.set((origins[0].get_status().stream_time_ms.unwrap() / 200) as u32).unwrap();
    });
    assert_eq!(first.get_status().phase, Phase::Standby);
}

#[test]
fn priority_fails_back_and_the_operator_overrides_it() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = stream.start_origin(0, "");
    let backup = stream.start_publisher("--seed 1 --priority 1");
    let viewer = stream.start_viewer("--max-layer 0");
    let mut player = Player::read_digests(&viewer);
    let mut line = player.read_until("a chunk plays", |line| line.skip.is_none());
    let main = stream.start_publisher("--seed 2");
    wait_for_phase(&main, Phase::Standby);
    assert_eq!(main.send_request("POST", "/end", &[], "").status(), 409);
    line = read_takeover(&mut player, line, 2);

    assert_eq!(backup.send_request("POST", "/takeover", &[], "").status(), 200);
    assert_eq!(backup.get_status().phase, Phase::Live);
    read_takeover(&mut player, line, 1);
    for (node, expected_lines) in [
        (&main, ["tollbridge_phase{phase=\"standby\"} 1", "tollbridge_feed_takeovers_total 1"]),
        (&origin, ["tollbridge_feed_priority 1", "tollbridge_feed_takeovers_total 2"]),
    ] {
        let metrics = node.get_text("/metrics").1;
        assert!(expected_lines.iter().all(|line| metrics.contains(line)), "{metrics}");
    }
}

#[test]
fn end_is_accepted_only_by_an_origin_and_applies_after_an_outage() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _origin = stream.start_origin(0, "");
    let is_cut = Arc::new(AtomicBool::new(false));
    let mut first = start_publisher_behind_proxy(&stream, 0, &is_cut, 1);
    wait_for_phase(&first, Phase::Live);
    let mut second = stream.start_publisher("--seed 2");
    let mut viewer = stream.start_viewer("--max-layer 0");
    wait_for_phase(&second, Phase::Standby);
    wait_for_phase(&viewer, Phase::Live);

    is_cut.store(true, Ordering::Relaxed);
    assert_eq!(first.send_request("POST", "/end", &[], "").status(), 504);
    wait_for_phase(&second, Phase::Live);
    is_cut.store(false, Ordering::Relaxed);
    assert_eq!(first.send_request("POST", "/end", &[], "").status(), 202);
    for node in [&mut first, &mut second, &mut viewer] {
        assert!(node.wait_for_exit().success());
    }
}

/// Starts the only origin, and returns it with a function that reads its log.
fn start_origin_with_log(stream: &Stream) -> (NodeProcess, impl Fn() -> String) {
    let path = stream.get_path("origin.log");
    let mut command = stream.build_command("origin stream.toml --key origin-0.key");
    command.stderr(fs::File::create(&path).unwrap());
    (NodeProcess::start(command), move || fs::read_to_string(&path).unwrap())
}

fn find_end_file(stream: &Stream) -> PathBuf {
    let entries = fs::read_dir(stream.get_path("state/tollbridge")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    paths.find(|path| path.file_name().unwrap().to_str().unwrap().starts_with("end-")).unwrap()
}

#[test]
fn confirmed_end_survives_an_origin_restart_and_spares_the_next_broadcast() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = stream.start_origin(0, "");
    let first = stream.start_publisher("--seed 1");
    wait_for_phase(&first, Phase::Live);
    let is_cut = Arc::new(AtomicBool::new(false));
    let mut standby = start_publisher_behind_proxy(&stream, 0, &is_cut, 2);
    wait_for_phase(&standby, Phase::Standby);
    is_cut.store(true, Ordering::Relaxed);
    wait_for_phase(&standby, Phase::Unreachable);
    assert_eq!(first.send_request("POST", "/end", &[], "").status(), 202);
    drop((origin, first));

    let origin = stream.start_origin(0, "");
    is_cut.store(false, Ordering::Relaxed);
    assert!(standby.wait_for_exit().success());
    drop(origin);

    // The next broadcast starts while the origin is down, first in the same boot, then in another.
    let path = find_end_file(&stream);
    for boot_id_prefix in ["", "previous-"] {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("boot_id = \"", &format!("boot_id = \"{boot_id_prefix}")))
            .unwrap();
        let _publisher = stream.start_publisher("--seed 3");
        let viewer = stream.start_viewer("--max-layer 0");
        let mut player = Player::read_digests(&viewer);
        let (_origin, read_log) = start_origin_with_log(&stream);
        assert_eq!(player.read_until("a chunk plays", |line| line.skip.is_none()).seed, Some(3));
        assert_eq!(read_log(), "");
    }
}

#[test]
fn origin_logs_a_corrupt_or_unwritable_end_file_and_serves() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let run_broadcast = || {
        let (_origin, read_log) = start_origin_with_log(&stream);
        assert!(stream.start_publisher("--duration 2s").wait_for_exit().success());
        read_log()
    };
    assert_eq!(run_broadcast(), "");
    let path = find_end_file(&stream);
    let assert_error = |log: String, expected: &str| {
        assert!(log.contains(expected) && log.contains(path.to_str().unwrap()), "{log}");
    };
    fs::write(&path, "id = ").unwrap();
    assert_error(run_broadcast(), "ignoring the stored end");
    fs::remove_dir_all(stream.get_path("state")).unwrap();
    fs::write(stream.get_path("state"), "").unwrap();
    let (_origin, read_log) = start_origin_with_log(&stream);
    let mut publisher = stream.start_publisher("");
    wait_for_phase(&publisher, Phase::Live);
    assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 504);
    assert_error(read_log(), "cannot store the end");
    fs::remove_file(stream.get_path("state")).unwrap();
    assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 202);
    assert!(path.is_file() && publisher.wait_for_exit().success());
}

#[test]
fn origin_serves_and_exits_while_its_end_file_blocks() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let mut origin = stream.start_origin(0, "");
    assert!(stream.start_publisher("--duration 1s").wait_for_exit().success());
    // A write to a pipe without a reader blocks, like one to a disk that hangs.
    let path = find_end_file(&stream);
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let publisher = stream.start_publisher("");
    let mut viewer = stream.start_viewer("--max-layer 0");
    wait_for_phase(&viewer, Phase::Live);
    assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 504);
    assert!(viewer.wait_for_exit().success());
    assert_eq!(origin.get_status().phase, Phase::Ended);
    origin.send_signal(Signal::TERM);
    assert!(origin.wait_for_exit().success());
}

#[test]
fn restarted_publisher_takes_the_clock_from_the_origin() {
    let stream = Stream::create(&["127.0.0.1"], "");
    write_state(&stream, "hour.state", 3_600_000_000);
    write_state(&stream, "year.state", YEAR_US);
    let _origin = stream.start_origin(0, "");
    let mut publisher = stream.start_publisher("--seed 1 --state hour.state");
    let viewer = stream.start_viewer("--max-layer 0");
    let mut player = Player::read_digests(&viewer);
    let mut line = player.read_until("a chunk plays", |line| line.skip.is_none());
    for (seed, state) in [(2, "publisher.state"), (3, "year.state")] {
        drop(publisher);
        publisher = stream.start_publisher(&format!("--seed {seed} --state {state}"));
        line = read_takeover(&mut player, line, seed);
    }
}

#[test]
fn viewer_that_joins_after_an_end_waits_for_the_next_broadcast() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _origin = stream.start_origin(0, "");
    assert!(stream.start_publisher("--duration 2s").wait_for_exit().success());
    let viewer = stream.start_viewer("");
    wait_for_phase(&viewer, Phase::Waiting);
    let mut player = Player::read_digests(&viewer);
    let _publisher = stream.start_publisher("--seed 2");
    assert_eq!(player.read_line().unwrap().seed, Some(2));
}

#[test]
fn duration_of_a_standby_ends_the_broadcast_once_the_lost_origin_returns() {
    let stream = Stream::create(&["127.0.0.1", "127.0.0.1"], "");
    let [lost_origin, origin] = [0, 1].map(|index| stream.start_origin(index, ""));
    let publisher = stream.start_publisher("--name main");
    [&lost_origin, &origin].into_iter().for_each(|node| wait_for_phase(node, Phase::Live));
    let mut standby = stream.start_publisher("--name standby --duration 15s");
    standby.wait_for_status("it stands by at both origins", |status| {
        status.phase == Phase::Standby && status.audience.origin_count == 2
    });
    [&publisher, &lost_origin].into_iter().for_each(|node| node.send_signal(Signal::KILL));
    wait_for_phase(&standby, Phase::Live);
    wait_for_phase(&standby, Phase::Stalled);
    drop(lost_origin);
    let _origin = stream.start_origin(0, "");
    assert!(standby.wait_for_exit().success());
    assert_eq!(origin.get_status().phase, Phase::Ended);
}

#[test]
fn nodes_without_an_origin_are_unreachable_until_one_starts() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let nodes = [stream.start_publisher(""), stream.start_viewer("")];
    assert!(!stream.start_publisher("--duration 1s").wait_for_exit().success());
    for node in &nodes {
        wait_for_phase(node, Phase::Unreachable);
        assert_eq!((node.get_text("/health").0, node.get_status().neighbour_count), (503, 0));
    }
    let _origin = stream.start_origin(0, "");
    nodes.iter().for_each(|node| wait_for_phase(node, Phase::Live));
}

#[cfg(feature = "encoder")]
mod video {
    use std::net::TcpListener;
    use std::process::{Child, Command, Stdio};

    use super::*;
    use crate::harness::wait_until;

    /// Starts a publisher that listens for RTMP, and returns it with its URL.
    fn start_rtmp_publisher(stream: &Stream, flags: &str) -> (NodeProcess, String) {
        let url =
            format!("rtmp://{}", TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap());
        let arguments = format!("publish stream.toml --source {url} --max-height 360 {flags}");
        (stream.start_node(&arguments), url)
    }

    fn start_ffmpeg(arguments: &str) -> Child {
        let mut ffmpeg = Command::new("ffmpeg");
        ffmpeg.args(["-v", "error", "-nostdin"]).args(arguments.split_whitespace());
        ffmpeg.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Sends `duration_s` seconds of the filter graph `picture` to `url` in real time.
    fn start_feed(url: &str, picture: &str, duration_s: u32) -> Child {
        start_ffmpeg(&format!(
            "-re -f lavfi -i {picture} -t {duration_s} -c:v libx264 \
             -preset ultrafast -tune zerolatency -f flv {url}/live/key"
        ))
    }

    #[test]
    fn real_time_video_continues_after_a_dead_feed_and_ends_with_the_last_picture() {
        let stream = Stream::create(&["127.0.0.1"], "");
        write_state(&stream, "future.state", YEAR_US + 70_000);
        let _origin = stream.start_origin(0, "");
        let viewer = stream.start_viewer("");
        let decoder = start_ffmpeg(&format!(
            "-i {} -fps_mode passthrough -vf scale=1:1:flags=area -pix_fmt gray -f rawvideo -",
            viewer.get_url("/live.webm")
        ));
        let (mut first, url) = start_rtmp_publisher(&stream, "");
        let mut first_feed = start_feed(&url, "color=black:320x180:25", 8);
        wait_for_phase(&first, Phase::Live);

        let (second, url) = start_rtmp_publisher(&stream, "--state future.state");
        wait_for_phase(&second, Phase::Stalled);
        assert_eq!(second.get_text("/health").0, 503, "a standby without a feed is not healthy");
        let picture = "color=gray:320x180:25,drawbox=c=white:t=fill:enable='gte(t,12)'";
        let mut second_feed = start_feed(&url, picture, 14);
        assert!(first_feed.wait().unwrap().success() && second_feed.wait().unwrap().success());
        assert_eq!(second.send_request("POST", "/end", &[], "").status(), 202);

        let output = decoder.wait_with_output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        let runs: Vec<_> =
            output.stdout.chunk_by(|a, b| a / 86 == b / 86).map(<[u8]>::len).collect();
        assert!(runs.len() == 3 && runs[2] >= 45, "black, grey and white pictures: {runs:?}");
        assert!(viewer.get_status().counters.skipped_chunk_count <= MAX_GAP_CHUNK_COUNT.into());
        assert!(first.wait_for_exit().success());
    }

    #[test]
    fn real_time_frozen_picture_fails_the_health_check_while_the_sound_is_published() {
        let stream = Stream::create(&["127.0.0.1"], "");
        let _origin = stream.start_origin(0, "");
        let viewer = stream.start_viewer("");
        let (publisher, url) = start_rtmp_publisher(&stream, "");
        let picture = "color=gray:320x180:25,select='not(between(t,2,7))'";
        let options = "-re -f lavfi -i sine -fps_mode passthrough -max_interleave_delta 100000";
        let mut feed = start_feed(&url, &format!("{picture} {options}"), 12);
        wait_for_phase(&publisher, Phase::Live);
        for (expected_text, expected_metric) in [("the picture is frozen", 0), ("ok\n", 1)] {
            wait_until(expected_text, || {
                publisher.get_text("/health").1.starts_with(expected_text)
            });
            let metrics = publisher.get_text("/metrics").1;
            assert!(
                metrics.contains(&format!("tollbridge_healthy {expected_metric}")),
                "{metrics}"
            );
        }
        let status = viewer.get_status();
        assert_eq!((status.phase, status.counters.skipped_chunk_count), (Phase::Live, 0));
        assert!(feed.wait().unwrap().success());
    }

    #[test]
    fn refused_codec_is_the_only_cause_in_the_log() {
        let stream = Stream::create(&["127.0.0.1"], "");
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let arguments = format!("publish stream.toml --source rtmp://{address} --log-level warn");
        let mut command = stream.build_command(&arguments);
        command.stderr(fs::File::create(stream.get_path("log")).unwrap());
        let _publisher = NodeProcess::start(command);
        // An FLV header, and two video tags with a frame of the codec `vvc1`.
        let tag = b"\x09\0\0\x06\0\0\0\0\0\0\0\x91vvc1x\0\0\0\x11";
        let path = stream.get_path("feed.flv");
        fs::write(&path, [&b"FLV\x01\x01\0\0\0\x09\0\0\0\0"[..], tag, tag].concat()).unwrap();
        let arguments = format!(
            "-f data -i {} -map 0 -c copy -f data rtmp://{address}/live/key",
            path.display()
        );
        start_ffmpeg(&arguments).wait().unwrap();
        let read_log = || fs::read_to_string(stream.get_path("log")).unwrap();
        wait_until("the log names the codec", || read_log().contains("`vvc1` is not supported"));
        assert!(!read_log().contains("no video stream"), "{}", read_log());
    }
}
