//! The subcommands. Each module has an `Arguments` type and a `run_command` function.

use std::process::ExitCode;

mod check;
mod completions;
mod credential;
#[cfg(all(target_os = "linux", feature = "encoder"))]
mod demo;
mod evaluate;
mod generate;
mod generate_trace;
mod keygen;
mod max_upload;
mod origin;
mod publish;
#[cfg(feature = "encoder")]
mod record_sizes;
mod relay;
mod relay_credential;
mod report;
mod search;
mod simulate;
mod simulation_options;
#[cfg(target_os = "linux")]
mod swarm;
#[cfg(target_os = "linux")]
mod swarm_peer;
#[cfg(target_os = "linux")]
mod swarm_watchdog;
mod token;
mod update;
mod view;

pub use publish::SOURCE_KEYWORDS;

/// A subcommand and its arguments. The doc comment of each `Arguments` type is its help text.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    Keygen(keygen::Arguments),
    Token(token::Arguments),
    RelayCredential(relay_credential::Arguments),
    Credential(credential::Arguments),
    Update(update::Arguments),
    MaxUpload(max_upload::Arguments),
    Publish(publish::Arguments),
    Origin(origin::Arguments),
    Relay(relay::Arguments),
    View(view::Arguments),
    #[cfg(all(target_os = "linux", feature = "encoder"))]
    Demo(demo::Arguments),
    #[cfg(target_os = "linux")]
    Swarm(swarm::Arguments),
    #[cfg(target_os = "linux")]
    SwarmPeer(swarm_peer::Arguments),
    #[cfg(target_os = "linux")]
    SwarmWatchdog(swarm_watchdog::Arguments),
    Simulate(simulate::Arguments),
    Generate(generate::Arguments),
    GenerateTrace(generate_trace::Arguments),
    #[cfg(feature = "encoder")]
    RecordSizes(record_sizes::Arguments),
    Evaluate(evaluate::Arguments),
    Search(search::Arguments),
    Check(check::Arguments),
    Report(report::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    /// Returns whether the command runs a publisher, an origin, a relay or a viewer of a real broadcast.
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Publish(_) | Self::Origin(_) | Self::Relay(_) | Self::View(_))
    }
}

/// Runs `command` to its end.
pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Keygen(arguments) => keygen::run_command(arguments),
        Command::Token(arguments) => token::run_command(arguments),
        Command::Credential(arguments) => credential::run_command(arguments),
        Command::Publish(arguments) => publish::run_command(arguments),
        Command::Origin(arguments) => origin::run_command(arguments),
        Command::Relay(arguments) => relay::run_command(arguments),
        Command::RelayCredential(arguments) => relay_credential::run_command(arguments),
        Command::Update(arguments) => update::run_command(arguments),
        Command::MaxUpload(arguments) => max_upload::run_command(arguments),
        Command::View(arguments) => view::run_command(arguments),
        #[cfg(all(target_os = "linux", feature = "encoder"))]
        Command::Demo(arguments) => demo::run_command(arguments),
        #[cfg(target_os = "linux")]
        Command::Swarm(arguments) => swarm::run_command(arguments),
        #[cfg(target_os = "linux")]
        Command::SwarmPeer(arguments) => swarm_peer::run_command(arguments),
        #[cfg(target_os = "linux")]
        Command::SwarmWatchdog(arguments) => swarm_watchdog::run_command(arguments),
        Command::Check(arguments) => check::run_command(arguments),
        Command::Report(arguments) => report::run_command(arguments),
        Command::Completions(arguments) => completions::run_command(arguments),
        Command::Generate(arguments) => generate::run_command(arguments),
        Command::GenerateTrace(arguments) => generate_trace::run_command(arguments),
        #[cfg(feature = "encoder")]
        Command::RecordSizes(arguments) => record_sizes::run_command(arguments),
        Command::Evaluate(arguments) => evaluate::run_command(arguments),
        Command::Search(arguments) => search::run_command(arguments),
        Command::Simulate(arguments) => simulate::run_command(arguments),
    }
}
