//! An audience that exceeds its origin's sample.

use serde_json::Value;
use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, wait_until};
use crate::player::Player;

const VIEWER_COUNT: usize = 16;

/// The viewers take only the base layer, and the origin can supply few of them.
#[test]
fn detached_viewers_play_are_counted_and_learn_of_a_revocation_and_the_end() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let origin = stream.start_origin(0, "--sample-size 5 --max-upload 1500kbit");
    let publisher = stream.start_publisher("");
    let start_viewer = |token: String| {
        let mut command = stream.build_command("view stream.toml --max-layer 0");
        command.env("TOLLBRIDGE_TOKEN", &token);
        (NodeProcess::start(command), token)
    };
    let mut viewers: Vec<_> =
        (0..VIEWER_COUNT).map(|_| start_viewer(stream.issue_token())).collect();
    let is_detached = |(viewer, _): &(NodeProcess, _)| viewer.get_status().is_detached;
    wait_until("a quarter is detached", || {
        viewers.iter().filter(|own| is_detached(own)).count() >= VIEWER_COUNT / 4
    });
    origin.wait_for_status("sessions end", |status| status.neighbour_count < VIEWER_COUNT);
    wait_until("the dashboard counts a sample", || {
        let overview: Value = serde_json::from_str(&origin.get_text("/overview").1).unwrap();
        let [count, interval] =
            [&overview["viewers"]["native"], &overview["audience"]["sampling_interval"]]
                .map(|number| number.as_u64().unwrap());
        interval > 1 && count > 0 && count % interval == 0
    });

    viewers.sort_by_cached_key(|own| !is_detached(own));
    let (revoked, token) = viewers.remove(0);
    assert_eq!(origin.send_request("POST", "/tokens/revoke", &[], &token).status(), 200);
    revoked.wait_for_status("it is revoked", |status| status.phase == Phase::Revoked);

    let mut player = Player::read_digests(&viewers[0].0);
    player.read_until("a chunk plays", |line| line.skip.is_none());
    assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 202);
    while player.read_line().is_some() {}
    for (viewer, _) in &mut viewers {
        assert!(viewer.wait_for_exit().success());
    }
}
