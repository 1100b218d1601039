//! A lasting rise of the delay between an origin and its viewers.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::records::PeerRole;
use tollbridge_proto::{Duration, LAYER_COUNT};

use crate::harness::{AllLayersRun, build_fiber_audience, build_options};

const STEP_S: f64 = 15.0;

#[test]
fn origin_serves_all_layers_after_its_routes_lengthen() {
    check_seeds(&SEEDS, |seed, checks| {
        let step = Duration::from_millis([90, 50, 60, 150][seed as usize % 4]);
        let interval_s = STEP_S + 30.0..STEP_S + 45.0;
        let mut scenario = build_fiber_audience(seed, 6, interval_s.end + 4.0);
        (scenario.origins.count, scenario.origins.uplink_kbps) = (1, 100_000.0);
        scenario.classes[0].relay = false;
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.run_until(STEP_S);
        let (origin, viewers) =
            (run.list_links(PeerRole::Origin)[0], run.list_links(PeerRole::Viewer));
        run.lengthen_routes(origin, &viewers, step);
        run.play_until(interval_s.end);
        run.check_no_skip(checks, &viewers, interval_s.clone());
        run.check_layers(checks, &viewers, interval_s, LAYER_COUNT);
    });
}
