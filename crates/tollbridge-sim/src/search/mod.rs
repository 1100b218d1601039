//! Searches for protocol failures with seeded random fault schedules on small overlays.

mod generator;
mod invariants;

use tollbridge_netem::Scenario;
use tollbridge_netem::records::RunRecords;
use tollbridge_proto::Duration;

pub use generator::{MIN_DOWNLINK_KBPS, MIN_UPLINK_KBPS, generate_schedule};
pub use invariants::{Breach, Invariant, InvariantMonitor, MAX_BREACH_TIME};

use crate::{Options, Simulation, SimulationError};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Runs `scenario`, and checks the invariants throughout.
///
/// Returns the records, from which the checker judges the promises, and the lasting breaches.
pub fn run_with_invariants(
    scenario: &Scenario,
    options: Options,
) -> Result<(RunRecords, Vec<Breach>), SimulationError> {
    let mut simulation = Simulation::new(scenario, options)?;
    let mut monitor = InvariantMonitor::default();
    let mut breaches = Vec::new();
    while simulation.get_time() < scenario.get_end_time() {
        simulation.run_until(simulation.get_time() + CHECK_INTERVAL)?;
        // A paused peer cannot correct its state, and a faulty one need not.
        let statuses = (simulation.list_states())
            .filter(|state| state.is_running() && state.fault.is_none())
            .filter_map(|state| Some((state.link, simulation.get_status(state.link)?)))
            .collect();
        breaches.extend(monitor.check_statuses(simulation.get_time(), &statuses));
    }
    Ok((simulation.run_to_end()?, breaches))
}
