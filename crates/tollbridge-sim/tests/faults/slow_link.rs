//! Viewers that join on the slowest links that the promises cover.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::LinkClass;
use tollbridge_proto::Duration;

use crate::harness::{
    AllLayersRun, PLAYOUT_DELAY_S, build_audience, build_join, build_options, describe_skips,
};

const DOWNLINK_KBPS: u32 = 400;
const UPLINK_KBPS: u32 = 200;
const VIEWER_COUNT: u32 = 100;
/// The first half of the audience joins as the broadcast starts, and the rest from this time on.
const LATE_JOIN_S: f64 = 8.0;
const JOIN_DURATION_S: f64 = 4.0;
/// From a viewer's join to its first picture: that of a chunk published at most 1 s after the join.
const TARGET_DELAY_S: f64 = 1.0 + PLAYOUT_DELAY_S;
const SETTLED_S: f64 = 22.0;
const END_S: f64 = 36.0;

/// Runs until [`SETTLED_S`], and returns the run, the viewers on slow links, and the others.
fn join_audience(seed: u64) -> (AllLayersRun, Vec<LinkId>, Vec<LinkId>) {
    let mut scenario = build_audience(seed, VIEWER_COUNT, END_S + 4.0);
    scenario.events = [0.0, LATE_JOIN_S].map(|at_s| build_join(at_s, 0.5, JOIN_DURATION_S)).into();
    let dsl = scenario.classes.iter_mut().find(|class| class.name == "dsl").unwrap();
    dsl.share /= 2.0;
    let slow_class = LinkClass {
        name: "slow".into(),
        downlink_kbps: [DOWNLINK_KBPS.into(); 2].into(),
        uplink_kbps: [UPLINK_KBPS.into(); 2].into(),
        change_interval_s: None,
        change_factor: None,
        ..dsl.clone()
    };
    scenario.classes.push(slow_class);

    let mut run = AllLayersRun::new(&scenario, build_options());
    run.play_until(SETTLED_S);
    let (slow, others): (Vec<_>, _) =
        run.list_links(PeerRole::Viewer).into_iter().partition(|&link| {
            run.simulation.get_state(link).unwrap().downlink.as_kbps() == u64::from(DOWNLINK_KBPS)
        });
    assert!(!slow.is_empty(), "seed {seed} has no slow link");
    (run, slow, others)
}

#[test]
fn slow_viewer_skips_nothing_after_its_first_picture() {
    check_seeds(&SEEDS, |seed, checks| {
        let (run, slow, _) = join_audience(seed);
        let logs: Vec<_> = slow.into_iter().map(|link| (link, run.get_log(link))).collect();
        let delays_s = logs.iter().map(|(link, log)| {
            let delay_s = log.first_picture_delay.map_or(f64::INFINITY, Duration::as_secs_f64);
            (format!("link {}", link.0), delay_s)
        });
        checks.check_each("time to the first picture in s", delays_s, ..TARGET_DELAY_S);
        let skip_counts = logs.iter().map(|(link, log)| {
            let skip_count = log.lines.iter().filter(|line| line.outcome.is_err()).count();
            (describe_skips(*link, log, &(0.0..END_S)), skip_count)
        });
        checks.check_each("skips", skip_counts, ..=0);
    });
}

#[test]
fn slow_viewer_skips_no_more_than_others_after_a_publisher_outage() {
    check_seeds(&SEEDS, |seed, checks| {
        let outage_s = [6.0, 1.0, 3.0][seed as usize % 3];
        let (mut run, slow, others) = join_audience(seed);
        let crash_s = SETTLED_S + 3.5;
        run.run_until(crash_s);
        run.simulation.crash_publisher();
        run.run_until(crash_s + outage_s);
        run.simulation.start_publisher();
        run.play_until(END_S);

        let count_skips = |link| run.get_log(link).count_unplayed_chunks(&(SETTLED_S..END_S));
        let mut other_counts: Vec<_> = others.into_iter().map(count_skips).collect();
        other_counts.sort_unstable();
        let median_count = other_counts[other_counts.len() / 2];
        let excess_counts = slow.into_iter().map(|link| {
            let subject = format!("link {} after {outage_s} s of outage", link.0);
            (subject, count_skips(link).saturating_sub(median_count))
        });
        checks.check_each("skips above the median of the others", excess_counts, ..=0);
    });
}
