//! The subcommands. Each module has an `Arguments` type and a `run_command` function.

use std::process::ExitCode;

mod completions;

/// A subcommand and its arguments. The doc comment of each `Arguments` type is its help text.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    Completions(completions::Arguments),
}

/// Runs `command` to its end.
pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Completions(arguments) => completions::run_command(arguments),
    }
}
