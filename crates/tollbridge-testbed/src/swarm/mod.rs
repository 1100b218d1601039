//! Runs a scenario with one process per peer, in real time.
//!
//! [`run_swarm`] is one host's runner. It starts the host's peers as child processes that call
//! [`run_peer`], applies the scenario's actions to them with signals and through shared memory,
//! reads each viewer's player interface, and returns the records. `docs/testbed.md` is the manual.

mod config;
mod error;
mod keys;
mod origin_load;
mod peer;
mod process;
mod reader;
mod recording;
mod supervisor;
mod watchdog;

use std::ops::Range;

use tollbridge_netem::records::RunRecords;
use tollbridge_proto::{Duration, Instant};

#[cfg(feature = "encoder")]
pub(crate) use config::StreamSettings;
pub use config::{DEFAULT_BASE_PORT, DEFAULT_TICK, Feed, HostSet, SwarmConfig};
pub use error::SwarmError;
pub use peer::run_peer;
#[cfg(feature = "encoder")]
pub(crate) use reader::Output;
pub use recording::Progress;
use recording::Recording;
pub(crate) use supervisor::{Observation, Supervisor};
use watchdog::Watchdog;
pub use watchdog::run_watchdog;

/// The last chunk that is due in a run may be delivered this long after its end.
const DELIVERY_GRACE: Duration = Duration::from_millis(300);

/// What one host's run produced.
#[derive(Debug)]
pub struct SwarmOutcome {
    /// The records, up to the end of the scenario or the interruption.
    pub records: RunRecords,
    /// Whether a signal ended the run early.
    pub is_interrupted: bool,
    /// The longest time by which an action took effect after its time in the timeline.
    pub max_action_lateness: Duration,
    /// One description for each peer that exited unasked or broke the player interface, and for an
    /// error that ended the run early.
    pub failures: Vec<String>,
    /// Why no watchdog ran, so that the records have no freezes.
    pub watchdog_error: Option<String>,
}

/// Runs this host's share of a scenario, and calls `report_progress` once a second.
///
/// No child process outlives the call, even if the runner is killed.
pub fn run_swarm(
    config: SwarmConfig,
    mut report_progress: impl FnMut(&Progress),
) -> Result<SwarmOutcome, SwarmError> {
    let mut recording = Recording::new(&config)?;
    let mut end_time = config.scenario.get_end_time();
    let mut supervisor = Supervisor::start(config.clone())?;
    let watchdog = Watchdog::start(&config);
    let mut run_steps = || -> Result<(), SwarmError> {
        let (mut grace, mut step_time) = (Duration::ZERO, supervisor.get_time());
        while grace < DELIVERY_GRACE {
            if supervisor.is_interrupted() {
                end_time = end_time.min(step_time);
            }
            let mut observations = Vec::new();
            let result = supervisor.run_step(&mut observations);
            for observation in observations {
                recording.record_observation(observation);
            }
            result?;
            if let Some(progress) = recording.sample_host(supervisor.get_time())? {
                report_progress(&progress);
            }
            // One long step may be a suspension, after which the output is yet to be read.
            let previous_time = std::mem::replace(&mut step_time, supervisor.get_time());
            grace += (step_time - previous_time.max(end_time)).min(DELIVERY_GRACE / 3);
        }
        Ok(())
    };
    let mut failures = match run_steps() {
        Ok(()) => Vec::new(),
        Err(error @ SwarmError::EmptySelection(_)) => return Err(error),
        Err(error) if !recording.has_samples() => return Err(error),
        Err(error) => vec![format!("the run stopped early: {error}")],
    };
    // An error leaves no time for the delivery of the chunks that were last due.
    let end_time = end_time.min(supervisor.get_time() - DELIVERY_GRACE);
    failures.extend(supervisor.take_failures());
    let watchdog_error = watchdog.as_ref().err().cloned();
    let freezes = watchdog.map(Watchdog::collect_stalls).unwrap_or_default();
    let convert_period = |period: Range<Instant>| {
        supervisor.convert_time(period.start)..supervisor.convert_time(period.end)
    };
    freezes.into_iter().for_each(|freeze| recording.record_stall(convert_period(freeze)));
    let suspensions: Vec<_> =
        supervisor.list_suspensions().into_iter().map(convert_period).collect();
    recording.record_suspensions(&suspensions, supervisor.has_suspended_start());
    Ok(SwarmOutcome {
        records: recording.finish(end_time, supervisor.get_time(), supervisor.list_traffic()),
        is_interrupted: supervisor.is_interrupted(),
        max_action_lateness: supervisor.get_max_action_lateness(),
        failures,
        watchdog_error,
    })
}
