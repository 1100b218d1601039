//! The `tollbridge` command line.

mod commands;
mod logging;

use std::process::ExitCode;

use clap::Parser;

/// Exit status of a command that could not do its job. Status 1 is a verdict, such as a broken promise.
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
    let cli = Cli::parse();
    logging::install_subscriber(&cli.logging);
    commands::run_command(cli.command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(ERROR_EXIT_STATUS)
    })
}
