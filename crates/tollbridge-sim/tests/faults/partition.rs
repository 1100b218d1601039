//! Partitions that leave an origin without its children.

use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;

use crate::harness::{AllLayersRun, build_audience, build_options};
use crate::seeds::{SEEDS, check_seeds};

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
