//! The subcommands. Each module has an `Arguments` type and a `run_command` function.

use std::process::ExitCode;

mod check;
mod completions;

/// A subcommand and its arguments. The doc comment of each `Arguments` type is its help text.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    Check(check::Arguments),
    Completions(completions::Arguments),
}

/// Runs `command` to its end.
pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Check(arguments) => check::run_command(arguments),
        Command::Completions(arguments) => completions::run_command(arguments),
    }
}
