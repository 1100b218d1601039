//! The `tollbridge` command line.

mod commands;
mod config;
mod logging;
mod node_options;
mod output;
mod stream_files;

use std::process::ExitCode;

use anstream::eprintln;
use clap::{CommandFactory, FromArgMatches, Parser};

/// Exit status of a command that could not do its job. Status 1 is a verdict, such as a broken
/// promise.
const ERROR_EXIT_STATUS: u8 = 2;

/// Peer-to-peer overlay for layered live video.
#[derive(Debug, Parser)]
#[command(name = "tollbridge", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Arguments,
}

fn main() -> ExitCode {
    run_command_line().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(ERROR_EXIT_STATUS)
    })
}

fn run_command_line() -> anyhow::Result<ExitCode> {
    let matches = config::apply_config_file(Cli::command())?.get_matches();
    let cli = Cli::from_arg_matches(&matches)?;
    logging::install_subscriber(&cli.logging);
    commands::run_command(cli.command)
}
