//! `tollbridge completions`.

use std::process::ExitCode;

use clap::CommandFactory;

use crate::output::write_output;

const EXAMPLES: &str = "\
Examples:
  tollbridge completions bash > ~/.local/share/bash-completion/completions/tollbridge
  tollbridge completions fish > ~/.config/fish/completions/tollbridge.fish";

/// Print a completion script for a shell
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The shell that will load the script
    shell: clap_complete::Shell,
}

/// Writes the script to standard output.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Cli::command(), "tollbridge", &mut script);
    write_output(|output| output.write_all(&script))?;
    Ok(ExitCode::SUCCESS)
}
