//! What must hold after every random schedule.
//!
//! The network itself checks that no two processes share an epoch, every played byte, that each
//! viewer's chunk numbers are consecutive, and that no two contents are reported under one identity.

use std::sync::atomic::{AtomicU64, Ordering};

use tollbridge_proto::stream::{Epoch, Timeline};
use tollbridge_proto::{Duration, Instant, Phase};

use crate::network::PLAYOUT_DELAY_S;
use crate::schedule::{Action, End, Run, Schedule};

/// The schedules of an ordinary run. `TOLLBRIDGE_SCHEDULES=FIRST..END` selects other seeds.
const SEEDS: std::ops::Range<u64> = 0..500;
/// After the repair, one publisher feeds every origin within this time.
const CONVERGENCE_S: f64 = 3.0;
/// A viewer waits 5 s for a lost timeline, and then a keyframe interval and the playout delay.
const SETTLING_S: f64 = 12.0;
/// A process that starts less than this before an end may count as one of the next broadcast.
const END_MARGIN: Duration = Duration::from_millis(500);

type Verdict = Result<(), String>;

#[test]
fn random_schedules_keep_every_invariant() {
    let seeds = std::env::var("TOLLBRIDGE_SCHEDULES").map_or(SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("TOLLBRIDGE_SCHEDULES is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let next_seed = AtomicU64::new(seeds.start);
    let check_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| seeds.contains(seed));
        let schedules = seeds.map(Schedule::generate);
        schedules.filter_map(|s| Some(format!("{}\n  {s:?}", check_schedule(&s).err()?))).collect()
    };
    let failures: Vec<String> = std::thread::scope(|scope| {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(check_seeds)).collect();
        threads.into_iter().flat_map(|thread| -> Vec<_> { thread.join().unwrap() }).collect()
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
    wait_until(&mut run, CONVERGENCE_S, check_one_signer)?;
    wait_until(&mut run, SETTLING_S, |run| {
        check_ends_are_final(run)?;
        check_healthiest_signs(run)?;
        check_viewers_play(run, repaired_s)
    })?;
    check_only_ends_stop(&run)?;
    check_running_timeline_survives(&run)?;
    check_renumberings(&run, schedule)
}

fn wait_until(run: &mut Run, timeout_s: f64, check: impl Fn(&Run) -> Verdict) -> Verdict {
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

/// A frozen picture is not on air while another publisher has a moving one.
fn check_healthiest_signs(run: &Run) -> Verdict {
    check_one_signer(run)?;
    let (frozen, moving): (Vec<_>, Vec<_>) = (list_active_publishers(run).into_iter())
        .partition(|index| run.network.nodes[index].source.is_picture_frozen);
    match frozen.iter().find(|&&index| run.network.get_phase(index) == Phase::Live) {
        Some(index) if !moving.is_empty() => Err(format!("frozen publisher {index} is live")),
        _ => Ok(()),
    }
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

/// Once an origin has confirmed an end, it stops every publisher and viewer that started before
/// it, unless every origin that held it has lost its memory.
fn check_ends_are_final(run: &Run) -> Verdict {
    let is_held =
        |end: &&End| (end.is_confirmed && !end.has_lost_origin) || !end.holders.is_empty();
    let Some(end) = run.ends.iter().rfind(is_held) else { return Ok(()) };
    for (index, node) in &run.network.nodes {
        let is_origin = run.network.topology.origins.contains(index);
        if !is_origin && node.started_at + END_MARGIN < end.requested_at && !node.has_ended {
            // A viewer learns of the end together with the clock, which no server may have left.
            let has_clock = |origin| run.network.get_status(origin).stream_time_ms.is_some();
            if run.network.topology.origins.clone().any(has_clock) {
                return Err(format!("node {index} outlived {end:?}"));
            }
        }
    }
    Ok(())
}

/// No end stops a process that started after its request and its last chunk.
fn check_only_ends_stop(run: &Run) -> Verdict {
    for (index, node) in run.network.nodes.iter().filter(|(_, node)| node.has_ended) {
        let is_cause = |end: &End| {
            let signed_at = run.network.last_chunk_times.get(&end.process);
            node.started_at <= signed_at.map_or(end.requested_at, |at| *at + END_MARGIN)
        };
        if !run.ends.iter().any(is_cause) {
            return Err(format!("node {index} ended without a cause: {:?}", run.ends));
        }
    }
    Ok(())
}

/// The first timeline is the last, unless it has gone without a chunk for seconds.
fn check_running_timeline_survives(run: &Run) -> Verdict {
    let timelines = || run.network.publication_times.values();
    let first = timelines().min_by_key(|times| times[0]).ok_or("nothing was published")?;
    let last_at = |times: &Vec<Instant>| times[times.len() - 1];
    let has_gap =
        first.array_windows().any(|[earlier, later]| *later - *earlier > Duration::from_secs(4));
    // A publisher that is cut off signs on, and may be killed before any origin hears of it.
    let is_signer_alive =
        run.network.publishers_by_epoch.iter().any(|(epoch, (index, started_at))| {
            run.network.publication_times[&epoch.timeline] == *first
                && run.network.nodes[index].started_at == *started_at
                && run.epochs_at_repair.contains(&epoch.number)
        });
    let is_replaced = timelines().any(|times| last_at(times) > last_at(first));
    if !has_gap && is_signer_alive && run.ends.is_empty() && is_replaced {
        return Err("a new timeline replaced the running one".into());
    }
    Ok(())
}

/// Whatever restarts, viewers report the signed chunk numbers. Behind a cut or a pause they may
/// renumber, but only for an older timeline or after 5 s without a chunk.
fn check_renumberings(run: &Run, schedule: &Schedule) -> Verdict {
    let is_restart = |(action, _): &(Action, f64)| {
        matches!(
            action,
            Action::Restart(_)
                | Action::RestartApart { .. }
                | Action::Kill(_)
                | Action::KillServers
        )
    };
    let may_renumber = !schedule.is_connected && schedule.actions.iter().any(is_restart);
    let (offsets_s, times) = (&run.network.offsets_s, &run.network.publication_times);
    // A timeline that continues the numbers of another is as young as its own first chunk.
    let is_older = |new: Epoch, old: Epoch| {
        let is_aligned =
            |timeline: &&Timeline| (offsets_s[*timeline] - offsets_s[&old.timeline]).abs() < 2.0;
        offsets_s
            .keys()
            .filter(is_aligned)
            .any(|timeline| times[&new.timeline][0] < times[timeline][0])
    };
    for index in run.network.topology.viewers.clone() {
        for [earlier, later] in run.network.nodes[&index].list_renumberings() {
            let is_explained =
                later.epoch.zip(earlier.epoch).is_some_and(|(new, old)| is_older(new, old))
                    || later.time_s - (earlier.time_s - PLAYOUT_DELAY_S) > 5.0;
            if !may_renumber || !is_explained {
                return Err(format!("viewer {index}: {later:?} follows {earlier:?}"));
            }
        }
    }
    Ok(())
}
