//! When a viewer with sessions, and without a CDN, asks an origin's listener.

use tollbridge_proto::http::{HttpCommand, HttpFailure, HttpSources, Lookup, ResourceName};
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
    run_with_faulty_listener(swarm, seconds, Duration::ZERO, None)
}

/// The listener answers `delay` late, and takes the states from `stalled_origin` if that is present.
fn run_with_faulty_listener(
    swarm: &mut Swarm,
    seconds: u64,
    delay: Duration,
    mut stalled_origin: Option<Swarm>,
) -> Counters {
    let (end, mut pending) = (swarm.now + Duration::from_secs(seconds), Vec::new());
    let mut catalog = swarm.nodes[ORIGIN].peer.create_catalog().expect("the node is an origin");
    let mut stalled_catalog = catalog.clone();
    while swarm.now < end {
        swarm.run_step();
        let now = swarm.now;
        swarm.nodes[ORIGIN].peer.update_catalog(now, &mut catalog);
        if let Some(stalled) = &mut stalled_origin {
            stalled.nodes[ORIGIN].peer.update_catalog(now, &mut stalled_catalog);
        }
        let viewer = &mut swarm.nodes[VIEWER].peer;
        pending.retain(|&(id, name, due_at): &(_, ResourceName, _)| {
            let is_stalled = stalled_origin.is_some() && !name.has_media();
            match if is_stalled { &stalled_catalog } else { &catalog }.look_up(now, &name) {
                _ if now < due_at => return true,
                Lookup::Pending { .. } => return true,
                Lookup::Ready(body) => viewer.handle_http_response(now, id, Ok(&body)),
                Lookup::Absent => viewer.handle_http_response(now, id, Err(HttpFailure::NotFound)),
            }
            false
        });
        while let Some(command) = viewer.poll_http_command() {
            if let HttpCommand::Fetch { id, name, .. } = command {
                pending.push((id, name, now + delay));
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

/// Returns a swarm whose `VIEWER` has played over HTTP alone for a while.
fn start_without_udp() -> Swarm {
    let mut swarm = start_swarm();
    swarm.inbound_limit = Some((VIEWER, 0));
    run_with_listener(&mut swarm, 15);
    swarm
}

#[test]
fn viewer_without_udp_skips_nothing_while_its_only_server_answers_1200_ms_late() {
    let delay = Duration::from_millis(1_200);
    let counters = run_with_faulty_listener(&mut start_without_udp(), 20, delay, None);
    assert_eq!(counters.skipped_chunk_count, 0);
}

#[test]
fn states_of_a_stalled_origin_do_not_stop_a_viewer_that_receives_later_chunks() {
    let stalled_origin = Some(Swarm::new());
    let counters =
        run_with_faulty_listener(&mut start_without_udp(), 20, Duration::ZERO, stalled_origin);
    assert_eq!(counters.skipped_chunk_count, 0);
}
