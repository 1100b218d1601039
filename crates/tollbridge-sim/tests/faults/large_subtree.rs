//! The failure of a relay with at least 2,000 descendants in the base tree.
//!
//! While the origin has uplink for only one child, the root relay joins, and then the relays
//! that become its children. The origin then gets its full uplink, and everyone else joins.

use std::collections::BTreeMap;

use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;
use tollbridge_netem::{LinkId, Scenario};
use tollbridge_proto::Mechanisms;
use tollbridge_sim::Options;

use crate::harness::{BaseLayerRun, build_join};

const SCENARIO: &str = r#"
name = "large-subtree"
seed = 1
duration_s = 60
viewers = 1
layer_kbps = [300, 700, 1400, 2600, 4500]
keyframe_factor = 1.5
core_delay_ms = [2, 15]
origins = { count = 1, uplink_kbps = 30000 }
event = [{ at_s = 0, action = "join", fraction = 1.0 }]

[[class]]
name = "broadband"
share = 1.0
downlink_kbps = [5000, 50000]
uplink_kbps = [5000, 5000]
delay_ms = [5, 25]
jitter_ms = 3
loss = 0.001
queue_ms = 250
"#;

const MIN_DESCENDANT_COUNT: usize = 2_000;
/// An origin uplink with a slot for each direct child of the failed relay.
const ORIGIN_KBPS: f64 = 30_000.0;
/// One with slots for two thirds of them.
const SMALL_ORIGIN_KBPS: f64 = 15_000.0;
const ORIGIN_OPEN_S: f64 = 9.0;
const FAILURE_S: f64 = 32.0;
/// The time after the failure over which gaps, skips and parent changes count.
const OBSERVED_S: f64 = 5.0;
/// One in this many leaves has a thin downlink, if any has.
const THIN_LEAF_PERIOD: usize = 10;

/// The links on which the cases differ.
#[derive(Debug, Clone, Copy)]
struct Links {
    origin_kbps: f64,
    /// The downlink of the thin leaves, if there are any.
    thin_kbps: Option<f64>,
}

impl Links {
    const AMPLE: Self = Self { origin_kbps: ORIGIN_KBPS, thin_kbps: None };
    const THIN_LEAVES: Self = Self { thin_kbps: Some(400.0), ..Self::AMPLE };
    const SMALL_ORIGIN: Self = Self { origin_kbps: SMALL_ORIGIN_KBPS, ..Self::AMPLE };
}

/// Viewers that join at the same time, with the same uplink.
#[derive(Debug, Clone, Copy)]
struct Wave {
    at_s: f64,
    viewer_count: u32,
    uplink_kbps: f64,
}

fn list_waves() -> Vec<Wave> {
    let repeat_wave = |first_s: f64, wave_count: u32, viewer_count, uplink_kbps| {
        (0..wave_count).map(move |index| Wave {
            at_s: first_s + 0.25 * f64::from(index),
            viewer_count,
            uplink_kbps,
        })
    };
    let root = repeat_wave(0.5, 1, 1, 20_000.0);
    let inner_relays = repeat_wave(4.0, 16, 3, 40_000.0);
    let outer_relays = repeat_wave(ORIGIN_OPEN_S + 1.0, 2, 1, 20_000.0);
    let leaves = repeat_wave(ORIGIN_OPEN_S + 2.0, 56, 50, 800.0);
    root.chain(inner_relays).chain(outer_relays).chain(leaves).collect()
}

/// What the descendants of the failed relay experienced.
#[derive(Debug)]
struct Outcome {
    descendant_count: usize,
    child_count: usize,
    longest_gap_s: f64,
    /// Among all viewers, because the rescue may displace others.
    skipping_viewer_count: usize,
    max_skip_count: usize,
    /// Descendants that changed a base parent.
    moved_viewer_count: usize,
    /// The mean rate into the thin downlinks before the failure, in whole IP packets.
    thin_downlink_kbps: Option<f64>,
}

/// Lets the waves join, and returns the run and the leaves whose downlink is `thin_kbps`.
fn build_overlay(options: Options, links: Links) -> (BaseLayerRun, Vec<LinkId>) {
    let Links { origin_kbps, thin_kbps } = links;
    let waves = list_waves();
    let mut scenario = Scenario::parse_text(SCENARIO).unwrap();
    scenario.origins.uplink_kbps = origin_kbps;
    scenario.viewers = waves.iter().map(|wave| wave.viewer_count).sum();
    let get_fraction = |wave: &Wave| f64::from(wave.viewer_count) / f64::from(scenario.viewers);
    scenario.events = waves.iter().map(|w| build_join(w.at_s, get_fraction(w), 0.0)).collect();
    let mut run = BaseLayerRun::new(&scenario, options);
    let set_link = |run: &mut BaseLayerRun, links: &[_], duration_s, uplink_kbps, downlink_kbps| {
        let operation = Operation::SetLink { duration_s, uplink_kbps, downlink_kbps };
        run.simulation.apply_operation(links, operation);
    };

    run.run_until(0.001);
    set_link(&mut run, &[LinkId(0)], ORIGIN_OPEN_S, Some(600.0), None);
    let mut new_links = (scenario.origins.count..).map(LinkId);
    let mut thin_leaves = Vec::new();
    for wave in waves {
        run.run_until(wave.at_s + 0.001);
        let links: Vec<_> = new_links.by_ref().take(wave.viewer_count as usize).collect();
        set_link(&mut run, &links, scenario.duration_s, Some(wave.uplink_kbps), None);
        if thin_kbps.is_some() && links.len() > THIN_LEAF_PERIOD {
            let thin: Vec<_> = links.into_iter().step_by(THIN_LEAF_PERIOD).collect();
            set_link(&mut run, &thin, scenario.duration_s, None, thin_kbps);
            thin_leaves.extend(thin);
        }
    }
    (run, thin_leaves)
}

/// Returns the viewers below each viewer in the base tree, with the hops from it.
fn find_descendants(run: &BaseLayerRun) -> BTreeMap<LinkId, BTreeMap<LinkId, usize>> {
    let viewers = run.list_links(PeerRole::Viewer);
    let parents: BTreeMap<_, _> =
        viewers.iter().map(|&link| (link, run.find_parent(link, 0))).collect();
    let mut descendants: BTreeMap<_, BTreeMap<_, usize>> = BTreeMap::new();
    for &link in &viewers {
        let ancestors = std::iter::successors(parents[&link], |a| *parents.get(a)?);
        let relays = ancestors.take_while(|ancestor| parents.contains_key(ancestor));
        for (hop_count, relay) in (1..=viewers.len()).zip(relays) {
            descendants.entry(relay).or_default().entry(link).or_insert(hop_count);
        }
    }
    descendants
}

/// Applies `failure` to the relay with the most descendants.
fn measure_failure(failure: Operation, options: Options, links: Links) -> Outcome {
    let (mut run, thin_leaves) = build_overlay(options, links);
    let count_thin_bytes =
        |run: &BaseLayerRun| run.sum_statuses(&thin_leaves, |s| s.counters.received_bytes);
    let window_s = 3.0;
    run.run_until(FAILURE_S - window_s);
    let earlier_bytes = count_thin_bytes(&run);
    run.run_until(FAILURE_S);
    let thin_kilobits = (count_thin_bytes(&run) - earlier_bytes) as f64 * 8e-3;

    let subtrees = find_descendants(&run).into_iter();
    let (relay, descendants) = subtrees.max_by_key(|(_, subtree)| subtree.len()).unwrap();
    let list_change_counts = |run: &BaseLayerRun| -> Vec<u64> {
        let statuses = descendants.keys().map(|&link| run.get_status(link));
        statuses.map(|status| status.counters.base_parent_change_count).collect()
    };
    let earlier_counts = list_change_counts(&run);
    run.simulation.apply_operation(&[relay], failure);
    let interval_s = FAILURE_S - 1.0..FAILURE_S + OBSERVED_S;
    run.run_until(interval_s.end);
    let later_counts = list_change_counts(&run);
    run.play_until(interval_s.end);

    let logs: Vec<_> = descendants.keys().map(|&link| run.get_log(link)).collect();
    let gaps_s = logs.iter().map(|log| log.find_longest_gap_s(&interval_s));
    let viewers = run.list_links(PeerRole::Viewer).into_iter().filter(|&link| link != relay);
    let skip_counts: Vec<_> =
        viewers.map(|link| run.get_log(link).count_unplayed_chunks(&interval_s)).collect();
    Outcome {
        descendant_count: descendants.len(),
        child_count: descendants.values().filter(|&&hop_count| hop_count == 1).count(),
        longest_gap_s: gaps_s.fold(0.0, f64::max),
        skipping_viewer_count: skip_counts.iter().filter(|&&count| count > 0).count(),
        max_skip_count: skip_counts.into_iter().max().unwrap(),
        moved_viewer_count: earlier_counts
            .iter()
            .zip(later_counts)
            .filter(|(a, b)| *a != b)
            .count(),
        thin_downlink_kbps: links
            .thin_kbps
            .map(|_| thin_kilobits / window_s / thin_leaves.len() as f64),
    }
}

fn check_failure(failure: Operation) {
    let outcome = measure_failure(failure, Options::default(), Links::AMPLE);
    println!("{outcome:?}");
    assert!(outcome.descendant_count >= MIN_DESCENDANT_COUNT, "{outcome:?}");
    assert!(outcome.child_count <= outcome.descendant_count / 20, "{outcome:?}");
    assert!(outcome.longest_gap_s <= 1.5, "{outcome:?}");
    assert_eq!(outcome.skipping_viewer_count, 0, "{outcome:?}");
    assert!(outcome.moved_viewer_count <= 2 * outcome.child_count, "{outcome:?}");
}

#[test]
fn crash_is_hidden_from_all_descendants() {
    check_failure(Operation::Crash);
}

#[test]
fn pause_is_hidden_from_all_descendants() {
    check_failure(Operation::Pause { duration_s: 4.0 });
}

/// The stricter targets above are not met on such links: see `journal/base-protection.md`.
#[test]
fn crash_keeps_promise_3_on_400_kbps_downlinks() {
    let outcome = measure_failure(Operation::Crash, Options::default(), Links::THIN_LEAVES);
    assert!(outcome.descendant_count >= MIN_DESCENDANT_COUNT, "{outcome:?}");
    assert!(outcome.longest_gap_s <= 3.0, "{outcome:?}");
    assert!(outcome.max_skip_count <= 15, "{outcome:?}");
    // A downlink that is full before the failure could never catch up.
    assert!(outcome.thin_downlink_kbps.is_some_and(|kbps| kbps < 380.0), "{outcome:?}");
}

/// Nor are they met on every seed when the origin has no slot for some of the direct children.
#[test]
fn crash_keeps_promise_3_without_a_skip_behind_a_small_origin() {
    let outcome = measure_failure(Operation::Crash, Options::default(), Links::SMALL_ORIGIN);
    println!("{outcome:?}");
    assert!(outcome.descendant_count >= MIN_DESCENDANT_COUNT, "{outcome:?}");
    assert!(outcome.longest_gap_s <= 3.0, "{outcome:?}");
    assert_eq!(outcome.skipping_viewer_count, 0, "{outcome:?}");
}

/// Push stays on, because without it there is no tree.
#[test]
#[ignore = "prints what each mechanism gains"]
fn compare_base_protection() {
    let all = Mechanisms::default();
    for mechanisms in [
        all,
        Mechanisms { prices: false, ..all },
        Mechanisms { pull: false, ..all },
        Mechanisms { window: false, ..all },
    ] {
        let options = Options { mechanisms, ..Options::default() };
        println!("{mechanisms:?}");
        for links in [Links::AMPLE, Links::THIN_LEAVES] {
            let outcome = measure_failure(Operation::Crash, options, links);
            println!("  {outcome:.2?}");
        }
    }
}
