//! What must hold after every random schedule.
//!
//! The network itself checks that no two processes share an epoch, every played byte, that each
//! viewer's chunk numbers are consecutive, and that no two contents are reported under one identity.

use std::sync::atomic::{AtomicU64, Ordering};

use tollbridge_proto::stream::Epoch;
use tollbridge_proto::{Duration, Instant, Phase};

use crate::network::PLAYOUT_DELAY_S;
use crate::node::read_clock;
use crate::run::{End, Run};
use crate::schedule::{Action, Schedule, WARM_UPS_S};

/// The schedules of an ordinary run. `TOLLBRIDGE_SCHEDULES=FIRST..END` selects other seeds.
const SEEDS: std::ops::Range<u64> = 0..500;
/// After the repair, one publisher feeds every origin within this time.
const CONVERGENCE_S: f64 = 3.0;
/// A viewer waits 5 s for a lost timeline, and then a keyframe interval and the playout delay.
const SETTLING_S: f64 = 12.0;
/// A process that starts less than this before an end may count as one of the next broadcast.
const END_MARGIN: Duration = Duration::from_millis(500);
/// The same if only the wall clocks give the age of the end.
const REBOOT_MARGIN: Duration = Duration::from_millis(10_500);

pub type Verdict = Result<(), String>;

#[test]
fn random_schedules_keep_every_invariant() {
    check_schedules(Schedule::generate);
}

/// Known issue: after a split in a timeline's first 3 s, a younger one can settle first and replace it.
#[test]
#[should_panic(expected = "a new timeline replaced the running one")]
fn unsettled_timeline_survives_a_split() {
    let actions = vec![
        (Action::Split { side_mask: 1, is_one_way: false }, 0.0),
        (Action::RestartApart { publisher: 1, origin: 3 }, 7.0),
    ];
    let schedule = Schedule { counts: [2; 3], warm_up_s: 2.0, actions, ..Schedule::generate(0) };
    let mut run = Run::execute(&schedule);
    run.repair_faults();
    run.run_for(SETTLING_S);
    check_running_timeline_survives(&run, false).unwrap();
}

#[test]
fn takeover_does_not_restart_the_settling_of_a_timeline() {
    for seed in 0..8 {
        let actions = vec![(Action::RequestTakeover(1), 1.5)];
        let schedule = Schedule { counts: [2; 3], actions, ..generate_unsettled_schedule(seed) };
        let run = Run::execute(&schedule);
        assert_eq!(run.network.get_phase(1), Phase::Live, "seed {seed}");
        for origin in run.network.topology.origins.clone() {
            let node = &run.network.nodes[&origin];
            let is_settled = node.peer.is_timeline_settled(read_clock(node.clock, run.network.now));
            assert!(is_settled, "seed {seed}: origin {origin} has not settled the timeline");
        }
    }
}

fn generate_unsettled_schedule(seed: u64) -> Schedule {
    Schedule { warm_up_s: WARM_UPS_S[0], ..Schedule::generate(seed) }
}

#[test]
fn random_schedules_on_an_unsettled_timeline_keep_every_invariant() {
    check_schedules(generate_unsettled_schedule);
}

#[test]
fn random_schedules_of_consecutive_broadcasts_keep_every_invariant() {
    check_schedules(Schedule::generate_with_broadcasts);
}

fn check_schedules(generate_schedule: fn(u64) -> Schedule) {
    check_seeds(|seed| {
        let schedule = generate_schedule(seed);
        check_schedule(&schedule).map_err(|error| format!("{error}\n  {schedule:?}"))
    });
}

/// Asserts that `check_seed` passes for every seed of [`SEEDS`], or of `TOLLBRIDGE_SCHEDULES`.
pub fn check_seeds(check_seed: impl Fn(u64) -> Verdict + Sync) {
    let seeds = std::env::var("TOLLBRIDGE_SCHEDULES").map_or(SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("TOLLBRIDGE_SCHEDULES is FIRST..END");
        first.parse().expect("a seed is a number")..end.parse().expect("a seed is a number")
    });
    let next_seed = AtomicU64::new(seeds.start);
    let list_failures = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| seeds.contains(seed));
        seeds.filter_map(|seed| check_seed(seed).err()).collect()
    };
    let failures: Vec<String> = std::thread::scope(|scope| {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(list_failures)).collect();
        threads
            .into_iter()
            .flat_map(|thread| -> Vec<_> { thread.join().expect("no schedule panics") })
            .collect()
    });
    assert!(
        failures.is_empty(),
        "{} of {seeds:?} failed:\n{}",
        failures.len(),
        failures.join("\n")
    );
}

fn check_schedule(schedule: &Schedule) -> Verdict {
    let mut run = Run::execute(schedule);
    run.repair_faults();
    let repaired_s = run.network.get_time_s();
    wait_until(&mut run, CONVERGENCE_S, |run| check_one_signer(run))?;
    wait_until(&mut run, SETTLING_S, |run| {
        check_ends_are_final(run)?;
        check_healthiest_signs(run)?;
        check_latest_selection_holds(run)?;
        check_viewers_play(run, repaired_s)
    })?;
    check_only_ends_stop(&run)?;
    // For an unsettled timeline, `unsettled_timeline_survives_a_split` shows the known failure.
    check_running_timeline_survives(&run, schedule.warm_up_s < WARM_UPS_S[1])?;
    check_renumberings(&run, schedule)
}

fn wait_until(run: &mut Run, timeout_s: f64, check: impl Fn(&mut Run) -> Verdict) -> Verdict {
    let deadline_s = run.network.get_time_s() + timeout_s;
    loop {
        run.run_for(0.2);
        match check(run) {
            Err(_) if run.network.get_time_s() + 0.1 < deadline_s => {}
            verdict => return verdict,
        }
    }
}

/// Returns the publishers whose broadcast continues.
fn list_active_publishers(run: &Run) -> Vec<usize> {
    let is_active = |index: &usize| {
        let node = &run.network.nodes[index];
        run.network.get_phase(*index) != Phase::Ended && !node.is_ending && !node.has_ended
    };
    (0..run.network.topology.origins.start).filter(is_active).collect()
}

/// One publisher signs, and every origin follows its epoch on its clock.
fn check_one_signer(run: &Run) -> Verdict {
    let network = &run.network;
    let get_epoch = |index| network.get_status(index).feed.and_then(|feed| feed.epoch);
    let signers: Vec<_> =
        (0..network.topology.origins.start).filter(|&i| get_epoch(i).is_some()).collect();
    let is_followed = |signer: usize| {
        let get_time_ms = |index| network.get_status(index).stream_time_ms.unwrap_or(u64::MAX);
        network.topology.origins.clone().all(|origin| {
            get_epoch(origin) == get_epoch(signer)
                && get_time_ms(origin).abs_diff(get_time_ms(signer)) < 200
        })
    };
    match signers[..] {
        [] if list_active_publishers(run).is_empty() => Ok(()),
        [signer] if is_followed(signer) => Ok(()),
        _ => Err(format!("no convergence: the signers are {signers:?}")),
    }
}

/// Neither a frozen picture nor an unselected slate is on air while a feed has a moving picture.
fn check_healthiest_signs(run: &Run) -> Verdict {
    check_one_signer(run)?;
    let (frozen, moving): (Vec<_>, Vec<_>) = (list_active_publishers(run).into_iter())
        .partition(|index| run.network.nodes[index].source.is_picture_frozen);
    let is_live = |index: &&usize| run.network.get_phase(**index) == Phase::Live;
    let (slates, feeds): (Vec<usize>, Vec<_>) = moving.iter().partition(|index| {
        let node = &run.network.nodes[index];
        node.source.priority == 0 && node.check_takeover(run.network.now).is_err()
    });
    match (frozen.iter().find(is_live), slates.iter().find(is_live)) {
        (Some(index), _) if !moving.is_empty() => Err(format!("frozen publisher {index} is live")),
        (_, Some(index)) if !feeds.is_empty() => Err(format!("slate {index} is live")),
        _ => Ok(()),
    }
}

/// A confirmed selection supersedes those that were confirmed before its request, unless its
/// publisher and an origin have both restarted.
fn check_latest_selection_holds(run: &Run) -> Verdict {
    let nodes = &run.network.nodes;
    for (&index, node) in
        nodes.iter().filter(|(_, node)| node.check_takeover(run.network.now).is_ok())
    {
        let held = run.selections.iter().rfind(|own| own.process == (index, node.started_at));
        let held = held.ok_or(format!("publisher {index} was never selected"))?;
        for later in run.selections.iter().filter(|other| other.requested_at > held.confirmed_at) {
            let has_run_since = |index: usize| nodes[&index].started_at < later.requested_at;
            let is_known = has_run_since(later.process.0)
                || run.network.topology.origins.clone().all(has_run_since);
            if later.confirmed_at != Instant::NEVER && is_known && node.unix_offset.is_some() {
                return Err(format!("{held:?} has outlasted {later:?}"));
            }
        }
    }
    Ok(())
}

/// Every viewer has ended, or has played a second of what was published after the repair.
fn check_viewers_play(run: &Run, repaired_s: f64) -> Verdict {
    let is_on_air = !list_active_publishers(run).is_empty();
    for index in run.network.topology.viewers.clone().filter(|_| is_on_air) {
        let node = &run.network.nodes[&index];
        let recent = node.lines.iter().rev().take_while(|line| line.played.is_some());
        let played_count = recent.filter(|line| line.time_s > repaired_s + PLAYOUT_DELAY_S).count();
        if !node.has_ended && played_count < 5 {
            return Err(format!("viewer {index} does not play: {:?}", node.lines.last()));
        }
    }
    Ok(())
}

/// An end that is confirmed or that an origin holds stops every publisher and viewer that started
/// before it, unless every disk that held it is lost. If the broadcast has an earlier end that
/// reached an origin first, that one counts.
fn check_ends_are_final(run: &mut Run) -> Verdict {
    let held_ends = run.list_held_ends().concat();
    for end in &run.ends {
        let is_kept = end.is_confirmed && end.lost_disk_count < end.replica_count.max(1);
        let first_ends = list_earlier_ends(run, end).filter(|other| {
            other.received_at != Instant::NEVER && other.received_at <= end.received_at + END_MARGIN
        });
        let ended_at =
            first_ends.map(|other| other.requested_at).fold(end.requested_at, Instant::min);
        // After a reboot, the age is an estimate for processes that have not met the timeline.
        let has_age = held_ends.iter().all(|report| report.age.is_some());
        for (index, node) in &run.network.nodes {
            let is_on_timeline =
                end.participants.contains(index) && run.network.offsets_s.len() == 1;
            if (is_kept || end.find_report(&held_ends).is_some())
                && (has_age || is_on_timeline || node.started_at + REBOOT_MARGIN < ended_at)
                && !run.network.topology.origins.contains(index)
                && node.started_at + END_MARGIN < ended_at
                && !node.has_ended
            {
                return Err(format!("node {index} outlived {end:?}"));
            }
        }
    }
    Ok(())
}

/// Returns the ends that were requested between the start of the publisher of `end` and its request.
fn list_earlier_ends<'a>(run: &'a Run, end: &End) -> impl Iterator<Item = &'a End> {
    run.ends.iter().filter(|other| (end.process.1..end.requested_at).contains(&other.requested_at))
}

/// No end stops a publisher that started after it, or a viewer that started after its last chunk.
/// Nor does a second end of a broadcast whose first end every origin has.
fn check_only_ends_stop(run: &Run) -> Verdict {
    let is_duplicate = |end: &End| {
        list_earlier_ends(run, end).any(|other| {
            end.process.1 + END_MARGIN < other.requested_at
                && other.replicated_at < end.requested_at
                && other.lost_disk_count == 0
                && run.network.offsets_s.len() == 1
        })
    };
    for (index, node) in run.network.nodes.iter().filter(|(_, node)| node.has_ended) {
        let is_viewer = run.network.topology.viewers.contains(index);
        let is_cause = |end: &End| {
            let signed_at = run.network.last_chunk_times.get(&end.process).filter(|_| is_viewer);
            node.started_at <= signed_at.map_or(end.requested_at, |at| *at + END_MARGIN)
        };
        if !run.ends.iter().any(|end| is_cause(end) && !is_duplicate(end)) {
            return Err(format!("node {index} ended without a cause: {:?}", run.ends));
        }
    }
    Ok(())
}

/// The first timeline is the last, unless it has gone without a chunk for seconds.
fn check_running_timeline_survives(run: &Run, is_unsettled_exempt: bool) -> Verdict {
    let timelines = || run.network.publication_times.values();
    let first = timelines().min_by_key(|times| times[0]).ok_or("nothing was published")?;
    let last_at = |times: &Vec<Instant>| times[times.len() - 1];
    let has_gap =
        first.array_windows().any(|[earlier, later]| *later - *earlier > Duration::from_secs(4));
    // A publisher that is cut off signs on, and may be killed before any origin hears of it.
    let ran_until_repair = run
        .timelines_at_repair
        .iter()
        .filter(|(_, is_settled)| *is_settled || !is_unsettled_exempt)
        .any(|(timeline, _)| run.network.publication_times[timeline] == *first);
    let is_replaced = timelines().any(|times| last_at(times) > last_at(first));
    if !has_gap && ran_until_repair && run.ends.is_empty() && is_replaced {
        return Err("a new timeline replaced the running one".into());
    }
    Ok(())
}

/// Whatever servers restart, viewers report the signed chunk numbers. Behind a cut or a pause, or
/// beside new viewers, they may renumber, but only for an older timeline or after 5 s without a chunk.
fn check_renumberings(run: &Run, schedule: &Schedule) -> Verdict {
    let is_restart = |(action, _): &(Action, f64)| {
        matches!(
            action,
            Action::Restart(_)
                | Action::RestartApart { .. }
                | Action::Reboot(_)
                | Action::ReplaceDisk(_)
                | Action::Kill(_)
                | Action::KillServers
        )
    };
    let has_new_viewer = schedule.actions.iter().any(|(action, _)| {
        matches!(action, Action::Restart(index) if run.network.topology.viewers.contains(index))
    });
    let may_renumber =
        (!schedule.is_connected || has_new_viewer) && schedule.actions.iter().any(is_restart);
    let get_start = |epoch: Epoch| run.network.publication_times[&epoch.timeline][0];
    for index in run.network.topology.viewers.clone() {
        for [earlier, later] in run.network.nodes[&index].list_renumberings() {
            let is_explained = later
                .epoch
                .zip(earlier.epoch)
                .is_some_and(|(new, old)| get_start(new) < get_start(old))
                || later.time_s - (earlier.time_s - PLAYOUT_DELAY_S) > 5.0;
            if !may_renumber || !is_explained {
                return Err(format!("viewer {index}: {later:?} follows {earlier:?}"));
            }
        }
    }
    Ok(())
}
