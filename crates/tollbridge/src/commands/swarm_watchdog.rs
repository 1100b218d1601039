//! `tollbridge swarm-watchdog`, which `swarm` runs once per host.

use std::process::ExitCode;

/// Report the freezes of this host to a swarm's runner
#[derive(Debug, clap::Args)]
#[command(hide = true)]
pub struct Arguments {
    /// The process ID of the runner, which must be the parent
    runner_pid: u32,
}

/// Runs until the runner ends it.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    tollbridge_testbed::swarm::run_watchdog(arguments.runner_pid)?;
    Ok(ExitCode::SUCCESS)
}
