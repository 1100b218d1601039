//! A large audience, most of which has no session with an origin.

use tollbridge_gate::{Checks, SEEDS, check_seeds};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;
use tollbridge_netem::{Fault, LinkId, Scenario};
use tollbridge_proto::{Phase, SkipReason};

use crate::harness::{
    BaseLayerRun, PROMISED_GAP_S, build_audience, build_fiber_audience, build_options, check_links,
};

pub const VIEWER_COUNT: u32 = 150;
pub const ORIGIN_COUNT: u32 = 2;
/// For each origin. It samples about one viewer in seven.
pub const SAMPLE_SIZE: u32 = 12;
const EVENT_S: f64 = 18.0;

/// Returns an audience whose origins can supply a tenth of it.
pub fn build_large_audience(seed: u64, viewer_count: u32, duration_s: f64) -> Scenario {
    let mut scenario = build_audience(seed, viewer_count, duration_s);
    scenario.origins.count = ORIGIN_COUNT;
    scenario.origins.uplink_kbps = f64::from(viewer_count) * 20.0;
    scenario
}

/// Runs until [`EVENT_S`], and requires that most viewers have detached.
fn start_run(scenario: &Scenario, sample_size: u32, checks: &mut Checks) -> BaseLayerRun {
    let mut run = BaseLayerRun::new(scenario, build_options());
    run.run_until(0.2);
    set_sample_size(&run, sample_size);
    run.run_until(EVENT_S);
    let share = list_detached(&run).len() as f64 / f64::from(scenario.viewers);
    checks.check_value("precondition: detached share", share, 0.5..);
    run
}

fn start_default_run(seed: u64, checks: &mut Checks) -> BaseLayerRun {
    start_run(&build_large_audience(seed, VIEWER_COUNT, 90.0), SAMPLE_SIZE, checks)
}

fn set_sample_size(run: &BaseLayerRun, sample_size: u32) {
    for link in run.list_links(PeerRole::Origin) {
        run.simulation.inspect_peer(link, |peer| peer.sample_size.set(Some(sample_size))).unwrap();
    }
}

fn list_detached(run: &BaseLayerRun) -> Vec<LinkId> {
    let mut viewers = run.list_links(PeerRole::Viewer);
    viewers.retain(|&link| run.get_status(link).is_detached);
    viewers
}

/// Runs until `time_s`, and returns the share of the detached viewers that have looked for an origin.
fn measure_return_share(run: &mut BaseLayerRun, start_s: f64, end_s: f64) -> f64 {
    let mut detached = list_detached(run);
    let initial_count = detached.len();
    for step in 1..=((end_s - start_s) * 10.0) as u32 {
        run.run_until(start_s + f64::from(step) / 10.0);
        detached.retain(|&link| run.simulation.get_status(link).is_none_or(|own| own.is_detached));
    }
    1.0 - detached.len() as f64 / initial_count as f64
}

#[test]
fn origins_hold_a_sample_of_the_audience_and_count_all_of_it() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_default_run(seed, checks);
        run.play_until(EVENT_S);
        let (viewers, origins) =
            (run.list_links(PeerRole::Viewer), run.list_links(PeerRole::Origin));
        run.check_no_skip(checks, &viewers, 10.0..EVENT_S);
        check_links(checks, "is live", &viewers, |link| run.get_status(link).phase == Phase::Live);
        let session_count = run.sum_statuses(&origins, |status| status.neighbour_count as u64);
        checks.check_value("origin sessions", session_count, ..=u64::from(VIEWER_COUNT) * 2 / 5);
        let audience = run.get_status(LinkId::PUBLISHER).audience;
        let deviation = f64::from(VIEWER_COUNT * (audience.sampling_interval - 1)).sqrt();
        let error = audience.get_viewer_count().abs_diff(VIEWER_COUNT.into()) as f64 / deviation;
        checks.check_value("error of the count in standard deviations", error, ..4.0);

        // The count does not dip while the viewers return to an unlimited sample.
        set_sample_size(&run, VIEWER_COUNT);
        let counts = (22..48).map(|time_s| {
            run.run_until(time_s.into());
            run.get_status(LinkId::PUBLISHER).audience.get_viewer_count()
        });
        let counts: Vec<_> = counts.collect();
        let min_count = audience.get_viewer_count().min(VIEWER_COUNT.into()) * 9 / 10;
        checks.check_value("least count", *counts.iter().min().unwrap(), min_count..);
        let error = counts.last().unwrap().abs_diff(VIEWER_COUNT.into());
        checks.check_value("final error of the count", error, ..=0);
    });
}

#[test]
fn promise_3_holds_when_70_percent_of_a_detached_audience_crash() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_default_run(seed, checks);
        let viewers = run.list_links(PeerRole::Viewer);
        let (crashed, survivors): (Vec<LinkId>, Vec<_>) =
            viewers.iter().partition(|link| link.0 % 10 < 7);
        run.simulation.apply_operation(&crashed, Operation::Crash);
        run.play_until(EVENT_S + 8.0);
        run.check_gaps(checks, &survivors, EVENT_S - 1.0..EVENT_S + 8.0, PROMISED_GAP_S);
    });
}

#[test]
fn most_detached_viewers_replace_the_largest_relays_without_an_origin() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_default_run(seed, checks);
        let mut viewers = run.list_links(PeerRole::Viewer);
        viewers.sort_by_key(|&link| run.get_status(link).stripes.first().map(|s| s.subtree_size));
        let crashed = viewers.split_off(viewers.len() - 5);
        run.simulation.apply_operation(&crashed, Operation::Crash);
        let share = measure_return_share(&mut run, EVENT_S, EVENT_S + 6.0);
        checks.check_value("returning share", share, ..0.5);
        run.play_until(EVENT_S + 6.0);
        run.check_no_skip(checks, &viewers, EVENT_S - 1.0..EVENT_S + 6.0);
    });
}

#[test]
fn promise_3_holds_when_the_address_of_a_detached_viewer_changes() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_default_run(seed, checks);
        run.simulation.apply_operation(&list_detached(&run)[..10], Operation::Rebind);
        run.play_until(EVENT_S + 8.0);
        let viewers = run.list_links(PeerRole::Viewer);
        run.check_gaps(checks, &viewers, EVENT_S - 1.0..EVENT_S + 8.0, PROMISED_GAP_S);
    });
}

#[test]
fn detached_viewers_report_an_outage_of_the_feed_and_follow_the_next_epoch_without_an_origin() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_default_run(seed, checks);
        let (viewers, restart_s) = (run.list_links(PeerRole::Viewer), EVENT_S + 12.0);
        run.simulation.crash_publisher();
        let share = measure_return_share(&mut run, EVENT_S, restart_s);
        checks.check_value("returning share in the outage", share, ..0.1);
        run.simulation.start_publisher();
        let share = measure_return_share(&mut run, restart_s, restart_s + 5.0);
        checks.check_value("returning share after it", share, ..0.1);
        run.play_until(restart_s + 5.0);
        check_links(checks, "the outage is 60 NoFeed skips", &viewers, |link| {
            let log = run.get_log(link);
            log.iter_lines(&(EVENT_S..restart_s))
                .map(|line| line.outcome)
                .eq([Err(SkipReason::NoFeed); 60])
        });
        run.check_no_skip(checks, &viewers, restart_s + 1.0..restart_s + 5.0);
    });
}

#[test]
fn detached_viewers_end_with_the_last_chunk_even_if_they_miss_it() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_default_run(seed, checks);
        let (viewers, detached) = (run.list_links(PeerRole::Viewer), list_detached(&run));
        let paused = &detached[..5];
        run.simulation.apply_operation(paused, Operation::Pause { duration_s: 6.0 });
        run.run_until(EVENT_S + 2.0);
        run.simulation.end_broadcast();
        let share = measure_return_share(&mut run, EVENT_S + 2.0, EVENT_S + 5.8);
        checks.check_value("returning share", share, ..0.1);
        check_links(checks, "ends on time", &viewers, |link| {
            paused.contains(&link) || run.get_log(link).has_ended
        });
        run.run_until(EVENT_S + 9.0);
        check_links(checks, "ends with the last chunk", &viewers, |link| {
            let log = run.get_log(link);
            log.has_ended && log.lines.last().unwrap().get_publication_s() == EVENT_S + 2.0
        });
    });
}

#[test]
fn detached_viewers_have_the_base_layer_within_3_s_of_a_restart_of_all_origins() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_default_run(seed, checks);
        let (viewers, restart_s) = (run.list_links(PeerRole::Viewer), EVENT_S + 8.0);
        let origins = run.list_links(PeerRole::Origin);
        run.simulation.apply_operation(&origins, Operation::Restart { duration_s: 8.0 });
        run.play_until(restart_s + 6.0);
        check_links(checks, "skips as disconnected", &viewers, |link| {
            let log = run.get_log(link);
            log.iter_lines(&(EVENT_S + 0.4..restart_s - 3.0))
                .all(|line| line.outcome == Err(SkipReason::Disconnected))
        });
        run.check_no_skip(checks, &viewers, restart_s + 1.0..restart_s + 6.0);
    });
}

/// Returns the error of the stream clock of `link` at `time_s`, in ms.
fn get_clock_error_ms(run: &BaseLayerRun, link: LinkId, time_s: f64) -> u64 {
    run.get_status(link).stream_time_ms.unwrap().abs_diff((time_s * 1e3) as u64)
}

/// On fibre and without a queue at the origin, the round trips leave a smaller error than the drift of minutes. One origin samples about
/// one viewer in eight, so the others stay away for about 1,000 s.
fn start_long_run(seed: u64, checks: &mut Checks) -> BaseLayerRun {
    let mut scenario = build_fiber_audience(seed, 32, 600.0);
    (scenario.origins.count, scenario.origins.uplink_kbps) = (1, 50_000.0);
    start_run(&scenario, 4, checks)
}

#[test]
fn neighbours_correct_the_drift_of_detached_viewers() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_long_run(seed, checks);
        run.run_until(400.0);
        // Uncorrected, a clock drifts by up to 50 ppm of 390 s, which is 19 ms.
        let errors_ms = (list_detached(&run).into_iter())
            .map(|link| (format!("link {}", link.0), get_clock_error_ms(&run, link, 400.0)));
        checks.check_each("clock error in ms", errors_ms, ..=15);
    });
}

#[test]
fn lying_neighbours_move_a_clock_only_within_the_drift_since_the_last_visit() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_long_run(seed, checks);
        let viewers = run.list_links(PeerRole::Viewer);
        let (liars, honest): (Vec<LinkId>, Vec<_>) =
            viewers.iter().partition(|link| link.0 % 4 == 0);
        let operation = Operation::Misbehave { duration_s: 500.0, fault: Fault::FalseClock };
        run.simulation.apply_operation(&liars, operation);
        let mut max_error_ms = 0;
        for time_s in (20..=200).step_by(5) {
            run.run_until(time_s.into());
            let errors_ms =
                honest.iter().map(|&link| get_clock_error_ms(&run, link, time_s.into()));
            max_error_ms = errors_ms.fold(max_error_ms, u64::max);
        }
        // 200 ppm of 200 s, the true drift, and half of a round trip of at most 60 ms.
        checks.check_value("clock error in ms", max_error_ms, ..=40 + 10 + 30);
        run.play_until(200.0);
        run.check_no_skip(checks, &honest, EVENT_S..200.0);
    });
}
