//! `tollbridge swarm-peer`, which `swarm` and `demo` run once per peer.

use std::process::ExitCode;

/// Run one peer of a swarm on an emulated link
#[derive(Debug, clap::Args)]
#[command(hide = true)]
pub struct Arguments {
    /// The runner's description of the peer, in JSON
    specification: String,
}

/// Runs the peer until it is told to leave.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    tollbridge_testbed::swarm::run_peer(&arguments.specification)?;
    Ok(ExitCode::SUCCESS)
}
