//! The failure of a relay with at least 2,000 descendants in the base tree.
//!
//! While the origin has uplink for only one child, the root relay joins, and then the relays
//! that become its children. The origin then gets its full uplink, and everyone else joins.
//! The early relays cannot leave their parents until the failure, so the subtree stays whole.

use std::collections::BTreeMap;

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;
use tollbridge_netem::{LinkId, Scenario};

use crate::harness::{
    BaseLayerRun, PROMISED_GAP_S, PROMISED_SKIP_COUNT, build_join, build_options,
};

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
const PAUSE: Operation = Operation::Pause { duration_s: 4.0 };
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

/// What a case allows after the failure.
#[derive(Debug, Clone, Copy)]
struct Limits {
    /// For each descendant.
    max_gap_s: f64,
    /// For each viewer, because the rescue may displace others.
    max_skip_count: usize,
    /// Descendants that change their base parent, per direct child of the failed relay.
    max_move_ratio: f64,
}

impl Limits {
    const HIDDEN: Self = Self { max_gap_s: 1.5, max_skip_count: 0, max_move_ratio: 2.0 };
    const PROMISE_3: Self = Self {
        max_gap_s: PROMISED_GAP_S,
        max_skip_count: PROMISED_SKIP_COUNT,
        max_move_ratio: f64::INFINITY,
    };
}

struct Overlay {
    run: BaseLayerRun,
    /// The viewers that joined while the origin had uplink for only one child.
    inner_relays: Vec<LinkId>,
    /// The leaves whose downlink is `thin_kbps`.
    thin_leaves: Vec<LinkId>,
}

/// Lets the waves join.
fn build_overlay(seed: u64, links: Links) -> Overlay {
    let Links { origin_kbps, thin_kbps } = links;
    let waves = list_waves();
    let mut scenario = Scenario::parse_text(SCENARIO).unwrap();
    scenario.seed = seed;
    scenario.origins.uplink_kbps = origin_kbps;
    scenario.viewers = waves.iter().map(|wave| wave.viewer_count).sum();
    let get_fraction = |wave: &Wave| f64::from(wave.viewer_count) / f64::from(scenario.viewers);
    scenario.events = waves.iter().map(|w| build_join(w.at_s, get_fraction(w), 0.0)).collect();
    let mut run = BaseLayerRun::new(&scenario, build_options());

    run.run_until(0.001);
    run.set_links(&[LinkId(0)], ORIGIN_OPEN_S, Some(600.0), None);
    let mut new_links = (scenario.origins.count..).map(LinkId);
    let (mut inner_relays, mut thin_leaves) = (Vec::new(), Vec::new());
    for wave in waves {
        let links: Vec<_> = new_links.by_ref().take(wave.viewer_count as usize).collect();
        if wave.at_s < ORIGIN_OPEN_S {
            run.run_until(wave.at_s + 0.001);
            inner_relays.extend(&links);
        } else {
            run.run_with_pinned_parents(&inner_relays, wave.at_s + 0.001);
        }
        run.set_links(&links, scenario.duration_s, Some(wave.uplink_kbps), None);
        if thin_kbps.is_some() && links.len() > THIN_LEAF_PERIOD {
            let thin: Vec<_> = links.into_iter().step_by(THIN_LEAF_PERIOD).collect();
            run.set_links(&thin, scenario.duration_s, None, thin_kbps);
            thin_leaves.extend(thin);
        }
    }
    Overlay { run, inner_relays, thin_leaves }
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

/// Applies `failure` to the relay with the most descendants, on every seed.
fn check_failure(failure: Operation, links: Links, limits: Limits) {
    check_seeds(&SEEDS, |seed, checks| {
        let Overlay { mut run, inner_relays, thin_leaves } = build_overlay(seed, links);
        let count_thin_bytes =
            |run: &BaseLayerRun| run.sum_statuses(&thin_leaves, |s| s.counters.received_bytes);
        let window_s = 3.0;
        run.run_with_pinned_parents(&inner_relays, FAILURE_S - window_s);
        let earlier_bytes = count_thin_bytes(&run);
        run.run_with_pinned_parents(&inner_relays, FAILURE_S);
        if links.thin_kbps.is_some() {
            let kilobits = (count_thin_bytes(&run) - earlier_bytes) as f64 * 8e-3;
            // A downlink that is full before the failure could never catch up.
            let mean_kbps = kilobits / window_s / thin_leaves.len() as f64;
            checks.check_value("mean kbit/s into a thin downlink", mean_kbps, ..380.0);
        }

        let subtrees = find_descendants(&run).into_iter();
        let (relay, subtree) = subtrees.max_by_key(|(_, subtree)| subtree.len()).unwrap();
        let descendants: Vec<_> = subtree.keys().copied().collect();
        let child_count = subtree.values().filter(|&&hop_count| hop_count == 1).count();
        checks.check_value("precondition: descendants", descendants.len(), MIN_DESCENDANT_COUNT..);
        let child_share = child_count as f64 / descendants.len() as f64;
        checks.check_value("precondition: share of direct children", child_share, ..=0.05);

        let list_change_counts = |run: &BaseLayerRun| -> Vec<u64> {
            let statuses = descendants.iter().map(|&link| run.get_status(link));
            statuses.map(|status| status.counters.base_parent_change_count).collect()
        };
        let earlier_counts = list_change_counts(&run);
        run.simulation.apply_operation(&[relay], failure);
        let interval_s = FAILURE_S - 1.0..FAILURE_S + OBSERVED_S;
        run.run_until(interval_s.end);
        let moves = earlier_counts.iter().zip(list_change_counts(&run)).filter(|(a, b)| *a != b);
        let move_ratio = moves.count() as f64 / child_count as f64;
        checks.check_value("moves per direct child", move_ratio, ..=limits.max_move_ratio);

        run.play_until(interval_s.end);
        run.check_gaps(checks, &descendants, interval_s.clone(), limits.max_gap_s);
        let mut viewers = run.list_links(PeerRole::Viewer);
        viewers.retain(|&link| link != relay);
        run.check_skips(checks, &viewers, interval_s, limits.max_skip_count);
    });
}

#[test]
fn crash_is_hidden_from_all_descendants() {
    check_failure(Operation::Crash, Links::AMPLE, Limits::HIDDEN);
}

#[test]
fn pause_is_hidden_from_all_descendants() {
    check_failure(PAUSE, Links::AMPLE, Limits::HIDDEN);
}

/// The stricter targets above are not met on such links: see `journal/base-protection.md`.
#[test]
fn crash_keeps_promise_3_on_400_kbps_downlinks() {
    check_failure(Operation::Crash, Links::THIN_LEAVES, Limits::PROMISE_3);
}

/// Nor are they met on every seed when the origin has no slot for some of the direct children.
#[test]
fn crash_keeps_promise_3_without_a_skip_behind_a_small_origin() {
    let limits = Limits { max_skip_count: 0, ..Limits::PROMISE_3 };
    check_failure(Operation::Crash, Links::SMALL_ORIGIN, limits);
}
