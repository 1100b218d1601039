//! What `/health` and the log say while nodes find each other.

use std::fs::{self, File};
use std::path::PathBuf;

use crate::harness::{NodeProcess, Stream, wait_until};

struct LoggedNode {
    process: NodeProcess,
    log_path: PathBuf,
}

#[test]
fn health_and_log_tell_an_absent_origin_from_an_absent_feed_and_a_standby() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let publish = "publish stream.toml --source synthetic";
    let viewer = LoggedNode::start(&stream, "viewer.log", "view stream.toml");
    let publisher = LoggedNode::start(&stream, "isolated.log", publish);
    for node in [&viewer, &publisher] {
        node.wait_for_report(503, "no origin answers", "WARN no origin answers");
        assert!(!node.read_log().contains("live"), "{}", node.read_log());
    }
    drop(publisher);

    let origin = stream.start_origin(0, "");
    viewer.wait_for_report(503, "not started yet", "not started yet");
    let publisher = LoggedNode::start(&stream, "publisher.log", publish);
    for node in [&publisher, &viewer] {
        node.wait_for_report(200, "ok", "the stream is live");
    }
    fs::copy(stream.get_path("publisher.state"), stream.get_path("copy.state")).unwrap();
    let standby =
        LoggedNode::start(&stream, "standby.log", &format!("{publish} --state copy.state"));
    standby.wait_for_report(200, "ok", "standing by");
    assert_eq!(standby.process.send_request("POST", "/end", &[], "").status(), 409);

    drop(origin);
    for node in [&viewer, &publisher, &standby] {
        node.wait_for_report(503, "no origin answers", "WARN no origin answers");
    }
}

impl LoggedNode {
    fn start(stream: &Stream, log_name: &str, arguments: &str) -> Self {
        let mut command = stream.build_command(&format!("{arguments} --log-level info"));
        let log_path = stream.get_path(log_name);
        command.stderr(File::create(&log_path).unwrap());
        Self { process: NodeProcess::start(command), log_path }
    }

    fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    fn wait_for_report(&self, expected_status: u16, expected_body: &str, expected_log: &str) {
        wait_until(
            &format!("{} has {expected_log:?} and /health agrees", self.log_path.display()),
            || {
                let (status, body) = self.process.get_text("/health");
                status == expected_status
                    && body.contains(expected_body)
                    && self.read_log().contains(expected_log)
            },
        );
    }
}
