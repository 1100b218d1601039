//! `tollbridge report`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use tollbridge_netem::records::RunRecords;
use tollbridge_node::files::{PUBLIC_FILE_MODE, replace_file};
use tollbridge_testbed::report::render_report;

use crate::output::print_line;

const EXAMPLES: &str = "\
Examples:
  tollbridge report runs/matchday
  tollbridge report runs/matchday --output matchday.html";

/// Write one self-contained HTML page about a run
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The records of a run, or a directory with one subdirectory of records per host
    directory: PathBuf,
    /// The page to write [default: DIRECTORY/report.html]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

/// Writes the page and prints its path.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let records = RunRecords::read(&arguments.directory)?;
    let page =
        render_report(&records).with_context(|| arguments.directory.display().to_string())?;
    let path = arguments.output.unwrap_or_else(|| arguments.directory.join("report.html"));
    replace_file(&path, &page, PUBLIC_FILE_MODE)?;
    print_line(path.display())?;
    Ok(ExitCode::SUCCESS)
}
