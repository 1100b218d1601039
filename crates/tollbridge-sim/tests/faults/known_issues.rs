//! Open faults that the checker's verdicts do not show. Each workload makes one kind frequent, so that
//! it shows on several seeds whatever the course of a run.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;
use tollbridge_netem::{LinkId, Scenario};

use crate::harness::{AllLayersRun, BaseLayerRun, PLAYOUT_DELAY_S, build_audience, build_options};

fn start_scenario(name: &str, seed: u64) -> AllLayersRun {
    let path = format!("{}/../../scenarios/known-issues/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let scenario = Scenario { seed, ..Scenario::load_file(Path::new(&path)).unwrap() };
    AllLayersRun::new(&scenario, build_options())
}

/// Requires that each viewer first plays a chunk that was published at most 1 s after its join.
fn assert_timely_first_pictures(scenario_name: &str) {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_scenario(scenario_name, seed);
        run.run_until(25.0);
        let delays_s = run.list_links(PeerRole::Viewer).into_iter().map(|link| {
            let delay = run.get_log(link).first_picture_delay;
            (format!("link {}", link.0), delay.map_or(f64::INFINITY, |delay| delay.as_secs_f64()))
        });
        checks.check_each("time to the first picture in s", delays_s, ..1.0 + PLAYOUT_DELAY_S);
    });
}

fn assert_no_skip(scenario_name: &str, interval_s: Range<f64>) {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_scenario(scenario_name, seed);
        run.play_until(interval_s.end);
        run.check_no_skip(checks, &run.list_links(PeerRole::Viewer), interval_s.clone());
    });
}

/// Known issue: a viewer with 400 kbit/s has only 50 kbit/s to catch up with.
#[test]
fn each_slow_viewer_has_its_first_picture_within_4_s() {
    assert_timely_first_pictures("slow-joins");
}

/// Known issue: the newcomers' backlogs exceed the origin's uplink, and none relays before it has caught up.
#[test]
fn each_viewer_of_a_join_burst_has_its_first_picture_within_4_s() {
    assert_timely_first_pictures("join-burst");
}

/// Known issue: the backlog of a join leaves no rate for the recovery from a parent's crash.
#[test]
fn crash_is_hidden_from_slow_viewers_that_have_just_joined() {
    assert_no_skip("crash-above-slow-joins", 14.0..22.0);
}

/// Known issue: a viewer that stops for over 250 ms skips chunks that it holds.
#[test]
fn pause_of_600_ms_costs_no_chunk() {
    assert_no_skip("short-pauses", 15.0..25.0);
}

/// Known issue: a queue of 40 ms resembles the pacer's own, so the relay does not yield.
#[test]
fn relay_leaves_nine_tenths_of_its_uplink_to_an_upload_behind_a_short_queue() {
    check_seeds(&SEEDS, |seed, checks| {
        let (start_s, end_s, uplink_kbps) = (20.0, 44.0, 10_000);
        let mut run = start_scenario("upload-behind-short-queue", seed);
        run.run_until(start_s);
        let mut relays = run.list_links(PeerRole::Viewer);
        relays.retain(|&link| {
            run.simulation.get_state(link).unwrap().uplink.as_kbps() == uplink_kbps
        });
        assert!(!relays.is_empty(), "seed {seed} has no relay");
        let count_bytes = |run: &AllLayersRun| run.sum_statuses(&relays, |s| s.counters.sent.media);
        let earlier_bytes = count_bytes(&run);
        run.run_until(end_s);
        let sent_kbps = (count_bytes(&run) - earlier_bytes) as f64 * 8e-3 / (end_s - start_s);
        let share = sent_kbps / (uplink_kbps as f64 * relays.len() as f64);
        checks.check_value("share of the uplink", share, ..=0.1);
    });
}

#[test]
fn viewers_lose_at_most_one_layer_when_the_audience_doubles() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_scenario("audience-doubling", seed);
        run.run_until(24.0);
        let viewers = run.list_links(PeerRole::Viewer);
        let get_mean_layer_count = |run: &AllLayersRun| {
            run.sum_statuses(&viewers, |s| s.played_layer_count as u64) as f64
                / viewers.len() as f64
        };
        let earlier_count = get_mean_layer_count(&run);
        let losses = (25..40).map(|time_s| {
            run.run_until(time_s.into());
            (format!("at {time_s} s"), earlier_count - get_mean_layer_count(&run))
        });
        checks.check_each("lost layers per viewer", losses, ..=1.0);
    });
}

#[test]
fn moves_form_no_loop_in_the_base_tree() {
    check_seeds(&Vec::from_iter(1..=24), |seed, checks| {
        let mut run = BaseLayerRun::new(&build_audience(seed, 300, 41.0), build_options());
        let counts = (1..800).map(|step| {
            let time_s = f64::from(step) / 20.0;
            run.run_until(time_s);
            if step % 200 == 0 {
                let restart = Operation::Restart { duration_s: 5.0 };
                run.simulation.apply_operation(&run.list_links(PeerRole::Origin)[1..], restart);
            }
            let viewers = run.list_links(PeerRole::Viewer).into_iter();
            let parents: BTreeMap<_, _> =
                viewers.filter_map(|link| Some((link, run.find_parent(link, 0)?))).collect();
            let is_in_loop = |link: &&LinkId| {
                let ancestors = std::iter::successors(parents.get(link), |a| parents.get(a));
                ancestors.take(parents.len()).any(|ancestor| ancestor == *link)
            };
            (format!("at {time_s} s"), parents.keys().filter(is_in_loop).count())
        });
        checks.check_each("viewers in a loop", counts, ..=0);
    });
}

/// Known issue: an origin takes the queues of its many throttled children for its own uplink's.
#[test]
fn throttled_downlinks_leave_the_uplink_estimate_of_an_origin() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_scenario("throttled-downlinks", seed);
        run.run_until(10.0);
        let origins = run.list_links(PeerRole::Origin);
        let mut low_count = 0;
        for time_s in 10..70 {
            run.run_until(time_s.into());
            let is_low = |link: &&LinkId| run.get_status(**link).uplink_estimate_kbps < 10_000;
            low_count += origins.iter().filter(is_low).count();
        }
        checks.check_value("seconds below a quarter of the uplink", low_count, ..=1);
    });
}
