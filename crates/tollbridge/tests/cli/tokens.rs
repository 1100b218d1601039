//! One device per token, and revocation, with three origins.

mod revocation_file;

use std::time::Instant;

use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, wait_until};
use crate::player::Player;

impl Stream {
    pub fn issue_token(&self) -> String {
        String::from_utf8(self.run_command("token stream.toml").stdout).unwrap().trim().into()
    }
}

/// Starts a viewer that reaches only the origin `origin_index`, or else all of them.
fn start_viewer(stream: &Stream, token: &str, origin_index: Option<usize>) -> NodeProcess {
    let text = std::fs::read_to_string(stream.get_path("stream.toml")).unwrap();
    let mut descriptor: toml::Table = text.parse().unwrap();
    let origins = descriptor.iter_mut().find_map(|(_, value)| value.as_array_mut()).unwrap();
    if let Some(index) = origin_index {
        *origins = vec![origins[index].clone()];
    }
    std::fs::write(stream.get_path("viewer.toml"), descriptor.to_string()).unwrap();
    let mut command = stream.build_command("view viewer.toml");
    command.env("TOLLBRIDGE_TOKEN", token);
    NodeProcess::start(command)
}

fn wait_for_phase(node: &NodeProcess, phase: Phase) {
    let started_at = Instant::now();
    node.wait_for_status(&format!("the phase is {phase:?}"), |status| status.phase == phase);
    println!("{phase:?} after {:.1?}", started_at.elapsed());
}

fn wait_for_new_chunks(viewer: &NodeProcess) {
    let expected = viewer.get_status().counters.played_chunk_count + 20;
    viewer.wait_for_status("chunks play", |status| status.counters.played_chunk_count >= expected);
}

#[test]
fn new_device_takes_the_token_over_through_another_origin_and_keeps_it() {
    let stream = Stream::create(&["127.0.0.1"; 3], "--require-token");
    let token = stream.issue_token();
    let start_servers =
        || ([0, 1, 2].map(|index| stream.start_origin(index, "")), stream.start_publisher(""));
    let servers = start_servers();
    let first = start_viewer(&stream, &token, Some(0));
    wait_for_phase(&first, Phase::Live);
    let second = start_viewer(&stream, &token, Some(1));
    wait_for_phase(&first, Phase::Displaced);
    assert!(first.get_text("/health").1.contains("another device"));
    wait_for_phase(&second, Phase::Live);

    let viewers =
        [Some(0), Some(1), Some(2), None].map(|index| start_viewer(&stream, &token, index));
    let select = |phase| viewers.iter().filter(move |viewer| viewer.get_status().phase == phase);
    wait_until("one of four plays", || {
        (select(Phase::Live).count(), select(Phase::Displaced).count()) == (1, 3)
    });
    let holder = select(Phase::Live).next().unwrap();
    wait_for_phase(&second, Phase::Displaced);

    drop(servers);
    let _servers = start_servers();
    wait_for_new_chunks(holder);
    for status in [first.get_status(), second.get_status()] {
        assert_eq!((status.phase, status.neighbour_count), (Phase::Displaced, 0));
    }
}

#[test]
fn revocation_reaches_every_origin_and_survives_a_takeover_and_restarts() {
    let stream = Stream::create(&["127.0.0.1"; 3], "--require-token");
    let tokens = [(); 3].map(|()| stream.issue_token());
    let origins = [0, 1].map(|index| stream.start_origin(index, ""));
    let publisher = stream.start_publisher("");
    let viewers = tokens.each_ref().map(|token| start_viewer(&stream, token, Some(1)));
    viewers.iter().for_each(|viewer| wait_for_phase(viewer, Phase::Live));
    let standby = stream.start_publisher("");
    let revoke_tokens = |node: &NodeProcess, body: &str| {
        node.send_request("POST", "/tokens/revoke", &[], body).status().as_u16()
    };

    let foreign_token = Stream::create(&["127.0.0.1"], "--require-token").issue_token();
    for invalid_line in ["tbt1_short", &foreign_token] {
        assert_eq!(revoke_tokens(&origins[0], &format!("{}\n{invalid_line}", tokens[2])), 400);
    }
    assert_eq!(revoke_tokens(&publisher, &tokens[0]), 200);
    wait_for_phase(&viewers[0], Phase::Revoked);
    drop(publisher);
    assert_eq!(revoke_tokens(&origins[0], &tokens[1]), 200);
    wait_for_phase(&viewers[1], Phase::Revoked);
    wait_for_new_chunks(&viewers[2]);

    // Only the file of origin 1, which got no request, has the revocations after this restart.
    drop((origins, standby));
    let origins = [1, 2].map(|index| stream.start_origin(index, ""));
    let mut command = stream.build_command("publish stream.toml --source synthetic");
    command.env("XDG_STATE_HOME", stream.get_path("empty-state"));
    let _publisher = NodeProcess::start(command);
    origins[1].wait_for_status("both arrive", |status| status.tokens.unwrap().revoked_count == 2);
    let viewer = start_viewer(&stream, &tokens[0], Some(2));
    wait_for_phase(&viewer, Phase::Revoked);
    assert_eq!(viewer.get_status().base_age_ms, None, "it has received no segment");
    wait_for_new_chunks(&viewers[2]);
}

#[test]
fn token_file_flag_overrides_the_token_of_the_configuration_file() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    for (settings, flags, expected) in [
        ("", "--token-file flag.token", "flag.token"),
        ("token_file = 'configured.token'", "", "--token or"),
        ("", "--token-file flag.token --token invalid", "--token or"),
    ] {
        let config = format!("[view]\ntoken = 'invalid'\n{settings}");
        std::fs::write(stream.get_path("node.toml"), config).unwrap();
        let output = stream.run_command(&format!("view stream.toml --config node.toml {flags}"));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn origins_without_a_publisher_share_revocations_and_order_claims_by_the_devices_starts() {
    let stream = Stream::create(&["127.0.0.1"; 2], "--require-token");
    let [token, revoked_token] = [(); 2].map(|()| stream.issue_token());
    let origin = stream.start_origin(0, "");
    assert_eq!(origin.send_request("POST", "/tokens/revoke", &[], &revoked_token).status(), 200);
    let [earlier, revoked] =
        [&token, &revoked_token].map(|own| start_viewer(&stream, own, Some(1)));
    wait_for_phase(&earlier, Phase::Unreachable);
    let later = start_viewer(&stream, &token, Some(0));
    wait_for_phase(&later, Phase::Waiting);

    let _origin = stream.start_origin(1, "");
    wait_for_phase(&revoked, Phase::Revoked);
    wait_for_phase(&earlier, Phase::Displaced);
    assert_eq!(later.get_status().phase, Phase::Waiting);
}

#[test]
fn chunks_of_a_revoked_viewer_end_with_the_broadcast() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let (origin, mut publisher) = (stream.start_origin(0, ""), stream.start_publisher(""));
    let token = stream.issue_token();
    let viewer = start_viewer(&stream, &token, None);
    wait_for_phase(&viewer, Phase::Live);
    assert_eq!(origin.send_request("POST", "/tokens/revoke", &[], &token).status(), 200);
    wait_for_phase(&viewer, Phase::Revoked);
    publisher.send_request("POST", "/end", &[], "");
    publisher.wait_for_exit();
    let mut player = Player::read_digests(&viewer);
    // These chunks last longer than the playout delay and the log of past chunks together.
    assert!((0..50).any(|_| player.read_line().is_none()), "skips continue after the end");
}

#[test]
fn chunks_of_a_viewer_that_starts_with_a_revoked_token_end() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let (origin, token) = (stream.start_origin(0, ""), stream.issue_token());
    assert_eq!(origin.send_request("POST", "/tokens/revoke", &[], &token).status(), 200);
    let viewer = start_viewer(&stream, &token, None);
    wait_for_phase(&viewer, Phase::Revoked);
    assert!(Player::read_digests(&viewer).read_line().is_none());
}
