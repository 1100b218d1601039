//! The audience figures of real processes, through `/status` and `/metrics`.
#![allow(clippy::unwrap_used)]

#[expect(dead_code, reason = "the `cli` target uses the rest")]
#[path = "cli/harness.rs"]
mod harness;

use std::process::Command;
use std::time::{Duration, Instant};

use harness::{NodeProcess, Stream, wait_until};
use rustix::process::Signal;

const RULES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus");

/// Returns the value of the sample `tollbridge_NAME`.
fn get_metric(node: &NodeProcess, name: &str) -> f64 {
    let (_, text) = node.get_text("/metrics");
    let prefix = format!("tollbridge_{name} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

/// Returns the numbers of viewers, of covered origins and of missing origins.
fn get_coverage(node: &NodeProcess) -> [u64; 3] {
    [
        node.get_status().audience.get_viewer_count(),
        get_metric(node, "audience_origins") as u64,
        get_metric(node, "audience_missing_origins") as u64,
    ]
}

#[test]
fn viewers_without_a_base_parent_are_counted_and_partial_sums_say_so() {
    let stream = Stream::create(&["127.0.0.1", "127.0.0.1"], "");
    let origins = [0, 1].map(|index| stream.start_origin(index, "--max-upload 1Mbit"));
    let publisher = stream.start_publisher("");
    let mut viewers: Vec<_> = (0..15).map(|_| stream.start_viewer("--no-relay")).collect();

    for node in origins.iter().chain([&publisher]) {
        wait_until("the node counts every viewer, and those without a picture", || {
            let statuses = viewers.iter().map(NodeProcess::get_status);
            let unserved_count = statuses.filter(|status| status.played_layer_count == 0).count();
            (9..15).contains(&unserved_count)
                && get_metric(node, r#"audience_viewers{layers="0"}"#) == unserved_count as f64
                && get_metric(node, "audience_recent_skips") >= 9.0 * 50.0
                && (9.0..15.0).contains(&get_metric(node, "audience_unserved_viewers"))
                && get_coverage(node) == [15, 2, 0]
        });
    }

    viewers.pop().unwrap().send_signal(Signal::KILL);
    wait_until("a crashed viewer expires", || get_coverage(&publisher) == [14, 2, 0]);

    drop(publisher);
    wait_until("each origin shows its own share, and that it sends no media", || {
        let [first, second] = origins.each_ref().map(get_coverage);
        let media_name = r#"audience_media_bytes_per_second{peers="origins"}"#;
        (first[0] + second[0], &first[1..], &second[1..]) == (14, &[1, 1], &[1, 1])
            && origins.iter().all(|origin| get_metric(origin, media_name) == 0.0)
            && origins.iter().all(|origin| {
                let audience = origin.get_status().audience;
                u64::from(audience.layer_counts[0]) == audience.get_viewer_count()
            })
    });
}

#[test]
fn origin_traffic_agrees_with_the_byte_counters_and_a_lost_origin_is_missing() {
    let stream = Stream::create(&["127.0.0.1", "127.0.0.1"], "");
    let origin = stream.start_origin(0, "");
    let publisher = stream.start_publisher("");
    let _viewer = stream.start_viewer("");
    publisher.wait_for_status("all layers play", |status| status.audience.layer_counts[5] == 1);
    assert_eq!(get_coverage(&publisher), [1, 1, 1]);

    let get_sent_bytes = || {
        let sent = origin.get_status().counters.sent;
        (sent.media + sent.repair + sent.control + sent.probe) as f64
    };
    wait_until("the reported rate is within 10 % of the counters' rate", || {
        let (started_at, start_bytes) = (Instant::now(), get_sent_bytes());
        std::thread::sleep(Duration::from_secs(4));
        let expected_rate = (get_sent_bytes() - start_bytes) / started_at.elapsed().as_secs_f64();
        let rate = get_metric(&publisher, "audience_origin_sent_bytes_per_second");
        (rate / expected_rate - 1.0).abs() < 0.1
    });
}

#[test]
fn restarted_origin_exports_that_it_knows_an_end() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let mut origin = stream.start_origin(0, "");
    assert_eq!(get_metric(&origin, "end_number"), 0.0);
    assert!(stream.start_publisher("--duration 2s").wait_for_exit().success());
    origin.send_signal(Signal::TERM);
    origin.wait_for_exit();
    let origin = stream.start_origin(0, "");
    wait_until("the stored end is exported", || get_metric(&origin, "end_number") > 0.0);
}

/// Such skips would raise `no_feed` at an origin that starts later.
#[test]
fn viewer_that_has_never_reached_an_origin_reports_no_skips() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let viewer = stream.start_viewer("");
    // Longer than the window of the skips.
    std::thread::sleep(Duration::from_secs(12));
    assert_eq!(viewer.get_status().audience.recent_skip_count, 0);
}

#[test]
fn alert_rules_pass_promtool_and_their_unit_tests() {
    for arguments in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts.test.yml"]] {
        let output = Command::new("promtool").args(arguments).current_dir(RULES_DIRECTORY).output();
        let output = output.expect("promtool is on PATH, as `make test` provides it");
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
#[cfg(feature = "encoder")]
fn publisher_exports_every_metric_of_the_alert_rules() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let publisher =
        stream.start_node("publish stream.toml --source test --max-height 360 --max-cores 2");
    let rules = std::fs::read_to_string(format!("{RULES_DIRECTORY}/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("tollbridge_")) {
        let is_exported = || publisher.get_text("/metrics").1.contains(&format!("# TYPE {name} "));
        wait_until(&format!("{name} is exported"), is_exported);
    }
}

#[test]
fn invalid_name_and_history_range_are_refused() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let name = "x".repeat(65);
    let output = stream.run_command(&format!("publish stream.toml --source test --name {name}"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("expected 1 to 64 bytes"));
    let origin = stream.start_origin(0, "");
    for (seconds, expected) in [("0", 200), ("18446744073709551615", 200), ("-1", 400)] {
        assert_eq!(origin.get_text(&format!("/history?seconds={seconds}")).0, expected);
    }
}
