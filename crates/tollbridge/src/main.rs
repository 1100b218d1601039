//! The `tollbridge` command line.

mod commands;
mod config;
mod logging;
mod node_options;
mod output;
#[cfg(feature = "public")]
mod public_options;
mod state_directory;
mod stream_files;
mod video_options;

use std::process::ExitCode;

use anstream::{eprint, eprintln};
use clap::{CommandFactory, FromArgMatches, Parser};
use regex_lite::Regex;

/// Exit status of a command that could not do its job. Status 1 is a verdict, such as a broken
/// promise.
const ERROR_EXIT_STATUS: u8 = 2;
/// A viewer token, or the 64 hexadecimal digits of a key.
const SECRET_PATTERN: &str = r"tbt1_[\w-]+|[[:xdigit:]]{64,}";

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
        eprintln!("error: {}", redact_secrets(&format!("{error:#}")));
        ExitCode::from(ERROR_EXIT_STATUS)
    })
}

fn run_command_line() -> anyhow::Result<ExitCode> {
    let matches = match config::apply_config_file(Cli::command())?.try_get_matches() {
        Ok(matches) => matches,
        Err(error) if error.use_stderr() => {
            eprint!("{}", redact_secrets(&error.render().ansi().to_string()));
            return Ok(ExitCode::from(ERROR_EXIT_STATUS));
        }
        Err(help_or_version) => help_or_version.exit(),
    };
    let cli = Cli::from_arg_matches(&matches)?;
    logging::install_subscriber(&cli.logging);
    commands::run_command(cli.command)
}

/// Errors quote paths and rejected values, which may be a secret given in place of its file.
fn redact_secrets(message: &str) -> String {
    let pattern = Regex::new(SECRET_PATTERN).expect("the pattern is valid");
    pattern.replace_all(message, "<redacted secret>").into_owned()
}
