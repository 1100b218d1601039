//! An origin's public listener.

use std::io::BufRead;

use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, send_request, wait_until};

struct PublicOrigin {
    node: NodeProcess,
    /// It ends with a slash.
    url: String,
}

impl PublicOrigin {
    fn start(stream: &Stream, index: usize, flags: &str) -> Self {
        let mut node = stream.start_origin(index, &format!("--public 127.0.0.1:0 {flags}"));
        let mut line = String::new();
        node.stdout.read_line(&mut line).unwrap();
        Self { node, url: line.trim().replace("watch", "") }
    }

    fn get_status_code(&self, path: &str, headers: &[(&str, &str)]) -> u16 {
        send_request("GET", &(self.url.clone() + path), headers, "").status().as_u16()
    }
}

#[test]
fn health_fails_only_at_an_origin_that_lacks_the_feed_of_another() {
    let stream = Stream::create(&["127.0.0.1"; 2], "");
    let origins = [0, 1].map(|index| PublicOrigin::start(&stream, index, ""));
    let get_health = || origins.each_ref().map(|origin| origin.get_status_code("health", &[]));
    assert_eq!(get_health(), [200, 200], "the page must load before the broadcast");

    // This publisher knows only the first origin.
    let descriptor = std::fs::read_to_string(stream.get_path("stream.toml")).unwrap();
    let first_part = &descriptor[..descriptor.rfind("[[origin]]").unwrap()];
    std::fs::write(stream.get_path("first.toml"), first_part).unwrap();
    let publisher = stream.start_node("publish first.toml --source synthetic");
    origins[0].node.wait_for_status("the feed arrives", |status| status.phase == Phase::Live);
    wait_until("the second origin fails", || get_health() == [200, 503]);
    drop(publisher);
    origins[0].node.wait_for_status("the feed stalls", |status| status.phase == Phase::Stalled);
    wait_until("both origins pass", || get_health() == [200, 200]);
}

#[test]
fn sixty_fans_behind_one_address_load_the_player() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = PublicOrigin::start(&stream, 0, "");
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    for _ in 0..60 * 45 {
        let request = agent.get(format!("{}player/events.js", origin.url));
        let mut response = request.header("x-forwarded-for", "192.0.2.1").call().unwrap();
        response.body_mut().read_to_vec().unwrap();
    }
}
