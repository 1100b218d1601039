//! The `tollbridge` command line.

mod commands;
mod config;
mod logging;
mod node_options;
mod output;
#[cfg(feature = "public")]
mod public_options;
mod redaction;
mod state_directory;
mod stream_files;
mod video_options;

use std::process::ExitCode;

use anstream::eprint;
use clap::{CommandFactory, FromArgMatches, Parser};

use crate::logging::ErrorOutput;
use crate::redaction::redact_secrets;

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
    let mut error_output = ErrorOutput::default();
    let (exit_code, message) = match run_command_line(&mut error_output) {
        Ok(exit_code) => (exit_code, None),
        Err(error) => (ERROR_EXIT_STATUS.into(), Some(redact_secrets(&format!("{error:#}")))),
    };
    error_output.finish_output(message.as_deref());
    exit_code
}

fn run_command_line(error_output: &mut ErrorOutput) -> anyhow::Result<ExitCode> {
    let matches = match config::apply_config_file(Cli::command())?.try_get_matches() {
        Ok(matches) => matches,
        Err(error) if error.use_stderr() => {
            eprint!("{}", redact_secrets(&error.render().ansi().to_string()));
            return Ok(ExitCode::from(ERROR_EXIT_STATUS));
        }
        Err(help_or_version) => help_or_version.exit(),
    };
    let cli = Cli::from_arg_matches(&matches)?;
    *error_output = logging::install_subscriber(&cli.logging, cli.command.is_node());
    commands::run_command(cli.command)
}
