//! The end of a broadcast, under the faults that could undo it.

use tollbridge_proto::{Bitrate, Duration, Phase, RequestError, SkipReason};

use crate::network::{
    Network, ORIGINS, PLAYOUT_DELAY_S, PRIMARY, STANDBY, Shaper, Topology, VIEWERS,
};
use crate::run::Run;
use crate::schedule::{Action, Schedule};
use crate::{RECOVERY_S, start_broadcast_with_standby};

fn request_end(network: &mut Network, publisher: usize) -> Result<(), RequestError> {
    let now = network.now;
    network.get_node(publisher).request_end(now, 5)
}

fn cut_off(network: &mut Network, publisher: usize) {
    network.cuts.extend(ORIGINS.map(|origin| (publisher, origin)));
}

fn isolate_node(network: &mut Network, index: usize) {
    network.cuts.extend((0..VIEWERS.end).map(|other| (other.min(index), other.max(index))));
}

#[track_caller]
fn assert_everything_ends(network: &mut Network) {
    network.run_for(RECOVERY_S + PLAYOUT_DELAY_S);
    for (index, node) in &network.nodes {
        assert_eq!(network.get_phase(*index), Phase::Ended, "node {index}");
        assert!(node.has_ended || ORIGINS.contains(index), "node {index}");
    }
}

#[test]
fn buffered_input_plays_before_the_end() {
    let mut network = start_broadcast_with_standby(0);
    let live_chunk = network.get_status(PRIMARY).stream_time_ms.unwrap() / 200;
    assert_eq!(request_end(&mut network, STANDBY), Err(RequestError::Standby));
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    for viewer in VIEWERS {
        let last = network.nodes[&viewer].lines.last().unwrap();
        assert_eq!((u64::from(last.chunk), last.played.is_some()), (live_chunk + 6, true));
    }
}

#[test]
fn end_is_confirmed_only_after_an_outage_and_stops_the_standby_that_took_over() {
    for outage_s in [0.6, 2.0, 20.0] {
        let mut network = start_broadcast_with_standby(0);
        cut_off(&mut network, PRIMARY);
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.run_for(outage_s);
        assert!(!network.nodes[&PRIMARY].has_ended);
        network.cuts.clear();
        assert_everything_ends(&mut network);
    }
}

#[test]
fn confirmed_end_outlasts_a_crash_before_the_last_chunk_and_a_standby_that_was_cut_off() {
    let mut network = start_broadcast_with_standby(0);
    cut_off(&mut network, STANDBY);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(0.5);
    assert!(network.nodes.remove(&PRIMARY).unwrap().has_ended);
    network.run_for(10.0);
    network.cuts.clear();
    assert_everything_ends(&mut network);
    assert!(network.publishers_by_epoch.values().all(|(publisher, _)| *publisher == PRIMARY));
}

#[test]
fn publisher_without_an_origin_refuses_the_end() {
    let mut network = start_broadcast_with_standby(0);
    cut_off(&mut network, PRIMARY);
    network.run_for(2.0);
    assert_eq!(request_end(&mut network, PRIMARY), Err(RequestError::Unreachable));
    network.cuts.clear();
    crate::assert_recovery(&mut network, STANDBY);
}

#[test]
fn origin_whose_clock_has_stood_still_does_not_end_the_next_broadcast() {
    let mut network = start_broadcast_with_standby(0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    network.start_publisher(PRIMARY, 0);
    network.start_viewers();
    crate::assert_recovery(&mut network, PRIMARY);
    let mut origin = network.nodes.remove(&ORIGINS.start).unwrap();
    let stopped_s = network.get_time_s();
    network.run_for(20.0);
    origin.clock.1 = stopped_s / network.get_time_s() - 1.0;
    network.nodes.insert(ORIGINS.start, origin);
    network.run_for(10.0);
    assert_eq!(network.get_phase(PRIMARY), Phase::Live);
    assert!(VIEWERS.into_iter().all(|viewer| !network.nodes[&viewer].has_ended));
}

/// Starts the next broadcast at `publisher`, with new viewers.
fn start_next_broadcast(network: &mut Network, publisher: usize) {
    network.start_publisher(publisher, 0);
    network.start_viewers();
}

#[test]
fn standby_does_not_end_the_broadcast_in_an_outage() {
    let mut network = start_broadcast_with_standby(0);
    [PRIMARY, STANDBY].into_iter().for_each(|i| network.get_node(i).source.has_chunk = false);
    network.run_for(4.0);
    network.get_node(STANDBY).is_ending = true;
    network.run_for(4.0);
    network.get_node(PRIMARY).source.has_chunk = true;
    crate::assert_recovery(&mut network, PRIMARY);
}

#[test]
fn any_publisher_accepts_the_end_while_none_is_live() {
    for publisher in [PRIMARY, STANDBY] {
        let mut network = start_broadcast_with_standby(0);
        [PRIMARY, STANDBY].into_iter().for_each(|i| network.get_node(i).source.has_chunk = false);
        network.run_for(4.0);
        assert_eq!(request_end(&mut network, publisher), Ok(()));
        assert_everything_ends(&mut network);
    }
}

#[test]
fn standby_without_a_feed_accepts_the_end_once_the_live_publisher_has_gone() {
    let mut network = start_broadcast_with_standby(0);
    network.get_node(STANDBY).source.has_chunk = false;
    network.nodes.remove(&PRIMARY);
    network.run_for(2.0);
    assert_eq!(request_end(&mut network, STANDBY), Ok(()));
    assert_everything_ends(&mut network);
}

#[test]
fn publisher_of_an_ended_broadcast_does_not_end_the_next_one() {
    for has_own_origin in [false, true] {
        let mut network = start_broadcast_with_standby(0);
        cut_off(&mut network, PRIMARY);
        if has_own_origin {
            isolate_node(&mut network, ORIGINS.start);
            network.cuts.remove(&(PRIMARY, ORIGINS.start));
        }
        network.run_for(4.0);
        assert_eq!(request_end(&mut network, STANDBY), Ok(()));
        network.run_for(3.0);
        start_next_broadcast(&mut network, STANDBY);
        network.run_for(8.0);
        network.get_node(PRIMARY).is_ending = true;
        network.run_for(5.0);
        network.cuts.clear();
        crate::assert_recovery(&mut network, STANDBY);
        assert!(network.nodes[&PRIMARY].has_ended);
        assert_eq!(network.get_phase(ORIGINS.start), Phase::Live);
    }
}

#[test]
fn origin_that_returns_for_the_last_chunk_does_not_end_the_next_broadcast() {
    for step_index in 0..8 {
        let mut network = crate::start_broadcast();
        isolate_node(&mut network, ORIGINS.start);
        network.run_for(1.5);
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.run_for(0.3);
        network.start_publisher(STANDBY, 0);
        network.run_for(0.6 + 0.04 * f64::from(step_index));
        network.cuts.clear();
        network.run_for(5.0);
        assert_eq!(network.get_phase(STANDBY), Phase::Live, "step {step_index}");
    }
}

#[test]
fn viewer_that_starts_during_the_buffered_input_waits_for_the_next_broadcast() {
    let mut network = crate::start_broadcast();
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(0.3);
    network.start_viewers();
    network.run_for(8.0);
    network.start_publisher(STANDBY, 0);
    crate::assert_recovery(&mut network, STANDBY);
}

#[test]
fn origin_that_learns_the_previous_end_in_an_outage_does_not_report_an_end() {
    let mut network = crate::start_broadcast();
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    start_next_broadcast(&mut network, PRIMARY);
    network.run_for(5.0);
    network.get_node(PRIMARY).source.has_chunk = false;
    network.run_for(2.0);
    network.start_origin(ORIGINS.start);
    network.run_for(5.0);
    assert_eq!(
        ORIGINS.map(|i| network.get_phase(i)).collect::<Vec<_>>(),
        [Phase::Joining, Phase::Stalled]
    );
}

#[test]
fn origin_that_the_next_publisher_does_not_reach_leaves_the_ended_phase() {
    let mut network = crate::start_broadcast();
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    network.cuts.insert((PRIMARY, ORIGINS.start));
    network.start_publisher(PRIMARY, 0);
    network.run_for(5.0);
    assert_eq!(network.get_phase(ORIGINS.start), Phase::Stalled);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
}

#[test]
fn origin_that_misses_the_end_learns_it_from_another() {
    let mut network = crate::start_broadcast();
    isolate_node(&mut network, ORIGINS.start);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(8.0);
    network.nodes.remove(&PRIMARY);
    network.run_for(1.0);
    network.cuts.clear();
    assert_everything_ends(&mut network);
}

#[test]
fn buffered_input_plays_after_an_outage_around_the_last_chunk() {
    let mut network = crate::start_broadcast();
    let live_chunk = network.get_status(PRIMARY).stream_time_ms.unwrap() / 200;
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(0.4);
    cut_off(&mut network, PRIMARY);
    network.run_for(1.6);
    network.cuts.clear();
    assert_everything_ends(&mut network);
    for viewer in VIEWERS {
        let lines = &network.nodes[&viewer].lines;
        assert_eq!(u64::from(lines.last().unwrap().chunk), live_chunk + 6);
        assert!(lines.iter().all(|line| line.played.is_some()), "{:?}", &lines[lines.len() - 7..]);
    }
}

#[test]
fn long_buffered_input_plays_after_an_outage_within_it() {
    assert_last_chunk_is_reported_after_outages(&[0.9, 1.1, 1.3, 1.5, 1.7, 1.9]);
}

#[test]
fn long_buffered_input_plays_after_an_outage_just_within_the_playout_delay() {
    assert_last_chunk_is_reported_after_outages(&[2.1, 2.3, 2.5, 2.7]);
}

#[test]
fn long_buffered_input_is_reported_after_an_outage_beyond_the_playout_delay() {
    assert_last_chunk_is_reported_after_outages(&[2.9, 3.1, 3.5, 4.0, 6.0, 7.5, 9.0]);
}

#[test]
fn buffered_input_that_never_arrives_is_reported_as_skips() {
    for (buffered_count, is_origin_restarted) in [(2, false), (40, false), (60, true)] {
        let mut network = crate::start_broadcast();
        let now = network.now;
        let live_chunk = network.get_status(PRIMARY).stream_time_ms.unwrap() / 200;
        assert_eq!(network.get_node(PRIMARY).request_end(now, buffered_count), Ok(()));
        network.run_for(0.1);
        cut_off(&mut network, PRIMARY);
        for origin in ORIGINS.filter(|_| is_origin_restarted) {
            let now = network.now;
            let ends =
                network.get_node(origin).peer.get_end_ledger_mut().unwrap().list_reports(now);
            network.start_origin(origin);
            network.get_node(origin).peer.get_end_ledger_mut().unwrap().restore_ends(now, &ends);
        }
        network.run_for(f64::from(buffered_count) * 0.2 + PLAYOUT_DELAY_S + 3.0);
        let signed_last_chunk = live_chunk as u32 + buffered_count + 1;
        for viewer in VIEWERS.map(|viewer| &network.nodes[&viewer]) {
            let last = viewer.lines.last().unwrap();
            assert!(viewer.has_ended, "{buffered_count} chunks");
            assert!((signed_last_chunk..=signed_last_chunk + 12).contains(&last.chunk), "{last:?}");
            assert_eq!(last.skip_reason, Some(SkipReason::NoFeed), "{buffered_count} chunks");
        }
    }
}

fn assert_last_chunk_is_reported_after_outages(outages_s: &[f64]) {
    for &outage_s in outages_s {
        let mut network = crate::start_broadcast();
        let (now, live_chunk) = (
            network.now,
            network.get_status(PRIMARY).stream_time_ms.expect("it has a clock") / 200,
        );
        assert_eq!(network.get_node(PRIMARY).request_end(now, 40), Ok(()));
        network.run_for(0.3);
        cut_off(&mut network, PRIMARY);
        network.run_for(outage_s);
        network.cuts.clear();
        network.run_for(8.0);
        assert_everything_ends(&mut network);
        for viewer in VIEWERS {
            let last_chunk =
                u64::from(network.nodes[&viewer].lines.last().expect("it has played").chunk);
            assert_eq!(last_chunk, live_chunk + 41, "viewer {viewer}, outage of {outage_s} s");
        }
    }
}

#[test]
fn live_publisher_whose_answers_are_late_ends_the_broadcast() {
    let mut network = start_broadcast_with_standby(0);
    VIEWERS.for_each(|viewer| _ = network.nodes.remove(&viewer));
    for step_index in 0..1_000 {
        let idle_at = network.now + Duration::from_secs(2);
        let create_shaper =
            |origin| (origin, Shaper { rate: Bitrate::MAX, max_delay: Duration::MAX, idle_at });
        network.shapers.extend(ORIGINS.map(create_shaper));
        network.run_for(0.01);
        if step_index == 500 {
            assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        }
    }
    assert!(network.nodes[&PRIMARY].has_ended);
}

#[test]
fn resumed_origin_does_not_end_a_broadcast_on_another_timeline() {
    let mut network = crate::start_broadcast();
    let unix_offset = Some(Duration::from_secs(1_000));
    network.get_node(PRIMARY).unix_offset = unix_offset;
    network.run_for(1.0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    let mut origin = network.nodes.remove(&ORIGINS.start).unwrap();
    network.start_origin(ORIGINS.start + 1);
    start_next_broadcast(&mut network, PRIMARY);
    network.get_node(PRIMARY).unix_offset = unix_offset;
    let stopped_s = network.get_time_s();
    network.run_for(20.0);
    origin.clock.1 = stopped_s / network.get_time_s() - 1.0;
    network.nodes.insert(ORIGINS.start, origin);
    network.run_for(10.0);
    assert_eq!(network.get_phase(PRIMARY), Phase::Live);
    assert!(VIEWERS.into_iter().all(|viewer| !network.nodes[&viewer].has_ended));
}

#[test]
fn suspended_viewer_reports_no_chunk_after_the_last() {
    let mut network = crate::start_broadcast();
    network.get_node(VIEWERS.start).socket_buffer = Some(Vec::new());
    network.run_for(8.0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(20.0);
    network.resume_node(VIEWERS.start);
    assert_everything_ends(&mut network);
    let get_last_chunk = |viewer| network.nodes[&viewer].lines.last().unwrap().chunk;
    assert_eq!(get_last_chunk(VIEWERS.start), get_last_chunk(VIEWERS.start + 1));
}

#[test]
fn viewer_whose_clock_stops_during_sleep_ends_without_the_next_broadcast() {
    let mut network = crate::start_broadcast();
    let mut viewer = network.nodes.remove(&VIEWERS.start).unwrap();
    let stopped_s = network.get_time_s();
    network.run_for(20.0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(40.0);
    network.start_publisher(STANDBY, 0);
    network.run_for(3.0);
    viewer.clock.1 = stopped_s / network.get_time_s() - 1.0;
    network.nodes.insert(VIEWERS.start, viewer);
    network.run_for(15.0);
    let viewer = &network.nodes[&VIEWERS.start];
    assert!(viewer.has_ended);
    assert!(
        viewer.lines.iter().filter_map(|line| line.played).all(|(signer, _)| signer == PRIMARY)
    );
}

/// Returns a broadcast with two publishers, two origins with disks and two viewers after `actions`.
fn execute_with_disks(seed: u64, actions: &[(Action, f64)]) -> Run {
    let selection = [(Action::RequestTakeover(PRIMARY), 5.0)];
    let actions = [&selection, actions].concat();
    Run::execute(&Schedule { counts: [2; 3], has_disks: true, actions, ..Schedule::generate(seed) })
}

/// Returns a seed whose schedule has correct wall clocks.
fn find_partition_seed() -> u64 {
    (0..).find(|&seed| !Schedule::generate(seed).is_connected).unwrap_or_default()
}

fn step_wall_clock(run: &mut Run, index: usize, step_s: i64) {
    let offset = run.network.get_node(index).unix_offset.as_mut().expect("it has a wall clock");
    *offset = Duration::from_micros(offset.as_micros().saturating_add_signed(step_s * 1_000_000));
}

const END_REQUEST: Action = Action::RequestEnd { publisher: PRIMARY, buffered_count: 5 };
const STANDBY_AND_VIEWER_SPLIT: Action =
    Action::Split { side_mask: 1 << STANDBY | 1 << VIEWERS.start, is_one_way: false };

#[test]
fn end_is_confirmed_only_once_a_disk_has_it_and_plays_out_meanwhile() {
    let failures = [2, 3].map(|origin| (Action::ToggleDisk(origin), 0.0));
    let mut run = execute_with_disks(0, &[&failures[..], &[(END_REQUEST, 10.0)]].concat());
    assert!(!run.ends[0].is_confirmed);
    let viewer = &run.network.nodes[&VIEWERS.start];
    assert!(viewer.has_ended && viewer.lines.iter().all(|line| line.played.is_some()));
    run.apply_action(&failures[0].0);
    run.run_for(1.0);
    assert!(run.ends[0].is_confirmed);
}

#[test]
fn confirmed_end_outlasts_a_lost_disk_and_a_reboot_and_spares_the_next_broadcast() {
    for (seed, has_next_broadcast) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let next =
            if has_next_broadcast { Action::Restart(PRIMARY) } else { Action::Kill(PRIMARY) };
        let actions = [
            (STANDBY_AND_VIEWER_SPLIT, 0.0),
            (END_REQUEST, 0.8),
            (Action::Kill(2), 0.0),
            (Action::Kill(3), 0.0),
            (next, 5.0),
            (Action::ReplaceDisk(2), 0.0),
            (Action::Reboot(3), 0.0),
            (Action::Heal, 10.0),
        ];
        let Run { network, ends, .. } = execute_with_disks(seed, &actions);
        assert_eq!(ends[0].replica_count, 2, "seed {seed}");
        assert!(network.nodes[&STANDBY].has_ended, "seed {seed}");
        assert!(network.nodes[&VIEWERS.start].has_ended, "seed {seed}");
        assert!(!has_next_broadcast || network.get_phase(PRIMARY) == Phase::Live, "seed {seed}");
    }
}

#[test]
fn end_on_another_timeline_outlasts_a_reboot() {
    let actions = [
        (STANDBY_AND_VIEWER_SPLIT, 0.0),
        (Action::KillServers, 1.0),
        (Action::Restart(2), 0.0),
        (Action::Restart(PRIMARY), 5.0),
        (END_REQUEST, 3.0),
        (Action::Kill(PRIMARY), 0.0),
        (Action::Reboot(2), 0.0),
        (Action::Heal, 15.0),
    ];
    let Run { network, ends, .. } = execute_with_disks(0, &actions);
    assert!(ends[0].is_confirmed);
    assert!(network.nodes[&VIEWERS.start].has_ended, "the viewer has outlived the end");
}

#[test]
fn restarted_origin_does_not_make_every_publisher_refuse_the_end() {
    let mut network = start_broadcast_with_standby(0);
    network.start_publisher(PRIMARY, 0);
    [PRIMARY, STANDBY].into_iter().for_each(|i| network.get_node(i).source.has_chunk = false);
    network.start_origin(ORIGINS.start);
    network.run_for(8.0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
}

#[test]
fn source_of_the_only_publisher_ends_the_broadcast_after_a_restart_without_a_feed() {
    let mut network = crate::start_broadcast();
    network.start_publisher(PRIMARY, 0);
    network.get_node(PRIMARY).source.has_chunk = false;
    network.run_for(8.0);
    network.get_node(PRIMARY).is_ending = true;
    assert_everything_ends(&mut network);
}

#[test]
fn source_of_a_standby_that_signs_in_a_split_does_not_end_the_broadcast() {
    let mut network = start_broadcast_with_standby(0);
    network.cuts.extend([(PRIMARY, ORIGINS.start), (STANDBY, ORIGINS.start + 1)]);
    network.run_for(5.0);
    assert_eq!(network.get_phase(STANDBY), Phase::Live);
    network.get_node(STANDBY).is_ending = true;
    network.run_for(3.0);
    network.cuts.clear();
    crate::assert_recovery(&mut network, PRIMARY);
}

#[test]
fn origin_that_was_paused_across_an_end_does_not_rewind_the_next_broadcast() {
    let mut network = crate::start_broadcast();
    let origin = network.nodes.remove(&ORIGINS.start).unwrap();
    let stopped_at = network.now;
    network.run_for(20.0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    network.nodes.remove(&PRIMARY);
    // The network's time returns to the pause, and every other clock keeps its reading.
    let pause = std::mem::replace(&mut network.now, stopped_at) - stopped_at;
    network.nodes.values_mut().for_each(|node| node.clock.0 += pause);
    network.nodes.insert(ORIGINS.start, origin);
    network.run_for(5.0);
    network.start_publisher(PRIMARY, 0);
    network.run_for(3.0);
    start_next_broadcast(&mut network, STANDBY);
    crate::assert_recovery(&mut network, PRIMARY);
    assert_eq!(network.get_phase(STANDBY), Phase::Standby);
}

const UNIX_OFFSET: Option<Duration> = Some(Duration::from_secs(1_000));

/// Returns a broadcast that has run for 20 s, whose servers have correct wall clocks.
fn start_broadcast_with_wall_clocks() -> Network {
    let mut network = crate::start_broadcast();
    ORIGINS.chain([PRIMARY]).for_each(|index| network.get_node(index).unix_offset = UNIX_OFFSET);
    network.run_for(20.0);
    network
}

/// Takes the origins `indices` out of `network` while `run_pause` runs. Their monotonic clocks omit
/// that time, and their wall clocks do not.
fn pause_origins(network: &mut Network, indices: &[usize], run_pause: impl FnOnce(&mut Network)) {
    let mut paused: Vec<_> = indices.iter().filter_map(|i| network.nodes.remove_entry(i)).collect();
    let stopped_at = network.now;
    run_pause(network);
    let pause = std::mem::replace(&mut network.now, stopped_at) - stopped_at;
    network.nodes.values_mut().for_each(|node| node.clock.0 += pause);
    paused.iter_mut().for_each(|(_, node)| node.unix_offset = UNIX_OFFSET.map(|time| time + pause));
    network.nodes.extend(paused);
}

/// Asserts that the next broadcast plays, also at a viewer that joins, without renumbering.
#[track_caller]
fn assert_next_broadcast_continues(network: &mut Network) {
    network.run_for(6.0);
    network.start_viewer(VIEWERS.start);
    crate::assert_recovery(network, PRIMARY);
    assert!(
        VIEWERS.into_iter().all(|viewer| network.nodes[&viewer].list_renumberings().is_empty())
    );
}

/// Returns a network whose origins have just resumed from a pause in which the next broadcast started.
fn start_next_broadcast_in_a_pause() -> Network {
    let mut network = start_broadcast_with_wall_clocks();
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    assert_everything_ends(&mut network);
    pause_origins(&mut network, &Vec::from_iter(ORIGINS), |network| {
        network.run_for(10.0);
        start_next_broadcast(network, PRIMARY);
        network.run_for(12.0);
    });
    network
}

#[test]
fn origins_that_pause_after_an_end_do_not_end_what_starts_in_the_pause() {
    assert_next_broadcast_continues(&mut start_next_broadcast_in_a_pause());
}

/// Known issue: the publisher cannot tell this from `unconnected_standby_with_a_fast_wall_clock_ends`.
#[test]
#[should_panic(expected = "the old end has stopped the publisher")]
fn origins_whose_wall_clocks_pause_too_do_not_end_what_starts_in_the_pause() {
    let mut network = start_next_broadcast_in_a_pause();
    ORIGINS.for_each(|origin| network.get_node(origin).unix_offset = UNIX_OFFSET);
    network.run_for(8.0);
    assert_eq!(network.get_phase(PRIMARY), Phase::Live, "the old end has stopped the publisher");
}

#[test]
fn origin_that_resumes_without_an_end_does_not_date_new_processes_before_it() {
    assert_new_processes_outlast_a_resumed_origin(&[0.1, 0.5, 2.0]);
}

/// Known issue: the process cannot tell this from a sleep of its own across the end.
#[test]
#[should_panic(expected = ", 6 s")]
fn process_that_reaches_only_a_resumed_origin_for_6_s_outlasts_an_old_end() {
    assert_new_processes_outlast_a_resumed_origin(&[6.0]);
}

fn assert_new_processes_outlast_a_resumed_origin(stale_durations_s: &[f64]) {
    for &stale_s in stale_durations_s {
        let mut network = start_broadcast_with_wall_clocks();
        pause_origins(&mut network, &[ORIGINS.start], |network| {
            network.run_for(5.0);
            assert_eq!(request_end(network, PRIMARY), Ok(()));
            network.run_for(16.0);
        });
        // The resumed origin is the first to answer.
        isolate_node(&mut network, ORIGINS.start + 1);
        start_next_broadcast(&mut network, PRIMARY);
        network.run_for(stale_s);
        network.cuts.clear();
        network.run_for(10.0);
        for index in VIEWERS.chain([PRIMARY]) {
            assert_eq!(network.get_phase(index), Phase::Live, "node {index}, {stale_s} s");
        }
    }
}

#[test]
fn origin_that_pauses_around_an_end_does_not_disturb_the_next_timeline() {
    for (is_paused_before, is_end_stored) in [(true, true), (false, true), (false, false)] {
        let mut network = start_broadcast_with_wall_clocks();
        if !is_paused_before {
            assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
            network.run_for(2.0);
        }
        pause_origins(&mut network, &[ORIGINS.start], |network| {
            if is_paused_before {
                network.run_for(35.0);
                assert_eq!(request_end(network, PRIMARY), Ok(()));
            }
            network.run_for(6.0);
            network.nodes.retain(|&index, _| ORIGINS.contains(&index));
            let (origin, now) = (ORIGINS.start + 1, network.now);
            let ends =
                network.get_node(origin).peer.get_end_ledger_mut().unwrap().list_reports(now);
            network.start_origin(origin);
            if is_end_stored {
                network
                    .get_node(origin)
                    .peer
                    .get_end_ledger_mut()
                    .unwrap()
                    .restore_ends(now, &ends);
            }
            start_next_broadcast(network, PRIMARY);
            network.run_for(10.0);
        });
        assert_next_broadcast_continues(&mut network);
    }
}

#[test]
fn viewer_plays_nothing_of_the_next_broadcast_before_its_last_chunk_is_final() {
    let mut network = crate::start_broadcast();
    // Each viewer pings at another time.
    for viewer in VIEWERS {
        network.start_viewer(viewer);
        network.run_for(0.33);
    }
    network.run_for(8.0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(0.1);
    network.nodes.remove(&PRIMARY);
    network.run_for(0.2);
    network.start_publisher(STANDBY, 0);
    for _ in 0..4 {
        for origin in ORIGINS {
            let now = network.now;
            let ends =
                network.get_node(origin).peer.get_end_ledger_mut().unwrap().list_reports(now);
            network.start_origin(origin);
            network.get_node(origin).peer.get_end_ledger_mut().unwrap().restore_ends(now, &ends);
        }
        network.run_for(0.6);
    }
    network.run_for(8.0);
    for viewer in VIEWERS.map(|viewer| &network.nodes[&viewer]) {
        let mut signers = viewer.lines.iter().filter_map(|line| line.played);
        assert!(viewer.has_ended && signers.all(|(signer, _)| signer == PRIMARY));
    }
}

/// Ends the broadcast while a standby, whose wall clock is `clock_error_s` fast, has reached no
/// origin yet. Then it applies `restart` to every origin, and heals the partition.
fn assert_unconnected_standby_ends(restart: fn(usize) -> Action, clock_error_s: i64) {
    let actions = [
        (STANDBY_AND_VIEWER_SPLIT, 0.0),
        (Action::Restart(STANDBY), 15.0),
        (END_REQUEST, 3.0),
        (Action::Kill(PRIMARY), 0.0),
        (restart(2), 0.0),
        (restart(3), 0.0),
    ];
    let mut run = execute_with_disks(find_partition_seed(), &actions);
    step_wall_clock(&mut run, STANDBY, clock_error_s);
    run.apply_action(&Action::Heal);
    run.run_for(10.0);
    assert!(run.network.nodes[&STANDBY].has_ended, "the standby has outlived the end");
}

#[test]
fn unconnected_standby_ends_after_every_origin_reboots() {
    assert_unconnected_standby_ends(Action::Reboot, 0);
}

#[test]
fn unconnected_standby_with_a_fast_wall_clock_ends() {
    assert_unconnected_standby_ends(Action::Restart, 120);
}

#[test]
fn one_wrong_wall_clock_does_not_end_the_next_broadcast_after_a_reboot() {
    [(25, 0, 0), (0, 25, 0), (0, 0, -25)].into_iter().for_each(assert_broadcast_outlasts_a_reboot);
}

/// Known issue: both estimates of the end's age are too low, as if the end had followed the start.
#[test]
#[should_panic(expected = "errors of 0, 25 and -25 s")]
fn two_wrong_wall_clocks_do_not_end_the_next_broadcast_after_a_reboot() {
    assert_broadcast_outlasts_a_reboot((0, 25, -25));
}

fn assert_broadcast_outlasts_a_reboot((ender_error_s, lost_s, next_error_s): (i64, u64, i64)) {
    let mut run = execute_with_disks(find_partition_seed(), &[]);
    step_wall_clock(&mut run, PRIMARY, ender_error_s);
    run.run_for(1.0);
    run.apply_action(&END_REQUEST);
    run.run_for(5.0);
    run.apply_action(&Action::KillServers);
    for index in [PRIMARY, VIEWERS.start] {
        run.apply_action(&Action::Restart(index));
        step_wall_clock(&mut run, index, next_error_s);
    }
    run.run_for(40.0);
    ORIGINS.for_each(|origin| run.reboot_origin(origin, Duration::from_secs(lost_s)));
    run.run_for(15.0);
    assert_eq!(
        [PRIMARY, VIEWERS.start].map(|index| run.network.get_phase(index)),
        [Phase::Live; 2],
        "errors of {ender_error_s}, {lost_s} and {next_error_s} s"
    );
}

#[test]
fn wrong_wall_clock_of_a_publisher_spares_no_process_on_another_timeline() {
    for (ender_error_s, next_error_s) in [(-120, 0), (0, 120)] {
        let actions = [
            (STANDBY_AND_VIEWER_SPLIT, 0.0),
            (Action::Restart(VIEWERS.start), 0.0),
            (Action::Restart(STANDBY), 5.0),
        ];
        let mut run = execute_with_disks(find_partition_seed(), &actions);
        step_wall_clock(&mut run, PRIMARY, ender_error_s);
        run.run_for(1.0);
        run.apply_action(&END_REQUEST);
        run.run_for(5.0);
        [PRIMARY, 2, 3].into_iter().for_each(|index| run.apply_action(&Action::Restart(index)));
        step_wall_clock(&mut run, PRIMARY, next_error_s);
        run.run_for(5.0);
        run.apply_action(&Action::Heal);
        run.run_for(15.0);
        assert_eq!(
            [PRIMARY, STANDBY, VIEWERS.start].map(|index| run.network.get_phase(index)),
            [Phase::Live, Phase::Ended, Phase::Ended],
            "errors of {ender_error_s} and {next_error_s} s"
        );
    }
}

/// Known issue: the standby cannot tell this from
/// `resumed_origin_does_not_end_a_broadcast_on_another_timeline`.
#[test]
#[should_panic(expected = "the standby has outlived the end")]
fn standby_with_a_fast_wall_clock_that_signs_on_another_timeline_ends() {
    let actions =
        [(Action::RestartApart { publisher: STANDBY, origin: 3 }, 5.0), (END_REQUEST, 8.0)];
    let mut run = execute_with_disks(find_partition_seed(), &actions);
    step_wall_clock(&mut run, STANDBY, 120);
    [Action::Kill(PRIMARY), Action::Restart(2), Action::Heal]
        .iter()
        .for_each(|action| run.apply_action(action));
    run.run_for(10.0);
    assert!(run.ends[0].is_confirmed);
    assert!(run.network.nodes[&STANDBY].has_ended, "the standby has outlived the end");
}

/// Known issue: after the reboot, the age of the end has a tolerance of 10 s.
#[test]
#[should_panic(expected = "the viewer has outlived the end")]
fn viewer_that_is_cut_off_from_its_start_ends_after_a_reboot() {
    let actions = [
        (STANDBY_AND_VIEWER_SPLIT, 0.0),
        (Action::Kill(STANDBY), 0.0),
        (Action::Restart(VIEWERS.start), 4.0),
        (END_REQUEST, 5.0),
        (Action::KillServers, 0.0),
        (Action::Reboot(2), 0.0),
        (Action::Reboot(3), 0.0),
        (Action::Heal, 10.0),
    ];
    let run = execute_with_disks(find_partition_seed(), &actions);
    assert!(run.ends[0].is_confirmed);
    assert!(run.network.nodes[&VIEWERS.start].has_ended, "the viewer has outlived the end");
}

#[test]
fn repeated_request_ends_a_viewer_that_started_after_the_first() {
    for (repeat_delay_s, is_standby_restarted) in
        [(0.0, false), (0.0, true), (2.5, false), (2.5, true)]
    {
        let mut network = start_broadcast_with_standby(0);
        cut_off(&mut network, PRIMARY);
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.run_for(5.0);
        network.start_viewer(VIEWERS.start);
        if is_standby_restarted {
            network.start_publisher(STANDBY, 0);
        }
        network.run_for(5.0);
        network.cuts.clear();
        network.run_for(repeat_delay_s);
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.run_for(4.0);
        assert_everything_ends(&mut network);
    }
}

#[test]
fn repeated_request_spares_the_next_broadcast() {
    for is_ended_by_standby in [false, true] {
        let mut network = start_broadcast_with_standby(0);
        cut_off(&mut network, PRIMARY);
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.run_for(5.0);
        match is_ended_by_standby {
            true => assert_eq!(request_end(&mut network, STANDBY), Ok(())),
            false => network.cuts.clear(),
        }
        network.run_for(3.0);
        start_next_broadcast(&mut network, STANDBY);
        network.run_for(2.0);
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.cuts.clear();
        crate::assert_recovery(&mut network, STANDBY);
    }
}

/// Returns the last chunks of a viewer that is suspended across `end_count` ends, and of another.
fn suspend_viewer_across_ends(end_count: usize) -> [u32; 2] {
    let mut network = crate::start_broadcast();
    network.get_node(VIEWERS.start).socket_buffer = Some(Vec::new());
    for _ in 0..end_count {
        assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
        network.run_for(6.0);
        network.start_publisher(PRIMARY, 0);
        network.run_for(4.0);
    }
    network.resume_node(VIEWERS.start);
    network.run_for(6.0);
    assert!(network.nodes[&VIEWERS.start].has_ended);
    [0, 1].map(|i| network.nodes[&(VIEWERS.start + i)].lines.last().expect("it has played").chunk)
}

#[test]
fn viewer_that_is_suspended_across_two_ends_stops_at_the_first() {
    let [own, expected] = suspend_viewer_across_ends(2);
    assert_eq!(own, expected);
}

#[test]
fn viewer_whose_end_the_origins_have_discarded_reports_no_chunk_after_it() {
    let [own, expected] = suspend_viewer_across_ends(5);
    assert!(own <= expected, "the viewer has reported chunks after its end");
}

/// Known issue: only a majority of an origin's viewers can restore a clock that the servers have lost.
#[test]
#[should_panic(expected = "the viewer has renumbered")]
fn viewer_among_new_viewers_keeps_the_signed_numbers_after_every_server_restarts() {
    let mut network = crate::start_broadcast();
    network.nodes.retain(|index, _| *index == VIEWERS.start);
    network.start_origin(ORIGINS.start);
    VIEWERS.skip(1).for_each(|viewer| network.start_viewer(viewer));
    network.run_for(5.0);
    network.start_publisher(PRIMARY, 0);
    network.run_for(15.0);
    let renumberings = network.nodes[&VIEWERS.start].list_renumberings();
    assert!(renumberings.is_empty(), "the viewer has renumbered");
}

#[test]
fn viewers_end_if_every_server_stops_before_the_last_chunk() {
    let mut network = crate::start_broadcast();
    let now = network.now;
    // The SRT latency can be 8 s.
    assert_eq!(network.get_node(PRIMARY).request_end(now, 40), Ok(()));
    network.run_for(5.0);
    network.nodes.retain(|index, _| VIEWERS.contains(index));
    let live_chunk = network.get_status(VIEWERS.start).stream_time_ms.unwrap() / 200;
    network.run_for(8.0);
    assert_everything_ends(&mut network);
    for viewer in VIEWERS {
        let played = network.nodes[&viewer].lines.iter().rfind(|line| line.played.is_some());
        assert!(u64::from(played.unwrap().chunk) + 2 >= live_chunk, "viewer {viewer}: {played:?}");
    }
}

#[test]
fn viewers_end_if_the_origins_drain_right_after_the_confirmation() {
    for (buffered_count, is_publisher_stopped) in [(2, false), (2, true), (40, false)] {
        let mut network = crate::start_broadcast();
        let now = network.now;
        assert_eq!(network.get_node(PRIMARY).request_end(now, buffered_count), Ok(()));
        network.run_for(0.05);
        network.nodes.retain(|&index, _| index != PRIMARY || !is_publisher_stopped);
        let now = network.now;
        ORIGINS.for_each(|origin| network.get_node(origin).peer.start_drain(now));
        network.run_for(3.2);
        network.nodes.retain(|index, _| VIEWERS.contains(index));
        network.run_for(8.0);
        assert_everything_ends(&mut network);
    }
}

#[test]
fn waiting_viewers_end_if_the_origins_drain_right_after_the_confirmation() {
    let mut network = Network::default();
    network.start_origins();
    network.start_publisher(PRIMARY, 0);
    network.get_node(PRIMARY).source.has_chunk = false;
    network.start_viewers();
    network.run_for(8.0);
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(0.05);
    let now = network.now;
    ORIGINS.for_each(|origin| network.get_node(origin).peer.start_drain(now));
    for _ in 0..32 {
        network.run_for(0.1);
        network.nodes.retain(|_, node| !node.peer.is_drained());
    }
    assert!(ORIGINS.into_iter().all(|origin| !network.nodes.contains_key(&origin)));
    network.run_for(8.0);
    assert_everything_ends(&mut network);
}

#[test]
fn origin_that_is_cut_off_during_the_buffered_input_does_not_shorten_it() {
    for origin in ORIGINS {
        let mut network = crate::start_broadcast();
        let live_chunk = network.get_status(PRIMARY).stream_time_ms.unwrap() / 200;
        let now = network.now;
        assert_eq!(network.get_node(PRIMARY).request_end(now, 40), Ok(()));
        network.run_for(0.3);
        network.cuts.extend([(PRIMARY, origin), (ORIGINS.start, ORIGINS.start + 1)]);
        network.run_for(15.0);
        for viewer in VIEWERS {
            let node = &network.nodes[&viewer];
            let last_chunk = u64::from(node.lines.last().unwrap().chunk);
            assert_eq!((last_chunk, node.has_ended), (live_chunk + 41, true), "viewer {viewer}");
        }
    }
}

#[test]
fn relayed_buffered_input_plays_at_a_viewer_that_reaches_only_a_cut_off_origin() {
    let (viewer, [fed_origin, cut_origin]) = (VIEWERS.end - 1, [ORIGINS.start, ORIGINS.start + 1]);
    for seed in 0..8 {
        let mut network: Network = Network::new(Topology::default(), seed);
        network.start_origins();
        network.start_publisher(PRIMARY, 0);
        network.start_viewers();
        network.run_for(15.0);
        // The viewer keeps the neighbours that it has met through either origin.
        network.cuts.insert((fed_origin, viewer));
        network.run_for(10.0);
        let live_chunk = network.get_status(PRIMARY).stream_time_ms.unwrap() / 200;
        let now = network.now;
        assert_eq!(network.get_node(PRIMARY).request_end(now, 40), Ok(()));
        network.run_for(0.3);
        network.cuts.extend([(PRIMARY, cut_origin), (fed_origin, cut_origin)]);
        network.run_for(8.5 + PLAYOUT_DELAY_S);
        for viewer in VIEWERS {
            let node = &network.nodes[&viewer];
            let last_chunk = u64::from(node.lines.last().unwrap().chunk);
            let expected = (live_chunk + 41, true);
            assert_eq!((last_chunk, node.has_ended), expected, "seed {seed}, viewer {viewer}");
        }
    }
}

/// Known issue: a viewer learns of an end only from an origin's answer to its ping.
#[test]
#[should_panic(expected = "still waits for an origin")]
fn viewers_end_if_every_origin_is_killed_right_after_the_confirmation() {
    let mut network = crate::start_broadcast();
    assert_eq!(request_end(&mut network, PRIMARY), Ok(()));
    network.run_for(0.05);
    for origin in ORIGINS {
        let now = network.now;
        let ledger = network.get_node(origin).peer.get_end_ledger_mut().unwrap();
        assert_eq!(ledger.list_reports(now).len(), 1, "origin {origin} lacks the end");
    }
    network.nodes.retain(|index, _| !ORIGINS.contains(index));
    network.run_for(30.0);
    for viewer in VIEWERS {
        assert!(network.nodes[&viewer].has_ended, "viewer {viewer} still waits for an origin");
    }
}

/// Known issue: the viewer's clock omits the pause, so it takes the missed chunks for a gap of the feed.
#[test]
#[should_panic(expected = "the feed is blamed")]
fn viewer_whose_host_pauses_does_not_blame_the_feed() {
    let mut network = crate::start_broadcast();
    pause_origins(&mut network, &[VIEWERS.start], |network| {
        network.run_for(10.0);
        network.nodes.remove(&PRIMARY);
        network.run_for(2.0);
        network.start_origins();
        network.run_for(3.0);
    });
    network.run_for(8.0);
    let lines = &network.nodes[&VIEWERS.start].lines;
    // The first 25 skipped chunks were published while the feed ran.
    let reasons: Vec<_> = lines.iter().filter_map(|line| line.skip_reason).take(25).collect();
    assert!(!reasons.contains(&SkipReason::NoFeed), "the feed is blamed: {reasons:?}");
}

#[test]
fn viewer_whose_host_pauses_across_the_end_reports_every_chunk() {
    for lead_s in [1.0, 8.0, 20.0] {
        let mut network = crate::start_broadcast();
        pause_origins(&mut network, &[VIEWERS.start], |network| {
            network.run_for(lead_s);
            assert_eq!(request_end(network, PRIMARY), Ok(()));
            network.run_for(10.0);
        });
        network.run_for(5.0);
        assert_everything_ends(&mut network);
        let [own, other] = [VIEWERS.start, VIEWERS.start + 1]
            .map(|viewer| network.nodes[&viewer].lines.last().unwrap().chunk);
        assert_eq!(own, other, "the pause began {lead_s} s before the end");
    }
}
