//! No state stays degraded once its cause is gone.

use std::ops::Range;

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::{EventKind, Operation};
use tollbridge_netem::{LinkId, Scenario};
use tollbridge_proto::{Bitrate, Duration};
use tollbridge_sim::search::generate_schedule;

use crate::harness::{AllLayersRun, build_options};
use crate::ingress::Shaper;

const FAULT_END_S: f64 = 52.0;
const RECOVERED_S: Range<f64> = FAULT_END_S + 30.0..FAULT_END_S + 40.0;
const RESTART_S: f64 = RECOVERED_S.end + 4.0;
const RESTARTED_S: Range<f64> = RESTART_S + 20.0..RESTART_S + 25.0;

/// Returns a random schedule of faults on constant links. Its origins have ample uplink, so that a
/// viewer's layers depend on its own state and not on the allocation of a shortage.
fn build_schedule(seed: u64) -> Scenario {
    let mut scenario = Scenario::parse_text(&generate_schedule(seed, true)).unwrap();
    scenario.rescale_viewers(24).unwrap();
    (scenario.duration_s, scenario.origins.uplink_kbps) = (RESTARTED_S.end + 4.0, 100_000.0);
    scenario.events.retain(|event| !matches!(event.kind, EventKind::Churn { .. }));
    for class in &mut scenario.classes {
        (class.change_factor, class.change_interval_s) = (None, None);
    }
    scenario
}

/// Polices some viewers until `FAULT_END_S`, and permanently lengthens the routes of three nodes.
fn run_faults(run: &mut AllLayersRun, random: &mut fastrand::Rng) {
    run.run_until(f64::from(random.u32(10..40)));
    let (origins, viewers) = (run.list_links(PeerRole::Origin), run.list_links(PeerRole::Viewer));
    for &viewer in random.choose_multiple(&viewers, 4) {
        let rate = Bitrate::from_kbps(random.u64(400..4_000));
        let policer = Shaper::new(rate, random.u64(10_000..250_000), Duration::ZERO);
        run.modify_ingress(viewer, |ingress| ingress.shaper = Some(policer));
    }
    let links = [&origins[..], &viewers, &[LinkId::PUBLISHER]].concat();
    for link in [LinkId::PUBLISHER, origins[0], viewers[random.usize(..viewers.len())]] {
        run.lengthen_routes(link, &links, Duration::from_millis(random.u64(20..150)));
    }
    run.run_until(FAULT_END_S);
    for viewer in run.list_links(PeerRole::Viewer) {
        run.modify_ingress(viewer, |ingress| ingress.shaper = None);
    }
}

#[test]
fn every_viewer_recovers_to_within_one_layer_of_a_restarted_overlay() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = AllLayersRun::new(&build_schedule(seed), build_options());
        run_faults(&mut run, &mut fastrand::Rng::with_seed(seed));
        run.run_until(RESTART_S);
        let viewers = run.list_links(PeerRole::Viewer);
        run.check_no_skip(checks, &viewers, RECOVERED_S);
        let logs: Vec<_> = viewers.iter().map(|&link| (link, run.get_log(link))).collect();

        let links = [run.list_links(PeerRole::Origin), viewers.clone()].concat();
        run.simulation.apply_operation(&links, Operation::Restart { duration_s: 1.0 });
        run.simulation.crash_publisher();
        run.run_until(RESTART_S + 1.0);
        run.simulation.start_publisher();
        run.play_until(RESTARTED_S.end);
        run.check_layers(checks, &viewers, RESTARTED_S, 2);
        let deficits = logs.into_iter().map(|(link, log)| {
            let expected = run.get_log(link).compute_sustained_layer_count(&RESTARTED_S);
            let deficit = expected.saturating_sub(log.compute_sustained_layer_count(&RECOVERED_S));
            (format!("link {}", link.0), deficit)
        });
        checks.check_each("layers below those after the restart", deficits, ..=1);
    });
}
