//! Rushes of browsers, which reach a relay later than native viewers do.

use std::ops::Range;

use tollbridge_gate::{SEEDS, check_seeds_and_summary};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::{LinkId, Scenario, convert_seconds};
use tollbridge_proto::CHUNK_DURATION;
use tollbridge_sim::Simulation;

use crate::harness::build_options;
use crate::rush::load_scenario;

/// Runs through `interval_s`, and returns the mean rate in kbit/s that `viewers` play in it.
fn measure_played_kbps(
    simulation: &mut Simulation,
    scenario: &Scenario,
    viewers: &[LinkId],
    interval_s: Range<f64>,
) -> f64 {
    simulation.run_until(convert_seconds(interval_s.start)).unwrap();
    let mut rates = Vec::new();
    while simulation.get_time() < convert_seconds(interval_s.end) {
        simulation.run_until(simulation.get_time() + CHUNK_DURATION).unwrap();
        rates.extend(viewers.iter().map(|&link| {
            let top = simulation.get_status(link).unwrap().played_layer_count.checked_sub(1);
            top.map_or(0.0, |top| f64::from(scenario.layer_kbps[top]))
        }));
    }
    rates.iter().sum::<f64>() / rates.len() as f64
}

#[test]
fn earlier_viewers_keep_their_rate_in_a_rush_of_browsers() {
    check_seeds_and_summary(
        &SEEDS,
        |seed, _| {
            let scenario = load_scenario("browser-rush", seed);
            let mut simulation = Simulation::new(&scenario, build_options()).unwrap();
            simulation.run_until(convert_seconds(14.0)).unwrap();
            let states = simulation.list_states().filter(|state| state.role == PeerRole::Viewer);
            let earlier: Vec<_> =
                states.filter(|state| state.is_running()).map(|state| state.link).collect();
            let [before, during] = [14.0..17.0, 18.0..24.6].map(|interval_s| {
                measure_played_kbps(&mut simulation, &scenario, &earlier, interval_s)
            });
            (during / before).min(1.0)
        },
        |shares, checks| {
            let mean_share = shares.iter().sum::<f64>() / shares.len() as f64;
            checks.check_value("mean share of the earlier rate", mean_share, 0.9..);
        },
    );
}
