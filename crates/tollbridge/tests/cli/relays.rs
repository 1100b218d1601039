//! `tollbridge relay`, its credential, and `tollbridge max-upload`.

use std::fs;

use rustix::process::Signal;
use tollbridge_proto::{LAYER_COUNT, Phase, Status};

use crate::harness::{NodeProcess, Stream, wait_until};

const LAYER_FLAG: &str = "--layer-kbps 200,400,600,800,1000";
/// The origin then carries all layers once, and not twice.
const ORIGIN_FLAG: &str = "--max-upload 2Mbit";

impl Stream {
    fn issue_relay_credential(&self, name: &str, flags: &str) {
        let credential = self.run_successfully(&format!("relay-credential stream.toml {flags}"));
        fs::write(self.get_path(name), credential).unwrap();
    }

    fn start_relay(&self, name: &str) -> NodeProcess {
        self.start_node(&format!("relay stream.url --credential {name} --listen 127.0.0.1:0"))
    }
}

fn has_all_layers(status: &Status) -> bool {
    status.played_layer_count == LAYER_COUNT
}

#[test]
fn relay_lifts_viewers_to_the_top_layer_and_hands_them_over_at_a_signal() {
    check_added_relay(false);
}

#[test]
fn added_relay_works_on_a_stream_with_tokens() {
    check_added_relay(true);
}

fn check_added_relay(requires_token: bool) {
    let stream =
        Stream::create(&["127.0.0.1"], if requires_token { "--require-token" } else { "" });
    let origin = stream.start_origin(0, ORIGIN_FLAG);
    let _publisher = stream.start_publisher(LAYER_FLAG);
    let viewers = [(); 3].map(|()| {
        let token = if requires_token { stream.issue_token() } else { String::new() };
        stream.start_viewer(&format!("--no-relay --token={token}"))
    });
    viewers.iter().for_each(|own| own.wait_for_status("it plays", |s| s.phase == Phase::Live));

    stream.issue_relay_credential("relay.credential", "");
    let mut relay = stream.start_relay("relay.credential");
    wait_until("all have the top layer", || {
        viewers.iter().all(|own| has_all_layers(&own.get_status()))
    });
    origin.wait_for_status("it lists the relay, and counts three viewers", |status| {
        matches!(&status.relays[..], [relay] if relay.load.viewer_count >= 2)
            && status.audience.get_viewer_count() == 3
            && status.audience.origin_granted_kbps > 2_000
    });
    wait_until("the metrics count it", || {
        origin.get_text("/metrics").1.contains("tollbridge_relays 1")
    });
    assert!(relay.get_text("/metrics").1.contains("role=\"relay\""));
    assert_eq!(relay.get_text("/health").0, 200);

    relay.send_signal(Signal::TERM);
    assert_eq!(relay.wait_for_exit().code(), Some(0));
    origin.wait_for_status("it lists no relay", |status| status.relays.is_empty());
    for viewer in &viewers {
        let expected = viewer.get_status().counters.played_chunk_count + 20;
        viewer.wait_for_status("it plays on", |s| s.counters.played_chunk_count >= expected);
    }
    assert!(!origin.get_text("/history").1.contains("relay_lost"));
}

#[test]
fn relay_carries_the_next_broadcast_and_its_crash_is_an_incident() {
    let stream = Stream::create(&["127.0.0.1"], "");
    stream.issue_relay_credential("relay.credential", "");
    let relay = stream.start_relay("relay.credential");
    let origin = stream.start_origin(0, "");
    let mut publisher = stream.start_publisher(LAYER_FLAG);
    relay.wait_for_status("it has all layers", has_all_layers);
    assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 202);
    publisher.wait_for_exit();
    relay.wait_for_status("it waits", |status| status.phase == Phase::Waiting);
    let _publisher = stream.start_publisher(LAYER_FLAG);
    relay.wait_for_status("it has all layers again", |s| {
        s.phase == Phase::Live && has_all_layers(s)
    });
    drop(relay);
    wait_until("the incident is listed", || origin.get_text("/history").1.contains("relay_lost"));
}

#[test]
fn relay_exits_when_its_credential_expires_or_is_revoked_and_others_stay() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let origin = stream.start_origin(0, "");
    let _publisher = stream.start_publisher(LAYER_FLAG);
    stream.issue_relay_credential("revoked", "");
    stream.issue_relay_credential("valid", "");
    let [mut revoked, _valid] = ["revoked", "valid"].map(|name| stream.start_relay(name));
    origin.wait_for_status("it lists both", |status| status.relays.len() == 2);
    stream.issue_relay_credential("expired", "--valid-for 8s");
    let mut expired = stream.start_relay("expired");
    stream.run_successfully("update stream.toml --revoke-relay revoked");
    assert_eq!([revoked.wait_for_exit().code(), expired.wait_for_exit().code()], [Some(2); 2]);
    origin.wait_for_status("it lists one", |status| status.relays.len() == 1);

    stream.assert_failure("relay stream.toml --credential revoked", "is revoked");
    stream.assert_failure("relay stream.toml --credential expired", "expired at 20");
    // A host that has never seen the update learns it from an origin.
    fs::remove_dir_all(stream.get_path("state")).unwrap();
    stream
        .assert_failure("relay stream.url --credential revoked --listen 127.0.0.1:0", "is revoked");
}

#[test]
fn unusable_credential_is_refused_with_its_cause() {
    let [stream, other] = [(); 2].map(|()| Stream::create(&["127.0.0.1"], "--require-token"));
    let credential = stream.run_successfully("relay-credential stream.toml");
    for (text, flags, expected) in [
        (&credential[..100], "", "has 95 characters after \"tbr1_\", expected 139"),
        (&stream.issue_token(), "", "does not start with \"tbr1_\""),
        (&stream.issue_token().replace("tbt1_", "tbr1_"), "", "issued for another stream"),
        (&other.run_successfully("relay-credential stream.toml"), "", "issued for another stream"),
        (&credential, "--listen 127.0.0.1:443", "no relay below port 1024"),
    ] {
        fs::write(stream.get_path("relay.credential"), text).unwrap();
        stream.assert_failure(
            &format!("relay stream.toml --credential relay.credential {flags}"),
            expected,
        );
    }
    stream.assert_failure(
        &format!("relay stream.toml --credential {credential}"),
        "<redacted secret>",
    );
}

#[test]
fn upload_limit_of_an_origin_and_of_a_relay_changes_while_they_run() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = stream.start_origin(0, "--max-upload 500kbit");
    let _publisher = stream.start_publisher(LAYER_FLAG);
    stream.issue_relay_credential("relay.credential", "");
    let relay = stream.start_relay("relay.credential");
    relay.wait_for_status("it has the base layer", |status| status.played_layer_count > 0);
    assert!(!has_all_layers(&relay.get_status()));
    let format_command = |rate: &str, key: &str, node: &NodeProcess| {
        format!("max-upload {rate} --key {key} --http {}", node.http_address)
    };
    stream.run_successfully(&format_command("none", "origin-0.key", &origin));
    relay.wait_for_status("it has all layers", has_all_layers);
    stream.run_successfully(&format_command("700kbit", "relay.credential", &relay));
    relay.wait_for_status("its budget falls", |status| status.budget_kbps <= 700);

    stream.assert_failure(&format_command("1Mbit", "feed.key", &origin), "401");
    stream.assert_failure(&format_command("1Mbit", "origin-0.key", &relay), "401");
    stream.assert_failure(&format_command("fast", "origin-0.key", &origin), "<RATE>");
    let header = stream.run_successfully("credential relay.credential");
    let headers = [header.trim().split_once(": ").unwrap(), ("content-type", "application/json")];
    assert_eq!(
        relay.send_request("PATCH", "/limits", &headers, r#"{"relay":false}"#).status(),
        422
    );
    assert!(relay.get_text("/limits").1.contains("\"max_upload_kbps\":700"));
}
