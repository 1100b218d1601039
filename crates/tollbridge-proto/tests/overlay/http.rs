//! When a viewer with sessions, and without a CDN, asks an origin's listener.

use tollbridge_proto::http::{HttpCommand, HttpFailure, HttpSources, Lookup};
use tollbridge_proto::{Counters, Duration};

use crate::common::swarm::{ORIGIN, Swarm};

const VIEWER: usize = 2;

/// Returns a swarm that has played for a while, in which `VIEWER` knows the listener.
fn start_swarm() -> Swarm {
    let mut swarm = Swarm::new();
    let sources = HttpSources { has_origin: true, ..HttpSources::default() };
    swarm.nodes[VIEWER].peer.set_http_sources(sources);
    let counters = run_with_listener(&mut swarm, 10);
    assert!(counters.played_chunk_count > 0);
    assert_eq!(counters.http.request_count, 0);
    swarm
}

fn run_with_listener(swarm: &mut Swarm, seconds: u64) -> Counters {
    let (end, mut pending) = (swarm.now + Duration::from_secs(seconds), Vec::new());
    let mut catalog = swarm.nodes[ORIGIN].peer.create_catalog().expect("the node is an origin");
    while swarm.now < end {
        swarm.run_step();
        let now = swarm.now;
        swarm.nodes[ORIGIN].peer.update_catalog(now, &mut catalog);
        let viewer = &mut swarm.nodes[VIEWER].peer;
        pending.retain(|&(id, name)| {
            match catalog.look_up(now, &name) {
                Lookup::Pending { .. } => return true,
                Lookup::Ready(body) => viewer.handle_http_response(now, id, Ok(&body)),
                Lookup::Absent => viewer.handle_http_response(now, id, Err(HttpFailure::NotFound)),
            }
            false
        });
        while let Some(command) = viewer.poll_http_command() {
            if let HttpCommand::Fetch { id, name, .. } = command {
                pending.push((id, name));
            }
        }
    }
    swarm.nodes[VIEWER].peer.get_status(swarm.now).counters
}

#[test]
fn viewer_that_loses_all_or_large_datagrams_skips_nothing_and_returns_to_the_overlay() {
    for max_bytes in [0, 500] {
        let mut swarm = start_swarm();
        swarm.inbound_limit = Some((VIEWER, max_bytes));
        let counters = run_with_listener(&mut swarm, 15);
        assert_eq!(counters.skipped_chunk_count, 0, "at most {max_bytes} bytes");
        assert!(counters.http.origin_bytes > 0);
        swarm.inbound_limit = None;
        let recovered = run_with_listener(&mut swarm, 25);
        let later = run_with_listener(&mut swarm, 5);
        assert_eq!(later.skipped_chunk_count, 0, "after at most {max_bytes} bytes");
        assert_eq!(later.http, recovered.http, "after at most {max_bytes} bytes");
    }
}

#[test]
fn pause_of_the_feed_sends_no_viewer_to_the_listener() {
    let mut swarm = start_swarm();
    // The publisher signs nothing until this chunk is due.
    swarm.next_chunk += 40;
    let counters = run_with_listener(&mut swarm, 15);
    assert!(counters.skipped_chunk_count > 0);
    assert_eq!(counters.http.request_count, 0);
}
