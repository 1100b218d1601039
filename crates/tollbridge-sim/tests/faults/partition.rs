//! Partitions that leave an origin without its children.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::records::{NatKind, PeerRole};
use tollbridge_netem::scenario::Operation;
use tollbridge_netem::{LinkId, LinkProfile};

use crate::harness::{
    AllLayersRun, PROMISED_GAP_S, PROMISED_SKIP_COUNT, build_audience, build_options, load_audience,
};

const EVENT_S: f64 = 15.0;

/// Isolates each origin with one viewer.
#[test]
fn origin_that_is_cut_off_from_its_children_serves_the_viewer_on_its_side() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = AllLayersRun::new(&build_audience(seed, 100, 30.0), build_options());
        run.run_until(EVENT_S);
        let origins = run.list_links(PeerRole::Origin);
        let viewers = run.list_links(PeerRole::Viewer);
        let viewers = &viewers[..origins.len()];
        for (&origin, &viewer) in origins.iter().zip(viewers) {
            let operation = Operation::Partition { duration_s: 8.0, origin_count: 0 };
            run.simulation.apply_operation(&[origin, viewer], operation);
        }

        let interval_s = EVENT_S - 1.0..EVENT_S + 8.0;
        run.play_until(interval_s.end);
        run.check_no_skip(checks, viewers, interval_s);
    });
}

/// An origin with 11 base slots must give ten to the viewers behind symmetric NATs, and one to the
/// ten behind cone NATs.
#[test]
fn origin_serves_every_viewer_behind_a_symmetric_nat_that_it_has_a_slot_for() {
    check_seeds(&SEEDS, |seed, checks| {
        let text =
            include_str!("../../../../scenarios/known-issues/partition-without-open-viewers.toml");
        let scenario = load_audience(text, seed, 45, 85.0);
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.run_until(EVENT_S);
        let select_viewers = |nat_kind| {
            let has_kind =
                |link: &LinkId| LinkProfile::derive_for_link(&scenario, *link).nat_kind == nat_kind;
            let links = run.list_links(PeerRole::Viewer).into_iter();
            links.filter(has_kind).take(10).collect::<Vec<_>>()
        };
        let viewers = [NatKind::Symmetric, NatKind::Cone].map(select_viewers).concat();
        checks.check_value("precondition: viewers", viewers.len(), 20..);

        for (index, origin) in (0..).zip(run.list_links(PeerRole::Origin)) {
            let start_s = EVENT_S + 17.0 * f64::from(index);
            run.run_until(start_s);
            let operation = Operation::Partition { duration_s: 10.0, origin_count: 0 };
            run.simulation.apply_operation(&[&viewers[..], &[origin]].concat(), operation);
            let interval_s = start_s - 1.0..start_s + 12.0;
            run.play_until(interval_s.end);
            run.check_gaps(checks, &viewers, interval_s.clone(), PROMISED_GAP_S);
            run.check_skips(checks, &viewers, interval_s, PROMISED_SKIP_COUNT);
        }
    });
}
