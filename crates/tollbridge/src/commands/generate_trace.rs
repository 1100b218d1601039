//! `tollbridge generate-trace`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use tollbridge_netem::generator::generate_traces;
use tollbridge_netem::trace::TRACE_EXTENSIONS;

const EXAMPLES: &str = "\
Examples:
  tollbridge generate-trace 7 --output lte-7";

/// Write the cellular link that a scenario calls "generated:SEED", in Mahimahi's format
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Determines the mean rates, the fading, the outages and the bursts
    seed: u32,
    /// Write PATH.up and PATH.down, neither of which may exist
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
}

/// Writes both files.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let paths = TRACE_EXTENSIONS.map(|extension| arguments.output.with_added_extension(extension));
    for path in &paths {
        anyhow::ensure!(!path.exists(), "{} exists; choose another --output", path.display());
    }
    for (path, trace) in paths.iter().zip(generate_traces(arguments.seed)) {
        std::fs::write(path, trace.to_string())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(ExitCode::SUCCESS)
}
