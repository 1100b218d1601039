//! Viewers that join on the slowest links that the promises cover.

use std::ops::Range;

use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::LinkClass;

use crate::harness::{AllLayersRun, build_audience, build_join, build_options};

const DOWNLINK_KBPS: u32 = 400;
const UPLINK_KBPS: u32 = 200;
const VIEWER_COUNT: u32 = 100;
const SEEDS: Range<u64> = 1..4;
/// The first half of the audience joins as the broadcast starts, and the rest from this time on.
const LATE_JOIN_S: f64 = 8.0;
const JOIN_DURATION_S: f64 = 4.0;
/// A slow viewer postpones its start until it holds enough chunks to play without a skip.
const MAX_START_DELAY_S: f64 = 5.0;
const SETTLED_S: f64 = 22.0;
const END_S: f64 = 36.0;

/// Runs until [`SETTLED_S`], and returns the run, the viewers on slow links, and the others.
fn join_audience(seed: u64) -> (AllLayersRun, Vec<LinkId>, Vec<LinkId>) {
    let mut scenario = build_audience(VIEWER_COUNT, END_S + 4.0);
    scenario.seed = seed;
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
    let mut skips = Vec::new();
    for seed in SEEDS {
        let (run, slow, _) = join_audience(seed);
        for link in slow {
            let lines = run.get_log(link).lines;
            let first_s = lines.first().expect("the viewer has a picture").get_publication_s();
            assert!(
                first_s < LATE_JOIN_S + JOIN_DURATION_S + MAX_START_DELAY_S,
                "{link:?} starts at {first_s} s"
            );
            let skipped = lines.iter().filter(|line| line.outcome.is_err());
            skips.extend(skipped.map(|line| (seed, link.0, line.chunk)));
        }
    }
    assert_eq!(skips, [], "seeds, links and skipped chunks");
}

#[test]
fn slow_viewer_skips_no_more_than_others_after_a_publisher_outage() {
    let mut excesses = Vec::new();
    for (seed, outage_s) in SEEDS.zip([1.0, 3.0, 6.0]) {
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
        let counts = slow.into_iter().map(|link| (seed, link.0, count_skips(link), median_count));
        excesses.extend(counts.filter(|&(_, _, count, _)| count > median_count));
    }
    assert_eq!(excesses, [], "seeds, links, their skips, and the median skips of the others");
}
