//! `tollbridge check`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use tollbridge_netem::records::RunRecords;
use tollbridge_testbed::check::check_run;

use crate::output::write_output;

const EXAMPLES: &str = "\
Exit status: 0 if no promise is broken, 1 if one is, 2 if the records cannot be read.

Examples:
  tollbridge check runs/matchday
  tollbridge check runs/matchday --json | jq .quality_efficiency
  tollbridge check runs/hosts --merged-output runs/merged";

/// Score a run and check the four promises
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The records of a run, or a directory with one subdirectory of records per host
    directory: PathBuf,
    /// Print one JSON object instead of text
    #[arg(long)]
    json: bool,
    /// Also write the hosts' records, merged, to this new directory
    #[arg(long, value_name = "DIRECTORY")]
    merged_output: Option<PathBuf>,
}

/// Prints the metrics and the verdicts.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut records = RunRecords::read(&arguments.directory)?;
    if let Some(directory) = &arguments.merged_output {
        anyhow::ensure!(!directory.exists(), "--merged-output: {} exists", directory.display());
        records.write(directory)?;
    }
    let result = check_run(&records).with_context(|| arguments.directory.display().to_string())?;
    let text = if arguments.json {
        serde_json::to_string_pretty(&result)? + "\n"
    } else {
        result.to_string()
    };
    write_output(|output| output.write_all(text.as_bytes()))?;
    Ok(if result.has_broken_promise() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
