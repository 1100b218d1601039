//! Too little uplink for everyone's base layer.

use tollbridge_gate::{Checks, check_seeds};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::{LinkId, Scenario};
use tollbridge_proto::Phase;

use crate::harness::{BaseLayerRun, build_audience, build_options, check_links, load_audience};
use crate::logged_peer::BlockedSources;

/// The last is the scenario's own.
const SEEDS: [u64; 8] = [1, 2, 3, 4, 5, 6, 7, 18];
/// The link rate that the fair share allows for a base layer of 300 kbit/s.
const BASE_LINK_KBPS: u64 = 350;
/// A viewer that loses its slot searches for 3 s before it concludes that none is left.
const MAX_REPORT_DELAY_MS: u64 = 4_000;

/// Known issue: some slots serve no viewer steadily, rarely over a fifth of them.
#[test]
fn most_viewers_that_fit_play_steadily_and_the_others_report_no_capacity() {
    check_seeds(&SEEDS, check_shortage);
}

fn check_shortage(seed: u64, checks: &mut Checks) {
    let text = include_str!("../../../../scenarios/base-shortage.toml");
    let mut scenario = load_audience(text, seed, 400, 50.0);
    scenario.origins.count = 2;
    scenario
        .classes
        .iter_mut()
        .for_each(|class| (class.change_factor, class.change_interval_s) = (None, None));
    let mut run = BaseLayerRun::new(&scenario, build_options());
    let interval_s = 25.0..45.0;
    run.play_until(interval_s.end);

    let states = run.simulation.list_states();
    let slot_count: u64 = states.map(|state| state.uplink.as_kbps() / BASE_LINK_KBPS).sum();
    let (served, others): (Vec<_>, Vec<_>) = (run.list_links(PeerRole::Viewer).into_iter())
        .partition(|&link| run.get_log(link).count_unplayed_chunks(&interval_s) == 0);
    checks.check_value("precondition: slots", slot_count, ..u64::from(scenario.viewers) * 3 / 4);
    let served_share = served.len() as f64 / slot_count as f64;
    checks.check_value("viewers without a skip per slot", served_share, 0.8..);
    checks.check_value("target: viewers without a skip per slot", served_share, 0.95..);
    check_links(checks, "has a recent base segment, or reports NoCapacity", &others, |link| {
        let status = run.get_status(link);
        let is_recent = status.base_age_ms.is_some_and(|age_ms| age_ms < MAX_REPORT_DELAY_MS);
        is_recent || status.phase == Phase::NoCapacity
    });
}

/// Starts 12 viewers at an origin that can serve only a few.
fn start_full_origin(seed: u64) -> BaseLayerRun {
    let mut scenario = build_audience(seed, 12, 25.0);
    (scenario.origins.count, scenario.origins.uplink_kbps) = (1, 1_500.0);
    scenario.classes.iter_mut().for_each(|class| class.relay = false);
    BaseLayerRun::new(&scenario, build_options())
}

/// Requires a skip for every chunk from each of `viewers` that has had no picture.
fn check_unserved_skips(run: &mut BaseLayerRun, checks: &mut Checks, mut viewers: Vec<LinkId>) {
    // The last viewer joins at 5 s, and promise 2 allows it 5 s.
    let interval_s = 10.0..20.0;
    run.play_until(interval_s.end);
    viewers.retain(|&link| run.get_log(link).first_picture_delay.is_none());
    let counts = viewers.iter().map(|&link| {
        (format!("link {}", link.0), run.get_log(link).iter_lines(&interval_s).count())
    });
    checks.check_each("reported skips", counts, 50..=50);
    checks.require_latest_check();
}

#[test]
fn viewer_that_never_receives_a_chunk_reports_skips() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_full_origin(seed);
        run.run_until(6.0);
        let viewers = run.list_links(PeerRole::Viewer);
        check_unserved_skips(&mut run, checks, viewers);
    });
}

#[test]
fn viewer_that_is_disconnected_before_its_first_skip_reports_skips() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = start_full_origin(seed);
        run.run_until(6.0);
        let viewers = run.list_links(PeerRole::Viewer);
        viewers.iter().for_each(|&link| run.block_sources(link, BlockedSources::AllExcept(link)));
        check_unserved_skips(&mut run, checks, viewers);
    });
}

#[test]
fn uplinks_below_one_stripe_serve_the_viewers_without_a_parent() {
    check_seeds(&SEEDS, |seed, checks| {
        let text = include_str!("../../../../scenarios/known-issues/uplinks-below-one-stripe.toml");
        let scenario = Scenario { seed, ..Scenario::parse_text(text).unwrap() };
        let mut run = BaseLayerRun::new(&scenario, build_options());
        let (interval_s, chunk_count) = (20.0..50.0, 150);
        run.play_until(interval_s.end);
        let mut viewers = run.list_links(PeerRole::Viewer);
        viewers.retain(|&link| run.find_parent(link, 0).is_none());
        checks.check_value("precondition: viewers without a parent", viewers.len(), 1..);
        let count_unplayed = |&link| run.get_log(link).count_unplayed_chunks(&interval_s);
        let unplayed_count: usize = viewers.iter().map(count_unplayed).sum();
        let share = unplayed_count as f64 / (viewers.len() * chunk_count) as f64;
        checks.check_value("share of unplayed chunks", share, ..=0.1);
    });
}
